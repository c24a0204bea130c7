//! Collects entries into the batches of the history.

use std::time::Duration;

use nestgate_wire::Timestamp;

use crate::history::{Batch, Progress};

/// A batch is complete at this many entries.
const MAX_ENTRY_COUNT: usize = 64;
/// A batch is complete at this age, below which an offset takes at most three bytes on disk.
const MAX_AGE: Duration = Duration::from_secs(2);
/// The longest time that one [`Progress`] covers. It is the resolution of rates over time.
const MAX_SPAN_MICROS: u32 = 100_000;

/// An incomplete batch.
#[derive(Debug)]
pub(super) struct BatchBuilder<T>(Option<Batch<T>>);

impl<T> Default for BatchBuilder<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> BatchBuilder<T> {
    /// Appends the entry that `create_entry` makes from the offset of `time`. Returns the earlier
    /// entries if they formed a complete batch.
    pub(super) fn push(
        &mut self,
        time: Timestamp,
        create_entry: impl FnOnce(u32) -> T,
    ) -> Option<Batch<T>> {
        let complete = (self.0).take_if(|batch| {
            batch.entries.len() >= MAX_ENTRY_COUNT || time - batch.origin > MAX_AGE
        });
        let batch = self.0.get_or_insert_with(|| Batch { origin: time, entries: Vec::new() });
        batch.entries.push(create_entry((time - batch.origin).as_micros() as u32));
        complete
    }

    pub(super) fn take(&mut self) -> Option<Batch<T>> {
        self.0.take()
    }
}

impl BatchBuilder<Progress> {
    /// Counts `bytes`, in the last entry if that ended at most `max_gap` before `time`.
    pub(super) fn add_bytes(
        &mut self,
        time: Timestamp,
        bytes: usize,
        max_gap: Duration,
    ) -> Option<Batch<Progress>> {
        if let Some(batch) = &mut self.0
            && let Some(last) = batch.entries.last_mut()
            && let Ok(offset_micros) = u32::try_from((time - batch.origin).as_micros())
            && let span_micros = offset_micros.saturating_sub(last.offset_micros)
            && span_micros <= MAX_SPAN_MICROS.min(last.span_micros + max_gap.as_micros() as u32)
            && let Some(total) = last.bytes.checked_add(bytes as u32)
        {
            last.span_micros = span_micros;
            last.bytes = total;
            return None;
        }
        self.push(time, |offset_micros| Progress {
            offset_micros,
            span_micros: 0,
            bytes: bytes as u32,
        })
    }
}
