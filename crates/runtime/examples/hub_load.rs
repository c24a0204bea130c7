//! Compares builds of the hub under the traffic of `scenarios/hub-share.toml`, from bare outer tunnels
//! on the loopback interface. The hubs share one core, and get the load in turn. It needs four cores.
//!
//! Usage: `hub_load SHOP_COUNT SECONDS BINARY[:NAME=VALUE]...`
#![allow(clippy::all, clippy::unwrap_used)]

use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nestgate_control::deployment::Deployment;
use nestgate_runtime::get_time;
use nestgate_tunnel::*;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::Packet;
use nestgate_wire::*;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::socket::*;
use nix::unistd::Pid;

const WINDOW: Duration = Duration::from_millis(100);
static DELIVERED_BYTES: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];
/// Bursts per shop and second, packets per burst, bytes per packet, and the class.
type Source = (f64, usize, usize, Class);
const UPSTREAM: &[Source] = &[
    (420.0, 1, 1436, Class::Video),
    (120.0, 1, 1436, Class::Bulk),
    (15.0, 1, 700, Class::Video),
    (58.6, 1, 215, Class::Voice),
    (13.0, 1, 70, Class::Payment),
];
const DOWNSTREAM: &[Source] = &[
    (26.0, 1, 1436, Class::Bulk),
    (30.0, 3, 1436, Class::Bulk),
    (22.0, 7, 1436, Class::Bulk),
    (58.6, 1, 215, Class::Voice),
    (11.0, 1, 90, Class::Payment),
];

struct Peer {
    key: SecretKey,
    role: Role,
    targets: Vec<GatewayId>,
}

fn create_key(index: usize) -> SecretKey {
    SecretKey::from_seed(hash_with_label(b"load", &index.to_be_bytes()))
}

fn set_core(core: usize) {
    let mut set = CpuSet::new();
    set.set(core).unwrap();
    sched_setaffinity(Pid::from_raw(0), &set).unwrap();
}

fn read_cpu_time(process_id: u32) -> f64 {
    let tasks = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    let read = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("schedstat"));
    let times =
        tasks.filter_map(|task| read(task.ok()?).ok()?.split(' ').next()?.parse::<f64>().ok());
    times.sum::<f64>() / 1e9
}

fn get_window(time: Timestamp) -> usize {
    (time.as_nanos() / WINDOW.as_nanos() as u64) as usize
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let (shop_count, seconds) =
        (arguments[0].parse::<usize>().unwrap(), arguments[1].parse::<usize>().unwrap());
    let binaries = &arguments[2..];
    let set = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect();
    let get_id = |index| create_key(index).derive_public_key().derive_id();
    let ids: Vec<_> = (0..shop_count + 2).map(get_id).collect();
    set_core(cores[0]);
    let (mut hubs, mut processes) = (Vec::new(), Vec::new());
    for binary in binaries {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let port = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let addresses = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], port)));
        let mut deployment = Deployment::new(directory.path(), [1; 32]);
        deployment.add_hub("hub", "site", addresses.to_vec(), 1);
        for index in 0..shop_count + 2 {
            let (name, key) = (format!("gateway-{index}"), create_key(index).derive_public_key());
            if index < 2 {
                let entry = nestgate_policy::ConnectorEntry { name, key, site: None };
                deployment.policy.connectors.push(entry);
            } else {
                let prefixes =
                    vec![format!("10.{}.{}.0/24", index / 256, index % 256).parse().unwrap()];
                let group = "shops".into();
                deployment.roster.push(nestgate_policy::ShopRecord { name, key, group, prefixes });
            }
        }
        deployment.write_files().unwrap();
        deployment.populate_store().unwrap();
        let mut parts = binary.split(':');
        let process = std::process::Command::new(parts.next().unwrap())
            .args(["hub", "--config"])
            .arg(deployment.get_config_path("hub"))
            .envs(parts.filter_map(|part| part.split_once('=')))
            .stderr(std::process::Stdio::null())
            .spawn();
        processes.push((process.unwrap(), directory));
        hubs.push((addresses, deployment.policy.hubs[0].key.exchange));
    }
    thread::sleep(Duration::from_millis(700));
    let start = get_time() + Duration::from_millis(700) * binaries.len() as u32;
    for group in 0..3 {
        let create_shop =
            |index| Peer { key: create_key(index), role: Role::Shop, targets: vec![ids[group]] };
        let create_connector = |index| {
            let targets = ids[2 + index..].iter().step_by(2).copied().collect();
            Peer { key: create_key(index), role: Role::Connector, targets }
        };
        let peers: Vec<_> = if group < 2 {
            (2 + group..shop_count + 2).step_by(2).map(create_shop).collect()
        } else {
            (0..2).map(create_connector).collect()
        };
        set_core(cores[1 + group]);
        let hubs = hubs.clone();
        thread::spawn(move || {
            let create_load = |(index, (addresses, key)): (usize, &([SocketAddr; 2], [u8; 32]))| {
                connect_peers(&peers, addresses[group / 2], key, index)
            };
            let mut loads: Vec<_> = hubs.iter().enumerate().map(create_load).collect();
            let cycle = Duration::from_micros(if group < 2 { 250 } else { 500 });
            let mut previous = get_time();
            loop {
                let now = get_time();
                let elapsed = (std::mem::replace(&mut previous, now).max(start), now);
                let active = get_window(now) % loads.len();
                for (index, load) in loads.iter_mut().enumerate() {
                    load(
                        now,
                        if index == active {
                            (elapsed.1 - elapsed.0).min(4 * cycle)
                        } else {
                            Duration::ZERO
                        },
                    );
                }
                thread::sleep(now + cycle - get_time());
            }
        });
    }
    // Each sample has a whole round, in which every hub has had the load once.
    let round = WINDOW * binaries.len() as u32;
    let mut samples = Vec::new();
    for index in 0..=seconds * 1000 / round.as_millis() as usize {
        thread::sleep(start + WINDOW * 8 + round * index as u32 - get_time());
        let totals = processes.iter().zip(&DELIVERED_BYTES);
        let totals = totals
            .map(|((process, _), bytes)| (read_cpu_time(process.id()), bytes.load(Relaxed) as f64));
        samples.push(totals.collect::<Vec<_>>());
    }
    let (first, last) = (&samples[0], samples.last().unwrap());
    let loaded_seconds = WINDOW.as_secs_f64() * (samples.len() - 1) as f64;
    for (index, binary) in binaries.iter().enumerate() {
        let get_cost = |pair: &[Vec<(f64, f64)>], index: usize| {
            (pair[1][index].0 - pair[0][index].0) / (pair[1][index].1 - pair[0][index].1)
        };
        let mut ratios: Vec<_> =
            samples.windows(2).map(|it| get_cost(it, index) / get_cost(it, 0)).collect();
        ratios.sort_by(f64::total_cmp);
        let cores = (last[index].0 - first[index].0) / loaded_seconds;
        let gbit = (last[index].1 - first[index].1) * 8e-9 / loaded_seconds;
        println!(
            "{binary}: {gbit:.2} Gbit/s, {cores:.3} cores, {:.2} mc a shop, {:.3} of the first per byte",
            1e3 * cores / shop_count as f64,
            ratios[ratios.len() / 2]
        );
    }
    for (mut process, _directory) in processes {
        process.kill().and_then(|()| process.wait()).unwrap();
    }
    std::process::exit(0);
}

/// Returns a function that receives, and sends the traffic of a duration.
fn connect_peers(
    peers: &[Peer],
    hub: SocketAddr,
    hub_key: &[u8; 32],
    hub_index: usize,
) -> impl FnMut(Timestamp, Duration) + use<> {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(hub).unwrap();
    setsockopt(&socket, sockopt::UdpGroSegment, &true).unwrap();
    setsockopt(&socket, sockopt::RcvBufForce, &(8 << 20)).unwrap();
    let (mut input, mut output) = (vec![0; 65_536], Vec::new());
    let is_shop = peers[0].role == Role::Shop;
    let mut tunnels = Vec::new();
    for (index, peer) in peers.iter().enumerate() {
        let parameters = HandshakeParameters {
            versions: VersionRange::SUPPORTED,
            role: peer.role,
            run_id: 1,
            tunnel_id: 1,
            key_index: index as u32,
            worker_index: 0,
            worker_count: 1,
            has_aes: true,
        };
        let mut initiator = Initiator::new(&peer.key, hub_key, parameters).unwrap();
        output.clear();
        initiator.get_packet(&[0; 16]).encode(&mut output);
        socket.send(&output).unwrap();
        let length = socket.recv(&mut input).unwrap();
        let Ok(Packet::Response { message, .. }) = Packet::parse(&input[..length]) else {
            panic!()
        };
        let kind = if is_shop { TunnelKind::Uplinks } else { TunnelKind::Backbone };
        let mut tunnel = Tunnel::new(kind, initiator.handle_response(message).unwrap());
        let path = tunnel.set_path_address(get_time(), 0, PathAddress::for_udp(0, hub));
        path.set_keepalive(Duration::from_millis(1000));
        if is_shop {
            // The fields of a query that attaches the shop, with one uplink and one session.
            let uplinks = [Some((LinkKind::Fiber, false, Class::Bulk)), None, None, None];
            let query = (0u8, 1u32, Some(1u32), uplinks, vec![(peer.targets[0], true)], 1u32);
            output.clear();
            encode_message(&query, &mut output);
            output.extend([0; 16]);
            path.send_message(&output).unwrap();
        }
        tunnels.push(tunnel);
    }
    socket.set_nonblocking(true).unwrap();
    let sessions = peers.iter().enumerate();
    let sessions: Vec<_> = sessions
        .flat_map(|(index, peer)| peer.targets.iter().map(move |&id| (index, id)))
        .collect();
    let sources = if is_shop { UPSTREAM } else { DOWNSTREAM };
    let (mut loaded_time, mut counts) = (Duration::ZERO, vec![0; sources.len()]);
    let mut control = nix::cmsg_space!(i32);
    let mut timeouts = vec![Timestamp::ZERO; tunnels.len()];
    move |now, duration| {
        loaded_time += duration;
        loop {
            let mut slices = [IoSliceMut::new(&mut input)];
            let flags = MsgFlags::empty();
            let Ok(message) =
                recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control), flags)
            else {
                break;
            };
            let size = match message.cmsgs().unwrap().next() {
                Some(ControlMessageOwned::UdpGroSegments(size)) => size as usize,
                _ => message.bytes,
            };
            let (length, mut byte_count) = (message.bytes, 0);
            for packet in input[..length].chunks_mut(size) {
                let Ok(Packet::Data(header)) = Packet::parse(packet) else { continue };
                timeouts[header.key_index as usize] = Timestamp::ZERO;
                _ = tunnels[header.key_index as usize].handle_packet(
                    now,
                    now.into(),
                    header,
                    None,
                    packet,
                    |item| {
                        if let Received::Relay(_, payload) = item {
                            byte_count += payload.len() as u64;
                        }
                    },
                );
            }
            DELIVERED_BYTES[hub_index].fetch_add(byte_count, Relaxed);
        }
        for (&(frequency, packet_count, length, class), count) in sources.iter().zip(&mut counts) {
            let end = (loaded_time.as_secs_f64() * frequency * sessions.len() as f64) as usize;
            for event in std::mem::replace(count, end)..end {
                let (index, peer) =
                    sessions[(event + frequency as usize * 31) * 7919 % sessions.len()];
                timeouts[index] = Timestamp::ZERO;
                let realtime = class == Class::Voice;
                let header = RelayHeader { peer, path: 0, class, realtime, deferrable: false };
                for _ in 0..packet_count {
                    _ = tunnels[index].get_path_mut(0).unwrap().send_relay(
                        now,
                        header,
                        &[0; 1436][..length],
                    );
                }
            }
        }
        for (tunnel, timeout) in tunnels.iter_mut().zip(&mut timeouts).filter(|it| *it.1 <= now) {
            tunnel.handle_timeout(now);
            output.clear();
            while let Some(batch) = tunnel.poll_transmit(now, &mut output) {
                let size = batch.segment_size as u16;
                let controls = [ControlMessage::UdpGsoSegments(&size)];
                let controls = &controls[..usize::from(batch.length > batch.segment_size)];
                _ = sendmsg::<()>(
                    socket.as_raw_fd(),
                    &[IoSlice::new(&output)],
                    controls,
                    MsgFlags::empty(),
                    None,
                );
                output.clear();
            }
            *timeout = tunnel.poll_timeout();
        }
    }
}
