//! Finds the first matching rule of a list without testing the rules of other ports and addresses.

use ipnet::IpNet;
use rustc_hash::FxHashMap;

use crate::{FlowDescriptor, PortRange};

/// A rule with more ports than this is not indexed by them.
const MAX_INDEXED_PORTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum BucketKey {
    /// The rules that neither their ports nor their prefixes index.
    Unindexed,
    Port(u16),
    Prefix(IpNet),
}

/// Lists each rule under all of its `ports`, or under all of its `prefixes`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RuleIndex {
    /// The positions of rules, in ascending order.
    buckets: FxHashMap<BucketKey, Vec<usize>>,
    /// The distinct lengths of the prefixes in `buckets`.
    prefix_lengths: Vec<u8>,
}

impl RuleIndex {
    /// Takes the `ports` and the `prefixes` of each rule, and uses those that fewer rules share.
    pub(crate) fn new<'a>(rules: impl Iterator<Item = (&'a [PortRange], &'a [IpNet])>) -> Self {
        let mut index = Self::default();
        for (position, (ports, prefixes)) in rules.enumerate() {
            let ports = ports.iter().flat_map(|range| range.first..=range.last);
            let ports = Vec::from_iter(ports.take(MAX_INDEXED_PORTS + 1).map(BucketKey::Port));
            let ports = if ports.len() > MAX_INDEXED_PORTS { Vec::new() } else { ports };
            let prefixes = prefixes.iter().map(|it| BucketKey::Prefix(it.trunc())).collect();
            let count_rules =
                |keys: &Vec<_>| keys.iter().map(|it| index.get_bucket(it).len()).max();
            let choices = [ports, prefixes].into_iter().filter(|keys| !keys.is_empty());
            for key in choices.min_by_key(count_rules).unwrap_or(vec![BucketKey::Unindexed]) {
                index.buckets.entry(key).or_default().push(position);
                if let BucketKey::Prefix(prefix) = key
                    && !index.prefix_lengths.contains(&prefix.prefix_len())
                {
                    index.prefix_lengths.push(prefix.prefix_len());
                }
            }
        }
        index
    }

    /// The lowest position for which `is_match` holds. That must test the rule's `ports` against the
    /// destination port of `flow`, and its `prefixes` against the service address.
    pub(crate) fn find_first(
        &self,
        flow: &FlowDescriptor,
        is_match: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let destination =
            if flow.opened_by_shop { flow.service_address } else { flow.shop_address };
        let address = flow.service_address.ip().to_canonical();
        let prefixes = self.prefix_lengths.iter().filter_map(|it| IpNet::new(address, *it).ok());
        let keys = [BucketKey::Port(destination.port()), BucketKey::Unindexed].into_iter();
        keys.chain(prefixes.map(|it| BucketKey::Prefix(it.trunc()))).fold(None, |first, key| {
            let positions = self.get_bucket(&key).iter().copied();
            let mut earlier = positions.take_while(|it| first.is_none_or(|first| *it < first));
            earlier.find(|position| is_match(*position)).or(first)
        })
    }

    fn get_bucket(&self, key: &BucketKey) -> &[usize] {
        self.buckets.get(key).map_or(&[], Vec::as_slice)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::classify::{matches_port, matches_prefix};

    type Selectors = (Vec<PortRange>, Vec<IpNet>);

    /// Returns the results of the index and of a linear search, and how many rules the index tested.
    fn search_rules(rules: &[Selectors], host: u8, port: u16) -> ([Option<usize>; 2], usize) {
        let flow = FlowDescriptor {
            protocol: 6,
            shop_address: ([10, 1, 0, 1], 1).into(),
            service_address: ([10, 0, 0, host], port).into(),
            dscp: 0,
            opened_by_shop: true,
        };
        let test_count = Cell::new(0);
        let is_match = |position: usize| {
            test_count.set(test_count.get() + 1);
            matches_port(&rules[position].0, flow.service_address)
                && matches_prefix(&rules[position].1, flow.service_address)
        };
        let index = RuleIndex::new(rules.iter().map(|it| (&it.0[..], &it.1[..])));
        let (found, test_count) = (index.find_first(&flow, is_match), test_count.get());
        ([found, (0..rules.len()).find(|it| is_match(*it))], test_count)
    }

    proptest! {
        #[test]
        fn index_finds_the_same_rule_as_a_linear_search(
            rules in vec((vec((0..40u16, 0..24u16), 0..3), vec((0..32u8, 26..=32u8), 0..3)), 0..30),
            host in 0..32u8,
            port in 0..64u16,
        ) {
            let rules = Vec::from_iter(rules.into_iter().map(|(ports, prefixes)| (
                ports.iter().map(|it| PortRange { first: it.0, last: it.0 + it.1 }).collect(),
                prefixes.iter().map(|it| IpNet::new([10, 0, 0, it.0].into(), it.1).unwrap()).collect(),
            )));
            let ([found, expected], _) = search_rules(&rules, host, port);
            prop_assert_eq!(found, expected);
        }
    }

    #[test]
    fn few_of_2000_rules_are_tested_if_they_share_a_port_or_a_prefix() {
        let build_rule = |port, address: u32| -> Selectors {
            let address = std::net::IpAddr::V4((0x0a00_0001 + address).into());
            (vec![PortRange { first: port, last: port }], vec![address.into()])
        };
        let same_port = Vec::from_iter((0..2000).rev().map(|it| build_rule(443, it)));
        let same_prefix = Vec::from_iter((0..2000).rev().map(|it| build_rule(443 + it, 0)));
        for rules in [same_port, same_prefix] {
            let (results, test_count) = search_rules(&rules, 1, 443);
            assert_eq!(results, [Some(1999); 2]);
            assert!(test_count <= 3, "{test_count} rules were tested");
        }
    }
}
