//! A shop's order of the sites, and the order of connectors that follows from it.

use nestgate_policy::{ConnectorEntry, PolicyDocument, Service, normalize_name};
use nestgate_wire::{GatewayId, hash_with_label};
use serde::{Deserialize, Serialize};

use crate::rendezvous::compute_rank;
use crate::services::iter_members;

/// The hash of a site's name, which is the same in every policy version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SiteId(u32);

impl SiteId {
    /// Ignores the differences that the policy ignores in names, such as letter case.
    pub fn from_name(name: &str) -> Self {
        let hash = hash_with_label(b"nestgate site", normalize_name(name).as_bytes());
        Self(u32::from_be_bytes(hash.as_chunks().0[0]))
    }
}

/// Sites, most preferred first. Unlisted sites share the last rank, so an empty order leaves the
/// choice to the hash.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SiteOrder(pub Vec<SiteId>);

impl SiteOrder {
    /// The number of listed sites before `site`.
    pub fn find_position(&self, site: Option<SiteId>) -> usize {
        self.0.iter().take_while(|listed| Some(**listed) != site).count()
    }

    /// A key that sorts the connector `id` of `site` into the order of `shop`.
    pub fn compute_rank(
        &self,
        shop: GatewayId,
        (id, site): (GatewayId, Option<SiteId>),
    ) -> impl Ord + use<> {
        (self.find_position(site), compute_rank(shop, id))
    }

    /// The connectors of `service` in the order of `shop`.
    pub fn list_connectors<'a>(
        &self,
        document: &'a PolicyDocument,
        service: &'a Service,
        shop: GatewayId,
    ) -> Vec<(GatewayId, &'a ConnectorEntry)> {
        let mut connectors =
            Vec::from_iter(iter_members(document, service).map(|it| (it.key.derive_id(), it)));
        connectors.sort_by_cached_key(|(id, entry)| {
            self.compute_rank(shop, (*id, entry.site.as_deref().map(SiteId::from_name)))
        });
        connectors
    }
}
