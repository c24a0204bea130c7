//! Validates a shop's address before a hub sends to it at will (RFC 9000, sections 8.2 and 9.3).
//!
//! The source of a packet is not authenticated. Without a proof that the shop receives there, a
//! forged source would direct a download at a third party.

use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::frame::{CHALLENGE_LENGTH, Token};
use nestgate_wire::packet::DATA_OVERHEAD;
use ring::rand::SystemRandom;

use super::{Batch, PathAddress};

/// An unvalidated address gets this many bytes for each one received from it (RFC 9000, section 8).
const AMPLIFICATION_FACTOR: usize = 3;
/// The further bytes for the first address of a path, which has no other. They cover the answers to
/// a shop's first queries. A new path costs its sender a handshake.
const INITIAL_CREDIT: usize = 4096;
/// The UDP payload of a challenge.
pub(crate) const CHALLENGE_SIZE: usize = DATA_OVERHEAD + CHALLENGE_LENGTH;

/// The state of a path whose latest address is not validated.
pub(crate) struct Validation {
    /// The latest validated address. It still gets every packet, so a forged source diverts none.
    pub(crate) fallback: Option<PathAddress>,
    pub(crate) token: Token,
    /// The IP bytes that the unvalidated address may still get.
    credit: usize,
    next_challenge_at: Timestamp,
    is_challenge_due: bool,
    copy: Option<(Batch, Vec<u8>)>,
}

impl Validation {
    /// The token comes from the system's generator, because the shop has the tunnel's keys.
    pub(crate) fn new(fallback: Option<PathAddress>, is_new_path: bool) -> Self {
        let token = ring::rand::generate(&SystemRandom::new());
        Self {
            fallback,
            token: token.expect("the handshake has used the system's generator").expose(),
            credit: if is_new_path { INITIAL_CREDIT } else { 0 },
            next_challenge_at: Timestamp::ZERO,
            is_challenge_due: false,
            copy: None,
        }
    }

    /// Records a packet from the unvalidated `address` with `size` bytes of UDP payload. It causes a
    /// challenge, at most one per `interval`.
    pub(crate) fn record_packet(
        &mut self,
        now: Timestamp,
        address: PathAddress,
        size: usize,
        interval: Duration,
    ) {
        let header_length = address.get_header_length();
        self.credit += AMPLIFICATION_FACTOR * (size + header_length);
        if now >= self.next_challenge_at {
            self.next_challenge_at = now + interval;
            self.is_challenge_due = true;
            self.credit = self.credit.saturating_sub(CHALLENGE_SIZE + header_length);
        }
    }

    pub(crate) fn has_packets(&self) -> bool {
        self.is_challenge_due || self.copy.is_some()
    }

    pub(crate) fn poll_challenge(&mut self) -> Option<Token> {
        std::mem::take(&mut self.is_challenge_due).then_some(self.token)
    }

    /// Takes a `batch` for the unvalidated address, which is the end of `buffer`. Keeps a copy if the
    /// credit covers it, and moves the batch itself to the validated address.
    pub(crate) fn redirect_batch(&mut self, batch: Batch, buffer: &mut Vec<u8>) -> Option<Batch> {
        let start = buffer.len() - batch.length;
        let header_bytes =
            batch.length.div_ceil(batch.segment_size) * batch.address.get_header_length();
        if let Some(credit) = self.credit.checked_sub(batch.length + header_bytes) {
            self.credit = credit;
            self.copy = Some((batch, buffer[start..].to_vec()));
        }
        let Some(address) = self.fallback else {
            buffer.truncate(start);
            return None;
        };
        Some(Batch { address, ..batch })
    }

    /// Appends the copy of the latest batch for the unvalidated address.
    pub(crate) fn poll_copy(&mut self, buffer: &mut Vec<u8>) -> Option<Batch> {
        let (batch, bytes) = self.copy.take()?;
        buffer.extend(bytes);
        Some(batch)
    }
}
