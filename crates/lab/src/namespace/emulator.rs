//! Moves IPv4 packets between the nodes' interfaces through the link model, in real time.
//!
//! Each shard is a thread with one packet socket. A BPF program assigns each direction of a shop
//! to one shard, so only NATs, upstreams and hub rate caps are shared. The model is given the
//! kernel's timestamp of each packet, so a late read changes no queue and no arrival time.

mod control_stream;
mod fanout;
mod links;
mod mailbox;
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
pub(super) use self::mailbox::Mailboxes;
use self::shard::{Command, Shard};
use self::socket::PacketSocket;
pub(super) use self::transport::Peers;
use self::transport::{Inbox, Transport};
use super::RecordSender;
use super::machines::placement::Placement;
use super::os::clock::ReferenceClock;
use super::os::netns::NetworkNamespace;
use super::os::scheduling::CoreLayout;
use super::shard_map::ShardMap;
use crate::history::GatewayIndex;
use crate::link::HubCuts;
use crate::scenario::Plan;

/// The faults that the link model does not take from the plan.
#[derive(Clone, Debug, Default)]
pub(super) struct Outages {
    pub(super) cuts: HubCuts,
    /// Gateways whose hosts neither send nor receive.
    pub(super) disconnected: BTreeSet<GatewayIndex>,
}

pub(super) struct Emulator {
    pub(super) mailboxes: Arc<Mailboxes>,
    placement: Placement,
    shard_map: ShardMap,
    shared: Arc<SharedLinks>,
    shards: Vec<(Sender<Command>, JoinHandle<()>)>,
}

impl Emulator {
    /// Starts to forward packets, with none of the plan's faults and without records.
    pub(super) fn start(
        plan: &Plan,
        placement: &Placement,
        cores: &CoreLayout,
        namespace: &NetworkNamespace,
        peers: Option<Peers>,
    ) -> anyhow::Result<Self> {
        let shard_map = cores.shard_map.clone();
        let program = fanout::build_program(&shard_map);
        let sockets =
            namespace.run(|| PacketSocket::open_group(shard_map.count_shards(), &program))?;
        let mailboxes =
            Arc::new(Mailboxes::new(plan, &placement.list_hosted_shops(), shard_map.clone()));
        let plan = Arc::new(Plan { faults: Vec::new(), noise: Arc::default(), ..plan.clone() });
        let shared = Arc::new(SharedLinks::new(plan, placement.clone(), ReferenceClock::start()));
        let peers = peers.map(Arc::new);
        let inboxes: Arc<[_]> = sockets.iter().map(|_| Inbox::default()).collect();
        let mut shards = Vec::new();
        for (index, socket) in sockets.into_iter().enumerate() {
            let transport = peers
                .clone()
                .map(|peers| Transport::bind(peers, inboxes.clone(), index))
                .transpose()?;
            let links = Links::new(shared.clone(), index, &shard_map, None);
            let (sender, receiver) = mpsc::channel();
            let shard = Shard::new(socket, transport, mailboxes.clone(), links, receiver);
            let policy = cores.get_shard_policy(index);
            let run = move || {
                policy.apply();
                shard.run(policy.tick);
            };
            let thread = thread::Builder::new().name(format!("emulator-{index}"));
            shards.push((sender, thread.spawn(run)?));
        }
        Ok(Self { mailboxes, placement: placement.clone(), shard_map, shared, shards })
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
                Links::new(self.shared.clone(), index, &self.shard_map, Some(records.clone()));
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
