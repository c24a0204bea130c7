//! Runs random scenarios in the simulator, and reduces the failing ones.

mod generate;
mod overlap;
mod random;
mod sites;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Context;

use crate::report::Report;
use crate::scenario::{Plan, Scenario};
use crate::sim::{SimOptions, Stack, StoreModel, evaluate_simulation};

pub use self::overlap::FAULT_PAIR_COUNT;

/// A family of random scenarios. A seed selects one scenario of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Up to ten independent faults, on impaired links.
    Mixed,
    /// A fault during the recovery from another, on steady links.
    Overlap,
    /// A scenario of either, with distances between its sites and with site rules.
    Sites,
}

impl Family {
    /// Every family.
    pub const ALL: [Self; 3] = [Self::Mixed, Self::Overlap, Self::Sites];

    /// Returns the family with `name`.
    pub fn find(name: &str) -> anyhow::Result<Self> {
        match name {
            "mixed" => Ok(Self::Mixed),
            "overlap" => Ok(Self::Overlap),
            "sites" => Ok(Self::Sites),
            _ => anyhow::bail!("expected mixed, overlap or sites, found `{name}`"),
        }
    }

    /// Draws the scenario of `seed`.
    pub fn generate_scenario(self, seed: u64) -> Scenario {
        match self {
            Self::Mixed => generate::generate_scenario(seed),
            Self::Overlap => overlap::generate_scenario(seed),
            Self::Sites if seed.is_multiple_of(2) => {
                sites::generate_scenario(seed, generate::generate_scenario)
            }
            Self::Sites => sites::generate_scenario(seed, overlap::generate_scenario),
        }
    }

    /// Without a quorum no gateway starts, which the time limit of `Overlap` does not allow for.
    fn select_store(self, seed: u64) -> StoreModel {
        if self == Self::Mixed && seed % 2 == 1 { StoreModel::Etcd } else { StoreModel::File }
    }
}

/// What to fuzz.
#[derive(Clone, Debug)]
pub struct FuzzOptions {
    /// The gateways under test.
    pub stack: Stack,
    /// The families to run for each seed.
    pub families: Vec<Family>,
    /// The seeds to run.
    pub seeds: Range<u64>,
    /// The number of simulations that run at the same time.
    pub job_count: usize,
    /// Whether a failing scenario is reduced before it is written.
    pub minimize: bool,
    /// Where failing scenarios are written, each under its name. The file also exists
    /// while it runs, so a crash or a hang leaves it behind.
    pub output_directory: PathBuf,
}

/// A scenario that failed.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The scenario file.
    pub path: PathBuf,
    /// The `--store` that it ran with.
    pub store: StoreModel,
    /// The verdict of that file.
    pub verdict: String,
}

/// Runs every seed, and passes its failures to `handle_result` as soon as they are known.
pub fn run_seeds(
    options: &FuzzOptions,
    mut handle_result: impl FnMut(Vec<Failure>),
) -> anyhow::Result<()> {
    fs::create_dir_all(&options.output_directory)
        .with_context(|| format!("cannot create {}", options.output_directory.display()))?;
    let next_seed = AtomicU64::new(options.seeds.start);
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, options.job_count.max(1)) {
            let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
            scope.spawn(move || {
                let mut seeds = seeds.take_while(|seed| options.seeds.contains(seed));
                seeds.try_for_each(|seed| sender.send(run_seed(options, seed)).ok())
            });
        }
        receiver.into_iter().try_for_each(|result| result.map(&mut handle_result))
    })
}

fn run_seed(options: &FuzzOptions, seed: u64) -> anyhow::Result<Vec<Failure>> {
    let families = options.families.iter();
    families.filter_map(|&family| run_scenario(options, family, seed).transpose()).collect()
}

fn run_scenario(
    options: &FuzzOptions,
    family: Family,
    seed: u64,
) -> anyhow::Result<Option<Failure>> {
    let store = family.select_store(seed);
    let sim_options = SimOptions { store, thread_count: Some(1), ..SimOptions::new(options.stack) };
    let evaluate = |scenario: &Scenario| {
        evaluate_simulation(
            Arc::new(Plan::new(scenario.clone())?),
            &sim_options,
            None,
            None,
            &|_| (),
        )
    };
    let mut scenario = family.generate_scenario(seed);
    let path = options.output_directory.join(format!("{}.toml", scenario.name));
    write_scenario(&path, &scenario, store, "did not finish")?;
    let mut report = evaluate(&scenario)?;
    if report.exit_status == 0 {
        fs::remove_file(&path)?;
        return Ok(None);
    }
    let mut index = 0;
    while options.minimize
        && let Some(candidate) = list_reductions(&scenario, family).into_iter().nth(index)
    {
        let candidate_report = evaluate(&candidate)?;
        if get_failure_key(&candidate_report) == get_failure_key(&report) {
            scenario = candidate;
            report = candidate_report;
        } else {
            index += 1;
        }
    }
    write_scenario(&path, &scenario, store, &report.verdict)?;
    Ok(Some(Failure { path, store, verdict: report.verdict }))
}

/// Identifies the first violated invariant or, failing that, the first check with a wrong value.
fn get_failure_key(report: &Report) -> Option<usize> {
    let invariants = report.invariants.iter().map(|result| result.violation_count > 0);
    let checks = report.checks.iter().map(|result| !result.holds && result.value.is_some());
    invariants.chain(checks).position(|has_failed| has_failed)
}

/// Lists the valid scenarios that have one group, flow, fault, uplink or impairment less.
fn list_reductions(scenario: &Scenario, family: Family) -> Vec<Scenario> {
    let mut candidates = Vec::new();
    let mut add_candidate = |reduce: &dyn Fn(&mut Scenario)| {
        let mut candidate = scenario.clone();
        reduce(&mut candidate);
        remove_unused_sections(&mut candidate);
        if candidate != *scenario && candidate.validate().is_ok() {
            candidates.push(candidate);
        }
    };
    // The first fault of `Mixed` is the push that lifts every denial.
    for index in usize::from(family == Family::Mixed)..scenario.faults.len() {
        add_candidate(&|candidate| drop(candidate.faults.remove(index)));
    }
    for (index, group) in scenario.shops.iter().enumerate() {
        add_candidate(&|candidate| drop(candidate.shops.remove(index)));
        add_candidate(&|candidate| candidate.shops[index].count = 1);
        add_candidate(&|candidate| candidate.shops[index].clock = None);
        for name in group.flows.keys() {
            add_candidate(&|candidate| candidate.shops[index].flows.retain(|key, _| key != name));
        }
        // The time limit of `Overlap` depends on the uplinks that remain.
        for uplink in (0..group.uplinks.len()).filter(|_| family == Family::Mixed) {
            add_candidate(&|candidate| drop(candidate.shops[index].uplinks.remove(uplink)));
        }
    }
    add_candidate(&|candidate| candidate.cross_traffic.clear());
    add_candidate(&|candidate| candidate.noise = None);
    add_candidate(&|candidate| candidate.links.values_mut().for_each(|link| link.changes.clear()));
    add_candidate(&|candidate| {
        for side in candidate.links.values_mut().flat_map(|link| [&mut link.up, &mut link.down]) {
            side.loss_pct = 0.0;
            side.duplicate_pct = 0.0;
            side.reorder_pct = 0.0;
        }
    });
    candidates
}

fn remove_unused_sections(scenario: &mut Scenario) {
    let Scenario { links, traffic, shops, faults, .. } = scenario;
    links.retain(|name, _| {
        shops.iter().flat_map(|group| &group.uplinks).any(|uplink| uplink.link == *name)
            || faults.iter().any(|fault| fault.link.as_ref() == Some(name))
    });
    traffic.retain(|name, _| {
        shops.iter().any(|group| group.flows.contains_key(name))
            || faults.iter().any(|fault| fault.traffic.as_ref() == Some(name))
    });
}

fn write_scenario(
    path: &Path,
    scenario: &Scenario,
    store: StoreModel,
    verdict: &str,
) -> anyhow::Result<()> {
    let verdict = verdict.replace('\n', " ");
    let text = format!("# With --store {store}: {verdict}\n{}", scenario.to_toml());
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn generated_scenarios_are_valid_and_survive_a_round_trip() {
        let seeds = 0..FAULT_PAIR_COUNT;
        for scenario in seeds.flat_map(|seed| Family::ALL.map(|it| it.generate_scenario(seed))) {
            assert_eq!(Scenario::parse(&scenario.to_toml(), &scenario.path).unwrap(), scenario);
        }
    }

    /// The uncoupled stack has no age limit and no failover, so it must fail some seeds.
    #[test]
    fn failure_of_the_control_stack_is_reduced_and_reproducible() {
        let directory = tempfile::tempdir().unwrap();
        let options = FuzzOptions {
            stack: Stack::find("uncoupled").unwrap(),
            families: vec![Family::Mixed],
            seeds: 0..2,
            job_count: 2,
            minimize: true,
            output_directory: directory.path().to_owned(),
        };
        let mut failures = Vec::new();
        run_seeds(&options, |failure| failures.extend(failure)).unwrap();
        assert!(!failures.is_empty());
        for failure in failures {
            let scenario = Scenario::load(&failure.path).unwrap();
            assert!(
                scenario.to_toml().len()
                    < generate::generate_scenario(scenario.seed).to_toml().len()
            );
            let sim_options = SimOptions { store: failure.store, ..SimOptions::new(options.stack) };
            let plan = Arc::new(Plan::new(scenario).unwrap());
            let report = evaluate_simulation(plan, &sim_options, None, None, &|_| ()).unwrap();
            assert_eq!((report.exit_status, report.verdict), (1, failure.verdict));
        }
    }
}
