//! The receiving end of datagram flows: order, reassembly and receipts.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FRAGMENT_LENGTH, MAX_PAYLOAD};
use crate::message::{ApplicationHeader, DatagramReceipt};

/// The receipts in one report, and the reports that repeat each.
const MAX_RECEIPTS: usize = 24;
const RECEIPT_REPEATS: u8 = 3;
/// The sequence numbers that a flow without order remembers: 1.3 s of a call.
const MAX_RECENT_SEQUENCES: usize = 64;
/// The fragments that wait in one flow: those of two largest datagrams. The oldest is dropped first.
const MAX_FRAGMENT_COUNT: usize = 2 * MAX_PAYLOAD.div_ceil(FRAGMENT_LENGTH);

/// The receiving state of one datagram flow.
#[derive(Default)]
pub(crate) struct DatagramReceiver {
    /// The lowest sequence number that keeps the order.
    pub(crate) next_sequence: u64,
    /// Lower sequence numbers are dropped in any case, because they may have been delivered.
    min_sequence: u64,
    /// A call needs none.
    history: Option<Box<ReceiveHistory>>,
}

#[derive(Default)]
struct ReceiveHistory {
    /// Those delivered while the flow was not real-time here. A sender with another policy version
    /// can treat it as real-time, and send copies.
    recent_sequences: VecDeque<u64>,
    /// The fragments of incomplete datagrams, by sequence number and index.
    fragments: BTreeMap<(u64, u8), Vec<u8>>,
}

impl DatagramReceiver {
    /// Returns the payload if it is complete and new, and in order where `realtime` requires that.
    pub(crate) fn receive(
        &mut self,
        header: ApplicationHeader,
        payload: Bytes,
        realtime: bool,
    ) -> Option<Bytes> {
        let ApplicationHeader { sequence, fragment, .. } = header;
        if sequence < self.next_sequence
            && (realtime
                || sequence < self.min_sequence
                || self.history.as_ref().is_some_and(|it| it.recent_sequences.contains(&sequence)))
        {
            return None;
        }
        let payload = match fragment {
            None => payload,
            Some((index, count)) => self
                .history
                .get_or_insert_default()
                .insert_fragment(sequence, index, count, &payload)?,
        };
        self.next_sequence = self.next_sequence.max(sequence.saturating_add(1));
        if realtime {
            self.min_sequence = self.next_sequence;
        } else {
            let recent_sequences = &mut self.history.get_or_insert_default().recent_sequences;
            if recent_sequences.len() == MAX_RECENT_SEQUENCES
                && let Some(oldest) = recent_sequences.pop_front()
            {
                self.min_sequence = self.min_sequence.max(oldest.saturating_add(1));
            }
            recent_sequences.push_back(sequence);
        }
        Some(payload)
    }
}

impl ReceiveHistory {
    /// Returns the datagram once all `count` fragments have arrived, in any order.
    fn insert_fragment(
        &mut self,
        sequence: u64,
        index: u8,
        count: u8,
        payload: &[u8],
    ) -> Option<Bytes> {
        if index >= count || payload.len() > FRAGMENT_LENGTH {
            return None;
        }
        self.fragments.insert((sequence, index), payload.to_vec());
        if self.fragments.len() > MAX_FRAGMENT_COUNT {
            self.fragments.pop_first();
        }
        let is_complete =
            self.fragments.range((sequence, 0)..(sequence, count)).count() == usize::from(count);
        is_complete.then(|| {
            let pieces = (0..count).filter_map(|index| self.fragments.remove(&(sequence, index)));
            Vec::from_iter(pieces).concat().into()
        })
    }
}

/// The receipts that reports carry to the sender.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReceiptLog {
    entries: VecDeque<PendingReceipt>,
}

#[derive(Clone, Serialize, Deserialize)]
struct PendingReceipt {
    receipt: DatagramReceipt,
    /// The number of reports that will still carry it.
    repeat_count: u8,
}

impl ReceiptLog {
    /// Returns whether it has needed a new entry.
    pub(crate) fn record(&mut self, sequence: u64, expired: bool) -> bool {
        let is_next = |receipt: &DatagramReceipt| {
            receipt.first.checked_add(receipt.count) == Some(sequence) && receipt.expired == expired
        };
        if let Some(entry) = self.entries.iter_mut().rev().find(|entry| is_next(&entry.receipt)) {
            entry.receipt.count += 1;
            entry.repeat_count = RECEIPT_REPEATS;
            return false;
        }
        if self.entries.len() == 4 * MAX_RECEIPTS {
            self.entries.pop_front();
        }
        let receipt = DatagramReceipt { first: sequence, count: 1, expired };
        self.entries.push_back(PendingReceipt { receipt, repeat_count: RECEIPT_REPEATS });
        true
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether the receipts fill a report.
    pub(crate) fn is_full(&self) -> bool {
        self.entries.len() >= MAX_RECEIPTS
    }

    pub(crate) fn take_receipts(&mut self) -> Vec<DatagramReceipt> {
        let receipts = self.entries.iter_mut().take(MAX_RECEIPTS).map(|entry| {
            entry.repeat_count -= 1;
            entry.receipt
        });
        let receipts = receipts.collect();
        self.entries.retain(|entry| entry.repeat_count > 0);
        receipts
    }
}
