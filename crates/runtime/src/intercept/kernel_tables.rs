//! How full the kernel's tables are that all flows share.

use std::collections::BTreeSet;
use std::fs;
use std::net::IpAddr;

use super::conntrack_shares::list_refused_sources;
use super::routing::RoutingTables;
use crate::netlink::list_neighbor_tables;

/// A table is nearly full above this.
const WARNING_PERCENT: u64 = 80;

#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub(super) count: u64,
    pub(super) capacity: u64,
}

/// Names each table that is nearly full, and the sources that have exceeded their share.
pub(crate) fn find_table_fault() -> Option<String> {
    let conntrack = ("connection tracking", "net.netfilter.nf_conntrack_max".to_owned());
    let mut tables = vec![(conntrack, read_conntrack_usage())];
    let neighbors = read_neighbor_usages();
    for (family, usage) in ["ipv4", "ipv6"].into_iter().zip(neighbors) {
        tables.push((("neighbor", format!("net.{family}.neigh.default.gc_thresh3")), usage));
    }
    for (file, setting) in
        [("sockstat", "ipv4/ipfrag_high_thresh"), ("sockstat6", "ipv6/ip6frag_high_thresh")]
    {
        let table = ("fragment reassembly", format!("net.{}", setting.replace('/', ".")));
        tables.push((table, read_fragment_usage(file, setting)));
    }
    let describe_table = |((name, setting), usage): (_, Option<Usage>)| {
        let Usage { count, capacity } = usage?;
        (count * 100 > capacity * WARNING_PERCENT).then(|| {
            format!("the kernel's {name} table is over {WARNING_PERCENT}% full; raise {setting}, which is {capacity}")
        })
    };
    let describe_source = |source| {
        format!(
            "new flows of {source} are refused, because it has its share of the connection tracking table"
        )
    };
    let faults = tables.into_iter().filter_map(describe_table);
    let faults =
        Vec::from_iter(faults.chain(list_refused_sources().into_iter().map(describe_source)));
    (!faults.is_empty()).then(|| faults.join("; "))
}

/// Returns `None` if the kernel has no such table, or does not limit it.
pub(super) fn read_conntrack_usage() -> Option<Usage> {
    let [count, capacity] =
        ["count", "max"].map(|it| read_setting(&format!("netfilter/nf_conntrack_{it}")));
    Some(Usage { count: count?, capacity: capacity.filter(|it| *it > 0)? })
}

/// Indexed by `is_ipv6`. All network namespaces share these tables.
pub(super) fn read_neighbor_usages() -> [Option<Usage>; 2] {
    let tables = list_neighbor_tables().unwrap_or_default();
    tables.map(|table| {
        table.map(|(count, capacity)| Usage { count: count.into(), capacity: capacity.into() })
    })
}

pub(super) fn list_host_addresses() -> anyhow::Result<BTreeSet<IpAddr>> {
    let routes = RoutingTables::open()?.list_routes()?.into_iter();
    let local = routes.filter(|route| route.table == u32::from(libc::RT_TABLE_LOCAL));
    Ok(local.map(|route| route.prefix.addr()).collect())
}

/// In bytes.
fn read_fragment_usage(file: &str, setting: &str) -> Option<Usage> {
    let text = fs::read_to_string(format!("/proc/net/{file}")).ok()?;
    let count = text.lines().find(|line| line.starts_with("FRAG"))?.rsplit(' ').next()?;
    Some(Usage { count: count.parse().ok()?, capacity: read_setting(setting)? })
}

fn read_setting(name: &str) -> Option<u64> {
    fs::read_to_string(format!("/proc/sys/net/{name}")).ok()?.trim().parse().ok()
}
