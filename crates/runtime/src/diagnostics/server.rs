//! The shop's end of a diagnosis: a thread that answers requests, and one for each running operation.

use std::collections::HashMap;
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use nestgate_control::store::build_receipt_message;
use nestgate_node::{DiagnosisKeys, DiagnosticMessage, DiagnosticRequest, Shop};
use nestgate_policy::{FIRST_ADMINISTRATOR, OperatorRole, VerifyingKey};
use nestgate_wire::{PublicKey, SecretKey, decode_record_body};

use super::capture::capture_headers;
use super::throughput::measure_throughput;
use super::{
    Command, MAX_PLAINTEXT_LENGTH, Operation, Outcome, Part, Request, Response, SignedCommand,
    build_signed_message, collect_output, create_noise_builder, decode_value, encode_value,
};
use crate::admin::SnapshotSource;
use crate::clock::get_time;

/// The most requests that wait for the thread. Further ones are dropped, and repeated.
const QUEUE_CAPACITY: usize = 16;
/// The most operations that run at once.
const MAX_RUNNING_COUNT: usize = 4;
/// The most exchanges. A new one replaces the least recently used whose operation does not run.
const MAX_EXCHANGE_COUNT: usize = 2 * MAX_RUNNING_COUNT;
/// An exchange that does not run is dropped after this long without a request.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(30);
/// The result's bytes in one part, which leaves room for the other fields of a [`Part`].
const PART_LENGTH: usize = MAX_PLAINTEXT_LENGTH - 8;

/// What the exchanges need of the shop.
trait Host {
    fn get_diagnosis_keys(&self) -> anyhow::Result<DiagnosisKeys>;

    fn start_command(&self, command: Command) -> anyhow::Result<JoinHandle<Outcome>>;
}

struct Server {
    key: SecretKey,
    exchanges: HashMap<u64, Exchange>,
}

struct Exchange {
    welcome: Response,
    shop_key: PublicKey,
    handshake_hash: Vec<u8>,
    cipher: snow::StatelessTransportState,
    state: State,
    used_at: Instant,
}

enum State {
    AwaitingCommand,
    Running(JoinHandle<Outcome>),
    /// The encoded [`Outcome`].
    Finished(Vec<u8>),
}

/// Starts the thread, and returns its queue.
pub(crate) fn start_diagnostic_server(
    key: SecretKey,
    source: SnapshotSource,
) -> io::Result<SyncSender<DiagnosticRequest>> {
    let (sender, requests) = mpsc::sync_channel(QUEUE_CAPACITY);
    let mut server = Server { key, exchanges: HashMap::new() };
    thread::Builder::new().name("diagnostics".to_owned()).spawn(move || {
        loop {
            match requests.recv_timeout(EXCHANGE_TIMEOUT) {
                Ok(request) => answer_request(&mut server, &source, &request),
                Err(RecvTimeoutError::Timeout) => server.exchanges.retain(|_, it| it.is_running()),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    })?;
    Ok(sender)
}

fn answer_request(server: &mut Server, source: &SnapshotSource, request: &DiagnosticRequest) {
    let (hub, exchange_id) = (request.hub, request.message.exchange_id);
    let responses = server.handle_request(source, &request.message, request.max_response_count);
    let responses: Vec<_> = responses.unwrap_or_default().iter().map(encode_value).collect();
    _ = source.call_shop(move |shop| {
        let count = responses.len();
        for (index, bytes) in responses.into_iter().enumerate() {
            let is_last = index + 1 == count;
            shop.send_diagnostic(hub, DiagnosticMessage { exchange_id, is_last, bytes });
        }
    });
}

impl Server {
    /// Returns `None` for a request that is malformed or not authentic.
    fn handle_request(
        &mut self,
        host: &impl Host,
        message: &DiagnosticMessage,
        max_response_count: u8,
    ) -> Option<Vec<Response>> {
        let id = message.exchange_id;
        let running_count = self.exchanges.values().filter(|it| it.is_running()).count();
        match (decode_value(&message.bytes)?, self.exchanges.get_mut(&id)) {
            (Request::Hello(_), Some(exchange)) => Some(vec![exchange.welcome.clone()]),
            (Request::Hello(hello), None) => {
                let exchange = Exchange::accept(&self.key, &hello).ok()?;
                if self.exchanges.len() == MAX_EXCHANGE_COUNT {
                    let idle = self.exchanges.iter().filter(|(_, it)| !it.is_running());
                    let oldest = *idle.min_by_key(|(_, it)| it.used_at)?.0;
                    self.exchanges.remove(&oldest);
                }
                Some(vec![self.exchanges.entry(id).or_insert(exchange).welcome.clone()])
            }
            (Request::Poll { .. }, None) => Some(vec![Response::UnknownExchange]),
            (Request::Poll { command, next_index }, Some(exchange)) => {
                let plaintext =
                    collect_output(|out| exchange.cipher.read_message(0, &command, out));
                let signed = decode_record_body(&plaintext.ok()?)?;
                exchange.advance_state(host, &signed, running_count);
                exchange.build_responses(next_index, max_response_count)
            }
        }
    }
}

impl Exchange {
    fn accept(key: &SecretKey, hello: &[u8]) -> anyhow::Result<Self> {
        let private_key = key.derive_exchange_key();
        let mut handshake =
            create_noise_builder()?.local_private_key(&private_key)?.build_responder()?;
        collect_output(|output| handshake.read_message(hello, output))?;
        let welcome = collect_output(|output| handshake.write_message(&[], output))?;
        Ok(Self {
            welcome: Response::Welcome(welcome),
            shop_key: key.derive_public_key(),
            handshake_hash: handshake.get_handshake_hash().to_vec(),
            cipher: handshake.into_stateless_transport_mode()?,
            state: State::AwaitingCommand,
            used_at: Instant::now(),
        })
    }

    fn is_running(&self) -> bool {
        matches!(&self.state, State::Running(thread) if !thread.is_finished())
    }

    fn advance_state(&mut self, host: &impl Host, signed: &SignedCommand, running_count: usize) {
        let finish = |outcome: Outcome| State::Finished(encode_value(&outcome));
        self.used_at = Instant::now();
        self.state = match std::mem::replace(&mut self.state, State::AwaitingCommand) {
            State::AwaitingCommand => match self.start_command(host, signed, running_count) {
                Ok(thread) => State::Running(thread),
                Err(error) => finish(Err(format!("{error:#}"))),
            },
            State::Running(thread) if thread.is_finished() => {
                finish(thread.join().unwrap_or(Err("the operation panicked".to_owned())))
            }
            state => state,
        };
    }

    fn start_command(
        &self,
        host: &impl Host,
        signed: &SignedCommand,
        running_count: usize,
    ) -> anyhow::Result<JoinHandle<Outcome>> {
        let keys = host.get_diagnosis_keys()?;
        let (user, needs_receipt) = self.identify_operator(&keys, signed)?;
        ensure!(running_count < MAX_RUNNING_COUNT, "{running_count} diagnoses are running already");
        let Command { operation, .. } =
            serde_json::from_slice(&signed.json).context("this release lacks the command")?;
        if needs_receipt && matches!(operation, Operation::Capture(_)) {
            ensure!(self.has_receipt(&keys, signed), "no hub has recorded this capture");
        }
        host.start_command(Command { operation, user })
    }

    /// Returns the name of the operator who has signed, and whether a capture needs a hub's receipt.
    fn identify_operator(
        &self,
        keys: &DiagnosisKeys,
        signed: &SignedCommand,
    ) -> anyhow::Result<(String, bool)> {
        let message = build_signed_message(&self.handshake_hash, &signed.json);
        if keys.operators.0.is_empty() {
            let result = keys.policy_key.verify_message(&message, signed.signature);
            result.map_err(|_| anyhow!("the command is not signed with the current policy key"))?;
            return Ok((FIRST_ADMINISTRATOR.to_owned(), false));
        }
        let is_authentic = |(key, signature): &(PublicKey, _)| {
            VerifyingKey::from_bytes(key.signing).verify_message(&message, signature).is_ok()
        };
        let (key, _) = signed
            .operator
            .filter(is_authentic)
            .context("the command is not signed with an operator's key")?;
        let name =
            keys.operators.check_role(&key, OperatorRole::Helpdesk).map_err(|it| anyhow!(it))?;
        Ok((name.to_owned(), keys.operators.check_role(&key, OperatorRole::Administrator).is_err()))
    }

    fn has_receipt(&self, keys: &DiagnosisKeys, signed: &SignedCommand) -> bool {
        signed.operator.zip(signed.receipt).is_some_and(|((operator_key, _), receipt)| {
            let message = build_receipt_message(
                [&operator_key, &self.shop_key],
                &self.handshake_hash,
                &signed.json,
            );
            keys.hub_keys.iter().any(|key| key.verify_message(&message, receipt).is_ok())
        })
    }

    fn build_responses(&self, next_index: u32, max_count: u8) -> Option<Vec<Response>> {
        let State::Finished(outcome) = &self.state else { return Some(vec![Response::Running]) };
        let part_count = outcome.len().div_ceil(PART_LENGTH);
        let chunks = outcome.chunks(PART_LENGTH).enumerate();
        let parts =
            chunks.skip(next_index as usize).take(max_count.into()).map(|(index, bytes)| {
                let part =
                    encode_value(&Part { is_last: index + 1 == part_count, bytes: bytes.into() });
                let bytes =
                    collect_output(|out| self.cipher.write_message(index as u64, &part, out));
                Some(Response::Part { index: index as u32, bytes: bytes.ok()? })
            });
        parts.collect()
    }
}

impl SnapshotSource {
    /// Calls `function` on the worker's thread.
    pub(super) fn call_shop<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Shop) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let result =
            self.workers[0].call_gateway(|gateway| gateway.downcast_mut::<Shop>().map(function))?;
        result.context("the gateway is no shop")
    }
}

impl Host for SnapshotSource {
    fn get_diagnosis_keys(&self) -> anyhow::Result<DiagnosisKeys> {
        self.call_shop(|shop| shop.get_diagnosis_keys())
    }

    fn start_command(&self, command: Command) -> anyhow::Result<JoinHandle<Outcome>> {
        let Command { operation, user } = command;
        let description = match &operation {
            Operation::Status => None,
            Operation::Throughput(options) => Some(format!("throughput of {}", options.uplink)),
            Operation::Capture(_) => Some("capture".to_owned()),
        };
        if let Some(description) = description {
            self.call_shop(|shop| shop.record_diagnosis(get_time(), description, user))?;
        }
        let source = self.clone();
        let run_operation = move || match operation {
            Operation::Status => Ok(serde_json::to_vec(&source.collect_snapshot()?)?),
            Operation::Throughput(options) => {
                Ok(serde_json::to_vec(&measure_throughput(&source, &options)?)?)
            }
            Operation::Capture(options) => {
                anyhow::Ok(encode_value(&capture_headers(&source, &options)?))
            }
        };
        let thread = thread::Builder::new().name("diagnosis".to_owned());
        Ok(thread.spawn(|| run_operation().map_err(|error| format!("{error:#}")))?)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use nestgate_control::store::Actor;
    use nestgate_policy::{OperatorEntry, Operators, SigningKey};

    use super::super::{CaptureOptions, Credentials, Relay, run_diagnosis};
    use super::*;

    const RESULT: &[u8] = b"10.128.0.2 asks 10.0.1.2; ";

    const HUB_SEED: u8 = 8;

    /// Returns a result of 26 parts, and lists the user of each run.
    struct CountingHost(RefCell<Vec<String>>, Operators);

    impl Host for CountingHost {
        fn get_diagnosis_keys(&self) -> anyhow::Result<DiagnosisKeys> {
            let [policy_key, hub_key] =
                [1, HUB_SEED].map(|it| create_key(it).derive_verifying_key());
            Ok(DiagnosisKeys { policy_key, operators: self.1.clone(), hub_keys: vec![hub_key] })
        }

        fn start_command(&self, command: Command) -> anyhow::Result<JoinHandle<Outcome>> {
            self.0.borrow_mut().push(command.user);
            Ok(thread::spawn(|| Ok(RESULT.repeat(1000))))
        }
    }

    /// Records what it relays, and loses every third response.
    struct LossyRelay {
        server: Server,
        host: CountingHost,
        requests: Vec<DiagnosticMessage>,
        responses: Vec<Vec<u8>>,
    }

    impl Relay for LossyRelay {
        fn exchange_messages(&mut self, it: &DiagnosticMessage) -> anyhow::Result<Vec<Vec<u8>>> {
            self.requests.push(it.clone());
            let responses = self.server.handle_request(&self.host, it, 4).unwrap_or_default();
            let delivered = responses.iter().map(encode_value).filter(|bytes| {
                self.responses.push(bytes.clone());
                self.responses.len() % 3 != 1
            });
            Ok(delivered.collect())
        }
    }

    fn create_key(seed: u8) -> SigningKey {
        SigningKey::from_seed([seed; 32])
    }

    fn run_with_key(seed: u8) -> (anyhow::Result<Vec<u8>>, LossyRelay) {
        run_operation(Operators::default(), seed, Operation::Status, None)
    }

    /// The client claims the name `other`. `receipt` has the seed of the key that signs a capture's
    /// receipt, and whether that is for this exchange.
    fn run_operation(
        operators: Operators,
        seed: u8,
        operation: Operation,
        receipt: Option<(u8, bool)>,
    ) -> (anyhow::Result<Vec<u8>>, LossyRelay) {
        let key = SecretKey::from_seed([9; 32]);
        let shop_key = key.derive_public_key();
        let mut relay = LossyRelay {
            server: Server { key, exchanges: HashMap::new() },
            host: CountingHost(RefCell::default(), operators),
            requests: Vec::new(),
            responses: Vec::new(),
        };
        let (key, actor) =
            (&create_key(seed), &Actor { name: "other".to_owned(), policy_key: None });
        let record_capture = &|hash: &[u8], command: &str| {
            Ok(receipt.map(|(seed, is_for_exchange)| {
                let hash = if is_for_exchange { hash } else { &[0; 32] };
                let keys = [&key.derive_public_key(), &shop_key];
                create_key(seed).sign_message(&build_receipt_message(
                    keys,
                    hash,
                    command.as_bytes(),
                ))
            }))
        };
        let credentials = Credentials { key, actor, record_capture };
        (run_diagnosis(&mut relay, &shop_key, &credentials, operation), relay)
    }

    #[test]
    fn shop_enforces_the_role_and_the_receipt_and_takes_the_name_from_the_key() {
        use OperatorRole::{Administrator, Helpdesk, Viewer};
        let roles = [(2, Some(Viewer)), (3, Some(Helpdesk)), (4, Some(Administrator)), (5, None)];
        let operators = Operators(Vec::from(roles.map(|(seed, role)| OperatorEntry {
            name: format!("user-{seed}"),
            key: create_key(seed).derive_public_key(),
            role,
            changed_at: 0,
            sealed_key: Vec::new(),
        })));
        let options = CaptureOptions {
            interface: None,
            host: None,
            port: None,
            duration: Duration::ZERO,
            max_count: 1,
        };
        let (status, capture) = (Operation::Status, Operation::Capture(options));
        for (seed, operation, receipt, expected_error) in [
            (1, &status, None, Some("no operator has the key")),
            (2, &status, None, Some("has the role viewer")),
            (5, &status, None, Some("was removed")),
            (3, &status, None, None),
            (3, &capture, None, Some("no hub has recorded")),
            (3, &capture, Some((3, true)), Some("no hub has recorded")),
            (3, &capture, Some((HUB_SEED, false)), Some("no hub has recorded")),
            (3, &capture, Some((HUB_SEED, true)), None),
            (4, &capture, None, None),
        ] {
            let (result, relay) =
                run_operation(operators.clone(), seed, operation.clone(), receipt);
            let users = relay.host.0.into_inner();
            match expected_error {
                Some(expected) => {
                    let error = result.unwrap_err().to_string();
                    assert!(error.contains(expected) && users.is_empty(), "{seed}: {error}");
                }
                None => assert_eq!(users, [format!("user-{seed}")], "{result:?}"),
            }
        }
    }

    #[test]
    fn command_runs_once_despite_loss_and_replay_and_its_result_is_encrypted() {
        let (result, mut relay) = run_with_key(1);
        assert_eq!(result.unwrap(), RESULT.repeat(1000));
        assert_eq!(memchr::memmem::find(&relay.responses.concat(), RESULT), None);
        relay.server.exchanges.clear();
        for request in relay.requests.clone() {
            relay.exchange_messages(&request).unwrap();
        }
        assert_eq!(relay.host.0.borrow().len(), 1);
    }

    #[test]
    fn command_with_another_key_is_refused() {
        let (result, relay) = run_with_key(2);
        assert!(result.unwrap_err().to_string().contains("not signed with the current policy key"));
        assert_eq!(relay.host.0.borrow().len(), 0);
    }

    #[test]
    fn handshakes_and_truncated_requests_leave_a_bounded_table() {
        let (_, mut relay) = run_with_key(1);
        for exchange_id in 0..100 {
            for mut request in [0, relay.requests.len() - 1].map(|it| relay.requests[it].clone()) {
                request.exchange_id = exchange_id;
                relay.server.handle_request(&relay.host, &request, 4);
                request.bytes.truncate(exchange_id as usize);
                relay.server.handle_request(&relay.host, &request, 4);
            }
        }
        assert_eq!(
            (relay.server.exchanges.len(), relay.host.0.borrow().len()),
            (MAX_EXCHANGE_COUNT, 1)
        );
    }
}
