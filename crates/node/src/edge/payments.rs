//! Gives a shop's [`PaymentMonitor`](crate::payment_monitor::PaymentMonitor) the events of its
//! proxied flows and its routed packets.

use nestgate_policy::Protocol;
use nestgate_proxy::{FlowSummary, Side};
use nestgate_wire::{Class, FlowEnd, ResetReason, Timestamp, Transport};

use super::SessionTable;
use crate::budget_exemption::{is_exempt, is_exempt_opening};
use crate::payment_monitor::{Payload, PaymentEvent, PaymentKey};
use crate::{FlowHandle, FlowRecord, FlowRequest};
use nestgate_flow::{
    FlowKey, PacketHeaders, PacketKind, Segment, is_unreachable_error, reverse_tuple,
};

impl<State> SessionTable<State> {
    /// Ignores a flow that is no stream of a till.
    pub(crate) fn record_stream_event(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        event: PaymentEvent,
    ) {
        if self.side != Side::Shop {
            return;
        }
        let Some(&(index, id)) = self.flows.get(&flow) else { return };
        let session = &self.peers[index].session;
        let Some(FlowSummary { opening, opened_locally, class, .. }) =
            session.flows.get_summary(id)
        else {
            return;
        };
        let key = (opening.transport, opening.tuple);
        let is_payment = class == Class::Payment && !is_exempt_opening(&opening);
        // A policy can change the class while a request waits for its answer.
        let is_relevant = is_payment
            || (!matches!(event, PaymentEvent::Opened | PaymentEvent::Sent(_))
                && self.payments.has_connection(&key));
        if !is_relevant || opening.transport != Transport::Tcp {
            return;
        }
        if opened_locally {
            self.payments.record_flow_event(now.max(session.get_receive_time()), key, flow, event);
        } else if let PaymentEvent::Sent(_) = event {
            self.payments.record_success();
        }
    }

    pub(crate) fn record_closed_flow(&mut self, record: &FlowRecord) {
        self.traffic.record_closed_flow(record);
        let key = (record.transport, record.tuple);
        let Some(end) = record.end else { return };
        let is_known = self.payments.has_connection(&key);
        let is_normal = matches!(end, FlowEnd::Finished | FlowEnd::Reset(ResetReason::Application));
        let (transport, tuple) = key;
        let is_payment = record.class == Class::Payment
            && !is_exempt_opening(&FlowRequest { transport, tuple, dscp: 0 }.into());
        if is_known || (is_payment && !is_normal) {
            let is_aborted = record.is_request_aborted;
            let event = if is_aborted { PaymentEvent::Aborted } else { PaymentEvent::Closed(end) };
            self.payments.record_flow_event(Timestamp::ZERO, key, record.flow, event);
        }
    }

    /// Counts a flow of `class` that the shop itself refuses.
    pub(crate) fn record_refused_flow(&mut self, now: Timestamp, key: &FlowKey, class: Class) {
        if let Some(key) = self.find_payment_key(key, class) {
            self.payments.record_event(now, key, PaymentEvent::Refused);
        }
    }

    /// Takes a local application's routed packet, whose flow has `key` and `class`.
    pub(super) fn record_sent_packet(
        &mut self,
        now: Timestamp,
        key: &FlowKey,
        class: Class,
        packet: &[u8],
    ) {
        let Some(key) = self.find_payment_key(key, class) else { return };
        let Some(segment) = Segment::parse(packet) else { return };
        let events = [
            segment.is_syn.then_some(PaymentEvent::Opened),
            build_payload(segment).map(PaymentEvent::Sent),
            segment.is_fin.then_some(PaymentEvent::Finished),
            segment
                .is_reset
                .then_some(PaymentEvent::Closed(FlowEnd::Reset(ResetReason::Application))),
        ];
        events.into_iter().flatten().for_each(|it| self.payments.record_event(now, key, it));
    }

    /// Takes a routed packet of the far gateway.
    pub(super) fn record_received_packet(
        &mut self,
        now: Timestamp,
        headers: &PacketHeaders,
        packet: &[u8],
    ) {
        let transport = find_transport(headers.protocol).filter(|_| self.side == Side::Shop);
        let key = transport.map(|it| (it, reverse_tuple(headers.tuple)));
        let Some(key) = key.filter(|key| self.payments.has_connection(key)) else { return };
        if headers.kind == PacketKind::Error && is_unreachable_error(packet) {
            self.payments.record_event(now, key, PaymentEvent::Unreachable);
        }
        let Some(segment) = Segment::parse(packet) else { return };
        let events = [
            segment.is_syn.then_some(PaymentEvent::Connected),
            build_payload(segment).map(PaymentEvent::Received),
            segment.is_fin.then_some(PaymentEvent::Closed(FlowEnd::Finished)),
            segment.is_reset.then_some(PaymentEvent::Aborted),
        ];
        events.into_iter().flatten().for_each(|it| self.payments.record_event(now, key, it));
    }

    /// DNS and NTP can have the class of payments, but are none.
    fn find_payment_key(&self, key: &FlowKey, class: Class) -> Option<PaymentKey> {
        let is_payment =
            self.side == Side::Shop && class == Class::Payment && !key.is_reply && !is_exempt(key);
        Some((find_transport(key.protocol).filter(|_| is_payment)?, key.tuple))
    }
}

fn find_transport(protocol: Protocol) -> Option<Transport> {
    match protocol {
        Protocol::TCP => Some(Transport::Tcp),
        Protocol::UDP => Some(Transport::Udp),
        _ => None,
    }
}

fn build_payload(Segment { length, end_sequence, is_reset, .. }: Segment) -> Option<Payload> {
    (length > 0 && !is_reset).then_some(Payload { length, end_sequence })
}
