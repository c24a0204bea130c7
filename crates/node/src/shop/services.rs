//! Which connector a shop uses for each service.

use std::time::Duration;

use nestgate_cluster::{LoadHistory, MOVE_DELAY, SiteOrder};
use nestgate_policy::{ConnectorEntry, Decision, Policy, is_same_name};
use nestgate_wire::{GatewayId, Timestamp};

use super::Shop;
use super::hub_link::HubLink;
use crate::message::{Bottleneck, ConnectorState};

/// The number of working connectors per service whose state the shop follows.
pub(super) const WATCHED_PER_SERVICE: usize = 2;
/// A hub that is being cut off reports its connectors silent one by one, and the shop leaves it within
/// this time on fiber and LTE. A session with each replacement would cost 12 kB per uplink.
const SETTLING_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Services {
    /// Indexed like the policy's services. A service that the shop may not use has no connectors.
    pools: Vec<ServiceConnectors>,
    /// The connectors that hubs reach, but that do not answer this shop.
    pub(super) unresponsive: Vec<GatewayId>,
}

struct ServiceConnectors {
    service_name: String,
    /// Most preferred first.
    connectors: Vec<(GatewayId, ConnectorEntry)>,
    /// The index of the connector that gets new flows.
    current: usize,
    /// The next working connector, which gets the flows that the current one has no capacity for.
    overflow: Option<usize>,
    /// Until then, only a new flow opens a session with the current connector.
    settled_at: Timestamp,
    /// The number of connectors that the queries name.
    watched_count: usize,
    /// Whether the latest answer named a working connector.
    has_working: bool,
    /// In the order of `connectors`.
    loads: Vec<LoadHistory>,
    /// How long the shop stays with a full connector.
    move_delay: Duration,
    /// The full connector that the shop has left.
    avoided: Option<usize>,
}

impl ServiceConnectors {
    /// Chooses among the `working` connectors. Open flows stay with their connector.
    fn select_connector(
        &mut self,
        now: Timestamp,
        link: &HubLink,
        working: &[usize],
    ) -> Option<usize> {
        for ((id, _), load) in self.connectors.iter().zip(&mut self.loads) {
            let bottleneck = link.find_report(*id).and_then(|report| report.bottleneck);
            load.record_state(now, bottleneck == Some(Bottleneck::Connector));
        }
        self.avoid_full_connector(now, working)
    }

    /// Replaces the current connector if no hub reaches it, and one of `links` reaches another. One that
    /// drains is the last resort, because it serves the flows that have no alternative.
    fn select_remote_connector(&mut self, links: &[HubLink]) {
        let has_state = |index: usize, state| {
            let healthy = links.iter().filter(|link| link.is_healthy());
            let mut reports =
                healthy.filter_map(|link| link.find_report(self.connectors.get(index)?.0));
            reports.any(|report| report.state == state)
        };
        let find_index = |state| {
            let mut indexes = std::iter::once(self.current).chain(0..self.connectors.len());
            indexes.find(|&index| has_state(index, state))
        };
        let index = find_index(ConnectorState::Up).or_else(|| find_index(ConnectorState::Draining));
        self.current = index.unwrap_or(self.current);
    }

    fn avoid_full_connector(&mut self, now: Timestamp, working: &[usize]) -> Option<usize> {
        self.avoided.take_if(|index| self.loads[*index].has_capacity(now));
        if self.loads.get(self.current)?.get_full_time(now) >= Some(self.move_delay)
            && working.iter().any(|&index| self.loads[index].has_capacity(now))
        {
            self.avoided = Some(self.current);
        }
        working.iter().copied().min_by_key(|&index| self.avoided == Some(index))
    }
}

impl Shop {
    /// The connector for a new flow.
    pub(super) fn select_connector(
        &self,
        now: Timestamp,
        decision: &Decision,
    ) -> Option<GatewayId> {
        let is_full = |connector| {
            self.sessions.find_index(connector).is_some_and(|index| {
                self.sessions.peers[index].session.flows.is_peer_full(now, decision.class)
            })
        };
        let current = self.services.get_current(decision.service)?;
        let pool = &self.services.pools[decision.service];
        let overflow = pool.overflow.map(|index| pool.connectors[index].0);
        overflow.filter(|&overflow| is_full(current) && !is_full(overflow)).or(Some(current))
    }
}

impl Services {
    /// Keeps the current connectors, because a more preferred one may be down or full.
    /// A service that is new, as all are after an upgrade, starts with one of `connected`.
    pub(super) fn set_policy(
        &mut self,
        shop: GatewayId,
        policy: &Policy,
        group: &str,
        order: &SiteOrder,
        connected: &[GatewayId],
    ) {
        let avoided: Vec<_> =
            self.pools.iter().filter_map(|pool| Some(pool.connectors[pool.avoided?].0)).collect();
        let find_load = |id: GatewayId| {
            let mut loads = self.pools.iter().flat_map(|it| it.connectors.iter().zip(&it.loads));
            loads.find(|(connector, _)| connector.0 == id).map(|(_, load)| load.clone())
        };
        let pools = policy.services().iter().enumerate().map(|(index, service)| {
            let members = order.list_connectors(policy.document(), service, shop).into_iter();
            let members = members.filter(|_| policy.is_service_allowed(group, index));
            let connectors: Vec<_> = members.map(|(id, entry)| (id, entry.clone())).collect();
            let previous = self.pools.iter().position(|pool| pool.service_name == service.name);
            let previous = previous.and_then(|service| self.get_current(service));
            let current = (connectors.iter().position(|(id, _)| Some(*id) == previous))
                .or_else(|| connectors.iter().position(|(id, _)| connected.contains(id)))
                .unwrap_or(0);
            let watched_count = current + WATCHED_PER_SERVICE;
            // Identifiers are uniform, so they spread the shops' moves.
            let fraction = f64::from(shop.0) / f64::from(u32::MAX);
            let move_delay =
                MOVE_DELAY.start + (MOVE_DELAY.end - MOVE_DELAY.start).mul_f64(fraction);
            ServiceConnectors {
                service_name: service.name.clone(),
                loads: connectors.iter().map(|it| find_load(it.0).unwrap_or_default()).collect(),
                move_delay,
                avoided: connectors.iter().position(|(id, _)| avoided.contains(id)),
                connectors,
                current,
                overflow: None,
                settled_at: Timestamp::ZERO,
                watched_count,
                has_working: false,
            }
        });
        self.pools = pools.collect();
    }

    /// Follows the answer of the active hub's `link`. If that reaches no connector of a service, the
    /// other `links` decide. Returns whether more connectors must be watched.
    pub(super) fn update(&mut self, now: Timestamp, link: &HubLink, links: &[HubLink]) -> bool {
        let mut has_grown = false;
        for pool in &mut self.pools {
            let get_state =
                |index: usize| Some(link.find_report(pool.connectors.get(index)?.0)?.state);
            let is_up = |index: &usize| get_state(*index) == Some(ConnectorState::Up);
            let is_responsive =
                |index: &usize| !self.unresponsive.contains(&pool.connectors[*index].0);
            let up = (0..pool.connectors.len()).filter(is_up);
            let working: Vec<_> = up.filter(is_responsive).take(WATCHED_PER_SERVICE).collect();
            let is_silent = get_state(pool.current) == Some(ConnectorState::Silent);
            if let Some(first) = pool.select_connector(now, link, &working) {
                if is_silent {
                    pool.settled_at = now + SETTLING_TIME;
                }
                pool.current = first;
                pool.overflow = working.get(1).copied();
            } else {
                pool.select_remote_connector(links);
            }
            let watched_count =
                working.get(WATCHED_PER_SERVICE - 1).map_or(pool.connectors.len(), |last| last + 1);
            has_grown |= watched_count > pool.watched_count;
            pool.watched_count = watched_count;
            has_grown |= pool.has_working && working.is_empty();
            pool.has_working = !working.is_empty();
        }
        has_grown
    }

    /// Whether a service has left `connector` because it is full or slow.
    pub(super) fn is_avoided(&self, connector: GatewayId) -> bool {
        self.pools
            .iter()
            .any(|pool| pool.avoided.is_some_and(|it| pool.connectors[it].0 == connector))
    }

    /// Whether a service of `connector` opens its flows in another site.
    pub(super) fn is_in_other_site(&self, connector: GatewayId) -> bool {
        self.pools.iter().any(|pool| {
            let entry = pool.connectors.iter().find(|it| it.0 == connector);
            let sites = entry.and_then(|it| {
                it.1.site.as_ref().zip(pool.connectors[pool.current].1.site.as_ref())
            });
            sites.is_some_and(|(site, current)| !is_same_name(site, current))
        })
    }

    pub(super) fn has_two_working(&self, service: usize) -> bool {
        self.pools.get(service).is_some_and(|pool| pool.has_working && pool.overflow.is_some())
    }

    pub(super) fn get_current(&self, service: usize) -> Option<GatewayId> {
        let pool = self.pools.get(service)?;
        pool.connectors.get(pool.current).map(|connector| connector.0)
    }

    pub(super) fn iter_current(&self) -> impl Iterator<Item = GatewayId> {
        (0..self.pools.len()).filter_map(|service| self.get_current(service))
    }

    /// The current connectors that should have a session even without flows.
    pub(super) fn iter_settled(&self, now: Timestamp) -> impl Iterator<Item = GatewayId> {
        let settled =
            (0..self.pools.len()).filter(move |&service| now >= self.pools[service].settled_at);
        settled.filter_map(|service| self.get_current(service))
    }

    /// A query may lack room for all, so the services that need a connector come first.
    pub(super) fn iter_watched(&self) -> impl Iterator<Item = GatewayId> {
        let select_pools =
            |has_working| self.pools.iter().filter(move |pool| pool.has_working == has_working);
        select_pools(false).chain(select_pools(true)).flat_map(|pool| {
            pool.connectors.iter().take(pool.watched_count).map(|connector| connector.0)
        })
    }

    /// A connector of a service that the shop may use.
    pub(super) fn find_connector(&self, id: GatewayId) -> Option<&ConnectorEntry> {
        self.pools
            .iter()
            .flat_map(|pool| &pool.connectors)
            .find(|connector| connector.0 == id)
            .map(|connector| &connector.1)
    }
}

#[cfg(test)]
mod tests {
    use nestgate_wire::{PolicyVersion, SecretKey};

    use super::*;

    #[test]
    fn full_connector_is_left_after_the_delay_and_only_for_one_with_capacity() {
        for (is_other_full, expected) in [(false, [0, 0, 1, 1, 0]), (true, [0; 5])] {
            let mut pool = ServiceConnectors {
                service_name: String::new(),
                connectors: Vec::new(),
                current: 0,
                settled_at: Timestamp::ZERO,
                watched_count: 2,
                has_working: true,
                overflow: None,
                loads: vec![LoadHistory::default(); 2],
                move_delay: Duration::from_secs(5),
                avoided: None,
            };
            let steps = [(0, true), (4, true), (5, true), (64, false), (65, false)];
            let choices = steps.map(|(seconds, is_full)| {
                let now = Timestamp::ZERO + Duration::from_secs(seconds);
                pool.loads[0].record_state(now, is_full);
                pool.loads[1].record_state(now, is_other_full);
                pool.current = pool.avoid_full_connector(now, &[0, 1]).unwrap();
                pool.current
            });
            assert_eq!(choices, expected);
        }
    }

    fn create_policy(services: &str) -> Policy {
        let [hub, a, b] =
            [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]).derive_public_key());
        let text = format!(
            "schema = 1
            hub = [{{ name = 'hub', addresses = ['192.0.2.1:1'], key = '{hub}' }}]
            connector = [{{ name = 'a', key = '{a}' }}, {{ name = 'b', key = '{b}' }}]
            service = [{services}]"
        );
        Policy::parse(PolicyVersion(1), &text).unwrap()
    }

    #[test]
    fn new_policy_keeps_the_connector_that_replaced_a_failed_or_full_one() {
        let policy =
            create_policy("{ name = 'cards', connectors = ['a', 'b'], prefixes = ['10.0.0.0/8'] }");
        let mut services = Services::default();
        services.set_policy(GatewayId(7), &policy, "default", &SiteOrder::default(), &[]);
        services.pools[0].current = 1;
        services.pools[0].avoided = Some(0);
        services.pools[0].loads[0].record_state(Timestamp::ZERO, true);
        let expected = services.get_current(0);
        services.set_policy(GatewayId(7), &policy, "default", &SiteOrder::default(), &[]);
        assert_eq!(services.get_current(0), expected);
        assert_eq!(services.pools[0].avoid_full_connector(Timestamp::ZERO, &[0, 1]), Some(1));
    }

    #[test]
    fn service_keeps_its_own_connector_and_starts_with_a_connected_one() {
        let policy = create_policy(
            "{ name = 'cards', connectors = ['a', 'b'], prefixes = ['10.0.0.0/16'] },
            { name = 'stock', connectors = ['a', 'b'], prefixes = ['10.1.0.0/16'] }",
        );
        let mut services = Services::default();
        services.set_policy(GatewayId(7), &policy, "default", &SiteOrder::default(), &[]);
        services.pools[1].current = 1;
        let expected = Vec::from_iter(services.iter_current());
        services.set_policy(GatewayId(7), &policy, "default", &SiteOrder::default(), &[]);
        assert_eq!(Vec::from_iter(services.iter_current()), expected);
        let mut services = Services::default();
        services.set_policy(
            GatewayId(7),
            &policy,
            "default",
            &SiteOrder::default(),
            &expected[1..],
        );
        assert_eq!(services.get_current(0), Some(expected[1]));
    }

    #[test]
    fn service_without_a_working_connector_is_watched_first() {
        let policy = create_policy(
            "{ name = 'cards', connectors = ['a'], prefixes = ['10.0.0.0/16'] },
            { name = 'stock', connectors = ['b'], prefixes = ['10.1.0.0/16'] }",
        );
        let mut services = Services::default();
        services.set_policy(GatewayId(7), &policy, "default", &SiteOrder::default(), &[]);
        services.pools[0].has_working = true;
        assert!(services.iter_watched().map(Some).eq([1, 0].map(|it| services.get_current(it))));
    }
}
