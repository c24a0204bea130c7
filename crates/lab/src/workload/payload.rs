//! Payload that is a function of its flow and offset, so a receiver verifies it without storage.

use std::sync::LazyLock;

use memchr::memmem::Finder;
use nestgate_wire::Timestamp;

use crate::scenario::{Direction, Plan, Service};

/// The smallest datagram that the generators can send.
pub const DATAGRAM_HEADER_BYTES: usize = 32;
/// The size of a [`StreamHeader`].
pub(super) const STREAM_HEADER_BYTES: usize = 24;

/// Starts every header and every block, so unencrypted payload is recognizable on a link.
const MARKER: [u8; 8] = *b"NGPAYLD\xa7";
/// Payload is generated in blocks of this size.
const BLOCK_BYTES: usize = 512;
/// The increment of SplitMix64.
const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

/// Whether `packet` holds unencrypted payload of a generator.
pub fn contains_marker(packet: &[u8]) -> bool {
    static FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&MARKER));
    FINDER.find(packet).is_some()
}

/// Derives a new key or random value from `key` and `value` (the SplitMix64 finalizer).
pub(super) fn mix(key: u64, value: u64) -> u64 {
    let mut bits = key.wrapping_add(value.wrapping_add(1).wrapping_mul(GOLDEN_GAMMA));
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// An endless pseudo-random byte sequence, selected by a key.
#[derive(Clone, Copy, Debug)]
pub(super) struct Pattern(pub(super) u64);

impl Pattern {
    /// Copies the bytes from `offset` on to `output`.
    pub(super) fn fill(self, mut offset: u64, mut output: &mut [u8]) {
        while !output.is_empty() {
            let (block, start) = self.generate_block(offset);
            let (head, tail) = output.split_at_mut(output.len().min(BLOCK_BYTES - start));
            head.copy_from_slice(&block.as_flattened()[start..][..head.len()]);
            offset += head.len() as u64;
            output = tail;
        }
    }

    /// Returns the offset of the first byte of `data`, which starts at `offset`, that differs.
    pub(super) fn find_mismatch(self, mut offset: u64, mut data: &[u8]) -> Option<u64> {
        while !data.is_empty() {
            let (block, start) = self.generate_block(offset);
            let (head, tail) = data.split_at(data.len().min(BLOCK_BYTES - start));
            let expected = &block.as_flattened()[start..][..head.len()];
            if head != expected {
                let equal_count = head.iter().zip(expected).take_while(|(a, b)| a == b).count();
                return Some(offset + equal_count as u64);
            }
            offset += head.len() as u64;
            data = tail;
        }
        None
    }

    /// Returns the block that holds `offset`, and the position of `offset` in it.
    fn generate_block(self, offset: u64) -> ([[u8; 8]; BLOCK_BYTES / 8], usize) {
        let mut state = mix(self.0, offset / BLOCK_BYTES as u64);
        let mut block = [MARKER; BLOCK_BYTES / 8];
        for word in &mut block[1..] {
            // One folded multiplication per word, as in wyrand.
            state = state.wrapping_add(GOLDEN_GAMMA);
            let product = u128::from(state) * u128::from(state ^ 0xe703_7ed1_a0b4_28db);
            *word = ((product >> 64) as u64 ^ product as u64).to_le_bytes();
        }
        (block, offset as usize % BLOCK_BYTES)
    }
}

/// What the opener of a connection sends first.
#[derive(Clone, Copy, Debug)]
pub(super) struct StreamHeader {
    pub(super) flow: usize,
    pub(super) connection_number: u32,
    /// The number of the first payment, or the bytes that earlier connections transferred.
    pub(super) position: u64,
}

impl StreamHeader {
    pub(super) fn encode(&self) -> [u8; STREAM_HEADER_BYTES] {
        let identity = self.flow as u64 | u64::from(self.connection_number) << 32;
        let mut bytes = [0; STREAM_HEADER_BYTES];
        write_words(&mut bytes, &[identity, self.position]);
        bytes
    }

    pub(super) fn parse(bytes: &[u8]) -> Option<Self> {
        let [identity, position] = read_words(bytes)?;
        let flow = identity as u32 as usize;
        Some(Self { flow, connection_number: (identity >> 32) as u32, position })
    }

    /// The payload of one direction. It depends on every field, so it also verifies the header.
    pub(super) fn derive_pattern(&self, plan: &Plan, direction: Direction) -> Pattern {
        let fields = [self.connection_number.into(), self.position, direction as u64];
        Pattern(fields.into_iter().fold(plan.flows[self.flow].seed, mix))
    }
}

/// The start of a connection's header: the marker and the identity, without the position.
pub(crate) fn encode_stream_identity(flow: usize, connection_number: u32) -> Vec<u8> {
    let header = StreamHeader { flow, connection_number, position: 0 }.encode();
    header[..STREAM_HEADER_BYTES - size_of::<u64>()].to_vec()
}

/// The start of every datagram. It fits in the part that an ICMP error quotes.
#[derive(Clone, Copy, Debug)]
pub(super) struct DatagramHeader {
    pub(super) flow: usize,
    pub(super) sequence: u32,
    pub(super) sent_at: Timestamp,
    pub(super) direction: Direction,
    /// The index of the connector beside the sender.
    pub(super) sender: u16,
}

impl DatagramHeader {
    /// Fills `payload`, which is at least as long as the header.
    pub(super) fn write_datagram(&self, plan: &Plan, payload: &mut [u8]) {
        let (words, pattern) = self.derive_content(plan, payload.len());
        write_words(payload, &words);
        pattern.fill(MARKER.len() as u64, &mut payload[DATAGRAM_HEADER_BYTES..]);
    }

    pub(super) fn parse(bytes: &[u8]) -> Option<Self> {
        let [identity, sent_at, origin] = read_words(bytes)?;
        Some(Self {
            flow: identity as u32 as usize,
            sequence: (identity >> 32) as u32,
            sent_at: Timestamp::from_nanos(sent_at),
            direction: Direction::ALL[(origin >> 16) as usize & 1],
            sender: origin as u16,
        })
    }

    /// Whether `payload` is exactly the datagram that was sent with this header.
    pub(super) fn verify(&self, plan: &Plan, payload: &[u8]) -> bool {
        plan.flows.get(self.flow).is_some_and(|flow| flow.service == Service::Realtime) && {
            let (words, pattern) = self.derive_content(plan, payload.len());
            let body = payload.get(DATAGRAM_HEADER_BYTES..).unwrap_or_default();
            read_words(payload) == Some(words)
                && pattern.find_mismatch(MARKER.len() as u64, body).is_none()
        }
    }

    /// Returns the header's words, whose last 47 bits are a checksum, and the body.
    fn derive_content(&self, plan: &Plan, length: usize) -> ([u64; 3], Pattern) {
        let identity = self.flow as u64 | u64::from(self.sequence) << 32;
        let origin = u64::from(self.sender) | (self.direction as u64) << 16;
        let fields = [identity, self.sent_at.as_nanos(), origin, length as u64];
        let key = fields.into_iter().fold(plan.flows[self.flow].seed, mix);
        ([identity, self.sent_at.as_nanos(), origin | key << 17], Pattern(key))
    }
}

/// Writes the marker and then `words`.
fn write_words(output: &mut [u8], words: &[u64]) {
    let sources = [MARKER].into_iter().chain(words.iter().map(|word| word.to_le_bytes()));
    for (target, source) in output.as_chunks_mut().0.iter_mut().zip(sources) {
        *target = source;
    }
}

/// Reads the words that follow the marker.
fn read_words<const COUNT: usize>(bytes: &[u8]) -> Option<[u64; COUNT]> {
    let words = bytes.strip_prefix(&MARKER)?.as_chunks().0.first_chunk::<COUNT>()?;
    Some(words.map(u64::from_le_bytes))
}
