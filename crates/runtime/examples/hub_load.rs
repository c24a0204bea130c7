//! One real hub worker under the traffic of `scenarios/hub-share.toml`, from bare outer tunnels on
//! the loopback interface. It needs four cores. Usage: `hub_load [SHOP_COUNT [SECONDS]]`.
#![allow(clippy::all, clippy::unwrap_used)]

use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nestgate_control::config::{ConfigFile, HubConfig};
use nestgate_control::deployment::Deployment;
use nestgate_runtime::get_time;
use nestgate_tunnel::*;
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::packet::Packet;
use nestgate_wire::*;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::socket::*;
use nix::unistd::Pid;

static DELIVERED_BYTES: AtomicU64 = AtomicU64::new(0);
/// Bursts per shop and second, packets per burst, bytes per packet, and the class.
type Source = (f64, usize, usize, Class);
const UPSTREAM: &[Source] = &[
    (420.0, 1, 1436, Class::Video),
    (64.0, 2, 1436, Class::Bulk),
    (58.6, 1, 215, Class::Voice),
    (25.0, 1, 70, Class::Payment),
];
const DOWNSTREAM: &[Source] =
    &[(55.0, 5, 1436, Class::Bulk), (58.6, 1, 215, Class::Voice), (33.0, 1, 90, Class::Payment)];

struct Peer {
    key: SecretKey,
    role: Role,
    worker_index: u16,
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

fn read_cpu_time(name: &str) -> f64 {
    let tasks = std::fs::read_dir("/proc/self/task").unwrap().map(|task| task.unwrap().path());
    let read = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap();
    tasks
        .filter(|task| read(task.join("comm")).starts_with(name))
        .map(|task| read(task.join("schedstat")).split(' ').next().unwrap().parse::<f64>().unwrap())
        .sum::<f64>()
        / 1e9
}

fn main() {
    let mut arguments = std::env::args().skip(1).map(|argument| argument.parse::<f64>().unwrap());
    let shop_count = arguments.next().unwrap_or(350.0) as usize;
    let seconds = arguments.next().unwrap_or(2.0);
    let set = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores: Vec<_> = (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect();
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let port = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    let addresses = [1, 2].map(|host| SocketAddr::from(([127, 0, 0, host], port)));
    let mut deployment = Deployment::new(directory.path(), [1; 32]);
    deployment.add_hub("hub", "site", addresses.to_vec(), 1);
    let get_id = |index| create_key(index).derive_public_key().derive_id();
    let ids: Vec<_> = (0..shop_count + 2).map(get_id).collect();
    for index in 0..shop_count + 2 {
        let (name, key) = (format!("gateway-{index}"), create_key(index).derive_public_key());
        if index < 2 {
            deployment.policy.connectors.push(nestgate_policy::ConnectorEntry { name, key });
        } else {
            let prefixes =
                vec![format!("10.{}.{}.0/24", index / 256, index % 256).parse().unwrap()];
            let group = "shops".into();
            deployment.roster.push(nestgate_policy::ShopRecord { name, key, group, prefixes });
        }
    }
    deployment.write_files().unwrap();
    deployment.populate_store().unwrap();
    let config = HubConfig::load(&deployment.get_config_path("hub")).unwrap();
    let hub_key = deployment.policy.hubs[0].key.exchange;
    set_core(cores[0]);
    thread::spawn(move || {
        nestgate_runtime::gateway::run_hub(&config, nestgate_node::Hub::new).unwrap()
    });
    thread::sleep(Duration::from_millis(100));
    for group in 0..3 {
        let peers: Vec<_> = if group < 2 {
            let create_shop = |index| Peer {
                key: create_key(index),
                role: Role::Shop,
                worker_index: 0,
                targets: vec![ids[group]],
            };
            (2 + group..shop_count + 2).step_by(2).map(create_shop).collect()
        } else {
            let create_worker = |index: usize| {
                let worker_index = index as u16 / 2;
                let shops = ids[2 + index % 2..].iter().step_by(2).copied();
                let targets =
                    shops.filter(|&id| nestgate_node::select_worker(id, 2) == worker_index);
                Peer {
                    key: create_key(index % 2),
                    role: Role::Connector,
                    worker_index,
                    targets: targets.collect(),
                }
            };
            (0..4).map(create_worker).collect()
        };
        set_core(cores[1 + group]);
        let builder = thread::Builder::new().name("load".into());
        builder.spawn(move || run_peers(&peers, addresses[group / 2], &hub_key)).unwrap();
    }
    thread::sleep(Duration::from_millis(1200));
    let sample = || {
        [
            read_cpu_time("worker"),
            read_cpu_time("load"),
            DELIVERED_BYTES.load(Relaxed) as f64 * 8e-9,
        ]
    };
    let before = sample();
    thread::sleep(Duration::from_secs_f64(seconds));
    let after = sample();
    let [hub, load, gbit] = [0, 1, 2].map(|index| (after[index] - before[index]) / seconds);
    println!("gbit={gbit:.2} hub_cores={hub:.3} load_cores={load:.3}");
    drop(directory);
    std::process::exit(0);
}

fn run_peers(peers: &[Peer], hub: SocketAddr, hub_key: &[u8; 32]) {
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
            worker_index: peer.worker_index,
            worker_count: if is_shop { 1 } else { 2 },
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
        let path = tunnel.set_path_address(get_time(), 0, PathAddress { socket: 0, remote: hub });
        path.set_keepalive(Duration::from_millis(100));
        if is_shop {
            // The fields of a query that attaches the shop, with one uplink and one session.
            let uplinks = [Some((LinkKind::Fiber, false, Class::Bulk)), None, None, None];
            let query = (0u8, 1u32, Some(1u32), uplinks, vec![(peer.targets[0], true)], 1u32);
            output.clear();
            encode_message(&query, &mut output);
            output.extend([0; 8]);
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
    let cycle = Duration::from_micros(if is_shop { 300 } else { 500 });
    let (start, mut counts) = (
        get_time() + Duration::from_millis(if is_shop { 200 } else { 700 }),
        vec![0; sources.len()],
    );
    let mut control = nix::cmsg_space!(i32);
    loop {
        let now = get_time();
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
                _ = tunnels[header.key_index as usize].handle_packet(
                    now,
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
            DELIVERED_BYTES.fetch_add(byte_count, Relaxed);
        }
        for (&(frequency, packet_count, length, class), count) in sources.iter().zip(&mut counts) {
            let end = ((now - start).as_secs_f64() * frequency * sessions.len() as f64) as usize;
            for event in std::mem::replace(count, end)..end {
                let (index, peer) = sessions[event * 7919 % sessions.len()];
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
        for tunnel in tunnels.iter_mut().filter(|tunnel| tunnel.poll_timeout() <= now) {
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
        }
        thread::sleep(now + cycle - get_time());
    }
}
