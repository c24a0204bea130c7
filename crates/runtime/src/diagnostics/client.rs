//! The operator's end of a diagnosis.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use nestgate_control::store::Actor;
use nestgate_node::DiagnosticMessage;
use nestgate_policy::{Signature, SigningKey};
use nestgate_wire::PublicKey;

use super::{
    Command, MAX_CAPTURE_DURATION, Operation, Outcome, Part, Request, Response, SignedCommand,
    build_signed_message, collect_output, create_noise_builder, decode_value, encode_value,
};

/// The longest time without progress. It covers a change of hub or uplink, on a satellite too.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between requests while the operation runs, or while no hub reaches the shop.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest result that the client accepts, in bytes.
const MAX_RESULT_LENGTH: usize = 8 << 20;

/// Takes messages to one shop.
pub trait Relay {
    /// Sends `request`, and returns the responses that arrive soon, which can be none.
    fn exchange_messages(&mut self, request: &DiagnosticMessage) -> anyhow::Result<Vec<Vec<u8>>>;
}

/// Takes the handshake's hash and the command's JSON text, and returns a hub's receipt if one is needed.
type RecordCapture<'a> = &'a dyn Fn(&[u8], &str) -> anyhow::Result<Option<Signature>>;

/// An operator, and the way to the audit trail.
pub struct Credentials<'a> {
    /// The operator's own key.
    pub key: &'a SigningKey,
    /// The operator.
    pub actor: &'a Actor,
    /// It is called before a capture.
    pub record_capture: RecordCapture<'a>,
}

/// Runs `operation` on the shop that has `shop_key`, and returns its result.
pub fn run_diagnosis(
    relay: &mut impl Relay,
    shop_key: &PublicKey,
    Credentials { key, actor, record_capture }: &Credentials<'_>,
    operation: Operation,
) -> anyhow::Result<Vec<u8>> {
    let mut exchange =
        Exchange { relay, id: rand::random(), progress_at: Instant::now(), has_relay: false };
    let mut handshake =
        create_noise_builder()?.remote_public_key(&shop_key.exchange)?.build_initiator()?;
    let hello = Request::Hello(collect_output(|output| handshake.write_message(&[], output))?);
    while !handshake.is_handshake_finished() {
        for response in exchange.send_request(&hello)? {
            if let Response::Welcome(message) = response {
                _ = collect_output(|output| handshake.read_message(&message, output));
            }
        }
    }
    let is_capture = matches!(operation, Operation::Capture(_));
    let json = serde_json::to_string(&Command { operation, user: actor.name.clone() })?;
    let hash = handshake.get_handshake_hash();
    let receipt = if is_capture { record_capture(hash, &json)? } else { None };
    exchange.progress_at = Instant::now();
    let message = build_signed_message(hash, json.as_bytes());
    let signed = encode_value(&SignedCommand {
        signature: actor.policy_key.as_ref().unwrap_or(key).sign_message(&message),
        json: json.into(),
        operator: Some((key.derive_public_key(), key.sign_message(&message))),
        receipt,
    });
    let cipher = handshake.into_stateless_transport_mode()?;
    let command = collect_output(|output| cipher.write_message(0, &signed, output))
        .context("the command exceeds one packet")?;

    let (started_at, mut next_index, mut result) = (Instant::now(), 0, Vec::new());
    loop {
        let request = Request::Poll { command: command.clone(), next_index };
        for response in exchange.send_request(&request)? {
            match response {
                Response::Running if started_at.elapsed() < MAX_CAPTURE_DURATION => {
                    exchange.progress_at = Instant::now();
                    thread::sleep(POLL_INTERVAL);
                }
                Response::Part { index, bytes } if index == next_index => {
                    let plaintext =
                        collect_output(|output| cipher.read_message(index.into(), &bytes, output));
                    let part = plaintext.ok().and_then(|bytes| decode_value::<Part>(&bytes));
                    let part = part.context("a part of the result is not authentic")?;
                    result.extend(part.bytes);
                    ensure!(
                        result.len() <= MAX_RESULT_LENGTH,
                        "the result exceeds {MAX_RESULT_LENGTH} bytes"
                    );
                    if part.is_last {
                        let outcome: Outcome = decode_value(&result).context("malformed result")?;
                        return outcome.map_err(|cause| anyhow!("{}", cause.escape_debug()));
                    }
                    (next_index, exchange.progress_at) = (index + 1, Instant::now());
                }
                Response::UnknownExchange => {
                    bail!("the shop has restarted, or has dropped the request")
                }
                _ => {}
            }
        }
    }
}

struct Exchange<'a, R> {
    relay: &'a mut R,
    id: u64,
    progress_at: Instant,
    /// Whether the relay has ever reached the shop.
    has_relay: bool,
}

impl<R: Relay> Exchange<'_, R> {
    /// Once the relay has worked, its error counts as a lost message until [`RESPONSE_TIMEOUT`].
    fn send_request(&mut self, request: &Request) -> anyhow::Result<Vec<Response>> {
        let has_timed_out = self.progress_at.elapsed() > RESPONSE_TIMEOUT;
        let message =
            DiagnosticMessage { exchange_id: self.id, is_last: true, bytes: encode_value(request) };
        let result = self.relay.exchange_messages(&message);
        self.has_relay |= result.is_ok();
        match result {
            Err(error) if has_timed_out || !self.has_relay => Err(error),
            Ok(_) if has_timed_out => bail!(
                "the shop has not answered for {} s; its release may have no remote diagnosis",
                RESPONSE_TIMEOUT.as_secs()
            ),
            Ok(responses) => Ok(responses.iter().filter_map(|bytes| decode_value(bytes)).collect()),
            Err(_) => {
                thread::sleep(POLL_INTERVAL);
                Ok(Vec::new())
            }
        }
    }
}
