//! The sets that access rules share. The time to load anonymous sets grows with the square of their
//! number (`journal/bug-many-access-rules-fail-the-upgrade.md`).

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use nestgate_policy::PortRange;
use nestgate_wire::hash_with_label;

use super::{ACCESS_TABLE, DELETE_ACCESS_TABLE};
use crate::intercept::ruleset::{Family, build_interval_set, build_set_flush, format_ports};
use crate::netlink::nftables::NftablesSocket;

/// The name of the set with each nftables type and list of elements.
#[derive(Default)]
pub(super) struct NamedSets(BTreeMap<(&'static str, String), String>);

impl NamedSets {
    /// Returns the operand that matches the `prefixes` of `family`; `None` if there are none.
    pub(super) fn add_prefixes(&mut self, family: &Family, prefixes: &[IpNet]) -> Option<String> {
        let key_type = if family.header == "ip" { "ipv4_addr" } else { "ipv6_addr" };
        Some(self.add_list(key_type, family.format_prefixes(prefixes)?))
    }

    /// Returns the operand that matches `ranges`; `None` if there are none.
    pub(super) fn add_ports(&mut self, ranges: &[PortRange]) -> Option<String> {
        // The intervals of a named set must not overlap.
        let mut ranges = ranges.to_vec();
        ranges.sort_unstable_by_key(|range| range.first);
        ranges.dedup_by(|next, merged| {
            let overlaps = next.first <= merged.last;
            if overlaps {
                merged.last = merged.last.max(next.last);
            }
            overlaps
        });
        Some(self.add_list("inet_service", format_ports(&ranges)?))
    }

    /// Returns the operand that matches `list`, an anonymous set. One with a single element costs nothing.
    pub(super) fn add_list(&mut self, key_type: &'static str, list: String) -> String {
        if !list.contains(',') {
            return list;
        }
        // A saved firewall that is loaded without a flush adds its elements to a set of the same name.
        let hash = hash_with_label(b"set", list.as_bytes());
        let name = format!("{key_type}_{:x}", u64::from_be_bytes(hash.as_chunks().0[0]));
        format!("@{}", self.0.entry((key_type, list)).or_insert(name))
    }

    /// The commands that empty each set.
    pub(super) fn build_flushes(&self) -> String {
        self.0
            .iter()
            .map(|((key_type, _), name)| build_set_flush(ACCESS_TABLE, name, key_type))
            .collect()
    }

    /// The lines of the table's block that give each set its elements.
    pub(super) fn build_definitions(&self) -> String {
        self.0
            .iter()
            .map(|((key_type, list), name)| build_interval_set(name, key_type, Some(list)) + "\n")
            .collect()
    }
}

/// The commands that delete the kernel's sets which `transaction` does not fill. A flush keeps them.
pub(in crate::intercept) fn build_set_deletions(transaction: &str) -> String {
    if transaction == DELETE_ACCESS_TABLE {
        return String::new();
    }
    let prefix = format!("flush set {ACCESS_TABLE} ");
    let used = BTreeSet::from_iter(transaction.lines().filter_map(|it| it.strip_prefix(&prefix)));
    // Unused sets match nothing, so an error does no harm.
    let names = NftablesSocket::open().and_then(|socket| socket.list_sets(ACCESS_TABLE, 0));
    let unused = names.into_iter().flatten().filter(|name| !used.contains(name.as_str()));
    unused.map(|name| format!("delete set {ACCESS_TABLE} {name}\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_ports_share_one_set_without_overlaps() {
        let mut sets = NamedSets::default();
        let mut add_ports = |ranges: &[(u16, u16)]| {
            sets.add_ports(&Vec::from_iter(
                ranges.iter().map(|&(first, last)| PortRange { first, last }),
            ))
        };
        assert_eq!(add_ports(&[(80, 90), (85, 99)]).unwrap(), "{ 80-99 }");
        assert_eq!(
            add_ports(&[(443, 443), (80, 90), (85, 86)]),
            add_ports(&[(80, 90), (443, 443)])
        );
        let definitions = sets.build_definitions();
        assert_eq!(definitions.lines().count(), 1);
        assert!(definitions.ends_with(" { 80-90, 443 }; }\n"), "{definitions}");
    }
}
