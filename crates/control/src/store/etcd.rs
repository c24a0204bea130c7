//! The store in etcd, through the JSON form of its v3 API, with mutual TLS.
//!
//! In that form bytes are base64, 64-bit integers are strings, and zero values are omitted. A range
//! request is linearizable unless it asks to be serializable.

mod announcements;
mod comparison;
mod credentials;
mod login;
mod swap;
mod transport;

use std::io::{BufRead, BufReader};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde_json::{Value, json};
use ureq::Body;

use self::credentials::CredentialFiles;
pub(super) use self::login::{Login, OPERATOR_USER};
use super::INVENTORY_KEY;
use super::backend::{
    AnnouncementCursor, Announcements, Backend, Entry, MalformedValue, Precondition, Watch,
    WatchScope,
};
use crate::config::EtcdConfig;

const KEY_PREFIX: &str = "/nestgate/";
/// It never exists.
const BARRIER_KEY: &str = "members/barrier";
/// The start of every value, with the format version. The cluster's identifier at the time of the
/// write, a random nonce and the content follow.
const MAGIC: &[u8; 8] = b"NGETCD\0\x01";
/// After this long without a connection or a response, the next member is tried. It equals etcd's
/// default election timeout, within which a healthy member answers many times over.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for writes, which can hold the whole inventory and wait for a majority's disks.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
/// The limit for transferring a body.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// A watch on a paused or isolated member is silent, so it ends after this long, and a
/// linearizable read follows.
const WATCH_DURATION: Duration = Duration::from_secs(1);
/// Above the base64 form of the largest inventory.
const MAX_RESPONSE_BYTES: u64 = 64 << 20;
/// Each member is tried this often, so that an operation outlasts a leader election.
const ATTEMPTS_PER_MEMBER: usize = 2;

/// A member answered with an error status.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct ErrorResponse(String);

pub(super) struct EtcdBackend {
    credentials: CredentialFiles,
    endpoints: Vec<String>,
    /// The index of the member to try first.
    preferred_index: AtomicUsize,
    /// From the last response.
    cluster_id: AtomicU64,
    /// The cluster's revision, from the last response.
    revision: AtomicU64,
    /// The result of the last authentication; empty while the cluster requires none.
    token: Mutex<Option<String>>,
}

impl EtcdBackend {
    pub(super) fn new(config: &EtcdConfig) -> anyhow::Result<Self> {
        Ok(Self {
            credentials: CredentialFiles::load(config)?,
            endpoints: config.endpoints.clone(),
            preferred_index: AtomicUsize::new(0),
            cluster_id: AtomicU64::new(0),
            revision: AtomicU64::new(0),
            token: Mutex::default(),
        })
    }

    /// Sends `request` to the method `/v3/{method}` of the first member that answers.
    pub(super) fn call_method(&self, method: &str, request: &Value) -> anyhow::Result<Value> {
        let timeout = if method == "kv/range" { RESPONSE_TIMEOUT } else { WRITE_TIMEOUT };
        self.call_method_within(method, request, timeout)
    }

    /// Returns the local member list of the first endpoint, which must be a peer port. Unlike the client
    /// port, that answers without a quorum.
    pub(super) fn read_local_members(&self) -> anyhow::Result<Vec<Value>> {
        let endpoint = self.endpoints.first().context("`endpoints` is empty")?;
        let builder = self.credentials.get_current().agent.get(format!("{endpoint}/members"));
        let mut response =
            builder.config().timeout_global(Some(RESPONSE_TIMEOUT)).build().call()?;
        Ok(serde_json::from_slice(&response.body_mut().read_to_vec()?)?)
    }

    /// Commits an entry in Raft's log that changes nothing, and that even a full store accepts.
    pub(super) fn commit_barrier(&self) -> anyhow::Result<()> {
        self.delete(BARRIER_KEY)
    }

    /// `timeout` limits the wait for each member's response.
    fn call_method_within(
        &self,
        method: &str,
        request: &Value,
        timeout: Duration,
    ) -> anyhow::Result<Value> {
        let start = Instant::now();
        self.try_members(|endpoint| {
            let mut body = self.send_with_token(endpoint, |token| {
                self.post_request(endpoint, method, request, token, timeout, TRANSFER_TIMEOUT)
            })?;
            let bytes = body.with_config().limit(MAX_RESPONSE_BYTES).read_to_vec()?;
            tracing::trace!(method, length = bytes.len(), duration = ?start.elapsed(), "etcd answered");
            let response: Value = serde_json::from_slice(&bytes)?;
            self.cluster_id
                .store(get_integer(&response["header"]["cluster_id"]), Ordering::Relaxed);
            self.revision.store(get_integer(&response["header"]["revision"]), Ordering::Relaxed);
            Ok(response)
        })
    }

    fn try_members<T>(&self, operation: impl Fn(&str) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let count = self.endpoints.len();
        let mut failures = vec![String::new(); count];
        let first = self.preferred_index.load(Ordering::Relaxed);
        for attempt in 0..ATTEMPTS_PER_MEMBER * count {
            if attempt > 0 && attempt % count == 0 {
                // Members that are starting refuse connections at once, with no timeout to wait out.
                std::thread::sleep(RESPONSE_TIMEOUT);
            }
            let index = (first + attempt) % count;
            let endpoint = self.endpoints[index].trim_end_matches('/');
            match operation(endpoint) {
                Ok(output) => {
                    self.preferred_index.store(index, Ordering::Relaxed);
                    return Ok(output);
                }
                Err(error) => failures[index] = format!("{endpoint}: {error:#}"),
            }
        }
        bail!("no etcd member completed the request ({})", failures.join("; "))
    }

    fn post_request(
        &self,
        endpoint: &str,
        method: &str,
        request: &Value,
        token: &str,
        response_timeout: Duration,
        body_timeout: Duration,
    ) -> anyhow::Result<Body> {
        let mut builder =
            self.credentials.get_current().agent.post(format!("{endpoint}/v3/{method}"));
        if !token.is_empty() {
            builder = builder.header("Authorization", token);
        }
        let builder = builder.config().timeout_recv_response(Some(response_timeout));
        let builder = builder.timeout_recv_body(Some(body_timeout)).build();
        let response = builder.content_type("application/json").send(request.to_string())?;
        let status = response.status();
        let mut body = response.into_body();
        if !status.is_success() {
            let text = body.read_to_string()?;
            let error: Value = serde_json::from_str(&text).unwrap_or_default();
            let message = error["message"].as_str().unwrap_or(text.trim());
            bail!(ErrorResponse(format!("{status}: {message}")));
        }
        Ok(body)
    }

    fn read_range(&self, request: &Value) -> anyhow::Result<Vec<anyhow::Result<Entry>>> {
        let response = self.call_method("kv/range", request)?;
        let cluster_id = get_integer(&response["header"]["cluster_id"]);
        let pairs = response["kvs"].as_array().into_iter().flatten();
        Ok(pairs.map(|pair| decode_entry(pair, cluster_id)).collect())
    }

    fn encode_value(&self, content: &[u8]) -> String {
        let cluster_id = self.cluster_id.load(Ordering::Relaxed).to_be_bytes();
        BASE64.encode([[*MAGIC, cluster_id, rand::random()].as_flattened(), content].concat())
    }
}

impl Backend for EtcdBackend {
    fn read(&self, key: &str) -> anyhow::Result<Option<Entry>> {
        self.read_range(&json!({ "key": encode_key(key) }))?.pop().transpose()
    }

    fn read_revision(&self, key: &str) -> anyhow::Result<Option<u64>> {
        let request = json!({ "key": encode_key(key), "keys_only": true });
        let response = self.call_method("kv/range", &request)?;
        let cluster_id = get_integer(&response["header"]["cluster_id"]);
        Ok(response["kvs"].get(0).map(|pair| get_revision(pair, cluster_id)))
    }

    fn read_from(&self, prefix: &str, start: &str) -> anyhow::Result<Vec<Entry>> {
        let mut request = encode_range(prefix);
        request["key"] = encode_key(&format!("{prefix}{start}")).into();
        Ok(self.read_range(&request)?.into_iter().flatten().collect())
    }

    fn list_names(&self, prefix: &str) -> anyhow::Result<Vec<String>> {
        let mut request = encode_range(prefix);
        request["keys_only"] = true.into();
        let response = self.call_method("kv/range", &request)?;
        let decode_name = |pair: &Value| {
            let key = String::from_utf8(BASE64.decode(pair["key"].as_str()?).ok()?).ok()?;
            Some(key.strip_prefix(KEY_PREFIX)?.strip_prefix(prefix)?.to_owned())
        };
        Ok(response["kvs"].as_array().into_iter().flatten().filter_map(decode_name).collect())
    }

    fn delete(&self, key: &str) -> anyhow::Result<()> {
        self.call_method("kv/deleterange", &json!({ "key": encode_key(key) })).map(drop)
    }

    fn restrict_gateways(&self) -> anyhow::Result<()> {
        self.enable_authentication().context("cannot enable etcd's authentication")
    }

    fn write(&self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        let request = json!({ "key": encode_key(key), "value": self.encode_value(value) });
        self.call_method("kv/put", &request).map(drop)
    }

    fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool> {
        self.swap_value(key, expected, value)
    }

    fn commit_value(
        &self,
        key: &str,
        value: &[u8],
        preconditions: &[Precondition],
    ) -> anyhow::Result<bool> {
        let is_committed = self.swap_value_with_receipt(key, value, preconditions)?;
        // A member's disk can show the commit without the other members only after the next entry.
        if is_committed && let Err(error) = self.commit_barrier() {
            tracing::debug!("cannot commit an entry after {key}: {error:#}");
        }
        Ok(is_committed)
    }

    fn delete_range(&self, prefix: &str, end: &str) -> anyhow::Result<()> {
        let range_end = encode_key(&format!("{prefix}{end}"));
        let request = json!({ "key": encode_key(prefix), "range_end": range_end });
        self.call_method("kv/deleterange", &request).map(drop)
    }

    fn write_announcement(&self, record: &[u8]) -> anyhow::Result<()> {
        self.append_announcement(record)
    }

    fn read_announcements(
        &self,
        since: Option<AnnouncementCursor>,
    ) -> anyhow::Result<Announcements> {
        self.read_announcement_log(since)
    }

    fn start_watch(&self, scope: WatchScope) -> anyhow::Result<Watch> {
        let mut range = encode_range("state/");
        if scope == WatchScope::OperatorKeys {
            // The announcements' key sorts before this one, and the policy's after it.
            range["key"] = encode_key(INVENTORY_KEY).into();
        }
        let request = json!({ "create_request": range });
        self.try_members(|endpoint| {
            let body = self.send_with_token(endpoint, |token| {
                self.post_request(
                    endpoint,
                    "watch",
                    &request,
                    token,
                    RESPONSE_TIMEOUT,
                    WATCH_DURATION,
                )
            })?;
            // Each message is one line. The first confirms the watch, and any other ends it.
            let mut lines = BufReader::new(body.into_reader()).lines();
            let first: Value = serde_json::from_str(&lines.next().context("empty response")??)?;
            ensure!(first["result"]["created"] == true, "the watch was refused: {first}");
            Ok(Box::new(move || drop(lines.next())) as Watch)
        })
    }
}

fn decode_entry(pair: &Value, cluster_id: u64) -> anyhow::Result<Entry> {
    let bytes = BASE64.decode(pair["value"].as_str().unwrap_or_default())?;
    match bytes.as_chunks().0 {
        [magic, writer_cluster_id, _nonce, ..] if magic == MAGIC => Ok(Entry {
            value: bytes[3 * MAGIC.len()..].to_vec(),
            revision: get_revision(pair, cluster_id),
            is_restored: u64::from_be_bytes(*writer_cluster_id) != cluster_id,
        }),
        _ => bail!(MalformedValue),
    }
}

fn encode_key(key: &str) -> String {
    BASE64.encode(format!("{KEY_PREFIX}{key}"))
}

/// The keys that start with `prefix`, which ends in `/`. The next byte value is `0`.
fn encode_range(prefix: &str) -> Value {
    json!({ "key": encode_key(prefix), "range_end": encode_key(&prefix.replace('/', "0")) })
}

/// A restored cluster reuses revision numbers, so the cluster's identifier is mixed in.
fn get_revision(pair: &Value, cluster_id: u64) -> u64 {
    get_integer(&pair["mod_revision"]) ^ cluster_id
}

pub(super) fn get_integer(value: &Value) -> u64 {
    value.as_str().and_then(|text| text.parse().ok()).unwrap_or(0)
}
