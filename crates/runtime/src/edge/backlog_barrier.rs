//! Keeps written datagrams in order when the worker moves to another core.
//!
//! Loopback and veth devices put a packet into a receive queue of the sending core, its backlog.
//! While that core is overloaded, a later packet from another core would overtake it.

use std::fs::File;
use std::io::{self, Read, Seek};

use nestgate_wire::{MAX_REALTIME_AGE, Timestamp};

/// One line of hexadecimal fields per core.
const STATISTICS_PATH: &str = "/proc/thread-self/net/softnet_stat";
/// The index of the field with the backlog's length. The core's number follows it.
const BACKLOG_FIELD_INDEX: usize = 11;

pub(super) struct BacklogBarrier<Statistics = File> {
    /// `None` without procfs.
    statistics: Option<Statistics>,
    /// The core and the time of the latest write.
    latest_write: Option<(usize, Timestamp)>,
}

impl BacklogBarrier {
    pub(super) fn open() -> Self {
        Self { statistics: File::open(STATISTICS_PATH).ok(), latest_write: None }
    }
}

impl<Statistics: Read + Seek> BacklogBarrier<Statistics> {
    /// Returns whether a write from `core` follows all earlier ones, and if so records it.
    pub(super) fn admit_write(&mut self, now: Timestamp, core: usize) -> bool {
        if let Some((previous_core, written_at)) = self.latest_write
            && previous_core != core
            && now - written_at < MAX_REALTIME_AGE
            && self.has_backlog(previous_core).unwrap_or(false)
        {
            return false;
        }
        self.latest_write = Some((core, now));
        true
    }

    fn has_backlog(&mut self, core: usize) -> io::Result<bool> {
        let Some(statistics) = &mut self.statistics else { return Ok(false) };
        statistics.rewind()?;
        Ok(io::read_to_string(statistics)?.lines().any(|line| {
            let fields = line.split(' ').skip(BACKLOG_FIELD_INDEX);
            let mut values = fields.map_while(|field| usize::from_str_radix(field, 16).ok());
            values.next().is_some_and(|length| length > 0) && values.next() == Some(core)
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;
    use std::time::Duration;

    use super::*;

    /// Statistics in which core 17 has `backlog_length` packets, and core 0 none.
    fn build_statistics(backlog_length: usize) -> Option<Cursor<String>> {
        let counters = "0000002a ".repeat(BACKLOG_FIELD_INDEX);
        let text =
            format!("{counters}00000000 00000000\n{counters}{backlog_length:08x} 00000011\n");
        Some(Cursor::new(text))
    }

    #[test]
    fn write_from_another_core_waits_for_the_backlog_of_the_previous_one() {
        let make_time = |millis| Timestamp::ZERO + Duration::from_millis(millis);
        let mut barrier = BacklogBarrier { statistics: build_statistics(300), latest_write: None };
        assert!(barrier.admit_write(make_time(0), 0));
        assert!(barrier.admit_write(make_time(1), 17));
        assert!(barrier.admit_write(make_time(2), 17));
        assert!(!barrier.admit_write(make_time(3), 0));
        assert!(!barrier.admit_write(make_time(151), 0));
        assert!(barrier.admit_write(make_time(152), 0));
        assert!(barrier.admit_write(make_time(153), 17));
        barrier.statistics = build_statistics(0);
        assert!(barrier.admit_write(make_time(154), 0));
    }

    #[test]
    fn kernel_numbers_the_cores_in_the_expected_field() {
        let text = std::fs::read_to_string(STATISTICS_PATH).unwrap();
        let core = format!("{:08x}", rustix::thread::sched_getcpu());
        assert!(text.lines().any(|it| it.split(' ').nth(BACKLOG_FIELD_INDEX + 1) == Some(&core)));
    }
}
