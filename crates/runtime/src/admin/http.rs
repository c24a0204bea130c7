//! The read-only HTTP interface: `/metrics` for Prometheus and `/status` for `nestgate status`.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use subtle::ConstantTimeEq;

use super::metrics::encode_metrics;
use super::{Snapshot, SnapshotSource, TIMEOUT, serve_connections};
use crate::config::read_key_file;
use crate::handover::inherit_or_open;

/// The longest request head in bytes.
const MAX_REQUEST_LENGTH: usize = 8192;
/// The most header fields in a request.
const MAX_HEADER_COUNT: usize = 64;
/// The longest response that the client reads, in bytes: 20,000 shops with four paths each.
const MAX_RESPONSE_LENGTH: u64 = 64 << 20;
/// The time in which a client must send its request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The time in which a gateway must begin its response, so that a frozen one delays no fleet status.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Clients that are served at once. Others wait in the listen backlog.
const THREAD_COUNT: usize = 2;
/// The shortest token in characters.
const MIN_TOKEN_LENGTH: usize = 16;

/// Reads a bearer token from a file that other users cannot access.
pub fn read_token(path: &Path) -> anyhow::Result<String> {
    let token = read_key_file::<String>(path)?.trim().to_owned();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "{}: expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters without spaces",
        path.display()
    );
    Ok(token)
}

/// Returns the snapshot of the gateway whose `metrics_address` is `address`, as `HOST:PORT`.
pub fn fetch_remote_snapshot(
    address: impl std::fmt::Display,
    token: Option<&str>,
) -> anyhow::Result<Snapshot> {
    let fetch = || {
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0);
        let config = config
            .timeout_connect(Some(REQUEST_TIMEOUT))
            .timeout_recv_response(Some(RESPONSE_TIMEOUT));
        let agent = config.timeout_global(Some(TIMEOUT)).build().new_agent();
        let mut request = agent.get(format!("http://{address}/status"));
        if let Some(token) = token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let mut response = request.call().map_err(|error| match error {
            ureq::Error::StatusCode(401) => {
                anyhow!("401 Unauthorized; pass its token with --token-file")
            }
            error => error.into(),
        })?;
        let bytes = response.body_mut().with_config().limit(MAX_RESPONSE_LENGTH).read_to_vec()?;
        anyhow::Ok(serde_json::from_slice(&bytes)?)
    };
    fetch().with_context(|| format!("cannot read the status at the metrics_address {address}"))
}

pub(crate) fn start_http_server(
    address: SocketAddr,
    token_file: Option<&Path>,
    source: &SnapshotSource,
) -> anyhow::Result<()> {
    let authorization =
        token_file.map(read_token).transpose()?.map(|token| format!("Bearer {token}"));
    let listener = inherit_or_open(format!("HTTP {address}"), || TcpListener::bind(address))
        .with_context(|| format!("cannot listen on metrics_address {address}"))?;
    let shared = Arc::new((listener, authorization, source.clone()));
    for _ in 0..THREAD_COUNT {
        let shared = shared.clone();
        thread::Builder::new().name("http".to_owned()).spawn(move || {
            let (listener, authorization, source) = &*shared;
            serve_connections(listener.incoming(), |stream| {
                serve_request(stream, authorization.as_deref(), source)
            });
        })?;
    }
    Ok(())
}

fn serve_request(
    mut stream: TcpStream,
    authorization: Option<&str>,
    source: &SnapshotSource,
) -> io::Result<()> {
    const TEXT: &str = "text/plain";
    let (status, content_type, body) = match read_request(&mut stream, authorization)?.as_deref() {
        None => ("401 Unauthorized", TEXT, b"expected the token of metrics_token_file\n".to_vec()),
        Some("GET /metrics") => (
            "200 OK",
            "application/openmetrics-text; version=1.0.0; charset=utf-8",
            encode_metrics(&source.collect_snapshot()?).into_bytes(),
        ),
        Some("GET /status") => {
            ("200 OK", "application/json", serde_json::to_vec(&source.collect_snapshot()?)?)
        }
        Some(_) => ("404 Not Found", TEXT, b"expected GET /metrics or GET /status\n".to_vec()),
    };
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         WWW-Authenticate: Bearer\r\nConnection: close\r\n\r\n",
        body.len()
    );
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(&[head.as_bytes(), &body].concat())
}

/// Returns the method and the path, or `None` if the request lacks the expected `authorization`.
fn read_request(stream: &mut TcpStream, authorization: Option<&str>) -> io::Result<Option<String>> {
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    let (mut buffer, mut length) = ([0; MAX_REQUEST_LENGTH], 0);
    loop {
        // A timeout of zero is an error, which ends a request that takes too long.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read_length => length += read_length,
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..length]).map_err(io::Error::other)?.is_complete() {
            let is_authorized = authorization.is_none_or(|expected| {
                request.headers.iter().any(|header| {
                    header.name.eq_ignore_ascii_case("authorization")
                        && header.value.ct_eq(expected.as_bytes()).into()
                })
            });
            let (method, path) =
                (request.method.unwrap_or_default(), request.path.unwrap_or_default());
            return Ok(is_authorized.then(|| format!("{method} {path}")));
        }
    }
}
