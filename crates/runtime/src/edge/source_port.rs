//! Bounds the kernel's search for the source port of a connection.
//!
//! When `TIME_WAIT` holds most ports toward one server, `connect` searches the whole range. That takes
//! milliseconds per connection, in which the worker forwards no voice.

use std::ops::RangeInclusive;

use socket2::Socket;

use crate::socket::set_option;

/// The most ports that one `connect` tries.
const WINDOW_LENGTH: u16 = 256;
/// From `linux/in.h`. It also applies to IPv6 sockets.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;

/// The host's ephemeral ports, as of the gateway's start.
pub(super) struct SourcePorts {
    /// The first ports of the windows; `None` if the range is unknown or short.
    window_starts: Option<RangeInclusive<u16>>,
}

impl SourcePorts {
    pub(super) fn read() -> Self {
        let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
        Self { window_starts: text.ok().and_then(|text| parse_window_starts(&text)) }
    }

    /// Restricts `socket` to a random window of the range.
    pub(super) fn restrict_search(&self, socket: &Socket) {
        let Some(starts) = self.window_starts.clone() else { return };
        let first = u32::from(rand::random_range(starts));
        let last = first + u32::from(WINDOW_LENGTH) - 1;
        // Before Linux 6.3 the option is unknown, and the search stays unbounded.
        _ = set_option(socket, libc::SOL_IP, IP_LOCAL_PORT_RANGE, (last << 16 | first) as i32);
    }
}

fn parse_window_starts(text: &str) -> Option<RangeInclusive<u16>> {
    let mut bounds = text.split_whitespace().map(|bound| bound.parse::<u16>().ok());
    let starts = bounds.next()??..=bounds.next()??.checked_sub(WINDOW_LENGTH - 1)?;
    (!starts.is_empty()).then_some(starts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_stay_inside_the_range() {
        assert_eq!(parse_window_starts("32768\t65535\n"), Some(32768..=65280));
        assert_eq!(parse_window_starts("40000\t40100\n"), None);
    }
}
