//! Measures how long real-time packets stay in a gateway: from the kernel's receive timestamp to the
//! end of the step of the event loop that sends them on. A datagram that the pacer holds for a later
//! iteration counts only until then. Each worker thread has its own meter.

use std::cell::RefCell;
use std::time::Duration;

use nestgate_wire::Histogram;
use nix::time::ClockId;

use crate::clock::read_clock;

#[derive(Default)]
struct Meter {
    /// The wall-clock receive timestamps of the packets in the gateway.
    arrivals: Vec<i64>,
    histogram: Histogram,
}

thread_local! {
    static METER: RefCell<Meter> = RefCell::default();
}

/// Takes the receive timestamp of a real-time packet.
pub(crate) fn record_arrival(wall_nanos: Option<i64>) {
    METER.with_borrow_mut(|meter| meter.arrivals.extend(wall_nanos));
}

/// Counts every packet as sent now.
pub(crate) fn record_departures() {
    METER.with_borrow_mut(|meter| {
        let arrivals = &mut meter.arrivals;
        if !arrivals.is_empty() {
            let now_nanos = read_clock(ClockId::CLOCK_REALTIME);
            for wall_nanos in arrivals.drain(..) {
                meter
                    .histogram
                    .record(Duration::from_nanos((now_nanos - wall_nanos).max(0) as u64));
            }
        }
    });
}

/// Returns the calling worker's residence times since its start.
pub(crate) fn get_histogram() -> Histogram {
    METER.with_borrow(|meter| meter.histogram.clone())
}
