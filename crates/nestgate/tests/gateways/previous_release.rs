//! A deployment of the previous release upgrades to this build in any order, and no flow notices.

use std::net::UdpSocket;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use socket2::SockRef;

use crate::cluster::*;
use crate::network::*;
use crate::upgrade::{assert_clean_exit, echo_messages};

#[test]
#[ignore = "needs LATEST_RELEASE_BINARY, which scripts/test builds"]
fn roles_upgrade_in_any_order_without_a_reset() {
    let program = PathBuf::from(std::env::var_os("LATEST_RELEASE_BINARY").unwrap());
    let roles = [&HUB_NAMES[..], &CONNECTOR_NAMES, &SHOP_NAMES];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        upgrade_gateways(program.clone(), &order.map(|index| roles[index]).concat());
    }
}

fn upgrade_gateways(previous_program: PathBuf, names: &[&'static str]) {
    let mut network = Network::create_with(PoolRoute::Ecmp, previous_program);
    network.start_all_gateways();
    let streams = [0, 1, 2].map(|shop| {
        let payment = crate::isolation::open_streams(&network, shop, PAYMENT_PORT, 1).remove(0);
        [(payment, 300), (network.open_stream(shop, shop % 2), 100_000)]
    });
    let call = [
        network.lans[0].bind_udp(DEVICES[0][0], 0),
        network.servers[0].bind_udp(SERVERS[0][0], VOICE_PORT),
    ];
    // The policy of `init` makes DSCP 46 voice.
    call.iter().for_each(|socket| SockRef::from(socket).set_tos_v4(46 << 2).unwrap());
    network.program = NESTGATE.into();
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        for (stream, length) in streams.iter().flatten() {
            scope.spawn(|| echo_messages(stream, *length, &is_stopped));
        }
        let upgrades = scope.spawn(|| {
            for &name in names {
                println!("upgrading {name} of {names:?}");
                if HUB_NAMES.contains(&name) {
                    network.send_signal(name, Signal::SIGTERM);
                    network.wait_for_exit(name);
                    network.start_gateway(name);
                } else {
                    let mut predecessor = network.processes.remove(name).unwrap();
                    network.start_gateway_with(name, |command| _ = command.arg("--take-over"));
                    assert_clean_exit(&mut predecessor);
                }
                CONNECTOR_NAMES
                    .iter()
                    .chain(&SHOP_NAMES)
                    .for_each(|it| network.wait_until_ready(it));
                (0..SHOP_NAMES.len()).for_each(|shop| network.assert_traffic_passes(shop));
                assert_call_passes(&call);
            }
            network.replace_text("policy.toml", "schema = ", "# A new version.\nschema = ");
            network.run_nestgate("policy push policy.toml");
            network.run_nestgate("policy status --wait 30s");
        });
        let result = upgrades.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

/// A handover may lose a datagram.
fn assert_call_passes([device, server]: &[UdpSocket; 2]) {
    for (sender, receiver) in [(device, server), (server, device)] {
        let payload = rand::random::<u64>().to_be_bytes();
        receiver.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        wait_until("a voice datagram arrives", || {
            sender.send_to(&payload, receiver.local_addr().unwrap()).unwrap();
            let mut buffer = [0; 8];
            std::iter::from_fn(|| receiver.recv(&mut buffer).ok().map(|_| buffer))
                .any(|it| it == payload)
        });
    }
}
