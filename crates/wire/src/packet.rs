//! The unencrypted headers of outer packets.

use crate::{DropCause, MAX_PATHS};

/// Bytes before the ciphertext of a data packet: type and path, key index, sequence number.
pub const DATA_HEADER_LENGTH: usize = 9;
/// Bytes of the AEAD tag, and of an initiation's checksum.
pub const TAG_LENGTH: usize = 16;
/// Bytes of a data packet that are not frames: the header, the timestamp and the tag.
pub const DATA_OVERHEAD: usize = DATA_HEADER_LENGTH + 4 + TAG_LENGTH;
/// The UDP payload size that every path must carry: that of a 256-byte IPv4 packet. A handshake
/// packet fits it.
pub const MIN_UDP_PAYLOAD: usize = 228;
/// The UDP payload size of a 1,500-byte IPv4 packet.
pub const MAX_UDP_PAYLOAD: usize = 1472;
/// The most packets that are sent in one go: 64 KB at full size, the limit of UDP GSO.
pub const MAX_BATCH_PACKETS: usize = 44;

const INITIATION: u8 = 0x10;
const RESPONSE: u8 = 0x11;
const COOKIE: u8 = 0x12;
const DATA: u8 = 0x20;
/// A flag in the first byte of a data packet, above the path.
const PARTLY_ENCRYPTED: u8 = 0x04;
/// The flag in that byte for [`Priority::Urgent`].
const URGENT: u8 = 0x08;
/// The layout of handshake packets. The protocol version is negotiated inside them.
const HANDSHAKE_FORMAT: u8 = 2;

/// A hash of the responder's public key and a Noise message, which is cheap to check.
pub type Checksum = [u8; TAG_LENGTH];
/// A responder's proof that an initiator receives at its source address.
pub type Cookie = [u8; 16];

/// Which of two queues a packet or a piece of work waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Video, bulk and handshakes, which wait when CPU time is short.
    Elastic,
    /// Payments, voice and the tunnel's own frames, which never wait for elastic packets.
    Urgent,
}

impl Priority {
    /// A packet is urgent if its first byte has this value under [`URGENT_MASK`](Self::URGENT_MASK).
    pub const URGENT_VALUE: u8 = DATA | URGENT;
    /// See [`URGENT_VALUE`](Self::URGENT_VALUE).
    pub const URGENT_MASK: u8 = 0xf8;
    /// In the order of `as usize`.
    pub const ALL: [Self; 2] = [Self::Elastic, Self::Urgent];

    /// The priority that a UDP payload claims. It is authenticated only with the packet.
    pub fn from_packet(bytes: &[u8]) -> Self {
        match bytes.first() {
            Some(first) if first & Self::URGENT_MASK == Self::URGENT_VALUE => Self::Urgent,
            _ => Self::Elastic,
        }
    }

    /// The IP hop limit of a packet of this priority, on a host whose default is `hop_limit`.
    /// Receive offload joins only packets with equal IP headers, so no batch holds both priorities.
    pub fn get_hop_limit(self, hop_limit: u8) -> u8 {
        hop_limit ^ self as u8
    }
}

/// A parsed outer packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packet<'a> {
    /// The first Noise IK message.
    Initiation {
        /// The checksum of `message`.
        checksum: &'a Checksum,
        /// The responder's latest cookie for this path, or zeros.
        cookie: &'a Cookie,
        /// The Noise message.
        message: &'a [u8],
    },
    /// The second Noise IK message.
    Response {
        /// The key index that the initiator chose.
        key_index: u32,
        /// The Noise message.
        message: &'a [u8],
    },
    /// Asks the initiator to repeat its initiation with a cookie.
    Cookie {
        /// The checksum of the initiation.
        checksum: &'a Checksum,
        /// The cookie.
        cookie: &'a Cookie,
    },
    /// Encrypted frames.
    Data(DataHeader),
}

/// The header of a data packet, which is also its associated data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataHeader {
    /// The path index, below [`MAX_PATHS`].
    pub path: usize,
    /// The key index that the receiver chose.
    pub key_index: u32,
    /// The low 32 bits of the path's sequence number.
    pub sequence: u32,
    /// Whether the packet holds one relay frame, whose inner packet this layer neither encrypts nor
    /// authenticates.
    pub is_partly_encrypted: bool,
    /// Which of the receiver's queues takes the packet.
    pub priority: Priority,
}

impl DataHeader {
    /// The encoding.
    #[inline]
    pub fn to_bytes(self) -> [u8; DATA_HEADER_LENGTH] {
        let flag = if self.is_partly_encrypted { PARTLY_ENCRYPTED } else { 0 };
        let urgent = if self.priority == Priority::Urgent { URGENT } else { 0 };
        let mut bytes = [DATA | urgent | flag | self.path as u8; DATA_HEADER_LENGTH];
        bytes[1..5].copy_from_slice(&self.key_index.to_be_bytes());
        bytes[5..].copy_from_slice(&self.sequence.to_be_bytes());
        bytes
    }
}

impl<'a> Packet<'a> {
    /// Parses a UDP payload.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DropCause> {
        let packet = match *bytes {
            _ if bytes.len() > MAX_UDP_PAYLOAD => None,
            [INITIATION, HANDSHAKE_FORMAT, ref rest @ ..] => split_cookie(rest)
                .map(|(checksum, cookie, message)| Self::Initiation { checksum, cookie, message }),
            [COOKIE, HANDSHAKE_FORMAT, ref rest @ ..] => {
                split_cookie(rest).map(|(checksum, cookie, _)| Self::Cookie { checksum, cookie })
            }
            [RESPONSE, HANDSHAKE_FORMAT, a, b, c, d, ref message @ ..] => {
                Some(Self::Response { key_index: u32::from_be_bytes([a, b, c, d]), message })
            }
            [kind, a, b, c, d, e, f, g, h, ..] if bytes.len() >= DATA_OVERHEAD => {
                let path = usize::from((kind & !(PARTLY_ENCRYPTED | URGENT)) ^ DATA);
                (path < MAX_PATHS).then_some(Self::Data(DataHeader {
                    path,
                    key_index: u32::from_be_bytes([a, b, c, d]),
                    sequence: u32::from_be_bytes([e, f, g, h]),
                    is_partly_encrypted: kind & PARTLY_ENCRYPTED != 0,
                    priority: Priority::from_packet(bytes),
                }))
            }
            _ => None,
        };
        packet.ok_or(DropCause::Malformed)
    }

    /// Appends a handshake packet, or the header of a data packet.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        match *self {
            Self::Initiation { checksum, cookie, message } => {
                buffer.extend([INITIATION, HANDSHAKE_FORMAT]);
                buffer.extend(checksum);
                buffer.extend(cookie);
                buffer.extend(message);
            }
            Self::Cookie { checksum, cookie } => {
                buffer.extend([COOKIE, HANDSHAKE_FORMAT]);
                buffer.extend(checksum);
                buffer.extend(cookie);
            }
            Self::Response { key_index, message } => {
                buffer.extend([RESPONSE, HANDSHAKE_FORMAT]);
                buffer.extend(key_index.to_be_bytes());
                buffer.extend(message);
            }
            Self::Data(header) => buffer.extend(header.to_bytes()),
        }
    }
}

fn split_cookie(bytes: &[u8]) -> Option<(&Checksum, &Cookie, &[u8])> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    rest.split_first_chunk().map(|(cookie, rest)| (checksum, cookie, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_have_their_released_encoding() {
        let (checksum, cookie) = (b"checksum........", b"cookie..........");
        for (packet, expected) in [
            (
                Packet::Initiation { checksum, cookie, message: b"noise" },
                &b"\x10\x02checksum........cookie..........noise"[..],
            ),
            (Packet::Response { key_index: 7, message: b"noise" }, b"\x11\x02\0\0\0\x07noise"),
            (Packet::Cookie { checksum, cookie }, b"\x12\x02checksum........cookie.........."),
            (
                Packet::Data(DataHeader {
                    path: 3,
                    key_index: 7,
                    sequence: 9,
                    is_partly_encrypted: false,
                    priority: Priority::Elastic,
                }),
                b"\x23\0\0\0\x07\0\0\0\x09",
            ),
        ] {
            let mut bytes = Vec::new();
            packet.encode(&mut bytes);
            assert_eq!(bytes, expected);
        }
    }

    #[test]
    fn data_packet_needs_space_for_timestamp_and_tag() {
        let packet = Packet::Data(DataHeader {
            path: 3,
            key_index: 7,
            sequence: 9,
            is_partly_encrypted: false,
            priority: Priority::Urgent,
        });
        let mut bytes = Vec::new();
        packet.encode(&mut bytes);
        bytes.resize(DATA_OVERHEAD, 0);
        assert_eq!(Packet::parse(&bytes), Ok(packet));
        assert_eq!(Packet::parse(&bytes[..DATA_OVERHEAD - 1]), Err(DropCause::Malformed));
    }

    #[test]
    fn other_handshake_format_is_rejected() {
        let mut bytes = Vec::new();
        Packet::Initiation { checksum: &[1; 16], cookie: &[0; 16], message: &[2; 100] }
            .encode(&mut bytes);
        assert!(Packet::parse(&bytes).is_ok());
        bytes[1] += 1;
        assert_eq!(Packet::parse(&bytes), Err(DropCause::Malformed));
    }
}
