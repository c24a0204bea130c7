//! The policy replaces a shop's only uplink by others with very different delays.

use std::time::Duration;

use nestgate_node::{Event, StoreEvent, UplinkHealth};
use nestgate_policy::{SignedPolicy, SigningKey, UplinkConfig};
use nestgate_wire::{LinkKind, PathState, PolicyVersion, Transport};

use crate::network::{CONNECTORS, HUB, Network, SHOP};

pub(crate) const MODEM: &str =
    "[[uplink]]\nname = 'modem'\nkind = 'lte'\ninterface = 'ms30'\nmetered = true";

/// From the fourth change on, an uplink gets the path of an earlier one.
#[test]
fn streams_continue_in_both_directions_on_each_new_uplink() {
    let mut network = Network::new();
    network.link_bytes_per_s = 250_000.0;
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    network.run_for(1.0);
    network.open_flow(CONNECTORS[0], Transport::Tcp, "172.16.1.9:4000", "10.0.3.9:80").unwrap();
    network.run_for(1.0);
    for (version, delay_ms) in (2..).zip([30, 300, 10, 300, 10, 30]) {
        push_entry(
            &mut network,
            version,
            &format!("[[uplink]]\nname = 'wan'\ninterface = 'ms{delay_ms}'"),
        );
        let mut samples = Vec::new();
        for _ in 0..300 {
            network.run_for(0.1);
            samples.push(
                [SHOP, CONNECTORS[0]].map(|it| network.sum_flows(it, |flow| flow.read_bytes)),
            );
        }
        assert_eq!(
            network.uplink_delays.iter().flatten().map(|it| it.as_millis()).sum::<u128>(),
            delay_ms
        );
        for end in 0..2 {
            let stall_count =
                samples.chunk_by(|a, b| a[end] == b[end]).map(<[_]>::len).max().unwrap();
            let final_rate = (samples[299][end] - samples[249][end]) as f64 / 5.0;
            let description =
                format!("version {version}, end {end}: {stall_count}00 ms, {final_rate} bytes/s");
            assert!(
                stall_count < 30 && final_rate > 0.7 * network.link_bytes_per_s,
                "{description}"
            );
        }
    }
    assert!(network.flows.values().all(|flow| flow.end.is_none()));
}

#[test]
fn idle_shop_notices_that_its_new_metered_uplink_has_failed() {
    let mut network = Network::new();
    let entry = "[[uplink]]\nname = 'wan'\ninterface = 'ms30'\nmetered = true";
    push_entry(&mut network, 2, entry);
    network.run_for(17.0);
    assert_eq!(network.uplink_delays.iter().flatten().count(), 1);
    network.uplink_delays = Default::default();
    network.run_for(4.0);
    assert!(network.uplink_delays.contains(&Some(Duration::from_millis(10))));
}

#[test]
fn uplink_stays_if_its_replacement_may_not_carry_payments() {
    for (link_rule, is_retained) in [("", false), ("[[link_rule]]\ndeny = ['lte']", true)] {
        let mut network = Network::new();
        let removal = "[[uplink]]\nname = 'wan'\nenabled = false";
        push_entry(&mut network, 2, &format!("{MODEM}\n{removal}\n{link_rule}"));
        network.run_for(30.0);
        assert_eq!(network.uplink_delays[0].is_some(), is_retained, "{link_rule}");
    }
}

/// A real socket opens a moment after the change, so the first ping is lost.
#[test]
fn modem_on_the_path_of_an_earlier_one_starts_at_once_and_shows_no_loss() {
    let mut network = Network::new();
    for version in (2..14).step_by(2) {
        push_entry(&mut network, version, MODEM);
        while network.uplink_delays.iter().flatten().count() < 2 {
            network.run_for(0.001);
        }
        let delays = network.uplink_delays;
        network.uplink_delays[1..].fill(None);
        network.drop_uplink_packets(delays.iter().rposition(Option::is_some).unwrap());
        network.run_for(0.6);
        network.uplink_delays = delays;
        network.run_for(1.5);
        let now = network.now;
        let modem = get_modem_health(&mut network);
        assert!(modem.is_up && modem.loss_pct == 0.0, "version {version}: {modem:?}");
        let paths = &network.get_gateway(SHOP).get_status(now).tunnels[0].paths;
        assert_eq!(paths.iter().filter(|path| path.state == PathState::Up).count(), 2);
        push_entry(&mut network, version + 1, "");
        network.run_for(40.0);
    }
}

#[test]
fn outage_of_an_idle_modem_is_not_shown_as_loss() {
    let mut network = Network::new();
    push_entry(&mut network, 2, MODEM);
    network.run_for(10.0);
    let delay = network.uplink_delays[1].take();
    network.run_for(70.0);
    network.uplink_delays[1] = delay;
    network.run_for(15.0);
    let modem = get_modem_health(&mut network);
    assert!(modem.is_up && modem.loss_pct == 0.0, "{modem:?}");
}

#[test]
fn connector_uses_the_metered_uplink_after_a_restart_with_fewer_paths() {
    let mut network = Network::new();
    let second_fiber = "[[uplink]]\nname = 'second'\nkind = 'fiber'\ninterface = 'ms10'";
    push_entry(&mut network, 2, &format!("{MODEM}\n{second_fiber}"));
    network.run_for(5.0);
    push_entry(&mut network, 3, MODEM);
    network.restart_shop(vec![UplinkConfig::new("wan", LinkKind::Fiber)]);
    network.run_for(5.0);
    network.open_flow(CONNECTORS[0], Transport::Tcp, "172.16.1.9:4000", "10.0.3.9:80").unwrap();
    network.run_for(1.0);
    network.uplink_delays[0] = None;
    network.run_for(1.0);
    let previous_count = network.sum_flows(SHOP, |flow| flow.read_bytes);
    network.run_for(1.0);
    assert!(network.sum_flows(SHOP, |flow| flow.read_bytes) > previous_count);
}

#[test]
fn call_beside_a_satellite_resumes_soon_after_the_modem_returns() {
    for outage_s in [100, 104, 108] {
        let mut network = Network::new();
        push_entry(
            &mut network,
            2,
            &format!("{MODEM}\n[[uplink]]\nname = 'wan'\ninterface = 'ms300'"),
        );
        network.run_for(30.0);
        let call =
            network.open_flow(SHOP, Transport::Udp, "10.0.3.9:5004", "172.16.1.9:5004").unwrap();
        network.run_for(1.0);
        let count_delivered = |network: &mut Network, duration_s| {
            let get_count =
                |it: &Network| it.sum_flows(CONNECTORS[0], |it| it.datagram_count as u64);
            let previous_count = get_count(network);
            for _ in 0..10 * duration_s {
                let now = network.now;
                _ = network.get_edge(SHOP).send_datagram(now, call, now, 0, &[0; 172]);
                network.run_for(0.1);
            }
            get_count(network) - previous_count
        };
        assert!(count_delivered(&mut network, 3) > 0);
        let modem_delay = Some(Duration::from_millis(30));
        let modem = network.uplink_delays.iter().position(|it| *it == modem_delay).unwrap();
        network.uplink_delays[modem] = None;
        assert_eq!(count_delivered(&mut network, outage_s), 0);
        network.uplink_delays[modem] = modem_delay;
        assert!(count_delivered(&mut network, 3) > 0, "after an outage of {outage_s} s");
    }
}

#[test]
fn shop_with_an_open_stream_drains_within_two_seconds() {
    let mut network = Network::new();
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    network.run_for(1.1);
    let start = network.now;
    let shop = network.get_gateway(SHOP);
    shop.start_drain(start, Duration::from_secs(30));
    let mut now = start;
    while !std::iter::from_fn(|| shop.poll_event()).any(|it| matches!(it, Event::Drained)) {
        now = shop.poll_timeout().max(now + Duration::from_millis(1));
        shop.advance(now);
        while shop.poll_transmit(now, &mut Vec::new()).is_some() {}
        assert!(now - start < Duration::from_millis(1950));
    }
}

fn get_modem_health(network: &mut Network) -> UplinkHealth {
    let now = network.now;
    let tunnels = network.get_gateway(HUB).get_status(now).tunnels;
    let mut healths = tunnels.into_iter().filter_map(|tunnel| tunnel.health);
    healths.find_map(|health| health.uplinks.into_iter().nth(1)).unwrap()
}

/// Replaces the `[[uplink]]` tables of the hub's policy.
pub(crate) fn push_entry(network: &mut Network, version: u64, entry: &str) {
    let text = format!("{}{entry}", network.policy.get_text().unwrap());
    let policy = SignedPolicy::sign(&SigningKey::from_seed([9; 32]), PolicyVersion(version), &text);
    let now = network.now;
    network.get_gateway(HUB).handle_store_event(now, StoreEvent::PolicyChanged(policy));
}
