//! One session of a shop or a connector, with its choice of paths.

use nestgate_flow::{Carrier, ShopProfile};
use nestgate_proxy::{FlowId, FlowSummary, Session, Side};
use nestgate_tunnel::PathSelector;
use nestgate_wire::{
    Attachment, Class, ClassCounters, FlowEnd, GatewayId, LinkKind, MAX_PATHS, PathSignal,
    Timestamp,
};
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;

use super::held_packets::{HeldPacket, HeldPackets};
use crate::budget_exemption::{SessionRules, is_exempt_opening};
use crate::message::Uplink;
use crate::{FlowHandle, FlowRecord, SessionStatus};

/// One session, with what the role keeps about its peer in `state`.
#[repr(C)]
pub(crate) struct Peer<State> {
    /// It comes first because a `Slab` marks its vacant entries in it.
    pub(crate) name: String,
    pub(crate) id: GatewayId,
    /// When the routes must be selected again.
    pub(super) routes_at: Timestamp,
    /// An attachment that the role has not handled yet.
    pub(crate) new_attachment: Option<Attachment>,
    pub(crate) uplinks: [Option<Uplink>; MAX_PATHS],
    pub(crate) state: State,
    pub(crate) session: Session,
    pub(super) selector: PathSelector,
    pub(crate) shop: ShopProfile,
    pub(super) rules: SessionRules,
    /// Indexed by `Class as usize`.
    pub(super) held_packets: [HeldPackets; 4],
    /// When the rate limit of the `RoutedOpening` messages permits a full burst again.
    pub(super) openings_limited_until: Timestamp,
    /// At a shop: when the latest datagram that the session has accepted is too old.
    pub(super) datagrams_expire_at: Timestamp,
    pub(super) handles: FxHashMap<FlowId, FlowHandle>,
}

impl<State> Peer<State> {
    pub(crate) fn handle_signal(&mut self, now: Timestamp, path: usize, signal: PathSignal) {
        if self.session.get_signal(path).get_condition() != signal.get_condition() {
            self.routes_at = Timestamp::ZERO;
        }
        self.selector.record_signal(now, path, &signal, self.session.has_elastic_backlog(path));
        self.session.handle_signal(now, path, signal);
    }

    /// This session as the flow table sees it from the gateway with `side` and `own_name`.
    pub(super) fn get_carrier<'a>(&'a self, side: Side, own_name: &'a str) -> Carrier<'a> {
        Carrier { peer: self.id, connector: if side == Side::Shop { &self.name } else { own_name } }
    }

    /// Discards the hold-downs and loss history of all paths, which the previous hub has caused.
    pub(crate) fn reset_routes(&mut self) {
        self.selector = PathSelector::default();
        self.routes_at = Timestamp::ZERO;
    }

    /// Whether the session has a subflow and a working path.
    pub(super) fn is_reachable(&self) -> bool {
        let has_path = (0..MAX_PATHS).any(|path| self.session.get_signal(path).is_up());
        self.session.is_connected() && has_path
    }

    pub(crate) fn get_status(&self, hub: Option<String>) -> SessionStatus {
        let rates = self
            .session
            .get_rates()
            .into_iter()
            .take(self.uplinks.iter().rposition(Option::is_some).map_or(0, |index| index + 1));
        let mut counters = [ClassCounters::default(); 4];
        self.session.add_counters(&mut counters);
        SessionStatus {
            delivered_bytes: counters.iter().map(|class| class.stream_bytes_delivered).sum(),
            duplicated_bytes: counters.iter().map(|class| class.stream_bytes_duplicated).sum(),
            peer: self.name.clone(),
            hub,
            connected: self.is_reachable(),
            flow_count: self.session.flows.get_flow_count(),
            rates_mbit: rates.map(|rate| rate * 8e-6).collect(),
            pinned_paths: self.session.get_routes().pinned,
            age_bound_ms: self.session.get_voice_age_bound().map(|bound| f64::from(bound) * 1e3),
            age_bound_source: self.session.get_age_bound_source(),
        }
    }

    pub(super) fn needs_new_routes(&self, now: Timestamp) -> bool {
        now >= self.routes_at
    }

    pub(super) fn update_routes(&mut self, now: Timestamp, rng: &mut StdRng) {
        let signals = std::array::from_fn(|path| *self.session.get_signal(path));
        let (rules, shed_classes) = self.rules.select_rules(&signals);
        self.session.flows.set_shed_classes(shed_classes, is_exempt_opening);
        let credit = self.session.get_clock_credit();
        self.selector.record_video_datagrams(now, self.session.count_video_datagrams());
        self.session.set_routes(self.selector.select_routes(now, &signals, &rules, credit, rng));
        let control = self.session.get_routes().control.and_then(|path| self.uplinks[path]);
        self.session.is_metered = control.is_some_and(|uplink| uplink.metered);
        self.session.set_wired_paths(
            self.uplinks.map(|it| it.is_some_and(|it| it.kind == LinkKind::Fiber)),
        );
        self.routes_at = self.selector.get_decision_time();
        self.update_held_packets(now);
    }

    fn update_held_packets(&mut self, now: Timestamp) {
        // A connector learns of the uplinks with the first signal.
        let has_uplinks = self.uplinks.iter().any(Option::is_some);
        for (class, queue) in Class::ALL.into_iter().zip(&mut self.held_packets) {
            let routes = self.session.get_routes();
            let is_shed = self.session.flows.is_class_shed(class);
            let has_path = routes.pinned[class as usize].is_some() && !is_shed;
            if !has_path {
                let is_denied = has_uplinks && !routes.denied[class as usize].contains(&false);
                queue.record_outage(now, is_shed || is_denied);
            }
            for packet in queue.take_expired(now) {
                self.session.expire_routed(class, packet.bytes);
            }
            if !has_path {
                continue;
            }
            for HeldPacket { flow_hash, bytes } in queue.release_packets() {
                // The only error is the lack of a path.
                _ = self.session.send_routed(now, class, flow_hash, &bytes);
            }
        }
    }

    pub(super) fn make_record(
        &self,
        summary: &FlowSummary,
        flow: FlowHandle,
        end: Option<FlowEnd>,
        call: Option<crate::CallQuality>,
    ) -> FlowRecord {
        let FlowSummary {
            opening,
            opened_locally,
            class,
            accepted_bytes,
            acknowledged_bytes,
            delivered_bytes,
            ..
        } = *summary;
        let (peer, transport, tuple) = (self.name.clone(), opening.transport, opening.tuple);
        FlowRecord {
            flow,
            peer,
            opened_locally,
            transport,
            tuple,
            class,
            accepted_bytes,
            acknowledged_bytes,
            delivered_bytes,
            is_request_aborted: summary.is_request_aborted,
            end,
            call,
        }
    }
}
