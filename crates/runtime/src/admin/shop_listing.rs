//! The groups and labels of the enrolled shops, as status, metrics and pages use them.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use nestgate_control::config::GatewayConfig;
use nestgate_control::store::{Inventory, Labels, get_inventory_copy_path, load_stored_inventory};
use nestgate_node::{ShopHealth, UplinkHealth};
use nestgate_policy::normalize_name;
use serde::{Deserialize, Serialize};

/// What the inventory says about one enrolled shop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShopListing {
    /// Its group.
    pub group: String,
    /// Values that differ only in letter case have the spelling of the inventory's first.
    pub labels: Labels,
}

impl ShopListing {
    /// Lists the enrolled shops of `inventory`, by name.
    pub fn list_enrolled(inventory: &Inventory) -> BTreeMap<String, Self> {
        let (mut by_value, mut by_normalized) = (HashMap::new(), HashMap::new());
        let mut select_spelling = |(name, value)| {
            // The uplinks' carriers are one set of values.
            let scope = if str::ends_with(name, "carrier") { "carrier" } else { name };
            let spelling = by_value.entry((scope, value)).or_insert_with(|| {
                *by_normalized.entry((scope, normalize_name(value))).or_insert(value)
            });
            (name, *spelling)
        };
        let shops = inventory.shops.iter().filter(|shop| shop.get_key().is_some()).map(|shop| {
            let labels = Vec::from_iter(shop.labels.iter().map(&mut select_spelling));
            let is_same = labels.iter().copied().eq(shop.labels.iter());
            let labels = if is_same { shop.labels.clone() } else { labels.into_iter().collect() };
            (shop.name.clone(), Self { group: shop.group.clone(), labels })
        });
        shops.collect()
    }
}

/// The `carrier` or the `circuit` of `uplink`, which is one of `health`.
pub fn find_uplink_label<'a>(
    labels: &'a Labels,
    property: &str,
    health: &ShopHealth,
    uplink: &UplinkHealth,
) -> Option<&'a str> {
    let is_first =
        health.uplinks.iter().all(|it| it.kind != uplink.kind || it.index >= uplink.index);
    let name = uplink.usage.as_ref().map(|usage| usage.name.as_str());
    labels.find_uplink_property(property, uplink.index, name, is_first.then_some(uplink.kind))
}

type Listings = Arc<BTreeMap<String, ShopListing>>;

/// A hub's listings. They come from the inventory on its disk, so no worker holds them, and they need no store.
pub(crate) struct ListingCache {
    gateway: GatewayConfig,
    /// With the modification time of the file.
    state: Mutex<(Option<SystemTime>, Listings)>,
}

impl ListingCache {
    pub(crate) fn new(gateway: &GatewayConfig) -> Self {
        Self { gateway: gateway.clone(), state: Mutex::default() }
    }

    pub(super) fn load_listings(&self) -> Listings {
        let mut state = self.state.lock().expect("no holder of this lock panics");
        let modified_at =
            get_inventory_copy_path(&self.gateway).metadata().and_then(|it| it.modified()).ok();
        if modified_at != state.0
            && let Some(inventory) = load_stored_inventory(&self.gateway)
        {
            *state = (modified_at, Arc::new(ShopListing::list_enrolled(&inventory)));
        }
        state.1.clone()
    }
}
