//! Measures this machine's scheduling pauses, and replays those of a noise trace with `SIGSTOP`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::RecordSender;
use super::gateways::testbed::{Gateways, Testbed};
use super::os::clock::ReferenceClock;
use crate::history::Record;
use crate::noise::{Channel, HoldRecorder};
use crate::scenario::Plan;

/// A probe measures a pause as up to this much shorter than it was.
const PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// The replay reads the trace this far ahead, which bounds its reaction to the end of the run.
const REPLAY_STEP: Duration = Duration::from_millis(100);

/// The threads that probe and replay. They stop when this is dropped.
pub(super) struct NoiseThreads {
    is_stopped: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl NoiseThreads {
    pub(super) fn start(testbed: &Testbed, clock: ReferenceClock, records: &RecordSender) -> Self {
        let machine = testbed.placement.machine;
        let gateways = testbed.placement.list_all_local_gateways();
        _ = records.send(vec![Record::Placement { machine, gateways }]);
        let is_stopped = Arc::new(AtomicBool::new(false));
        let mut threads = Vec::new();
        for (index, policy) in testbed.cores.list_probe_policies().into_iter().enumerate() {
            let (is_stopped, records) = (is_stopped.clone(), records.clone());
            threads.push(thread::spawn(move || {
                policy.apply();
                let pauses = measure_pauses(clock, &is_stopped);
                _ = records
                    .send(vec![Record::Noise(pauses.into_record(machine, Channel::Thread(index)))]);
            }));
        }
        if !testbed.plan.noise.is_empty() {
            let (plan, gateways) = (testbed.plan.clone(), testbed.gateways.clone());
            let (is_stopped, policy) =
                (is_stopped.clone(), testbed.cores.get_generator_policy(None));
            threads.push(thread::spawn(move || {
                policy.apply();
                replay_pauses(&plan, &gateways, clock, &is_stopped);
            }));
        }
        Self { is_stopped, threads }
    }
}

impl Drop for NoiseThreads {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Records how late the calling thread wakes.
fn measure_pauses(clock: ReferenceClock, is_stopped: &AtomicBool) -> HoldRecorder {
    let mut pauses = HoldRecorder::default();
    let mut now = clock.get_time();
    while !is_stopped.load(Ordering::Relaxed) {
        let due_time = now + PROBE_INTERVAL;
        thread::sleep(clock.get_delay(due_time));
        now = clock.get_time();
        pauses.record_hold(due_time..now);
    }
    pauses
}

/// Stops each gateway process during its pauses. Hosted shops apply theirs as in the simulator.
fn replay_pauses(plan: &Plan, gateways: &Gateways, clock: ReferenceClock, is_stopped: &AtomicBool) {
    let mut step = Timestamp::ZERO..Timestamp::ZERO + REPLAY_STEP;
    while !is_stopped.load(Ordering::Relaxed) {
        let mut changes = Vec::new();
        for &gateway in gateways.keys() {
            let pauses = plan.noise.list_pauses(gateway, &step);
            let times = pauses.iter().flat_map(|pause| [pause.start, pause.end]);
            changes.extend(times.filter(|time| step.contains(time)).map(|time| (time, gateway)));
        }
        changes.sort();
        for (time, gateway) in changes {
            thread::sleep(clock.get_delay(time));
            gateways[&gateway].process.set_held(plan.noise.get_resume_time(gateway, time) > time);
        }
        thread::sleep(clock.get_delay(step.end));
        step = step.end..step.end + REPLAY_STEP;
    }
    gateways.values().for_each(|gateway| gateway.process.set_held(false));
}
