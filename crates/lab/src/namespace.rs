//! Runs a scenario on real gateway processes in network namespaces.
//!
//! A command first starts itself again in a [`Sandbox`]. There, [`run_scenario`] runs a scenario
//! and passes on its records, and [`serve_lab`] keeps a topology running for [`RunningLab`].

mod emulator;
mod fault;
mod gateways;
mod generator;
mod machines;
mod network;
mod noise;
mod os;
mod progress;
mod run;
mod session;
mod shard_map;

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard, PoisonError, mpsc};

pub use self::gateways::peer::Peer;
pub use self::gateways::stack::Stack;
pub use self::gateways::store::StoreKind;
pub use self::generator::run_generator;
pub use self::machines::cluster::Machines;
pub use self::machines::machine_record::{MachineRecords, record_machine};
pub use self::os::sandbox::{Sandbox, run_self_in_sandbox};
pub use self::run::run_scenario;
pub use self::session::{LabDescription, NodeAction, NodeDescription, RunningLab, serve_lab};
use crate::history::Record;

/// How a scenario's gateways run.
#[derive(Clone, Debug)]
pub struct Options {
    /// The programs that run as gateways.
    pub stack: Stack,
    /// The store.
    pub store: StoreKind,
    /// The worker threads of each hub.
    pub hub_worker_count: u16,
    /// The worker threads of each connector; by default in proportion to its shops.
    pub connector_worker_count: Option<u16>,
    /// How many shops are processes. The lab's threads host the others. `None` means all.
    pub shop_process_count: Option<usize>,
    /// Receives the gateways' logs and status snapshots.
    pub log_directory: Option<PathBuf>,
    /// The machines that share the run; `None` for this machine alone.
    pub machines: Option<Machines>,
}

/// Takes batches of records from any thread.
type RecordSender = mpsc::Sender<Vec<Record>>;

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
