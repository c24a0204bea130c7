//! The part of a history that does not belong to one shop's traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::Role;

use super::Window;
use super::noise::MeasuredNoise;
use crate::history::{
    GatewayEvent, GatewayIndex, HarnessRecord, Histogram, Host, LinkBin, LinkId, LinkSeries,
    MachineUsage, Record,
};
use crate::scenario::{FaultAction, Plan};

/// An application that misdelivers does so often, and the first cases suffice.
const MAX_INCIDENT_COUNT: usize = 100_000;

/// Faults, upstreams, gateway facts and the accuracy of the harness.
pub(crate) struct RunHistory {
    pub(crate) plan: Arc<Plan>,
    /// In order of their start.
    pub(crate) faults: Vec<InjectedFault>,
    /// Indexed by upstream and direction.
    pub(crate) upstreams: Vec<[LinkHistory; 2]>,
    /// Each gateway's events in time order, without its flow log.
    pub(crate) gateways: BTreeMap<GatewayIndex, Vec<(f64, GatewayEvent)>>,
    /// The control stream's round trips above the base RTT, by shop.
    pub(crate) control_delays: Vec<Histogram>,
    pub(crate) harness: HarnessRecord,
    pub(crate) noise: MeasuredNoise,
    /// Each machine's samples, in time order.
    pub(crate) machine_usage: BTreeMap<usize, Vec<(f64, MachineUsage)>>,
    /// How long the shops of each machine took to start.
    pub(crate) shop_start_times: BTreeMap<usize, Duration>,
    /// The packets that were sent between machines.
    pub(crate) transit_packet_count: u64,
    /// The time of the last [`Record::CpuShortage`], or 0.
    pub(crate) cpu_shortage_at: f64,
    /// Violations that need no analysis: the invariant's number, the time and a description.
    pub(crate) incidents: Vec<(usize, f64, String)>,
    /// The bytes of accepted connections that failed within their headers, and where they were read.
    pub(crate) incomplete_headers: Vec<(Host, Vec<u8>)>,
    pub(crate) not_run: BTreeSet<String>,
    pub(crate) not_applied: BTreeSet<String>,
}

/// A fault as it happened.
pub(crate) struct InjectedFault {
    /// The index in the plan's faults.
    pub(crate) index: usize,
    pub(crate) action: FaultAction,
    /// The end is infinite if the fault is never undone.
    pub(crate) interval: Range<f64>,
    pub(crate) hubs: Vec<usize>,
    pub(crate) connectors: Vec<usize>,
}

/// The bins of one direction of a link, from the clock's origin.
#[derive(Clone, Default)]
pub(crate) struct LinkHistory {
    pub(crate) bins: Vec<LinkBin>,
    pub(crate) bin_width: f64,
}

impl RunHistory {
    pub(crate) fn new(plan: Arc<Plan>) -> Self {
        Self {
            faults: Vec::new(),
            upstreams: vec![Default::default(); plan.upstreams.len()],
            gateways: BTreeMap::new(),
            control_delays: vec![Histogram::default(); plan.shops.len()],
            harness: HarnessRecord::default(),
            noise: MeasuredNoise::default(),
            machine_usage: BTreeMap::new(),
            shop_start_times: BTreeMap::new(),
            transit_packet_count: 0,
            cpu_shortage_at: 0.0,
            incidents: Vec::new(),
            incomplete_headers: Vec::new(),
            not_run: BTreeSet::new(),
            not_applied: BTreeSet::new(),
            plan,
        }
    }

    /// Returns `false` if the record names something that the plan does not have.
    pub(crate) fn add_record(&mut self, record: &Record) -> bool {
        match record {
            Record::Link(
                series @ LinkSeries { link: LinkId::Upstream { index, direction }, .. },
            ) => {
                let Some(upstream) = self.upstreams.get_mut(*index) else { return false };
                upstream[*direction as usize].add_series(series);
            }
            Record::Fault(fault) => {
                let Some(scheduled) = self.plan.faults.get(fault.index) else { return false };
                let end = fault.end.map_or(f64::INFINITY, |end| end.as_secs_f64());
                self.faults.push(InjectedFault {
                    index: fault.index,
                    action: scheduled.action.clone(),
                    interval: fault.start.as_secs_f64()..end,
                    hubs: fault.hubs.clone(),
                    connectors: fault.connectors.clone(),
                });
            }
            Record::Gateway { time, gateway, event: GatewayEvent::UnexpectedExit(detail) } => {
                self.add_incident(7, time.as_secs_f64(), format!("{gateway} exited: {detail}"));
            }
            Record::Gateway { time, gateway, event } => {
                self.gateways
                    .entry(*gateway)
                    .or_default()
                    .push((time.as_secs_f64(), event.clone()));
            }
            Record::ClearText { time, shop } => {
                let detail = format!("shop {shop}: an uplink carried payload in clear");
                self.add_incident(7, time.as_secs_f64(), detail);
            }
            Record::Misdelivery { time, host, reliable, detail } => {
                let detail = match host {
                    Host::Shop(index) => format!("shop {index}: {detail}"),
                    Host::Connector(index) => format!("connector {index}: {detail}"),
                };
                self.add_incident(if *reliable { 1 } else { 3 }, time.as_secs_f64(), detail);
            }
            Record::Harness(part) => {
                let total = &mut self.harness;
                total.lateness.merge(&part.lateness);
                total.packet_count += part.packet_count;
                total.dropped_packet_count += part.dropped_packet_count;
                total.transit_lost_packet_count += part.transit_lost_packet_count;
                total.transit_delay.merge(&part.transit_delay);
                total.clock_error_micros = total.clock_error_micros.max(part.clock_error_micros);
                for (total, part) in total.voice_residence.iter_mut().zip(&part.voice_residence) {
                    total.merge(part);
                }
                for (total, part) in total.frames.iter_mut().zip(part.frames) {
                    total.received.merge(part.received);
                    total.sent.merge(part.sent);
                }
            }
            Record::IncompleteHeader { host, bytes } => {
                self.incomplete_headers.push((*host, bytes.clone()))
            }
            Record::ControlDelay { shop, added_delay } => {
                let Some(delays) = self.control_delays.get_mut(*shop) else { return false };
                delays.record(*added_delay);
            }
            Record::CpuShortage(time) => {
                self.cpu_shortage_at = self.cpu_shortage_at.max(time.as_secs_f64())
            }
            Record::MachineUsage(usage) => {
                let samples = self.machine_usage.entry(usage.machine).or_default();
                samples.push((usage.time.as_secs_f64(), (**usage).clone()));
            }
            Record::ShopsStarted { machine, duration } => {
                self.shop_start_times.insert(*machine, *duration);
            }
            Record::TransitPackets(count) => self.transit_packet_count += count,
            Record::Noise(noise) => self.noise.add_record(noise),
            Record::Placement { machine, gateways } => {
                self.noise.machines.extend(gateways.iter().map(|&gateway| (gateway, *machine)))
            }
            Record::NotRun(field) => drop(self.not_run.insert(field.clone())),
            Record::NotApplied(field) => drop(self.not_applied.insert(field.clone())),
            Record::Application { .. } | Record::Link(_) | Record::HubTraffic(_) => return false,
        }
        true
    }

    pub(crate) fn sort(&mut self) {
        self.noise.sort();
        self.faults.sort_by(|a, b| {
            a.interval.start.total_cmp(&b.interval.start).then(a.index.cmp(&b.index))
        });
        for events in self.gateways.values_mut() {
            events.sort_by(|a, b| a.0.total_cmp(&b.0));
        }
    }

    /// Converts a time of the scenario file to seconds on the reference clock.
    pub(crate) fn to_reference(&self, time_s: f64) -> f64 {
        self.plan.to_timestamp(time_s).as_secs_f64()
    }

    /// The interval from the end of warm-up to the end of traffic.
    pub(crate) fn get_default_interval(&self) -> Range<f64> {
        self.to_reference(0.0)..self.plan.get_stop_time().as_secs_f64()
    }

    pub(crate) fn get_events(&self, role: Role, index: usize) -> &[(f64, GatewayEvent)] {
        self.gateways.get(&GatewayIndex { role, index }).map_or(&[], Vec::as_slice)
    }

    /// Iterates over the events of each gateway with `role`.
    pub(crate) fn list_gateways(&self, role: Role) -> impl Iterator<Item = &[(f64, GatewayEvent)]> {
        let range = GatewayIndex { role, index: 0 }..=GatewayIndex { role, index: usize::MAX };
        self.gateways.range(range).map(|(_, events)| events.as_slice())
    }

    /// Iterates over the faults that make hubs unavailable.
    pub(crate) fn list_hub_failures(&self) -> impl Iterator<Item = &InjectedFault> {
        self.faults.iter().filter(|fault| fault.action.get_failed_hubs().is_some())
    }

    fn add_incident(&mut self, invariant: usize, time: f64, detail: String) {
        if self.incidents.len() < MAX_INCIDENT_COUNT {
            self.incidents.push((invariant, time, detail));
        }
    }
}

impl LinkHistory {
    /// Adds `series`. Several emulators can report parts of one link's traffic.
    pub(super) fn add_series(&mut self, series: &LinkSeries) {
        self.bin_width = series.link.get_bin_nanos() as f64 / 1e9;
        let first_bin = series.first_bin as usize;
        let bin_count = self.bins.len().max(first_bin + series.bins.len());
        self.bins.resize_with(bin_count, LinkBin::default);
        for (total, part) in self.bins[first_bin..].iter_mut().zip(&series.bins) {
            total.offered_bytes += part.offered_bytes;
            total.departed_bytes += part.departed_bytes;
            total.lost_packets += part.lost_packets;
            total.queue_delays.merge(&part.queue_delays);
            total.capacity_bytes = total.capacity_bytes.max(part.capacity_bytes);
        }
    }

    /// The indices of the bins that overlap `interval`.
    pub(crate) fn find_bins(&self, interval: &Range<f64>) -> Range<usize> {
        let end = ((interval.end / self.bin_width - 1e-9).ceil() as usize).min(self.bins.len());
        ((interval.start / self.bin_width + 1e-9) as usize).min(end)..end
    }

    pub(crate) fn get_bin_interval(&self, index: usize) -> Range<f64> {
        index as f64 * self.bin_width..(index + 1) as f64 * self.bin_width
    }

    /// Sums `get_value` over `interval`. A bin that is partly inside counts in proportion.
    pub(crate) fn sum_interval(
        &self,
        interval: &Range<f64>,
        get_value: fn(&LinkBin) -> u64,
    ) -> f64 {
        let get_share = |index: usize| {
            let bin = self.get_bin_interval(index);
            let overlap = bin.end.min(interval.end) - bin.start.max(interval.start);
            get_value(&self.bins[index]) as f64 * overlap / self.bin_width
        };
        self.find_bins(interval).map(get_share).sum()
    }

    /// Returns the 99th percentile of the time that the packets of `interval` waited in the buffer.
    pub(crate) fn get_queue_p99_ms(&self, interval: &Range<f64>) -> Option<f64> {
        let mut delays = Histogram::default();
        self.bins[self.find_bins(interval)].iter().for_each(|bin| delays.merge(&bin.queue_delays));
        delays.get_quantile_ms(0.99)
    }

    pub(crate) fn sum_window(&self, window: &Window, get_value: fn(&LinkBin) -> u64) -> f64 {
        window.get_intervals().iter().map(|interval| self.sum_interval(interval, get_value)).sum()
    }
}
