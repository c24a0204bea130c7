//! Progress lines on standard error.

use std::collections::HashSet;
use std::io::{self, IsTerminal};
use std::time::Duration;

use nestgate_wire::Timestamp;

use super::network::get_gateway_name;
use crate::history::GatewayIndex;
use crate::scenario::Plan;

/// Returns to the start of the line and erases it.
const ERASE_LINE: &str = "\r\x1b[K";

pub(super) struct Progress<'a> {
    plan: &'a Plan,
    is_terminal: bool,
    /// The time and the hubs' byte counts of the last status line.
    previous: (Timestamp, Vec<u64>),
    /// The faults on shops that were printed, by their index in the file.
    printed_faults: HashSet<usize>,
}

impl<'a> Progress<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        Self {
            plan,
            is_terminal: io::stderr().is_terminal(),
            previous: (Timestamp::ZERO, vec![0; plan.hub_count]),
            printed_faults: HashSet::new(),
        }
    }

    /// Prints the phase and the hubs' rates: in place on a terminal, and less often elsewhere.
    pub(super) fn print_status(&mut self, time: Timestamp, hub_bytes: &[u64]) {
        let elapsed = time - self.previous.0;
        if elapsed < Duration::from_secs(if self.is_terminal { 1 } else { 5 }) {
            return;
        }
        let rates: Vec<_> = (hub_bytes.iter().zip(&self.previous.1))
            .map(|(new, old)| (new - old) as f64 * 8e-6 / elapsed.as_secs_f64())
            .collect();
        self.previous = (time, hub_bytes.to_vec());
        let run = &self.plan.scenario.run;
        let time_s = run.to_seconds(time);
        let phase = match time_s {
            ..0.0 => "warm-up".to_owned(),
            _ if time_s <= run.duration_s => format!("of {} s", run.duration_s),
            _ => "drain".to_owned(),
        };
        let (total, busiest) =
            (rates.iter().sum::<f64>(), rates.iter().copied().fold(0.0, f64::max));
        let line = format!(
            "{time_s:6.1} s {phase:8} hubs carry {total:.0} Mbit/s, the busiest {busiest:.0}"
        );
        if self.is_terminal { eprint!("{ERASE_LINE}{line}") } else { eprintln!("{line}") }
    }

    /// Prints a fault. Of a fault on many shops, only the first occurrence is printed.
    pub(super) fn print_fault(&mut self, index: usize, gateways: &[GatewayIndex]) {
        let fault = &self.plan.faults[index];
        let names: Vec<_> = match fault.action.get_shop() {
            Some(_) if !self.printed_faults.insert(fault.source_index) => return,
            Some(_) => {
                self.plan.scenario.faults[fault.source_index].groups.clone().unwrap_or_default()
            }
            None => gateways.iter().copied().map(get_gateway_name).collect(),
        };
        self.clear_line();
        let time_s = self.plan.scenario.run.to_seconds(fault.start);
        eprintln!("{time_s:6.1} s fault    {} {}", fault.kind, names.join(", "));
    }

    pub(super) fn clear_line(&self) {
        if self.is_terminal {
            eprint!("{ERASE_LINE}");
        }
    }
}
