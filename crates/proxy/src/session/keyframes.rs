//! Lets a keyframe of real-time video leave in time on a path whose capacity is still unknown. It
//! would expire before the first feedback could raise the rate.

use std::time::Duration;

use nestgate_wire::{Class, Timestamp};

use super::Session;

/// The queued video should leave within this time, which is half of what a path with an RTT of 40 ms
/// leaves of the age limit.
const DRAIN_TIME: Duration = Duration::from_millis(50);
/// A call counts for this long after its latest datagram. A wrong guess of the rate would delay it.
const CALL_HOLD: Duration = Duration::from_secs(1);

impl Session {
    /// Call it after a real-time datagram of `class` has been queued for `path`.
    pub(super) fn request_keyframe_rate(&mut self, now: Timestamp, class: Class, path: usize) {
        if class == Class::Voice {
            self.call_until = now + CALL_HOLD;
        } else if class == Class::Video && now >= self.call_until {
            let rate = self.datagrams.get_queued_bytes(class) as f64 / DRAIN_TIME.as_secs_f64();
            let sender = &mut self.paths[path];
            if sender.controller.request_burst_rate(now, rate) {
                sender.pacer.set_limits(now, sender.controller.get_send_limits(now));
            }
        }
    }
}
