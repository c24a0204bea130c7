//! The access rules for flows whose two ends are in one shop. The shop's kernel routes those flows,
//! so the rules are resolved to plain prefixes.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use ipnet::{IpNet, Ipv4Subnets, Ipv6Subnets};

use crate::access::{contains_name, convert_to_bits};
use crate::classify::{matches_any, matches_group, matches_port};
use crate::{AccessRule, Action, Policy, Segment, ShopLan};

/// An access rule with the addresses that its segments have in one shop.
#[derive(Clone, Debug)]
pub struct LocalRule<'a> {
    /// Its index among the policy's access rules.
    pub index: usize,
    /// Its action, protocol and ports.
    pub rule: &'a AccessRule,
    /// The opener's possible addresses; `None` matches every address.
    pub sources: Option<Vec<IpNet>>,
    /// The destination's possible addresses; `None` matches every address.
    pub destinations: Option<Vec<IpNet>>,
}

impl Policy {
    /// The rules that can match a flow within `shop`, in order. A flow that matches none is allowed.
    pub fn list_local_rules(&self, shop: ShopLan<'_>) -> Vec<LocalRule<'_>> {
        let resolve_names = |names: &[String]| {
            let segments = self.document().segments.iter();
            let segments = segments.filter(|segment| contains_name(names, &segment.name));
            let prefixes = segments.flat_map(|segment| segment.list_prefixes(shop)).collect();
            (!names.is_empty()).then(|| IpNet::aggregate(&prefixes))
        };
        let rules = self.document().access_rules.iter().enumerate().filter(|(_, rule)| {
            // As between shops, a general allowance must not connect the segments to each other.
            let has_names = !rule.from.is_empty() && !rule.to.is_empty();
            (has_names || rule.action == Action::Deny || rule.same_shop == Some(true))
                && rule.same_shop != Some(false)
                && rule.prefixes.is_empty()
                && matches_group(&rule.groups, shop.group)
        });
        let rules = rules.map(|(index, rule)| LocalRule {
            index,
            rule,
            sources: resolve_names(&rule.from),
            destinations: resolve_names(&rule.to),
        });
        let has_addresses = |side: &Option<Vec<_>>| side.as_ref().is_none_or(|it| !it.is_empty());
        rules.filter(|it| has_addresses(&it.sources) && has_addresses(&it.destinations)).collect()
    }
}

impl LocalRule<'_> {
    /// Whether the rule matches a flow that `source` opens to `destination`.
    pub fn matches_flow(&self, protocol: u8, source: IpAddr, destination: SocketAddr) -> bool {
        let contains_address = |side: &Option<Vec<IpNet>>, address: IpAddr| {
            let address = address.to_canonical();
            side.as_ref().is_none_or(|prefixes| prefixes.iter().any(|it| it.contains(&address)))
        };
        self.rule.protocol.is_none_or(|expected| expected.0 == protocol)
            && matches_port(&self.rule.ports, destination)
            && contains_address(&self.sources, source)
            && contains_address(&self.destinations, destination.ip())
    }
}

impl Segment {
    /// The addresses of `shop` that this entry matches.
    fn list_prefixes(&self, shop: ShopLan<'_>) -> Vec<IpNet> {
        let mut prefixes = Vec::new();
        for is_ipv6 in [false, true].into_iter().filter(|_| matches_group(&self.groups, shop.group))
        {
            let family = shop.prefixes.iter().filter(|it| it.addr().is_ipv6() == is_ipv6);
            for (prefix, position) in family.zip(1..) {
                if matches_any(&self.prefix_positions, |listed| *listed == position) {
                    prefixes.extend(self.list_host_prefixes(prefix.trunc()));
                }
            }
        }
        if self.prefixes.is_empty() {
            return prefixes;
        }
        let pairs = prefixes.iter().flat_map(|own| self.prefixes.iter().map(move |it| (own, it)));
        let overlapping = pairs.filter(|(own, it)| own.contains(*it) || it.contains(*own));
        overlapping.map(|(own, it)| if own.contains(it) { it.trunc() } else { *own }).collect()
    }

    /// The parts of `prefix` that `hosts` selects.
    fn list_host_prefixes(&self, prefix: IpNet) -> Vec<IpNet> {
        if self.hosts.is_empty() {
            return vec![prefix];
        }
        let (start, max_offset) =
            (convert_to_bits(prefix.network()), convert_to_bits(prefix.hostmask()));
        let ranges = self.hosts.iter().filter(|range| u128::from(range.first) <= max_offset);
        let subnets = ranges.flat_map(|range| -> Vec<IpNet> {
            let offsets = [range.first.into(), max_offset.min(range.last.into())];
            let bits = offsets.map(|offset| start + offset);
            if prefix.addr().is_ipv4() {
                let [first, last] = bits.map(|bits| Ipv4Addr::from_bits(bits as u32));
                Ipv4Subnets::new(first, last, 0).map(IpNet::V4).collect()
            } else {
                let [first, last] = bits.map(Ipv6Addr::from_bits);
                Ipv6Subnets::new(first, last, 0).map(IpNet::V6).collect()
            }
        });
        subnets.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HostRange;

    #[test]
    fn resolved_prefixes_contain_exactly_the_addresses_of_their_segment() {
        let parse = |texts: &[&str]| Vec::from_iter(texts.iter().map(|it| it.parse().unwrap()));
        let prefixes: Vec<IpNet> = parse(&["10.1.0.0/24", "fd01::/120", "10.2.0.64/26"]);
        let shop = ShopLan { group: "large", prefixes: &prefixes };
        for variant in 0..16 {
            let is_set = |bit: u32| variant >> bit & 1 == 1;
            let ranges =
                [(2, 9), (60, 300), (999, 999)].map(|(first, last)| HostRange { first, last });
            let segment = Segment {
                name: "tills".to_owned(),
                groups: Vec::from_iter(is_set(0).then(|| "small".to_owned())),
                prefix_positions: Vec::from_iter(is_set(1).then_some(2)),
                hosts: if is_set(2) { ranges.into() } else { Vec::new() },
                prefixes: if is_set(3) {
                    parse(&["10.1.0.4/30", "10.2.0.0/16"])
                } else {
                    Vec::new()
                },
            };
            let resolved = segment.list_prefixes(shop);
            for address in
                parse(&["10.1.0.0/23", "fd01::/119", "10.2.0.0/24"]).iter().flat_map(IpNet::hosts)
            {
                let is_resolved = resolved.iter().any(|prefix| prefix.contains(&address));
                assert_eq!(
                    is_resolved,
                    segment.contains(shop, address),
                    "{address} in {segment:?}"
                );
            }
        }
    }
}
