//! Staged pushes on the deployment that `init` writes.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use nestgate_wire::Class;

use crate::cluster::*;
use crate::network::*;
use crate::probes::{DELIVERY_TIMEOUT, transfer_datagram};

/// Whether a connection from `client` to `ip` and `port` in `server` carries a byte back.
fn can_connect(client: &Namespace, server: &Namespace, ip: &str, port: u16) -> bool {
    let address = build_address(ip, port);
    // A child that another thread has forked holds the previous listener until its `exec`.
    let mut listener = None;
    wait_until("the port is free", || {
        listener = server.enter(|| TcpListener::bind(address)).ok();
        listener.is_some()
    });
    let listener = listener.unwrap();
    let stream = client.enter(|| TcpStream::connect_timeout(&address, TIMEOUT));
    assert!(!stream.as_ref().is_err_and(|error| error.kind() == ErrorKind::TimedOut));
    stream.is_ok_and(|mut stream| {
        // A push that denies the connection can reset it before the write, or before the read.
        let write_result = accept_stream(&listener).write_all(b"1");
        write_result.is_ok() && stream.read_exact(&mut [0]).is_ok()
    })
}

fn can_pay(network: &Network, shop: usize) -> bool {
    can_connect(&network.lans[shop], &network.servers[0], SERVERS[0][0], 8583)
}

/// Runs a staged push while every shop makes payments, and checks its exit status and output.
#[track_caller]
fn assert_rollout(network: &Network, options: &str, status: i32, expected: &str) {
    let command = format!("policy push policy.toml {options}");
    let (actual_status, output) = thread::scope(|scope| {
        let push = scope.spawn(|| network.run_fleet_command(&command));
        while !push.is_finished() {
            can_pay(network, 1);
            assert!(
                can_pay(network, 0) && can_pay(network, 2),
                "the candidate reached another shop"
            );
            thread::sleep(Duration::from_millis(50));
        }
        push.join().unwrap()
    });
    assert!(actual_status == status && output.contains(expected), "{actual_status}: {output}");
    network.run_nestgate("policy status --wait 30s");
}

#[test]
fn staged_version_is_rolled_back_if_payments_fail_and_promoted_otherwise() {
    let network = Network::start(PoolRoute::Ecmp);
    wait_until("the shops are healthy", || {
        network.run_fleet_command("status --fleet operator.toml").1.contains("3 healthy")
    });
    let stable_text = network.run_nestgate("policy show");
    network.replace_text("policy.toml", "[[service]]", "[[service]]\nports = [443]");
    let expected = "rolled back version 3: 1 of 1 shops got worse: shop-2 (payments fail)";
    assert_rollout(&network, "--shop shop-2 --watch 30s", 1, expected);
    assert!(can_pay(&network, 1));
    assert_eq!(network.run_nestgate("policy show"), stable_text);

    network.replace_text("policy.toml", "[443]", "[8583]");
    assert_rollout(&network, "--percent 50 --watch 2s", 0, "version 6: promoted version 5");
    let can_browse =
        |shop: usize| can_connect(&network.lans[shop], &network.servers[0], SERVERS[0][0], 80);
    assert_eq!([0, 1, 2].map(can_browse), [false; 3]);

    // Shops 2 and 3 have the same connector, which must apply both texts.
    network.replace_text("policy.toml", "[[service]]\nports = [8583]", "[[service]]");
    network.run_nestgate("policy push policy.toml --shop shop-3 --hold");
    assert!(
        network.run_nestgate("policy status --wait 30s").contains("7 (staged for 1 of 3 shops)")
    );
    assert_eq!([0, 1, 2].map(can_browse), [false, false, true]);
    assert_eq!(network.run_nestgate("policy show --candidate"), stable_text);
    assert!(
        network.run_nestgate("explain --from 10.128.2.2 --to 10.0.1.2:80").contains("candidate")
    );
    network.run_nestgate("policy promote");
    network.run_nestgate("policy status --wait 30s");
    assert_eq!([0, 1, 2].map(can_browse), [true; 3]);

    let history = network.run_nestgate("policy history --limit 6");
    let expected = [
        "promoted version 7",
        "+0 -1  staged for 1",
        "promoted",
        "staged for 2 of 3",
        "rolled back",
        "+1 -0",
    ];
    assert_eq!(history.lines().count(), 1 + expected.len());
    assert!(
        history.lines().skip(1).zip(expected).all(|(line, part)| line.contains(part)),
        "{history}"
    );
}

#[test]
fn candidate_changes_only_the_datagrams_of_canaries_and_a_denial_rolls_it_back() {
    let network = Network::start(PoolRoute::Ecmp);
    let rule = "[[rule]]\nclass = 'voice'\nprotocol = 'udp'\nports = [7777]\n\n[[service]]";
    network.replace_text("policy.toml", "[[service]]", rule);
    network.run_nestgate("policy push policy.toml --shop shop-3 --hold");
    network.run_nestgate("policy status --wait 30s");
    for connector in &network.connectors {
        wait_until("the candidate's rule exists", || {
            connector.list_rules("ruleset").contains("7777")
        });
    }
    let server = network.servers[0].bind_udp(SERVERS[0][0], 5555);
    for (shop, expected_flow_count) in [(1, 0), (2, 1)] {
        let device = network.lans[shop].bind_udp(DEVICES[shop][0], 7777);
        for (sender, receiver) in [(&server, &device), (&device, &server)] {
            transfer_datagram(sender, receiver, 2, DELIVERY_TIMEOUT).unwrap();
        }
        let voice = network.fetch_statuses(SHOP_NAMES[shop])[0].classes[Class::Voice as usize];
        assert_eq!(voice.flows_opened, expected_flow_count);
    }

    network.replace_text("policy.toml", "[[service]]", "[[service]]\nports = [8583]");
    let device = network.lans[1].bind_udp(DEVICES[1][0], 0);
    thread::scope(|scope| {
        let expected = "shop-2 (the policy denies its traffic)";
        let push =
            scope.spawn(|| assert_rollout(&network, "--shop shop-2 --watch 30s", 1, expected));
        while !push.is_finished() {
            device.send_to(b"1", server.local_addr().unwrap()).unwrap();
            thread::sleep(Duration::from_millis(50));
        }
    });
}
