//! Calls and realtime cameras.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::batch::BatchBuilder;
use super::connection::RECONNECT_DELAY;
use super::payload::{DATAGRAM_HEADER_BYTES, DatagramHeader};
use super::schedule::{DatagramSchedule, PlannedDatagram};
use super::{Context, SocketId, State, Step};
use crate::history::{ApplicationEvent, Host, ReceivedDatagram, SentDatagram};

/// The sequence number of the datagrams by which a camera's viewer announces its address, if the
/// viewer opens the flow. They are not recorded.
pub(super) const ANNOUNCEMENT_SEQUENCE: u32 = u32::MAX;
/// The time between announcements.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time between a datagram's timestamp and its send call. After a longer preemption the
/// datagram gets a new timestamp, because its age counts from the call.
const MAX_TIMESTAMP_AGE: Duration = Duration::from_millis(2);
/// An endpoint outlives its traffic by this time, so that the drain waits for late errors.
const LINGER: Duration = Duration::from_secs(2);

/// One end of a realtime flow. The accepting end sends to wherever the last datagram came from.
pub(super) struct DatagramEndpoint {
    pub(super) flow: usize,
    route: Option<(SocketId, Option<SocketAddr>)>,
    schedule: Option<DatagramSchedule>,
    next: Option<PlannedDatagram>,
    sent: BatchBuilder<SentDatagram>,
    received: BatchBuilder<ReceivedDatagram>,
}

impl DatagramEndpoint {
    /// Creates an endpoint that sends the datagrams scheduled from `start` on.
    pub(super) fn new(state: &State, flow: usize, start: Timestamp) -> Self {
        let mut schedule = DatagramSchedule::new(&state.plan, flow, state.get_send_direction());
        let next = std::iter::from_fn(|| schedule.as_mut()?.draw_next(&state.plan.flows[flow]))
            .find(|datagram| datagram.time >= start);
        let (sent, received) = Default::default();
        Self { flow, route: None, schedule, next, sent, received }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) -> Step {
        let now = context.get_time();
        let stop = context.state.plan.flows[self.flow].stop;
        if self.route.is_none() {
            self.route = context.connect(self.flow).ok().map(|(socket, _)| (socket, None));
        }
        while let Some(datagram) = self.next.filter(|datagram| datagram.time <= now) {
            let PlannedDatagram { sequence, length, starts_frame, .. } = datagram;
            let (sent_at, is_sent) = self.send(context, sequence, length);
            let create_entry = |offset_micros| SentDatagram {
                offset_micros,
                sequence,
                length: length as u16,
                starts_frame,
            };
            if let Some(batch) = self.sent.push(sent_at, create_entry) {
                context.state.record(self.flow, ApplicationEvent::DatagramsSent(batch));
            }
            if !is_sent {
                context.state.record(self.flow, ApplicationEvent::DatagramRefused(sequence));
            }
            let flow = &context.state.plan.flows[self.flow];
            self.next = self.schedule.as_mut().and_then(|schedule| schedule.draw_next(flow));
        }
        if self.schedule.is_none() && context.state.is_opener(self.flow) && now < stop {
            let (_, is_sent) = self.send(context, ANNOUNCEMENT_SEQUENCE, DATAGRAM_HEADER_BYTES);
            return Step::Wait(now + if is_sent { ANNOUNCEMENT_INTERVAL } else { RECONNECT_DELAY });
        }
        if now < stop + LINGER {
            return Step::Wait(self.next.map_or(stop + LINGER, |datagram| datagram.time));
        }
        self.finish(context.state);
        Step::Done
    }

    /// Records a verified datagram. `peer` is its socket and source, at the accepting end.
    pub(super) fn receive(
        &mut self,
        state: &mut State,
        received_at: Timestamp,
        peer: Option<(SocketId, SocketAddr)>,
        header: &DatagramHeader,
    ) {
        if let Some((socket, source)) = peer {
            self.route = Some((socket, Some(source)));
        }
        if header.sequence == ANNOUNCEMENT_SEQUENCE {
            return;
        }
        let create_entry = |offset_micros| ReceivedDatagram {
            offset_micros,
            sequence: header.sequence,
            delay_micros: (received_at - header.sent_at).as_micros().try_into().unwrap_or(u32::MAX),
            sender: header.sender,
        };
        if let Some(batch) = self.received.push(received_at, create_entry) {
            state.record(self.flow, ApplicationEvent::DatagramsReceived(batch));
        }
    }

    /// Completes the records.
    pub(super) fn finish(&mut self, state: &mut State) {
        let sent = self.sent.take().map(ApplicationEvent::DatagramsSent);
        let received = self.received.take().map(ApplicationEvent::DatagramsReceived);
        for event in sent.into_iter().chain(received) {
            state.record(self.flow, event);
        }
    }

    /// Returns the time of the send call, and whether the socket accepted the datagram.
    fn send(&self, context: &mut Context<'_>, sequence: u32, length: usize) -> (Timestamp, bool) {
        let Some((socket, destination)) = self.route else { return (context.get_time(), false) };
        let sender = match context.state.host {
            Host::Shop(_) => 0,
            Host::Connector(index) => index as u16,
        };
        let direction = context.state.get_send_direction();
        context.state.volume.call_count += 1;
        loop {
            let sent_at = context.get_time();
            let header = DatagramHeader { flow: self.flow, sequence, sent_at, direction, sender };
            let payload = &mut context.buffer[..length];
            header.write_datagram(&context.state.plan, payload);
            let deadline = sent_at + MAX_TIMESTAMP_AGE;
            match context.sockets.send_datagram(socket, destination, payload, deadline) {
                Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
                result => return (sent_at, result.is_ok()),
            }
        }
    }
}
