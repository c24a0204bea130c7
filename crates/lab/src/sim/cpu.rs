//! The CPU time of a simulated hub or connector.
//!
//! A turn of the event loop takes effect at its start, and the next one cannot start before its
//! cost has passed. The costs are those of one virtual AMD EPYC core at the fleet's traffic mix; see
//! `journal/simulated-cpu.md`.

use std::time::Duration;

/// A unit of work.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// One iteration of the event loop, with its system calls.
    Turn,
    /// The sleep after an iteration that left no work, and the wake-up.
    Wakeup,
    /// The reception and outer decryption of one packet.
    ReceivedPacket,
    /// One GSO batch that is sent.
    SentBatch,
    /// The outer encryption of one packet.
    SentPacket,
    /// One read from or write to an application, with the session's work for it.
    ApplicationCall,
    /// One byte that a session sends or delivers: the inner layer and the copies.
    ApplicationByte,
}

impl Work {
    pub(super) fn get_cost_nanos(self) -> u64 {
        match self {
            Self::Turn => 5_000,
            Self::Wakeup => 25_000,
            Self::ReceivedPacket => 2_200,
            Self::SentBatch => 8_600,
            Self::SentPacket => 600,
            Self::ApplicationCall => 15_000,
            Self::ApplicationByte => 3,
        }
    }
}

/// Adds the cost of a turn.
pub(super) struct CpuMeter {
    /// The speed relative to one core. With `None`, computation takes no time.
    speed: Option<f64>,
    cost_nanos: u64,
    total_cost: Duration,
}

impl CpuMeter {
    pub(super) fn new(speed: Option<f64>) -> Self {
        Self { speed, cost_nanos: 0, total_cost: Duration::ZERO }
    }

    pub(super) fn add_work(&mut self, work: Work, count: u64) {
        self.cost_nanos += work.get_cost_nanos() * count;
    }

    /// Whether computation takes time.
    pub(super) fn is_limited(&self) -> bool {
        self.speed.is_some()
    }

    /// How many nanoseconds of one core's work fit into `time`.
    pub(super) fn get_budget_nanos(&self, time: Duration) -> u64 {
        self.speed.map_or(u64::MAX, |speed| time.mul_f64(speed).as_nanos() as u64)
    }

    /// Returns the time that all turns would take on one core, if computation takes time.
    pub(super) fn get_total_cost(&self) -> Option<Duration> {
        self.is_limited().then_some(self.total_cost)
    }

    /// Returns the time of the work since the last call.
    pub(super) fn take_time(&mut self) -> Duration {
        let cost = Duration::from_nanos(std::mem::take(&mut self.cost_nanos));
        self.total_cost += cost;
        self.speed.map_or(Duration::ZERO, |speed| cost.div_f64(speed))
    }
}
