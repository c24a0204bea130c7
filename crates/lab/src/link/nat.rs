//! The address-and-port-dependent NAT of an uplink (RFC 4787).

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nestgate_wire::Timestamp;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::scenario::{FaultAction, NatChange, Plan};
use crate::topology::get_public_address;

/// Public ports are allocated in rotation from here to 65,535, which also limits the mappings.
const FIRST_PORT: u16 = 1024;

/// The NAT of one uplink. Each pair of a local and a remote address has its own public port.
#[derive(Clone, Debug)]
pub struct Nat {
    shop: usize,
    socket: usize,
    idle_timeout: Duration,
    rebindings: VecDeque<(Timestamp, NatChange)>,
    blackhole_times: VecDeque<Timestamp>,
    /// The pairs of a local and a remote address that a `port_blackhole` fault has hit.
    blackholed_pairs: FxHashSet<(SocketAddr, SocketAddr)>,
    /// The number of address changes so far.
    generation: u32,
    next_port: u16,
    ports: FxHashMap<(SocketAddr, SocketAddr), u16>,
    mappings: FxHashMap<u16, Mapping>,
}

#[derive(Clone, Copy, Debug)]
struct Mapping {
    local: SocketAddr,
    remote: SocketAddr,
    expiry: Timestamp,
}

impl Nat {
    /// Creates the NAT of an uplink that has `nat_idle_s` or a `nat_rebind` or `port_blackhole` fault.
    pub fn new(plan: &Plan, uplink: usize) -> Option<Self> {
        let rebindings = plan.faults.iter().filter_map(|fault| match &fault.action {
            FaultAction::NatRebind { uplinks, new, .. } if uplinks.contains(&uplink) => {
                Some((fault.start, *new))
            }
            _ => None,
        });
        let rebindings: VecDeque<_> = rebindings.collect();
        let blackholes = plan.faults.iter().filter(|fault| {
            matches!(&fault.action, FaultAction::PortBlackhole { uplinks, .. } if uplinks.contains(&uplink))
        });
        let blackhole_times: VecDeque<_> = blackholes.map(|fault| fault.start).collect();
        let uplink = &plan.uplinks[uplink];
        let idle_s = uplink.profile.nat_idle_s;
        (idle_s.is_some() || !rebindings.is_empty() || !blackhole_times.is_empty()).then(|| Self {
            shop: uplink.shop,
            socket: uplink.socket,
            idle_timeout: idle_s.map_or(Duration::MAX, Duration::from_secs_f64),
            rebindings,
            blackhole_times,
            blackholed_pairs: FxHashSet::default(),
            generation: 0,
            next_port: FIRST_PORT,
            ports: FxHashMap::default(),
            mappings: FxHashMap::default(),
        })
    }

    /// Whether the packets from `local` to `remote` are dropped.
    pub fn is_blackholed(&mut self, now: Timestamp, local: SocketAddr, remote: SocketAddr) -> bool {
        while self.blackhole_times.pop_front_if(|time| *time <= now).is_some() {
            self.blackholed_pairs.extend(self.ports.drain().map(|(pair, _)| pair));
            self.mappings.clear();
        }
        self.blackholed_pairs.contains(&(local, remote))
    }

    /// Returns the public source address of a packet from `local` to `remote`.
    pub fn translate_outbound(
        &mut self,
        now: Timestamp,
        local: SocketAddr,
        remote: SocketAddr,
    ) -> SocketAddr {
        self.apply_rebindings(now);
        let port = match self.ports.get(&(local, remote)) {
            Some(port) if self.mappings[port].expiry > now => *port,
            _ => self.allocate_port(local, remote),
        };
        self.mappings.insert(port, Mapping { local, remote, expiry: now + self.idle_timeout });
        SocketAddr::new(self.get_address(), port)
    }

    /// Returns the local destination of a packet from `remote` to `public`, or `None` to drop it.
    pub fn translate_inbound(
        &mut self,
        now: Timestamp,
        remote: SocketAddr,
        public: SocketAddr,
    ) -> Option<SocketAddr> {
        self.apply_rebindings(now);
        let mapping = self.mappings.get(&public.port())?;
        let is_valid =
            public.ip() == self.get_address() && mapping.remote == remote && mapping.expiry > now;
        is_valid.then_some(mapping.local)
    }

    fn allocate_port(&mut self, local: SocketAddr, remote: SocketAddr) -> u16 {
        let port = self.next_port;
        self.next_port = port.checked_add(1).unwrap_or(FIRST_PORT);
        if let Some(evicted) = self.mappings.remove(&port) {
            self.ports.remove(&(evicted.local, evicted.remote));
        }
        if let Some(expired_port) = self.ports.insert((local, remote), port) {
            self.mappings.remove(&expired_port);
        }
        port
    }

    fn apply_rebindings(&mut self, now: Timestamp) {
        while let Some((_, change)) = self.rebindings.pop_front_if(|(time, _)| *time <= now) {
            self.generation += u32::from(change == NatChange::Address);
            self.ports.clear();
            self.mappings.clear();
        }
    }

    fn get_address(&self) -> IpAddr {
        get_public_address(self.shop, self.socket, self.generation).into()
    }
}
