//! The lines of `nestgate explain` about a shop's site and cell.

use nestgate_cluster::{SiteOrder, list_sites};
use nestgate_control::store::InventoryShop;
use nestgate_node::{SiteReason, SiteStatus};
use nestgate_policy::Policy;

/// Says how `shop` chooses its site, and its hub and its connector of `service` in each. It is `None`
/// if the shop has no key yet, or the policy has only one site.
pub(super) fn describe_sites(
    policy: &Policy,
    shop: &InventoryShop,
    service: usize,
) -> Option<String> {
    let (document, id) = (policy.document(), shop.get_key()?.derive_id());
    let sites = list_sites(document, id, &shop.group);
    let candidate_count = sites.iter().filter(|site| !site.connectors.is_empty()).count();
    let rule = match (sites.get(..2)?[0].is_listed, candidate_count) {
        (true, _) => {
            "the group's site rule lists the first; unlisted ones follow, nearest first".to_owned()
        }
        (false, 0) => SiteReason::Hash.to_string(),
        (false, 1) => SiteReason::OnlySite.to_string(),
        (false, _) => "the shop uses the nearest, and of equally near ones the first".to_owned(),
    };
    let mut text = format!("sites:   {rule}");
    for site in &sites {
        let order = SiteOrder([site].into_iter().chain(&sites).map(|site| site.id).collect());
        let connectors = order.list_connectors(document, &policy.services()[service], id);
        let (hub, connector) = (&policy.hubs()[*site.hubs.first()?], connectors.first()?.1);
        text += &format!("\n         {}: through {} to {}", site.name, hub.name, connector.name);
    }
    Some(text)
}

/// Says where a running shop is, and why.
pub(super) fn describe_home_site(status: &SiteStatus) -> String {
    format!(
        "home:    {}: {}; its order is {}",
        status.home,
        status.reason,
        status.describe_ranking()
    )
}
