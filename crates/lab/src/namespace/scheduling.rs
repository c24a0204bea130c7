//! Gives the lab's processes their cores and priorities.
//!
//! Real gateways have a machine each. Real-time priority approximates that: a thread that wakes
//! gets any core that runs no other real-time thread, whereas the normal scheduler stops looking
//! for an idle core on a busy machine (see `journal/link-emulator.md`). Without `CAP_SYS_NICE` the
//! priorities stay as they are.
//!
//! A run on several machines uses nice values and no reserved cores instead, because real-time
//! threads starve the threads that carry a virtual machine's network (see `journal/fleet.md`).

use std::sync::{LazyLock, OnceLock};

use nestgate_wire::Role;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::prctl;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

/// One of this many cores is reserved for the emulator. With fewer cores, all are shared.
const CORES_PER_EMULATOR_CORE: usize = 4;
/// Priorities. A hub or a connector must not queue behind a thousand shops.
const SHOP_PRIORITY: i32 = 1;
const DATACENTER_PRIORITY: i32 = 2;
const GENERATOR_PRIORITY: i32 = 3;
const EMULATOR_PRIORITY: i32 = 4;
/// Without real-time scheduling, each priority above the lowest lowers the nice value by this.
const NICE_STEP: i32 = 3;
/// With more shops, a machine is short of CPU time.
const MAX_SHOPS_FOR_FINE_TIMING: usize = 500;
const CALLING_THREAD: Pid = Pid::from_raw(0);

/// The cores that the lab may use, read before [`reserve_emulator_cores`] narrows them.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let set = sched_getaffinity(CALLING_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
});

static PROFILE: OnceLock<Profile> = OnceLock::new();

/// How the threads of one run are scheduled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Profile {
    is_realtime: bool,
    /// Whether emulators and generators save wake-ups at the cost of precision.
    pub(super) is_coarse: bool,
}

impl Profile {
    pub(super) fn new(shop_count: usize, has_several_machines: bool) -> Self {
        Self {
            is_realtime: !has_several_machines,
            is_coarse: has_several_machines || shop_count > MAX_SHOPS_FOR_FINE_TIMING,
        }
    }
}

/// Sets the profile of this process, before it configures any thread.
pub(super) fn set_profile(profile: Profile) {
    _ = PROFILE.set(profile);
}

pub(super) fn get_profile() -> Profile {
    PROFILE.get().copied().unwrap_or(Profile::new(0, false))
}

/// Returns the number of cores that the lab may use.
pub(super) fn get_core_count() -> usize {
    CORES.len().max(1)
}

/// Returns the most emulator shards that this machine should run.
pub(super) fn get_max_shard_count() -> usize {
    get_core_count().div_ceil(CORES_PER_EMULATOR_CORE)
}

/// Keeps the calling thread, and the threads and processes that it starts, off the shards' cores,
/// unless the run is short of CPU time.
pub(super) fn reserve_emulator_cores(shard_count: usize) {
    if !get_profile().is_coarse && CORES.len() >= CORES_PER_EMULATOR_CORE {
        set_cores(&CORES[..CORES.len() - shard_count]);
    }
}

/// Prepares the calling thread to run a shard.
pub(super) fn configure_shard_thread(shard: usize) {
    if get_profile().is_realtime && CORES.len() >= CORES_PER_EMULATOR_CORE {
        set_cores(&[CORES[CORES.len() - 1 - shard]]);
    }
    _ = prctl::set_timerslack(1);
    set_priority(EMULATOR_PRIORITY);
}

/// Prepares the calling thread to run a generator.
pub(super) fn configure_generator_thread() {
    _ = prctl::set_timerslack(1);
    set_priority(GENERATOR_PRIORITY);
}

/// Prepares the calling thread to start a gateway, which inherits its priority.
pub(super) fn configure_gateway_thread(role: Role) {
    set_priority(if role == Role::Shop { SHOP_PRIORITY } else { DATACENTER_PRIORITY });
}

fn set_cores(cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| _ = set.set(core));
    _ = sched_setaffinity(CALLING_THREAD, &set);
}

fn set_priority(priority: i32) {
    let parameters = libc::sched_param { sched_priority: priority };
    #[expect(unsafe_code)]
    // SAFETY: the calls only read their arguments. On Linux they affect only the calling thread.
    unsafe {
        if get_profile().is_realtime {
            libc::sched_setscheduler(0, libc::SCHED_RR, &parameters);
        } else {
            libc::setpriority(libc::PRIO_PROCESS, 0, (SHOP_PRIORITY - priority) * NICE_STEP);
        }
    }
}
