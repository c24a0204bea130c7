//! Detects that the host's firewall drops a shop's or a connector's application traffic.
//!
//! An `accept` in one nftables table does not override a `drop` in another, so the gateway cannot
//! repair that. Its table counts packets before and after all other chains of a hook. This works
//! for every kind of firewall, without interpreting its rules.

use nestgate_wire::PolicyVersion;
use serde_json::Value;

use super::access::{ACCESS_TABLE, STAGED_DENIAL_CHAIN, format_comment};
use super::ruleset::MAIN_TABLE;
use super::{PROXY_MARK, TUN_NAME_PREFIX, run_tool};
use crate::netlink::nftables::NftablesSocket;

/// The suffix and the priority of the two counting chains of a hook. The first follows the gateway's
/// own drops, and precedes the priority `filter`, which is 0.
const STAGES: [(&str, i32); 2] = [("offered", -140), ("passed", i32::MAX - 1)];
/// Drops in this many intervals of 2 s without a passed packet show that a hook drops everything,
/// unless the second number of intervals had no packet.
const MIN_DROP_INTERVAL_COUNT: u32 = 5;
const MAX_IDLE_INTERVAL_COUNT: u32 = 15;

/// A netfilter hook that application traffic passes.
#[derive(Clone, Copy, PartialEq)]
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
    /// The intervals with offered packets since one last passed.
    drop_interval_count: u32,
    /// The intervals without packets since the latest of those.
    idle_interval_count: u32,
    /// The ruleset's generation before the latest interval in which a packet passed.
    passed_generation: Option<u32>,
}

impl CounterPair {
    /// Takes the readings at the end of an interval that started at `generation`.
    fn record_counts(&mut self, counts: [u64; 2], generation: Option<u32>) {
        // The counters restart when the table is replaced.
        let [has_offered, has_passed] =
            [0, 1].map(|stage| counts[stage] != self.counts[stage] && counts[stage] > 0);
        self.counts = counts;
        if has_passed || (has_offered && counts[1] >= counts[0]) {
            (self.drop_interval_count, self.passed_generation) = (0, generation);
        } else if has_offered {
            (self.drop_interval_count, self.idle_interval_count) =
                (self.drop_interval_count + 1, 0);
        } else {
            self.idle_interval_count = self.idle_interval_count.saturating_add(1);
            if self.idle_interval_count > MAX_IDLE_INTERVAL_COUNT {
                self.drop_interval_count = self.drop_interval_count.min(1);
            }
        }
    }

    /// A firewall may filter some packets on purpose. A few drops therefore count only if it denies
    /// by default, and has passed nothing in its present `generation`.
    fn is_blocked(
        &self,
        generation: Option<u32>,
        denies_by_default: impl FnOnce() -> bool,
    ) -> bool {
        self.drop_interval_count >= MIN_DROP_INTERVAL_COUNT
            || (self.drop_interval_count > 0
                && self.passed_generation != generation
                && denies_by_default())
    }
}

/// Reads the counters periodically.
pub(crate) struct FirewallMonitor {
    pairs: Vec<CounterPair>,
    /// The kernel increments this at each change of any nftables table.
    generation: Option<u32>,
    /// The result of [`list_denying_chains`] in that generation, once it was needed.
    denying_chains: Option<Vec<(Hook, String)>>,
}

impl FirewallMonitor {
    pub(crate) fn new() -> Self {
        let list_pairs = |hook: Hook| {
            hook.list_conditions().into_iter().enumerate().map(move |(index, condition)| {
                let name = format!("{}{index}", hook.get_name());
                CounterPair {
                    hook,
                    condition,
                    name,
                    counts: [0; 2],
                    drop_interval_count: 0,
                    idle_interval_count: 0,
                    passed_generation: None,
                }
            })
        };
        let pairs = Hook::ALL.into_iter().flat_map(list_pairs).collect();
        Self { pairs, generation: None, denying_chains: None }
    }

    /// Describes the hooks that drop all of the traffic.
    pub(crate) fn find_fault(&mut self) -> Option<String> {
        let mut faults = Vec::new();
        let socket = NftablesSocket::open().ok()?;
        let previous_generation =
            std::mem::replace(&mut self.generation, socket.read_generation().ok());
        self.denying_chains.take_if(|_| self.generation != previous_generation);
        for pair in &mut self.pairs {
            let counts = STAGES.map(|(stage, _)| {
                socket.read_counter(MAIN_TABLE, &format!("{}_{stage}", pair.name)).unwrap_or(0)
            });
            pair.record_counts(counts, previous_generation);
            let is_blocked = pair.is_blocked(self.generation, || {
                let list_chains = || list_denying_chains().unwrap_or_default();
                self.denying_chains
                    .get_or_insert_with(list_chains)
                    .iter()
                    .any(|it| it.0 == pair.hook)
            });
            faults.extend(is_blocked.then(|| pair.hook.describe_remedy()));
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
    FirewallMonitor::new().pairs.into_iter().flat_map(build_items).collect()
}

/// Fails if there is a denying chain. This needs no running gateway, but another rule may accept the
/// traffic.
pub(crate) fn check_chain_policies() -> anyhow::Result<()> {
    let describe_fault = |(hook, chain): (Hook, String)| {
        format!("chain `{chain}` has `policy drop`, and {}", hook.describe_remedy())
    };
    let faults: Vec<_> = list_denying_chains()?.into_iter().map(describe_fault).collect();
    anyhow::ensure!(faults.is_empty(), faults.join("; "));
    Ok(())
}

/// Returns each nftables chain whose policy is `drop`, unless its table names the gateway's traffic.
fn list_denying_chains() -> anyhow::Result<Vec<(Hook, String)>> {
    let listing: Value =
        serde_json::from_str(&run_tool("nft", &["--json", "list", "chains"], "")?)?;
    let mut chains = Vec::new();
    for item in listing["nftables"].as_array().into_iter().flatten() {
        let [family, table, name, hook, policy] = ["family", "table", "name", "hook", "policy"]
            .map(|key| item["chain"][key].as_str().unwrap_or_default());
        let hook = Hook::ALL.into_iter().find(|it| it.get_name() == hook && policy == "drop");
        let Some(hook) = hook else { continue };
        let rules = run_tool("nft", &["list", "table", family, table], "")?;
        if !hook.list_conditions().iter().all(|condition| rules.contains(condition)) {
            chains.push((hook, format!("{family} {table} {name}")));
        }
    }
    Ok(chains)
}

/// Whether the candidate of `version` has denied a packet between LANs that its stable text allows.
pub(crate) fn has_staged_denial(version: PolicyVersion) -> bool {
    let arguments = ["list", "chain", ACCESS_TABLE.0, ACCESS_TABLE.1, STAGED_DENIAL_CHAIN];
    run_tool("nft", &arguments, "").is_ok_and(|listing| {
        listing.contains(&format_comment(version)) && !listing.contains("counter packets 0 ")
    })
}

#[test]
fn few_drops_count_only_under_a_denying_chain_that_has_passed_nothing() {
    let mut pair = FirewallMonitor::new().pairs.remove(0);
    pair.record_counts([1, 1], Some(1));
    pair.record_counts([2, 1], Some(1));
    assert!(!pair.is_blocked(Some(1), || true) && !pair.is_blocked(Some(2), || false));
    assert!(pair.is_blocked(Some(2), || true));
    (3..7).for_each(|count| pair.record_counts([count, 1], Some(1)));
    assert!(pair.is_blocked(Some(1), || false));
    (0..=MAX_IDLE_INTERVAL_COUNT).for_each(|_| pair.record_counts([6, 1], Some(1)));
    assert!(!pair.is_blocked(Some(1), || false) && pair.is_blocked(Some(2), || true));
}
