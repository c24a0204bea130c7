//! Invariant 6: policy versions.

use std::ops::Range;

use nestgate_wire::{Class, PolicyVersion, Role};

use super::Findings;
use crate::history::GatewayEvent;
use crate::run_history::{FlowHistory, RunHistory, ShopHistory};
use crate::scenario::Direction;

/// Checks the order of each gateway's applied and acknowledged versions.
pub(super) fn check_versions(run: &RunHistory, findings: &mut Findings) {
    for (gateway, events) in &run.gateways {
        let (mut applied, mut acknowledged) = (PolicyVersion(0), PolicyVersion(0));
        for (time, event) in events {
            let cause = match *event {
                GatewayEvent::PolicyApplied(version) if version < applied => {
                    format!("applied version {version} after version {applied}")
                }
                GatewayEvent::PolicyAcknowledged(version) if version < acknowledged => {
                    format!("acknowledged version {version} after version {acknowledged}")
                }
                GatewayEvent::PolicyAcknowledged(version) if version > applied => {
                    format!("acknowledged version {version} while version {applied} was in force")
                }
                GatewayEvent::PolicyApplied(version) => {
                    applied = version;
                    continue;
                }
                GatewayEvent::PolicyAcknowledged(version) => {
                    acknowledged = version;
                    continue;
                }
                _ => continue,
            };
            findings.add_violation(6, *time, format!("{gateway} {cause}"));
        }
    }
}

/// Checks from outside that a shop obeys the version that it acknowledged. Packets are encrypted,
/// but a class cannot deliver more payload than its permitted uplinks carried bytes.
pub(super) fn check_denied_links(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let events = shop.run.get_events(Role::Shop, shop.index);
    for (index, (start, event)) in events.iter().enumerate() {
        let GatewayEvent::PolicyAcknowledged(version) = event else { continue };
        let policies = &shop.run.plan.scenario.policies;
        let Some(policy) = policies.iter().find(|policy| policy.version == version.0) else {
            continue;
        };
        let successor = (events[index..].iter()).find(
            |(_, event)| matches!(event, GatewayEvent::PolicyApplied(next) if next > version),
        );
        let interval = *start..successor.map_or(f64::MAX, |(time, _)| *time);
        for class in Class::ALL.into_iter().filter(|class| policy.deny.contains_key(class)) {
            let permitted_bytes: u64 = (shop.uplinks.iter())
                .filter(|(uplink, _)| policy.is_permitted(&shop.plan.group, class, uplink.kind))
                .map(|(_, links)| &links[Direction::Up as usize])
                .flat_map(|link| &link.bins[link.find_bins(&interval)])
                .map(|bin| bin.offered_bytes)
                .sum();
            let flows = shop.flows.iter().filter(|(plan, _)| plan.class == class);
            let payload_bytes: u64 = flows.map(|(_, flow)| sum_new_payload(flow, &interval)).sum();
            if payload_bytes > permitted_bytes {
                let detail = format!(
                    "{} sent {payload_bytes} bytes of {class} after it acknowledged version \
                     {version}, but the permitted uplinks carried only {permitted_bytes}",
                    shop.plan.name
                );
                findings.add_violation(6, *start, detail);
            }
        }
    }
}

/// A lower bound on the up payload that was both sent and delivered within `interval`.
fn sum_new_payload(flow: &FlowHistory, interval: &Range<f64>) -> u64 {
    let stream_bytes = flow.list_streams(Direction::Up as usize).map(|stream| {
        let written =
            stream.written.0.iter().take_while(|(calls, _)| calls.start <= interval.start);
        let read = stream.read.0.iter().take_while(|(calls, _)| calls.end < interval.end);
        let [written, read] = [written.last(), read.last()].map(|entry| entry.map_or(0, |e| e.1));
        read.saturating_sub(written)
    });
    let datagrams = flow.datagrams[Direction::Up as usize].iter().filter(|datagram| {
        datagram.sent_at > interval.start
            && datagram.delay.is_some_and(|delay| datagram.sent_at + delay < interval.end)
    });
    stream_bytes.chain(datagrams.map(|datagram| u64::from(datagram.length))).sum()
}
