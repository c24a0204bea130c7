//! Benchmarks of enrollment and of the operator's commands, with 12 hub processes and three etcd
//! members. They check every result, and no time.
//!
//! Run them with `cargo test --test operator fleet -- --ignored --nocapture --test-threads 1`.
//!
//! | variable | default | meaning |
//! | --- | --- | --- |
//! | `FLEET_SHOP_COUNT` | 10000 | the shops in the inventory |
//! | `FLEET_ENROLLMENT_SECONDS` | 300 | when no further enrollment starts |
//! | `NESTGATE_BINARY` | this build | the gateways and commands to measure |

use std::fmt::Write;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use nestgate_control::config::{ConfigFile, ShopConfig, UplinkConfig};
use nestgate_control::enrollment::enroll_device;
use nestgate_node::{
    Event, Gateway, GatewaySettings, ReceivedPacket, Shop, ShopSettings, StoreEvent, StoreRequest,
};
use nestgate_wire::{LinkKind, SecretKey, Timestamp};

use crate::fixture::{Fixture, Process, allocate_address, wait_until};

static SHOP_COUNT: LazyLock<usize> = LazyLock::new(|| read_variable("FLEET_SHOP_COUNT", 10_000));
const HUB_COUNT: usize = 12;
const THREAD_COUNT: usize = 4;
/// The devices that enroll at the same time.
const DEVICE_COUNT: usize = 8;
/// The enrollments of one line of output.
const BATCH_SIZE: usize = 500;
/// The shops start at this interval, because a few threads make all their handshakes.
const START_INTERVAL: Duration = Duration::from_millis(2);
const STATUS_COMMAND: &str = "status --fleet operator.toml";

fn read_variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |text| text.parse().expect(name))
}

fn start_cluster() -> (Fixture, Vec<Process>) {
    let hubs: Vec<_> = (0..HUB_COUNT).map(|_| allocate_address()).collect();
    let mut options: String = hubs.iter().map(|address| format!(" --hub {address}")).collect();
    (0..3).for_each(|_| write!(options, " --etcd {}", allocate_address()).unwrap());
    let fixture = Fixture::new(&options);
    let start_member =
        |n| fixture.start_process(&format!("store run etcd/member-{n} --new-cluster"));
    let mut processes = Vec::from([1, 2, 3].map(start_member));
    wait_until("etcd has a leader", || fixture.is_successful("policy push policy.toml"));
    processes.extend((1..=HUB_COUNT).map(|number| fixture.start_gateway(&format!("hub-{number}"))));
    processes.push(fixture.start_process("connector --config connector-1/config.toml"));
    (fixture, processes)
}

#[test]
#[ignore = "a benchmark"]
fn fleet_enrollment_is_timed() {
    let (fixture, processes) = &start_cluster();
    let rows = (0..*SHOP_COUNT).map(|index| format!("store-{index},{}\n", format_prefix(index)));
    fixture.write_file("shops.csv", format!("name,prefixes\n{}", rows.collect::<String>()));
    fixture.run_command("shops import shops.csv");
    let text = fixture.run_command("shops token --all-pending");
    let tokens: Vec<_> = text.lines().skip(1).map(|row| row.split_once(',').unwrap()).collect();
    wait_until("the hubs run", || fixture.is_successful("policy status --wait 1s"));

    let timeout = Duration::from_secs(read_variable("FLEET_ENROLLMENT_SECONDS", 300) as u64);
    let (start, next_index, end_times) = (Instant::now(), AtomicUsize::new(0), Mutex::new(vec![]));
    let cpu_times = Mutex::new(read_cpu_times(processes));
    let print_batch = |end_times: &[Duration]| {
        let previous_end = end_times.len().checked_sub(BATCH_SIZE + 1).map(|it| end_times[it]);
        let duration = end_times[end_times.len() - 1] - previous_end.unwrap_or_default();
        let current = read_cpu_times(processes);
        let previous = std::mem::replace(&mut *cpu_times.lock().unwrap(), current);
        let [etcd, gateways] = [0, 1].map(|it| (current[it] - previous[it]) / BATCH_SIZE as u32);
        println!(
            "up to {} shops: {:.0} enrollments a second; CPU time of each: etcd {etcd:.1?}, gateways {gateways:.1?}",
            end_times.len(),
            BATCH_SIZE as f64 / duration.as_secs_f64()
        );
    };
    let enroll_devices = || {
        while start.elapsed() < timeout {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            let Some((name, token)) = tokens.get(index) else { return };
            let enrollment = enroll_device(&token.parse().unwrap(), &create_key(index)).unwrap();
            assert_eq!(enrollment.name, *name);
            let mut end_times = end_times.lock().unwrap();
            end_times.push(start.elapsed());
            if end_times.len() % BATCH_SIZE == 0 {
                print_batch(&end_times);
            }
        }
    };
    std::thread::scope(|scope| (0..DEVICE_COUNT).for_each(|_| drop(scope.spawn(enroll_devices))));
    let end_times = end_times.into_inner().unwrap();
    for command in [STATUS_COMMAND, "policy push policy.toml"].repeat(2) {
        print_duration(command, || _ = fixture.build_command(command).output().unwrap());
        std::thread::sleep(Duration::from_secs(3));
    }
    assert_eq!(fixture.open_store().read_policy().unwrap().version().0, 3);
    let shops = fixture.open_store().read_inventory().unwrap().shops;
    for (index, shop) in shops.iter().enumerate() {
        let expected = (index < end_times.len()).then(|| create_key(index).derive_public_key());
        assert_eq!(shop.get_key(), expected, "{}", shop.name);
    }
}

/// The shops are state machines in this process, each with a UDP socket.
#[test]
#[ignore = "a benchmark, which needs several cores"]
fn fleet_commands_are_timed() {
    let (fixture, _processes) = &start_cluster();
    write_inventory(fixture, "default");
    fixture.run_command("shops import shops.csv");

    let config = Arc::new(ShopConfig::load(&fixture.get_path("shop-1/config.toml")).unwrap());
    let is_stopped = Arc::new(AtomicBool::new(false));
    for first_index in 0..THREAD_COUNT {
        let (config, is_stopped) = (config.clone(), is_stopped.clone());
        std::thread::spawn(move || run_shops(&config, first_index, &is_stopped));
    }
    let wait_for_shops = |count: usize| {
        let expected = format!("Shops: {count} healthy\n");
        wait_until(&expected, || {
            std::thread::sleep(Duration::from_secs(1));
            let output = fixture.build_command(STATUS_COMMAND).output().unwrap().stdout;
            let text = String::from_utf8(output).unwrap();
            println!("{}", text.lines().find(|line| line.starts_with("Shops")).unwrap_or_default());
            text.contains(&expected)
        });
    };
    wait_for_shops(*SHOP_COUNT);
    for round in 0..3 {
        print_duration("status --fleet", || _ = fixture.run_command(STATUS_COMMAND));
        print_duration("scrape of all hubs, one after another", || {
            let header =
                format!("Authorization: Bearer {}", fixture.read_file("metrics.token").trim());
            let urls = (1..=HUB_COUNT).map(|number| {
                let config = fixture.load_hub_config(&format!("hub-{number}"));
                format!("https://{}/metrics", config.gateway.metrics_address.unwrap())
            });
            let mut command = std::process::Command::new("curl");
            let output = command
                .args(["--insecure", "--noproxy", "*", "--header", &header])
                .args(urls)
                .output();
            let text = String::from_utf8(output.unwrap().stdout).unwrap();
            assert!(text.matches("nestgate_shop_health{").count() >= *SHOP_COUNT);
        });
        for command in [
            "policy push policy.toml --percent 5 --hold",
            "policy promote",
            "policy push policy.toml --percent 5 --watch 0s",
            "policy history",
        ] {
            print_duration(command, || _ = fixture.run_command(command));
        }
        write_inventory(fixture, &format!("group-{round}"));
        for command in
            ["policy push policy.toml", "policy status --wait 60s", "shops import shops.csv"]
        {
            print_duration(command, || _ = fixture.run_command(command));
        }
    }
    print_duration("shops revoke, until no hub has its tunnel", || {
        fixture.run_command("shops revoke store-0");
        let command = format!("{STATUS_COMMAND} --peer store-0");
        wait_until("the tunnels close", || !fixture.run_command(&command).contains("store-0"));
    });
    is_stopped.store(true, Ordering::Relaxed);
}

/// The CPU times of the etcd members and of the gateways so far.
fn read_cpu_times(processes: &[Process]) -> [Duration; 2] {
    let read_cpu_time = |process: &Process| {
        let text = std::fs::read_to_string(format!("/proc/{}/stat", process.0.id())).unwrap();
        // `utime` and `stime`, in ticks of 10 ms; see proc(5).
        let fields = text.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
        Duration::from_millis(10 * fields.map(|it| it.parse::<u64>().unwrap()).sum::<u64>())
    };
    <[_; 2]>::from(processes.split_at(3)).map(|group| group.iter().map(read_cpu_time).sum())
}

fn print_duration(description: &str, operation: impl FnOnce()) {
    let start = Instant::now();
    operation();
    println!("{description}: {} ms", start.elapsed().as_millis());
}

fn get_time() -> Timestamp {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    Timestamp::ZERO + Duration::from_secs(100) + START.elapsed()
}

fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed(nestgate_wire::hash_with_label(b"fleet", &index.to_be_bytes()))
}

fn format_prefix(index: usize) -> String {
    format!("10.{}.{}.0/24", index / 256, index % 256)
}

fn write_inventory(fixture: &Fixture, group: &str) {
    let mut text = "name,group,prefixes,key\n".to_owned();
    for index in 0..*SHOP_COUNT {
        let (prefix, key) = (format_prefix(index), create_key(index).derive_public_key());
        writeln!(text, "store-{index},{group},{prefix},{key}").unwrap();
    }
    fixture.write_file("shops.csv", text);
}

fn create_shop(config: &ShopConfig, index: usize) -> Shop {
    let gateway = GatewaySettings {
        name: format!("store-{index}"),
        key: create_key(index),
        policy_key: config.gateway.policy_key,
        stored_policy: None,
        seed: rand::random(),
    };
    let uplink = UplinkConfig::new("fiber", LinkKind::Fiber);
    Shop::new(
        get_time(),
        ShopSettings { gateway, hubs: config.hubs.clone(), uplinks: vec![uplink].into() },
    )
}

/// Runs every `THREAD_COUNT`th shop from `first_index`.
fn run_shops(config: &ShopConfig, first_index: usize, is_stopped: &AtomicBool) {
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(2048));
    let mut shops = Vec::new();
    for index in (first_index..*SHOP_COUNT).step_by(THREAD_COUNT) {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let (descriptor, token) = (socket.as_raw_fd(), mio::Token(shops.len()));
        poll.registry()
            .register(&mut SourceFd(&descriptor), token, mio::Interest::READABLE)
            .unwrap();
        shops.push((create_shop(config, index), socket));
    }
    let mut timeouts: Vec<_> = (0..shops.len() as u32)
        .map(|index| get_time() + START_INTERVAL * index * THREAD_COUNT as u32)
        .collect();
    while !is_stopped.load(Ordering::Relaxed) {
        poll.poll(&mut events, Some(Duration::from_millis(2))).unwrap();
        for event in &events {
            let (shop, socket) = &mut shops[event.token().0];
            timeouts[event.token().0] = run_shop(shop, socket);
        }
        let now = get_time();
        for (index, timeout) in timeouts.iter_mut().enumerate().filter(|(_, it)| **it <= now) {
            let (shop, socket) = &mut shops[index];
            *timeout = run_shop(shop, socket);
        }
    }
}

/// Returns when the shop must run again.
fn run_shop(shop: &mut Shop, socket: &UdpSocket) -> Timestamp {
    let mut packet = [0; 1500];
    while let Ok((length, remote)) = socket.recv_from(&mut packet) {
        let now = get_time();
        shop.handle_packet(now, ReceivedPacket::new(now, 0, remote, &mut packet[..length]));
    }
    let now = get_time();
    shop.advance(now);
    while let Some(event) = shop.poll_event() {
        if let Event::Store(StoreRequest::PersistPolicy(policy)) = event {
            shop.handle_store_event(now, StoreEvent::PolicyPersisted(policy.version()));
            shop.advance(now);
        }
    }
    let mut buffer = Vec::new();
    while let Some(transmit) = shop.poll_transmit(now, &mut buffer) {
        for packet in buffer.chunks(transmit.segment_size) {
            socket.send_to(packet, transmit.destination).unwrap();
        }
        buffer.clear();
    }
    shop.poll_timeout()
}
