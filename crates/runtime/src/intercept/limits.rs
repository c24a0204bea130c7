//! Keeps one device from filling a kernel table that all flows need (`journal/kernel-tables.md`).
//!
//! These nftables tables limit how fast a source address, and all sources on one interface, create
//! entries. Neighbor entries expire within seconds, so that bounds their number. Tracked
//! connections can last for days, so [`conntrack_shares`](super::conntrack_shares) bounds those.

use nestgate_wire::Role;

use super::kernel_tables::{read_conntrack_usage, read_neighbor_usages};
use super::prefixes::RulePlan;
use super::ruleset::{FAMILIES, Family, build_chain, format_names};
use super::transaction::run_transaction;
use super::{RuleInputs, is_table_absent};
use crate::netlink::nftables::TableName;

/// Release 0.2.1 would take the removal of a table whose name begins with `nestgate` for damage.
pub(super) const LIMIT_TABLES: [TableName<'_>; 2] =
    [TableName("inet", "limits_nestgate"), TableName("arp", "limits_nestgate")];
/// The most elements of each set that packets fill. Past it, only the interface's limit applies.
const MAX_SET_LENGTH: u64 = 65_536;
/// A larger neighbor table raises the limits no further, so that the next hops fit their set.
const MAX_NEIGHBOR_CAPACITY: u64 = MAX_SET_LENGTH / 4;

/// The kernel can reclaim a neighbor entry after this time.
const SHORT_TIMEOUT: &str = "5s";

/// The sizes of the kernel's tables.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Capacities {
    /// `None` while nothing tracks connections, which the rules for this table would turn on.
    conntrack: Option<u64>,
    neighbors: Option<u64>,
}

/// A token bucket for the entries of one source.
#[derive(Clone, Copy)]
struct Rate {
    per_second: u64,
    burst: u64,
}

impl Capacities {
    /// Reads the sizes again, and returns whether they have changed.
    pub(super) fn update(&mut self) -> bool {
        let conntrack =
            read_conntrack_usage().filter(|it| it.count > 0 || self.conntrack.is_some());
        let neighbors = read_neighbor_usages().iter().flatten().map(|it| it.capacity).min();
        let current = Self { conntrack: conntrack.map(|it| it.capacity), neighbors };
        std::mem::replace(self, current) != current
    }

    /// One transaction for each of [`LIMIT_TABLES`] that the gateway needs.
    pub(super) fn build_transactions(self, inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
        let mut items = [self.conntrack.map(build_conntrack_items).unwrap_or_default(), Vec::new()];
        if let Some(capacity) = self.neighbors.map(|it| it.min(MAX_NEIGHBOR_CAPACITY)) {
            let rate = Rate { per_second: capacity / 64, burst: capacity / 4 };
            items[0].extend(build_next_hop_items(rate));
            if let Some(lans) = format_names(&plan.lan_names).filter(|_| inputs.role == Role::Shop)
            {
                let requests = [
                    ("icmpv6 type nd-neighbor-solicit", "ip6 saddr", "ipv6_addr"),
                    ("arp operation request", "arp saddr ip", "ipv4_addr"),
                ];
                for (items, (request, sender, key_type)) in items.iter_mut().zip(requests) {
                    let condition = format!("iifname {lans} {request}");
                    items.extend(build_request_items(&condition, sender, key_type, rate));
                }
            }
        }
        let tables = LIMIT_TABLES.into_iter().zip(items).filter(|(_, items)| !items.is_empty());
        let build_table = |(table, items): (_, Vec<String>)| {
            format!("{}table {table} {{\n{}\n}}\n", build_deletion(table), items.join("\n"))
        };
        tables.map(build_table).collect()
    }
}

pub(super) fn remove_tables() -> anyhow::Result<()> {
    for table in LIMIT_TABLES {
        if !is_table_absent(table)? {
            run_transaction(&build_deletion(table))?;
        }
    }
    Ok(())
}

/// Refuses a packet that would create a conntrack entry, if its source is in the set `refused` or
/// could fill the table between two checks of the shares.
fn build_conntrack_items(capacity: u64) -> Vec<String> {
    let (mut items, mut rules) = (Vec::new(), Vec::new());
    for Family { header, address_type, .. } in &FAMILIES {
        items.push(format!(
            "set refused_{header} {{ type {address_type}; flags interval, timeout; }}"
        ));
        rules.push(format!("{header} saddr @refused_{header} goto refusal"));
    }
    let rate = Rate { per_second: capacity / 8, burst: capacity / 8 };
    rules.extend(rate.build_source_rules("openers", "goto refusal", &mut items));
    // A refusal quotes its packet, so it must not leave on another interface.
    let refusal = [
        "fib saddr . iif oif missing drop",
        "tcp flags & (syn | ack) == syn reject with tcp reset",
        "meta l4proto != tcp reject with icmpx host-unreachable",
        "drop",
    ];
    let selection = "ct state new ct status & confirmed == 0 goto opening".to_owned();
    items.extend([
        build_chain("refusal", None, &refusal.map(str::to_owned)),
        build_chain("opening", None, &rules),
        build_chain(
            "prerouting",
            Some("filter hook prerouting priority mangle - 10"),
            &[selection],
        ),
    ]);
    items
}

/// Drops the packets of a source that makes the host resolve too many addresses, as a scan does. A
/// next hop that sends packets itself, or has had a proxied connection, stays known for longer.
fn build_next_hop_items(rate: Rate) -> Vec<String> {
    let (mut items, mut forward) = (Vec::new(), Vec::new());
    let (mut known, mut additions) = (Vec::new(), Vec::new());
    let mut proxied = vec!["tcp flags & (syn | ack) == syn goto resolution".to_owned()];
    for Family { header, address_type, .. } in &FAMILIES {
        let [recent, active] = ["recent", "active"].map(|it| format!("{it}_hops_{header}"));
        for (set, timeout) in [(&recent, SHORT_TIMEOUT), (&active, "60s")] {
            items.push(build_dynamic_set(set, address_type, timeout));
            forward.push(format!("{header} saddr @{set} update @{active} {{ {header} saddr }}"));
            known.push(format!("rt {header} nexthop @{set} accept"));
        }
        additions.push(format!("add @{recent} {{ rt {header} nexthop }}"));
        // A proxied connection's packets are not forwarded. Only a completed handshake leads to a FIN.
        proxied.push(format!("tcp flags & fin == fin update @{active} {{ rt {header} nexthop }}"));
    }
    let limits = rate.build_source_rules("resolvers", "drop", &mut items);
    forward.push("meta oiftype ether goto resolution".to_owned());
    // The gateway's proxied connections have the address of their opener.
    let output =
        "tcp flags & (syn | fin) != 0 fib saddr type != local meta oiftype ether goto proxied"
            .to_owned();
    items.extend([
        build_chain("resolution", None, &[known, limits, additions].concat()),
        build_chain("proxied", None, &proxied),
        build_chain("forward", Some("filter hook forward priority filter + 10"), &forward),
        build_chain("output", Some("filter hook output priority filter + 10"), &[output]),
    ]);
    items
}

/// Drops the address resolution requests of a device that sends them from too many addresses. The
/// kernel creates an entry for each `sender`.
fn build_request_items(condition: &str, sender: &str, key_type: &str, rate: Rate) -> [String; 4] {
    let rules = [
        format!("{sender} @senders accept"),
        rate.build_rule("requesters", "ether saddr", "drop"),
        format!("add @senders {{ {sender} }}"),
    ];
    let selection = [format!("{condition} goto request")];
    [
        build_dynamic_set("senders", key_type, SHORT_TIMEOUT),
        build_dynamic_set("requesters", "ether_addr", SHORT_TIMEOUT),
        build_chain("request", None, &rules),
        build_chain("input", Some("filter hook input priority filter + 10"), &selection),
    ]
}

impl Rate {
    /// The rules that apply `verdict` above this rate per source address, and above twice this rate
    /// per input interface, because a device can take many addresses. Adds their sets to `items`.
    fn build_source_rules(self, name: &str, verdict: &str, items: &mut Vec<String>) -> Vec<String> {
        let sources = FAMILIES.iter().map(|it| (it.header, it.address_type, self));
        let doubled = Self { per_second: 2 * self.per_second, burst: 2 * self.burst };
        let build_rule = |(suffix, key_type, rate): (&str, &str, Self)| {
            let set = format!("{name}_{suffix}");
            items.push(build_dynamic_set(&set, key_type, SHORT_TIMEOUT));
            let key =
                if suffix == "iif" { "iifname".to_owned() } else { format!("{suffix} saddr") };
            rate.build_rule(&set, &key, verdict)
        };
        sources.chain([("iif", "ifname", doubled)]).map(build_rule).collect()
    }

    fn build_rule(self, set: &str, key: &str, verdict: &str) -> String {
        let (rate, burst) = (self.per_second.max(1), self.burst.max(1));
        format!(
            "update @{set} {{ {key} limit rate over {rate}/second burst {burst} packets }} {verdict}"
        )
    }
}

/// A rule must not give an element another timeout: `nft` could not load its own listing.
fn build_dynamic_set(name: &str, key_type: &str, timeout: &str) -> String {
    format!(
        "set {name} {{ type {key_type}; flags dynamic, timeout; timeout {timeout}; size {MAX_SET_LENGTH}; }}"
    )
}

fn build_deletion(table: TableName<'_>) -> String {
    format!("table {table}\ndelete table {table}\n")
}
