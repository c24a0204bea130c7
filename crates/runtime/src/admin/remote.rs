//! A gateway's HTTP interface, for Prometheus and the operator's commands, and its client.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::io::ErrorKind::{InvalidData, UnexpectedEof};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use nestgate_control::status_tls::{SERVER_NAME, StatusCertificate};
use nestgate_node::{DiagnosticMessage, Hub};
use nestgate_policy::is_local_ip;
use nestgate_wire::GatewayId;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};
use ureq::http::{Method, Uri};
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use super::http::{REQUEST_TIMEOUT, Request, Response, read_token, start_server};
use super::metrics::{HubFleet, encode_metrics};
use super::{ShopListing, Snapshot, SnapshotSource, TIMEOUT};
use crate::handover::{bind_beside_predecessor, inherit_or_open};
use crate::shop_history::load::read_samples;
use crate::shop_history::{ShopHistory, read_history};

/// The longest response that the client reads, in bytes: 20,000 shops with four paths each.
const MAX_RESPONSE_LENGTH: u64 = 64 << 20;
/// The time in which a gateway must begin its response, so that a frozen one delays no fleet status.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A hub waits this long for a shop's responses, and looks for them at the interval. Later ones
/// answer the next request.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);
const RELAY_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Clients that are served at once. Each diagnosis occupies one of a hub's while it waits for its shop.
const THREAD_COUNT: usize = 8;
const METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Returns the snapshot of the gateway whose `metrics_address` is `address`, as `HOST:PORT`.
pub fn fetch_remote_snapshot(
    address: impl Display,
    token: Option<&str>,
) -> anyhow::Result<Snapshot> {
    send_request(Method::GET, &format!("{address}/status"), &[], token)
        .with_context(|| format!("cannot read the status at the metrics_address {address}"))
}

/// Returns what the hub at `address` has logged about `shop` in `period`, in Unix milliseconds.
pub fn fetch_shop_history(
    address: impl Display,
    token: Option<&str>,
    shop: &str,
    period: &RangeInclusive<u64>,
) -> anyhow::Result<ShopHistory> {
    let [since, until] = [period.start(), period.end()].map(u64::to_string);
    let parameters = [("shop", shop), ("since", &since), ("until", &until)];
    send_request(Method::GET, &format!("{address}/history"), &parameters, token)
        .with_context(|| format!("cannot read the history at the metrics_address {address}"))
}

/// A hub's copy of the inventory.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct HubListings {
    /// The enrolled shops, by name.
    pub shops: BTreeMap<String, ShopListing>,
    /// The names of those that are known never to have connected.
    pub never_connected: Vec<String>,
}

/// Returns the shops that the hub at `address` knows, which it does without the store too.
pub fn fetch_listings(address: impl Display, token: Option<&str>) -> anyhow::Result<HubListings> {
    send_request(Method::GET, &format!("{address}/shops"), &[], token)
        .with_context(|| format!("cannot read the shops' labels at the metrics_address {address}"))
}

/// Sends `request` to `shop` through the hub at `address`, and returns the shop's responses so far.
/// Returns `None` if that hub does not reach the shop.
pub fn relay_diagnostic(
    address: impl Display,
    token: Option<&str>,
    shop: GatewayId,
    request: &DiagnosticMessage,
) -> anyhow::Result<Option<Vec<Vec<u8>>>> {
    let [shop, exchange] = [shop.0.into(), request.exchange_id].map(|it: u64| it.to_string());
    let message = BASE64.encode(&request.bytes);
    let parameters = [("shop", &*shop), ("exchange", &exchange), ("message", &message)];
    send_request(Method::POST, &format!("{address}/diagnosis"), &parameters, token)
        .with_context(|| format!("cannot relay through the metrics_address {address}"))
}

pub(super) fn send_request<T: DeserializeOwned>(
    method: Method,
    target: &str,
    parameters: &[(&str, &str)],
    token: Option<&str>,
) -> anyhow::Result<T> {
    send_request_with_body(method, target, parameters, token, &[])
}

/// The gateway writes a `body` to the store, so it gets more time for its response.
pub(super) fn send_request_with_body<T: DeserializeOwned>(
    method: Method,
    target: &str,
    parameters: &[(&str, &str)],
    token: Option<&str>,
    body: &[u8],
) -> anyhow::Result<T> {
    let (host, path) = target.split_at(target.find('/').unwrap_or(target.len()));
    let address = select_address(host)?;
    let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
    // The handshakes of TCP and TLS take one round trip each.
    let config = config.timeout_connect(Some(2 * REQUEST_TIMEOUT));
    let config = match body {
        [] => config.timeout_recv_response(Some(RESPONSE_TIMEOUT)).timeout_global(Some(TIMEOUT)),
        _ => config.timeout_global(Some(3 * TIMEOUT)),
    };
    let (scheme, config) = match StatusCertificate::from_token(token)? {
        Some(certificate) => ("https", config.tls_config(certificate.into_client_config())),
        None => ("http", config),
    };
    let agent =
        ureq::Agent::with_parts(config.build(), DefaultConnector::new(), FixedResolver(address));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish();
    let url = format!("{scheme}://{SERVER_NAME}{path}?{query}");
    let mut request = ureq::http::Request::builder().method(method).uri(url);
    if let Some(token) = token {
        request = request.header("Authorization", format!("Bearer {token}"));
    }
    let result = agent.run(request.body(body)?);
    let mut response = result.map_err(|error| match error {
        ureq::Error::StatusCode(401) => {
            anyhow!("401 Unauthorized; pass its token with --token-file")
        }
        ureq::Error::StatusCode(404) => anyhow!("404 Not Found; upgrade that gateway"),
        ureq::Error::Io(error)
            if scheme == "https" && matches!(error.kind(), InvalidData | UnexpectedEof) =>
        {
            anyhow!("it may have another token; pass that with --token-file ({error})")
        }
        ureq::Error::Protocol(error) if scheme == "http" => {
            anyhow!("it may need TLS; pass its token with --token-file ({error})")
        }
        error => error.into(),
    })?;
    let bytes = response.body_mut().with_config().limit(MAX_RESPONSE_LENGTH).read_to_vec()?;
    Ok(serde_json::from_slice(&bytes)?)
}

/// Resolves [`SERVER_NAME`] to the address of one gateway.
#[derive(Debug)]
struct FixedResolver(SocketAddr);

impl Resolver for FixedResolver {
    fn resolve(
        &self,
        _: &Uri,
        _: &ureq::config::Config,
        _: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let mut addresses = self.empty();
        addresses.push(self.0);
        Ok(addresses)
    }
}

/// A hub's name is usually its public one, to which the token must not be sent.
fn select_address(host: &str) -> anyhow::Result<SocketAddr> {
    if let Ok(address) = host.parse() {
        return Ok(address);
    }
    let mut addresses: Vec<_> = host.to_socket_addrs()?.collect();
    addresses.sort_by_key(SocketAddr::is_ipv6);
    addresses.into_iter().find(|address| is_local_ip(address.ip())).context(
        "the name has no private address; give the hub `connector_addresses` on a private network",
    )
}

pub(crate) fn start_http_server(
    address: SocketAddr,
    token_file: Option<&Path>,
    source: &SnapshotSource,
    gate: crate::request_gate::RequestGate,
) -> anyhow::Result<()> {
    let token = token_file.map(read_token).transpose()?;
    let certificate = StatusCertificate::from_token(token.as_deref())?;
    let tls_config = certificate.map(StatusCertificate::into_server_config).transpose()?;
    let listener = inherit_or_open(format!("HTTP {address}"), || bind_listener(address))
        .with_context(|| format!("cannot listen on metrics_address {address}"))?;
    let source = source.clone();
    Ok(start_server(listener, token, tls_config, THREAD_COUNT, gate, move |request| {
        handle_request(request, &source)
    })?)
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    bind_beside_predecessor(&socket, address)?;
    socket.listen(libc::SOMAXCONN).map(|()| socket.into())
}

fn handle_request(request: &Request, source: &SnapshotSource) -> io::Result<Response> {
    let first_worker = &source.workers[0];
    match request.route.as_str() {
        "GET /metrics" => {
            let fleet = collect_fleet(source)?;
            Ok(Response::new(METRICS_TYPE, encode_metrics(&source.collect_snapshot()?, &fleet)))
        }
        "GET /status" => encode_json(&source.collect_snapshot()?),
        "GET /shops" => {
            let HubFleet { listings, never_connected, .. } = collect_fleet(source)?;
            encode_json(&HubListings { shops: (*listings).clone(), never_connected })
        }
        "GET /history" => {
            let get_time = |name| request.get_parameter(name)?.parse().ok();
            let period = get_time("since").unwrap_or(0)..=get_time("until").unwrap_or(u64::MAX);
            let shop = request.get_parameter("shop").unwrap_or_default();
            let mut history = read_history(&shop, &period)?;
            history.load = Some(read_samples(&source.workers, &shop, &period)?);
            let hub = first_worker
                .call_gateway(|it| Some(it.downcast_mut::<Hub>()?.get_name().to_owned()))?;
            encode_json(&ShopHistory { hub: hub.unwrap_or_default(), ..history })
        }
        "POST /diagnosis" => match parse_diagnostic(request) {
            Some((shop, message)) => encode_json(&forward_diagnostic(source, shop, &message)?),
            None => {
                Ok(Response::from_error("400 Bad Request", "expected shop, exchange and message"))
            }
        },
        "GET /audit" if let Some(service) = &source.audit => service.list_evidence(),
        "POST /audit" if let Some(service) = &source.audit => service.record_request(request),
        _ => Ok(Response::from_error("404 Not Found", "expected GET /metrics or GET /status")),
    }
}

fn collect_fleet(source: &SnapshotSource) -> io::Result<HubFleet> {
    let mut fleet = HubFleet::default();
    let Some(connected_shops) = &source.connected_shops else { return Ok(fleet) };
    for worker in &source.workers {
        let state = worker.call_gateway(|gateway| {
            let hub = gateway.downcast_mut::<Hub>()?;
            Some((
                hub.get_roster(),
                hub.get_site().map(str::to_owned),
                hub.list_service_connectors(),
            ))
        })?;
        let (roster, site, connectors) = state.unwrap_or_default();
        (fleet.roster, fleet.site) = (roster, site);
        fleet.connectors.extend(connectors);
    }
    fleet.listings = source.listings.load_listings();
    fleet.never_connected =
        fleet.roster.iter().flat_map(|it| connected_shops.list_never_connected(it)).collect();
    Ok(fleet)
}

fn parse_diagnostic(request: &Request) -> Option<(GatewayId, DiagnosticMessage)> {
    let shop = GatewayId(request.get_parameter("shop")?.parse().ok()?);
    let exchange_id = request.get_parameter("exchange")?.parse().ok()?;
    let bytes = BASE64.decode(request.get_parameter("message")?).ok()?;
    Some((shop, DiagnosticMessage { exchange_id, is_last: true, bytes }))
}

fn forward_diagnostic(
    source: &SnapshotSource,
    shop: GatewayId,
    request: &DiagnosticMessage,
) -> io::Result<Option<Vec<Vec<u8>>>> {
    for worker in &source.workers {
        let (exchange_id, request) = (request.exchange_id, request.clone());
        if worker.call_gateway(move |it| {
            Some(it.downcast_mut::<Hub>()?.relay_diagnostic(shop, request))
        })? != Some(true)
        {
            continue;
        }
        let (started_at, mut responses) = (Instant::now(), Vec::<DiagnosticMessage>::new());
        while !responses.iter().any(|it| it.is_last) && started_at.elapsed() < RELAY_TIMEOUT {
            thread::sleep(RELAY_POLL_INTERVAL);
            let arrived = worker.call_gateway(move |it| {
                Some(it.downcast_mut::<Hub>()?.take_diagnostic_responses(exchange_id))
            })?;
            responses.extend(arrived.unwrap_or_default());
        }
        return Ok(Some(responses.into_iter().map(|response| response.bytes).collect()));
    }
    Ok(None)
}

pub(super) fn encode_json(value: &impl serde::Serialize) -> io::Result<Response> {
    Ok(Response::new("application/json", serde_json::to_vec(value)?))
}
