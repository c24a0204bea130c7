//! The roster's indexes, against a linear search.

#![cfg(test)]

use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use nestgate_policy::{Roster, ShopRecord};
use nestgate_wire::PublicKey;
use proptest::prelude::*;

fn build_shop(index: u8, prefixes: Vec<IpNet>) -> ShopRecord {
    let key = PublicKey { exchange: [index; 32], signing: [index; 32] };
    ShopRecord { name: format!("shop-{index}"), key, group: "default".to_owned(), prefixes }
}

#[test]
fn repeated_names_and_keys_are_rejected() {
    let (first, second) = (build_shop(1, vec![]), build_shop(2, vec![]));
    let same_name = ShopRecord { name: "SHOP-1".to_owned(), ..second.clone() };
    let same_key = ShopRecord { key: first.key, ..second };
    for (shop, expected) in [(same_name, "has this name"), (same_key, "identifier of \"shop-1\"")] {
        let error = Roster::new(vec![first.clone(), shop]).unwrap_err();
        assert_eq!(error.index, 1);
        assert!(error.message.ends_with(expected), "{error}");
    }
}

#[test]
fn address_families_are_separate() {
    let prefixes = ["0.0.0.0/0", "::/1"].map(|text| vec![text.parse().unwrap()]);
    let roster = Roster::new((0..).zip(prefixes).map(|(i, p)| build_shop(i, p)).collect()).unwrap();
    let find_name = |text: &str| roster.find_by_address(text.parse().unwrap()).map(|it| &*it.name);
    assert_eq!(find_name("::ffff:10.0.0.1"), Some("shop-0"));
    assert_eq!(find_name("::1"), Some("shop-1"));
    assert_eq!(find_name("fd00::1"), None);
}

proptest! {
    #[test]
    fn lookups_match_a_linear_search(ranges in prop::collection::vec((any::<u8>(), 26..=32_u8), 0..8)) {
        let get_address = |host| IpAddr::from(Ipv4Addr::new(10, 0, 0, host));
        let shops: Vec<_> = (0..).zip(ranges).map(|(index, (host, length))| {
            build_shop(index, vec![IpNet::new(get_address(host), length).unwrap()])
        }).collect();
        let list_owners = |host| -> Vec<_> {
            shops.iter().filter(|shop| shop.prefixes[0].contains(&get_address(host))).collect()
        };
        let roster = Roster::new(shops.clone());
        prop_assert_eq!(roster.is_ok(), (0..=255).all(|host| list_owners(host).len() < 2));
        if let Ok(roster) = roster {
            for host in 0..=255 {
                prop_assert_eq!(roster.find_by_address(get_address(host)), list_owners(host).pop());
            }
            for shop in &shops {
                prop_assert_eq!(roster.get(shop.key.derive_id()), Some(shop));
            }
        }
    }
}
