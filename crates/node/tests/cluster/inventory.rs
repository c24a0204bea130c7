//! A shop never returns to the entry of an older inventory.

use std::sync::Arc;

use nestgate_node::{InventorySource, Shop, ShopAddresses, StoreEvent};
use nestgate_policy::{InventoryVersion, Roster, ShopRecord, UplinkConfig};
use nestgate_wire::{LinkKind, Transport};

use crate::network::{HUB, Network, SHOP, create_key};

/// Gives the hub the inventory `sequence`, in which the shop has 10.0.`octet`.0/24. Returns the third
/// octet of the prefix that the shop then uses.
fn set_inventory(network: &mut Network, sequence: u64, octet: u8) -> Option<u8> {
    let record = ShopRecord {
        name: format!("gateway-{SHOP}"),
        key: create_key(SHOP).derive_public_key(),
        group: "shops".into(),
        prefixes: vec![format!("10.0.{octet}.0/24").parse().unwrap()],
    };
    let mut roster = Roster::new(vec![record]).unwrap();
    roster.version.sequence = sequence;
    let now = network.now;
    network.get_gateway(HUB).handle_store_event(now, StoreEvent::RosterChanged(Arc::new(roster)));
    network.run_for(30.0);
    (20..30).find(|octet| {
        let source = format!("10.0.{octet}.9:4000");
        network.open_flow(SHOP, Transport::Udp, &source, "172.16.1.9:5004").is_ok()
    })
}

/// Restarts the shop with the entry 10.0.22.0/24, which the gateway `hub` has reported from inventory 9.
fn restart_with_stored_entry(network: &mut Network, hub: usize) {
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    let hub = create_key(hub).derive_public_key().derive_id();
    let version = InventoryVersion { rotation_count: 0, sequence: 9 };
    network.get_gateway(SHOP).downcast_mut::<Shop>().unwrap().restore_addresses(ShopAddresses {
        own_prefixes: vec!["10.0.22.0/24".parse().unwrap()],
        shop_ranges: Vec::new(),
        group: Some("shops".into()),
        source: Some(InventorySource { hub, version }),
    });
}

#[test]
fn shop_ignores_the_entry_of_an_older_inventory() {
    let mut network = Network::new();
    assert_eq!(set_inventory(&mut network, 5, 21), Some(21));
    assert_eq!(set_inventory(&mut network, 4, 20), Some(21));
    // The same entry in a later inventory also excludes the ones between.
    assert_eq!(set_inventory(&mut network, 7, 21), Some(21));
    assert_eq!(set_inventory(&mut network, 6, 20), Some(21));
    assert_eq!(set_inventory(&mut network, 8, 20), Some(20));
    restart_with_stored_entry(&mut network, HUB);
    assert_eq!(set_inventory(&mut network, 8, 20), Some(22));
    assert_eq!(set_inventory(&mut network, 10, 23), Some(23));
}

#[test]
fn version_from_a_removed_hub_binds_no_other_hub() {
    let mut network = Network::new();
    restart_with_stored_entry(&mut network, 77);
    assert_eq!(set_inventory(&mut network, 8, 20), Some(20));
}
