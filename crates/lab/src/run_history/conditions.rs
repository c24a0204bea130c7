//! What the scenario did to a shop at each moment: which uplinks it could use, and what disturbed
//! it. None of this comes from a gateway.

use std::ops::Range;

use nestgate_wire::{Class, Role, Timestamp};

use super::run::InjectedFault;
use super::{RunHistory, ShopHistory, Window};
use crate::history::{GatewayEvent, HubTraffic};
use crate::scenario::{Check, FaultAction, PolicySpec, SettleOn, Upstream};

/// A hub serves the shops whose traffic it carried in this time before a fault.
const SERVICE_LOOKBACK_S: f64 = 1.0;

impl RunHistory {
    /// The interval of `check`, before `settled` is applied.
    pub(crate) fn get_interval(&self, check: &Check) -> Range<f64> {
        let to_interval = |[start, end]: [f64; 2]| self.to_reference(start)..self.to_reference(end);
        check.window_s.map_or_else(|| self.get_default_interval(), to_interval)
    }

    /// The window of a check that is not about single shops. Every disturbing fault counts.
    pub(crate) fn get_window(&self, check: &Check) -> Window {
        let upstream =
            check.upstream.as_ref().and_then(|name| self.plan.scenario.upstreams.get(name));
        let faults = self.faults.iter().filter(|fault| is_disturbance(&fault.action));
        self.build_window(check, faults, upstream.into_iter().flat_map(list_upstream_changes))
    }

    /// `changes` yields each `at_s` and `ramp_s`.
    fn build_window<'a>(
        &self,
        check: &Check,
        faults: impl Iterator<Item = &'a InjectedFault>,
        changes: impl Iterator<Item = (f64, f64)>,
    ) -> Window {
        let mut window = Window::new(self.get_interval(check));
        if check.settled {
            let fault_times = faults.flat_map(|fault| [fault.interval.start, fault.interval.end]);
            let change_times = (changes.filter(|_| check.settle_on == SettleOn::All))
                .flat_map(|(at_s, ramp_s)| [at_s, at_s + ramp_s].map(|s| self.to_reference(s)));
            for time in fault_times.chain(change_times) {
                window.remove(time..time + self.plan.scenario.run.settle_s);
            }
        }
        window
    }
}

impl ShopHistory<'_> {
    /// The window of `check` for this shop.
    pub(crate) fn get_window(&self, check: &Check) -> Window {
        let faults = self.faults.iter().copied().filter(|fault| self.is_disturbed_by(fault));
        let changes = self.uplinks.iter().flat_map(|(uplink, _)| {
            let upstream = uplink.upstream.map(|index| &self.run.plan.upstreams[index].spec);
            (uplink.profile.changes.iter().map(|change| (change.at_s, change.ramp_s)))
                .chain(upstream.into_iter().flat_map(list_upstream_changes))
        });
        self.run.build_window(check, faults, changes)
    }

    /// Whether no hub that failed inside `interval` was serving the shop.
    pub(crate) fn is_bystander(&self, interval: &Range<f64>) -> bool {
        !(self.run.list_hub_failures())
            .any(|fault| interval.contains(&fault.interval.start) && self.is_disturbed_by(fault))
    }

    /// The lowest RTT, in seconds, among the uplinks that work and that `class` may use. If there
    /// is none, it is the lowest among all.
    pub(crate) fn get_best_rtt(&self, class: Class, time: f64) -> f64 {
        let timestamp = to_timestamp(time);
        let get_rtt = |position: usize| {
            self.run.plan.get_base_rtt_ms(self.plan.uplinks.start + position, timestamp) / 1e3
        };
        let positions = 0..self.uplinks.len();
        let usable = positions.clone().filter(|&position| self.is_usable(position, class, time));
        let best_rtt = usable.map(get_rtt).reduce(f64::min);
        best_rtt.or_else(|| positions.map(get_rtt).reduce(f64::min)).unwrap_or(0.0)
    }

    /// Whether the uplink at `position` works in both directions, and `class` may use it.
    pub(crate) fn is_usable(&self, position: usize, class: Class, time: f64) -> bool {
        let uplink = self.uplinks[position].0;
        let index = self.plan.uplinks.start + position;
        let is_blackholed = self.faults.iter().any(|fault| {
            matches!(&fault.action, FaultAction::UplinkBlackhole { uplinks, .. }
                if fault.interval.contains(&time) && uplinks.contains(&index))
        });
        let upstream_loss = uplink.upstream.map(|index| &self.run.plan.upstreams[index].loss_pct);
        let mut losses = uplink.loss_pct.iter().chain(upstream_loss);
        !is_blackholed
            && losses.all(|loss_pct| loss_pct.get_value(to_timestamp(time)) < 100.0)
            && self.get_policy(time).is_permitted(&self.plan.group, class, uplink.kind)
    }

    /// Iterates over the intervals in which the shop's gateway was killed or frozen.
    pub(crate) fn list_stops(&self) -> impl Iterator<Item = &Range<f64>> {
        let stops = self.faults.iter().filter(|fault| {
            matches!(fault.action, FaultAction::ShopRestart { .. } | FaultAction::ShopPause { .. })
        });
        stops.map(|fault| &fault.interval)
    }

    /// The seconds of `interval` in which the connector that had been serving the shop was frozen.
    pub(crate) fn get_connector_pause_time(&self, interval: Range<f64>) -> f64 {
        let mut running = Window::new(interval.clone());
        let pauses = self.faults.iter().filter(|fault| {
            matches!(fault.action, FaultAction::ConnectorPause) && self.is_disturbed_by(fault)
        });
        pauses.for_each(|fault| running.remove(fault.interval.clone()));
        interval.end - interval.start - running.get_length()
    }

    /// The highest version that was pushed up to `time`.
    fn get_policy(&self, time: f64) -> &PolicySpec {
        let policies = &self.run.plan.scenario.policies;
        let pushed = self.faults.iter().filter_map(|fault| match fault.action {
            FaultAction::PolicyPush { version, .. } if fault.interval.start <= time => {
                policies.iter().find(|policy| policy.version == version)
            }
            _ => None,
        });
        pushed.fold(&policies[0], |a, b| if b.version > a.version { b } else { a })
    }

    fn is_disturbed_by(&self, fault: &InjectedFault) -> bool {
        let start = fault.interval.start;
        match &fault.action {
            action if action.get_failed_hubs().is_some() => {
                self.find_serving_hub(start).is_some_and(|hub| fault.hubs.contains(&hub))
            }
            FaultAction::ConnectorKill { .. }
            | FaultAction::ConnectorPause
            | FaultAction::ConnectorUpgrade => {
                self.find_connector(start).is_some_and(|index| fault.connectors.contains(&index))
            }
            action => is_disturbance(action),
        }
    }

    /// The hub that exchanged the most bytes with the shop just before `time`.
    fn find_serving_hub(&self, time: f64) -> Option<usize> {
        let bin_width = HubTraffic::BIN_NANOS as f64 / 1e9;
        let end_bin = (time / bin_width + 1e-9) as u32;
        let earlier = &self.hub_traffic[..self.hub_traffic.partition_point(|t| t.bin < end_bin)];
        // A shop that was silent stays with the hub that it used last.
        let first_bin =
            (earlier.last()?.bin + 1).saturating_sub((SERVICE_LOOKBACK_S / bin_width) as u32);
        self.find_busiest_hub(&(f64::from(first_bin) * bin_width..time))
    }

    /// The hub that exchanged the most bytes with the shop in the bins that end in `interval`.
    pub(crate) fn find_busiest_hub(&self, interval: &Range<f64>) -> Option<usize> {
        let [start, end] = [interval.start, interval.end].map(|time| {
            self.hub_traffic.partition_point(|traffic| traffic.get_interval().end <= time + 1e-9)
        });
        let mut totals = vec![0; self.run.plan.hub_count];
        for traffic in &self.hub_traffic[start..end] {
            totals[traffic.hub] += traffic.bytes;
        }
        (0..totals.len()).filter(|&hub| totals[hub] > 0).max_by_key(|&hub| totals[hub])
    }

    /// Each time at which a connector's applications received data of the shop, with the milliseconds
    /// by which the round trip through its hub to that connector exceeded that of its best site.
    pub(crate) fn iter_added_distances(&self) -> impl Iterator<Item = (f64, f64)> {
        let plan = &self.run.plan;
        let events = self.run.get_events(Role::Shop, self.index).iter();
        let changes = events.filter(|it| matches!(it.1, GatewayEvent::HubChanged { .. }));
        let times =
            Vec::from_iter([0.0].into_iter().chain(changes.map(|it| it.0)).chain([f64::INFINITY]));
        // Other hubs can have more bytes for a moment, but only one is active between two changes.
        let hubs = times.windows(2).map(|it| (it[1], self.find_busiest_hub(&(it[0]..it[1]))));
        let hubs = Vec::from_iter(hubs);
        self.connector_activity.iter().filter_map(move |&(time, connector)| {
            let seconds = time.as_secs_f64();
            let hub = hubs.iter().find(|(end, _)| seconds < *end)?.1?;
            let rtt_ms = self.plan.site_rtts_ms.get(plan.get_hub_site(hub))?
                + plan.get_leg_rtt_ms([(Role::Hub, hub), (Role::Connector, connector)]);
            let best_ms =
                plan.get_best_site_rtt_ms(self.index, time) + plan.scenario.hubs.app_rtt_ms;
            Some((seconds, rtt_ms - best_ms))
        })
    }

    /// The connector whose applications last received data of the shop, up to `time`.
    pub(crate) fn find_connector(&self, time: f64) -> Option<usize> {
        let count = self.connector_activity.partition_point(|(at, _)| at.as_secs_f64() <= time);
        Some(self.connector_activity[..count].last()?.1)
    }
}

/// Whether `settled` omits the time after this kind of fault.
fn is_disturbance(action: &FaultAction) -> bool {
    !matches!(
        action,
        FaultAction::ClockStep { .. }
            | FaultAction::HubClockStep { .. }
            | FaultAction::PolicyPush { .. }
            | FaultAction::AppStopReading { .. }
    )
}

fn list_upstream_changes(upstream: &Upstream) -> impl Iterator<Item = (f64, f64)> {
    upstream.changes.iter().map(|change| (change.at_s, change.ramp_s))
}

pub(crate) fn to_timestamp(time: f64) -> Timestamp {
    Timestamp::from_nanos((time * 1e9).round() as u64)
}
