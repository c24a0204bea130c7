//! One dialer, and a hub of which only some workers and addresses answer.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nestgate_policy::HubEntry;
use nestgate_tunnel::{HandshakeParameters, Responder, Tunnel, TunnelKind};
use nestgate_wire::packet::Packet;
use nestgate_wire::{Role, SecretKey};
use rand::SeedableRng;

use super::*;
use crate::ReceivedPacket;

const FIRST_WORKER: &str = "192.0.2.1:7000";
const SELECTED_WORKER: &str = "192.0.2.1:7003";
const FILE_ADDRESS: &str = "198.51.100.1:7000";

struct Fixture {
    now: Timestamp,
    dialer: Dialer,
    identity: LocalIdentity,
    hub_key: SecretKey,
    /// The tunnels of the latest handshakes at each of the hub's addresses.
    hub_tunnels: BTreeMap<SocketAddr, Vec<Tunnel>>,
    rng: StdRng,
}

impl Fixture {
    fn new() -> Self {
        let (now, mut rng) = (Timestamp::ZERO + Duration::from_secs(100), StdRng::seed_from_u64(1));
        let [key, hub_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let public_key = hub_key.derive_public_key();
        let text = format!("name = 'hub'\nkey = '{public_key}'\naddresses = ['{FIRST_WORKER}']");
        let entry: HubEntry = nestgate_policy::parse_toml(&text).unwrap();
        let mut dialer = Dialer::new(now, Role::Shop, &entry, 3, &mut rng);
        dialer.set_fallback_addresses(
            [FIRST_WORKER, FILE_ADDRESS].map(|it| it.parse().unwrap()).into(),
        );
        let identity = LocalIdentity {
            key,
            role: Role::Shop,
            run_id: 1,
            worker_index: 0,
            worker_count: 1,
            metered_sockets: vec![false],
            has_tcp_fallback: false,
            udp_blocked_sockets: Default::default(),
        };
        Self { now, dialer, identity, hub_key, hub_tunnels: BTreeMap::new(), rng }
    }

    /// Runs while only `open_addresses` answer, and returns the address of the working path.
    fn run_for(&mut self, seconds: u32, open_addresses: &[&str]) -> Option<String> {
        for _ in 0..seconds * 100 {
            self.now += Duration::from_millis(10);
            let (now, mut buffer, mut answers) = (self.now, Vec::new(), Vec::new());
            self.dialer.handle_timeout(now, &self.identity, &mut self.rng);
            while let Some(transmit) = self.dialer.poll_transmit(now, &mut buffer) {
                let (remote, bytes) = (transmit.destination, std::mem::take(&mut buffer));
                if open_addresses.contains(&remote.to_string().as_str()) {
                    answers.extend(self.answer_packet(remote, bytes).map(|it| (remote, it)));
                }
            }
            for (remote, mut bytes) in answers {
                if self.dialer.is_recipient(&Packet::parse(&bytes).unwrap()) {
                    let packet = ReceivedPacket::new(now, 0, remote, &mut bytes);
                    _ = self.dialer.handle_packet(now, &self.identity, packet, |_, _| ());
                }
            }
        }
        let path = self.dialer.get_path(0).filter(|path| path.is_up());
        path.map(|path| path.get_address().remote.to_string())
    }

    fn answer_packet(&mut self, local: SocketAddr, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (now, tunnels) = (self.now, self.hub_tunnels.entry(local).or_default());
        match Packet::parse(&bytes).unwrap() {
            Packet::Initiation { message, .. } => {
                let initiation = Responder::new(&self.hub_key).read_initiation(message).unwrap();
                let id = now.as_micros() + u64::from(local.port());
                let parameters = HandshakeParameters {
                    role: Role::Hub,
                    tunnel_id: id,
                    key_index: id as u32,
                    ..initiation.parameters
                };
                let (keys, response) = initiation.accept(parameters).unwrap();
                let tunnel = tunnels.push_mut(Tunnel::new(TunnelKind::Uplinks, keys));
                tunnel.set_path_address(now, 0, PathAddress::for_udp(0, local));
                Some(response)
            }
            Packet::Data(header) => {
                let has_key =
                    |it: &&mut Tunnel| it.get_key_indexes().any(|it| it == header.key_index);
                let tunnel = tunnels.iter_mut().find(has_key)?;
                tunnel.handle_packet(now, now.into(), header, None, &mut bytes, |_| ()).ok()?;
                tunnel.handle_timeout(now);
                let mut answer = Vec::new();
                tunnel.poll_transmit(now, &mut answer).map(|_| answer)
            }
            _ => None,
        }
    }
}

#[test]
fn fallback_replaces_a_missing_worker_until_that_answers() {
    for fallback in [FIRST_WORKER, FILE_ADDRESS] {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_for(3, &[fallback]).as_deref(), Some(fallback));
        assert_eq!(fixture.run_for(200, &[fallback]).as_deref(), Some(fallback));
        let address = fixture.run_for(31, &[fallback, SELECTED_WORKER]);
        assert_eq!(address.as_deref(), Some(SELECTED_WORKER));
    }
}

#[test]
fn hub_that_returns_after_an_outage_is_dialled_on_the_selected_worker() {
    for outage_seconds in 1..20 {
        let mut fixture = Fixture::new();
        assert_eq!(fixture.run_for(outage_seconds, &[]), None);
        for _ in 0..3 {
            let address = fixture.run_for(1, &[FIRST_WORKER, SELECTED_WORKER]);
            assert_eq!(address.as_deref(), Some(SELECTED_WORKER));
        }
    }
}
