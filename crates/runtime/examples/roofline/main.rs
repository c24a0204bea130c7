//! The measured roofline of hubs and connectors: a bare relay and a bare TCP sink that do only the
//! unavoidable system calls and cryptography, on the traffic of `scenarios/hub-share.toml`.
//!
//! ```text
//! shops -- UDP -- relay -- UDP -- sink workers -- TCP and UDP -- applications
//! ```
//!
//! All run as threads on the loopback interface. Nothing is measured, acknowledged, paced or
//! retransmitted. Usage: `roofline [SHOP_COUNT [SINK_COUNT [CYCLE_MICROSECONDS]]]`.

mod load;
mod packet;
mod relay;
mod sink;

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::{ClockId, clock_gettime};

use self::load::{Applications, Shops};
use self::packet::bind_socket;
use self::relay::Relay;
use self::sink::Sink;

const WARMUP: Duration = Duration::from_secs(1);
const DURATION: Duration = Duration::from_secs(5);

/// The bytes that have reached the shops and the applications.
static DELIVERED_BYTES: AtomicU64 = AtomicU64::new(0);

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<usize>());
    let shop_count = arguments.next().unwrap_or(Ok(350))?;
    let sink_count = arguments.next().unwrap_or(Ok(4))?;
    let cycle = Duration::from_micros(arguments.next().unwrap_or(Ok(1000))? as u64);
    anyhow::ensure!((1..=shop_count).contains(&sink_count), "SINK_COUNT must be 1 to SHOP_COUNT");
    let (_, file_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, file_limit, file_limit)?;

    let relay_socket = bind_socket()?;
    let relay_address = relay_socket.local_addr()?;
    let (mut shops, mut sinks, mut applications) = (Vec::new(), Vec::new(), Vec::new());
    for index in 0..sink_count {
        let own_shops: Vec<_> = (index..shop_count).step_by(sink_count).collect();
        let mut sink = Sink::new(relay_address, shop_count)?;
        applications.push(Applications::connect(&mut sink, &own_shops)?);
        shops.push(Shops::new(relay_address, &own_shops)?);
        sinks.push(sink);
    }
    let shop_addresses = shops.iter().map(Shops::get_address).collect::<Result<_>>()?;
    let sink_addresses = sinks.iter().map(Sink::get_address).collect::<Result<_>>()?;
    let mut relay = Relay::new(relay_socket, shop_count, shop_addresses, sink_addresses);

    let start = Instant::now();
    thread::scope(|scope| {
        let load_cycle = Duration::from_micros(300);
        for (shops, applications) in shops.iter_mut().zip(&mut applications) {
            scope.spawn(move || run_loop(start, load_cycle, |time| shops.run_cycle(time)));
            scope.spawn(move || run_loop(start, load_cycle, |time| applications.run_cycle(time)));
        }
        let relay = scope.spawn(|| run_loop(start, cycle, |_| relay.run_cycle()));
        let sinks: Vec<_> = sinks
            .iter_mut()
            .map(|sink| scope.spawn(|| run_loop(start, cycle, |time| sink.run_cycle(time))))
            .collect();
        thread::sleep(WARMUP);
        DELIVERED_BYTES.store(0, Ordering::Relaxed);
        thread::sleep(DURATION);
        let bits = 8.0 * DELIVERED_BYTES.load(Ordering::Relaxed) as f64;
        let join = |thread: thread::ScopedJoinHandle<'_, f64>| thread.join().unwrap_or(f64::NAN);
        println!(
            "gbit={:.2} relay_cores={:.2} sink_cores={:.2}",
            bits / 1e9 / DURATION.as_secs_f64(),
            join(relay),
            sinks.into_iter().map(join).sum::<f64>()
        );
    });
    Ok(())
}

/// Calls `run_cycle` with the seconds since `start`, at most once per `cycle`. Returns the cores
/// that the thread has used after the warm-up.
fn run_loop(start: Instant, cycle: Duration, mut run_cycle: impl FnMut(f64)) -> f64 {
    let [before, after] = [WARMUP, WARMUP + DURATION].map(|end| {
        while let elapsed = start.elapsed()
            && elapsed < end
        {
            run_cycle(elapsed.as_secs_f64());
            thread::sleep((elapsed + cycle).saturating_sub(start.elapsed()));
        }
        let cpu_time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID);
        Duration::from(cpu_time.expect("Linux supports this clock"))
    });
    (after - before).div_duration_f64(DURATION)
}

/// Equally spaced events that visit a number of items in turn.
struct Schedule {
    item_count: usize,
    /// Events per item and second.
    frequency: f64,
    event_count: usize,
}

impl Schedule {
    fn new(item_count: usize, frequency: f64) -> Self {
        Self { item_count, frequency, event_count: 0 }
    }

    /// The item of each event that has become due by `time`, and the number of its earlier events.
    fn take_due(&mut self, time: f64) -> impl Iterator<Item = (usize, usize)> + use<> {
        let item_count = self.item_count;
        let end = (time * self.frequency * item_count as f64) as usize;
        let start = std::mem::replace(&mut self.event_count, end);
        (start..end).map(move |event| (event % item_count, event / item_count))
    }
}
