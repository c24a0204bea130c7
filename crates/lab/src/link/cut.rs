//! The `hub_cut` and `hub_degrade` faults that are in effect.

use rand::{Rng, RngExt};

use crate::scenario::{CutPeer, CutScope, Degradation, FaultAction};

/// One end of a packet's route, as far as cuts distinguish it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// One uplink of a shop.
    Uplink {
        /// The index of the shop.
        shop: usize,
        /// The index of the uplink within the shop.
        socket: usize,
    },
    /// The host of the connector with this index.
    Connector(usize),
    /// Another host of the data centre, such as the operator's.
    Application,
    /// The hub with this index, or a process in its failure domain.
    Hub(usize),
}

/// The `hub_cut` and `hub_degrade` faults that are in effect.
#[derive(Clone, Debug, Default)]
pub struct HubCuts {
    cuts: Vec<Cut>,
}

#[derive(Clone, Debug)]
struct Cut {
    fault_index: usize,
    hubs: Vec<usize>,
    peers: Vec<CutPeer>,
    scope: CutScope,
    inbound: bool,
    outbound: bool,
    degradation: Option<Degradation>,
    rejects: bool,
}

impl HubCuts {
    /// Starts the fault with `fault_index` on the resolved `hubs`, if `action` is a cut.
    pub fn start(&mut self, fault_index: usize, action: &FaultAction, hubs: &[usize]) {
        if let FaultAction::HubCut {
            peers, scope, inbound, outbound, degradation, rejects, ..
        } = action.clone()
        {
            self.cuts.push(Cut {
                fault_index,
                hubs: hubs.to_vec(),
                peers,
                scope,
                inbound,
                outbound,
                degradation,
                rejects,
            });
        }
    }

    /// Undoes the fault with `fault_index`.
    pub fn stop(&mut self, fault_index: usize) {
        self.cuts.retain(|cut| cut.fault_index != fault_index);
    }

    /// Whether all packets from `source` to `destination` are dropped.
    pub fn is_blocked(&self, source: Endpoint, destination: Endpoint) -> bool {
        self.cuts.iter().any(|cut| cut.degradation.is_none() && cut.affects(source, destination))
    }

    /// Whether an ICMP error answers the packets from `source` to `destination`.
    pub fn is_rejected(&self, source: Endpoint, destination: Endpoint) -> bool {
        matches!(destination, Endpoint::Connector(_))
            && self.cuts.iter().any(|cut| cut.rejects && cut.affects(source, destination))
    }

    /// Whether one IP packet of `size` bytes from `source` to `destination` is dropped.
    pub fn drops_packet(
        &self,
        source: Endpoint,
        destination: Endpoint,
        size: usize,
        rng: &mut impl Rng,
    ) -> bool {
        self.cuts.iter().filter(|cut| cut.affects(source, destination)).any(|cut| {
            cut.degradation
                .is_none_or(|Degradation { loss, mtu }| size > mtu || rng.random_bool(loss))
        })
    }
}

impl Cut {
    fn affects(&self, source: Endpoint, destination: Endpoint) -> bool {
        (self.outbound && self.separates(source, destination))
            || (self.inbound && self.separates(destination, source))
    }

    fn separates(&self, inside: Endpoint, outside: Endpoint) -> bool {
        let is_inside =
            |endpoint| matches!(endpoint, Endpoint::Hub(hub) if self.hubs.contains(&hub));
        let CutScope { uplinks, connector } = &self.scope;
        let (peer, is_in_scope) = match outside {
            Endpoint::Uplink { shop, socket } => {
                (CutPeer::Shops, uplinks.as_ref().is_none_or(|it| it.contains(&(shop, socket))))
            }
            Endpoint::Connector(index) => (CutPeer::Apps, connector.is_none_or(|it| it == index)),
            Endpoint::Application => (CutPeer::Apps, connector.is_none()),
            Endpoint::Hub(_) => (CutPeer::Peers, true),
        };
        is_inside(inside) && !is_inside(outside) && self.peers.contains(&peer) && is_in_scope
    }
}
