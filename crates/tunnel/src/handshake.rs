//! The Noise IK handshake.
//!
//! It uses no wall time. A replayed initiation gets a response, but its keys take effect only when
//! a data packet proves that the initiator holds them.

use nestgate_wire::packet::{
    Checksum, Cookie, MAX_UDP_PAYLOAD, MIN_UDP_PAYLOAD, Packet, TAG_LENGTH,
};
use nestgate_wire::{
    DropCause, Role, SecretKey, VersionRange, decode_record_body, encode_message, hash_with_label,
};
use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};

use crate::cipher::PacketKey;

const NOISE_PATTERN: &str = "Noise_IK_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"nestgate outer tunnel";
/// Shorter parameters are padded with zeros, so that random varints do not change a packet's size.
const MIN_PAYLOAD_LENGTH: usize = 40;
/// An ephemeral key, the encrypted static key and the encrypted payload.
const MIN_INITIATION_LENGTH: usize = 32 + 32 + TAG_LENGTH + MIN_PAYLOAD_LENGTH + TAG_LENGTH;

/// What each side says about itself in the handshake. It is the body of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandshakeParameters {
    /// The protocol versions that the sender speaks.
    pub versions: VersionRange,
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
    /// Whether the sender's CPU has AES instructions.
    pub has_aes: bool,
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
    checksum: Checksum,
    message: Vec<u8>,
}

impl Initiator {
    /// Starts a handshake. Returns `None` if `responder_key` is no valid X25519 public key.
    pub fn new(
        key: &SecretKey,
        responder_key: &[u8; 32],
        parameters: HandshakeParameters,
    ) -> Option<Self> {
        let private_key = key.derive_exchange_key();
        let builder = make_builder(&private_key)?.remote_public_key(responder_key).ok()?;
        let mut state = Box::new(builder.build_initiator().ok()?);
        let message = write_parameters(&mut state, parameters)?;
        let checksum = compute_checksum(responder_key, &message);
        Some(Self { state, parameters, checksum, message })
    }

    /// The initiation. It can be sent any number of times, on any path.
    pub fn get_packet<'a>(&'a self, cookie: &'a Cookie) -> Packet<'a> {
        Packet::Initiation { checksum: &self.checksum, cookie, message: &self.message }
    }

    /// The checksum that a cookie packet will carry.
    pub fn get_checksum(&self) -> &Checksum {
        &self.checksum
    }

    /// The key index that the response will carry.
    pub fn get_key_index(&self) -> u32 {
        self.parameters.key_index
    }

    /// Completes the handshake. After an error it still accepts the real response.
    pub fn handle_response(&mut self, message: &[u8]) -> Result<SessionKeys, DropCause> {
        let remote = read_parameters(&mut self.state, message)?;
        Ok(split_keys(&mut self.state, self.parameters, remote))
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

    /// Checks, at the cost of one hash, that the sender knows this responder's public key, and
    /// that `message` is long enough for an initiation.
    pub fn verify_checksum(&self, checksum: &Checksum, message: &[u8]) -> bool {
        message.len() >= MIN_INITIATION_LENGTH
            && compute_checksum(&self.public_key, message) == *checksum
    }

    /// Decrypts an initiation, so that the caller can authorize its sender.
    pub fn read_initiation(&self, message: &[u8]) -> Result<PendingResponse, DropCause> {
        let mut state = make_builder(&self.private_key)
            .and_then(|builder| builder.build_responder().ok())
            .ok_or(DropCause::Malformed)?;
        let parameters = read_parameters(&mut state, message)?;
        let key = state.get_remote_static().and_then(|key| key.try_into().ok());
        Ok(PendingResponse { key: key.ok_or(DropCause::Malformed)?, parameters, state })
    }
}

/// An initiation that is decrypted but not yet authorized.
pub struct PendingResponse {
    /// The initiator's X25519 public key.
    pub key: [u8; 32],
    /// What the initiator said.
    pub parameters: HandshakeParameters,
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
        Ok((split_keys(&mut self.state, local, self.parameters), packet))
    }
}

/// The builder takes ephemeral keys from the system's generator, so no state of this process
/// reveals earlier ones. The simulator's results depend only on the sizes of packets.
fn make_builder(private_key: &[u8; 32]) -> Option<Builder<'_>> {
    nestgate_wire::create_noise_builder(NOISE_PATTERN)
        .ok()?
        .prologue(PROLOGUE)
        .ok()?
        .local_private_key(private_key)
        .ok()
}

fn write_parameters(
    state: &mut HandshakeState,
    parameters: HandshakeParameters,
) -> Option<Vec<u8>> {
    let mut payload = Vec::new();
    encode_message(&parameters, &mut payload);
    payload.resize(payload.len().max(MIN_PAYLOAD_LENGTH), 0);
    let mut message = vec![0; MIN_UDP_PAYLOAD];
    let length = state.write_message(&payload, &mut message).ok()?;
    message.truncate(length);
    Some(message)
}

fn read_parameters(
    state: &mut HandshakeState,
    message: &[u8],
) -> Result<HandshakeParameters, DropCause> {
    let mut payload = [0; MAX_UDP_PAYLOAD];
    let length = state.read_message(message, &mut payload).map_err(|_| DropCause::Forged)?;
    decode_record_body(&payload[..length]).ok_or(DropCause::Malformed)
}

fn split_keys(
    state: &mut HandshakeState,
    local: HandshakeParameters,
    remote: HandshakeParameters,
) -> SessionKeys {
    let (first, second) = state.dangerously_get_raw_split();
    let (send, receive) = if state.is_initiator() { (first, second) } else { (second, first) };
    let use_aes = local.has_aes && remote.has_aes;
    let (send, receive) = (PacketKey::new(&send, use_aes), PacketKey::new(&receive, use_aes));
    SessionKeys { local, remote, send, receive }
}

fn compute_checksum(responder_key: &[u8; 32], message: &[u8]) -> Checksum {
    hash_with_label(responder_key, message).as_chunks().0[0]
}

#[cfg(test)]
mod tests {
    use super::*;

    const PARAMETERS: HandshakeParameters = HandshakeParameters {
        versions: VersionRange { min: 2, max: 3 },
        role: Role::Shop,
        run_id: u64::MAX,
        tunnel_id: u64::MAX,
        key_index: u32::MAX,
        worker_index: u16::MAX,
        worker_count: u16::MAX,
        has_aes: true,
    };

    #[test]
    fn parameters_have_their_released_encoding() {
        let parameters = HandshakeParameters {
            role: Role::Connector,
            run_id: 4,
            tunnel_id: 5,
            key_index: 6,
            worker_index: 7,
            worker_count: 8,
            ..PARAMETERS
        };
        let mut bytes = Vec::new();
        encode_message(&parameters, &mut bytes);
        assert_eq!(bytes, [2, 3, 2, 4, 5, 6, 7, 8, 1]);
    }

    #[test]
    fn largest_parameters_arrive_whole_under_new_ephemeral_keys() {
        let [shop_key, hub_key] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let responder = Responder::new(&hub_key);
        let [mut initiator, other] =
            [(); 2].map(|()| Initiator::new(&shop_key, &responder.public_key, PARAMETERS).unwrap());
        assert_ne!(initiator.message[..32], other.message[..32]);
        assert_eq!(initiator.message.len(), MIN_INITIATION_LENGTH);
        let mut initiation = Vec::new();
        initiator.get_packet(&Cookie::default()).encode(&mut initiation);
        assert!(initiation.len() <= MIN_UDP_PAYLOAD);
        assert!(responder.verify_checksum(&initiator.checksum, &initiator.message));
        let short = &initiator.message[1..];
        assert!(!responder.verify_checksum(&compute_checksum(&responder.public_key, short), short));

        let local = HandshakeParameters { role: Role::Hub, has_aes: false, ..PARAMETERS };
        let (keys, response) =
            responder.read_initiation(&initiator.message).unwrap().accept(local).unwrap();
        assert_eq!(keys.remote, PARAMETERS);
        let Ok(Packet::Response { message, .. }) = Packet::parse(&response) else {
            panic!("expected a response");
        };
        assert_eq!(initiator.handle_response(message).unwrap().remote, local);
    }
}
