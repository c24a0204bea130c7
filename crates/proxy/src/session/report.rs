//! The periodic reports of a session: receipts, the clock and the choice of hub.

use std::time::Duration;

use nestgate_wire::{Class, MAX_PATHS, Timestamp, encode_record};

use super::Session;
use crate::datagram::Arrival;
use crate::error::ProtocolError;
use crate::event::SessionEvent;
use crate::flow_descriptor::FlowId;
use crate::message::{DatagramHeader, Progress, Report};
use crate::quic::subflow_set::SubflowIndex;
use crate::side::Side;

/// The time between reports: while the peer has not confirmed an attachment, while stream bytes
/// arrive, while only datagrams arrive, while open flows are otherwise in use, and when idle.
const ATTACH_INTERVAL: Duration = Duration::from_millis(30);
const STREAM_REPORT_INTERVAL: Duration = Duration::from_millis(100);
const DATAGRAM_REPORT_INTERVAL: Duration = Duration::from_millis(300);
const OPEN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(20);
/// The last on a metered path. Meanwhile, the bound of a datagram's age loosens by up to 30 ms.
const METERED_IDLE_REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// A sender counts a datagram as lost after three intervals without its receipt. From this loss of
/// the reports' direction, that would hit one delivered datagram in 8,000, so reports leave more often.
const MIN_REPORT_LOSS_PERCENT: u8 = 5;
/// A report also leaves after this many stream bytes, which bounds needless reinjection and keeps
/// a fast flow's window open.
const REPORT_BYTES: u64 = 256 << 10;
/// Above 1 Gbit/s, this limits the cost of such reports.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(2);
/// A lost packet of video or bulk causes a report, at most this often.
const MIN_LOSS_REPORT_INTERVAL: Duration = Duration::from_millis(5);
/// The longest batch time that a report can ask for. It bounds the delay that a peer adds to streams.
const MAX_PEER_BATCH_TIME: Duration = Duration::from_millis(8);
/// Reports of video and bulk are this many batch times of either end apart, if that is longer.
const BATCHES_PER_REPORT: u32 = 25;

impl Session {
    /// The longest time between the reports of a peer that has open flows.
    pub fn get_report_interval(&self, now: Timestamp) -> Duration {
        if self.is_idle(now) { self.get_idle_report_interval() } else { OPEN_REPORT_INTERVAL }
    }

    /// How much later than usual the peer reports video, bulk and direct control messages.
    pub(super) fn get_extra_report_delay(&self) -> Duration {
        Duration::from_millis(self.peer.interval_millis.into())
            .clamp(STREAM_REPORT_INTERVAL, BATCHES_PER_REPORT * MAX_PEER_BATCH_TIME)
            - STREAM_REPORT_INTERVAL
    }

    /// The interval for a report that leaves now, in milliseconds.
    fn select_stream_interval(&self, batch_time: Duration) -> u8 {
        let is_lossy = self.hubs.reported_loss_percent >= MIN_REPORT_LOSS_PERCENT;
        let batch_time = if self.peer.interval_millis == 0 || is_lossy {
            Duration::ZERO
        } else {
            batch_time.min(MAX_PEER_BATCH_TIME).max(self.flows.coalescer.peer_batch_time)
        };
        (BATCHES_PER_REPORT * batch_time).max(STREAM_REPORT_INTERVAL).as_millis() as u8
    }

    fn get_idle_report_interval(&self) -> Duration {
        if self.is_metered { METERED_IDLE_REPORT_INTERVAL } else { IDLE_REPORT_INTERVAL }
    }

    pub(super) fn handle_report(
        &mut self,
        now: Timestamp,
        path: usize,
        report: Report,
    ) -> Result<(), ProtocolError> {
        self.prefetch_turn_state();
        self.flows.prefetch_state();
        let length = self.flows.control.send.get_end();
        if report.control_offset > length {
            return Err(ProtocolError::AcknowledgedUnsentData {
                flow: FlowId::CONTROL,
                offset: report.control_offset,
                length,
            });
        }
        self.flows.control.send.acknowledge(report.control_offset);
        if !self.datagrams.peer_clock.is_known() {
            // Queued datagrams have waited for this clock sample.
            Class::ALL.into_iter().for_each(|class| self.wake_pinned_path(class));
        }
        let arrival =
            Arrival { at: now, path, queue_delay: self.get_signal(path).return_queue_delay };
        self.datagrams.peer_clock.record_sample(arrival, report.clock, report.clock_details);
        self.read_hub_fields(&report);
        self.peer.interval_millis = report.interval_millis;
        self.flows.coalescer.peer_batch_time =
            Duration::from_micros(report.batch_micros.into()).min(MAX_PEER_BATCH_TIME);
        let signals = self.paths.each_ref().map(|path| &path.controller.signal);
        if self.subflows.handle_receipts(now, &report, &self.routes, signals, &mut self.flows) {
            self.maintenance_at = now;
        }
        self.subflows.withdraw_abandoned_chunks(
            now,
            &self.adjusted_routes,
            signals,
            &mut self.flows,
        );
        self.record_answer();
        // The turn measures the loss.
        self.needs_turn |= report.subflows.iter().any(
            |receipt| matches!(&receipt.progress, Progress::Packets(it) if it.run_lengths.len() > 1),
        );
        self.unconfirmed_routed.is_batch_accepted = report.accepts_batches;
        self.unconfirmed_routed.handle_receipts(report.routed.as_deref());
        for receipt in report.datagrams {
            self.datagrams.handle_receipt(receipt);
        }
        match (self.subflows.credentials.side, report.attachment) {
            (Side::Shop, confirmed) => {
                self.is_attachment_unconfirmed &= confirmed != self.attachment
            }
            (Side::Connector, Some(attachment)) => {
                if self.attachment.is_none_or(|known| attachment.counter > known.counter) {
                    self.set_attachment(now, attachment);
                    self.flows.events.push_back(SessionEvent::Attached(attachment));
                }
                self.is_attachment_unconfirmed = false;
            }
            (Side::Connector, None) => {}
        }
        if report.needs_answer {
            self.peer.reported_at = None;
        }
        Ok(())
    }

    /// Sends a report if one is due, and returns when the next one is.
    pub(super) fn send_report(&mut self, now: Timestamp, batch_time: Duration) -> Timestamp {
        let report_at = self.get_report_time();
        if now < report_at {
            return report_at;
        }
        if self.flows.request_confirmations(batch_time) {
            return now;
        }
        let preferred = self.peer.clock_sample_path.take().into_iter().chain(self.routes.control);
        let working = (0..MAX_PATHS).filter(|&path| self.paths[path].controller.signal.is_up());
        let index = preferred
            .chain(working)
            .map(|path| SubflowIndex::new(path, Class::Payment))
            .find(|&index| self.subflows.is_usable(index));
        let Some(index) = index else { return Timestamp::MAX };
        if self.subflows.get_usable(index).is_some_and(|subflow| subflow.has_unsent_finished()) {
            return now;
        }
        self.announce_deliveries(now, index);
        let report = Report {
            clock: self.datagrams.peer_clock.read_micros(now),
            clock_details: self.datagrams.peer_clock.take_details(now),
            attachment: self.attachment,
            standby: self.get_standby(),
            loss_percent: self.take_loss_percent(),
            needs_answer: self.is_attachment_unconfirmed
                || (now - self.received_at > OPEN_REPORT_INTERVAL && self.has_unconfirmed_bytes()),
            accepts_batches: true,
            control_offset: self.flows.control.get_received_offset(),
            subflows: self.subflows.make_receipts(now),
            datagrams: self.peer.receipts.take_receipts(),
            batch_micros: batch_time.min(MAX_PEER_BATCH_TIME).as_micros() as u16,
            routed: Some(self.peer.routed_receipts.take_receipts()),
            interval_millis: self.select_stream_interval(batch_time),
        };
        self.peer.announced_interval_millis = report.interval_millis;
        let mut frame = Vec::with_capacity(128);
        encode_record(&DatagramHeader::Report(report), &mut frame);
        if let Some(subflow) = self.subflows.get_usable(index) {
            subflow.send_report(now, frame.into());
        }
        self.peer.reported_at = Some(now);
        self.peer.unreported_bytes = 0;
        self.peer.has_unreported_priority_chunk = false;
        self.peer.loss_at = self.peer.loss_at.and_then(|_| self.subflows.get_next_loss_time(now));
        self.get_report_time()
    }

    pub(super) fn get_report_time(&self) -> Timestamp {
        let Some(reported_at) = self.peer.reported_at else { return Timestamp::ZERO };
        let interval = if self.peer.receipts.is_full() || self.peer.routed_receipts.is_full() {
            Duration::ZERO
        } else if self.peer.unreported_bytes.max(self.flows.count_unannounced_bytes())
            >= REPORT_BYTES
        {
            MIN_REPORT_INTERVAL
        } else if self.is_attachment_unconfirmed {
            ATTACH_INTERVAL
        } else if self.peer.has_unreported_priority_chunk {
            STREAM_REPORT_INTERVAL
        } else if self.peer.unreported_bytes > 0 || self.flows.has_unannounced_deliveries() {
            Duration::from_millis(self.peer.announced_interval_millis.into())
        } else if !(self.peer.receipts.is_empty() && self.peer.routed_receipts.is_empty()) {
            let is_lossy = self.hubs.reported_loss_percent >= MIN_REPORT_LOSS_PERCENT;
            if is_lossy { STREAM_REPORT_INTERVAL } else { DATAGRAM_REPORT_INTERVAL }
        } else if self.flows.get_flow_count() > 0
            && !self.is_idle(reported_at + OPEN_REPORT_INTERVAL)
        {
            OPEN_REPORT_INTERVAL
        } else {
            self.get_idle_report_interval()
        };
        let loss_at = self.peer.loss_at.unwrap_or(Timestamp::MAX);
        (reported_at + interval).min(loss_at.max(reported_at + MIN_LOSS_REPORT_INTERVAL))
    }
}
