//! A shop's order of sites and hubs, as far as the policy alone gives it.

use nestgate_policy::{ConnectorEntry, PolicyDocument, is_same_name, matches_group};
use nestgate_wire::GatewayId;

use crate::rendezvous::{compute_rank, draw_index};
use crate::services::{find_site_service, has_site, list_heaviest_pool};
use crate::site_order::{SiteId, SiteOrder};

/// One site, as one shop sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// Its identifier.
    pub id: SiteId,
    /// Its name, as its first hub spells it.
    pub name: String,
    /// Whether the site rule of the shop's group lists it.
    pub is_listed: bool,
    /// Its connectors of the service that decides the site, most preferred first.
    pub connectors: Vec<GatewayId>,
    /// The indexes of its hubs in the policy, most preferred first.
    pub hubs: Vec<usize>,
}

/// What a shop uses while everything works, if no site is clearly the nearest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cell {
    /// The index in the policy of the connector from which the hub is derived.
    pub connector: Option<usize>,
    /// The indexes of all hubs in the policy, most preferred first.
    pub hubs: Vec<usize>,
}

/// The cell of `shop` in the first of its [sites](list_sites).
pub fn find_cell(document: &PolicyDocument, shop: GatewayId, group: &str) -> Cell {
    let sites = list_sites(document, shop, group);
    let site = sites.first().filter(|it| !it.connectors.is_empty()).map(|it| it.name.as_str());
    let pool = list_heaviest_pool(document, group, site);
    let connector = find_preferred(shop, &pool).map(|(index, _)| pool[index].key);
    Cell {
        connector: document.connectors.iter().position(|entry| Some(entry.key) == connector),
        hubs: sites.into_iter().flat_map(|site| site.hubs).collect(),
    }
}

/// Every site with a hub: first those of the group's site rule, then those with connectors in the
/// hash order of their connectors, then the others in the hash order of their hubs.
pub fn list_sites(document: &PolicyDocument, shop: GatewayId, group: &str) -> Vec<Site> {
    let rule = document.site_rules.iter().find(|rule| matches_group(&rule.groups, group));
    let listed = rule.map_or(&[][..], |rule| &rule.prefer);
    let connectors = find_site_service(document, group)
        .map_or(Vec::new(), |it| SiteOrder::default().list_connectors(document, it, shop));
    let mut hubs = Vec::from_iter(0..document.hubs.len());
    hubs.sort_by_cached_key(|&index| compute_rank(shop, document.hubs[index].key.derive_id()));
    let connector_sites = connectors.iter().filter_map(|(_, entry)| entry.site.as_ref());
    // Connectors without a site form cells with the hubs of the first listed site, or with all hubs.
    let first_hub = connector_sites.clone().next().is_none().then(|| {
        let is_eligible = |index: &usize| {
            listed.first().is_none_or(|site| is_same_name(site, &document.hubs[*index].site))
        };
        let eligible = Vec::from_iter((0..hubs.len()).filter(is_eligible));
        select_hub(shop, &list_heaviest_pool(document, group, None), &eligible)
    });
    move_to_front(&mut hubs, first_hub.flatten());
    let hub_sites = hubs.iter().map(|&index| &document.hubs[index].site);
    let mut sites: Vec<Site> = Vec::new();
    for (position, name) in listed.iter().chain(connector_sites).chain(hub_sites).enumerate() {
        if sites.iter().any(|site| is_same_name(&site.name, name)) {
            continue;
        }
        let is_local = |index: &usize| is_same_name(&document.hubs[*index].site, name);
        let local_hubs = Vec::from_iter((0..hubs.len()).filter(is_local));
        let Some(&first_index) = local_hubs.first() else { continue };
        let local_connectors = connectors.iter().filter(|(_, entry)| has_site(entry, Some(name)));
        let mut site = Site {
            id: SiteId::from_name(name),
            name: document.hubs[first_index].site.clone(),
            is_listed: position < listed.len(),
            connectors: local_connectors.map(|(id, _)| *id).collect(),
            hubs: hubs.iter().copied().filter(is_local).collect(),
        };
        let pool = list_heaviest_pool(document, group, Some(name));
        move_to_front(&mut site.hubs, select_hub(shop, &pool, &local_hubs));
        sites.push(site);
    }
    sites
}

/// Divides a line into equal intervals for the connectors of `pool`, and again for `hubs`. The shop
/// has a random point in its connector's interval, and takes the hub at that point. Every hub thus
/// gets an equal share of the shops, and fewer pairs carry traffic than there are hubs and connectors.
fn select_hub(shop: GatewayId, pool: &[&ConnectorEntry], hubs: &[usize]) -> Option<usize> {
    let (index, id) = find_preferred(shop, pool).filter(|_| !hubs.is_empty())?;
    Some(hubs[(index * hubs.len() + draw_index(shop, id, hubs.len())) / pool.len()])
}

fn find_preferred(shop: GatewayId, pool: &[&ConnectorEntry]) -> Option<(usize, GatewayId)> {
    let ids = pool.iter().map(|entry| entry.key.derive_id()).enumerate();
    ids.min_by_key(|(_, id)| compute_rank(shop, *id))
}

fn move_to_front(hubs: &mut [usize], hub: Option<usize>) {
    if let Some(position) = hubs.iter().position(|&index| Some(index) == hub) {
        hubs[..=position].rotate_right(1);
    }
}
