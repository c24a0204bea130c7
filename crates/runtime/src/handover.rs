//! Replaces the process of a shop or a connector without closing a socket.
//!
//! The new process, the successor, connects to the admin socket of the old one, the predecessor.
//!
//! 1. The predecessor sends an [`Offer`] with its listeners and devices, and keeps forwarding.
//! 2. The successor sets up its workers, and sends [`Step::Ready`].
//! 3. Each old worker stops, and sends its flows and their sockets to its new counterpart.
//! 4. The successor sends [`Step::Imported`], and the predecessor answers [`Step::Commit`].
//! 5. The successor closes the connection and starts its workers, and the predecessor stops.
//!
//! The successor uses no socket before it has read the commit, so until then the predecessor can kill
//! it and resume. After an `upgrade` command, the module `rollback` covers later failures.

mod channel;
mod descriptors;
mod predecessor;
mod process;
mod successor;

use nestgate_policy::ShopRecord;
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

pub(crate) use self::channel::Channel;
pub(crate) use self::descriptors::{
    bind_beside_predecessor, inherit_or_open, take_covered_listeners,
};
pub(crate) use self::predecessor::{ExportRequest, Handover, SuccessorEnd, spawn_successor};
pub(crate) use self::process::{SuccessorProcess, WatcherProcess};
pub(crate) use self::successor::Successor;

/// The argument that makes a gateway command the successor of a running process.
pub const TAKE_OVER_ARGUMENT: &str = "take-over";
/// The environment variable that carries a `RollbackState` through `exec`.
pub(crate) const ROLLBACK_STATE_VARIABLE: &str = "NESTGATE_ROLLBACK_STATE";
/// Increases when a release cannot read the state of the previous one.
const FORMAT_VERSION: u32 = 1;

/// How a shop or a connector starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// With no flows. It fails if the gateway is running.
    Fresh,
    /// With the sockets and flows of the running process, which then exits.
    TakeOver,
}

/// Its descriptors are those of `descriptor_names`, followed by one channel per worker.
#[derive(Serialize, Deserialize)]
struct Offer {
    format_version: u32,
    process: ProcessState,
    descriptor_names: Vec<String>,
    /// The number of descriptors that the predecessor has open.
    open_descriptor_count: usize,
}

/// The state that belongs to no single worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProcessState {
    pub(crate) key: PublicKey,
    pub(crate) roster: Option<Vec<ShopRecord>>,
    pub(crate) shop_ranges: Vec<ipnet::IpNet>,
    #[serde(default)]
    pub(crate) inventory_prefixes: Vec<ipnet::IpNet>,
    /// The text of the installed nftables table. Installing it again could reorder datagrams.
    pub(crate) installed_table: String,
    /// The policy version of that table. The predecessor can install later ones until it stops.
    #[serde(default)]
    pub(crate) rule_version: Option<nestgate_wire::PolicyVersion>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Step {
    Ready,
    Imported,
    Commit,
}
