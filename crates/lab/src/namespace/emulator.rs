//! Moves IPv4 packets between the nodes' interfaces through the link model, in real time.
//!
//! Each shard is a thread with one packet socket. A BPF program assigns a shop's packets, in both
//! directions, to one shard, so only upstreams and hub rate caps are shared. The model is given the
//! kernel's timestamp of each packet, so a late read changes no queue and no arrival time.

mod links;
mod packet;
mod shard;
mod socket;
mod transport;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};

use nestgate_wire::Role;

use self::links::{Links, SharedLinks};
use self::shard::{Command, Shard};
use self::socket::PacketSocket;
pub(super) use self::transport::Peers;
use self::transport::Transport;
use super::clock::ReferenceClock;
use super::netns::NetworkNamespace;
use super::placement::Placement;
use super::{RecordSender, scheduling};
use crate::history::GatewayIndex;
use crate::link::HubCuts;
use crate::scenario::Plan;
use crate::topology::{SHOP_INDEX_MASK, SHOP_INDEX_SHIFT, UPLINK_PREFIX};

/// The faults that the link model does not take from the plan.
#[derive(Clone, Debug, Default)]
pub(super) struct Outages {
    pub(super) cuts: HubCuts,
    /// Gateways whose hosts neither send nor receive.
    pub(super) disconnected: BTreeSet<GatewayIndex>,
}

pub(super) struct Emulator {
    placement: Placement,
    shared: Arc<SharedLinks>,
    shards: Vec<(Sender<Command>, JoinHandle<()>)>,
}

impl Emulator {
    /// Returns the number of shards for this machine.
    pub(super) fn choose_shard_count(plan: &Plan, placement: &Placement) -> usize {
        // On a hub's own machine, the emulator handles every packet twice, as the hub does.
        let has_only_hubs =
            placement.list_local_gateways().iter().all(|gateway| gateway.role == Role::Hub);
        (scheduling::get_max_shard_count() * if has_only_hubs { 2 } else { 1 })
            .min(plan.shops.len() + 1)
    }

    /// Starts to forward packets, with none of the plan's faults and without records.
    pub(super) fn start(
        plan: &Plan,
        placement: &Placement,
        namespace: &NetworkNamespace,
        peers: Option<Peers>,
    ) -> anyhow::Result<Self> {
        let shard_count = Self::choose_shard_count(plan, placement);
        let program = build_shard_program();
        let sockets = namespace.run(|| PacketSocket::open_group(shard_count, &program))?;
        let plan = Arc::new(Plan { faults: Vec::new(), ..plan.clone() });
        let shared = Arc::new(SharedLinks::new(plan, placement.clone(), ReferenceClock::start()));
        let peers = peers.map(Arc::new);
        let mut shards = Vec::new();
        for (index, socket) in sockets.into_iter().enumerate() {
            let transport = peers.clone().map(|peers| Transport::bind(peers, index)).transpose()?;
            let links = Links::new(shared.clone(), index, shard_count, None);
            let (sender, receiver) = mpsc::channel();
            let shard = Shard::new(socket, transport, links, receiver);
            let run = move || {
                scheduling::configure_shard_thread(index);
                shard.run();
            };
            let thread = thread::Builder::new().name(format!("emulator-{index}"));
            shards.push((sender, thread.spawn(run)?));
        }
        scheduling::reserve_emulator_cores(shard_count);
        Ok(Self { placement: placement.clone(), shared, shards })
    }

    /// At the origin of `clock`, replaces the links with new ones that follow the plan's schedule
    /// and record their traffic. Packets in flight are kept.
    pub(super) fn start_run(
        &mut self,
        plan: Arc<Plan>,
        clock: ReferenceClock,
        records: &RecordSender,
    ) {
        self.shared = Arc::new(SharedLinks::new(plan, self.placement.clone(), clock));
        for (index, (sender, _)) in self.shards.iter().enumerate() {
            let links =
                Links::new(self.shared.clone(), index, self.shards.len(), Some(records.clone()));
            _ = sender.send(Command::Replace(Box::new(links)));
        }
    }

    /// Applies `outages` to every packet that a node sends after this call.
    pub(super) fn set_outages(&self, outages: &Outages) {
        for (sender, _) in &self.shards {
            _ = sender.send(Command::SetOutages(outages.clone()));
        }
    }

    /// Returns the IP bytes that this machine has counted for each hub (on its shop side) or for
    /// each connector.
    pub(super) fn get_byte_counts(&self, role: Role) -> Vec<u64> {
        let counts =
            if role == Role::Hub { &self.shared.hub_bytes } else { &self.shared.connector_bytes };
        counts.iter().map(|count| count.load(Ordering::Relaxed)).collect()
    }

    /// Stops the shards, which send their last records.
    pub(super) fn stop(&mut self) {
        let threads: Vec<_> = self.shards.drain(..).map(|(_, thread)| thread).collect();
        for thread in threads {
            thread.join().expect("a shard does not panic");
        }
    }
}

/// Builds the classic BPF program that selects a packet's shard: by the shop if either address is
/// an uplink's, and otherwise by both addresses.
fn build_shard_program() -> Vec<libc::sock_filter> {
    use libc::{BPF_A, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_X};
    use libc::{BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_MISC};

    let build = |code: u32, k: u32| libc::sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let [load_source, load_destination] =
        [12, 16].map(|offset| build(BPF_LD | BPF_ABS, (libc::SKF_NET_OFF + offset) as u32));
    let return_shop_if_uplink = |load_address| {
        let test = build(BPF_JMP | BPF_JEQ, UPLINK_PREFIX.network().to_bits());
        let body = [
            load_address,
            build(BPF_ALU | BPF_RSH, SHOP_INDEX_SHIFT),
            build(BPF_ALU | BPF_AND, SHOP_INDEX_MASK),
            build(BPF_RET | BPF_A, 0),
        ];
        let mask = build(BPF_ALU | BPF_AND, UPLINK_PREFIX.netmask().to_bits());
        [load_address, mask, libc::sock_filter { jf: body.len() as u8, ..test }]
            .into_iter()
            .chain(body)
    };
    // Multiplicative hashing with 2^32 divided by the golden ratio.
    let mix = build(BPF_ALU | BPF_MUL, 0x9e37_79b9);
    let return_hash = [
        load_source,
        mix,
        build(BPF_MISC | BPF_TAX, 0),
        load_destination,
        build(BPF_ALU | BPF_ADD | BPF_X, 0),
        mix,
        build(BPF_ALU | BPF_RSH, 16),
        build(BPF_RET | BPF_A, 0),
    ];
    (return_shop_if_uplink(load_source).chain(return_shop_if_uplink(load_destination)))
        .chain(return_hash)
        .collect()
}
