//! What a machine and the programs on it have done with its cores.

use std::collections::BTreeMap;
use std::fmt;

use nestgate_wire::{Role, Timestamp};
use serde::{Deserialize, Serialize};

/// One sample of a machine's counters. Only their differences are meaningful.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineUsage {
    /// The machine's index.
    pub machine: usize,
    /// The time of the sample.
    pub time: Timestamp,
    /// The cores that the lab may use. The times below cover only those.
    pub core_count: usize,
    /// All processes of each program together.
    pub programs: BTreeMap<Program, ProcessTimes>,
    /// Steal time.
    pub withheld_micros: u64,
    /// Idle time while a thread waits for the disk.
    pub disk_micros: u64,
    /// Other idle time. Some kernels include the interrupts of an idle core.
    pub idle_micros: u64,
}

/// A kind of process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    /// A hub.
    Hub,
    /// A connector.
    Connector,
    /// A shop that is not hosted.
    Shop,
    /// An etcd member.
    Store,
    /// The emulator, the generators and the hosted shops.
    Lab,
}

/// The CPU times of all threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessTimes {
    /// In user space.
    pub user_micros: u64,
    /// In the kernel.
    pub kernel_micros: u64,
    /// Runnable, but without a core.
    pub waiting_micros: u64,
}

impl From<Role> for Program {
    fn from(role: Role) -> Self {
        match role {
            Role::Hub => Self::Hub,
            Role::Connector => Self::Connector,
            Role::Shop => Self::Shop,
        }
    }
}

impl fmt::Display for Program {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}
