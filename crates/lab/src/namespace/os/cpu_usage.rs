//! Samples what the programs of a run, and their machine, do with its cores.

use std::collections::{BTreeMap, HashMap};
use std::fs;

use nestgate_wire::Timestamp;

use super::scheduling::list_cores;
use super::system::{MICROS_PER_TICK, read_user_and_kernel_micros};
use crate::history::{MachineUsage, ProcessTimes, Program};

/// The fields of a `cpuN` line of proc_stat(5), counted after its name.
const IDLE_FIELD: usize = 3;
const IO_WAIT_FIELD: usize = 4;
const STEAL_FIELD: usize = 7;

/// Its totals keep the time of the processes that have exited.
#[derive(Default)]
pub(crate) struct UsageSampler {
    /// The previous sample of each process, by its ID in `/proc`.
    processes: HashMap<u32, ProcessTimes>,
    totals: BTreeMap<Program, ProcessTimes>,
}

impl UsageSampler {
    pub(crate) fn sample_usage(
        &mut self,
        machine: usize,
        time: Timestamp,
        processes: impl Iterator<Item = (Program, u32)>,
    ) -> MachineUsage {
        for (program, host_pid) in processes {
            if let Some(times) = read_process_times(host_pid) {
                self.add_sample(program, host_pid, times);
            }
        }
        let text = fs::read_to_string("/proc/stat").unwrap_or_default();
        let sum_field = |field| sum_core_ticks(&text, list_cores(), field) * MICROS_PER_TICK;
        MachineUsage {
            machine,
            time,
            core_count: list_cores().len(),
            programs: self.totals.clone(),
            withheld_micros: sum_field(STEAL_FIELD),
            disk_micros: sum_field(IO_WAIT_FIELD),
            idle_micros: sum_field(IDLE_FIELD),
        }
    }

    fn add_sample(&mut self, program: Program, host_pid: u32, times: ProcessTimes) {
        let previous = self.processes.insert(host_pid, times).unwrap_or_default();
        let total = self.totals.entry(program).or_default();
        total.user_micros += times.user_micros.saturating_sub(previous.user_micros);
        total.kernel_micros += times.kernel_micros.saturating_sub(previous.kernel_micros);
        // A thread that exits takes its waiting time with it.
        total.waiting_micros += times.waiting_micros.saturating_sub(previous.waiting_micros);
    }
}

fn read_process_times(host_pid: u32) -> Option<ProcessTimes> {
    let [user_micros, kernel_micros] = read_user_and_kernel_micros(host_pid)?;
    let threads = fs::read_dir(format!("/proc/{host_pid}/task")).ok()?;
    let waits_ns = threads.filter_map(|thread| {
        let text = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        text.split_whitespace().nth(1)?.parse::<u64>().ok()
    });
    Some(ProcessTimes { user_micros, kernel_micros, waiting_micros: waits_ns.sum::<u64>() / 1000 })
}

/// Sums one field over the lines of `cores` in the text of `/proc/stat`.
fn sum_core_ticks(text: &str, cores: &[usize], field: usize) -> u64 {
    let ticks = text.lines().filter_map(|line| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        cores.contains(&core.parse().ok()?).then_some(())?;
        fields.split_whitespace().nth(field)?.parse::<u64>().ok()
    });
    ticks.sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_of_the_lab_count() {
        let text = "cpu  9 9 9 9 9 9 9 9\ncpu0 0 0 0 1 2 0 0 3\ncpu1 0 0 0 10 20 0 0 30\n\
                    cpu10 0 0 0 100 200 0 0 300\nintr 1 2 3 4 5 6 7 8\n";
        let sums = [IDLE_FIELD, IO_WAIT_FIELD, STEAL_FIELD]
            .map(|field| sum_core_ticks(text, &[0, 10], field));
        assert_eq!(sums, [101, 202, 303]);
    }

    #[test]
    fn restarted_process_adds_to_the_time_of_its_predecessor() {
        let mut sampler = UsageSampler::default();
        for (host_pid, user_micros) in [(1, 50), (1, 70), (2, 5)] {
            let times = ProcessTimes { user_micros, ..ProcessTimes::default() };
            sampler.add_sample(Program::Hub, host_pid, times);
        }
        assert_eq!(sampler.totals[&Program::Hub].user_micros, 75);
    }
}
