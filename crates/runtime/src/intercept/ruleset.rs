//! The text of the nftables table.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::IpAddr;
use std::sync::LazyLock;

use ipnet::IpNet;
use nestgate_control::bypass::CONTROL_PRIORITY;
use nestgate_policy::{Opener, PortRange, Protocol, Rule, is_same_name};
use nestgate_wire::{Class, Role, Transport};

use super::prefixes::RulePlan;
use super::transaction::check_transaction;
use super::{
    BYPASS_MARK, BYPASS_MASK, PROXY_MARK, REPLY_MARK, RuleInputs, SYN_MARK, TRANSIT_MARK, TUN_MTU,
    TUN_NAME_PREFIX, VIDEO_RECORD_LENGTH, VOICE_RECORD_LENGTH,
};
use crate::config::ForwardConfig;
use crate::netlink::nftables::TableName;

pub(super) const MAIN_TABLE: TableName<'_> = TableName("inet", "nestgate");
pub(super) const SYN_TABLES: [TableName<'_>; 2] =
    [TableName("ip", "nestgate_syn"), TableName("ip6", "nestgate_syn")];
/// Whether the kernel refuses rules that write to a packet's header, as recent ones do in a user
/// namespace.
pub(super) static IS_HEADER_READ_ONLY: LazyLock<bool> = LazyLock::new(|| {
    let result =
        check_transaction("table ip6 nestgate_probe { chain probe { ip6 hoplimit set 1; }; }");
    result.is_err_and(|error| error.to_string().contains("Operation not permitted"))
});
/// Deletes the tables if they exist. What follows in a file is applied in the same transaction.
pub(super) const DELETE_TABLE: &str = "table inet nestgate\ndelete table inet nestgate
table ip nestgate_syn\ndelete table ip nestgate_syn
table ip6 nestgate_syn\ndelete table ip6 nestgate_syn\n";
/// The most datagram flows in each of the sets `replies`, `realtime` and `video`.
const MAX_REPLY_FLOWS: usize = 262_144;
/// Matches the packets for an unreachable route, whose own errors have a rate limit that no
/// namespace can change.
const NO_ROUTE: &str = "fib daddr oif missing";
/// The priority of the packets that [`build_host_output`] labels. Queueing disciplines treat it like 0.
const HOST_PRIORITY: &str = "6e68:0";
/// Matches what a socket on a wildcard address receives, and no intercepted packet.
const FOR_HOST: &str = "fib daddr type { local, broadcast, multicast, anycast }";
const REJECT: &str = "reject with icmpx host-unreachable";
/// What the host needs to keep an uplink whose subnet lies within an intercepted prefix.
const LINK_MAINTENANCE: [&str; 2] = [
    "icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept",
    "udp sport 68 udp dport 67 accept",
];

/// The nftables names of an address family.
pub(super) struct Family {
    pub(super) header: &'static str,
    pub(super) address_type: &'static str,
    loopback: &'static str,
    pub(super) is_ipv6: bool,
}

pub(super) const FAMILIES: [Family; 2] = [
    Family { header: "ip", address_type: "ipv4_addr", loopback: "127.0.0.1", is_ipv6: false },
    Family { header: "ip6", address_type: "ipv6_addr", loopback: "[::1]", is_ipv6: true },
];

/// The table of a running gateway.
pub(super) fn build_table(inputs: &RuleInputs, plan: &RulePlan) -> String {
    let mut items = build_guard(inputs, plan, &[]);
    let shops = inputs.roster.iter().flat_map(|roster| roster.iter());
    let shop_prefixes: Vec<_> = shops.flat_map(|shop| shop.prefixes.clone()).collect();
    for family @ Family { header, address_type, .. } in &FAMILIES {
        let key = format!("{address_type} . inet_service");
        items.extend([("replies", "5m"), ("realtime", "2m"), ("video", "2m")].map(|(name, timeout)| {
            format!(
                "set {name}_{header} {{ type {key} . {key}; flags dynamic, timeout; timeout {timeout}; size {MAX_REPLY_FLOWS}; }}"
            )
        }));
        items.push(family.build_set("shops", &shop_prefixes));
        for (index, list) in plan.prefixes.iter().enumerate().skip(1) {
            items.push(family.build_set(&format!("worker{index}"), list));
        }
    }
    let output = [
        build_output_shortcuts(inputs),
        build_for_families(|header| {
            format!("meta mark {REPLY_MARK} {}", format_reply_update(header))
        }),
        vec![format!("meta mark {TRANSIT_MARK} accept")],
        build_connector_output(inputs),
        LINK_MAINTENANCE.map(str::to_owned).into(),
        build_for_stray_packets(inputs, plan, "meta mark set 0"),
        vec![format!("meta mark & {BYPASS_MASK} == {BYPASS_MARK} accept")],
        build_host_output(inputs),
        build_for_tunnel_prefixes("fib daddr type != local jump classify"),
    ];
    items.extend([
        build_containment_chain(inputs, plan),
        build_flow_set_chain("realtime"),
        build_flow_set_chain("video"),
        build_chain("classify", None, &build_classification(inputs)),
        build_chain("proxy", None, &build_proxy_rules(inputs)),
        build_chain("intercept", None, &build_interception(inputs, plan)),
        build_chain(
            "prerouting",
            Some("filter hook prerouting priority mangle"),
            &[build_input_shortcuts(inputs), build_for_tunnel_prefixes("goto intercept")].concat(),
        ),
        build_chain("output", Some("route hook output priority mangle + 1"), &output.concat()),
        build_chain(
            "forwards",
            Some("filter hook input priority filter"),
            &build_forward_check(inputs, plan),
        ),
        build_chain(
            "clamp",
            Some("filter hook forward priority mangle"),
            &build_mss_clamp(&inputs.config.routed_tcp_ports),
        ),
    ]);
    let admission = super::input_barrier::build_admission_rules(inputs);
    let hook = Some("filter hook prerouting priority dstnat + 10");
    items.extend((!admission.is_empty()).then(|| build_chain("admission", hook, &admission)));
    if !inputs.config.preserve_source {
        let rule =
            format!("iifname \"{TUN_NAME_PREFIX}*\" oifname != \"{TUN_NAME_PREFIX}*\" masquerade");
        items.push(build_chain(
            "translation",
            Some("nat hook postrouting priority srcnat - 1"),
            &[rule],
        ));
    }
    items.extend(super::firewall::build_counters());
    wrap_table(&items) + &FAMILIES.each_ref().map(|it| build_syn_table(it, plan)).concat()
}

/// The transaction that turns `previous` into `next`, both results of [`build_table`].
///
/// If they have the same chains and sets, it keeps those. A packet can miss both the old and the
/// new hook of a table that is replaced, and the sets of replies would be emptied.
pub(super) fn build_update(previous: &str, next: &str) -> String {
    fn list_declarations(text: &str) -> Vec<&str> {
        let is_declaration = |line: &&str| {
            ["table ", "chain ", "set "].iter().any(|keyword| line.starts_with(keyword))
        };
        text.lines()
            .filter(is_declaration)
            .filter_map(|line| line.split(" elements").next())
            .map(|line| line.trim_end_matches([' ', '}']))
            .collect()
    }
    let declarations = list_declarations(next);
    let (replacement, deletions) = omit_empty_base_chains(next);
    let definitions = replacement.strip_prefix(DELETE_TABLE);
    let Some(definitions) = definitions.filter(|_| declarations == list_declarations(previous))
    else {
        return replacement;
    };
    let build_flush = |line: &str| match line.split(' ').collect::<Vec<_>>()[..] {
        ["table", family, name] => Some(format!("flush table {family} {name}\n")),
        ["set", name, "{", "type", key_type, "flags", "interval;"] => {
            Some(build_set_flush(MAIN_TABLE, name, key_type.trim_end_matches(';')))
        }
        _ => None,
    };
    declarations.into_iter().filter_map(build_flush).collect::<String>() + &deletions + definitions
}

/// Returns `tables` without the base chains that have no rules, and the commands that delete those.
/// Each would cost every packet of its hook as much as ten rules.
fn omit_empty_base_chains(tables: &str) -> (String, String) {
    let (mut kept, mut deletions, mut table) = (String::new(), String::new(), "");
    let mut lines = tables.lines().peekable();
    while let Some(line) = lines.next() {
        table = line.strip_prefix("table ").and_then(|it| it.strip_suffix(" {")).unwrap_or(table);
        let base_chain = line.strip_prefix("chain ").and_then(|it| it.split_once(" { type "));
        if let Some((name, _)) = base_chain
            && lines.next_if_eq(&"").is_some()
        {
            lines.next();
            deletions += &format!("add chain {table} {name}\ndelete chain {table} {name}\n");
        } else {
            kept.extend([line, "\n"]);
        }
    }
    (kept, deletions)
}

/// Moves packets with [`SYN_MARK`] to the TUN device of their destination. Forwarding cannot do so:
/// it drops a packet that matches a local socket, even one in `TIME_WAIT`. `inet` has no `dup`.
///
/// With `bridge-nf-call-iptables=1`, prerouting runs inside a bridge, and the IP layer then discards
/// the socket that TPROXY has selected. Such a datagram passes prerouting again on the loopback
/// device. In the input hook, the kernel has already dropped frames for other hosts and martians.
fn build_syn_table(Family { header, loopback, is_ipv6, .. }: &Family, plan: &RulePlan) -> String {
    let rule = format!("meta mark {SYN_MARK} dup to {header} daddr drop");
    let prerouting =
        build_chain("prerouting", Some("filter hook prerouting priority mangle + 1"), &[rule]);
    let datagram = format!("meta mark {PROXY_MARK} meta l4proto udp iif != \"lo\"");
    let loopback = loopback.trim_matches(['[', ']']);
    // `dup` lowers the hop limit, but not the sum that the kernel has stored for the whole packet. UDP
    // would then find a wrong checksum. In IPv4, the header's own checksum keeps that sum.
    let increments = (0..=u8::MAX).map(|limit| format!("{limit} : {}", limit.wrapping_add(1)));
    let increment = (*is_ipv6 && !*IS_HEADER_READ_ONLY).then(|| {
        format!(
            "ip6 hoplimit set ip6 hoplimit map {{ {} }} ",
            Vec::from_iter(increments).join(", ")
        )
    });
    let increment = increment.unwrap_or_default();
    let rules = [
        format!("{datagram} socket transparent 1 accept"),
        format!("{datagram} {increment}dup to {loopback} device \"lo\" drop"),
    ];
    let rules = if plan.has_bridge { &rules[..] } else { &[] };
    let input = build_chain("input", Some("filter hook input priority mangle"), rules);
    format!("table {header} nestgate_syn {{\n{prerouting}\n{input}\n}}\n")
}

/// Fits the segments of routed TCP into the tunnel. Proxied TCP keeps the MSS of its LAN.
fn build_mss_clamp(routed_ports: &[PortRange]) -> Vec<String> {
    let Some(ports) = format_ports(routed_ports) else { return Vec::new() };
    let clamp = "tcp flags & syn == syn tcp option maxseg size set rt mtu";
    let build_rules = |key| {
        ["sport", "dport"]
            .map(|field| format!("{key} \"{TUN_NAME_PREFIX}*\" tcp {field} {ports} {clamp}"))
    };
    ["iifname", "oifname"].map(build_rules).concat()
}

fn has_pool(inputs: &RuleInputs) -> bool {
    inputs.role == Role::Connector
        && inputs.policy.as_ref().is_some_and(|policy| policy.connectors().len() > 1)
}

/// Labels the TCP packets of the host's own applications, whose connections another connector may
/// carry. They then differ from those that a worker injects, which have the same mark.
fn build_host_output(inputs: &RuleInputs) -> Vec<String> {
    if !has_pool(inputs) {
        return Vec::new();
    }
    let label = format!(
        "tcp flags & (syn | ack) != syn meta mark != {PROXY_MARK} fib daddr type != local meta priority set {HOST_PRIORITY}"
    );
    // `dup` passes the output hook on its way to a TUN device.
    [vec![format!("meta mark {SYN_MARK} accept")], build_for_tunnel_prefixes(&label)].concat()
}

/// Decides on the packets of a connector's established flows with the first rules of the output
/// chain. The later rules would do the same (`journal/nftables-cost.md`).
fn build_output_shortcuts(inputs: &RuleInputs) -> Vec<String> {
    if inputs.role != Role::Connector {
        return Vec::new();
    }
    let routed_ports = format_ports(&inputs.config.routed_tcp_ports);
    let is_proxied = routed_ports.map(|it| format!("tcp sport != {it} tcp dport != {it}"));
    let label = has_pool(inputs).then(|| format!("meta priority set {HOST_PRIORITY}"));
    // The route of an unmarked packet leads to a TUN device only for an intercepted address.
    let from_host = format!(
        "meta mark 0 oifname \"{TUN_NAME_PREFIX}*\" tcp flags & syn == 0 {} {} meta mark set {PROXY_MARK} accept",
        is_proxied.unwrap_or_default(),
        label.unwrap_or_default(),
    );
    let build_rules = |Family { header, .. }: &Family| {
        let (to_other, update) =
            (format!("{header} daddr != @shops_{header}"), format_reply_update(header));
        [
            format!("meta mark {REPLY_MARK} meta l4proto udp {to_other} {update} accept"),
            format!("meta mark {BYPASS_MARK} tcp flags & syn == 0 {to_other} accept"),
            format!("meta mark {BYPASS_MARK} meta l4proto udp {to_other} accept"),
        ]
    };
    [from_host].into_iter().chain(FAMILIES.iter().flat_map(build_rules)).collect()
}

/// The same in prerouting, for the packets between a connector and the applications on its host.
fn build_input_shortcuts(inputs: &RuleInputs) -> Vec<String> {
    let rules = [
        format!("meta mark & {BYPASS_MASK} == {BYPASS_MARK} iif \"lo\" accept"),
        format!(
            "meta mark {PROXY_MARK} iif \"lo\" tcp flags & syn == 0 socket transparent 1 accept"
        ),
    ];
    rules.into_iter().filter(|_| inputs.role == Role::Connector).collect()
}

fn format_reply_update(header: &str) -> String {
    format!(
        "update @replies_{header} {{ {header} daddr . udp dport . {header} saddr . udp sport }}"
    )
}

/// The rules for the packets that a connector's own sockets send from or to a shop's address.
fn build_connector_output(inputs: &RuleInputs) -> Vec<String> {
    let has_pool = has_pool(inputs);
    let build_rules = |family @ Family { header, .. }: &Family| {
        let (from_shop, to_shop) =
            (format!("{header} saddr @shops_{header}"), format!("{header} daddr @shops_{header}"));
        let max_segment_size = TUN_MTU - if family.is_ipv6 { 60 } else { 40 };
        let crosses_tun = if has_pool { from_shop } else { format!("{from_shop} {to_shop}") };
        [
            // The answers can arrive through a TUN device, of this or of another connector.
            format!(
                "tcp flags & syn == syn {crosses_tun} tcp option maxseg size set {max_segment_size}"
            ),
            // Between two shops, these packets go back into the tunnel.
            format!(
                "meta mark {BYPASS_MARK} meta l4proto != udp {to_shop} fib daddr type != local meta mark set {TRANSIT_MARK} accept"
            ),
        ]
    };
    FAMILIES.iter().filter(|_| inputs.role == Role::Connector).flat_map(build_rules).collect()
}

/// Applies `statement` to exempt packets for the far side of the tunnel, except those of the control
/// channel. They are refusals for a client from there, or the kernel's answers to an exempt packet,
/// which inherit its mark with `fwmark_reflect` or `tcp_fwmark_accept`.
fn build_for_stray_packets(inputs: &RuleInputs, plan: &RulePlan, statement: &str) -> Vec<String> {
    let (set, condition) = match (inputs.role, format_names(&plan.uplink_names)) {
        (Role::Shop, Some(uplinks)) => ("tunnel", format!("oifname {uplinks}")),
        (Role::Shop, None) => return Vec::new(),
        _ => ("shops", "fib daddr type != local".to_owned()),
    };
    let priority = format_control_priority();
    build_for_families(|header| {
        format!(
            "meta mark & {BYPASS_MASK} == {BYPASS_MARK} meta priority != {priority} {header} daddr @{set}_{header} {condition} {statement}"
        )
    })
}

fn format_control_priority() -> String {
    format!("{:x}:{:x}", CONTROL_PRIORITY >> 16, CONTROL_PRIORITY & 0xffff)
}

/// Keeps packets for a shop's local addresses off its uplinks, whatever routes those have.
fn build_containment(plan: &RulePlan) -> Vec<String> {
    let build_rule = |family @ Family { header, .. }: &Family| {
        let prefixes = family.format_prefixes(&plan.local_prefixes)?;
        let uplinks = format_names(&plan.uplink_names)?;
        Some(format!("{header} daddr {prefixes} oifname {uplinks} {REJECT}"))
    };
    FAMILIES.iter().filter_map(build_rule).collect()
}

/// Until a version is confirmed, keeps the host's own applications off the uplinks if they have a LAN
/// address, as those that use the tunnel must, or send to a private one that may be a service's. DNS,
/// DHCP, NTP and accepted connections pass.
fn build_host_block(inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
    let uplinks = format_names(&plan.uplink_names).filter(|_| inputs.needs_forwarding_block());
    let match_destination = |family @ Family { header, .. }: &Family| {
        Some(format!("{header} daddr {}", family.format_prefixes(&plan.unclassified_prefixes)?))
    };
    let mut addresses = vec!["fib saddr . oif type != local".to_owned()];
    addresses.extend(FAMILIES.iter().filter_map(match_destination));
    let build_rules = |(uplinks, addresses)| {
        ["tcp flags & (syn | ack) == syn tcp dport != { 53, 853 }", "udp dport != { 53, 67, 123, 547 }"].map(|packets| {
            format!("oifname {uplinks} meta mark & {BYPASS_MASK} != {BYPASS_MARK} {packets} {addresses} {REJECT}")
        })
    };
    addresses.iter().filter_map(|it| uplinks.as_ref().zip(Some(it))).flat_map(build_rules).collect()
}

/// Drops tunnel traffic whose source a shop does not route to its input interface. A refusal would
/// quote the payload on another link.
fn build_source_check(inputs: &RuleInputs) -> Vec<String> {
    let build_rule = |family @ Family { header, .. }: &Family| {
        let own = family.format_prefixes(&inputs.shop_addresses.own_prefixes);
        let is_foreign = own.map(|own| format!("{header} saddr != {own}")).unwrap_or_default();
        format!(
            "{header} daddr @tunnel_{header} {is_foreign} fib daddr type != local fib saddr . iif oif missing drop"
        )
    };
    FAMILIES.iter().filter(|_| inputs.role == Role::Shop).map(build_rule).collect()
}

/// Also drops what comes from an uplink with the address of a service or a shop, because the
/// uplinks' reverse-path filter is loose.
fn build_containment_chain(inputs: &RuleInputs, plan: &RulePlan) -> String {
    let mut rules = build_containment(plan);
    for uplinks in format_names(&plan.uplink_names).iter() {
        for family @ Family { header, .. } in &FAMILIES {
            let own = family.format_prefixes(&inputs.shop_addresses.own_prefixes);
            let sources = own.into_iter().chain([format!("@tunnel_{header}")]);
            rules.extend(sources.map(|it| format!("iifname {uplinks} {header} saddr {it} drop")));
        }
    }
    build_chain("containment", Some("filter hook forward priority filter"), &rules)
}

/// The table of a stopped gateway, which only rejects tunnel traffic.
pub(super) fn build_guard_table(inputs: &RuleInputs, plan: &RulePlan) -> String {
    // No process follows a stopped shop's routes, and a service's prefix can cover its LAN.
    let lans = if inputs.role == Role::Shop { &inputs.config.interfaces[..] } else { &[] };
    let mut items = build_guard(inputs, plan, lans);
    items.push(build_containment_chain(inputs, plan));
    // No packet passes this chain. Its expression makes the kernel reassemble fragments, without
    // which `reject` finds the UDP checksum wrong and sends no error.
    items.push(build_chain("reassembly", None, &["meta l4proto udp tproxy to :9".to_owned()]));
    let refusal = format!("fib daddr type != local {NO_ROUTE} {REJECT}");
    let rules = [build_source_check(inputs), build_for_tunnel_prefixes(&refusal)].concat();
    items.push(build_chain("refusal", Some("filter hook prerouting priority filter"), &rules));
    wrap_table(&items)
}

fn build_guard(inputs: &RuleInputs, plan: &RulePlan, lan_interfaces: &[String]) -> Vec<String> {
    let all_prefixes = plan.prefixes.concat();
    let mut items = Vec::from(FAMILIES.map(|family| family.build_set("tunnel", &all_prefixes)));
    let mut guard =
        Vec::from_iter(lan_interfaces.iter().map(|name| format!("oifname {name:?} accept")));
    guard.extend([
        format!("meta mark & {BYPASS_MASK} == {BYPASS_MARK} accept"),
        // In the output hook, `oifname` is that of the route before the mark was set.
        format!("meta mark {{ {PROXY_MARK}, {TRANSIT_MARK} }} accept"),
        format!("oifname \"{TUN_NAME_PREFIX}*\" accept"),
        "fib daddr type local accept".to_owned(),
        REJECT.to_owned(),
    ]);
    items.push(build_chain("guard", None, &guard));
    for hook in ["forward", "output"] {
        let kind = format!("filter hook {hook} priority filter");
        let mut rules = Vec::new();
        if hook == "output" {
            rules.push(if inputs.role == Role::Shop {
                let priority = format_control_priority();
                format!(
                    "meta mark & {BYPASS_MASK} == {BYPASS_MARK} meta priority {priority} accept"
                )
            } else {
                // A shortcut: the chain `guard` accepts these marks too.
                format!("meta mark {BYPASS_MARK}-{PROXY_MARK} accept")
            });
            rules.extend(LINK_MAINTENANCE.map(str::to_owned));
            // A destination translation comes after the chain that removes their mark.
            if inputs.role == Role::Shop {
                rules.extend(build_for_stray_packets(inputs, plan, REJECT));
            }
            rules.extend([build_containment(plan), build_host_block(inputs, plan)].concat());
        }
        rules.extend(build_for_tunnel_prefixes("goto guard"));
        items.push(build_chain(&format!("guard_{hook}"), Some(&kind), &rules));
    }
    // Another program may have removed the routing rule that keeps these packets on the host.
    let backstop = [
        format!("meta mark {PROXY_MARK} oifname != \"lo\" drop"),
        format!("meta mark {TRANSIT_MARK} oifname != \"{TUN_NAME_PREFIX}*\" drop"),
    ];
    items.push(build_tracking_chain(inputs, plan));
    items.push(build_chain("backstop", Some("filter hook postrouting priority filter"), &backstop));
    items
}

/// Turns connection tracking on where an access rule could ever apply between a shop's LANs. If it
/// began with that rule, the next sender in each open flow would count as its opener. No packet
/// passes the chain.
fn build_tracking_chain(inputs: &RuleInputs, plan: &RulePlan) -> String {
    let is_needed = inputs.has_several_lans(plan);
    build_chain("tracking", None, is_needed.then(|| "ct state new".to_owned()).as_slice())
}

/// Drops packets from an uplink, or from an interface outside `interfaces`.
fn build_interface_check(inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
    let uplinks = plan.untrusted_names.iter();
    let mut rules = Vec::from_iter(uplinks.map(|name| format!("iifname {name:?} drop")));
    if !inputs.config.interfaces.is_empty() {
        let others = inputs.config.interfaces.iter().map(|name| format!(" iifname != {name:?}"));
        // A connector writes its refusals between two shops to a TUN device.
        let devices = format!(" iifname != \"{TUN_NAME_PREFIX}*\"");
        let others = others.chain((inputs.role == Role::Connector).then_some(devices));
        rules.push(format!("iifname != \"lo\"{} drop", others.collect::<String>()));
    }
    rules
}

/// Applies that check to the forwards: Linux accepts a packet for a local address on any interface.
fn build_forward_check(inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
    let checks = build_interface_check(inputs, plan);
    let build_rules = |ForwardConfig { transport, listen, .. }: &ForwardConfig| {
        let address = match listen.ip().to_canonical() {
            IpAddr::V4(ip) if ip.is_unspecified() => "meta nfproto ipv4".to_owned(),
            IpAddr::V6(ip) if ip.is_unspecified() => String::new(),
            IpAddr::V4(ip) => format!("ip daddr {ip}"),
            IpAddr::V6(ip) => format!("ip6 daddr {ip}"),
        };
        let protocol = if *transport == Transport::Tcp { "tcp" } else { "udp" };
        let condition = format!("{address} {protocol} dport {} {FOR_HOST}", listen.port());
        checks.iter().map(move |check| format!("{condition} {check}"))
    };
    let rules = Vec::from_iter(inputs.forwards.iter().flat_map(build_rules));
    let from_tunnel = (!rules.is_empty()).then(|| format!("iifname \"{TUN_NAME_PREFIX}*\" accept"));
    from_tunnel.into_iter().chain(rules).collect()
}

/// Drops packets from other interfaces, and delivers those of the gateway's TCP connections.
fn build_interception(inputs: &RuleInputs, plan: &RulePlan) -> Vec<String> {
    let mut rules = vec!["fib daddr type local accept".to_owned()];
    rules.extend(build_interface_check(inputs, plan));
    rules.extend(build_source_check(inputs));
    if has_pool(inputs) {
        let from_host = format!("meta mark {PROXY_MARK} meta priority {HOST_PRIORITY}");
        rules.push(format!("{from_host} socket transparent 1 goto proxy"));
        rules.push(format!("{from_host} meta mark set {SYN_MARK} accept"));
    }
    // Other TCP goes to a TUN device: it is routed, or another connector may have its connection.
    let unmarked_tcp = format!("tcp flags & (syn | ack) != syn meta mark != {PROXY_MARK}");
    rules.extend([
            format!("{unmarked_tcp} tcp flags & syn == 0 socket transparent 1 meta mark set {PROXY_MARK} accept"),
            format!("{unmarked_tcp} socket transparent 1 goto proxy"),
            format!("{unmarked_tcp} accept"),
        "goto proxy".to_owned(),
    ]);
    rules
}

/// Hands marked packets to their worker's TPROXY socket, and lets the others reach a TUN device.
fn build_proxy_rules(inputs: &RuleInputs) -> Vec<String> {
    let mut rules = vec![
        "jump classify".to_owned(),
        // The TUN device has vanished in a crash.
        format!("meta mark != {PROXY_MARK} meta l4proto != tcp {NO_ROUTE} {REJECT}"),
        format!("meta mark != {PROXY_MARK} accept"),
    ];
    // An injected ICMP error belongs to one of the gateway's TCP sockets.
    rules.push("meta l4proto { icmp, icmpv6 } accept".to_owned());
    for (index, worker) in inputs.workers.iter().enumerate().rev() {
        for (Family { header, loopback, .. }, ports) in FAMILIES.iter().zip(worker.ports) {
            let set = if index == 0 { "tunnel".to_owned() } else { format!("worker{index}") };
            let Some(ports) = ports else { continue };
            let is_video = format!("udp {} @video_{header}", format_flow_key(header));
            for (condition, port) in
                [("tcp", ports.tcp), (&is_video, ports.video), ("udp", ports.udp)]
            {
                rules.push(format!(
                    "{header} daddr @{set}_{header} meta l4proto {condition} tproxy {header} to {loopback}:{port} accept"
                ));
            }
        }
    }
    // No socket took the packet, so the gateway has crashed.
    rules.extend(["meta l4proto tcp reject with tcp reset".to_owned(), REJECT.to_owned()]);
    rules
}

/// Marks a datagram, and adds its flow to the set `name`, so that later datagrams follow whatever
/// their DSCP is. They then share one socket, which keeps their order and their arrival times.
fn build_flow_set_chain(name: &str) -> String {
    let mut rules = build_for_families(|header| {
        format!("update @{name}_{header} {{ {} }}", format_flow_key(header))
    });
    rules.push(format!("udp length {VOICE_RECORD_LENGTH}-{VIDEO_RECORD_LENGTH} drop"));
    rules.push(format!("meta mark set {PROXY_MARK}"));
    build_chain(name, None, &rules)
}

fn format_flow_key(header: &str) -> String {
    format!("{header} saddr . udp sport . {header} daddr . udp dport")
}

/// Marks the packets that are proxied: TCP, and the UDP that the policy calls real-time.
fn build_classification(inputs: &RuleInputs) -> Vec<String> {
    let proxy = format!("meta mark set {PROXY_MARK} return");
    let mut rules = Vec::new();
    if let Some(ports) = format_ports(&inputs.config.routed_tcp_ports) {
        rules.extend(["sport", "dport"].map(|field| format!("tcp {field} {ports} return")));
    }
    // A worker reads these from its TUN device, and injects them again with `PROXY_MARK`.
    let divert = format!("meta mark != {PROXY_MARK} meta mark set {SYN_MARK} return");
    rules.push(format!("tcp flags & (syn | ack | rst) == syn {divert}"));
    rules.extend(build_for_families(|header| {
        format!("tcp flags & (syn | rst) == syn {header} dscp != 0 {divert}")
    }));
    rules.extend([format!("meta l4proto tcp {proxy}"), "meta l4proto != udp return".to_owned()]);
    let [voice_record, video_record] = [VOICE_RECORD_LENGTH, VIDEO_RECORD_LENGTH]
        .map(|length| format!("meta mark {PROXY_MARK} udp length {length}"));
    rules.extend(build_for_families(|header| {
        format!("{voice_record} delete @video_{header} {{ {} }}", format_flow_key(header))
    }));
    rules.extend([format!("{voice_record} goto realtime"), format!("{video_record} goto video")]);
    let is_group_known = inputs.role != Role::Shop || inputs.is_policy_in_force;
    let Some(policy) = inputs.policy.as_ref().filter(|_| is_group_known) else {
        rules.push(proxy);
        return rules;
    };
    for (set, verdict) in
        [("video", "goto video"), ("replies", &*proxy), ("realtime", "goto realtime")]
    {
        rules.extend(build_for_families(|header| {
            format!("{} @{set}_{header} {verdict}", format_flow_key(header))
        }));
    }
    let default_rule = Rule::new(policy.document().default_class);
    let candidate_default = policy.get_candidate().map(|it| Rule::new(it.document().default_class));
    // While a version is staged, a connector proxies what either text calls real-time. The worker
    // routes the datagrams that their shop's text does not.
    let candidate_rules = policy.get_candidate().into_iter().flat_map(|candidate| {
        let rules = candidate.document().rules.iter().chain(candidate.iter_reverse_rules());
        rules.chain(&candidate_default).filter(|rule| rule.is_realtime())
    });
    let stable_rules = policy.document().rules.iter().chain(policy.iter_reverse_rules());
    for rule in candidate_rules.chain(stable_rules).chain([&default_rule]) {
        let verdict = match (rule.is_realtime(), rule.dscp.is_empty()) {
            (true, _) if rule.class >= Class::Video => "goto video",
            (true, true) => &proxy,
            (true, false) => "goto realtime",
            (false, _) => "return",
        };
        let conditions = FAMILIES.iter().filter_map(|family| family.translate_rule(inputs, rule));
        rules.extend(conditions.map(|condition| format!("{condition} {verdict}")));
    }
    rules
}

impl Family {
    fn build_set(&self, name: &str, prefixes: &[IpNet]) -> String {
        let name = format!("{name}_{}", self.header);
        build_interval_set(&name, self.address_type, self.format_prefixes(prefixes).as_ref())
    }

    /// The condition under which `rule` matches a local application's UDP packet; `None` if never.
    fn translate_rule(&self, inputs: &RuleInputs, rule: &Rule) -> Option<String> {
        let header = self.header;
        let (opener, sources, destinations) = match inputs.role {
            Role::Shop => (Opener::Shop, &rule.shop_prefixes, &rule.prefixes),
            Role::Hub | Role::Connector => (Opener::Service, &rule.prefixes, &rule.shop_prefixes),
        };
        if rule.protocol.is_some_and(|protocol| protocol != Protocol::UDP)
            || rule.opened_by.is_some_and(|expected| expected != opener)
        {
            return None;
        }
        let mut terms = vec![format!("meta nfproto ipv{}", if self.is_ipv6 { 6 } else { 4 })];
        let is_listed = |group: &str| rule.groups.iter().any(|listed| is_same_name(listed, group));
        match &inputs.group {
            _ if rule.groups.is_empty() => {}
            Some(group) if is_listed(group) => {}
            _ => {
                let shops = inputs.roster.as_ref()?.iter().filter(|shop| is_listed(&shop.group));
                let prefixes: Vec<_> = shops.flat_map(|shop| shop.prefixes.clone()).collect();
                terms.push(format!("{header} daddr {}", self.format_prefixes(&prefixes)?));
            }
        }
        for (field, prefixes) in [("saddr", sources), ("daddr", destinations)] {
            if !prefixes.is_empty() {
                terms.push(format!("{header} {field} {}", self.format_prefixes(prefixes)?));
            }
        }
        terms.extend(format_ports(&rule.source_ports).map(|ports| format!("udp sport {ports}")));
        terms.extend(format_ports(&rule.ports).map(|ports| format!("udp dport {ports}")));
        terms.extend(format_list(&rule.dscp).map(|values| format!("{header} dscp {values}")));
        Some(terms.join(" "))
    }

    pub(super) fn format_prefixes(&self, prefixes: &[IpNet]) -> Option<String> {
        let mut prefixes = IpNet::aggregate(&prefixes.to_vec());
        prefixes.retain(|prefix| prefix.addr().is_ipv6() == self.is_ipv6);
        format_list(&prefixes)
    }
}

/// The line of a table's block that defines a set with the elements of the anonymous set `list`.
pub(super) fn build_interval_set(name: &str, key_type: &str, list: Option<&String>) -> String {
    let elements = list.map(|list| format!("elements = {list};")).unwrap_or_default();
    format!("set {name} {{ type {key_type}; flags interval; {elements} }}")
}

/// The commands that leave an empty interval set, whether it exists or not.
pub(super) fn build_set_flush(table: TableName<'_>, name: &str, key_type: &str) -> String {
    format!(
        "add set {table} {name} {{ type {key_type}; flags interval; }}\nflush set {table} {name}\n"
    )
}

pub(super) fn format_ports(ranges: &[PortRange]) -> Option<String> {
    let format_range = |PortRange { first, last }: &PortRange| {
        if first == last { first.to_string() } else { format!("{first}-{last}") }
    };
    format_list(&ranges.iter().map(format_range).collect::<Vec<_>>())
}

/// An anonymous set; `None` if `values` is empty, which nftables does not allow.
pub(super) fn format_list(values: &[impl Display]) -> Option<String> {
    let values: Vec<_> = values.iter().map(ToString::to_string).collect();
    (!values.is_empty()).then(|| format!("{{ {} }}", values.join(", ")))
}

/// An anonymous set of interface names; `None` if there are none.
pub(super) fn format_names(names: &BTreeSet<String>) -> Option<String> {
    format_list(&Vec::from_iter(names.iter().map(|name| format!("{name:?}"))))
}

fn build_for_families(build_rule: impl Fn(&str) -> String) -> Vec<String> {
    FAMILIES.iter().map(|family| build_rule(family.header)).collect()
}

fn build_for_tunnel_prefixes(statement: &str) -> Vec<String> {
    build_for_families(|header| format!("{header} daddr @tunnel_{header} {statement}"))
}

pub(super) fn build_chain(name: &str, kind: Option<&str>, rules: &[String]) -> String {
    let kind = kind.map(|kind| format!("type {kind};")).unwrap_or_default();
    format!("chain {name} {{ {kind}\n{}\n}}", rules.join("\n"))
}

fn wrap_table(items: &[String]) -> String {
    format!("{DELETE_TABLE}table inet nestgate {{\n{}\n}}\n", items.join("\n"))
}
