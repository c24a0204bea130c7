//! The datagram flows of a worker, as a new process receives them.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use mio::Registry;
use nestgate_flow::{DatagramTable, FlowHandle, Route};
use nestgate_wire::FlowTuple;
use serde::{Deserialize, Serialize};

use super::{DatagramSocket, Datagrams};
use crate::socket::covers_forward_address;

#[derive(Serialize, Deserialize)]
pub(in crate::edge) struct DatagramFlowState {
    flow: FlowHandle,
    application: SocketAddr,
    gateway: SocketAddr,
    route: RouteState,
}

#[derive(Serialize, Deserialize)]
enum RouteState {
    Raw,
    Transit,
    Forward { listen: Option<SocketAddr> },
    Connected,
}

impl DatagramFlowState {
    /// The flow, if it has a socket of its own.
    pub(in crate::edge) fn get_connected_flow(&self) -> Option<FlowHandle> {
        matches!(self.route, RouteState::Connected).then_some(self.flow)
    }
}

impl Datagrams {
    /// Appends the socket of each flow that has its own to `sockets`.
    pub(in crate::edge) fn export_state<'a>(
        &'a self,
        table: &DatagramTable,
        sockets: &mut Vec<BorrowedFd<'a>>,
    ) -> Vec<DatagramFlowState> {
        let states = table.list_flows().into_iter().map(|(handle, flow)| {
            let route = match flow.route {
                Route::Transparent => RouteState::Raw,
                Route::Transit => RouteState::Transit,
                Route::Forward(index) => {
                    RouteState::Forward { listen: self.sockets[index as usize].get_local_address() }
                }
                Route::Connected(index) => {
                    sockets.push(self.sockets[index as usize].socket.as_fd());
                    RouteState::Connected
                }
            };
            let FlowTuple { source: application, destination: gateway } = flow.tuple;
            DatagramFlowState { flow: handle, application, gateway, route }
        });
        states.collect()
    }

    pub(in crate::edge) fn import_state(
        &mut self,
        table: &mut DatagramTable,
        registry: &Registry,
        states: Vec<DatagramFlowState>,
        mut sockets: impl Iterator<Item = OwnedFd>,
    ) -> io::Result<()> {
        for DatagramFlowState { flow, application, gateway, route } in states {
            let route = match route {
                RouteState::Raw => Route::Transparent,
                RouteState::Transit => Route::Transit,
                RouteState::Forward { listen } => {
                    let mut listeners = self.sockets.iter().filter(|(_, it)| it.ingress.is_some());
                    let is_match = |address| {
                        Some(address) == listen || covers_forward_address(address, gateway)
                    };
                    // The flow of a forward that the configuration no longer has ends as idle.
                    let Some((index, _)) =
                        listeners.find(|(_, it)| it.get_local_address().is_some_and(is_match))
                    else {
                        continue;
                    };
                    Route::Forward(index as u32)
                }
                RouteState::Connected => {
                    let socket = sockets.next().ok_or(io::ErrorKind::UnexpectedEof)?;
                    Route::Connected(
                        self.insert_socket(registry, Arc::new(socket.into()), None)? as u32
                    )
                }
            };
            table.insert_flow(flow, FlowTuple { source: application, destination: gateway }, route);
        }
        Ok(())
    }
}

impl DatagramSocket {
    fn get_local_address(&self) -> Option<SocketAddr> {
        self.socket.local_addr().ok()?.as_socket()
    }
}
