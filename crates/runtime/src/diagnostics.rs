//! Diagnoses that an operator runs on a shop from the centre.
//!
//! Hubs only relay the messages. A Noise NK handshake authenticates the shop and encrypts the
//! exchange. The operator signs the command and the handshake's hash, so a hub
//! can neither read a result, nor forge or replay a command. The operator repeats each request
//! until it is answered, and fetches the result in numbered parts.

mod capture;
mod client;
mod server;
mod throughput;

use std::net::IpAddr;
use std::time::Duration;

use nestgate_policy::Signature;
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

pub use self::capture::Capture;
pub use self::client::{Credentials, Relay, run_diagnosis};
pub(crate) use self::server::start_diagnostic_server;
pub use self::throughput::{Throughput, UplinkThroughput};

/// The longest throughput test of one direction.
pub const MAX_TEST_DURATION: Duration = Duration::from_secs(30);
/// The longest capture.
pub const MAX_CAPTURE_DURATION: Duration = Duration::from_secs(300);
/// The most packets in a capture, which then has about 1 MB.
pub const MAX_CAPTURE_COUNT: u32 = 10_000;

const NOISE_PATTERN: &str = "Noise_NK_25519_AESGCM_SHA256";
/// Versions the protocol, and separates it from the others that use the same keys.
const LABEL: &[u8] = b"nestgate diagnosis v1";
/// The most plaintext bytes in a message, so that it fits one tunnel packet.
const MAX_PLAINTEXT_LENGTH: usize = 1024;
/// It exceeds what Noise adds to a plaintext: an ephemeral key and a tag.
const MAX_MESSAGE_LENGTH: usize = MAX_PLAINTEXT_LENGTH + 64;

/// What a shop is asked to do.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Returns a [`Snapshot`](crate::admin::Snapshot) as JSON.
    Status,
    /// Returns an [`UplinkThroughput`] as JSON.
    Throughput(ThroughputOptions),
    /// Returns a [`Capture`] in the postcard format.
    Capture(CaptureOptions),
}

/// A test of one uplink, first up and then down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThroughputOptions {
    /// The uplink's name.
    pub uplink: String,
    /// The length of each direction.
    pub duration: Duration,
    /// Ends each direction early.
    pub max_bytes: Option<u64>,
}

/// A capture of packet headers. It ends at `duration` or `max_count`, whichever is first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CaptureOptions {
    /// The default is every interface that has an address and is no uplink.
    pub interface: Option<String>,
    /// Selects the packets from or to this address.
    pub host: Option<IpAddr>,
    /// Selects the TCP and UDP packets from or to this port.
    pub port: Option<u16>,
    /// The longest time.
    pub duration: Duration,
    /// The most packets.
    pub max_count: u32,
}

/// It travels as JSON, so that a shop can name an operation of a later release in its error.
#[derive(Serialize, Deserialize)]
struct Command {
    operation: Operation,
    /// Who runs it. Only release 0.2.1 reads it, and a later one takes the name of the key.
    user: String,
}

#[derive(Serialize, Deserialize)]
struct SignedCommand {
    /// By the policy key, if the operator has that.
    signature: Signature,
    json: Vec<u8>,
    /// The operator's own key, and its signature. Release 0.2.1 neither sends nor reads it.
    operator: Option<(PublicKey, Signature)>,
    /// A hub's signature that the audit trail has this capture.
    receipt: Option<Signature>,
}

#[derive(Serialize, Deserialize)]
enum Request {
    /// The first message of the handshake.
    Hello(Vec<u8>),
    /// An encrypted [`SignedCommand`], which runs once, and the first part that the operator lacks.
    Poll { command: Vec<u8>, next_index: u32 },
}

#[derive(Clone, Serialize, Deserialize)]
enum Response {
    /// The second message of the handshake.
    Welcome(Vec<u8>),
    Running,
    /// An encrypted [`Part`], whose nonce is `index`.
    Part {
        index: u32,
        bytes: Vec<u8>,
    },
    /// The shop has restarted, or has dropped the exchange.
    UnknownExchange,
}

/// A piece of an [`Outcome`].
#[derive(Serialize, Deserialize)]
struct Part {
    is_last: bool,
    bytes: Vec<u8>,
}

/// An operation's result, or the cause of its failure.
type Outcome = Result<Vec<u8>, String>;

fn create_noise_builder() -> anyhow::Result<snow::Builder<'static>> {
    Ok(nestgate_wire::create_noise_builder(NOISE_PATTERN)?.prologue(LABEL)?)
}

fn build_signed_message(handshake_hash: &[u8], json: &[u8]) -> Vec<u8> {
    [LABEL, handshake_hash, json].concat()
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    nestgate_wire::encode_message(value, &mut bytes);
    bytes
}

fn decode_value<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    Some(nestgate_wire::decode_message(bytes)?.0)
}

/// Returns the bytes that a Noise operation writes.
fn collect_output(
    write: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
) -> Result<Vec<u8>, snow::Error> {
    let mut buffer = [0; MAX_MESSAGE_LENGTH];
    write(&mut buffer).map(|length| buffer[..length].to_vec())
}
