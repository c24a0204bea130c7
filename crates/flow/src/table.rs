//! The flow table. It has one entry for each routed flow and each datagram flow of a shop.
//!
//! An entry holds the flow's opener, transport and owner, and caches the policy's verdict. The table
//! owns the policy and the roster, and a change of either invalidates every verdict. A proxied TCP
//! connection needs no entry: the kernel finds its socket, and its session keeps its class.

mod entry;
mod handover;
mod store;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_policy::{Decision, Denial, Policy, Protocol, Roster};
use nestgate_proxy::FlowProfile;
use nestgate_wire::{FlowEnd, FlowTuple, GatewayId, Timestamp};

use self::entry::{Entry, EntryKey, Verdict};
pub use self::entry::{TrackedFlow, Traffic};
pub use self::handover::FlowTableState;
use self::store::{EntryStore, Location};
use crate::{Classifier, FlowKey, FragmentTable, PacketHeaders, PacketKind, ShopProfile};

/// After the opening of a real-time flow, the far gateway can still route its datagrams for this
/// long. It is the longest time for which a routed packet is held.
const ROUTED_OVERLAP_TIME: Duration = Duration::from_secs(2);

/// The shop that a packet belongs to, and which way it travels.
#[derive(Clone, Copy, Debug)]
pub struct Direction {
    /// `None` at that shop itself.
    pub shop: Option<GatewayId>,
    /// Whether the packet's sender is in that shop.
    pub is_from_shop: bool,
}

impl Direction {
    fn locate_entry(self, protocol: Protocol, tuple: FlowTuple) -> Location {
        let key = EntryKey::new(protocol, tuple, self.is_from_shop);
        Location { shop: self.shop, key, index: usize::MAX }
    }
}

/// The session that would carry a packet.
#[derive(Clone, Copy)]
pub struct Carrier<'a> {
    /// Its far gateway.
    pub peer: GatewayId,
    /// The name of its connector, which is this gateway or the far one.
    pub connector: &'a str,
}

/// A packet that the policy allows through some connector. It is valid until the table next changes
/// its policy or roster.
#[derive(Clone, Copy)]
pub struct AllowedPacket {
    /// Its key within its flow.
    pub key: FlowKey,
    /// The class, the service and the deciding rules.
    pub decision: Decision,
    /// See [`PacketHeaders::kind`].
    pub kind: PacketKind,
    /// The far gateway that should get it, because only that one knows its flow.
    pub required_peer: Option<GatewayId>,
    direction: Direction,
    location: Location,
    verdict: Verdict,
    /// The flow with its addresses, which an opening replaces.
    tracked: Option<TrackedFlow>,
}

impl AllowedPacket {
    /// Whether it is a real-time datagram, which belongs in a proxied flow.
    pub fn is_realtime(&self) -> bool {
        self.decision.realtime && self.kind == PacketKind::Data
    }

    /// The flow that it continues.
    pub fn get_flow(&self) -> Option<TrackedFlow> {
        self.tracked.filter(|_| self.kind != PacketKind::Opening)
    }

    /// Whether the previous packet with its addresses was routed.
    pub fn has_routed_flow(&self) -> bool {
        self.tracked.is_some_and(|flow| !flow.is_proxied)
    }

    /// At a connector: the hash of the opener's group, if the shop's process `instance` needs that to
    /// classify the flow and has not been sent it.
    pub fn find_unannounced_group(&self, instance: Option<u64>) -> Option<u64> {
        let is_announced =
            |it: TrackedFlow| it.opener_group.is_some() && it.informed_instance == instance;
        let is_opener = !self.key.is_reply && self.kind != PacketKind::Error;
        self.verdict.required_group.filter(|_| is_opener && !self.tracked.is_some_and(is_announced))
    }
}

/// What has happened to a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowEventKind {
    /// It has got an entry.
    Opened,
    /// One of its packets was denied.
    Denied,
    /// It was idle, was evicted, or has lost its shop.
    Closed,
}

/// A change of the table, for monitoring.
#[derive(Clone, Copy, Debug)]
pub struct FlowEvent {
    /// What has happened.
    pub kind: FlowEventKind,
    /// See [`Direction::shop`].
    pub shop: Option<GatewayId>,
    /// The IP protocol.
    pub protocol: Protocol,
    /// The end in the shop's LAN.
    pub shop_address: SocketAddr,
    /// The other end.
    pub remote_address: SocketAddr,
    /// Which of them has opened the flow. It is `false` for a denied packet without an entry.
    pub opened_by_shop: bool,
    /// The latest decision, with its rules. It is `Ok` for a flow that only other connectors may carry.
    pub decision: Option<Result<Decision, Denial>>,
    /// The routed packets toward the shop, and those from it.
    pub traffic: [Traffic; 2],
}

impl FlowEvent {
    fn new(kind: FlowEventKind, location: &Location, entry: Option<&Entry>) -> Self {
        let EntryKey { protocol, shop_address, remote_address } = location.key;
        let decision = entry.and_then(|it| it.verdict.get()).map(|it| it.decision);
        let (shop, traffic) = (location.shop, entry.map(|it| it.traffic).unwrap_or_default());
        let protocol = Protocol(protocol);
        let opened_by_shop = entry.is_some_and(|it| it.flow.opened_by_shop);
        Self {
            kind,
            shop,
            protocol,
            shop_address,
            remote_address,
            opened_by_shop,
            decision,
            traffic,
        }
    }
}

/// The flows of one worker.
#[derive(Default)]
pub struct FlowTable {
    /// A shop's is already selected for that shop.
    policy: Option<Arc<Policy>>,
    /// Only a connector has one.
    roster: Option<Arc<Roster>>,
    /// Only a shop has one.
    profile: Option<ShopProfile>,
    /// Counts the changes of those three.
    generation: u64,
    store: EntryStore,
    /// The latest deadline of any entry's `previous_carrier`.
    moves_end_at: Timestamp,
    /// The ports of fragmented datagrams.
    pub fragments: FragmentTable,
}

impl FlowTable {
    /// Puts `policy` in force. A shop passes its own `profile`.
    pub fn set_policy(&mut self, policy: Arc<Policy>, profile: Option<ShopProfile>) {
        (self.policy, self.profile) = (Some(policy), profile);
        self.generation += 1;
    }

    /// Puts a connector's `roster` in force.
    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = Some(roster);
        self.generation += 1;
    }

    /// The policy in force, with both texts of a staged version.
    pub fn get_policy(&self) -> Option<&Arc<Policy>> {
        self.policy.as_ref()
    }

    /// A connector's roster.
    pub fn get_roster(&self) -> Option<&Roster> {
        self.roster.as_deref()
    }

    /// Evaluates the text that applies to `shop`, without a cache. See [`Direction::shop`].
    pub fn get_classifier(&self, shop: Option<GatewayId>) -> Option<Classifier<'_>> {
        let policy = self.policy.as_ref()?;
        let Some(shop) = shop else {
            return Some(Classifier::for_shop(policy, self.profile.as_ref()?));
        };
        Classifier::for_connector(policy.select_for_shop(shop), self.get_roster()?, shop)
    }

    /// The flow of a packet with `protocol` and `tuple`.
    pub fn find_flow(
        &self,
        now: Timestamp,
        direction: Direction,
        protocol: Protocol,
        tuple: FlowTuple,
    ) -> Option<TrackedFlow> {
        self.find_entry(now, &mut direction.locate_entry(protocol, tuple)).map(|entry| entry.flow)
    }

    /// Finds the flow of a packet, or of a batch of packets with the same `headers`, in one lookup. It
    /// evaluates the policy only for a flow without a valid verdict. A flow never changes its opener.
    pub fn classify_packet(
        &self,
        now: Timestamp,
        direction: Direction,
        headers: &PacketHeaders,
    ) -> Result<AllowedPacket, Denial> {
        let (Direction { shop, is_from_shop }, kind) = (direction, headers.kind);
        let classifier = self.get_classifier(shop).ok_or(Denial::NoService)?;
        let source = headers.tuple.source.ip();
        if classifier.is_shop_address(source) != is_from_shop || source.is_unspecified() {
            return Err(Denial::NonLocalAddress);
        }
        let mut location = direction.locate_entry(headers.protocol, headers.tuple);
        let entry = self.find_entry(now, &mut location);
        let tracked = entry.map(|entry| entry.flow);
        // The opener's group can arrive before the SYN.
        let opener_group = tracked.and_then(|flow| flow.opener_group);
        let sender_key = FlowKey { opener_group, ..FlowKey::from_packet(headers) };
        let tracked_key = tracked.map(|flow| flow.build_key(sender_key, is_from_shop));
        let mut key = tracked_key.filter(|_| kind != PacketKind::Opening).unwrap_or(sender_key);
        let cache = entry.filter(|_| tracked_key == Some(key)).map(|entry| &entry.verdict);
        let cached = cache.and_then(|it| it.get()).filter(|it| it.generation == self.generation);
        let build_verdict = |key: &FlowKey, decision: Result<Decision, Denial>| Verdict {
            generation: self.generation,
            decision,
            checked_dscps: [0; 2],
            carrier: None,
            required_group: (decision.ok())
                .and_then(|it| classifier.find_required_group(key, is_from_shop, &it)),
        };
        let mut verdict = cached.unwrap_or_else(|| {
            let verdict = build_verdict(&key, classifier.decide_flow(&key, is_from_shop));
            cache.inspect(|cache| cache.set(Some(verdict)));
            verdict
        });
        let mut decision = verdict.decision?;
        let (side, dscp_bit) = (usize::from(is_from_shop), 1 << sender_key.dscp);
        if kind == PacketKind::Data && verdict.checked_dscps[side] & dscp_bit == 0 {
            let promotion =
                classifier.find_promotion(&key, is_from_shop, &decision, sender_key.dscp);
            if let Some(promotion) = promotion {
                (key, decision) = promotion;
                verdict = build_verdict(&key, Ok(decision));
            }
            verdict.checked_dscps[side] |= dscp_bit;
        }
        let mut packet = AllowedPacket {
            key,
            decision,
            kind,
            required_peer: None,
            direction,
            location,
            verdict,
            tracked,
        };
        // Any connector can take over a datagram flow, unless only a reply is allowed.
        let is_reply_only = || classifier.decide_flow(&sender_key, is_from_shop).is_err();
        let needs_peer = |flow: &TrackedFlow| match packet.is_realtime() {
            true => !flow.is_proxied || (key.is_reply && is_reply_only()),
            false => key.is_reply,
        };
        packet.required_peer = packet.get_flow().filter(needs_peer).map(|flow| flow.peer);
        Ok(packet)
    }

    /// The profile of `packet`, if the policy lets `carrier` carry it.
    pub fn authorize_packet(
        &self,
        packet: &AllowedPacket,
        carrier: Carrier<'_>,
    ) -> Option<FlowProfile> {
        let Direction { shop, is_from_shop } = packet.direction;
        match packet.verdict.carrier {
            Some((peer, profile)) if peer == carrier.peer => Some(profile),
            _ => self.get_classifier(shop)?.authorize_connector(
                &packet.key,
                is_from_shop,
                &packet.decision,
                carrier.connector,
            ),
        }
    }

    /// Like [`authorize_packet`](Self::authorize_packet), and records that `carrier` routes `length`
    /// bytes of the flow.
    pub fn admit_packet(
        &mut self,
        now: Timestamp,
        packet: &AllowedPacket,
        carrier: Carrier<'_>,
        length: usize,
    ) -> Option<FlowProfile> {
        let profile = self.authorize_packet(packet, carrier)?;
        if packet.kind == PacketKind::Error {
            return Some(profile);
        }
        let is_from_shop = packet.direction.is_from_shop;
        let flow = TrackedFlow {
            is_proxied: packet.get_flow().is_some_and(|it| it.is_proxied)
                && self.has_datagram_flow(&packet.location),
            informed_instance: packet.tracked.and_then(|it| it.informed_instance),
            ..TrackedFlow::new(now, carrier.peer, &packet.key, is_from_shop)
        };
        let verdict = Verdict { carrier: Some((carrier.peer, profile)), ..packet.verdict };
        self.store_flow(&packet.location, flow, Some(verdict), |entry| {
            let traffic = &mut entry.traffic[usize::from(is_from_shop)];
            traffic.packet_count += 1;
            traffic.byte_count += length as u64;
        });
        Some(profile)
    }

    /// Records that a packet with `headers` was denied, and returns its key. A denied flow stays tracked
    /// while its opener sends, so that replies cannot reopen it.
    pub fn deny_packet(
        &mut self,
        now: Timestamp,
        direction: Direction,
        headers: &PacketHeaders,
    ) -> FlowKey {
        let decision = Some(self.classify_packet(now, direction, headers).map(|it| it.decision));
        let location = direction.locate_entry(headers.protocol, headers.tuple);
        let entry =
            self.store.find_entry_mut(&location).filter(|it| it.is_alive(now, &location.key));
        let event = FlowEvent::new(FlowEventKind::Denied, &location, entry.as_deref());
        let mut key = FlowKey::from_packet(headers);
        if let Some(Entry { flow, .. }) = entry {
            key = flow.build_key(key, direction.is_from_shop);
            flow.used_at = if key.is_reply { flow.used_at } else { now };
        }
        self.store.events.push_back(FlowEvent { decision, ..event });
        key
    }

    /// Records that the shop's process `instance` has been sent the `group` of the admitted `packet`.
    pub fn record_announcement(
        &mut self,
        packet: &AllowedPacket,
        group: u64,
        instance: Option<u64>,
    ) {
        if let Some(Entry { flow, verdict, .. }) = self.store.find_entry_mut(&packet.location) {
            (flow.opener_group, flow.informed_instance) = (Some(group), instance);
            verdict.take();
        }
    }

    /// At a shop: takes the `opener_group` of `key` from `carrier`, before or after the flow's first packet.
    pub fn handle_announcement(&mut self, now: Timestamp, key: &FlowKey, carrier: Carrier<'_>) {
        let direction = Direction { shop: None, is_from_shop: false };
        let flow = self.find_flow(now, direction, key.protocol, key.tuple).or_else(|| {
            self.get_classifier(None)?.authorize_flow(key, false, carrier.connector)?;
            Some(TrackedFlow::new(now, carrier.peer, key, false))
        });
        if let Some(flow) = flow {
            let flow = TrackedFlow { opener_group: key.opener_group, ..flow };
            self.store_flow(&direction.locate_entry(key.protocol, key.tuple), flow, None, |_| {});
        }
    }

    /// Records that a new datagram flow with `peer` carries the flow with `key`. Such a flow ends with
    /// its session, and either end's next datagram opens another. The entry outlives them all, so their
    /// opener, permission and class stay the same.
    pub fn open_datagram_flow(
        &mut self,
        now: Timestamp,
        direction: Direction,
        key: &FlowKey,
        peer: GatewayId,
    ) {
        let flow = TrackedFlow {
            is_proxied: true,
            refuses_routed_until: now + ROUTED_OVERLAP_TIME,
            ..TrackedFlow::new(now, peer, key, direction.is_from_shop)
        };
        let location = direction.locate_entry(Protocol::UDP, key.tuple);
        self.store_flow(&location, flow, None, |it| {
            it.open_count = it.open_count.saturating_add(1)
        });
    }

    /// Like [`open_datagram_flow`](Self::open_datagram_flow), for a flow of the previous process. An
    /// imported entry says better than `key` how that was opened.
    pub fn import_datagram_flow(
        &mut self,
        now: Timestamp,
        direction: Direction,
        key: &FlowKey,
        peer: GatewayId,
    ) {
        let location = direction.locate_entry(Protocol::UDP, key.tuple);
        match self.store.find_entry_mut(&location).filter(|entry| entry.flow.is_proxied) {
            Some(entry) => entry.open_count = entry.open_count.saturating_add(1),
            None => self.open_datagram_flow(now, direction, key, peer),
        }
    }

    /// Records the `end` of a datagram flow with `peer`, whose accepted datagrams are all too old at
    /// `deadline`. Only a flow that has been idle removes its entry.
    pub fn close_datagram_flow(
        &mut self,
        direction: Direction,
        tuple: FlowTuple,
        end: FlowEnd,
        (peer, deadline): (GatewayId, Timestamp),
    ) {
        let location = direction.locate_entry(Protocol::UDP, tuple);
        let Some(entry) = self.store.find_entry_mut(&location) else { return };
        entry.open_count = entry.open_count.saturating_sub(1);
        if end == FlowEnd::Finished {
            if entry.flow.is_proxied && !self.has_datagram_flow(&location) {
                self.store.remove_entry(&location);
            }
        } else if entry.previous_carrier.is_none_or(|(_, previous)| previous < deadline) {
            entry.previous_carrier = Some((peer, deadline));
            self.moves_end_at = self.moves_end_at.max(deadline);
        }
    }

    /// Whether a datagram for `peer` could overtake one that another connector has got. The two write
    /// to the application independently. `get_tuple` is called only shortly after some flow's reset.
    pub fn can_overtake(
        &self,
        now: Timestamp,
        peer: GatewayId,
        get_tuple: impl FnOnce() -> Option<(Direction, FlowTuple)>,
    ) -> bool {
        let find_previous = || {
            let (direction, tuple) = get_tuple()?;
            self.store
                .find_entry(&mut direction.locate_entry(Protocol::UDP, tuple))?
                .previous_carrier
        };
        now < self.moves_end_at
            && find_previous()
                .is_some_and(|(previous, deadline)| previous != peer && now < deadline)
    }

    /// Takes a real-time datagram that `peer` has routed. Returns whether `peer` has bypassed the
    /// datagram flow for the first time, and whether the datagram must be refused, because it has neither
    /// an age nor a sequence number.
    ///
    /// That gateway has restarted, or is another connector, and so does not know the flow. An opening
    /// tells it. If it goes on routing, its policy or its version differs, and its datagrams pass again.
    pub fn record_routed_datagram(
        &mut self,
        now: Timestamp,
        packet: &AllowedPacket,
        peer: GatewayId,
    ) -> (bool, bool) {
        let Some(mut flow) = packet.get_flow() else { return (false, false) };
        let is_new_bypass =
            flow.is_proxied && !(flow.peer == peer && self.has_datagram_flow(&packet.location));
        if is_new_bypass {
            let refuses_routed_until = now + ROUTED_OVERLAP_TIME;
            flow = TrackedFlow { peer, is_proxied: false, refuses_routed_until, ..flow };
            self.store_flow(&packet.location, flow, None, |_| {});
        }
        (is_new_bypass, now < flow.refuses_routed_until)
    }

    /// Removes the entries of `shop`, whose session has ended.
    pub fn remove_shop(&mut self, shop: GatewayId) {
        self.store.remove_shop(Some(shop));
    }

    /// Removes idle entries. Call it every few seconds.
    pub fn remove_expired(&mut self, now: Timestamp) {
        self.store.remove_expired(now);
    }

    /// Describes each entry as its `Opened` event does, with its traffic so far.
    pub fn iter_open_flows(&self) -> impl Iterator<Item = FlowEvent> {
        self.store
            .iter_entries()
            .map(|(location, entry)| FlowEvent::new(FlowEventKind::Opened, &location, Some(entry)))
    }

    /// Returns the oldest event. The owner takes all in each iteration of its event loop.
    pub fn poll_event(&mut self) -> Option<FlowEvent> {
        self.store.events.pop_front()
    }

    /// Copies what a new process needs.
    pub fn export_state(&self) -> FlowTableState {
        FlowTableState::new(&self.store, self.fragments.clone())
    }

    /// Replaces the entries. The caller imports the open datagram flows afterwards.
    pub fn import_state(&mut self, state: FlowTableState) {
        (self.store, self.fragments) = (state.build_store(), state.fragments);
    }

    fn find_entry(&self, now: Timestamp, location: &mut Location) -> Option<&Entry> {
        self.store.find_entry(location).filter(|entry| entry.is_alive(now, &location.key))
    }

    /// Sets the `flow` of an entry and the `verdict` about it, and then calls `change`.
    fn store_flow(
        &mut self,
        location: &Location,
        flow: TrackedFlow,
        verdict: Option<Verdict>,
        change: impl FnOnce(&mut Entry),
    ) {
        let update = |entry: &mut Entry| {
            (entry.flow, *entry.verdict.get_mut()) = (flow, verdict);
            change(entry);
        };
        if let Some(entry) = self.store.find_entry_mut(location) {
            return update(entry);
        }
        let mut entry = Entry::new(flow);
        update(&mut entry);
        self.store.insert_entry(location, entry);
    }

    /// Whether a datagram flow is open for the entry at `location`, or for its second hop between shops.
    fn has_datagram_flow(&self, location: &Location) -> bool {
        let EntryKey { protocol, shop_address, remote_address } = location.key;
        let other_shop =
            self.get_roster().and_then(|it| it.find_id_by_address(remote_address.ip()));
        let key = EntryKey { protocol, shop_address: remote_address, remote_address: shop_address };
        let second_hop = other_shop.map(|shop| Location { shop: Some(shop), key, index: 0 });
        let mut locations = [*location].into_iter().chain(second_hop);
        locations.any(|mut it| self.store.find_entry(&mut it).is_some_and(|it| it.open_count > 0))
    }
}
