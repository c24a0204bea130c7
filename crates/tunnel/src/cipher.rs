//! Packet protection. `ring` costs less per packet than `aws-lc-rs` (`journal/hub-datapath.md`).

use nestgate_wire::frame::{Frame, RELAY_HEADER_LENGTH};
use nestgate_wire::packet::{DATA_HEADER_LENGTH, DataHeader, TAG_LENGTH};
use nestgate_wire::{DropCause, Timestamp, prefetch_value};
use ring::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

/// The encrypted bytes of a partly encrypted packet: the timestamp and the relay frame's header.
const ENCRYPTED_PREFIX_LENGTH: usize = 4 + RELAY_HEADER_LENGTH;

/// The key of one direction. A nonce is the path index and the path's sequence number.
pub(crate) struct PacketKey(Box<LessSafeKey>);

impl PacketKey {
    pub(crate) fn new(key: &[u8; 32], use_aes: bool) -> Self {
        let algorithm = if use_aes { &AES_256_GCM } else { &CHACHA20_POLY1305 };
        let key = UnboundKey::new(algorithm, key).expect("both algorithms take 32-byte keys");
        Self(Box::new(LessSafeKey::new(key)))
    }

    pub(crate) fn prefetch_state(&self) {
        prefetch_value(&*self.0);
    }

    /// Writes the header, the timestamp and the tag around the frames in `packet`, and encrypts it.
    pub(crate) fn seal(
        &self,
        header: DataHeader,
        sequence: u64,
        now: Timestamp,
        packet: &mut [u8],
    ) {
        let (packet, tag) =
            packet.split_last_chunk_mut::<TAG_LENGTH>().expect("a packet has room for its tag");
        let (header_bytes, mut body) = packet.split_at_mut(DATA_HEADER_LENGTH);
        header_bytes.copy_from_slice(&header.to_bytes());
        body[..4].copy_from_slice(&(now.as_micros() as u32).to_be_bytes());
        if header.is_partly_encrypted {
            body = &mut body[..ENCRYPTED_PREFIX_LENGTH];
        }
        let (nonce, aad) = (make_nonce(header.path, sequence), Aad::from(header_bytes));
        let result = self.0.seal_in_place_separate_tag(nonce, aad, body);
        tag.copy_from_slice(result.expect("a packet is far below the length limit").as_ref());
    }

    /// Decrypts a whole packet in place, and returns the plaintext.
    pub(crate) fn open<'a>(
        &self,
        header: DataHeader,
        sequence: u64,
        packet: &'a mut [u8],
    ) -> Result<&'a [u8], DropCause> {
        let (header_bytes, body) =
            packet.split_at_mut_checked(DATA_HEADER_LENGTH).ok_or(DropCause::Malformed)?;
        let (nonce, aad) = (make_nonce(header.path, sequence), Aad::from(header_bytes));
        if !header.is_partly_encrypted {
            return Ok(self.0.open_in_place(nonce, aad, body).map_err(|_| DropCause::Forged)?);
        }
        let (plaintext, tag) =
            body.split_last_chunk_mut::<TAG_LENGTH>().ok_or(DropCause::Malformed)?;
        let prefix = plaintext.get_mut(..ENCRYPTED_PREFIX_LENGTH).ok_or(DropCause::Malformed)?;
        self.0
            .open_in_place_separate_tag(nonce, aad, (*tag).into(), prefix, 0..)
            .map_err(|_| DropCause::Forged)?;
        // Anyone can append bytes after the relay frame, so they must not be parsed as frames.
        let mut rest = &plaintext[4..];
        Frame::parse(&mut rest)?;
        Ok(&plaintext[..plaintext.len() - rest.len()])
    }
}

/// Whether this CPU has AES instructions.
pub fn has_hardware_aes() -> bool {
    #[cfg(any(target_arch = "x86_64", target_arch = "x86"))]
    return std::arch::is_x86_feature_detected!("aes");
    #[cfg(target_arch = "aarch64")]
    return std::arch::is_aarch64_feature_detected!("aes");
    #[cfg(not(any(target_arch = "x86_64", target_arch = "x86", target_arch = "aarch64")))]
    false
}

fn make_nonce(path: usize, sequence: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[3] = path as u8;
    nonce[4..].copy_from_slice(&sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use nestgate_wire::frame::RelayHeader;
    use nestgate_wire::packet::{Packet, Priority};
    use nestgate_wire::{Class, GatewayId};

    use super::*;

    const INNER_PACKET: &[u8] = b"inner packet";

    /// Returns the packet, with two bytes of padding, and its plaintext without them.
    fn seal_partly(key: &PacketKey) -> (Vec<u8>, Vec<u8>) {
        let header = DataHeader {
            path: 0,
            key_index: 7,
            sequence: 1,
            is_partly_encrypted: true,
            priority: Priority::Elastic,
        };
        let relay = RelayHeader {
            peer: GatewayId(5),
            path: 0,
            class: Class::Bulk,
            realtime: false,
            deferrable: false,
        };
        let (mut packet, mut plaintext) = (Vec::new(), vec![0; 4]);
        Frame::Relay(relay, INNER_PACKET).encode(&mut plaintext);
        Packet::Data(header).encode(&mut packet);
        packet.extend(plaintext.iter().chain(&[0; 2 + TAG_LENGTH]));
        key.seal(header, 1, Timestamp::ZERO, &mut packet);
        (packet, plaintext)
    }

    fn open_packet(key: &PacketKey, mut packet: Vec<u8>) -> Option<Vec<u8>> {
        let Ok(Packet::Data(header)) = Packet::parse(&packet) else { return None };
        key.open(header, 1, &mut packet).ok().map(<[u8]>::to_vec)
    }

    #[test]
    fn changed_bit_of_a_partly_encrypted_packet_reaches_only_the_inner_packet() {
        for use_aes in [true, false] {
            let key = PacketKey::new(&[1; 32], use_aes);
            let (packet, plaintext) = seal_partly(&key);
            let inner_start = DATA_HEADER_LENGTH + ENCRYPTED_PREFIX_LENGTH;
            let inner_end = inner_start + INNER_PACKET.len();
            assert_eq!(&packet[inner_start..inner_end], INNER_PACKET);
            assert_ne!(packet[DATA_HEADER_LENGTH..inner_end], plaintext);
            for index in (0..inner_start).chain(inner_end..packet.len()) {
                let is_padding = (inner_end..inner_end + 2).contains(&index);
                for bit in 0..8 {
                    let mut changed = packet.clone();
                    changed[index] ^= 1 << bit;
                    let expected = is_padding.then(|| plaintext.clone());
                    assert_eq!(open_packet(&key, changed), expected, "byte {index}, bit {bit}");
                }
            }
        }
    }
}
