//! A socket filter that keeps packets from an uplink or an unlisted interface off the forwards. Their
//! addresses are local, so no routing rule applies, and a firewall reload removes the nftables check.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use libc::{BPF_ABS, BPF_JGE, BPF_JGT, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use nix::net::if_::if_nameindex;
use socket2::{SockFilter, Socket};

use super::prefixes::RulePlan;
use super::routing::RoutingTables;
use super::{RuleInputs, TUN_NAME_PREFIX};

/// The results of a socket filter, which are the number of bytes to keep.
const ACCEPT: u32 = u32::MAX;
const DROP: u32 = 0;

static FORWARDS: Mutex<Forwards> =
    Mutex::new(Forwards { ranges: Vec::new(), is_in_force: false, sockets: Vec::new() });

struct Forwards {
    /// The first and the last of each run of refused interface indexes, in ascending order.
    ///
    /// An accepted connection keeps the filter of its listener, and so does an earlier release after a
    /// downgrade. So the filter must not refuse an interface that appears later.
    ranges: Vec<(u32, u32)>,
    /// Until then, an inherited socket keeps its filter: the predecessor continues if the upgrade fails.
    is_in_force: bool,
    sockets: Vec<Weak<Socket>>,
}

/// Gives a forward's new socket the current filter. Call it before the socket is bound.
pub(crate) fn attach_forward_filter(socket: &Socket) -> io::Result<()> {
    attach_filter(socket, &lock_forwards().ranges)
}

/// Makes a forward's new or inherited socket follow [`update_forward_filter`], and removes its mark:
/// an answer to a client behind the tunnel must be intercepted.
pub(crate) fn register_forward(socket: &Arc<Socket>) -> io::Result<()> {
    // Setting a mark needs a capability.
    if socket.mark()? != 0 {
        socket.set_mark(0)?;
    }
    let mut forwards = lock_forwards();
    forwards.sockets.retain(|socket| socket.strong_count() > 0);
    forwards.sockets.push(Arc::downgrade(socket));
    if forwards.is_in_force { attach_filter(socket, &forwards.ranges) } else { Ok(()) }
}

/// Sets the filter of new sockets. Call it before a forward is opened.
pub(crate) fn initialize_forward_filter(inputs: &RuleInputs) -> anyhow::Result<()> {
    if inputs.forwards.is_empty() {
        return Ok(());
    }
    let plan = inputs.build_plan(&RoutingTables::open()?.list_routes()?);
    lock_forwards().ranges = read_refused_ranges(inputs, &plan)?;
    Ok(())
}

/// Gives every forward the filter for the host's present interfaces.
pub(super) fn update_forward_filter(inputs: &RuleInputs, plan: &RulePlan) -> anyhow::Result<()> {
    if inputs.forwards.is_empty() {
        return Ok(());
    }
    let ranges = read_refused_ranges(inputs, plan)?;
    let mut forwards = lock_forwards();
    if !forwards.is_in_force || forwards.ranges != ranges {
        let mut sockets = forwards.sockets.iter().filter_map(Weak::upgrade);
        sockets.try_for_each(|socket| attach_filter(&socket, &ranges))?;
        (forwards.ranges, forwards.is_in_force) = (ranges, true);
    }
    Ok(())
}

/// The indexes of the interfaces that are untrusted or unlisted.
fn read_refused_ranges(inputs: &RuleInputs, plan: &RulePlan) -> io::Result<Vec<(u32, u32)>> {
    let listed = &inputs.config.interfaces;
    let is_refused = |name: &str| {
        let is_own = name == "lo" || name.starts_with(TUN_NAME_PREFIX);
        plan.untrusted_names.contains(name)
            || !(is_own || listed.is_empty() || listed.iter().any(|it| it == name))
    };
    let interfaces = if_nameindex()?;
    let verdicts =
        interfaces.iter().map(|it| (it.index(), is_refused(&it.name().to_string_lossy())));
    Ok(list_refused_ranges(verdicts.collect()))
}

/// `verdicts` has the index of each interface, and whether it is refused.
fn list_refused_ranges(mut verdicts: Vec<(u32, bool)>) -> Vec<(u32, u32)> {
    verdicts.sort_unstable();
    let runs = verdicts.chunk_by(|first, second| first.1 == second.1).filter(|run| run[0].1);
    runs.map(|run| (run[0].0, run[run.len() - 1].0)).collect()
}

fn attach_filter(socket: &Socket, ranges: &[(u32, u32)]) -> io::Result<()> {
    let interface_index = (libc::SKF_AD_OFF + libc::SKF_AD_IFINDEX) as u32;
    let mut program = vec![(BPF_LD | BPF_W | BPF_ABS, 0, 0, interface_index)];
    for &(first, last) in ranges {
        program.extend([
            (BPF_JMP | BPF_JGT | BPF_K, 2, 0, last),
            (BPF_JMP | BPF_JGE | BPF_K, 0, 1, first),
            (BPF_RET | BPF_K, 0, 0, DROP),
        ]);
    }
    program.push((BPF_RET | BPF_K, 0, 0, ACCEPT));
    let program =
        program.into_iter().map(|(code, jt, jf, k)| SockFilter::new(code as u16, jt, jf, k));
    socket.attach_filter(&Vec::from_iter(program))
}

fn lock_forwards() -> MutexGuard<'static, Forwards> {
    FORWARDS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_span_no_admitted_interface_and_no_later_one() {
        let verdicts = vec![(9, true), (1, false), (2, true), (5, true), (7, false)];
        assert_eq!(list_refused_ranges(verdicts), [(2, 5), (9, 9)]);
    }
}
