//! Invariants 3, 4 and 5: realtime flows.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Findings;
use crate::history::Host;
use crate::run_history::{Datagram, ShopHistory};
use crate::scenario::{Direction, FaultAction};

/// The promised age limit.
const MAX_AGE_MICROS: u32 = 150_000;
/// The most harness error that the age check allows for.
const MAX_HARNESS_ERROR_MS: f64 = 2.0;
/// The time that a gateway has to start or resume.
const START_TIME_S: f64 = 1.0;
/// A gateway learns of a loss only from a missing receipt, so its refusal can take this long.
const MAX_REFUSAL_DELAY_S: f64 = 2.0;

/// Invariant 3. Applications report corrupted and misrouted datagrams themselves.
pub(super) fn check_order(shop: &ShopHistory<'_>, findings: &mut Findings) {
    for (position, (_, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            // Far ends beside different connectors are different senders.
            let mut highest_sequences = BTreeMap::new();
            let offered = &flow.datagrams[direction as usize];
            for delivery in &flow.deliveries[direction as usize] {
                let sequence = delivery.entry.sequence;
                let highest = highest_sequences.entry(delivery.entry.sender).or_insert(None);
                let cause = match *highest {
                    Some((highest, host)) if sequence <= highest => {
                        let receiver = delivery.receiver;
                        Some(format!("arrived at {receiver:?} after {highest} at {host:?}"))
                    }
                    _ if offered.binary_search_by_key(&sequence, |d| d.sequence).is_err() => {
                        Some("was never sent".to_owned())
                    }
                    _ => None,
                };
                *highest = Some((sequence, delivery.receiver)).max(*highest);
                if let Some(cause) = cause {
                    let datagram = describe_datagram(shop, position, direction, sequence);
                    findings.add_violation(3, delivery.time, format!("{datagram} {cause}"));
                }
            }
        }
    }
}

/// Invariant 4.
pub(super) fn check_age(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let harness = &shop.run.harness;
    let error_ms = harness.lateness.get_quantile_ms(0.99).unwrap_or(0.0)
        + harness.clock_error_micros as f64 / 1e3;
    let limit_micros = MAX_AGE_MICROS + (error_ms.min(MAX_HARNESS_ERROR_MS) * 1e3) as u32;
    for (position, (_, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            let deliveries = flow.deliveries[direction as usize].iter();
            for delivery in deliveries.filter(|d| d.entry.delay_micros > limit_micros) {
                let age_ms = f64::from(delivery.entry.delay_micros) / 1e3;
                let datagram =
                    describe_datagram(shop, position, direction, delivery.entry.sequence);
                let detail = format!("{datagram} was delivered after {age_ms:.1} ms");
                findings.add_violation(4, delivery.time, detail);
            }
        }
    }
}

/// Invariant 5. Unless `has_receipts`, the stack cannot know of a loss, and only hub faults are checked.
pub(super) fn check_refusals(shop: &ShopHistory<'_>, has_receipts: bool, findings: &mut Findings) {
    let drain_deadline = shop.run.plan.get_drain_deadline().as_secs_f64();
    let is_refusal_due = |datagram: &&Datagram| {
        let mut hub_failures = shop.run.list_hub_failures();
        datagram.delay.is_none()
            && datagram.sent_at + MAX_REFUSAL_DELAY_S <= drain_deadline
            && (has_receipts || hub_failures.any(|it| it.interval.contains(&datagram.sent_at)))
            && !is_sender_stopped(shop, datagram)
    };
    for (position, (_, flow)) in shop.flows.iter().enumerate() {
        for direction in Direction::ALL {
            for datagram in flow.datagrams[direction as usize].iter().filter(is_refusal_due) {
                let cause = match datagram.refusal_delay {
                    Some(delay) if delay <= MAX_REFUSAL_DELAY_S => continue,
                    Some(delay) => format!("was refused only after {delay:.3} s"),
                    None => "was silently dropped".to_owned(),
                };
                let name = describe_datagram(shop, position, direction, datagram.sequence);
                findings.add_violation(5, datagram.sent_at, format!("{name} {cause}"));
            }
        }
    }
}

/// Whether the gateway that owes the refusal was killed or frozen before it could give it.
fn is_sender_stopped(shop: &ShopHistory<'_>, datagram: &Datagram) -> bool {
    let deadline = datagram.sent_at + MAX_REFUSAL_DELAY_S;
    let overlaps =
        |stop: &Range<f64>| stop.start <= deadline && datagram.sent_at <= stop.end + START_TIME_S;
    let mut connector_stops = shop.faults.iter().filter(|fault| {
        matches!(fault.action, FaultAction::ConnectorKill { .. } | FaultAction::ConnectorPause)
            && overlaps(&fault.interval)
    });
    match datagram.sender {
        Host::Shop(_) => shop.list_stops().any(overlaps),
        // Behind a router, any connector can be the one that took the datagram.
        Host::Connector(_) if shop.run.plan.get_pool_route().is_some() => {
            connector_stops.any(|fault| !fault.connectors.is_empty())
        }
        Host::Connector(index) => connector_stops.any(|fault| fault.connectors.contains(&index)),
    }
}

fn describe_datagram(
    shop: &ShopHistory<'_>,
    position: usize,
    direction: Direction,
    sequence: u32,
) -> String {
    format!("{}: datagram {sequence} {}", shop.describe_flow(position), direction.as_str())
}
