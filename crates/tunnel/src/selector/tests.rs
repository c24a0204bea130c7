use nestgate_wire::{PacketCounts, PathState};
use rand::SeedableRng;

use super::*;

const VOICE: usize = Class::Voice as usize;

/// A sender with fiber of 20 ms and LTE of 60 ms.
struct Sender {
    selector: PathSelector,
    rules: [PathRules; MAX_PATHS],
    has_backlog: bool,
    now: Timestamp,
    rng: StdRng,
}

impl Sender {
    fn new() -> Self {
        Self {
            selector: PathSelector::default(),
            rules: [PathRules { preferences: [Some(0); 4], ..PathRules::default() }; MAX_PATHS],
            has_backlog: false,
            now: Timestamp::ZERO,
            rng: StdRng::seed_from_u64(1),
        }
    }

    /// Runs with one signal per path and 10 ms, which `impair` changes. It takes the milliseconds.
    fn run_for(&mut self, duration_s: u32, impair: impl Fn(u32, &mut [PathSignal])) -> Routes {
        let mut routes = Routes::default();
        for millis in (0..1000 * duration_s).step_by(10) {
            self.now += Duration::from_millis(10);
            let mut signals = [PathSignal::default(); MAX_PATHS];
            for (signal, base_rtt) in signals.iter_mut().zip([0.02, 0.06]) {
                *signal =
                    PathSignal { state: PathState::Up, base_rtt, sample_interval: 0.01, ..*signal };
            }
            impair(millis, &mut signals);
            for (path, signal) in signals.iter().enumerate() {
                self.selector.record_signal(self.now, path, signal, self.has_backlog);
            }
            let credit = ClockCredit::default();
            routes =
                self.selector.select_routes(self.now, &signals, &self.rules, credit, &mut self.rng);
        }
        routes
    }
}

fn add_fiber_spikes(millis: u32, signals: &mut [PathSignal]) {
    signals[0].peak_queue_delay = if millis % 1000 == 500 { 0.05 } else { 0.0 };
}

#[test]
fn route_change_ends_the_damping() {
    let mut sender = Sender::new();
    // Runs 3 s with one `(base_rtt, queue_delay)` per path.
    let mut run_phase = |delays: [(f32, f32); 2]| {
        let routes = sender.run_for(3, |_, signals| {
            for (signal, delays) in signals.iter_mut().zip(delays) {
                (signal.base_rtt, signal.queue_delay) = delays;
            }
        });
        (routes.pinned[VOICE], sender.selector.is_damped(sender.now))
    };
    assert_eq!(run_phase([(0.02, 0.0), (0.06, 0.0)]), (Some(0), false));
    assert_eq!(run_phase([(0.02, 0.15), (0.06, 0.0)]).0, Some(1));
    assert_eq!(run_phase([(0.02, 0.0), (0.06, 0.1)]), (Some(0), true));
    assert_eq!(run_phase([(0.12, 0.0), (0.06, 0.0)]), (Some(1), false));
}

#[test]
fn repeats_follow_random_loss_and_end_with_it() {
    let mut sender = Sender::new();
    for (loss, expected_count) in [(0.001, 0), (0.01, 1), (0.05, 2), (0.0, 0)] {
        let routes = sender.run_for(30, |_, signals| signals[0].loss = loss);
        assert_eq!(routes.repeat_counts[..2], [expected_count, 0], "loss {loss}");
        assert_eq!((routes.pinned[VOICE], routes.copy_paths), (Some(0), [None; 2]));
    }
}

#[test]
fn payments_are_repeated_until_5000_packets_in_a_row_have_arrived() {
    let mut sender = Sender::new();
    // Each second has 1,000 packets.
    for (duration_s, loses_first, expected) in
        [(4, false, true), (2, false, false), (4, true, true)]
    {
        let routes = sender.run_for(duration_s, |millis, signals| {
            signals[0].sample_packets.sent = 10;
            signals[0].sample_packets.lost = u16::from(loses_first && millis == 0);
        });
        assert_eq!((routes.repeats_payments[0], routes.repeat_counts[0]), (expected, 0));
    }
}

#[test]
fn bulk_avoids_heavy_loss_only_until_it_ends() {
    let mut sender = Sender::new();
    for (loss, lost, is_usable) in [(0.5, 1, false), (0.0, 0, true)] {
        let routes = sender.run_for(3, |_, signals| {
            (signals[0].loss, signals[0].sample_packets) = (loss, PacketCounts { sent: 2, lost });
        });
        assert_eq!(routes.usable[Class::Bulk as usize][0], is_usable, "loss {loss}");
    }
}

#[test]
fn bulk_does_not_avoid_a_path_whose_heavy_loss_has_already_ended() {
    let routes = Sender::new().run_for(2, |millis, signals| {
        let counts =
            PacketCounts { sent: u16::from(millis % 50 == 0), lost: u16::from(millis == 0) };
        (signals[0].loss, signals[0].sample_packets) = (0.5, counts);
    });
    assert!(routes.usable[Class::Bulk as usize][0]);
}

#[test]
fn stalls_cause_copies_except_on_a_metered_or_denied_path() {
    let mut sender = Sender::new();
    assert_eq!(sender.run_for(2, add_fiber_spikes).copy_paths, [None; 2]);
    assert_eq!(sender.run_for(2, add_fiber_spikes).copy_paths, [Some(1); 2]);
    sender.rules[1].preferences[VOICE] = None;
    assert_eq!(sender.run_for(1, add_fiber_spikes).copy_paths, [Some(1), None]);
    sender.rules[1].metered = true;
    assert_eq!(sender.run_for(1, add_fiber_spikes).copy_paths, [None; 2]);
    sender.rules[1].metered = false;
    assert_eq!(sender.run_for(40, |_, _| ()).copy_paths, [None; 2]);
}

#[test]
fn queue_ends_the_copies_on_its_path_later_where_bulk_can_yield() {
    for (has_backlog, duration_s, expected) in
        [(false, 1, None), (true, 1, Some(1)), (true, 3, None)]
    {
        let mut sender = Sender { has_backlog, ..Sender::new() };
        sender.run_for(5, add_fiber_spikes);
        let routes = sender.run_for(duration_s, |_, signals| signals[1].queue_delay = 0.05);
        assert_eq!(routes.copy_paths[VOICE], expected, "{duration_s} s, backlog {has_backlog}");
    }
}

#[test]
fn overflowing_buffer_stops_repeats_and_lasting_copies() {
    let mut sender = Sender::new();
    assert!(!sender.run_for(1, |_, _| ()).is_overloaded);
    sender.run_for(1, |_, signals| {
        signals[0].queue_delay = 0.2;
        signals[0].loss = 0.1;
    });
    let routes = sender.run_for(10, |millis, signals| {
        add_fiber_spikes(millis, signals);
        signals.iter_mut().for_each(|signal| signal.loss = 0.03);
    });
    assert!(routes.is_overloaded);
    assert_eq!((routes.repeat_counts, routes.copy_paths), ([0; MAX_PATHS], [None; 2]));
}

#[test]
fn heavy_loss_is_repaired_only_if_the_repeats_do_not_cause_it() {
    // The loss without and with repeats, and the seconds of 100 with repeats.
    for (losses, expected_seconds) in
        [([0.3, 0.3], 90..100), ([0.05, 0.6], 0..10), ([0.2, 0.7], 0..10)]
    {
        let mut sender = Sender::new();
        let (mut is_repeating, mut repeat_seconds) = (false, 0);
        for _ in 0..100 {
            let routes =
                sender.run_for(1, |_, signals| signals[0].loss = losses[usize::from(is_repeating)]);
            is_repeating = routes.repeat_counts[0] > 0;
            repeat_seconds += u32::from(is_repeating);
        }
        assert!(expected_seconds.contains(&repeat_seconds), "{repeat_seconds} s at {losses:?}");
    }
}

#[test]
fn bulk_avoids_heavy_loss_only_while_a_better_path_is_free() {
    for (lte_loss, metered, expected) in
        [(0.0, false, [false, true]), (0.5, false, [true, true]), (0.0, true, [true, false])]
    {
        let mut sender = Sender::new();
        sender.rules[1].metered = metered;
        let routes = sender.run_for(1, |_, signals| {
            signals[0].loss = 0.5;
            signals[1].loss = lte_loss;
        });
        assert_eq!(routes.usable[Class::Bulk as usize][..2], expected);
    }
}

#[test]
fn call_on_a_low_orbit_satellite_is_copied_before_its_first_handover() {
    let mut sender = Sender::new();
    sender.rules[1].is_satellite = true;
    assert_eq!(sender.run_for(1, |_, _| ()).copy_paths, [None; 2]);
    sender.rules[0].is_satellite = true;
    assert_eq!(sender.run_for(1, |_, _| ()).copy_paths, [Some(1); 2]);
}

#[test]
fn growing_shared_queue_moves_only_a_part_of_the_calls() {
    let [slow_count, fast_count] = [0.3, 1.0].map(|growth| {
        let has_moved = |&seed: &u64| {
            let mut sender = Sender { rng: StdRng::seed_from_u64(seed), ..Sender::new() };
            let routes = sender.run_for(1, |millis, signals| {
                signals[0].carries_realtime = true;
                signals[0].queue_delay = growth * millis.saturating_sub(600) as f32 / 1e3;
            });
            assert!(routes.is_overloaded);
            routes.pinned[VOICE] == Some(1)
        };
        (0..100).filter(has_moved).count()
    });
    assert!((5..35).contains(&slow_count), "{slow_count} of 100 calls have moved");
    assert!((50..90).contains(&fast_count), "{fast_count} of 100 calls have moved");
}

#[test]
fn metered_path_takes_copies_only_when_a_failure_is_likely() {
    let mut sender = Sender::new();
    sender.rules[1].metered = true;
    for (is_failure_likely, expected) in [(false, None), (true, Some(1))] {
        let routes = sender.run_for(1, |_, signals| {
            signals[0] = PathSignal { is_suspect: true, is_failure_likely, ..signals[0] };
        });
        assert_eq!((routes.pinned[VOICE], routes.copy_paths), (Some(0), [expected; 2]));
    }
}

#[test]
fn only_real_time_traffic_takes_a_metered_path_beside_a_satellite() {
    let mut sender = Sender::new();
    sender.rules[1].metered = true;
    let use_satellite = |_, signals: &mut [PathSignal]| signals[0].base_rtt = 0.6;
    assert_eq!(sender.run_for(3, use_satellite).pinned, [0, 1, 0, 0].map(Some));
    sender.selector.record_video_datagrams(sender.now, 1);
    let routes = sender.run_for(1, use_satellite);
    assert_eq!(routes.pinned, [0, 1, 1, 0].map(Some));
    assert_eq!(routes.usable[Class::Video as usize][..2], [true, false]);
    assert_eq!(sender.run_for(10, use_satellite).pinned, [0, 1, 0, 0].map(Some));
    assert_eq!(sender.run_for(1, |_, _| ()).pinned, [Some(0); 4]);
}

#[test]
fn preferred_path_is_chosen_at_any_rtt_until_it_has_a_long_queue() {
    const PAYMENT: usize = Class::Payment as usize;
    for (base_rtt, queue_delay, expected_paths) in
        [(0.06, 0.0, [1, 1]), (0.11, 0.0, [1, 1]), (0.6, 0.0, [1, 0]), (0.06, 0.15, [0, 0])]
    {
        let mut sender = Sender::new();
        sender.run_for(1, |_, _| {});
        sender.rules[0].preferences = [Some(1); 4];
        let routes = sender.run_for(10, |_, signals| {
            (signals[1].base_rtt, signals[1].queue_delay) = (base_rtt, queue_delay);
        });
        let paths = [PAYMENT, VOICE].map(|class| routes.pinned[class].unwrap());
        assert_eq!(paths, expected_paths, "base_rtt {base_rtt}, queue_delay {queue_delay}");
        assert_eq!(routes.preference_ranks[PAYMENT][..2], [u8::from(paths[0] == 1), 0]);
    }
}
