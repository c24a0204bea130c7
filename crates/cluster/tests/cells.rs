//! The balance and the size of cells, over many shops.

#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};

use nestgate_cluster::{Cell, compute_rank, find_cell, list_sites};
use nestgate_policy::{Policy, PolicyDocument};
use nestgate_wire::{GatewayId, PolicyVersion, SecretKey};

const SHOP_COUNT: u32 = 6000;

/// Gateway `i` is in site `i % 3`. `tables` follows the hubs and connectors.
fn build_document(counts: [usize; 2], has_sites: bool, tables: &str) -> PolicyDocument {
    let derive_key = |seed: usize| SecretKey::from_seed([seed as u8; 32]).derive_public_key();
    let mut text = "schema = 1\n".to_owned();
    for index in 0..counts[0] {
        let (key, site) = (derive_key(index), index % 3);
        text += &format!("[[hub]]\nname = 'h{index}'\nkey = '{key}'\nsite = 's{site}'\n");
        text += "addresses = ['192.0.2.1:1']\n";
    }
    for index in 0..counts[1] {
        text += &format!("[[connector]]\nname = 'c{index}'\nkey = '{}'\n", derive_key(100 + index));
        text.extend(has_sites.then(|| format!("site = 'S{}'\n", index % 3)));
    }
    if !tables.contains("[[service]]") {
        let names = Vec::from_iter((0..counts[1]).map(|index| format!("c{index}")));
        text +=
            &format!("[[service]]\nname = 'all'\nconnectors = {names:?}\nprefixes = ['::/0']\n");
    }
    Policy::parse(PolicyVersion(1), &(text + tables)).unwrap().document().clone()
}

fn list_cells(document: &PolicyDocument) -> Vec<Cell> {
    (0..SHOP_COUNT).map(|shop| find_cell(document, GatewayId(shop), "default")).collect()
}

#[track_caller]
fn assert_even(values: impl Iterator<Item = usize>, expected_count: usize) {
    let mut counts = BTreeMap::<_, f64>::new();
    values.for_each(|value| *counts.entry(value).or_default() += 1.0);
    let mean = counts.values().sum::<f64>() / expected_count as f64;
    let is_even = counts.values().all(|count| (count - mean).abs() < 4.0 * mean.sqrt());
    assert!(counts.len() == expected_count && is_even, "{counts:?}");
}

#[test]
fn cells_use_every_hub_evenly_and_few_pairs() {
    for has_sites in [false, true] {
        for counts @ [hub_count, connector_count] in [[12, 12], [12, 3], [6, 15], [15, 6]] {
            let cells = list_cells(&build_document(counts, has_sites, ""));
            assert_even(cells.iter().map(|cell| cell.hubs[0]), hub_count);
            let pairs = BTreeSet::from_iter(cells.iter().map(|it| (it.hubs[0], it.connector)));
            assert!(pairs.len() < hub_count + connector_count, "{pairs:?}");
            let is_local = pairs.iter().all(|(hub, connector)| hub % 3 == connector.unwrap() % 3);
            assert!(is_local || !has_sites, "{pairs:?}");
        }
    }
}

#[test]
fn connector_is_that_of_the_plain_hash_without_a_site_rule() {
    for has_sites in [false, true] {
        let document = build_document([6, 9], has_sites, "");
        for (shop, cell) in (0..200).zip(list_cells(&document)) {
            let get_id = |index: usize| document.connectors[index].key.derive_id();
            let expected = (0..9).min_by_key(|&it| compute_rank(GatewayId(shop), get_id(it)));
            assert_eq!(cell.connector, expected);
        }
    }
}

#[test]
fn shops_of_one_hub_spread_over_the_other_sites_and_then_over_their_own() {
    for (connector_count, has_sites) in [(12, false), (12, true), (3, true)] {
        let document = build_document([12, connector_count], has_sites, "");
        let orders = (0..SHOP_COUNT).map(|shop| list_sites(&document, GatewayId(shop), "default"));
        let orders = Vec::from_iter(orders.filter(|sites| sites[0].hubs[0] == 0));
        assert_even(orders.iter().map(|sites| sites[1].hubs[0]), 8);
        assert_even(orders.iter().map(|sites| sites[0].hubs[1]), 3);
    }
}

#[test]
fn first_matching_site_rule_orders_the_sites() {
    let rules = "[[site_rule]]\ngroups = ['North']\nprefer = ['s2', 's0']
        [[site_rule]]\nprefer = ['s1']";
    for has_sites in [false, true] {
        let document = build_document([6, 6], has_sites, rules);
        let sites = list_sites(&document, GatewayId(1), "north");
        let names = Vec::from_iter(sites.iter().map(|site| (site.name.as_str(), site.is_listed)));
        assert_eq!(names, [("s2", true), ("s0", true), ("s1", false)]);
        let cells = list_cells(&document);
        assert!(cells.iter().all(|cell| cell.hubs[0] % 3 == 1));
        assert_even(cells.iter().map(|cell| cell.hubs[0]), 2);
    }
}

#[test]
fn voice_decides_the_site_before_payments_and_the_largest_pool_decides_the_hub() {
    let services = "
        [[service]]\nname = 'files'\nconnectors = ['c0', 'c1', 'c2', 'c4', 'c5']
        prefixes = ['10.0.0.0/24']
        [[service]]\nname = 'cards'\nconnectors = ['c1']\nprefixes = ['10.0.1.0/24']
        [[service]]\nname = 'phones'\nconnectors = ['c2']\nprefixes = ['10.0.2.0/24']
        [[rule]]\nclass = 'voice'\ndscp = [46]
        [[rule]]\nclass = 'payment'\nprefixes = ['10.0.1.5']\n";
    let voice_rule = "[[rule]]\nclass = 'voice'\nprefixes = ['10.0.2.0/23']";
    for (rule, expected) in [("", [1, 4]), (voice_rule, [2, 5])] {
        let cells = list_cells(&build_document([6, 6], true, &format!("{services}{rule}")));
        let pairs = BTreeSet::from_iter(cells.iter().map(|it| (it.hubs[0], it.connector)));
        assert_eq!(pairs, expected.map(|index| (index, Some(index))).into());
    }
}
