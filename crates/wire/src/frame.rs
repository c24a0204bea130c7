//! The frames inside an outer data packet.

use serde::{Deserialize, Serialize};

use crate::packet::{DATA_OVERHEAD, MAX_UDP_PAYLOAD, MIN_UDP_PAYLOAD};
use crate::{Class, DropCause, GatewayId, encode_record, split_record};

/// Bytes of a relay frame before its payload.
pub const RELAY_HEADER_LENGTH: usize = 7;
/// Bytes before the payload of a fragment frame: of one of two halves, and of any other.
pub const HALF_HEADER_LENGTH: usize = 5;
/// See [`HALF_HEADER_LENGTH`].
pub const FRAGMENT_HEADER_LENGTH: usize = 7;
/// The fragments of the largest frame on a path with the least MTU.
const MAX_FRAGMENT_COUNT: usize = (MAX_UDP_PAYLOAD - DATA_OVERHEAD)
    .div_ceil(MIN_UDP_PAYLOAD - DATA_OVERHEAD - FRAGMENT_HEADER_LENGTH);
/// Bytes of a challenge frame.
pub const CHALLENGE_LENGTH: usize = 3 + size_of::<Token>();
/// The largest inner packet that every path carries without fragmentation.
pub const MIN_INNER_PACKET: usize = MIN_UDP_PAYLOAD - DATA_OVERHEAD - RELAY_HEADER_LENGTH;
/// The largest payload of a relay or message frame.
pub const MAX_INNER_PACKET: usize = MAX_UDP_PAYLOAD - DATA_OVERHEAD - RELAY_HEADER_LENGTH;
/// Bytes that IPv4, UDP and the outer layer add to an inner packet that travels alone.
pub const RELAY_OVERHEAD: usize = 28 + DATA_OVERHEAD + RELAY_HEADER_LENGTH;

const PADDING: u8 = 0;
const PING: u8 = 1;
const FEEDBACK: u8 = 2;
const MESSAGE: u8 = 3;
const FIRST_HALF: u8 = 4;
const LAST_HALF: u8 = 5;
const FRAGMENT: u8 = 6;
const CHALLENGE: u8 = 7;
const CHALLENGE_RESPONSE: u8 = 8;
const SATURATED: u8 = 9;
/// The low six bits hold the deferrable flag, the real-time flag, the class and the path.
const RELAY: u8 = 0x80;
const LAST_RELAY: u8 = 0xbf;

/// The random bytes of a challenge.
pub type Token = [u8; 8];

/// One frame. A zero byte starts padding, which extends to the end of the packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// Asks for feedback at once.
    Ping,
    /// Reports the packets received on this path.
    Feedback(Feedback),
    /// An unreliable message between the two ends of the tunnel.
    Message(&'a [u8]),
    /// A part of an encoded frame that exceeds the path's MTU.
    Fragment(FragmentHeader, &'a [u8]),
    /// Asks for a proof that the peer receives at this packet's destination.
    Challenge(Token),
    /// That proof.
    ChallengeResponse(Token),
    /// The sender drops packets for lack of CPU time, so its silence shows no failed path.
    Saturated,
    /// An inner packet.
    Relay(RelayHeader, &'a [u8]),
    /// A frame of a later release, which the receiver skips.
    Unknown {
        /// The first byte.
        kind: u8,
        /// The bytes after the length.
        payload: &'a [u8],
    },
}

/// The position of a fragment in its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FragmentHeader {
    /// Equal in all fragments of a frame.
    pub id: u16,
    /// Less than `count`.
    pub index: u8,
    /// The number of the frame's fragments.
    pub count: u8,
}

/// What a hub needs to forward an inner packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RelayHeader {
    /// The far end of the inner session, as seen from the shop or connector of this tunnel.
    pub peer: GatewayId,
    /// The index of the shop's uplink.
    pub path: usize,
    /// The packet's class. Payments, voice and session control share `Class::Payment`.
    pub class: Class,
    /// Whether the packet holds a real-time datagram.
    pub realtime: bool,
    /// Whether no application waits for the packet: it holds only QUIC's own frames, such as
    /// ACKs. A gateway may then hold it briefly, so that it shares an outer packet.
    pub deferrable: bool,
}

/// A receiver's report. Counters are cumulative, and counters and clocks wrap at 2^32.
///
/// A delay is the receiver's clock at arrival minus the packet's timestamp, in microseconds, so it
/// includes the offset between the clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feedback {
    /// The highest sequence number received.
    pub sequence: u32,
    /// The delay of that packet, or of the latest elastic one if the receiver has not read all before it.
    pub delay: u32,
    /// The receiver's clock when that packet arrived.
    pub received_at: u32,
    /// Packets received, with those up to `sequence` that may wait in the receiver's host.
    pub packet_count: u32,
    /// Bytes of inner packets received, each with [`RELAY_OVERHEAD`].
    pub byte_count: u32,
    /// The least and greatest delay of small packets since the last report, relative to `delay`.
    pub small_delays: Option<(i32, i32)>,
    /// The same for packets of 1,000 bytes or more.
    pub large_delays: Option<(i32, i32)>,
    /// The largest UDP payload since the last report.
    pub max_size: u16,
    /// The greatest rise of the delay between two consecutive packets of one size class.
    pub max_delay_rise: u32,
    /// By how much a pause of the receiver has made this report exceed its longest wait.
    pub late_millis: u32,
}

impl<'a> Frame<'a> {
    /// Removes the next frame from `bytes`.
    #[inline]
    pub fn parse(bytes: &mut &'a [u8]) -> Result<Option<Self>, DropCause> {
        let frame = match **bytes {
            [] | [PADDING, ..] => return Ok(None),
            [RELAY..=LAST_RELAY, ..] => split_relay(bytes)
                .map(|(header, payload, rest)| (Self::Relay(header, payload), rest)),
            _ => Self::split_frame(bytes),
        };
        let (frame, rest) = frame.ok_or(DropCause::Malformed)?;
        *bytes = rest;
        Ok(Some(frame))
    }

    /// Appends the frame. Payloads are at most [`MAX_INNER_PACKET`] bytes.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        let payload: &[u8] = match *self {
            Self::Ping => return buffer.push(PING),
            Self::Feedback(feedback) => {
                buffer.push(FEEDBACK);
                return encode_record(&feedback, buffer);
            }
            Self::Message(payload) => {
                buffer.push(MESSAGE);
                payload
            }
            Self::Unknown { kind, payload } => {
                buffer.push(kind);
                payload
            }
            Self::Fragment(FragmentHeader { id, index, count: 2 }, payload) => {
                buffer.push(FIRST_HALF + index);
                buffer.extend(id.to_be_bytes());
                payload
            }
            Self::Fragment(FragmentHeader { id, index, count }, payload) => {
                buffer.push(FRAGMENT);
                &[&id.to_be_bytes(), &[index, count], payload].concat()
            }
            Self::Challenge(ref token) => {
                buffer.push(CHALLENGE);
                token
            }
            Self::ChallengeResponse(ref token) => {
                buffer.push(CHALLENGE_RESPONSE);
                token
            }
            Self::Saturated => {
                buffer.push(SATURATED);
                &[]
            }
            Self::Relay(RelayHeader { peer, path, class, realtime, deferrable }, payload) => {
                let flags = u8::from(deferrable) << 5 | u8::from(realtime) << 4;
                buffer.push(RELAY | flags | (class as u8) << 2 | path as u8);
                buffer.extend(peer.0.to_be_bytes());
                payload
            }
        };
        buffer.extend((payload.len() as u16).to_be_bytes());
        buffer.extend_from_slice(payload);
    }

    fn split_frame(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        match *bytes {
            [PING, ref rest @ ..] => Some((Self::Ping, rest)),
            [FEEDBACK, ref rest @ ..] => {
                let (feedback, rest) = split_record(rest).ok()?;
                Some((Self::Feedback(feedback?), rest))
            }
            [MESSAGE, ref rest @ ..] => {
                split_payload(rest).map(|(payload, rest)| (Self::Message(payload), rest))
            }
            [kind @ (FIRST_HALF | LAST_HALF), a, b, ref rest @ ..] => {
                let (payload, rest) = split_payload(rest)?;
                let id = u16::from_be_bytes([a, b]);
                let header = FragmentHeader { id, index: kind - FIRST_HALF, count: 2 };
                Some((Self::Fragment(header, payload), rest))
            }
            [kind, ref rest @ ..] => {
                let (payload, rest) = split_payload(rest)?;
                let frame = match kind {
                    FRAGMENT => {
                        let (&[a, b, index, count], payload) = payload.split_first_chunk()?;
                        let header =
                            FragmentHeader { id: u16::from_be_bytes([a, b]), index, count };
                        let is_valid = index < count && usize::from(count) <= MAX_FRAGMENT_COUNT;
                        is_valid.then_some(Self::Fragment(header, payload))?
                    }
                    CHALLENGE => Self::Challenge(payload.try_into().ok()?),
                    CHALLENGE_RESPONSE => Self::ChallengeResponse(payload.try_into().ok()?),
                    SATURATED => Self::Saturated,
                    _ => Self::Unknown { kind, payload },
                };
                Some((frame, rest))
            }
            [] => None,
        }
    }
}

/// Returns the header and the payload of the relay frame at the start of `bytes`, and the bytes after
/// it. Returns `None` for any other frame.
#[inline]
pub fn split_relay(bytes: &[u8]) -> Option<(RelayHeader, &[u8], &[u8])> {
    let [kind @ RELAY..=LAST_RELAY, a, b, c, d, ref rest @ ..] = *bytes else { return None };
    let (payload, rest) = split_payload(rest)?;
    let header = RelayHeader {
        peer: GatewayId(u32::from_be_bytes([a, b, c, d])),
        path: usize::from(kind & 3),
        class: Class::ALL[usize::from(kind >> 2 & 3)],
        realtime: kind & 0x10 != 0,
        deferrable: kind & 0x20 != 0,
    };
    Some((header, payload, rest))
}

#[inline]
fn split_payload(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let length = usize::from(u16::from_be_bytes(*length));
    rest.split_at_checked(length).filter(|_| length <= MAX_INNER_PACKET)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_round_trip_and_truncation_is_an_error() {
        let header = RelayHeader {
            peer: GatewayId(5),
            path: 2,
            class: Class::Bulk,
            realtime: true,
            deferrable: true,
        };
        for frame in [
            Frame::Feedback(Feedback { large_delays: Some((-3, 4)), ..Feedback::default() }),
            Frame::Message(b"message"),
            Frame::Unknown { kind: 0x7f, payload: b"later" },
            Frame::Fragment(FragmentHeader { id: 9, index: 1, count: 2 }, b"half"),
            Frame::Fragment(FragmentHeader { id: 9, index: 7, count: 8 }, b"part"),
            Frame::Challenge(*b"question"),
            Frame::ChallengeResponse(*b"response"),
            Frame::Saturated,
            Frame::Relay(header, b"inner"),
        ] {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            assert_eq!(Frame::parse(&mut &bytes[..bytes.len() - 1]), Err(DropCause::Malformed));
            bytes.extend([PADDING, 0xff]);
            let mut rest = &bytes[..];
            assert_eq!(Frame::parse(&mut rest), Ok(Some(frame)));
            assert_eq!(Frame::parse(&mut rest), Ok(None));
        }
    }
}
