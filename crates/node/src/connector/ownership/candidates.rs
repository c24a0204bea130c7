//! The connectors that the policy lets carry a flow.

use nestgate_cluster::{SiteId, SiteOrder};
use nestgate_policy::{Policy, Roster, ShopRecord};
use nestgate_wire::GatewayId;
use rustc_hash::FxHashMap;

use crate::{PacketHeaders, PacketKind};
use nestgate_flow::FlowKey;

/// A connector, with its site.
type Member = (GatewayId, Option<SiteId>);

/// For a shop and the index of a service: its connectors, in the order of the hash.
#[derive(Default)]
pub(super) struct ConnectorOrders(FxHashMap<(GatewayId, usize), Vec<Member>>);

impl ConnectorOrders {
    /// The connectors that can own the flow of a packet for `shop`, most preferred first.
    pub(super) fn list_candidates(
        &mut self,
        policy: &Policy,
        roster: &Roster,
        (shop_id, shop): (GatewayId, &ShopRecord),
        sites: &SiteOrder,
        headers: &PacketHeaders,
    ) -> Vec<GatewayId> {
        let key = FlowKey::from_packet(headers);
        let select_service = |key: FlowKey| {
            Some(policy.classify(&shop.group, &key.build_descriptor(false)).ok()?.service)
        };
        let is_from_shop = roster.find_by_address(headers.tuple.source.ip()).is_some();
        let services: Vec<_> = match (headers.kind, is_from_shop) {
            (PacketKind::Opening, true) => {
                Vec::from_iter(policy.select_transit_service(&shop.group))
            }
            // Such a flow stays on its connector when another service becomes the first.
            (_, true) => (0..policy.services().len())
                .filter(|&service| policy.is_service_allowed(&shop.group, service))
                .collect(),
            (PacketKind::Opening, false) => Vec::from_iter(select_service(key)),
            (_, false) => [key.into_reply(0), key].into_iter().filter_map(select_service).collect(),
        };
        let mut candidates = Vec::new();
        for service in services {
            let order = self.0.entry((shop_id, service)).or_insert_with(|| {
                let service = &policy.services()[service];
                let members =
                    SiteOrder::default().list_connectors(policy.document(), service, shop_id);
                members
                    .iter()
                    .map(|(id, it)| (*id, it.site.as_deref().map(SiteId::from_name)))
                    .collect()
            });
            let mut order = order.clone();
            order.sort_by_key(|(_, site)| sites.find_position(*site));
            for (id, _) in order {
                if !candidates.contains(&id) {
                    candidates.push(id);
                }
            }
        }
        candidates
    }
}
