//! Applies the shop's choice of site to its orders of hubs and connectors.

use std::sync::Arc;
use std::time::Duration;

use nestgate_cluster::{
    Condition, Observation, ProbeCost, Site, SiteId, SiteOrder, SiteSelector, list_sites,
};
use nestgate_policy::Policy;
use nestgate_tunnel::Path;
use nestgate_wire::{Class, GatewayId, Timestamp};

use super::Shop;
use super::failover::START_WAIT;
use super::hub_link::{HubLink, HubState};
use super::hub_pool::HubPool;
use super::services::WATCHED_PER_SERVICE;
use crate::message::{Bottleneck, ConnectorState, MAX_ANNOUNCED_SITES};

/// A shop without a stored policy waits at most this long for one before it takes any hub.
const POLICY_TIMEOUT: Duration = Duration::from_secs(3);
/// A shop follows the states of this many connectors of a site that it may move to.
const WATCHED_PER_SITE: usize = 4;
/// The group of a shop that no hub has told its own.
const ASSUMED_GROUP: &str = "default";

#[derive(Default)]
pub(super) struct Placement {
    pub(super) selector: SiteSelector,
    /// The policy and the group from which the sites come. An unconfirmed policy serves only as a list
    /// of addresses to dial.
    source: Option<(Arc<Policy>, String)>,
    /// The order that the hubs and the services have.
    pub(super) order: SiteOrder,
    /// When a hub first answered, and when the shop first had a policy too.
    answered_at: Option<Timestamp>,
    informed_at: Option<Timestamp>,
}

impl Placement {
    pub(super) fn iter_watched_connectors(&self) -> impl Iterator<Item = GatewayId> {
        let sites = self.selector.iter_watched();
        sites.flat_map(|site| site.connectors.iter().copied().take(WATCHED_PER_SITE))
    }

    /// What the connectors need for their routes. It is empty if the hash alone gives their order.
    pub(super) fn get_announced_order(&self) -> SiteOrder {
        let has_sites = (self.source.iter())
            .any(|(policy, _)| policy.connectors().iter().any(|entry| entry.site.is_some()));
        let count = if has_sites && self.order.0.len() > 1 { MAX_ANNOUNCED_SITES } else { 0 };
        SiteOrder(self.order.0.iter().copied().take(count).collect())
    }
}

impl Shop {
    /// Whether the first hub and connector must wait, because the shop does not know its cell yet. A
    /// hub can change later at no cost, but a flow keeps its connector.
    pub(super) fn is_cell_pending(&self, now: Timestamp) -> bool {
        let Placement { selector, answered_at, informed_at, .. } = &self.placement;
        let rtt = self.hubs.links.iter().filter_map(HubLink::get_fastest_rtt).min();
        self.attachment.is_none()
            && match informed_at {
                Some(at) => {
                    selector.is_measuring() && now < *at + START_WAIT + 2 * rtt.unwrap_or_default()
                }
                None => answered_at.is_some_and(|at| now < at + POLICY_TIMEOUT),
            }
    }

    /// Follows the policy and the states of the sites.
    pub(super) fn update_placement(&mut self, now: Timestamp) {
        let has_new_sites = self.update_sites();
        if self.hubs.links.iter().any(|link| link.answer.is_some()) {
            self.placement.answered_at.get_or_insert(now);
            if self.placement.source.is_some() {
                self.placement.informed_at.get_or_insert(now);
            }
        }
        let (active, cost) = (self.get_active_hub(), self.get_probe_cost());
        let has_started = active.is_some() || !self.sessions.peers.is_empty();
        let selector = &mut self.placement.selector;
        for link in self
            .hubs
            .links
            .iter_mut()
            .filter(|_| selector.has_choice() && cost != ProbeCost::OverBudget)
        {
            link.dialer.tunnel.iter_mut().for_each(|tunnel| link.rtt_sampler.advance(now, tunnel));
        }
        let watched_count = selector.iter_watched().count();
        let observe =
            |site: &Site| observe_site(&self.hubs, active, &self.services.unresponsive, site);
        let has_moved = selector.update(now, has_started, cost, observe, &mut self.rng);
        self.hubs.is_measuring = !has_started && selector.is_measuring();
        self.hubs.probed_sites = selector.iter_dialled().map(|site| site.id).collect();
        if selector.iter_watched().count() > watched_count {
            self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        }
        let order = selector.get_order();
        let Some((policy, _)) = &self.placement.source else { return };
        if has_new_sites || order != self.placement.order {
            let indexes = selector.list_sites().into_iter().flat_map(|site| &site.hubs);
            self.hubs.set_policy_hubs(indexes.map(|&index| &policy.hubs()[index]));
            self.placement.order = order;
            self.order_connectors();
        }
        if let Some(status) = self.placement.selector.get_status().filter(|_| has_moved) {
            tracing::info!(site = status.home, reason = ?status.reason, "the home site has changed");
            self.failover.skip_return_delay(now);
        }
    }

    /// Orders the connectors of the policy in force.
    pub(super) fn order_connectors(&mut self) {
        let Some((policy, profile)) = self.policy.get_policy().zip(self.profile.as_ref()) else {
            return;
        };
        let connected: Vec<_> = self.sessions.peers.iter().map(|(_, peer)| peer.id).collect();
        self.services.set_policy(
            self.id,
            policy,
            &profile.group,
            &self.placement.order,
            &connected,
        );
        self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
    }

    /// The connectors that the shop will use once its newest policy is confirmed.
    pub(super) fn list_expected_connectors(&self) -> Vec<GatewayId> {
        let source = self.placement.source.iter().filter(|_| self.policy.get_policy().is_none());
        let pools = source.flat_map(|(policy, _)| {
            let list_connectors =
                |service| self.placement.order.list_connectors(policy.document(), service, self.id);
            policy.services().iter().map(list_connectors)
        });
        pools.filter_map(|pool| Some(pool.first()?.0)).collect()
    }

    /// Returns whether the policy or the group has changed.
    fn update_sites(&mut self) -> bool {
        let in_force = self.policy.get_policy().filter(|_| self.policy.get_version().is_some());
        let newest = self.policy.get_newest_policy().map(|it| it.select_for_shop(self.id));
        let Some(policy) = in_force.or(newest) else { return false };
        let profile = self.profile.as_ref().or(self.profile_history.stored.as_ref());
        let group = profile.map_or(ASSUMED_GROUP, |profile| &profile.group);
        let source = &mut self.placement.source;
        if source.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, policy) && it.1 == group) {
            return false;
        }
        *source = Some((Arc::clone(policy), group.to_owned()));
        let sites = list_sites(policy.document(), self.id, group);
        // After an upgrade, or the first policy with sites, the sessions show where the shop is.
        let has_active_hub = |site: &Site| {
            let mut hubs = site.hubs.iter().map(|&index| policy.hubs()[index].key.derive_id());
            hubs.any(|hub| self.get_active_hub() == Some(hub))
        };
        let has_session =
            |site: &&Site| site.connectors.iter().any(|&id| self.sessions.find_index(id).is_some());
        let used = sites.iter().filter(has_session).min_by_key(|site| !has_active_hub(site));
        let home: Option<SiteId> =
            self.placement.selector.get_chosen_home().or(used.map(|it| it.id));
        self.placement.selector.set_sites(sites, home);
        true
    }

    fn get_probe_cost(&self) -> ProbeCost {
        let is_working = |index: usize| self.hubs.links.iter().any(|link| link.is_path_up(index));
        let uplinks =
            self.uplinks.iter().enumerate().filter_map(|(index, it)| Some((index, (*it)?)));
        if uplinks.clone().any(|(index, uplink)| !uplink.metered && is_working(index)) {
            ProbeCost::Unmetered
        } else if uplinks.clone().any(|(_, it)| it.metered && it.lowest_class != Class::Bulk) {
            ProbeCost::OverBudget
        } else {
            ProbeCost::Metered
        }
    }
}

fn observe_site(
    hubs: &HubPool,
    active: Option<GatewayId>,
    unresponsive: &[GatewayId],
    site: &Site,
) -> Observation {
    let links = hubs.links.iter().filter(|link| link.site == site.id);
    let rtts = std::array::from_fn(|uplink| {
        let paths = links.clone().filter_map(|link| link.dialer.get_path(uplink));
        paths.filter(|path| path.is_up()).map(Path::get_base_rtt).filter(|it| !it.is_zero()).min()
    });
    let get_hub_condition = |link: &HubLink| match link.get_state() {
        HubState::Up => Condition::Available,
        HubState::Recovering if active == Some(link.dialer.hub) => Condition::Available,
        HubState::Recovering | HubState::Full => Condition::Full,
        // It is only far from the present connector, which a move to its site would replace.
        HubState::Impaired if link.get_impairment().is_none() => Condition::Available,
        _ => Condition::Failed,
    };
    let responsive = site.connectors.iter().filter(|id| !unresponsive.contains(id));
    let working = responsive.filter_map(|&id| {
        let reports = hubs.iter_reports(id).filter(|report| report.state == ConnectorState::Up);
        let is_full = reports.map(|it| it.bottleneck == Some(Bottleneck::Connector)).max()?;
        Some(if is_full { Condition::Full } else { Condition::Available })
    });
    Observation {
        rtts,
        has_settled_rtts: links
            .clone()
            .any(|link| link.is_healthy() && link.rtt_sampler.has_settled()),
        hubs: links.map(get_hub_condition).max().unwrap_or_default(),
        connectors: working.take(WATCHED_PER_SERVICE).max().unwrap_or_default(),
    }
}
