//! A staged push: a few shops, the canaries, get the new text first, and their health decides
//! whether all shops get it.

use std::collections::{HashMap, HashSet};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nestgate_control::store::{PushOptions, StaleVersion};
use nestgate_node::{Fault, HealthLevel};
use nestgate_policy::{CanarySet, SignedPolicy, Stage};
use nestgate_wire::{PathState, PolicyVersion};

use super::Operator;
use super::acknowledgements::retry_read;
use crate::output::{join_items, print_line};
use crate::status::sampler::{Fleet, GroupFilter, Sampler};
use crate::status::{ShopStatus, list_shops};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A regression must show in this many samples in a row, which a change of hub does not.
const REGRESSION_SAMPLE_COUNT: usize = 3;
/// The most canaries that the reason for a rollback names.
const MAX_NAMED_SHOPS: usize = 3;
/// How long the promotion or the rollback waits for a store that is down.
const DECISION_TIMEOUT: Duration = Duration::from_secs(3600);
/// How long a promotion waits for the connectors' acknowledgements while the store answers.
const CONNECTOR_TIMEOUT: Duration = Duration::from_secs(10);
/// A payment that fails this soon after a shop has acknowledged a version can be from before it:
/// a shop waits 10 s for an answer.
const PAYMENT_GRACE_PERIOD: Duration = Duration::from_secs(12);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("canaries").multiple(true))]
pub(super) struct RolloutArguments {
    /// Stage the push: first to this percentage of the enrolled shops, or of --group, rounded up.
    #[arg(long, value_name = "PERCENT", group = "canaries", value_parser = parse_percentage)]
    #[arg(conflicts_with = "after_restore")]
    percent: Option<f64>,
    /// Stage the push: first to this shop. Repeatable.
    #[arg(long, value_name = "NAME", group = "canaries", conflicts_with = "after_restore")]
    shop: Vec<String>,
    /// Stage the push: first to the shops in this group. Repeatable.
    #[arg(long, value_name = "NAME", group = "canaries", conflicts_with = "after_restore")]
    group: Vec<String>,
    /// How long those shops must stay as healthy as before. The exit status is 1 after a rollback.
    #[arg(long, value_name = "DURATION", default_value = "5m", requires = "canaries")]
    #[arg(value_parser = crate::duration::parse_duration)]
    watch: Duration,
    /// Do not watch: leave the version staged for `policy promote` or `policy rollback`.
    #[arg(long, requires = "canaries", conflicts_with = "watch")]
    hold: bool,
    /// Accept that the new text denies traffic that those shops send.
    #[arg(long, requires = "canaries")]
    allow_denials: bool,
}

impl RolloutArguments {
    pub(super) fn is_staged(&self) -> bool {
        self.percent.is_some() || !self.shop.is_empty() || !self.group.is_empty()
    }

    /// A percentage takes the lowest identifiers, so a larger one includes every smaller one.
    fn select_canaries(&self, fleet: &Fleet) -> anyhow::Result<CanarySet> {
        let shops = GroupFilter { names: self.group.clone() }.select_shops(&fleet.roster)?;
        let mut ids: Vec<_> = shops.iter().map(|shop| shop.key.derive_id().0).collect();
        ensure!(!ids.is_empty(), "no shop is enrolled");
        ids.sort_unstable();
        if let Some(percent) = self.percent {
            ids.truncate(((ids.len() as f64 * percent / 100.0).ceil() as usize).max(1));
        }
        // The identifiers of a group are not adjacent, so each is a range of its own.
        let mut ranges: Vec<_> = match self.group.is_empty() {
            true => ids
                .last()
                .filter(|_| self.percent.is_some())
                .map(|id| 0..=*id)
                .into_iter()
                .collect(),
            false => ids.iter().map(|id| *id..=*id).collect(),
        };
        for name in &self.shop {
            let id = fleet.find_shop(name)?.key.derive_id().0;
            ranges.push(id..=id);
        }
        Ok(CanarySet(ranges))
    }
}

pub(super) fn stage_policy(
    operator: &Operator,
    text: &str,
    version: Option<PolicyVersion>,
    arguments: &RolloutArguments,
) -> anyhow::Result<ExitCode> {
    let sampler = Sampler::for_fleet(&operator.config, None)?;
    let canaries = arguments.select_canaries(&sampler.fleet)?;
    let selected =
        sampler.fleet.roster.iter().filter(|shop| canaries.contains(shop.key.derive_id()));
    let canary_names: HashSet<_> = selected.map(|shop| shop.name.as_str()).collect();
    let description =
        format!("staged for {} of {} shops", canary_names.len(), sampler.fleet.roster.iter().len());
    let push_stage = || {
        let current = operator.store.read_policy()?;
        if let Some(requested) = version.filter(|version| *version <= current.version()) {
            bail!(StaleVersion { requested, current: current.version() });
        }
        ensure!(
            version.is_none_or(|version| version == get_next_version(&current)),
            "a staged push takes the number after the current version, {}",
            current.version()
        );
        let stage = Stage { canaries: canaries.clone(), text: text.to_owned() };
        let options = PushOptions {
            description: description.clone(),
            stage: Some(stage),
            ..PushOptions::default()
        };
        let version = replace_version(operator, &current, current.get_text()?, options)?;
        let deadline = Instant::now() + DECISION_TIMEOUT;
        retry_read(|| Instant::now() >= deadline, || operator.store.read_policy_version(version))
    };
    if arguments.hold {
        return push_stage().map(|_| ExitCode::SUCCESS);
    }
    let current = operator.store.read_policy()?;
    let was_selected = |id| get_stage(&current).is_ok_and(|stage| stage.canaries.contains(id));
    let repeated = sampler.fleet.roster.iter().filter(|shop| was_selected(shop.key.derive_id()));
    let repeated_names =
        &repeated.map(|shop| shop.name.as_str()).collect::<HashSet<_>>() & &canary_names;
    let sample = sampler.take_sample();
    let shops = list_shops(&sample);
    ensure!(
        shops.iter().any(|shop| canary_names.contains(shop.name) && is_online(shop)),
        "nothing was pushed, because the hubs report none of the selected shops as online{}",
        sample.errors.first().map(|error| format!(": {error:#}")).unwrap_or_default()
    );
    let baseline = build_baseline(shops, &repeated_names);
    let staged = push_stage()?;
    let duration = humantime::format_duration(arguments.watch);
    eprintln!(
        "watching for {duration}; after an interruption, run `policy promote` or `policy rollback`"
    );
    let mut watch = Watch {
        version: staged.version(),
        earlier_failures: HashMap::new(),
        baseline,
        canary_names,
        allow_denials: arguments.allow_denials,
    };
    let mut reason = watch.wait_for_regression(&sampler, arguments.watch);
    let deadline = Instant::now() + DECISION_TIMEOUT;
    let mut is_decided = reason.is_some();
    let mut last_message = String::new();
    loop {
        let mut finish_push = || {
            if !is_decided {
                reason = wait_for_connectors(operator, &sampler, watch.version)?;
                is_decided = true;
            }
            apply_decision(operator, &staged, reason.as_deref())
        };
        match finish_push() {
            Err(error) if !error.is::<StaleVersion>() && Instant::now() < deadline => {
                let message = format!("{error:#}");
                if std::mem::replace(&mut last_message, message) != last_message {
                    eprintln!("retrying: {last_message}");
                }
                std::thread::sleep(SAMPLE_INTERVAL);
            }
            result => return result.map(|()| ExitCode::from(u8::from(reason.is_some()))),
        }
    }
}

/// Returns the reason for a rollback, if a connector that a hub reaches does not acknowledge `version`.
/// It has applied the stable text to the canaries, so the watch has not tested the candidate.
fn wait_for_connectors(
    operator: &Operator,
    sampler: &Sampler,
    version: PolicyVersion,
) -> anyhow::Result<Option<String>> {
    // A hub keeps the name that a connector had when its tunnel began.
    let policy = operator.read_policy()?;
    let deadline = Instant::now() + CONNECTOR_TIMEOUT;
    loop {
        let acknowledgements = operator.store.read_acknowledgements(&sampler.fleet.roster)?;
        let sample = sampler.take_sample();
        let workers = sample.snapshots.iter().flat_map(|snapshot| &snapshot.workers);
        let lagging = workers.flat_map(|worker| &worker.tunnels).find(|tunnel| {
            policy.connectors().iter().any(|connector| connector.name == tunnel.peer)
                && tunnel.paths.iter().any(|path| path.state == PathState::Up)
                && acknowledgements.get(&tunnel.peer).is_none_or(|it| *it < version)
        });
        if lagging.is_none() || Instant::now() >= deadline {
            return Ok(lagging.map(|it| format!("{} has not acknowledged the version", it.peer)));
        }
        std::thread::sleep(SAMPLE_INTERVAL);
    }
}

/// Rolls `staged` back if there is a `reason`, and otherwise promotes it. A repetition is harmless.
fn apply_decision(
    operator: &Operator,
    staged: &SignedPolicy,
    reason: Option<&str>,
) -> anyhow::Result<()> {
    let (stable_text, stage) = (staged.get_text()?, get_stage(staged)?);
    let current = operator.store.read_policy()?;
    let texts = (current.get_text()?, get_stage(&current).ok());
    let resulting_text = if reason.is_some() { stable_text } else { &stage.text };
    if texts == (resulting_text, None) {
        operator.verify_policy(&current)?;
        return print_line(format_args!("version {} has the resulting text", current.version()));
    }
    // A rotation of the key pushes the same stage under the next number.
    let staged = if texts == (stable_text, Some(stage)) { &current } else { staged };
    match reason {
        None => promote_version(operator, staged).map(drop),
        Some(reason) => abort_version(operator, staged, &format!(": {reason}")).map(drop),
    }
}

fn is_online(shop: &ShopStatus<'_>) -> bool {
    shop.health.is_some() && shop.level < Some(HealthLevel::Offline)
}

/// Selects the shops to watch. The canaries in `repeated_names` have a candidate already, which may
/// have caused any fault, so they count as healthy before the push.
fn build_baseline<'a>(
    shops: Vec<ShopStatus<'a>>,
    repeated_names: &HashSet<&str>,
) -> HashMap<&'a str, ShopStatus<'a>> {
    let select_shop = |shop: ShopStatus<'a>| match repeated_names.contains(shop.name) {
        true => {
            let level = Some(HealthLevel::Healthy);
            Some(ShopStatus { health: None, level, is_listed_offline: false, ..shop })
        }
        false => Some(shop).filter(|it| is_online(it) || it.level.is_none()),
    };
    let shops = shops.into_iter().filter(|shop| shop.has_connected).filter_map(select_shop);
    shops.map(|shop| (shop.name, shop)).collect()
}

/// Gives the candidate of `staged` to every shop.
pub(super) fn promote_version(
    operator: &Operator,
    staged: &SignedPolicy,
) -> anyhow::Result<ExitCode> {
    let description = format!("promoted version {}", staged.version());
    let options = PushOptions { description, ..PushOptions::default() };
    replace_version(operator, staged, &get_stage(staged)?.text, options)?;
    Ok(ExitCode::SUCCESS)
}

/// Returns the canaries of `staged` to its stable text.
pub(super) fn abort_version(
    operator: &Operator,
    staged: &SignedPolicy,
    reason: &str,
) -> anyhow::Result<ExitCode> {
    get_stage(staged)?;
    let description = format!("rolled back version {}{reason}", staged.version());
    let options = PushOptions { description, is_rollback: true, ..PushOptions::default() };
    replace_version(operator, staged, staged.get_text()?, options)?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn get_stage(signed: &SignedPolicy) -> anyhow::Result<&Stage> {
    let stage = signed.get_metadata().and_then(|metadata| metadata.stage.as_ref());
    stage.with_context(|| format!("version {} is not staged", signed.version()))
}

/// Pushes the version after `current`. It fails if someone else has pushed since.
fn replace_version(
    operator: &Operator,
    current: &SignedPolicy,
    text: &str,
    options: PushOptions,
) -> anyhow::Result<PolicyVersion> {
    operator.verify_policy(current)?;
    let description = options.description.clone();
    let options = PushOptions { version: Some(get_next_version(current)), ..options };
    let version = operator.store.push_policy(&operator.read_signing_key()?, text, options);
    let version = version.with_context(|| format!("cannot push \"{description}\""))?;
    print_line(format_args!("pushed version {version}: {description}"))?;
    Ok(version)
}

pub(super) fn get_next_version(current: &SignedPolicy) -> PolicyVersion {
    PolicyVersion(current.version().0.saturating_add(1))
}

struct Watch<'a> {
    version: PolicyVersion,
    /// The watched shops, as they were before the push. One does not count while `is_listed_offline`.
    baseline: HashMap<&'a str, ShopStatus<'a>>,
    canary_names: HashSet<&'a str>,
    allow_denials: bool,
    /// For each shop, when it acknowledged the version, and its failed payments that can be from before.
    earlier_failures: HashMap<String, (Duration, u64)>,
}

impl Watch<'_> {
    /// Returns why the version must be rolled back, or `None` after `duration`.
    fn wait_for_regression(&mut self, sampler: &Sampler, duration: Duration) -> Option<String> {
        let start = Instant::now();
        let mut failed_sample_count = 0;
        loop {
            std::thread::sleep(SAMPLE_INTERVAL);
            let is_final = start.elapsed() >= duration;
            let sample = sampler.take_sample();
            let shops = list_shops(&sample);
            self.record_online_canaries(&shops);
            self.record_earlier_failures(&shops, start.elapsed());
            let reason = self.evaluate_sample(&shops, is_final);
            failed_sample_count = if reason.is_some() { failed_sample_count + 1 } else { 0 };
            if failed_sample_count == REGRESSION_SAMPLE_COUNT || (is_final && reason.is_none()) {
                return reason;
            }
        }
    }

    /// A canary that one hub listed as offline may have been active on one that did not answer.
    /// Only its acknowledgement shows that it runs, because a hub that resumes reports an old state.
    fn record_online_canaries(&mut self, shops: &[ShopStatus<'_>]) {
        for shop in shops.iter().filter(|shop| self.canary_names.contains(shop.name)) {
            if shop.health.is_some_and(|health| health.policy_version >= Some(self.version))
                && let Some(before) = self.baseline.get_mut(shop.name)
            {
                before.is_listed_offline = false;
            }
        }
    }

    fn record_earlier_failures(&mut self, shops: &[ShopStatus<'_>], elapsed: Duration) {
        for shop in shops {
            let is_acknowledged =
                shop.health.is_some_and(|health| health.policy_version >= Some(self.version));
            let Some(count) = get_failed_payment_count(shop).filter(|_| is_acknowledged) else {
                continue;
            };
            let (acknowledged_at, earlier_count) =
                self.earlier_failures.entry(shop.name.to_owned()).or_insert((elapsed, count));
            // A restart resets the shop's count.
            if elapsed - *acknowledged_at <= PAYMENT_GRACE_PERIOD || count < *earlier_count {
                *earlier_count = count;
            }
        }
    }

    fn evaluate_sample(&self, shops: &[ShopStatus<'_>], is_final: bool) -> Option<String> {
        let canaries = shops.iter().filter(|shop| self.canary_names.contains(shop.name));
        let describe_shop = |shop: &ShopStatus<'_>| {
            Some(format!("{} ({})", shop.name, self.find_candidate_effect(shop)?))
        };
        let effects = Vec::from_iter(canaries.filter_map(describe_shop));
        let is_watched = |name| self.baseline.get(name).is_some_and(|it| !it.is_listed_offline);
        let shops = shops.iter().filter(|shop| is_watched(shop.name));
        let (canaries, others): (Vec<_>, Vec<_>) =
            shops.partition(|shop| self.canary_names.contains(shop.name));
        let [regressions, other_regressions] = [&canaries, &others].map(|group| -> Vec<_> {
            let describe_shop = |shop: &&ShopStatus<'_>| {
                Some(format!("{} ({})", shop.name, self.find_regression(shop, is_final)?))
            };
            group.iter().filter_map(describe_shop).collect()
        });
        let expected_count =
            (canaries.len() * other_regressions.len()) as f64 / others.len().max(1) as f64;
        // An outage of the whole fleet is no regression, but it proves nothing either.
        let lacks_evidence = is_final && 2 * regressions.len() > canaries.len();
        let is_worse = lacks_evidence || is_significant(regressions.len(), expected_count);
        let worse_shops = if is_worse { regressions } else { effects };
        (!worse_shops.is_empty()).then(|| {
            let names = join_items(worse_shops.iter().take(MAX_NAMED_SHOPS), ", ");
            let count = canaries.len().max(worse_shops.len());
            format!("{} of {count} shops got worse: {names}", worse_shops.len())
        })
    }

    /// A regression that only the candidate can cause, so that no fault of other shops excuses it.
    fn find_candidate_effect(&self, shop: &ShopStatus<'_>) -> Option<String> {
        let denying_version = shop.health?.report.as_ref().and_then(|it| it.denying_version);
        let has_retained_uplinks = |shop: &ShopStatus<'_>| {
            shop.health.is_some_and(|health| health.faults.contains(&Fault::UplinksRetained))
        };
        let before = self.baseline.get(shop.name).filter(|it| it.level.is_some());
        if denying_version >= Some(self.version) && !self.allow_denials {
            Some("the policy denies its traffic".to_owned())
        } else {
            let is_new = before.is_some_and(|before| !has_retained_uplinks(before));
            (is_new && has_retained_uplinks(shop)).then(|| shop.describe_faults())
        }
    }

    fn find_regression(&self, shop: &ShopStatus<'_>, is_final: bool) -> Option<String> {
        let before = &self.baseline[shop.name];
        // A shop whose hub did not answer before the push may have been offline all along.
        let Some(after) = shop.health else { return before.level.map(|_| shop.describe_faults()) };
        // Its hub can also return and list it as offline, which must not excuse a canary's fault.
        let is_offline = after.get_level() == HealthLevel::Offline;
        if is_offline && before.level.is_none() && !self.canary_names.contains(shop.name) {
            return None;
        }
        let old_faults = before.health.map_or(&[][..], |health| &health.faults);
        // These outlast their cause, which can be an earlier attempt with the same candidate.
        let is_failure = |fault: &Fault| matches!(fault, Fault::PaymentsFail | Fault::CallsFail);
        let has_new_payment_failure =
            (self.earlier_failures.get(shop.name)).is_some_and(|&(_, earlier_count)| {
                get_failed_payment_count(shop) > Some(earlier_count)
            });
        let is_new = |&fault: &Fault| {
            (fault == Fault::PaymentFailed && has_new_payment_failure)
                || !old_faults.iter().any(|&old_fault| is_covered_by(fault, old_fault))
        };
        if after.faults.iter().any(is_new)
            || (is_final
                && self.canary_names.contains(shop.name)
                && after.faults.iter().any(is_failure))
        {
            Some(shop.describe_faults())
        } else {
            let is_lagging = is_final && after.policy_version < Some(self.version);
            self.find_candidate_effect(shop)
                .or_else(|| is_lagging.then(|| "has not acknowledged the version".to_owned()))
        }
    }
}

/// Whether `fault` is `old_fault`, or the lesser form that it takes during a recovery.
fn is_covered_by(fault: Fault, old_fault: Fault) -> bool {
    fault == old_fault
        || matches!(
            (old_fault, fault),
            (Fault::PaymentsFail, Fault::PaymentFailed)
                | (Fault::CallsFail, Fault::VoiceLoss)
                | (Fault::HostError, Fault::HostWarning)
        )
}

fn get_failed_payment_count(shop: &ShopStatus<'_>) -> Option<u64> {
    Some(shop.health?.report.as_ref()?.failed_payment_count)
}

/// Whether `count` is over three standard deviations above the mean of a Poisson distribution.
fn is_significant(count: usize, expected_count: f64) -> bool {
    count as f64 > expected_count + 3.0 * expected_count.sqrt()
}

fn parse_percentage(text: &str) -> Result<f64, &'static str> {
    let percent = text.trim_end_matches('%').parse().ok();
    percent.filter(|it| *it > 0.0 && *it <= 100.0).ok_or("expected a number above 0, up to 100")
}

#[cfg(test)]
mod tests {
    use nestgate_node::{ShopHealth, TrafficReport};

    use super::*;

    #[test]
    fn faults_that_an_earlier_attempt_may_have_caused_count() {
        for (fault, was_staged, expected) in [
            (Fault::NoConnector, false, false),
            (Fault::NoConnector, true, true),
            (Fault::Offline, true, true),
            (Fault::PaymentsFail, false, true),
        ] {
            let policy_version = Some(PolicyVersion(2));
            let health = ShopHealth { faults: vec![fault], policy_version, ..Default::default() };
            let (level, health) = (Some(health.get_level()), Some(&health));
            let shop = || ShopStatus { health, level, has_connected: true, ..Default::default() };
            let watch = Watch {
                version: PolicyVersion(2),
                baseline: build_baseline(
                    vec![shop()],
                    &was_staged.then_some("").into_iter().collect(),
                ),
                canary_names: HashSet::from([""]),
                allow_denials: false,
                earlier_failures: HashMap::new(),
            };
            assert_eq!(watch.evaluate_sample(&[shop()], true).is_some(), expected, "{fault}");
        }
    }

    #[test]
    fn canary_that_was_listed_offline_counts_once_it_has_acknowledged() {
        for (version, expected) in [(1, false), (2, true)] {
            let (fault, policy_version) = (Fault::NoConnector, Some(PolicyVersion(version)));
            let before =
                ShopStatus { has_connected: true, is_listed_offline: true, ..Default::default() };
            let mut watch = Watch {
                version: PolicyVersion(2),
                baseline: build_baseline(vec![before], &HashSet::new()),
                canary_names: HashSet::from([""]),
                allow_denials: false,
                earlier_failures: HashMap::new(),
            };
            let health = ShopHealth { faults: vec![fault], policy_version, ..Default::default() };
            let level = Some(health.get_level());
            let shops = [ShopStatus { health: Some(&health), level, ..Default::default() }];
            watch.record_online_canaries(&shops);
            assert_eq!(watch.evaluate_sample(&shops, false).is_some(), expected, "{version}");
        }
    }

    #[test]
    fn old_fault_covers_only_its_lesser_form_and_earlier_payments() {
        use Fault::{CallsFail, PaymentFailed, PaymentsFail, Shedding, VoiceLoss};
        fn build_shop(health: &ShopHealth) -> ShopStatus<'_> {
            let level = Some(health.get_level());
            ShopStatus { health: Some(health), level, ..Default::default() }
        }
        let build_health = |fault, failed_payment_count| ShopHealth {
            faults: vec![fault],
            policy_version: Some(PolicyVersion(2)),
            report: Some(TrafficReport { failed_payment_count, ..Default::default() }),
            ..Default::default()
        };
        for (old_fault, fault, failure_time_s, expected) in [
            (PaymentsFail, PaymentFailed, 10, false),
            (PaymentsFail, PaymentFailed, 20, true),
            (PaymentFailed, PaymentFailed, 10, false),
            (PaymentFailed, PaymentFailed, 20, true),
            (CallsFail, VoiceLoss, 0, false),
            (CallsFail, Shedding, 0, true),
        ] {
            let (before, after) = (build_health(old_fault, 3), build_health(fault, 4));
            let mut watch = Watch {
                version: PolicyVersion(2),
                baseline: HashMap::from([("", build_shop(&before))]),
                canary_names: HashSet::from([""]),
                allow_denials: false,
                earlier_failures: HashMap::new(),
            };
            let shops = [build_shop(&after)];
            watch.record_earlier_failures(&[build_shop(&before)], Duration::ZERO);
            watch.record_earlier_failures(&shops, Duration::from_secs(failure_time_s));
            let is_worse = watch.evaluate_sample(&shops, true).is_some();
            assert_eq!(is_worse, expected, "{old_fault}; {fault}; {failure_time_s} s");
        }
    }

    #[test]
    fn canaries_are_compared_with_the_other_shops() {
        let names: Vec<_> = (0..2000).map(|index| index.to_string()).collect();
        let healthy =
            ShopHealth { policy_version: Some(PolicyVersion(2)), ..ShopHealth::default() };
        let degraded = ShopHealth { faults: vec![Fault::UplinkDown], ..healthy.clone() };
        // The first 100 shops are the canaries.
        let build_shops = |canary_fault_count: usize, other_fault_count: usize| -> Vec<_> {
            let faulty = 100 - canary_fault_count..100 + other_fault_count;
            let shops = names.iter().enumerate().map(|(index, name)| {
                let health = Some(if faulty.contains(&index) { &degraded } else { &healthy });
                let level = health.map(ShopHealth::get_level);
                ShopStatus { name, health, level, ..ShopStatus::default() }
            });
            shops.collect()
        };
        let mut watch = Watch {
            version: PolicyVersion(2),
            baseline: build_shops(0, 0).into_iter().map(|shop| (shop.name, shop)).collect(),
            canary_names: names[..100].iter().map(String::as_str).collect(),
            allow_denials: false,
            earlier_failures: HashMap::new(),
        };
        for (canary_fault_count, other_fault_count, required_version, expected) in [
            (0, 0, Some(2), false),
            (0, 0, Some(3), true),
            (1, 0, None, true),
            (2, 19, Some(2), false),
            (10, 19, None, true),
            (100, 1900, None, false),
            (100, 1900, Some(2), true),
        ] {
            let shops = build_shops(canary_fault_count, other_fault_count);
            watch.version = PolicyVersion(required_version.unwrap_or(3));
            let reason = watch.evaluate_sample(&shops, required_version.is_some());
            assert_eq!(reason.is_some(), expected, "{canary_fault_count}, {other_fault_count}");
        }
    }
}
