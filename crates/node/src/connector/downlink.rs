//! Which hub a connector uses to reach each shop. The attach counter fences every earlier one.

use std::time::Duration;

use nestgate_policy::ShopRecord;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{DropCause, GatewayId, MAX_PATHS, PathSignal, PathState, Timestamp};

use super::legs::LegCondition;
use crate::bare_probe::parse_probe;
use crate::edge::{Peer, SessionTable};
use crate::message::{DownlinkSignal, Message, ShopProfile};
use crate::overload::LegLimiter;
use crate::policy_agent::PolicyAgent;

/// A hub signals all uplinks of a shop with each query, and so twice in this time after a restart.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(2500);

/// How a shop is reached.
#[derive(Default)]
pub(crate) struct Downlink {
    pub(super) leg: Option<usize>,
    /// When a hub last said that the shop has this session.
    pub(super) signalled_at: Option<Timestamp>,
    /// When a local application last sent the shop a routed packet.
    pub(super) routed_at: Option<Timestamp>,
    /// Whether a path counts as up only because of the standby hub. That expires after a time.
    pub(super) depends_on_standby: bool,
    /// Whether the hub of `leg` has said that another is the shop's active hub.
    pub(super) has_other_active_hub: bool,
    /// The attach counter that the shop has authenticated.
    attach_counter: Option<u32>,
    /// The hub of that attachment.
    hub: Option<GatewayId>,
    /// The leg that has relayed a handshake since the latest attachment.
    handshake_leg: Option<usize>,
    /// The latest signal of each path with the leg that it came from. A signal can arrive before
    /// the attachment that it belongs to.
    signals: [Option<(usize, DownlinkSignal)>; MAX_PATHS],
    /// When each path ends unless it has a signal. A shop that restarts can number its uplinks
    /// differently, and no hub then knows the previous paths.
    expiry_times: [Option<Timestamp>; MAX_PATHS],
}

impl Downlink {
    /// Takes the counter of a new attachment.
    fn set_expiry_times(&mut self, now: Timestamp, counter: u32) {
        let has_restarted = Some(counter) <= self.attach_counter;
        self.expiry_times = self.signals.map(|latest| {
            let is_stale = latest?.1.attach_counter != counter || has_restarted;
            is_stale.then_some(now + CONFIRMATION_TIMEOUT)
        });
    }
}

/// Passes what one leg receives to the sessions.
pub(super) struct LegReceiver<'a> {
    pub(super) now: Timestamp,
    pub(super) leg: usize,
    pub(super) hub: GatewayId,
    pub(super) condition: LegCondition,
    /// An error if the packet is from a standing urgent queue. Only its real-time datagrams are then
    /// dropped: the loss of payments, handshakes and feedback would cause more packets.
    pub(super) realtime_admission: Result<(), DropCause>,
    pub(super) limiter: &'a mut LegLimiter,
    pub(super) sessions: &'a mut SessionTable<Downlink>,
    pub(super) policy: &'a PolicyAgent,
    /// Collects the messages that concern the pool.
    pub(super) pool_messages: Vec<Message>,
    /// Collects the bare probes to return, with their numbers.
    pub(super) probes: Vec<(RelayHeader, u32)>,
}

impl LegReceiver<'_> {
    pub(super) fn handle_message(&mut self, message: Message) -> Result<(), DropCause> {
        match message {
            Message::InputDelay { micros } => self.limiter.set_peer_delay(self.now, micros),
            Message::Signal(signal) => self.handle_signal(signal)?,
            Message::HubRole { shop, is_active } => {
                let peer = self.sessions.find_index(shop).map(|it| &mut self.sessions.peers[it]);
                if let Some(peer) = peer.filter(|peer| peer.state.leg == Some(self.leg)) {
                    peer.state.has_other_active_hub = !is_active;
                }
            }
            Message::PoolMembers(..)
            | Message::PoolRelay { .. }
            | Message::SiteOrder { .. }
            | Message::ConnectorExited { .. }
            | Message::PolicyPart { .. } => self.pool_messages.push(message),
            _ => return Err(DropCause::Malformed),
        }
        Ok(())
    }

    /// `session` is the index of the session of `header.peer`, if the caller knows it.
    pub(super) fn handle_relay(
        &mut self,
        session: Option<usize>,
        header: RelayHeader,
        packet: &[u8],
    ) -> Result<(), DropCause> {
        if header.realtime {
            self.realtime_admission?;
        }
        if let Some(number) = parse_probe(packet) {
            self.probes.push((header, number));
            return Ok(());
        }
        let index = session.map_or_else(|| self.find_session(header.peer), Ok)?;
        let Self { now, leg, condition, .. } = *self;
        if nestgate_proxy::is_handshake_start(packet) {
            self.restore_leg(index);
            let peer = &mut self.sessions.peers[index];
            if peer.session.is_handshake_superseded(header.path, header.class, packet) {
                return Err(DropCause::Replayed);
            }
            peer.session.record_handshake_relay(now, self.hub);
            // The shop may have changed its hub, which it can prove only after a handshake.
            peer.state.handshake_leg = Some(leg);
            if peer.state.attach_counter.is_none() && peer.state.leg.replace(leg) != Some(leg) {
                replay_signals(now, peer, condition);
            }
            peer.session.set_handshake_hub((peer.state.leg != Some(leg)).then_some(self.hub));
        }
        self.limiter.record_incoming_packet(index, header.class, packet.len());
        if !self.sessions.receive_packet(now, index, header, packet) {
            return Ok(());
        }
        self.restore_leg(index);
        let peer = &mut self.sessions.peers[index];
        if let Some(attachment) = peer.new_attachment.take() {
            // A shop sends a new attachment only through the hub that it names.
            tracing::debug!(shop = peer.name, ?attachment, "shop attached");
            peer.state.set_expiry_times(now, attachment.counter);
            peer.state.leg = Some(leg);
            peer.state.attach_counter = Some(attachment.counter);
            peer.state.hub = Some(attachment.hub);
            peer.state.handshake_leg = None;
            peer.state.has_other_active_hub = false;
            peer.session.set_handshake_hub(None);
            if !attachment.graceful {
                peer.reset_routes();
            }
            replay_signals(now, peer, condition);
        } else if peer.state.leg != Some(leg)
            && peer.session.works_through_standby(now, header.path)
            && !peer.session.get_signal(header.path).is_up()
        {
            peer.state.depends_on_standby = true;
            let known = *peer.session.get_signal(header.path);
            let signal = PathSignal { state: PathState::Up, sample_interval: 0.0, ..known };
            peer.handle_signal(now, header.path, signal);
        }
        Ok(())
    }

    fn handle_signal(&mut self, signal: DownlinkSignal) -> Result<(), DropCause> {
        let index = self.find_session(signal.shop)?;
        self.restore_leg(index);
        let Self { now, leg, condition, .. } = *self;
        let (peer, path) = (&mut self.sessions.peers[index], usize::from(signal.path));
        peer.state.signalled_at = Some(now);
        let is_current = peer.state.leg == Some(leg)
            && peer.state.attach_counter.is_none_or(|counter| signal.attach_counter >= counter);
        let is_newest = peer.state.signals[path]
            .is_none_or(|(_, known)| signal.attach_counter >= known.attach_counter);
        // The counter of a shop that has restarted begins at 0 again.
        let is_next = peer.state.leg.is_none() || peer.state.handshake_leg == Some(leg);
        if is_newest || is_current || is_next {
            peer.state.signals[path] = Some((leg, signal));
        }
        peer.state.expiry_times[path] = None;
        let has_removal = is_current && remove_expired_paths(now, peer);
        if peer.uplinks[path].replace(signal.uplink) != Some(signal.uplink) || has_removal {
            self.sessions.apply_policy(now, index);
        }
        if is_current {
            self.sessions.pass_signal(now, index, |peer| {
                pass_signal(now, peer, path, signal.signal, condition)
            });
        }
        Ok(())
    }

    /// A policy can remove a leg and add it again, while the shop has no reason to attach anew.
    fn restore_leg(&mut self, index: usize) {
        let state = &mut self.sessions.peers[index].state;
        if state.leg.is_none() && state.hub == Some(self.hub) {
            state.leg = Some(self.leg);
        }
    }

    fn find_session(&mut self, shop: GatewayId) -> Result<usize, DropCause> {
        if let Some(index) = self.sessions.find_index(shop) {
            return Ok(index);
        }
        let record = self
            .policy
            .roster
            .as_ref()
            .and_then(|roster| roster.get(shop))
            .ok_or(DropCause::UnknownPeer)?;
        Ok(insert_session(self.now, self.sessions, record))
    }
}

pub(super) fn insert_session(
    now: Timestamp,
    sessions: &mut SessionTable<Downlink>,
    record: &ShopRecord,
) -> usize {
    sessions.insert(
        now,
        &record.name,
        record.key,
        ShopProfile::from_record(record),
        Downlink::default(),
    )
}

/// Returns whether there were any.
fn remove_expired_paths(now: Timestamp, peer: &mut Peer<Downlink>) -> bool {
    let mut has_removal = false;
    for path in 0..MAX_PATHS {
        if peer.state.expiry_times[path].take_if(|time| now >= *time).is_some() {
            (peer.state.signals[path], peer.uplinks[path]) = (None, None);
            peer.handle_signal(now, path, PathSignal::default());
            has_removal = true;
        }
    }
    has_removal
}

/// Gives a session the latest signals of its leg again, without their rate samples.
pub(super) fn replay_signals(now: Timestamp, peer: &mut Peer<Downlink>, condition: LegCondition) {
    for (path, latest) in peer.state.signals.into_iter().enumerate() {
        if let Some((_, latest)) = latest.filter(|latest| peer.state.leg == Some(latest.0)) {
            pass_signal(
                now,
                peer,
                path,
                PathSignal { sample_interval: 0.0, ..latest.signal },
                condition,
            );
        }
    }
}

/// A path that the active hub has lost stays up while the standby hub takes its copies.
fn pass_signal(
    now: Timestamp,
    peer: &mut Peer<Downlink>,
    path: usize,
    signal: PathSignal,
    leg: LegCondition,
) {
    let mut extended = add_leg(signal, leg);
    if !extended.is_up()
        && ((signal.is_up() && peer.session.is_hub_suspect(now))
            || peer.session.works_through_standby(now, path))
    {
        extended.state = PathState::Up;
        peer.state.depends_on_standby = true;
    }
    peer.handle_signal(now, path, extended);
}

/// Extends a signal of the hub's downlink to the whole way from the connector. The leg's queues
/// count as a delay of the feedback, which widens windows and timeouts but lowers no rate: they are
/// common to all paths, so the [`LegLimiter`] controls them.
fn add_leg(signal: PathSignal, leg: LegCondition) -> PathSignal {
    PathSignal {
        state: if leg.is_up { signal.state } else { PathState::Silent },
        base_rtt: signal.base_rtt + leg.base_rtt,
        return_queue_delay: signal.return_queue_delay + leg.queue_delay,
        feedback_age: signal.feedback_age + leg.base_rtt + leg.queue_delay,
        ..signal
    }
}
