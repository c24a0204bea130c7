//! The seven invariants. They cover the whole run, warm-up and drain included.

mod datagram;
mod policy;
mod stream;

use std::collections::BTreeMap;

use crate::run_history::{RunHistory, ShopHistory};

/// What each invariant states; the invariant's number is its index plus 1.
pub(super) const TITLES: [&str; 7] = [
    "reliable bytes arrive in order, once",
    "acknowledged and accepted bytes are delivered",
    "datagrams arrive in order, intact, on their flow",
    "no datagram is older than 150 ms",
    "undelivered datagrams are refused",
    "policy versions never go down",
    "no clear text and no unexpected exit",
];

/// The report lists this many of the earliest violations of each invariant.
const MAX_EXAMPLE_COUNT: usize = 10;

/// The outcome of checking some part of a history.
#[derive(Default)]
pub(super) struct Findings {
    /// Indexed by the invariant's number minus 1.
    pub(super) violations: [Violations; 7],
    /// Flow-log lines that were compared with what applications received.
    pub(super) flow_log_line_count: u64,
    /// Proxied connections that an application accepted.
    pub(super) connection_count: u64,
}

/// The violations of one invariant.
#[derive(Default)]
pub(super) struct Violations {
    pub(super) count: u64,
    /// The counts by name, for an invariant that can fail in several ways.
    pub(super) named_counts: BTreeMap<&'static str, u64>,
    /// Times and descriptions, earliest first.
    pub(super) examples: Vec<(f64, String)>,
}

impl Findings {
    /// Checks what does not depend on a shop's traffic.
    pub(super) fn from_run(run: &RunHistory) -> Self {
        let mut findings = Self::default();
        findings.violations[1].named_counts =
            [(stream::LOST_BYTES, 0), (stream::LATE_BYTES, 0)].into();
        for (invariant, time, detail) in &run.incidents {
            findings.add_violation(*invariant, *time, detail.clone());
        }
        policy::check_versions(run, &mut findings);
        findings
    }

    /// `has_receipts` says whether the stack under test confirms the delivery of datagrams.
    pub(super) fn from_shop(shop: &ShopHistory<'_>, has_receipts: bool) -> Self {
        let mut findings = Self::default();
        stream::check_streams(shop, &mut findings);
        stream::check_flow_log(shop, &mut findings);
        datagram::check_order(shop, &mut findings);
        datagram::check_age(shop, &mut findings);
        datagram::check_refusals(shop, has_receipts, &mut findings);
        policy::check_denied_links(shop, &mut findings);
        findings
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (own, other) in self.violations.iter_mut().zip(other.violations) {
            own.count += other.count;
            for (name, count) in other.named_counts {
                *own.named_counts.entry(name).or_default() += count;
            }
            other.examples.into_iter().for_each(|(time, detail)| own.add_example(time, detail));
        }
        self.flow_log_line_count += other.flow_log_line_count;
        self.connection_count += other.connection_count;
    }

    fn add_named_violation(
        &mut self,
        invariant: usize,
        name: &'static str,
        time: f64,
        detail: &str,
    ) {
        *self.violations[invariant - 1].named_counts.entry(name).or_default() += 1;
        self.add_violation(invariant, time, format!("{name}: {detail}"));
    }

    fn add_violation(&mut self, invariant: usize, time: f64, detail: String) {
        let violations = &mut self.violations[invariant - 1];
        violations.count += 1;
        violations.add_example(time, detail);
    }
}

impl Violations {
    fn add_example(&mut self, time: f64, detail: String) {
        let index = self.examples.partition_point(|(earlier, _)| *earlier <= time);
        self.examples.insert(index, (time, detail));
        self.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}
