//! The routes to the shops that a connector publishes for a routing daemon.

use std::sync::Arc;

use ipnet::IpNet;
use nestgate_cluster::SiteId;
use nestgate_node::{Reachability, select_worker};
use nestgate_policy::{Policy, Roster};
use nestgate_wire::GatewayId;

/// The difference between two positions in a shop's order.
const STEP: u32 = 10;
/// A connector without a hub still refuses each datagram, which a router without a route does not.
const LAST_RESORT: u32 = 10_000;

/// The prefixes of the shops that may use the connector `own_id`, each with its metric.
///
/// A route serves all of a shop's services. So the shop's order covers all their connectors, those
/// of its first service first. `reachability` has one element for each worker.
pub(super) fn list_published_prefixes(
    policy: &Arc<Policy>,
    roster: &Roster,
    own_id: GatewayId,
    reachability: &[Option<Reachability>],
) -> Vec<(IpNet, u32)> {
    let texts: Vec<&Policy> = [&**policy].into_iter().chain(policy.get_candidate()).collect();
    let pools: Vec<_> = texts.iter().map(|text| list_pools(text)).collect();
    let mut published = Vec::new();
    for shop in roster.iter() {
        let shop_id = shop.key.derive_id();
        let is_canary = !Arc::ptr_eq(policy.select_for_shop(shop_id), policy);
        let (text, pools) = (texts[usize::from(is_canary)], &pools[usize::from(is_canary)]);
        let allowed =
            pools.iter().enumerate().filter(|(it, _)| text.is_service_allowed(&shop.group, *it));
        let worker =
            reachability.get(usize::from(select_worker(shop_id, reachability.len() as u16)));
        let sites = worker.and_then(|it| it.as_ref()?.site_orders.get(&shop_id));
        let sites = sites.cloned().unwrap_or_default();
        let mut preferred = Vec::new();
        for (_, pool) in allowed {
            let own_rank =
                pool.iter().find(|it| it.0 == own_id).map(|it| sites.compute_rank(shop_id, *it));
            for member @ (id, _) in pool {
                if own_rank.as_ref().is_none_or(|own| sites.compute_rank(shop_id, *member) < *own)
                    && !preferred.contains(id)
                {
                    preferred.push(*id);
                }
            }
            if own_rank.is_some() {
                let metric = compute_metric(shop_id, &preferred, reachability);
                published.extend(shop.prefixes.iter().map(|prefix| (prefix.trunc(), metric)));
                break;
            }
        }
    }
    published
}

/// The connectors of each service, with their sites.
fn list_pools(policy: &Policy) -> Vec<Vec<(GatewayId, Option<SiteId>)>> {
    let list_members = |names: &[String]| {
        let members = policy.connectors().iter().filter(|entry| names.contains(&entry.name));
        members.map(|it| (it.key.derive_id(), it.site.as_deref().map(SiteId::from_name))).collect()
    };
    policy.services().iter().map(|service| list_members(&service.connectors)).collect()
}

/// The metric of a shop's routes, given the connectors that the shop prefers to this one.
fn compute_metric(
    shop: GatewayId,
    preferred: &[GatewayId],
    workers: &[Option<Reachability>],
) -> u32 {
    let base_metric = STEP * (1 + preferred.len() as u32);
    let Some(reachability) = workers.first().and_then(Option::as_ref).filter(|it| it.has_hub)
    else {
        return LAST_RESORT + base_metric;
    };
    let live_count = preferred.iter().filter(|id| reachability.connectors.contains(id)).count();
    // A frozen connector keeps its routes, so the one that takes its position must undercut them.
    let failed_count = (preferred.len() - live_count) as u32;
    let undercut = failed_count.max(reachability.min_undercut.into());
    let worker = workers[usize::from(select_worker(shop, workers.len() as u16))].as_ref();
    match worker.and_then(|it| it.attached_shops.as_ref()).map(|it| it.contains(&shop)) {
        None => STEP * (1 + live_count as u32) - undercut.min(STEP - 1),
        // A silent connector may run behind the unreachable hub, and cannot get this one's packets.
        Some(false) => base_metric,
        // The shop may have skipped the live connectors that it prefers, which then lower nothing.
        Some(true) => STEP - (undercut.max(1) + u32::from(live_count == 0)).min(STEP - 1),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_successor_undercuts_the_connector_that_froze_before_it() {
        let ids = [1, 2, 3].map(GatewayId);
        let compute = |position: usize, frozen_count: usize| {
            let connectors = ids[frozen_count..].iter().copied().collect();
            let reachability = Reachability { has_hub: true, connectors, ..Default::default() };
            compute_metric(GatewayId(9), &ids[..position], &[Some(reachability)])
        };
        assert_eq!([compute(0, 0), compute(1, 1), compute(2, 2)], [10, 9, 8]);
        assert_eq!([compute(2, 0), compute(2, 1)], [30, 19]);
    }

    #[test]
    fn partitioned_connector_lowers_only_the_metrics_of_attached_shops() {
        let [silent, live, attached, other] = [1, 2, 8, 9].map(GatewayId);
        let workers = [Some(Reachability {
            has_hub: true,
            min_undercut: 1,
            connectors: [live].into(),
            attached_shops: Some([attached].into()),
            ..Default::default()
        })];
        for (preferred, expected) in
            [(&[][..], [8, 10]), (&[silent], [8, 20]), (&[silent, live], [9, 30])]
        {
            assert_eq!(
                [attached, other].map(|it| compute_metric(it, preferred, &workers)),
                expected
            );
        }
    }
}
