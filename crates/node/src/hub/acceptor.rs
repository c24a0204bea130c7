//! The hub's side of the handshake, at a pace that leaves most of the core to forwarding.

pub(crate) mod initiation_queue;

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_tunnel::{
    HandshakeParameters, PathAddress, Responder, SessionKeys, Tunnel, has_hardware_aes,
};
use nestgate_wire::packet::{Checksum, Cookie, DataHeader, Packet};
use nestgate_wire::{DropCause, GatewayId, Role, SecretKey, Timestamp, VersionRange};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;

use self::initiation_queue::{Initiation, InitiationQueue, MAX_QUEUED, Rejection};
use crate::Transmit;

/// A handshake takes about 0.3 ms, so this spacing limits them to a third of a core.
const HANDSHAKE_SPACING: Duration = Duration::from_millis(1);
/// Keys that no data packet confirms are dropped after this long. With the spacing, that limits
/// their number to 15,000.
const PENDING_LIFETIME: Duration = Duration::from_secs(15);

/// Keys that wait for the initiator's first data packet.
pub(crate) struct PendingKeys {
    pub(crate) peer: GatewayId,
    pub(crate) keys: SessionKeys,
    /// Whether they continue a tunnel that the hub had when it answered.
    pub(crate) is_rekey: bool,
}

/// The hub's decision about an initiator.
pub(crate) struct Admission {
    /// The hub's identifier of the tunnel that the handshake continues.
    pub(crate) continued_tunnel_id: Option<u64>,
}

pub(crate) struct Acceptor {
    responder: Responder,
    run_id: u64,
    queue: InitiationQueue,
    next_handshake_at: Timestamp,
    pending: FxHashMap<u32, PendingKeys>,
    /// The response to each recent initiation, or why it has none. A repetition costs no key
    /// exchange. The standard hasher resists checksums that are chosen to collide.
    responses: std::collections::HashMap<Checksum, Result<Vec<u8>, DropCause>>,
    expiries: VecDeque<(Timestamp, Checksum, u32)>,
    outbox: VecDeque<(PathAddress, Vec<u8>)>,
    rng: StdRng,
}

impl Acceptor {
    pub(crate) fn new(key: &SecretKey, seed: [u8; 32]) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            responder: Responder::new(key),
            run_id: rng.random(),
            queue: InitiationQueue::new(rng.random()),
            next_handshake_at: Timestamp::ZERO,
            pending: FxHashMap::default(),
            responses: Default::default(),
            expiries: VecDeque::new(),
            outbox: VecDeque::new(),
            rng,
        }
    }

    pub(crate) fn handle_initiation(
        &mut self,
        now: Timestamp,
        source: PathAddress,
        checksum: &Checksum,
        cookie: &Cookie,
        message: &[u8],
    ) -> Result<(), DropCause> {
        if !self.responder.verify_checksum(checksum, message) {
            return Err(DropCause::Forged);
        }
        if self.outbox.len() >= MAX_QUEUED {
            return Err(DropCause::QueueFull);
        }
        if let Some(result) = self.repeat_response(source, checksum) {
            return result;
        }
        let initiation = Initiation { source, checksum: *checksum, message: message.to_vec() };
        match self.queue.push(now, initiation, cookie) {
            Ok(()) => {}
            Err(Rejection::QueueFull) => return Err(DropCause::QueueFull),
            Err(Rejection::NeedsCookie(cookie)) => {
                let mut packet = Vec::new();
                Packet::Cookie { checksum, cookie: &cookie }.encode(&mut packet);
                self.outbox.push_back((source, packet));
            }
        }
        Ok(())
    }

    /// Returns the keys of a handshake if `packet` proves that the initiator has them.
    pub(crate) fn confirm_keys<'a>(
        &mut self,
        header: DataHeader,
        packet: &[u8],
        find_tunnel: impl FnOnce(GatewayId, &HandshakeParameters) -> Option<&'a Tunnel>,
    ) -> Result<PendingKeys, DropCause> {
        let pending = self.pending.get(&header.key_index).ok_or(DropCause::UnknownPeer)?;
        let continued = find_tunnel(pending.peer, &pending.keys.remote)
            .filter(|tunnel| tunnel.is_rekey(&pending.keys));
        if pending.is_rekey != continued.is_some() {
            return Err(DropCause::UnknownPeer);
        }
        if !Tunnel::is_authentic(&pending.keys, continued, header, packet) {
            return Err(DropCause::Forged);
        }
        self.pending.remove(&header.key_index).ok_or(DropCause::UnknownPeer)
    }

    /// Discards the refusals, as their initiators may have been enrolled since.
    pub(crate) fn clear_refusals(&mut self) {
        self.responses.retain(|_, response| response.is_ok());
    }

    /// Answers the next initiation if that is due. `admit` authorizes a public key, and
    /// `is_in_use` says which key indexes the hub's tunnels have.
    pub(crate) fn process_initiation(
        &mut self,
        now: Timestamp,
        admit: impl FnOnce(&[u8; 32], &HandshakeParameters) -> Option<Admission>,
        is_in_use: impl Fn(u32) -> bool,
    ) -> Result<(), DropCause> {
        while let Some((_, checksum, key_index)) =
            self.expiries.pop_front_if(|expiry| expiry.0 <= now)
        {
            self.responses.remove(&checksum);
            self.pending.remove(&key_index);
        }
        if now < self.next_handshake_at {
            return Ok(());
        }
        let Some(Initiation { source, checksum, message }) = self.queue.pop(now) else {
            return Ok(());
        };
        if let Some(result) = self.repeat_response(source, &checksum) {
            return result;
        }
        self.next_handshake_at = now + HANDSHAKE_SPACING;
        let mut key_index = self.rng.random();
        while is_in_use(key_index) || self.pending.contains_key(&key_index) {
            key_index = self.rng.random();
        }
        let response = self.responder.read_initiation(&message).and_then(|initiation| {
            let continued = admit(&initiation.key, &initiation.parameters)
                .ok_or(DropCause::UnknownPeer)?
                .continued_tunnel_id;
            let peer = GatewayId::from_exchange_key(&initiation.key);
            let tunnel_id = continued.unwrap_or_else(|| self.rng.random());
            let parameters = HandshakeParameters {
                versions: VersionRange::SUPPORTED,
                role: Role::Hub,
                run_id: self.run_id,
                tunnel_id,
                key_index,
                worker_index: 0,
                worker_count: 1,
                has_aes: has_hardware_aes(),
            };
            let (keys, response) = initiation.accept(parameters)?;
            // Without a common version the response only tells the initiator this hub's range.
            if keys.local.versions.negotiate_version(keys.remote.versions).is_some() {
                self.pending
                    .insert(key_index, PendingKeys { peer, keys, is_rekey: continued.is_some() });
            }
            Ok(response)
        });
        self.responses.insert(checksum, response);
        self.expiries.push_back((now + PENDING_LIFETIME, checksum, key_index));
        self.repeat_response(source, &checksum).unwrap_or(Ok(()))
    }

    pub(crate) fn poll_transmit(&mut self, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.outbox
            .pop_front()
            .map(|(address, response)| Transmit::append_packet(address, &response, buffer))
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        if self.queue.is_empty() { Timestamp::MAX } else { self.next_handshake_at }
    }

    fn repeat_response(
        &mut self,
        source: PathAddress,
        checksum: &Checksum,
    ) -> Option<Result<(), DropCause>> {
        Some(
            self.responses
                .get(checksum)?
                .clone()
                .map(|response| self.outbox.push_back((source, response))),
        )
    }
}
