//! Keeps a process that hands its gateway over from consuming requests that it cannot execute.
//!
//! While the gate is closed, connections stay in the listeners' backlogs, which the successor
//! inherits, and signals stay pending, which the [watcher](crate::rollback) passes on.

use std::io;
use std::os::fd::AsFd;
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};

use rustix::event::{PollFd, PollFlags, poll};

/// The default value is open.
#[derive(Clone, Default)]
pub struct RequestGate(Arc<RwLock<()>>);

impl RequestGate {
    /// Calls `consume_request` once `source` is readable and the gate is open.
    pub(crate) fn admit_request<T>(
        &self,
        source: impl AsFd,
        consume_request: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&source, PollFlags::IN)], None))?;
        let _admission = self.0.read().unwrap_or_else(PoisonError::into_inner);
        consume_request()
    }

    /// Waits for the admitted requests. The gate is closed until the result is dropped.
    pub(crate) fn close(&self) -> RwLockWriteGuard<'_, ()> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}
