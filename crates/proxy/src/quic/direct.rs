//! Direct packets: real-time datagrams under keys that a subflow's TLS session exports (RFC 8446,
//! section 7.5). They have their own sequence numbers and receipts, so QUIC's acknowledgements and
//! loss recovery would only cost CPU time (`journal/capacity.md`).

use bytes::{Buf, Bytes, BytesMut};
use nestgate_wire::prefetch_span;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, Nonce, UnboundKey};

use super::segment::SEGMENT_MARKER;

/// The packets that one key may protect, at up to 2 KiB each (RFC 9001, appendix B.1.1). Later
/// datagrams travel in QUIC packets, whose keys are updated.
const MAX_PACKET_COUNT: u32 = 1 << 28;
/// The header is the packet's number.
const HEADER_LENGTH: usize = size_of::<u32>();

/// The key of the packets that this end sends, and that of the peer's.
pub(crate) type DirectKeys = [[u8; 32]; 2];

/// Whether `packet` is a whole direct packet. Every QUIC packet has the bit 0x40 of its first byte set.
pub fn is_direct_packet(packet: &[u8]) -> bool {
    packet.last() != Some(&SEGMENT_MARKER)
        && packet.first_chunk().is_some_and(|header| u32::from_be_bytes(*header) < MAX_PACKET_COUNT)
}

/// Both directions of one subflow's direct packets.
#[repr(C, align(64))]
pub(crate) struct DirectChannel {
    /// The frames that wait for [`emit_packets`](Self::emit_packets).
    frames: Vec<Bytes>,
    sent_count: u32,
    /// The highest received number plus one, and how many packets were received.
    expected_count: u32,
    received_count: u32,
    /// Bit `i` says whether the packet with the number `expected_count - 1 - i` was received.
    replay_window: u128,
    receive_key: LessSafeKey,
    send_key: LessSafeKey,
}

impl DirectChannel {
    pub(crate) fn new(keys: DirectKeys) -> Self {
        let [send_key, receive_key] = keys.map(|key| {
            LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes"))
        });
        Self {
            frames: Vec::new(),
            sent_count: 0,
            expected_count: 0,
            received_count: 0,
            replay_window: 0,
            send_key,
            receive_key,
        }
    }

    pub(crate) fn prefetch_receive_key(&self) {
        prefetch_span(&self.frames, &self.receive_key);
    }

    /// Queues the content of a DATAGRAM frame, or returns it if the key has reached its limit.
    pub(crate) fn send_frame(&mut self, frame: Bytes) -> Result<(), Bytes> {
        if self.sent_count as usize + self.frames.len() >= MAX_PACKET_COUNT as usize {
            return Err(frame);
        }
        self.frames.push(frame);
        Ok(())
    }

    /// Passes a packet for each queued frame to `emit`, in `buffer`.
    pub(crate) fn emit_packets(
        &mut self,
        buffer: &mut Vec<u8>,
        mut emit: impl FnMut(&mut Vec<u8>),
    ) {
        if self.frames.is_empty() {
            return;
        }
        let mut frames = std::mem::take(&mut self.frames);
        for frame in frames.drain(..) {
            self.seal_packet(buffer, |buffer| buffer.extend_from_slice(&frame));
            emit(buffer);
        }
        self.frames = frames;
    }

    /// Whether [`seal_packet`](Self::seal_packet) may be called: no frame waits, and the key is within its limit.
    pub(crate) fn can_seal(&self) -> bool {
        self.frames.is_empty() && self.sent_count < MAX_PACKET_COUNT
    }

    /// Replaces the content of `buffer` with a packet, whose frame `write_frame` appends.
    pub(crate) fn seal_packet(
        &mut self,
        buffer: &mut Vec<u8>,
        write_frame: impl FnOnce(&mut Vec<u8>),
    ) {
        buffer.clear();
        buffer.extend(self.sent_count.to_be_bytes());
        write_frame(buffer);
        let (nonce, body) = (make_nonce(self.sent_count), &mut buffer[HEADER_LENGTH..]);
        let tag = self.send_key.seal_in_place_separate_tag(nonce, Aad::empty(), body);
        buffer.extend_from_slice(
            tag.expect("a frame is far below the length limit of AES-GCM").as_ref(),
        );
        self.sent_count += 1;
    }

    /// Returns the frame of a packet that is authentic and new.
    pub(crate) fn open_packet(&mut self, mut packet: BytesMut) -> Option<Bytes> {
        let number = packet.try_get_u32().ok().filter(|&number| number < MAX_PACKET_COUNT)?;
        let advance = (number + 1).saturating_sub(self.expected_count);
        let window = self.replay_window.checked_shl(advance).unwrap_or(0);
        let bit = 1u128.checked_shl(self.expected_count + advance - 1 - number)?;
        if window & bit != 0 {
            return None;
        }
        self.receive_key.open_in_place(make_nonce(number), Aad::empty(), &mut packet).ok()?;
        self.replay_window = window | bit;
        self.expected_count += advance;
        self.received_count += 1;
        packet.truncate(packet.len() - MAX_TAG_LEN);
        Some(packet.freeze())
    }

    /// The packets that are missing before the newest that arrived.
    pub(crate) fn get_missing_count(&self) -> u32 {
        self.expected_count - self.received_count
    }

    /// The packets that the peer has sent, up to the newest that arrived, and those that are missing.
    pub(crate) fn count_expected_and_lost_packets(&self) -> [u64; 2] {
        [self.expected_count, self.get_missing_count()].map(u64::from)
    }
}

fn make_nonce(number: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_ends() -> [DirectChannel; 2] {
        [[[1; 32], [2; 32]], [[2; 32], [1; 32]]].map(DirectChannel::new)
    }

    fn seal_packet(sender: &mut DirectChannel) -> BytesMut {
        let mut packet = BytesMut::new();
        sender.send_frame(Bytes::from_static(b"voice")).unwrap();
        sender.emit_packets(&mut Vec::new(), |bytes| packet.extend_from_slice(bytes));
        packet
    }

    #[test]
    fn packet_opens_once_unless_128_later_ones_have_overtaken_it() {
        let [mut sender, mut receiver] = make_ends();
        let packets: Vec<_> = (0..130).map(|_| seal_packet(&mut sender)).collect();
        let results = [0, 0, 129, 1, 2, 2, 129, 128]
            .map(|index| receiver.open_packet(packets[index].clone()).is_some());
        assert_eq!(results, [true, false, true, false, true, false, false, true]);
        assert_eq!(receiver.count_expected_and_lost_packets(), [130, 126]);
    }

    #[test]
    fn changed_truncated_or_reflected_packet_is_dropped_and_leaves_no_state() {
        let [mut sender, mut receiver] = make_ends();
        let packet = seal_packet(&mut sender);
        for index in 0..packet.len() {
            let mut changed = packet.clone();
            changed[index] ^= 1;
            assert_eq!(receiver.open_packet(changed), None, "byte {index}");
            assert_eq!(receiver.open_packet(packet[..index].into()), None, "length {index}");
        }
        assert_eq!(sender.open_packet(packet.clone()), None);
        assert_eq!(receiver.open_packet(packet).unwrap(), b"voice"[..]);
    }

    #[test]
    fn key_protects_no_packet_beyond_its_limit() {
        let [mut sender, mut receiver] = make_ends();
        sender.sent_count = MAX_PACKET_COUNT - 1;
        let packet = seal_packet(&mut sender);
        assert!(is_direct_packet(&[&packet[..], &[0]].concat()));
        assert!(receiver.open_packet(packet).is_some());
        assert_eq!(sender.send_frame(Bytes::new()), Err(Bytes::new()));
    }
}
