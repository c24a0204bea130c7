//! The operating system's facilities: namespaces, processes, scheduling and clocks.

pub(super) mod clock;
pub(super) mod cpu_shortage;
pub(super) mod cpu_usage;
pub(super) mod netns;
pub(super) mod process;
pub(super) mod sandbox;
pub(super) mod scheduling;
pub(super) mod system;
