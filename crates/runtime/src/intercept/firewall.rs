//! Detects that the host's firewall drops a shop's or a connector's application traffic.
//!
//! An `accept` in one nftables table does not override a `drop` in another, so the gateway cannot
//! repair that. Its table counts packets before and after all other chains of a hook. This works
//! for every kind of firewall, without interpreting its rules.

use std::io;

use nestgate_wire::PolicyVersion;
use serde_json::Value;

use super::access::{ACCESS_TABLE, STAGED_DENIAL_CHAIN, format_comment};
use super::{PROXY_MARK, TUN_NAME_PREFIX, run_tool};
use crate::netlink::{HEADER_LENGTH, build_attribute, exchange_message, find_attribute};
use crate::socket::create_netlink_socket;

/// The suffix and the priority of the two counting chains of a hook. The first follows the gateway's
/// own drops, and precedes the priority `filter`, which is 0.
const STAGES: [(&str, i32); 2] = [("offered", -140), ("passed", i32::MAX - 1)];
/// The attribute types of `linux/netfilter/nf_tables.h`.
const NFTA_OBJ_TABLE: u16 = 1;
const NFTA_OBJ_NAME: u16 = 2;
const NFTA_OBJ_TYPE: u16 = 3;
const NFTA_OBJ_DATA: u16 = 4;
const NFTA_COUNTER_PACKETS: u16 = 2;
const NFT_OBJECT_COUNTER: u32 = 1;

/// A netfilter hook that application traffic passes.
#[derive(Clone, Copy)]
enum Hook {
    Input,
    Forward,
}

impl Hook {
    const ALL: [Self; 2] = [Self::Input, Self::Forward];

    fn get_name(self) -> &'static str {
        match self {
            Self::Input => "input",
            Self::Forward => "forward",
        }
    }

    /// The conditions that match application traffic.
    fn list_conditions(self) -> Vec<String> {
        match self {
            Self::Input => vec![format!("meta mark {PROXY_MARK:#x}")],
            Self::Forward => {
                ["iifname", "oifname"].map(|key| format!("{key} \"{TUN_NAME_PREFIX}*\"")).into()
            }
        }
    }

    fn describe_remedy(self) -> String {
        let conditions = self.list_conditions();
        let rules: Vec<_> = conditions.iter().map(|it| format!("`{it} accept`")).collect();
        format!("each {} chain needs {}", self.get_name(), rules.join(" and "))
    }
}

/// The packets that match one condition at one hook.
struct CounterPair {
    hook: Hook,
    condition: String,
    /// The prefix of the names of the counters and their chains.
    name: String,
    /// The latest readings, in the order of [`STAGES`].
    counts: [u64; 2],
    /// Whether none passed in the latest interval that had any.
    is_blocked: bool,
}

/// Reads the counters periodically.
pub(crate) struct FirewallMonitor(Vec<CounterPair>);

impl FirewallMonitor {
    pub(crate) fn new() -> Self {
        let list_pairs = |hook: Hook| {
            hook.list_conditions().into_iter().enumerate().map(move |(index, condition)| {
                let name = format!("{}{index}", hook.get_name());
                CounterPair { hook, condition, name, counts: [0; 2], is_blocked: false }
            })
        };
        Self(Hook::ALL.into_iter().flat_map(list_pairs).collect())
    }

    /// Describes the hooks that drop all of the traffic.
    pub(crate) fn find_fault(&mut self) -> Option<String> {
        let mut faults = Vec::new();
        for pair in &mut self.0 {
            // The counters restart when the table is replaced.
            let counts = STAGES
                .map(|(stage, _)| read_counter(&format!("{}_{stage}", pair.name)).unwrap_or(0));
            let [has_offered, has_passed] =
                [0, 1].map(|stage| counts[stage] != pair.counts[stage] && counts[stage] > 0);
            let is_balanced = has_offered && counts[1] >= counts[0];
            pair.is_blocked = (pair.is_blocked || has_offered) && !has_passed && !is_balanced;
            pair.counts = counts;
            faults.extend(pair.is_blocked.then(|| pair.hook.describe_remedy()));
        }
        faults.dedup();
        let remedies = faults.join("; ");
        (!faults.is_empty())
            .then(|| format!("the host's firewall drops application traffic: {remedies}"))
    }
}

/// The counters and chains for the gateway's table.
pub(crate) fn build_counters() -> Vec<String> {
    let build_items = |CounterPair { hook, condition, name, .. }: CounterPair| {
        STAGES.map(|(stage, priority)| {
            format!(
                "counter {name}_{stage} {{}}\nchain {name}_{stage} {{ type filter hook {} priority \
                {priority}; {condition} counter name {name}_{stage}; }}",
                hook.get_name()
            )
        })
    };
    FirewallMonitor::new().0.into_iter().flat_map(build_items).collect()
}

/// Fails for an nftables chain whose policy is `drop`, unless its table names the gateway's traffic.
/// This needs no running gateway, but another rule may accept the traffic.
pub(crate) fn check_chain_policies() -> anyhow::Result<()> {
    let listing: Value =
        serde_json::from_str(&run_tool("nft", &["--json", "list", "chains"], "")?)?;
    let mut faults = Vec::new();
    for item in listing["nftables"].as_array().into_iter().flatten() {
        let [family, table, name, hook, policy] = ["family", "table", "name", "hook", "policy"]
            .map(|key| item["chain"][key].as_str().unwrap_or_default());
        let hook = Hook::ALL.into_iter().find(|it| it.get_name() == hook && policy == "drop");
        let Some(hook) = hook else { continue };
        let rules = run_tool("nft", &["list", "table", family, table], "")?;
        if !hook.list_conditions().iter().all(|condition| rules.contains(condition)) {
            faults.push(format!(
                "chain `{family} {table} {name}` has `policy drop`, and {}",
                hook.describe_remedy()
            ));
        }
    }
    anyhow::ensure!(faults.is_empty(), faults.join("; "));
    Ok(())
}

/// Asks the kernel directly, because running `nft` this often would cost milliseconds of CPU time.
fn read_counter(name: &str) -> io::Result<u64> {
    let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETOBJ) as u16;
    let family_header = vec![libc::NFPROTO_INET as u8, 0, 0, 0];
    let attributes_start = HEADER_LENGTH + family_header.len();
    let request = [
        family_header,
        build_attribute(NFTA_OBJ_TABLE, b"nestgate\0"),
        build_attribute(NFTA_OBJ_NAME, format!("{name}\0").as_bytes()),
        build_attribute(NFTA_OBJ_TYPE, &NFT_OBJECT_COUNTER.to_be_bytes()),
    ];
    let mut answer = [0; 256];
    let socket = create_netlink_socket(libc::NETLINK_NETFILTER)?;
    let length = exchange_message(&socket, kind, 0, &request.concat(), &mut answer)?;
    let data = find_attribute(&answer[attributes_start..length], NFTA_OBJ_DATA);
    let count = data.and_then(|data| find_attribute(data, NFTA_COUNTER_PACKETS)?.first_chunk());
    Ok(u64::from_be_bytes(*count.ok_or(io::ErrorKind::InvalidData)?))
}

/// Whether the candidate of `version` has denied a packet between LANs that its stable text allows.
pub(crate) fn has_staged_denial(version: PolicyVersion) -> bool {
    let arguments = ["list", "chain", "inet", ACCESS_TABLE, STAGED_DENIAL_CHAIN];
    run_tool("nft", &arguments, "").is_ok_and(|listing| {
        listing.contains(&format_comment(version)) && !listing.contains("counter packets 0 ")
    })
}
