//! Internet breakout: the packets between a shop's LAN and the internet, outside the tunnel.
//!
//! A [`Breakout`] authorizes each flow, chooses its uplink, and limits both directions of every uplink
//! to what the tunnel leaves free. The host's kernel does the address translation.

mod outage;
mod rate;
#[cfg(test)]
mod tests;
mod window;

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use etherparse::IpSlice;
use ipnet::IpNet;
use nestgate_policy::{FlowDescriptor, Policy, Protocol, Remote, ShopLan};
use nestgate_proxy::RoutedQueue;
use nestgate_wire::{FlowTuple, LinkKind, MAX_PATHS, PathSignal, PolicyVersion, Timestamp};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use self::outage::Outage;
use self::rate::{LinkSample, RateController};
use self::window::ReceiveWindow;
use crate::talkers::{Conversation, TALKER_COUNT, Talker, rank_talkers};
use crate::{PacketHeaders, PacketKind, Refusal};
use nestgate_flow::{FragmentTable, reverse_tuple};

/// The most flows in the table. The uplink of a further or an idle one is that of its [`Translation`].
const MAX_FLOWS: usize = 16_384;
const FLOW_TIMEOUT: Duration = Duration::from_secs(120);
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// How long an uplink counts as lacking a route for an address family.
const NO_ROUTE_HOLD: Duration = Duration::from_secs(1);
/// The time between two observations while packets pass, for [`ACTIVITY_HOLD`] after the last one.
const OBSERVATION_INTERVAL: Duration = Duration::from_millis(10);
const ACTIVITY_HOLD: Duration = Duration::from_secs(2);
/// The least time between two measurements of a busy uplink, with and without a call on it.
const PING_INTERVALS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(50)];
/// Until this many bytes have passed, a ping waits for [`MAX_PING_INTERVAL`]. A ping and its answer
/// then cost under 2% of the traffic.
const BYTES_PER_PING: u64 = 10_000;
const MAX_PING_INTERVAL: Duration = Duration::from_millis(250);

/// The direction of a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the LAN to the internet.
    Up,
    /// From the internet to the LAN.
    Down,
}

/// What the tunnel knows about one uplink.
#[derive(Clone, Copy, Debug)]
pub struct UplinkObservation {
    /// Its kind.
    pub kind: LinkKind,
    /// Whether it is used only while no other one works.
    pub is_metered: bool,
    /// Whether its monthly budget still permits bulk.
    pub has_budget: bool,
    /// Whether its path to the active hub works.
    pub is_up: bool,
    /// The signal of that path.
    pub signal: PathSignal,
    /// When that signal was last renewed.
    pub measured_at: Option<Timestamp>,
    /// The IP bytes of all its tunnels since the start, indexed by [`Direction`].
    pub tunnel_bytes: [u64; 2],
}

/// One observation per index of an uplink.
pub type Observations = [Option<UplinkObservation>; MAX_PATHS];

/// The host's address translation of a flow, which outlasts the gateway's process and its table.
#[derive(Clone, Copy, Debug)]
pub struct Translation {
    /// The index of the uplink whose address the flow has.
    pub uplink: usize,
    /// Whether a reply has arrived.
    pub has_reply: bool,
    /// The window scale of a TCP connection's client.
    pub window_scale: Option<u8>,
}

/// Takes the IP protocol of a flow, and its tuple from the LAN to the internet.
pub type TranslationLookup = Box<dyn Fn(u8, FlowTuple) -> Option<Translation> + Send>;

/// The breakout traffic of one uplink. Arrays are indexed by [`Direction`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BreakoutStatus {
    /// The index of the uplink.
    pub uplink: usize,
    /// The flows that had a packet on it in the last two minutes.
    pub flow_count: usize,
    /// IP bytes since the start.
    pub bytes: [u64; 2],
    /// The present rate limits.
    pub limits_mbit: [f64; 2],
}

/// The breakout state of one shop.
///
/// After each batch of [`handle_packet`](Self::handle_packet), a driver answers
/// [`poll_observation`](Self::poll_observation), drains [`poll_packet`](Self::poll_packet), and waits for
/// input or for [`poll_timeout`](Self::poll_timeout).
pub struct Breakout {
    policy: Arc<Policy>,
    group: String,
    prefixes: Vec<IpNet>,
    /// Their tuples lead from the LAN to the internet.
    flows: HashMap<(u8, FlowTuple), Flow>,
    fragments: FragmentTable,
    uplinks: [Uplink; MAX_PATHS],
    /// Finds the flows that `flows` lacks.
    pub find_translation: TranslationLookup,
    /// Whether new flows are refused.
    pub is_full: bool,
    /// The last staged version whose candidate has denied a packet that its stable text allows.
    pub denying_version: Option<PolicyVersion>,
    /// The top talkers of the last sweep, which the driver passes to [`Shop::record_talkers`](crate::Shop::record_talkers).
    pub talkers: Vec<Talker>,
    packet_at: Option<Timestamp>,
    observe_at: Timestamp,
    sweep_at: Timestamp,
}

#[derive(Clone, Copy)]
struct Flow {
    rule: usize,
    uplink: usize,
    used_at: Timestamp,
    /// Whether a reply has arrived on `uplink`.
    has_reply: bool,
    window: ReceiveWindow,
    /// The IP bytes since the last sweep, indexed by [`Direction`].
    byte_counts: [u64; 2],
}

#[derive(Default)]
struct Uplink {
    observation: Option<UplinkObservation>,
    outage: Outage,
    /// Until when it has no route, indexed by `is_ipv6`.
    unroutable_until: [Timestamp; 2],
    pinged_at: Timestamp,
    /// The sum of `byte_counts` at the last measurement or ping.
    measured_bytes: u64,
    queues: [RoutedQueue; 2],
    controllers: [RateController; 2],
    /// The bytes that have crossed the link: those sent up, and those that arrived from it.
    byte_counts: [u64; 2],
}

impl Breakout {
    /// Creates the state of a shop in `group` with the LAN `prefixes`.
    pub fn new(policy: Arc<Policy>, group: String, prefixes: Vec<IpNet>) -> Self {
        Self {
            policy,
            group,
            prefixes,
            flows: HashMap::new(),
            fragments: FragmentTable::default(),
            uplinks: Default::default(),
            find_translation: Box::new(|_, _| None),
            is_full: false,
            denying_version: None,
            talkers: Vec::new(),
            packet_at: None,
            observe_at: Timestamp::ZERO,
            sweep_at: Timestamp::ZERO,
        }
    }

    /// Puts new arguments of [`new`](Self::new) in force, for open flows and queued packets too.
    pub fn set_policy(&mut self, policy: Arc<Policy>, group: String, prefixes: Vec<IpNet>) {
        let (old, new) = (self.policy.document(), policy.document());
        let is_same = (&old.breakout_rules, &old.segments, &old.services)
            == (&new.breakout_rules, &new.segments, &new.services)
            && (&self.group, &self.prefixes) == (&group, &prefixes);
        (self.policy, self.group, self.prefixes) = (policy, group, prefixes);
        if !is_same {
            let mut flows = std::mem::take(&mut self.flows);
            flows.retain(|key, flow| self.find_rule(*key).map(|rule| flow.rule = rule).is_some());
            self.flows = flows;
            self.uplinks.iter_mut().for_each(|uplink| uplink.queues = Default::default());
        }
    }

    /// Queues an IP packet from the LAN, or a translated reply, and returns the index of its uplink.
    /// The driver reports an error to the packet's source; `None` means that none may be sent.
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: &[u8],
    ) -> Result<(usize, Direction), Option<Refusal>> {
        let headers = self.fragments.parse_packet(None, packet).ok_or(None)?;
        let is_own = |ip| self.prefixes.iter().any(|prefix| prefix.contains(&ip));
        let (direction, tuple) = match headers.tuple {
            tuple if is_own(tuple.source.ip()) => (Direction::Up, tuple),
            tuple if is_own(tuple.destination.ip()) => (Direction::Down, reverse_tuple(tuple)),
            _ => return Err(None),
        };
        // The rules apply to the flow that an ICMP error quotes, and no other device may use them.
        let is_from_opener =
            || IpSlice::from_slice(packet).is_ok_and(|ip| ip.source_addr() == tuple.source.ip());
        if direction == Direction::Up && headers.kind == PacketKind::Error && !is_from_opener() {
            return Err(None);
        }
        self.packet_at = Some(now);
        let key = (headers.protocol.0, tuple);
        let is_reportable = direction == Direction::Up && headers.permits_icmp_error();
        let flow = self.route_flow(now, key, headers.kind);
        if direction == Direction::Up
            && matches!(flow, Err(Refusal::Denied))
            && self.is_allowed_by_stable_text(key)
        {
            self.denying_version = Some(self.policy.version());
        }
        let mut flow = flow.map_err(|it| is_reportable.then_some(it))?;
        flow.has_reply |= direction == Direction::Down;
        flow.byte_counts[direction as usize] += packet.len() as u64;
        if headers.kind != PacketKind::Error
            && (self.flows.len() < MAX_FLOWS || self.flows.contains_key(&key))
        {
            self.flows.insert(key, flow);
        }
        let uplink = &mut self.uplinks[flow.uplink];
        uplink.queues[direction as usize].push(now, FxBuildHasher.hash_one(key), packet);
        if direction == Direction::Down {
            uplink.byte_counts[direction as usize] += packet.len() as u64;
            uplink.outage.record_reply();
        } else if !flow.has_reply {
            uplink.outage.record_request(now);
        }
        Ok((flow.uplink, direction))
    }

    /// Records that the kernel has no route for a packet of one family on `uplink`. The driver then
    /// passes the packet to [`handle_packet`](Self::handle_packet) again, if this returns true. An
    /// established flow stays, because a flap of the link removes the route too.
    pub fn handle_missing_route(&mut self, now: Timestamp, uplink: usize, packet: &[u8]) -> bool {
        let Some(headers) = self.fragments.parse_packet(None, packet) else { return false };
        let is_ipv6 = headers.tuple.destination.is_ipv6();
        self.uplinks[uplink].unroutable_until[usize::from(is_ipv6)] = now + NO_ROUTE_HOLD;
        let flow = self.flows.get(&(headers.protocol.0, headers.tuple));
        !flow.is_some_and(|flow| flow.has_reply && flow.uplink == uplink)
    }

    /// Returns the next packet that may leave, with its uplink's index and its direction.
    pub fn poll_packet(&mut self, now: Timestamp) -> Option<(usize, Direction, Vec<u8>)> {
        let mut uplinks = self.uplinks.iter_mut().enumerate();
        let (index, (direction, mut packet, sojourn)) =
            uplinks.find_map(|(index, uplink)| Some((index, uplink.poll_packet(now)?)))?;
        if let Some(PacketHeaders { protocol: Protocol::TCP, tuple, .. }) =
            PacketHeaders::parse(&packet)
        {
            let tuple = if direction == Direction::Up { tuple } else { reverse_tuple(tuple) };
            let rate = self.uplinks[index].controllers[Direction::Down as usize].get_limit();
            match (self.flows.get_mut(&(Protocol::TCP.0, tuple)), direction) {
                (Some(flow), Direction::Up) => flow.window.limit_packet(now, rate, &mut packet),
                (Some(flow), Direction::Down) => {
                    flow.window.record_release(now, rate, sojourn, &packet)
                }
                (None, _) => {}
            }
        }
        Some((index, direction, packet))
    }

    /// If an observation is due, returns the argument for [`Shop::observe_uplinks`](crate::Shop::observe_uplinks).
    pub fn poll_observation(&mut self, now: Timestamp) -> Option<[bool; MAX_PATHS]> {
        if now < self.observe_at {
            return None;
        }
        self.observe_at = now + OBSERVATION_INTERVAL;
        let has_outage = self.uplinks.iter().any(|uplink| uplink.outage.needs_pings());
        Some(self.uplinks.each_mut().map(|uplink| uplink.poll_ping(now, has_outage)))
    }

    /// Takes the result of [`Shop::observe_uplinks`](crate::Shop::observe_uplinks).
    pub fn handle_observations(&mut self, now: Timestamp, observations: Observations) {
        for (uplink, observation) in self.uplinks.iter_mut().zip(observations) {
            match observation {
                Some(observation) => {
                    uplink.outage.update_state(now, observation.is_up, &observations);
                    uplink.handle_observation(now, observation);
                }
                None => *uplink = Uplink::default(),
            }
        }
        if now >= self.sweep_at {
            self.sweep_at = now + SWEEP_INTERVAL;
            let talkers = self.flows.iter_mut().map(|(&(protocol, tuple), flow)| {
                let [up_bytes, down_bytes] = std::mem::take(&mut flow.byte_counts);
                Talker {
                    conversation: Conversation::new(protocol, tuple, true),
                    up_bytes,
                    down_bytes,
                }
            });
            self.talkers = rank_talkers(talkers, TALKER_COUNT);
            self.flows.retain(|_, flow| now - flow.used_at < FLOW_TIMEOUT);
        }
    }

    /// When the driver must call again if no packet arrives. It must also do so once a second.
    pub fn poll_timeout(&self, now: Timestamp) -> Timestamp {
        let is_active = self.packet_at.is_some_and(|at| now - at < ACTIVITY_HOLD);
        let queues = self.uplinks.iter().flat_map(|it| it.queues.iter().zip(&it.controllers));
        let send_times = queues.filter(|(queue, _)| !queue.is_empty());
        let send_times = send_times.map(|(_, controller)| controller.get_send_time());
        send_times.chain(is_active.then_some(self.observe_at)).min().unwrap_or(Timestamp::MAX)
    }

    /// Takes a snapshot for operators.
    pub fn list_statuses(&self) -> Vec<BreakoutStatus> {
        let uplinks = self.uplinks.iter().enumerate().filter(|(_, it)| it.observation.is_some());
        let statuses = uplinks.map(|(index, uplink)| BreakoutStatus {
            uplink: index,
            flow_count: self.flows.values().filter(|flow| flow.uplink == index).count(),
            bytes: uplink.byte_counts,
            limits_mbit: uplink.controllers.each_ref().map(|it| it.get_limit() * 8e-6),
        });
        statuses.collect()
    }

    fn find_rule(&self, (protocol, tuple): (u8, FlowTuple)) -> Option<usize> {
        let shop = ShopLan { group: &self.group, prefixes: &self.prefixes };
        self.policy.find_breakout_rule(
            shop,
            Protocol(protocol),
            tuple.source.ip(),
            tuple.destination,
        )
    }

    /// The packets for a service that the candidate lacks arrive here too.
    fn is_allowed_by_stable_text(&self, (protocol, tuple): (u8, FlowTuple)) -> bool {
        let Some(stable) = self.policy.get_stable() else { return false };
        let shop = ShopLan { group: &self.group, prefixes: &self.prefixes };
        let FlowTuple { source, destination } = tuple;
        let flow = FlowDescriptor {
            protocol,
            shop_address: source,
            service_address: destination,
            dscp: 0,
            opened_by_shop: true,
        };
        stable.find_breakout_rule(shop, Protocol(protocol), source.ip(), destination).is_some()
            || stable.authorize(shop, Remote::Service, &flow).is_ok()
    }

    /// A flow keeps its uplink, unless that is metered or has failed and another one is better.
    fn route_flow(
        &self,
        now: Timestamp,
        key: (u8, FlowTuple),
        kind: PacketKind,
    ) -> Result<Flow, Refusal> {
        let known = self.flows.get(&key).copied();
        let rule = known.map(|flow| flow.rule).or_else(|| self.find_rule(key));
        let rule = rule.ok_or(Refusal::Denied)?;
        let known = known.or_else(|| {
            (kind != PacketKind::Opening).then(|| self.restore_flow(now, key, rule))?
        });
        if known.is_none() && self.is_full {
            return Err(Refusal::LimitReached);
        }
        let links = self.policy.document().breakout_rules[rule].get_links();
        let has_reply = |index| known.is_some_and(|flow| flow.has_reply && flow.uplink == index);
        let has_silent_uplink = self.uplinks.iter().any(|uplink| uplink.outage.is_silent(now));
        let rank_uplink = |(index, uplink): (usize, &Uplink)| {
            let observation = uplink.observation.filter(|it| it.has_budget)?;
            let preference = links.iter().position(|kind| *kind == observation.kind)?;
            let has_route =
                now >= uplink.unroutable_until[usize::from(key.1.destination.is_ipv6())];
            if !has_route && !has_reply(index) {
                return None;
            }
            // Where no hub answers, the internet may still work, so a failed uplink is a last resort.
            let has_failed = uplink.outage.has_failed(now, has_reply(index))
                || (uplink.outage.had_failed && !has_reply(index) && !has_silent_uplink);
            let is_change = known.is_none_or(|flow| flow.uplink != index);
            // A change resets a connection, so the new uplink must be known to work.
            let is_risky = is_change && !observation.is_up && known.is_some_and(|it| it.has_reply);
            Some((
                has_failed || is_risky,
                is_risky,
                observation.is_metered,
                is_change,
                preference,
                index,
            ))
        };
        let ranks = self.uplinks.iter().enumerate().filter_map(rank_uplink);
        let (.., uplink) = ranks.min().ok_or(Refusal::NoPath)?;
        Ok(Flow {
            byte_counts: known.map(|flow| flow.byte_counts).unwrap_or_default(),
            rule,
            uplink,
            used_at: now,
            has_reply: has_reply(uplink),
            window: known.map(|it| it.window).unwrap_or_default(),
        })
    }

    fn restore_flow(&self, now: Timestamp, key: (u8, FlowTuple), rule: usize) -> Option<Flow> {
        let Translation { uplink, has_reply, window_scale } =
            (self.find_translation)(key.0, key.1)?;
        let rtt = self.uplinks.get(uplink)?.observation?.signal.base_rtt;
        let window = ReceiveWindow::for_open_connection(window_scale, rtt.into());
        Some(Flow { rule, uplink, used_at: now, has_reply, window, byte_counts: [0; 2] })
    }
}

impl Uplink {
    /// Also returns the time that the packet has waited.
    fn poll_packet(&mut self, now: Timestamp) -> Option<(Direction, Vec<u8>, Duration)> {
        let rtt = Duration::from_secs_f32(self.observation.map_or(0.0, |it| it.signal.base_rtt));
        [Direction::Up, Direction::Down].into_iter().find_map(|direction| {
            let index = direction as usize;
            let (queue, controller) = (&mut self.queues[index], &mut self.controllers[index]);
            let may_send = !queue.is_empty() && controller.request_send(now);
            let (packet, sojourn) = may_send.then(|| queue.pop_with_sojourn(now, rtt))??;
            controller.record_sent(now, packet.len());
            if direction == Direction::Up {
                self.byte_counts[index] += packet.len() as u64;
            }
            Some((direction, packet, sojourn))
        })
    }

    fn handle_observation(&mut self, now: Timestamp, observation: UplinkObservation) {
        let UplinkObservation { is_up, signal, measured_at, tunnel_bytes, .. } = observation;
        let previous = self.observation.replace(observation);
        let is_fresh = previous.is_none_or(|it| it.measured_at != measured_at);
        if is_fresh {
            self.measured_bytes = self.byte_counts.iter().sum();
        }
        for (index, delay) in
            [signal.queue_delay, signal.return_queue_delay].into_iter().enumerate()
        {
            let is_valid = is_fresh && !signal.follows_pause;
            let delay = if is_up { is_valid.then_some(delay.into()) } else { Some(0.0) };
            self.controllers[index].handle_sample(
                now,
                &LinkSample {
                    queue_delay: delay,
                    jitter: signal.jitter.into(),
                    base_rtt: signal.base_rtt.into(),
                    tunnel_bytes: tunnel_bytes[index],
                    breakout_bytes: self.byte_counts[index],
                },
            );
        }
    }

    /// Whether traffic has passed that the tunnel's own packets have not measured, or an outage of
    /// any uplink needs a ping, as `has_outage` says.
    fn poll_ping(&mut self, now: Timestamp, has_outage: bool) -> bool {
        let Some(UplinkObservation { signal, measured_at, .. }) = self.observation else {
            return false;
        };
        let byte_count = self.byte_counts.iter().sum::<u64>();
        let (since, interval) = match byte_count - self.measured_bytes {
            0..BYTES_PER_PING if has_outage => (Timestamp::ZERO, MAX_PING_INTERVAL),
            0 => return false,
            1..BYTES_PER_PING => (measured_at.unwrap_or_default(), MAX_PING_INTERVAL),
            _ => (Timestamp::ZERO, PING_INTERVALS[usize::from(!signal.carries_realtime)]),
        };
        let is_due = now - self.pinged_at.max(since) >= interval;
        if is_due {
            (self.pinged_at, self.measured_bytes) = (now, byte_count);
        }
        is_due
    }
}
