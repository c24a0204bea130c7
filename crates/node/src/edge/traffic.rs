//! Takes the flow table's events, and passes the byte counts of a shop's flows to its [`TalkerCounter`].

use nestgate_flow::{FlowEvent, FlowEventKind};
use nestgate_policy::Protocol;
use nestgate_proxy::Side;
use nestgate_wire::{SpareCapacity, Timestamp, Transport};
use rustc_hash::FxHashMap;

use super::SessionTable;
use crate::talkers::TalkerCounter;
use crate::{Conversation, Event, FlowHandle, FlowRecord, Talker};

/// It stays empty in a connector.
#[derive(Default)]
pub(crate) struct TrafficCounts {
    pub(crate) talkers: TalkerCounter,
    /// The payload of each open datagram flow: from the shop, and toward it. Streams have their offsets.
    datagram_bytes: FxHashMap<FlowHandle, [u64; 2]>,
}

impl TrafficCounts {
    pub(crate) fn record_datagram(&mut self, flow: FlowHandle, is_from_shop: bool, length: usize) {
        self.datagram_bytes.entry(flow).or_default()[usize::from(!is_from_shop)] += length as u64;
    }

    pub(super) fn record_closed_flow(&mut self, record: &FlowRecord) {
        self.talkers
            .record_bytes(build_proxied_talker(record, self.datagram_bytes.remove(&record.flow)));
    }
}

impl<State> SessionTable<State> {
    pub(super) fn update_traffic(&mut self, now: Timestamp) {
        let is_shop = self.side == Side::Shop;
        while let Some(event) = self.flow_table.poll_event() {
            tracing::debug!(?event, "flow table");
            if is_shop && event.kind == FlowEventKind::Closed {
                self.traffic.talkers.record_bytes(build_routed_talker(event));
            }
        }
        // A flow whose end has not been recorded would be missing from this pass, and count twice.
        let has_closed_flow = || self.events.iter().any(|it| matches!(it, Event::FlowClosed(_)));
        if !is_shop || !self.traffic.talkers.is_due(now) || has_closed_flow() {
            return;
        }
        let mut traffic = std::mem::take(&mut self.traffic);
        let proxied = self.iter_flow_records().map(|record| {
            build_proxied_talker(&record, traffic.datagram_bytes.get(&record.flow).copied())
        });
        let routed = self.flow_table.iter_open_flows().map(build_routed_talker);
        traffic.talkers.record_open_flows(now, proxied.chain(routed));
        traffic.datagram_bytes.release_spare_capacity();
        self.traffic = traffic;
    }
}

fn build_proxied_talker(record: &FlowRecord, datagram_bytes: Option<[u64; 2]>) -> Talker {
    let [up_bytes, down_bytes] =
        datagram_bytes.unwrap_or([record.acknowledged_bytes, record.delivered_bytes]);
    let protocol =
        if record.transport == Transport::Tcp { Protocol::TCP.0 } else { Protocol::UDP.0 };
    Talker {
        conversation: Conversation::new(protocol, record.tuple, record.opened_locally),
        up_bytes,
        down_bytes,
    }
}

fn build_routed_talker(flow: FlowEvent) -> Talker {
    let FlowEvent { shop_address, remote_address, .. } = flow;
    let port = if flow.opened_by_shop { remote_address } else { shop_address }.port();
    let conversation = Conversation {
        device: shop_address.ip(),
        remote: remote_address.ip(),
        protocol: flow.protocol.0,
        port,
    };
    let [down_bytes, up_bytes] = flow.traffic.map(|it| it.byte_count);
    Talker { conversation, up_bytes, down_bytes }
}
