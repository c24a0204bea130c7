//! A shop, two hubs and a connector under hostile input: raw packets from unknown hosts, IP packets
//! from the LAN, and corrupted messages from authenticated peers. No gateway may panic or spin.

#![no_main]

mod corruption;
mod network;

use std::net::SocketAddr;
use std::time::Duration;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use nestgate_node::FlowRequest;
use nestgate_wire::{FlowTuple, ResetReason, Transport};

use self::corruption::Corruption;
use self::network::{EDGE_ADDRESSES, GATEWAY_COUNT, Network};

/// Bounds the time of one run.
const MAX_ACTION_COUNT: usize = 24;
/// Enough for the handshakes of both layers.
const START_TIME: Duration = Duration::from_millis(200);

#[derive(Arbitrary, Debug)]
enum Action {
    Wait { millis: u8 },
    Corrupt(Corruption),
    OpenFlow { at_connector: bool, is_tcp: bool, class: u8 },
    Write { flow: u8, length: u16 },
    SendDatagram { flow: u8, length: u16 },
    Finish { flow: u8 },
    Reset { flow: u8 },
    SendIpPacket { at_connector: bool, protocol: Option<u8>, bytes: Vec<u8> },
    SendRawPacket { gateway: u8, bytes: Vec<u8> },
    Replay { age: u8, change: Option<(u8, u8)> },
    SetLoss { gateway: u8, is_lossy: bool },
    Restart { gateway: u8 },
    PushPolicy,
}

fuzz_target!(|input: (Option<Corruption>, Vec<Action>)| {
    corruption::reset(input.0);
    let mut network = Network::new();
    network.run_for(START_TIME);
    for action in input.1.into_iter().take(MAX_ACTION_COUNT) {
        apply_action(&mut network, action);
        network.run_for(Duration::from_millis(5));
    }
    network.run_for(START_TIME);
});

fn apply_action(network: &mut Network, action: Action) {
    let now = network.now;
    let select_gateway = |gateway: u8| usize::from(gateway) % GATEWAY_COUNT;
    match action {
        Action::Wait { millis } => network.run_for(Duration::from_millis(4 * u64::from(millis))),
        Action::Corrupt(corruption) => corruption::add(corruption),
        Action::OpenFlow { at_connector, is_tcp, class } => {
            let side = usize::from(at_connector);
            let tuple = FlowTuple {
                source: SocketAddr::from((
                    EDGE_ADDRESSES[side],
                    40_000 + network.flows.len() as u16,
                )),
                destination: SocketAddr::from((EDGE_ADDRESSES[1 - side], 1 + u16::from(class % 4))),
            };
            let transport = if is_tcp { Transport::Tcp } else { Transport::Udp };
            let flow =
                network.edges[side].open_flow(now, FlowRequest { transport, tuple, dscp: 0 });
            network.flows.extend(flow.map(|flow| (side, flow, transport)));
        }
        Action::Write { flow, length } => {
            if let Some((edge, flow, Transport::Tcp)) = network.find_flow(flow) {
                let length = edge.poll_write_capacity(flow).min(length.into());
                edge.write_stream(now, flow, &vec![7; length]);
            }
        }
        Action::SendDatagram { flow, length } => {
            if let Some((edge, flow, Transport::Udp)) = network.find_flow(flow) {
                let _ = edge.send_datagram(now, flow, now, 0, &vec![7; length.into()]);
            }
        }
        Action::Finish { flow } => {
            if let Some((edge, flow, Transport::Tcp)) = network.find_flow(flow) {
                edge.finish_stream(now, flow);
            }
        }
        Action::Reset { flow } => {
            if let Some((edge, flow, _)) = network.find_flow(flow) {
                edge.reset_flow(now, flow, ResetReason::Application);
            }
        }
        Action::SendIpPacket { at_connector, protocol, bytes } => {
            let side = usize::from(at_connector);
            let header = protocol.map(|protocol| create_ip_header(side, protocol, bytes.len()));
            let _ = network.edges[side]
                .send_ip_packet(now, &[header.unwrap_or_default(), bytes].concat());
        }
        Action::SendRawPacket { gateway, bytes } => {
            network.inject_packet(select_gateway(gateway), bytes)
        }
        Action::Replay { age, change } => network.replay_packet(age.into(), change),
        Action::SetLoss { gateway, is_lossy } => {
            network.is_lossy[select_gateway(gateway)] = is_lossy
        }
        Action::Restart { gateway } => network.restart_gateway(select_gateway(gateway)),
        Action::PushPolicy => network.push_policy(),
    }
}

/// An IPv4 header with addresses that the policy permits.
fn create_ip_header(side: usize, protocol: u8, payload_length: usize) -> Vec<u8> {
    let [high, low] = ((20 + payload_length) as u16).to_be_bytes();
    let fields = [0x45, 1, high, low, 0, 0, 0, 0, 64, protocol, 0, 0];
    [&fields[..], &EDGE_ADDRESSES[side], &EDGE_ADDRESSES[1 - side]].concat()
}
