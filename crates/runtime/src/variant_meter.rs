//! Alternates between the variants in `NESTGATE_VARIANTS`, such as `-,a,ab`, and appends the
//! worker's CPU time in each interval to the file `NESTGATE_VARIANT_LOG`.

use std::io::Write;
use std::sync::atomic::Ordering;

use nix::time::ClockId;

use crate::clock::read_clock;

pub(crate) struct VariantMeter {
    variants: Vec<String>,
    file: std::fs::File,
    interval_nanos: i64,
    /// The time and the CPU time at the interval's start.
    start: (i64, i64),
    iteration_count: u32,
}

impl VariantMeter {
    pub(crate) fn new() -> Option<Self> {
        let read = |name| std::env::var(name).ok();
        let mut options = std::fs::OpenOptions::new();
        Some(Self {
            variants: read("NESTGATE_VARIANTS")?.split(',').map(String::from).collect(),
            file: options.append(true).create(true).open(read("NESTGATE_VARIANT_LOG")?).ok()?,
            interval_nanos: read("NESTGATE_VARIANT_MS")?.parse::<i64>().ok()? * 1_000_000,
            start: (0, 0),
            iteration_count: 0,
        })
    }

    pub(crate) fn record_iteration(&mut self, role: nestgate_wire::Role) {
        self.iteration_count += 1;
        let now = read_clock(ClockId::CLOCK_REALTIME);
        let [previous, next] =
            [self.start.0, now].map(|time| (time / self.interval_nanos) as usize);
        if previous != next {
            let cpu_time = read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID);
            let get_name = |index: usize| &self.variants[index % self.variants.len()];
            let (duration, work) = (now - self.start.0, cpu_time - self.start.1);
            let line = format!(
                "{role} {previous} {} {duration} {work} {}\n",
                get_name(previous),
                self.iteration_count
            );
            _ = self.file.write_all(line.as_bytes());
            let letters = get_name(next).bytes().filter(u8::is_ascii_lowercase);
            let bits = letters.map(|letter| 1 << (letter - b'a')).sum();
            nestgate_wire::variant::VARIANTS.store(bits, Ordering::Relaxed);
            (self.start, self.iteration_count) = ((now, cpu_time), 0);
        }
    }
}
