//! The buffer of a shared link: one FIFO, or one queue per flow.

use std::collections::BTreeMap;

use nestgate_wire::Timestamp;

use super::QueueService;
use super::fifo::Fifo;
use crate::scenario::QueueDiscipline;

/// What a router distinguishes by its addresses and ports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Flow {
    /// The tunnel of the uplink with this index.
    Uplink(usize),
    /// The cross-traffic sender with this index.
    CrossTraffic(usize),
}

#[derive(Debug)]
pub(super) struct SharedBuffer {
    pub(super) fifo: Fifo,
    discipline: QueueDiscipline,
    /// With a queue per flow: the departure of the last packet of each flow that has one queued.
    departures: BTreeMap<Flow, Timestamp>,
}

impl SharedBuffer {
    pub(super) fn new(fifo: Fifo, discipline: QueueDiscipline) -> Self {
        Self { fifo, discipline, departures: BTreeMap::new() }
    }

    /// Appends a packet unless its queue is full.
    pub(super) fn enqueue(
        &mut self,
        now: Timestamp,
        flow: Flow,
        size: usize,
    ) -> Option<QueueService> {
        if self.discipline == QueueDiscipline::Fifo {
            return self.fifo.enqueue(now, size);
        }
        // The departure must be known now, so the flows that are active now share rate and buffer.
        self.departures.retain(|_, departure| *departure > now);
        let start = *self.departures.entry(flow).or_insert(now);
        if self.fifo.capacity.get_bytes(now, start) > self.fifo.limit_bytes as f64 {
            return None;
        }
        let (_, departure) = self.fifo.capacity.transmit(start, size * self.departures.len());
        self.departures.insert(flow, departure);
        Some(QueueService { wait: start - now, departure })
    }

    /// The departure of the last packet in the queue of `flow`, after a call of `enqueue` for it.
    pub(super) fn get_last_departure(&self, flow: Flow) -> Timestamp {
        self.departures.get(&flow).copied().unwrap_or(self.fifo.busy_until)
    }
}
