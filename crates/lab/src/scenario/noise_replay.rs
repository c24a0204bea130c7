//! Applies a noise trace to the gateways of a scenario.
//!
//! The gateways of a role take the trace's machines of that role in turn, and each takes one thread
//! of its machine. Every pass over the machines starts at another time of the trace, which repeats.
//! Packets follow the time of their hub, so a hub's pauses coincide with its delays as recorded.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use nestgate_wire::{Role, Timestamp};
use rustc_hash::FxHashMap;

use super::noise_trace::TraceHost;
use super::{Plan, ScenarioError, derive_seed, read_text};
use crate::gateway_index::GatewayIndex;
use crate::noise::{Channel, Hold, find_holds, normalize_holds};
use crate::scenario::NoiseTrace;

/// A recording of shared virtual machines; `docs/internals/simulator.md` describes it.
const BUILT_IN_TRACE: &str = include_str!("../noise/shared-machines.csv");

/// The holds of each gateway of a plan. The default value has none.
#[derive(Debug, Default)]
pub struct NoiseReplay {
    /// The normalized holds of each channel of the trace, with scaled lengths.
    series: Vec<Vec<Hold>>,
    /// Indices in `series`, by sending and receiving machine.
    delay_series: FxHashMap<[TraceHost; 2], usize>,
    /// Indexed by `Role as usize` and the gateway's index. Empty for a role that the trace lacks.
    assignments: [Vec<Assignment>; 3],
    period_nanos: u64,
}

/// One gateway's part of the trace.
#[derive(Clone, Copy, Debug)]
struct Assignment {
    host: TraceHost,
    /// The index of its pauses in `series`.
    pause_series: Option<usize>,
    /// The time of the trace at the origin of the reference clock.
    offset: Duration,
}

impl NoiseReplay {
    /// Reads the trace that the scenario of `plan` names.
    pub(crate) fn load(plan: &Plan) -> Result<Self, ScenarioError> {
        let Some(noise) = &plan.scenario.noise else { return Ok(Self::default()) };
        let trace = match &noise.trace {
            Some(path) => {
                let path = plan.scenario.path.parent().unwrap_or(Path::new("")).join(path);
                NoiseTrace::parse(&read_text(&path)?, &path)?
            }
            None => NoiseTrace::parse(BUILT_IN_TRACE, Path::new("../noise/shared-machines.csv"))?,
        };
        Ok(Self::new(plan, &trace, noise.length_factor))
    }

    pub(crate) fn new(plan: &Plan, trace: &NoiseTrace, length_factor: f64) -> Self {
        let mut replay = Self::default();
        let mut hosts = BTreeSet::new();
        let mut pause_series = FxHashMap::<_, Vec<_>>::default();
        for (index, (&(host, channel), holds)) in trace.channels.iter().enumerate() {
            let scale = |hold: &Hold| {
                hold.start..hold.start + (hold.end - hold.start).mul_f64(length_factor)
            };
            let mut holds = Vec::from_iter(holds.iter().map(scale));
            normalize_holds(&mut holds);
            let end_nanos = holds.last().map_or(0, |hold| hold.end.as_nanos());
            replay.period_nanos = replay.period_nanos.max(end_nanos).max(1);
            replay.series.push(holds);
            hosts.insert(host);
            match channel {
                Channel::Thread(_) => pause_series.entry(host).or_default().push(index),
                Channel::Packets(peer) => {
                    hosts.insert(peer);
                    replay.delay_series.insert([host, peer], index);
                }
            }
        }
        let seed = plan.scenario.seed;
        for (role, gateway_count) in [
            (Role::Shop, plan.shops.len()),
            (Role::Hub, plan.hub_count),
            (Role::Connector, plan.connector_count),
        ] {
            let hosts = Vec::from_iter(hosts.iter().copied().filter(|host| host.role == role));
            // A scenario with few gateways gets other machines with another seed.
            let first_host = derive_seed(seed, "noise host", role as usize) as u16 as usize;
            let assign = |index: usize| {
                let host = hosts[(first_host + index) % hosts.len()];
                let thread = derive_seed(seed, &format!("noise thread of {role}"), index) as usize;
                let offset_nanos = derive_seed(seed, "noise offset", index / hosts.len());
                Assignment {
                    host,
                    pause_series: pause_series.get(&host).map(|all| all[thread % all.len()]),
                    offset: Duration::from_nanos(offset_nanos % replay.period_nanos),
                }
            };
            let indices = (0..gateway_count).filter(|_| !hosts.is_empty());
            replay.assignments[role as usize] = indices.map(assign).collect();
        }
        replay
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.series.is_empty()
    }

    /// Returns when `gateway` runs if it has work at `time`.
    pub(crate) fn get_resume_time(&self, gateway: GatewayIndex, time: Timestamp) -> Timestamp {
        self.find_pauses(gateway).map_or(time, |series| series.get_release_time(time))
    }

    /// Returns the earliest arrival of a packet that is sent at `time`. It keeps the packets' order.
    pub(crate) fn get_arrival_time(&self, ends: [GatewayIndex; 2], time: Timestamp) -> Timestamp {
        self.find_delays(ends).map_or(time, |series| series.get_release_time(time))
    }

    /// Lists the pauses of `gateway` that overlap `interval`.
    pub(crate) fn list_pauses(&self, gateway: GatewayIndex, interval: &Hold) -> Vec<Hold> {
        self.find_pauses(gateway).map(|series| series.list_holds(interval)).unwrap_or_default()
    }

    /// Lists the holds of the packets between `ends` that overlap `interval`.
    pub(crate) fn list_delays(&self, ends: [GatewayIndex; 2], interval: &Hold) -> Vec<Hold> {
        self.find_delays(ends).map(|series| series.list_holds(interval)).unwrap_or_default()
    }

    fn find_assignment(&self, gateway: GatewayIndex) -> Option<Assignment> {
        self.assignments[gateway.role as usize].get(gateway.index).copied()
    }

    fn find_pauses(&self, gateway: GatewayIndex) -> Option<RepeatedHolds<'_>> {
        let Assignment { pause_series, offset, .. } = self.find_assignment(gateway)?;
        Some(self.repeat_series(pause_series?, offset))
    }

    fn find_delays(&self, ends: [GatewayIndex; 2]) -> Option<RepeatedHolds<'_>> {
        let (source, destination) =
            (self.find_assignment(ends[0])?, self.find_assignment(ends[1])?);
        let index = *self.delay_series.get(&[source.host, destination.host])?;
        let offset = if ends[0].role == Role::Hub { source.offset } else { destination.offset };
        Some(self.repeat_series(index, offset))
    }

    fn repeat_series(&self, index: usize, offset: Duration) -> RepeatedHolds<'_> {
        RepeatedHolds { holds: &self.series[index], offset, period_nanos: self.period_nanos }
    }
}

/// Holds that repeat every `period_nanos`, and are shifted by `offset` toward the origin.
struct RepeatedHolds<'a> {
    holds: &'a [Hold],
    offset: Duration,
    period_nanos: u64,
}

impl RepeatedHolds<'_> {
    fn get_release_time(&self, time: Timestamp) -> Timestamp {
        if time == Timestamp::MAX {
            return time;
        }
        let trace_time = Timestamp::from_nanos((time + self.offset).as_nanos() % self.period_nanos);
        let started_holds = &self.holds[..self.holds.partition_point(|h| h.start <= trace_time)];
        time + started_holds.last().map_or(Duration::ZERO, |hold| hold.end - trace_time)
    }

    fn list_holds(&self, interval: &Hold) -> Vec<Hold> {
        let [start, end] = [interval.start, interval.end].map(|time| time + self.offset);
        let cycles = start.as_nanos() / self.period_nanos..=end.as_nanos() / self.period_nanos;
        let holds = cycles.flat_map(|cycle| {
            let shift = Duration::from_nanos(cycle * self.period_nanos);
            let holds = find_holds(self.holds, &(start - shift..end - shift)).iter();
            holds.map(move |hold| hold.start + shift - self.offset..hold.end + shift - self.offset)
        });
        holds.collect()
    }
}
