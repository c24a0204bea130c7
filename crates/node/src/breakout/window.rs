//! Limits a TCP download by the receive window that its client announces.
//!
//! A queue slows a sender only after its packets have crossed the link. A window also bounds its
//! first flight and its probes, whatever its congestion control is.

use std::time::Duration;

use etherparse::checksum::Sum16BitWords;
use etherparse::{IpNumber, IpSlice, TcpHeaderSlice, TcpOptionElement};
use nestgate_wire::Timestamp;

/// Two segments, because a client acknowledges every second one at once.
const MIN_WINDOW: f64 = 2.0 * 1460.0;
/// The first window fills the link for this many seconds, so six of them leave a call its delay.
const INITIAL_TIME: f64 = 0.003;
/// A window starts again after a pause of this length, as a sender's own does (RFC 5681, 4.1).
const IDLE_TIME: Duration = Duration::from_millis(500);
/// The wait in the gateway's queue at which a window stays constant, which keeps that queue from
/// running empty: this many seconds or half of the RTT, plus the time of [`MIN_WINDOW`].
const MIN_TARGET_SOJOURN: f64 = 0.02;
/// The share of its error that a window corrects per round trip. It oscillates at 2. It is also the
/// relative growth per round trip until the first packet has waited for the target.
const GAIN: f64 = 0.5;
/// RFC 7323, section 2.3.
const MAX_SCALE: u8 = 14;
/// The offset of the window in a TCP header. The checksum follows it.
const WINDOW_OFFSET: usize = 14;

/// The limit of one connection.
#[derive(Clone, Copy, Default)]
pub(super) struct ReceiveWindow {
    /// The client's window scale; `None` if its SYN has not passed, and the window is not limited.
    scale: Option<u8>,
    bytes: f64,
    is_starting: bool,
    /// The round trip of the handshake, in seconds.
    rtt: f64,
    /// When the client's SYN or the server's latest packet left the queue.
    released_at: Timestamp,
}

impl ReceiveWindow {
    /// The limit of a connection whose handshake has passed earlier. `rtt` is in seconds.
    pub(super) fn for_open_connection(scale: Option<u8>, rtt: f64) -> Self {
        Self { scale: scale.map(|scale| scale.min(MAX_SCALE)), rtt, ..Self::default() }
    }

    /// Lowers the window in a client's `packet`. `rate` is the uplink's limit in bytes per second.
    pub(super) fn limit_packet(&mut self, now: Timestamp, rate: f64, packet: &mut [u8]) {
        let Some((offset, header)) = parse_tcp_header(packet) else { return };
        if header.syn() {
            self.scale = Some(find_scale(&header).unwrap_or(0));
            self.released_at = now;
        }
        let Some(scale) = self.scale else { return };
        if now - self.released_at > IDLE_TIME || header.syn() || self.bytes == 0.0 {
            self.is_starting = true;
            self.bytes = (rate * INITIAL_TIME).max(MIN_WINDOW);
        }
        let unit = if header.syn() { 1 } else { 1 << scale };
        let limit = (self.bytes / f64::from(unit)).ceil() as u16;
        let (window, checksum) = (header.window_size(), header.checksum());
        if limit < window {
            // RFC 1624, equation 3.
            let words = [!checksum, !window, limit].map(u16::to_be_bytes);
            let checksum =
                words.into_iter().fold(Sum16BitWords::new(), |sum, it| sum.add_2bytes(it));
            let fields = [limit.to_be_bytes(), checksum.ones_complement().to_ne_bytes()];
            packet[offset + WINDOW_OFFSET..][..4].copy_from_slice(fields.as_flattened());
        }
    }

    /// Takes a server's packet that leaves the queue after `sojourn`.
    pub(super) fn record_release(
        &mut self,
        now: Timestamp,
        rate: f64,
        sojourn: Duration,
        packet: &[u8],
    ) {
        let Some((offset, header)) = parse_tcp_header(packet) else { return };
        if header.syn() {
            self.scale = self.scale.map(|scale| find_scale(&header).map_or(0, |_| scale));
            self.rtt = (now - sojourn - self.released_at).as_secs_f64();
        }
        let length = packet.len() - offset - header.slice().len();
        let target = MIN_TARGET_SOJOURN.max(self.rtt / 2.0) + MIN_WINDOW / rate;
        let error = (target - sojourn.as_secs_f64()) / (self.rtt + target);
        self.is_starting &= error > 0.0;
        let gain = GAIN * if self.is_starting { 1.0 } else { error.max(-1.0) };
        self.bytes = (self.bytes + gain * length as f64).max(MIN_WINDOW);
        self.released_at = now;
    }
}

/// Also returns the header's offset.
fn parse_tcp_header(packet: &[u8]) -> Option<(usize, TcpHeaderSlice<'_>)> {
    let ip = IpSlice::from_slice(packet).ok()?;
    let payload =
        Some(ip.payload()).filter(|it| it.ip_number == IpNumber::TCP && !it.fragmented)?;
    let offset = payload.payload.as_ptr().addr() - packet.as_ptr().addr();
    Some((offset, TcpHeaderSlice::from_slice(payload.payload).ok()?))
}

fn find_scale(header: &TcpHeaderSlice<'_>) -> Option<u8> {
    header.options_iterator().map_while(Result::ok).find_map(|option| match option {
        TcpOptionElement::WindowScale(scale) => Some(scale.min(MAX_SCALE)),
        _ => None,
    })
}
