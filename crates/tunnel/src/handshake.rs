//! The Noise IK handshake.
//!
//! It uses no wall time. A replayed initiation gets a response, but its keys take effect only when
//! a data packet proves that the initiator holds them.

use nestgate_wire::packet::{MIN_UDP_PAYLOAD, Packet, TAG_LENGTH};
use nestgate_wire::{DropCause, Role, SecretKey, decode_message, encode_message, hash_with_label};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

use crate::cipher::{PacketKey, has_hardware_aes};

const NOISE_PATTERN: &str = "Noise_IK_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"nestgate outer tunnel v1";

/// What each side says about itself in the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandshakeParameters {
    /// The sender's role.
    pub role: Role,
    /// Random for each run of the sender's process.
    pub run_id: u64,
    /// Random for each [`Tunnel`](crate::Tunnel) of the sender. If it is unchanged on both sides,
    /// the handshake is a rekey, and sequence numbers and measurements continue.
    pub tunnel_id: u64,
    /// The index that packets to the sender must carry.
    pub key_index: u32,
    /// The index of a connector's worker.
    pub worker_index: u16,
    /// The number of a connector's workers.
    pub worker_count: u16,
}

/// The result of a handshake.
pub struct SessionKeys {
    /// What this side said.
    pub local: HandshakeParameters,
    /// What the other side said.
    pub remote: HandshakeParameters,
    pub(crate) send: PacketKey,
    pub(crate) receive: PacketKey,
}

/// A handshake that waits for its response.
pub struct Initiator {
    state: Box<HandshakeState>,
    parameters: HandshakeParameters,
    packet: Vec<u8>,
}

impl Initiator {
    /// Starts a handshake. Returns `None` if `responder_key` is no valid X25519 public key.
    pub fn new(
        key: &SecretKey,
        responder_key: &[u8; 32],
        parameters: HandshakeParameters,
        rng: &mut StdRng,
    ) -> Option<Self> {
        let private_key = key.derive_exchange_key();
        let builder = make_builder(&private_key, rng)?.remote_public_key(responder_key).ok()?;
        let mut state = Box::new(builder.build_initiator().ok()?);
        let message = write_parameters(&mut state, parameters)?;
        let checksum = compute_checksum(responder_key, &message);
        let mut packet = Vec::new();
        Packet::Initiation { checksum: &checksum, message: &message }.encode(&mut packet);
        Some(Self { state, parameters, packet })
    }

    /// The initiation. It can be sent any number of times, on any path.
    pub fn get_packet(&self) -> &[u8] {
        &self.packet
    }

    /// The key index that the response will carry.
    pub fn get_key_index(&self) -> u32 {
        self.parameters.key_index
    }

    /// Completes the handshake. After an error it still accepts the real response.
    pub fn handle_response(&mut self, message: &[u8]) -> Result<SessionKeys, DropCause> {
        let (remote, remote_has_aes) = read_parameters(&mut self.state, message)?;
        Ok(split_keys(&mut self.state, self.parameters, remote, remote_has_aes))
    }
}

/// Answers initiations.
pub struct Responder {
    private_key: [u8; 32],
    public_key: [u8; 32],
}

impl Responder {
    /// Creates a responder with the identity `key`.
    pub fn new(key: &SecretKey) -> Self {
        Self {
            private_key: key.derive_exchange_key(),
            public_key: key.derive_public_key().exchange,
        }
    }

    /// Checks, at the cost of one hash, that the sender knows this responder's public key.
    pub fn verify_checksum(&self, checksum: &[u8; TAG_LENGTH], message: &[u8]) -> bool {
        compute_checksum(&self.public_key, message) == *checksum
    }

    /// Decrypts an initiation, so that the caller can authorize its sender.
    pub fn read_initiation(
        &self,
        message: &[u8],
        rng: &mut StdRng,
    ) -> Result<PendingResponse, DropCause> {
        let mut state = make_builder(&self.private_key, rng)
            .and_then(|builder| builder.build_responder().ok())
            .ok_or(DropCause::Malformed)?;
        let (parameters, has_aes) = read_parameters(&mut state, message)?;
        let key = state.get_remote_static().and_then(|key| key.try_into().ok());
        Ok(PendingResponse { key: key.ok_or(DropCause::Malformed)?, parameters, has_aes, state })
    }
}

/// An initiation that is decrypted but not yet authorized.
pub struct PendingResponse {
    /// The initiator's X25519 public key.
    pub key: [u8; 32],
    /// What the initiator said.
    pub parameters: HandshakeParameters,
    has_aes: bool,
    state: HandshakeState,
}

impl PendingResponse {
    /// Accepts the initiator, and returns the keys and the response packet.
    pub fn accept(
        mut self,
        local: HandshakeParameters,
    ) -> Result<(SessionKeys, Vec<u8>), DropCause> {
        let message = write_parameters(&mut self.state, local).ok_or(DropCause::Forged)?;
        let mut packet = Vec::new();
        Packet::Response { key_index: self.parameters.key_index, message: &message }
            .encode(&mut packet);
        Ok((split_keys(&mut self.state, local, self.parameters, self.has_aes), packet))
    }
}

fn make_builder<'a>(private_key: &'a [u8; 32], rng: &mut StdRng) -> Option<Builder<'a>> {
    let mut seed = [0; 32];
    rng.fill_bytes(&mut seed);
    let builder = Builder::with_resolver(NOISE_PATTERN.parse().ok()?, Box::new(Seeded(seed)));
    builder.prologue(PROLOGUE).ok()?.local_private_key(private_key).ok()
}

fn write_parameters(
    state: &mut HandshakeState,
    parameters: HandshakeParameters,
) -> Option<Vec<u8>> {
    let mut payload = Vec::new();
    encode_message(&(parameters, has_hardware_aes()), &mut payload);
    // Varint lengths must not change the packet size: the simulator's results depend on sizes.
    payload.resize(40, 0);
    let mut message = vec![0; 256];
    let length = state.write_message(&payload, &mut message).ok()?;
    message.truncate(length);
    Some(message)
}

fn read_parameters(
    state: &mut HandshakeState,
    message: &[u8],
) -> Result<(HandshakeParameters, bool), DropCause> {
    let mut payload = [0; MIN_UDP_PAYLOAD];
    let length = state.read_message(message, &mut payload).map_err(|_| DropCause::Forged)?;
    decode_message(&payload[..length]).map(|(parameters, _)| parameters).ok_or(DropCause::Malformed)
}

fn split_keys(
    state: &mut HandshakeState,
    local: HandshakeParameters,
    remote: HandshakeParameters,
    remote_has_aes: bool,
) -> SessionKeys {
    let (first, second) = state.dangerously_get_raw_split();
    let (send, receive) = if state.is_initiator() { (first, second) } else { (second, first) };
    let use_aes = remote_has_aes && has_hardware_aes();
    let (send, receive) = (PacketKey::new(&send, use_aes), PacketKey::new(&receive, use_aes));
    SessionKeys { local, remote, send, receive }
}

fn compute_checksum(responder_key: &[u8; 32], message: &[u8]) -> [u8; TAG_LENGTH] {
    hash_with_label(responder_key, message).as_chunks().0[0]
}

/// snow's default primitives, with ephemeral keys drawn from the caller's generator.
struct Seeded([u8; 32]);

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(StdRng::from_seed(self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

struct SeededRandom(StdRng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}
