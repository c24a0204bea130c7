//! The hubs that a shop knows, and the tunnels that it keeps: one active, one standby.

mod search;

use std::time::Duration;

use nestgate_policy::{HubAddress, HubEntry};
use nestgate_proxy::LONG_RTT;
use nestgate_tunnel::Tunnel;
use nestgate_wire::{GatewayId, Role, Timestamp};
use rand::rngs::StdRng;

use self::search::{DialSchedule, Search};
use super::hub_link::{HubLink, update_states};
use crate::compute_rank;
use crate::message::ConnectorReport;
use crate::select_worker;

/// The number of healthy hubs to keep tunnels with. From [`LONG_RTT`] it is one more, because a dial
/// after the failure of two would end too late.
const HEALTHY_HUB_COUNT: usize = 2;
/// A hub that is not healthy gets this long before the next is dialled too: with a working active
/// hub, and without one.
const DIAL_GRACE: Duration = Duration::from_secs(2);
const URGENT_DIAL_GRACE: Duration = Duration::from_millis(250);
/// The same at the start, for a hub that has not answered the handshake: over a satellite's RTT.
const START_DIAL_GRACE: Duration = Duration::from_millis(750);
/// The same for a hub that has answered before, so that a second failure finds a new standby.
const REPLACEMENT_DIAL_GRACE: Duration = Duration::from_millis(500);
/// The most hubs of other sites that a shop tries while its healthy hubs share one site.
const MAX_OTHER_SITE_COUNT: usize = 3;
/// A tunnel that is no longer needed stays this long, for the packets in flight.
const LINGER: Duration = Duration::from_secs(3);

pub(super) struct HubPool {
    shop: GatewayId,
    /// The hubs of the configuration file. No policy removes them, so none cuts the control channel.
    configured: Vec<HubEntry>,
    /// Every known hub, most preferred first.
    entries: Vec<(GatewayId, HubEntry)>,
    /// The number of `entries` that are more than a last resort.
    listed_count: usize,
    /// In the order of `entries`.
    pub(super) links: Vec<HubLink>,
    searches: Vec<Search>,
    route_search: Option<DialSchedule>,
    /// Whether the fastest uplink that has last worked has an RTT of at least [`LONG_RTT`].
    pub(super) has_long_rtt: bool,
}

impl HubPool {
    pub(super) fn new(shop: GatewayId, configured: Vec<HubEntry>) -> Self {
        let mut pool = Self {
            shop,
            configured,
            entries: Vec::new(),
            listed_count: 0,
            links: Vec::new(),
            searches: Vec::new(),
            route_search: None,
            has_long_rtt: false,
        };
        pool.set_policy_hubs(&[]);
        pool
    }

    /// Orders the hubs by rendezvous hash, with a second choice from another site if there is one.
    /// Hubs that only the configuration lists come last.
    pub(super) fn set_policy_hubs(&mut self, hubs: &[HubEntry]) {
        let is_listed = |hub: &HubEntry| hubs.iter().any(|listed| listed.key == hub.key);
        let all = hubs.iter().chain(self.configured.iter().filter(|hub| !is_listed(hub)));
        self.entries = all.map(|hub| (hub.key.derive_id(), hub.clone())).collect();
        self.entries
            .sort_by_cached_key(|(id, hub)| (!is_listed(hub), compute_rank(self.shop, *id)));
        self.listed_count = if hubs.is_empty() { self.entries.len() } else { hubs.len() };
        let candidates = &self.entries[..self.listed_count];
        if let Some(position) =
            candidates.iter().position(|(_, hub)| hub.site != candidates[0].1.site)
        {
            self.entries[1..=position].rotate_right(1);
        }
        for link in &mut self.links {
            if let Some((_, hub)) = self.entries.iter().find(|entry| entry.0 == link.dialer.hub) {
                link.dialer.update_entry(Role::Shop, hub, select_worker(self.shop, hub.workers));
                link.dialer.set_fallback_addresses(list_fallback_addresses(hub, &self.configured));
            }
        }
        self.sort_links();
    }

    /// Every known hub: those of the policy, and those that only the configuration lists.
    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &(GatewayId, HubEntry)> {
        self.entries.iter()
    }

    /// Dials `hub` unless it has a link, which then stays for `LINGER`.
    pub(super) fn keep_link(&mut self, now: Timestamp, hub: &HubEntry, rng: &mut StdRng) {
        match self.find_link_mut(hub.key.derive_id()) {
            Some(link) => link.needed_at = now,
            None => self.links.push(create_link(now, self.shop, hub, &self.configured, rng)),
        }
    }

    /// What the hubs that answer say about `connector`.
    pub(super) fn iter_reports(
        &self,
        connector: GatewayId,
    ) -> impl Iterator<Item = &ConnectorReport> {
        let working = self.links.iter().filter(|link| link.dialer.is_working());
        working.filter_map(move |link| link.find_report(connector))
    }

    pub(super) fn find_link(&self, hub: GatewayId) -> Option<&HubLink> {
        self.links.iter().find(|link| link.dialer.hub == hub)
    }

    pub(super) fn find_link_mut(&mut self, hub: GatewayId) -> Option<&mut HubLink> {
        self.links.iter_mut().find(|link| link.dialer.hub == hub)
    }

    /// The most preferred hub beside `active` that reaches `connector`: unimpaired, and in another
    /// site, if there is one.
    pub(super) fn find_standby(
        &self,
        active: GatewayId,
        connector: GatewayId,
    ) -> Option<GatewayId> {
        let others = self.links.iter().filter(|link| link.dialer.hub != active);
        others
            .filter(|link| link.is_healthy() && link.can_reach(connector) && !link.is_saturated())
            .min_by_key(|link| {
                (link.compute_rank(&[]), self.find_site(link.dialer.hub) == self.find_site(active))
            })
            .map(|link| link.dialer.hub)
    }

    /// Dials hubs in order until two are healthy, and drops the tunnels after those. Only the first
    /// deficient hub is replaced, so that a fault of all hubs causes no storm of handshakes.
    /// Returns when the next hub is dialled if none answers.
    pub(super) fn update_links(
        &mut self,
        now: Timestamp,
        active: Option<GatewayId>,
        rng: &mut StdRng,
    ) -> Timestamp {
        update_states(now, &mut self.links);
        if let Some(link) = active.and_then(|hub| self.find_link_mut(hub)) {
            link.needed_at = now;
        }
        let is_urgent = !self.links.iter().any(HubLink::is_healthy);
        let grace = if is_urgent && active.is_some() { URGENT_DIAL_GRACE } else { DIAL_GRACE };
        let mut usable_count = 0;
        let rtt = self.links.iter().filter_map(HubLink::get_fastest_rtt).min();
        self.has_long_rtt = rtt.map_or(self.has_long_rtt, |rtt| rtt >= LONG_RTT);
        let mut required_count = HEALTHY_HUB_COUNT + usize::from(self.has_long_rtt);
        let mut has_deficient = false;
        let mut dial_at = Timestamp::MAX;
        for (id, hub) in &self.entries {
            if usable_count == required_count {
                break;
            }
            let position =
                self.links.iter().position(|link| link.dialer.hub == *id).unwrap_or_else(|| {
                    self.links.push(create_link(now, self.shop, hub, &self.configured, rng));
                    self.links.len() - 1
                });
            let link = &mut self.links[position];
            link.needed_at = now;
            let grace = match (&link.answer, &link.dialer.tunnel) {
                (Some(_), _) => grace.min(REPLACEMENT_DIAL_GRACE),
                (None, None) if is_urgent => grace.min(START_DIAL_GRACE),
                (None, _) => grace,
            };
            let grace_ends_at = link.get_change_time() + grace;
            if !link.is_healthy() && now < grace_ends_at {
                dial_at = dial_at.min(grace_ends_at);
            }
            let is_replaced = link.is_deficient() && !std::mem::replace(&mut has_deficient, true);
            if !is_replaced && (link.is_healthy() || now < grace_ends_at) {
                usable_count += 1;
            } else if is_urgent && link.answer.is_none() {
                // Each round of new hubs is twice as large as the one that has not answered.
                required_count += 1;
            }
        }
        self.keep_other_site(now, rng);
        self.links.retain(|link| now - link.needed_at < LINGER);
        let tunnels = self.links.iter().flat_map(|link| &link.dialer.tunnel);
        let needs_metered =
            tunnels.flat_map(Tunnel::iter_paths).all(|(_, path)| path.is_metered || !path.is_up());
        for link in &mut self.links {
            link.dialer.is_urgent = is_urgent;
            link.dialer.needs_metered = needs_metered;
        }
        self.sort_links();
        dial_at
    }

    /// Keeps a tunnel to another site too, if failures have left the needed healthy hubs in one.
    fn keep_other_site(&mut self, now: Timestamp, rng: &mut StdRng) {
        let needed = self.links.iter().filter(|link| link.needed_at == now && link.is_healthy());
        let sites: Vec<_> = needed.filter_map(|link| self.find_site(link.dialer.hub)).collect();
        if sites.len() < HEALTHY_HUB_COUNT || sites.iter().any(|site| *site != sites[0]) {
            return;
        }
        let listed = self.entries.iter().take(self.listed_count);
        let others = listed.filter(|(_, hub)| hub.site != sites[0]).take(MAX_OTHER_SITE_COUNT);
        for (id, hub) in others.cloned().collect::<Vec<_>>() {
            self.keep_link(now, &hub, rng);
            let is_usable =
                |link: &HubLink| link.is_healthy() || now < link.get_change_time() + DIAL_GRACE;
            if self.find_link(id).is_some_and(is_usable) {
                break;
            }
        }
    }

    fn find_site(&self, hub: GatewayId) -> Option<&str> {
        self.entries.iter().find(|entry| entry.0 == hub).map(|entry| entry.1.site.as_str())
    }

    fn sort_links(&mut self) {
        let find_position =
            |link: &HubLink| self.entries.iter().position(|entry| entry.0 == link.dialer.hub);
        self.links.sort_by_key(|link| find_position(link).unwrap_or(usize::MAX));
    }
}

fn create_link(
    now: Timestamp,
    shop: GatewayId,
    hub: &HubEntry,
    configured: &[HubEntry],
    rng: &mut StdRng,
) -> HubLink {
    let mut link = HubLink::new(now, shop, hub, rng);
    link.dialer.set_fallback_addresses(list_fallback_addresses(hub, configured));
    link
}

/// The addresses of worker 0 of `hub`, by its entry and by the shop's file.
fn list_fallback_addresses(hub: &HubEntry, configured: &[HubEntry]) -> Vec<HubAddress> {
    let entries = std::iter::once(hub).chain(configured.iter().filter(|it| it.key == hub.key));
    entries.flat_map(|entry| entry.addresses.clone()).collect()
}
