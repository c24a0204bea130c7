//! The decoded history of one flow, with the records of both ends joined.

use std::collections::BTreeMap;
use std::ops::Range;

use nestgate_wire::FlowTuple;

use super::Window;
use crate::history::{
    ApplicationEvent, Batch, ConnectionEvent, Host, PaymentRecord, Progress, ReceivedDatagram,
};

/// One flow. Arrays are indexed by `Direction as usize`.
#[derive(Default)]
pub(crate) struct FlowHistory {
    pub(crate) connections: BTreeMap<u32, ConnectionHistory>,
    pub(crate) payments: Vec<PaymentRecord>,
    pub(crate) seen_payments: Vec<u64>,
    /// The offered datagrams, in order of their sequence numbers.
    pub(crate) datagrams: [Vec<Datagram>; 2],
    /// The deliveries, in order of arrival.
    pub(crate) deliveries: [Vec<Delivery>; 2],
    /// The sequence number and the time of each refusal. The time is 0 if the send call failed.
    refusals: [Vec<(u32, f64)>; 2],
}

/// One TCP connection.
#[derive(Default)]
pub(crate) struct ConnectionHistory {
    pub(crate) tuple: Option<FlowTuple>,
    pub(crate) accept_count: usize,
    /// Indexed by direction.
    pub(crate) streams: [StreamHistory; 2],
}

/// One direction of a connection.
#[derive(Default)]
pub(crate) struct StreamHistory {
    /// When the sender called `connect`, if it is the opener.
    pub(crate) opened_at: Option<f64>,
    pub(crate) written: ByteSeries,
    pub(crate) read: ByteSeries,
    pub(crate) is_write_finished: bool,
    pub(crate) is_read_finished: bool,
    /// When the end of stream was read; 0 if it was not.
    pub(crate) read_finished_at: f64,
    pub(crate) sender_failed_at: Option<f64>,
    pub(crate) receiver_failed_at: Option<f64>,
    pub(crate) corrupted_offset: Option<u64>,
}

/// A byte count over time: for each run of calls, its interval and the total after it.
#[derive(Default)]
pub(crate) struct ByteSeries(pub(crate) Vec<(Range<f64>, u64)>);

/// An offered datagram. If several far ends of a call sent it, this is the best outcome.
#[derive(Clone, Copy)]
pub(crate) struct Datagram {
    pub(crate) sequence: u32,
    pub(crate) sent_at: f64,
    pub(crate) length: u16,
    pub(crate) starts_frame: bool,
    /// The seconds until the sender's socket first returned an error for it.
    pub(crate) refusal_delay: Option<f64>,
    /// The one-way delay in seconds, if it was delivered.
    pub(crate) delay: Option<f64>,
    /// The host of the far end that took over last.
    pub(crate) sender: Host,
}

/// A received datagram.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    pub(crate) time: f64,
    pub(crate) receiver: Host,
    pub(crate) entry: ReceivedDatagram,
}

impl FlowHistory {
    pub(super) fn add_event(&mut self, host: Host, event: ApplicationEvent) {
        let outbound = host.get_send_direction() as usize;
        match event {
            ApplicationEvent::Connection { number, event } => {
                self.connections.entry(number).or_default().add_event(outbound, event);
            }
            ApplicationEvent::Payment(payment) => self.payments.push(payment),
            ApplicationEvent::PaymentSeen(number) => self.seen_payments.push(number),
            ApplicationEvent::DatagramsSent(batch) => {
                self.datagrams[outbound].extend(batch.entries.iter().map(|entry| Datagram {
                    sequence: entry.sequence,
                    sent_at: get_entry_time(&batch, entry.offset_micros),
                    length: entry.length,
                    starts_frame: entry.starts_frame,
                    refusal_delay: None,
                    delay: None,
                    sender: host,
                }));
            }
            ApplicationEvent::DatagramsReceived(batch) => {
                self.deliveries[1 - outbound].extend(batch.entries.iter().map(|&entry| Delivery {
                    time: get_entry_time(&batch, entry.offset_micros),
                    receiver: host,
                    entry,
                }));
            }
            ApplicationEvent::DatagramRefused(sequence) => {
                self.refusals[outbound].push((sequence, 0.0));
            }
            ApplicationEvent::DatagramError { sequence, time } => {
                self.refusals[outbound].push((sequence, time.as_secs_f64()));
            }
        }
    }

    /// Joins the records of both ends, after the last [`add_event`](Self::add_event).
    pub(super) fn join_ends(&mut self) {
        for direction in 0..2 {
            let datagrams = &mut self.datagrams[direction];
            let mut first_sequences = BTreeMap::new();
            for datagram in datagrams.iter() {
                first_sequences.entry(datagram.sender).or_insert(datagram.sequence);
            }
            datagrams.sort_by_key(|d| (d.sequence, std::cmp::Reverse(first_sequences[&d.sender])));
            datagrams.dedup_by_key(|datagram| datagram.sequence);
            for (sequence, time) in std::mem::take(&mut self.refusals[direction]) {
                if let Ok(index) = datagrams.binary_search_by_key(&sequence, |d| d.sequence) {
                    let Datagram { sent_at, refusal_delay, .. } = &mut datagrams[index];
                    let delay = (time - *sent_at).max(0.0);
                    *refusal_delay = Some(refusal_delay.map_or(delay, |other| other.min(delay)));
                }
            }
            // The order at one receiver is its order of reading, whatever its timestamps say.
            let deliveries = &mut self.deliveries[direction];
            let mut latest_times = BTreeMap::new();
            for delivery in deliveries.iter_mut() {
                let latest = latest_times.entry(delivery.receiver).or_insert(0.0);
                *latest = delivery.time.max(*latest);
                delivery.time = *latest;
            }
            deliveries.sort_by(|a, b| a.time.total_cmp(&b.time));
            for Delivery { entry, .. } in deliveries.iter() {
                if let Ok(index) = datagrams.binary_search_by_key(&entry.sequence, |d| d.sequence) {
                    datagrams[index].delay.get_or_insert(f64::from(entry.delay_micros) / 1e6);
                }
            }
        }
    }

    pub(crate) fn list_streams(&self, direction: usize) -> impl Iterator<Item = &StreamHistory> {
        self.connections.values().map(move |connection| &connection.streams[direction])
    }

    /// Iterates over the delivered payload: when it arrived, and how many bytes. A datagram counts
    /// at its send time.
    pub(crate) fn list_payload(&self, direction: usize) -> impl Iterator<Item = (Range<f64>, f64)> {
        let delivered = self.datagrams[direction].iter().filter(|d| d.delay.is_some());
        (self.list_streams(direction).flat_map(|stream| stream.read.list_increments()))
            .chain(delivered.map(|d| (d.sent_at..d.sent_at, f64::from(d.length))))
    }

    pub(crate) fn sum_payload(&self, direction: usize, window: &Window) -> f64 {
        self.list_payload(direction).map(|(time, bytes)| bytes * window.get_coverage(time)).sum()
    }
}

impl ConnectionHistory {
    /// When the first of both ends got an error.
    pub(crate) fn get_failure_time(&self) -> Option<f64> {
        self.streams.iter().filter_map(|stream| stream.sender_failed_at).reduce(f64::min)
    }

    fn add_event(&mut self, outbound: usize, event: ConnectionEvent) {
        let [up, down] = &mut self.streams;
        let (outbound, inbound) = if outbound == 0 { (up, down) } else { (down, up) };
        match event {
            ConnectionEvent::Opened { time, tuple } => {
                self.tuple = Some(tuple);
                outbound.opened_at = Some(time.as_secs_f64());
            }
            ConnectionEvent::Accepted(_) => self.accept_count += 1,
            ConnectionEvent::Written(batch) => outbound.written.add_batch(&batch),
            ConnectionEvent::Read(batch) => inbound.read.add_batch(&batch),
            ConnectionEvent::WriteFinished => outbound.is_write_finished = true,
            ConnectionEvent::ReadFinished(time) => {
                inbound.is_read_finished = true;
                inbound.read_finished_at = time.as_secs_f64();
            }
            ConnectionEvent::Failed(time) => {
                outbound.sender_failed_at = Some(time.as_secs_f64());
                inbound.receiver_failed_at = Some(time.as_secs_f64());
            }
            ConnectionEvent::Corrupted(offset) => inbound.corrupted_offset = Some(offset),
        }
    }
}

impl StreamHistory {
    /// When the sender learned of an error or, if it never did, when the receiver did.
    pub(crate) fn get_failure_time(&self) -> Option<f64> {
        self.sender_failed_at.or(self.receiver_failed_at)
    }
}

impl ByteSeries {
    pub(crate) fn get_total(&self) -> u64 {
        self.0.last().map_or(0, |&(_, total)| total)
    }

    /// The total at `time`, interpolated inside a run of calls.
    pub(crate) fn get_total_at(&self, time: f64) -> f64 {
        let index = self.0.partition_point(|(interval, _)| interval.end <= time);
        let before = index.checked_sub(1).map_or(0.0, |previous| self.0[previous].1 as f64);
        match self.0.get(index) {
            Some((interval, after)) if interval.start < time => {
                let fraction = (time - interval.start) / (interval.end - interval.start);
                before + (*after as f64 - before) * fraction
            }
            _ => before,
        }
    }

    /// When the total first exceeded `offset`, interpolated inside a run of calls.
    pub(crate) fn find_time_after(&self, offset: u64) -> Option<f64> {
        let index = self.0.partition_point(|&(_, total)| total <= offset);
        let before = index.checked_sub(1).map_or(0, |previous| self.0[previous].1);
        let (interval, after) = self.0.get(index)?;
        let fraction = (offset - before) as f64 / (after - before) as f64;
        Some(interval.start + (interval.end - interval.start) * fraction)
    }

    pub(crate) fn list_increments(&self) -> impl Iterator<Item = (Range<f64>, f64)> {
        self.0.iter().scan(0, |previous, (interval, total)| {
            Some((interval.clone(), (total - std::mem::replace(previous, *total)) as f64))
        })
    }

    fn add_batch(&mut self, batch: &Batch<Progress>) {
        for entry in &batch.entries {
            let start = get_entry_time(batch, entry.offset_micros);
            let end = start + f64::from(entry.span_micros) / 1e6;
            self.0.push((start..end, self.get_total() + u64::from(entry.bytes)));
        }
    }
}

/// Returns those of a flow's `datagrams` that were sent in `interval`.
pub(crate) fn find_datagrams<'a>(
    datagrams: &'a [Datagram],
    interval: &Range<f64>,
) -> &'a [Datagram] {
    let [start, end] =
        [interval.start, interval.end].map(|time| datagrams.partition_point(|d| d.sent_at < time));
    &datagrams[start..end.max(start)]
}

fn get_entry_time<T>(batch: &Batch<T>, offset_micros: u32) -> f64 {
    (batch.origin.as_nanos() + u64::from(offset_micros) * 1000) as f64 / 1e9
}
