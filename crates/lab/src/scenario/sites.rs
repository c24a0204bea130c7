//! The sites of hubs and connectors, and the distances that `[[site]]` tables add.

use std::time::Duration;

use nestgate_wire::{Role, Timestamp};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::{FaultAction, Plan, Position, Scenario, ShopGroup, convert_millis, derive_seed};

impl Plan {
    /// Returns the site of a hub.
    pub fn get_hub_site(&self, hub: usize) -> usize {
        hub % self.scenario.hubs.sites
    }

    /// Returns the site of a connector, if the scenario has `[[site]]` tables.
    pub fn get_connector_site(&self, connector: usize) -> Option<usize> {
        connector.checked_rem(self.scenario.sites.len())
    }

    /// Lists the connectors of a site.
    pub fn list_site_connectors(&self, site: usize) -> Vec<usize> {
        (0..self.connector_count).filter(|&it| self.get_connector_site(it) == Some(site)).collect()
    }

    /// Returns the one-way delay between a shop and a hub, beyond that of the uplink.
    pub fn get_site_delay(&self, shop: usize, hub: usize) -> Duration {
        let rtt_ms = self.shops[shop].site_rtts_ms.get(self.get_hub_site(hub));
        rtt_ms.map_or(Duration::ZERO, |rtt_ms| convert_millis(rtt_ms / 2.0))
    }

    /// Returns the round-trip time between two hubs or connectors, each given by role and index.
    pub fn get_leg_rtt_ms(&self, ends: [(Role, usize); 2]) -> f64 {
        let [first, second] = ends.map(|(role, index)| {
            let is_hub = role == Role::Hub;
            let site =
                if is_hub { self.get_hub_site(index) } else { self.get_connector_site(index)? };
            Some(self.scenario.sites.get(site)?.position_ms)
        });
        self.scenario.hubs.app_rtt_ms + first.zip(second).map_or(0.0, compute_distance)
    }

    /// The distance of the site that the shop should use at `time`: the first of its group's
    /// `prefer_sites` that no `site_kill` affects, or else the nearest such site with connectors.
    pub(crate) fn get_best_site_rtt_ms(&self, shop: usize, time: Timestamp) -> f64 {
        let shop = &self.shops[shop];
        let is_working = |site: &usize| {
            *site < shop.site_rtts_ms.len().min(self.connector_count)
                && !self.faults.iter().any(|fault| {
                    matches!(fault.action, FaultAction::ConnectorKill { site: killed, .. } if killed == Some(*site))
                        && (fault.start..fault.end.unwrap_or(Timestamp::MAX)).contains(&time)
                })
        };
        let group = self.scenario.shops.iter().find(|group| group.group == shop.group);
        let listed =
            group.and_then(|group| group.prefer_sites.as_ref()?.iter().copied().find(is_working));
        let sites = (0..shop.site_rtts_ms.len()).filter(|&site| listed.is_none_or(|it| it == site));
        sites.filter(is_working).map(|site| shop.site_rtts_ms[site]).reduce(f64::min).unwrap_or(0.0)
    }
}

/// Draws the position of the shop with index `shop`, and returns its distance from each site.
pub(super) fn draw_site_rtts(scenario: &Scenario, group: &ShopGroup, shop: usize) -> Vec<f64> {
    let positions = scenario.sites.iter().map(|site| site.position_ms);
    let corners = group.area_ms.map_or_else(|| positions.clone().collect(), Vec::from);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(derive_seed(scenario.seed, "position", shop));
    let position = [0, 1].map(|axis| {
        let [min, max] = [f64::min, f64::max]
            .map(|select| corners.iter().map(|corner| corner[axis]).reduce(select).unwrap_or(0.0));
        min + (max - min) * rng.random::<f64>()
    });
    positions.map(|site| compute_distance((position, site))).collect()
}

fn compute_distance((first, second): (Position, Position)) -> f64 {
    (first[0] - second[0]).hypot(first[1] - second[1])
}
