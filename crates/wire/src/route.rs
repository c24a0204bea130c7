//! The choice of paths, and the age that a real-time datagram appears to have on each.

use std::time::Duration;

use crate::identifier::named_enum;
use crate::{Class, MAX_PATHS, PathSignal};

/// With a greater age bound, in seconds, less than 10 ms of the 150 ms limit would remain for queues.
pub const MAX_REALTIME_DELAY: f32 = 0.140;

/// The outer layer's choice of paths for one sender. Arrays are indexed by `Class as usize`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Routes {
    /// The path of session control messages, which no policy restricts.
    pub control: Option<usize>,
    /// The path of each class's datagrams, and of payment and voice streams.
    pub pinned: [Option<usize>; 4],
    /// The second path that carries a copy of payments, and that of voice.
    pub copy_paths: [Option<usize>; 2],
    /// How often each path carries voice and payments again, to repair its random loss.
    pub repeat_counts: [u8; MAX_PATHS],
    /// The paths that carry payments at least twice, because they have not proved lossless.
    pub repeats_payments: [bool; MAX_PATHS],
    /// Whether the path of voice has recently overflowed its buffer, or had a growing queue of other
    /// senders. Those are probably moving too, so no path takes lasting copies or probes.
    pub is_overloaded: bool,
    /// What is wrong with each working path.
    pub impairments: [Option<Impairment>; MAX_PATHS],
    /// The working paths that the streams of each class may use now. Real-time video can be pinned
    /// to a metered path that is not among them.
    pub usable: [[bool; MAX_PATHS]; 4],
    /// By how many levels the policy ranks each path after the pinned one. A path takes only the
    /// backlog of a class that those with a lower rank leave.
    pub preference_ranks: [[u8; MAX_PATHS]; 4],
    /// The paths that the policy forbids to each class.
    pub denied: [[bool; MAX_PATHS]; 4],
    /// The paths that can deliver a real-time datagram within its age limit.
    pub realtime_capable: [bool; MAX_PATHS],
}

impl Routes {
    /// The path of the routed packets of `class`: the pinned one, unless streams avoid that.
    pub fn get_routed_path(&self, class: Class) -> Option<usize> {
        let (pinned, usable) = (self.pinned[class as usize]?, self.usable[class as usize]);
        Some(if usable[pinned] {
            pinned
        } else {
            let ranks = self.preference_ranks[class as usize];
            (0..MAX_PATHS).filter(|&it| usable[it]).min_by_key(|&it| ranks[it]).unwrap_or(pinned)
        })
    }
}

named_enum! {
    /// Why a path that works serves calls and payments badly.
    Impairment[6] {
        /// It has a standing queue that its senders do not control.
        Congested = "congested",
        /// It loses packets.
        Lossy = "lossy",
        /// It often stalls, or loses several packets in a row.
        Unsteady = "unsteady",
        /// Its hub loses packets that another hub passes.
        HubLossy = "hub_lossy",
        /// Its hub loses the large packets that another hub passes.
        HubDropsLargePackets = "hub_drops_large_packets",
        /// Its hub's process is repeatedly frozen.
        HubStalls = "hub_stalls",
    }
}

/// What the host and its operator know about the gateway's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostClock {
    /// The gateway's clock minus the raw clock, which no time daemon adjusts.
    pub slew_nanos: i64,
    /// Present if the operator trusts the wall clock.
    pub utc: Option<UtcOffset>,
    /// The operator's declaration that no packet between shop and connector takes less than this.
    pub min_one_way_delay: Duration,
}

/// The relation between the gateway's clock and UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UtcOffset {
    /// The wall clock minus the gateway's clock.
    pub nanos: i64,
    /// The greatest difference between the wall clock and UTC.
    pub max_error: Duration,
}

named_enum! {
    /// What a sender's bound of the offset between the two gateways' clocks rests on.
    #[derive(Default)]
    AgeBoundSource[4] {
        /// The return delay of the present paths.
        #[default]
        Measured = "measured",
        /// The return delay of an earlier, faster path, and the measured skew of the clocks.
        Retained = "retained",
        /// [`HostClock::min_one_way_delay`].
        DeclaredDelay = "declared_delay",
        /// [`HostClock::utc`] of both gateways.
        TrustedClock = "trusted_clock",
    }
}

/// The part of a path's return delay that the bound of the clock offset does not add to ages.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ClockCredit {
    /// The path.
    pub path: usize,
    /// The part, in seconds.
    pub seconds: f32,
}

/// The upper bound, in seconds, that the gateways compute for the age of a datagram that crosses the
/// path of `signal`, one of `signals`, without queueing. It is infinite if the path does not work.
pub fn compute_age_bound(signal: &PathSignal, signals: &[PathSignal], credit: ClockCredit) -> f32 {
    let working = signals.iter().enumerate().filter(|(_, other)| signal.is_up() && other.is_up());
    let age_bounds = working.filter_map(|(path, other)| {
        let credit = if path == credit.path { credit.seconds } else { 0.0 };
        Some((compute_cross_rtt(signal, other)? - credit).max(0.0))
    });
    age_bounds.fold(f32::INFINITY, f32::min)
}

/// Whether a path, one of `signals`, can deliver a real-time datagram within its age limit.
pub fn is_realtime_capable(
    signal: &PathSignal,
    signals: &[PathSignal],
    credit: ClockCredit,
) -> bool {
    // While a new hub's signals replace the previous hub's, a cross RTT can be too low by chance.
    signal.base_rtt / 2.0 < MAX_REALTIME_DELAY
        && compute_age_bound(signal, signals, credit) < MAX_REALTIME_DELAY
}

/// The base delay out on `forward` and back on `backward`. It is `None` if their clock offsets
/// differ, as they do while the signals of a new hub replace those of the previous one.
fn compute_cross_rtt(forward: &PathSignal, backward: &PathSignal) -> Option<f32> {
    let difference = forward.base_forward_micros.wrapping_sub(backward.base_forward_micros);
    let cross_rtt = backward.base_rtt + difference as i32 as f32 / 1e6;
    (0.0..=forward.base_rtt + backward.base_rtt).contains(&cross_rtt).then_some(cross_rtt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PathState;

    /// Takes `(forward_ms, backward_ms, clock_offset_micros)` of each path.
    fn list_capabilities(paths: [(u32, u32, u32); 2], credit: ClockCredit) -> [bool; 2] {
        let signals = paths.map(|(forward_ms, backward_ms, offset_micros)| PathSignal {
            state: PathState::Up,
            base_rtt: (forward_ms + backward_ms) as f32 / 1e3,
            base_forward_micros: offset_micros.wrapping_add(1000 * forward_ms),
            ..PathSignal::default()
        });
        signals.map(|signal| is_realtime_capable(&signal, &signals, credit))
    }

    #[test]
    fn realtime_capability_follows_the_one_way_delays() {
        let list = |paths| list_capabilities(paths, ClockCredit::default());
        for offset in [0, u32::MAX / 2 - 50_000, u32::MAX - 50_000] {
            assert_eq!(list([(30, 30, offset), (170, 30, offset)]), [true, false]);
            assert_eq!(list([(30, 30, offset), (60, 200, offset)]), [true, true]);
            assert_eq!(list([(20, 180, offset), (180, 20, offset)]), [true, false]);
        }
        assert_eq!(list([(10, 10, 5_000_000), (300, 300, 0)]), [true, false]);
    }

    #[test]
    fn clock_credit_admits_only_the_path_with_a_short_forward_delay() {
        let paths = [(115, 115, 0), (300, 300, 0)];
        assert_eq!(list_capabilities(paths, ClockCredit::default()), [false, false]);
        let credit = ClockCredit { path: 0, seconds: 0.105 };
        assert_eq!(list_capabilities(paths, credit), [true, false]);
    }
}
