//! Derives a gateway's limits on flows and memory from its configuration and its host.

use std::sync::Arc;

use nestgate_node::{DEFAULT_MEMORY_LIMIT, ResourceBudget, Resources};
use nix::sys::resource::{Resource, getrlimit};
use nix::sys::sysinfo::sysinfo;

use crate::config::GatewayConfig;

/// The descriptors that flows leave to the store, the admin socket and tools, and to each worker.
const RESERVED_DESCRIPTORS: usize = 64;
const DESCRIPTORS_PER_WORKER: usize = 32;

pub(super) fn create_budget(
    config: &GatewayConfig,
    worker_count: usize,
) -> nix::Result<Arc<ResourceBudget>> {
    let (descriptor_limit, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let reserved_count = RESERVED_DESCRIPTORS + worker_count * DESCRIPTORS_PER_WORKER;
    let memory = match config.memory_limit_mb {
        Some(limit_mb) => u64::from(limit_mb) * 1_000_000,
        None => (sysinfo()?.ram_total() / 2).min(DEFAULT_MEMORY_LIMIT as u64),
    };
    let [descriptor_limit, memory] =
        [descriptor_limit, memory].map(|limit| usize::try_from(limit).unwrap_or(usize::MAX));
    let flow_count = descriptor_limit.saturating_sub(reserved_count);
    Ok(Arc::new(ResourceBudget::new(Resources { flow_count, memory })))
}
