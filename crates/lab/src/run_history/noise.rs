//! The pauses and delays of a run's machines: measured, replayed, or injected as faults.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{Role, Timestamp};

use super::{RunHistory, ShopHistory, Window, to_timestamp};
use crate::history::{GatewayIndex, Histogram, HubTraffic};
use crate::noise::{Channel, Hold, NoiseRecord, find_holds, normalize_holds, sum_held_time};
use crate::scenario::{FaultAction, NoiseTrace, convert_millis};

/// The exported trace has at most this many machines of each role. Its size grows with their square.
const MAX_EXPORTED_MACHINE_COUNT: usize = 8;
/// A simulated control stream has this many probes in each bin of hub traffic: about a call's rate.
const PROBES_PER_BIN: u32 = 12;
/// What a machine that is on time may add to a round trip at p99: the 2 ms of a valid run, at each
/// of the four hops.
const MAX_MACHINE_DELAY: Duration = Duration::from_millis(8);

/// What the machines of a run have measured.
#[derive(Default)]
pub(crate) struct MeasuredNoise {
    /// The machine of each gateway.
    pub(crate) machines: BTreeMap<GatewayIndex, usize>,
    channels: BTreeMap<(usize, Channel), Vec<Hold>>,
}

impl MeasuredNoise {
    pub(crate) fn add_record(&mut self, NoiseRecord { machine, channel, holds }: &NoiseRecord) {
        self.channels.entry((*machine, *channel)).or_default().extend_from_slice(holds);
    }

    pub(crate) fn sort(&mut self) {
        self.channels.values_mut().for_each(normalize_holds);
    }

    /// Returns the holds that start in `interval`, with times from its start.
    pub(crate) fn export_trace(&self, interval: &Hold) -> NoiseTrace {
        let mut hosts = BTreeMap::<usize, Vec<GatewayIndex>>::new();
        for role in Role::ALL {
            let machines = self.machines.iter().filter(|(gateway, _)| gateway.role == role);
            let machines = BTreeSet::from_iter(machines.map(|(_, &machine)| machine));
            for (index, machine) in
                machines.into_iter().take(MAX_EXPORTED_MACHINE_COUNT).enumerate()
            {
                hosts.entry(machine).or_default().push(GatewayIndex { role, index });
            }
        }
        let list_hosts = |machine| hosts.get(&machine).into_iter().flatten().copied();
        let shift = interval.start - Timestamp::ZERO;
        let mut trace = NoiseTrace::default();
        for (&(machine, channel), holds) in &self.channels {
            let channels = match channel {
                Channel::Thread(thread) => vec![Channel::Thread(thread)],
                Channel::Packets(peer) => list_hosts(peer).map(Channel::Packets).collect(),
            };
            let holds = holds.iter().filter(|hold| interval.contains(&hold.start));
            let holds = Vec::from_iter(holds.map(|hold| hold.start - shift..hold.end - shift));
            for host in list_hosts(machine).filter(|_| !holds.is_empty()) {
                trace.channels.extend(channels.iter().map(|&c| ((host, c), holds.clone())));
            }
        }
        trace
    }

    /// Iterates over the holds of each thread on the machine of `gateway`.
    fn list_threads(&self, gateway: GatewayIndex) -> impl Iterator<Item = &[Hold]> {
        self.machines.get(&gateway).into_iter().flat_map(|&machine| {
            let [first, last] = [0, usize::MAX].map(|thread| (machine, Channel::Thread(thread)));
            self.channels.range(first..=last).map(|(_, holds)| holds.as_slice())
        })
    }

    fn find_delays(&self, [source, destination]: [GatewayIndex; 2]) -> Option<&[Hold]> {
        let channel = Channel::Packets(*self.machines.get(&destination)?);
        Some(self.channels.get(&(*self.machines.get(&source)?, channel))?)
    }
}

impl RunHistory {
    /// Returns 1 for a simulation too.
    pub(crate) fn count_machines(&self) -> usize {
        self.noise.machines.values().max().map_or(1, |last| last + 1)
    }

    /// Returns the longest pause of `gateway`, or of a thread on its machine, that overlaps
    /// `interval`.
    pub(crate) fn get_longest_pause_ms(&self, gateway: GatewayIndex, interval: &Range<f64>) -> f64 {
        let range = to_timestamp(interval.start)..to_timestamp(interval.end);
        let measured = self.noise.list_threads(gateway).flat_map(|holds| find_holds(holds, &range));
        let replayed = self.plan.noise.list_pauses(gateway, &range);
        let injected = self.faults.iter().filter(|fault| {
            let is_target = match (&fault.action, gateway.role) {
                (FaultAction::ShopPause { shop }, Role::Shop) => *shop == gateway.index,
                (FaultAction::HubPause { .. }, Role::Hub) => fault.hubs.contains(&gateway.index),
                (FaultAction::ConnectorPause, Role::Connector) => {
                    fault.connectors.contains(&gateway.index)
                }
                _ => false,
            };
            is_target && fault.interval.start < interval.end && interval.start < fault.interval.end
        });
        let injected_ms = injected.map(|fault| (fault.interval.end - fault.interval.start) * 1e3);
        injected_ms.fold(get_longest_ms(measured.chain(&replayed)), f64::max)
    }

    /// Returns the longest delay between the machines of `ends`, in either direction, that overlaps
    /// `interval`.
    pub(crate) fn get_longest_delay_ms(
        &self,
        ends: [GatewayIndex; 2],
        interval: &Range<f64>,
    ) -> f64 {
        let range = to_timestamp(interval.start)..to_timestamp(interval.end);
        let delays_ms = [ends, [ends[1], ends[0]]].map(|ends| {
            let measured = find_holds(self.noise.find_delays(ends).unwrap_or_default(), &range);
            get_longest_ms(measured.iter().chain(&self.plan.noise.list_delays(ends, &range)))
        });
        delays_ms[0].max(delays_ms[1])
    }

    /// Returns the percentage of the traffic's duration for which `gateway`, or the most paused
    /// thread on its machine, was paused. Faults do not count.
    pub(crate) fn get_paused_pct(&self, gateway: GatewayIndex) -> f64 {
        self.get_delayed_pct(gateway, Duration::ZERO)
    }

    /// The same for the time in which a pause had more than `min_delay` left.
    fn get_delayed_pct(&self, gateway: GatewayIndex, min_delay: Duration) -> f64 {
        let range = self.plan.to_timestamp(0.0)..self.plan.get_stop_time();
        let replayed = self.plan.noise.list_pauses(gateway, &range);
        let totals = self.noise.list_threads(gateway).chain([replayed.as_slice()]).map(|holds| {
            let shortened = holds.iter().map(|hold| hold.start..hold.end - min_delay);
            let holds = Vec::from_iter(shortened.filter(|hold| !hold.is_empty()));
            sum_held_time(&holds, &range).as_secs_f64()
        });
        100.0 * totals.fold(0.0, f64::max) / (range.end - range.start).as_secs_f64()
    }
}

impl ShopHistory<'_> {
    /// Whether the control stream, and the pauses of each machine that the shop's traffic has used,
    /// add at most [`MAX_MACHINE_DELAY`] at p99. No gateway's behaviour enters these measurements.
    pub(crate) fn has_timely_machines(&self) -> bool {
        let window = Window::new(self.run.get_default_interval());
        let routes = window.list_bins(1.0).flat_map(|bin| self.list_route(&bin));
        let control_ms = self.get_control_delays().get_quantile_ms(0.99);
        control_ms.is_none_or(|ms| convert_millis(ms) <= MAX_MACHINE_DELAY)
            && (BTreeSet::from_iter(routes).into_iter())
                .all(|gateway| self.run.get_delayed_pct(gateway, MAX_MACHINE_DELAY) <= 1.0)
    }

    /// Lists the shop, its busiest hub in `interval`, and its connector at the end of it.
    pub(crate) fn list_route(
        &self,
        interval: &Range<f64>,
    ) -> impl Iterator<Item = GatewayIndex> + use<> {
        let indices = [
            (Role::Shop, Some(self.index)),
            (Role::Hub, self.find_busiest_hub(interval)),
            (Role::Connector, self.find_connector(interval.end)),
        ];
        indices.into_iter().filter_map(|(role, index)| Some(GatewayIndex { role, index: index? }))
    }

    /// Returns the control stream's round trips above the base RTT.
    pub(crate) fn get_control_delays(&self) -> Histogram {
        let measured = &self.run.control_delays[self.index];
        let is_measured = measured.get_quantile_ms(0.99).is_some();
        if is_measured { measured.clone() } else { self.compute_control_delays() }
    }

    /// Returns the control stream of a simulation: what the replayed delays add to a round trip
    /// from the shop's machine to its hub's and its connector's. Empty without noise.
    fn compute_control_delays(&self) -> Histogram {
        let (plan, mut delays) = (&self.run.plan, Histogram::default());
        let bin_s = HubTraffic::BIN_NANOS as f64 / 1e9;
        let window = Window::new(self.run.get_default_interval());
        let base_rtts_ms =
            self.uplinks.iter().map(|(uplink, _)| uplink.base_rtt_ms.get_value(Timestamp::ZERO));
        let [access_delay, leg_delay] =
            [base_rtts_ms.reduce(f64::min).unwrap_or(0.0), plan.scenario.hubs.app_rtt_ms]
                .map(|rtt_ms| convert_millis(rtt_ms / 2.0));
        for bin in window.list_bins(bin_s).filter(|_| !plan.noise.is_empty()) {
            let Some((hub, connector)) =
                self.find_busiest_hub(&bin).zip(self.find_connector(bin.end))
            else {
                continue;
            };
            let [shop, hub, connector] =
                [(Role::Shop, self.index), (Role::Hub, hub), (Role::Connector, connector)]
                    .map(|(role, index)| GatewayIndex { role, index });
            let hops = [
                ([shop, hub], access_delay),
                ([hub, connector], leg_delay),
                ([connector, hub], leg_delay),
                ([hub, shop], access_delay),
            ];
            for index in 0..PROBES_PER_BIN {
                let start =
                    to_timestamp(bin.start + bin_s * f64::from(index) / f64::from(PROBES_PER_BIN));
                let end = hops.iter().fold(start, |time, &(ends, delay)| {
                    plan.noise.get_arrival_time(ends, time).max(time + delay)
                });
                delays.record(end - (start + 2 * (access_delay + leg_delay)));
            }
        }
        delays
    }
}

fn get_longest_ms<'a>(holds: impl Iterator<Item = &'a Hold>) -> f64 {
    holds.map(|hold| (hold.end - hold.start).as_secs_f64() * 1e3).fold(0.0, f64::max)
}
