//! A minimal HTTP server that checks a token.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use nestgate_control::deadline_stream::DeadlineStream;
use nestgate_control::status_tls::is_clear_text_permitted;
use nestgate_control::store::MAX_REQUEST_BYTES;
use rustls::{ContentType, ServerConfig, ServerConnection};
use socket2::SockRef;
use subtle::ConstantTimeEq;

use super::{TIMEOUT, serve_connections};
use crate::config::read_key_file;
use crate::request_gate::RequestGate;

/// The longest request head in bytes.
const MAX_REQUEST_LENGTH: usize = 8192;
/// The most header fields in a request.
const MAX_HEADER_COUNT: usize = 64;
/// The time in which a client must send its request.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// The shortest token in characters.
const MIN_TOKEN_LENGTH: usize = 16;
/// A browser runs no script and loads no resource, whatever a body contains.
const COMMON_HEADERS: &str = "Connection: close\r\nCache-Control: no-store\r\n\
    X-Content-Type-Options: nosniff\r\nWWW-Authenticate: Basic realm=\"nestgate\"\r\n\
    Content-Security-Policy: default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; \
    frame-ancestors 'none'\r\n";

/// A request that has the token, if the server has one.
pub struct Request {
    /// The method and the path, such as `GET /status`.
    pub route: String,
    query: String,
    authorization: Vec<u8>,
    /// The body.
    pub body: Vec<u8>,
    content_length: usize,
}

impl Request {
    /// The decoded value of a query parameter.
    pub fn get_parameter(&self, name: &str) -> Option<String> {
        let mut parameters = form_urlencoded::parse(self.query.as_bytes());
        parameters.find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
    }

    /// Reads the rest of the body.
    fn read_body(&mut self, stream: &mut dyn Read) -> io::Result<()> {
        if self.content_length > MAX_REQUEST_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        let start = self.body.len().min(self.content_length);
        self.body.resize(self.content_length, 0);
        stream.read_exact(&mut self.body[start..])
    }

    /// A program sends the token as a bearer token, and a browser as the password of any user.
    fn has_token(&self, token: &str) -> bool {
        let decode_password = |encoded| {
            let credentials = BASE64.decode(encoded).ok()?;
            credentials.splitn(2, |byte| *byte == b':').nth(1).map(<[u8]>::to_vec)
        };
        let password = self.authorization.strip_prefix(b"Basic ").and_then(decode_password);
        let offered = self.authorization.strip_prefix(b"Bearer ").or(password.as_deref());
        offered.is_some_and(|offered| offered.ct_eq(token.as_bytes()).into())
    }
}

/// A response.
pub struct Response {
    /// The code and the reason, such as `200 OK`.
    pub status: &'static str,
    /// The media type of `body`.
    pub content_type: &'static str,
    /// The body.
    pub body: Vec<u8>,
}

impl Response {
    /// A successful response.
    pub fn new(content_type: &'static str, body: impl Into<Vec<u8>>) -> Self {
        Self { status: "200 OK", content_type, body: body.into() }
    }

    /// A failure, with its cause as plain text.
    pub fn from_error(status: &'static str, cause: impl std::fmt::Display) -> Self {
        Self { status, ..Self::new("text/plain; charset=utf-8", format!("{cause:#}\n")) }
    }
}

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

/// Serves `thread_count` clients at once. Others wait in the listen backlog.
pub fn start_server(
    listener: Arc<TcpListener>,
    token: Option<String>,
    tls_config: Option<Arc<ServerConfig>>,
    thread_count: usize,
    gate: RequestGate,
    handle_request: impl Fn(&Request) -> io::Result<Response> + Send + Sync + 'static,
) -> io::Result<()> {
    let is_wildcard = listener.local_addr()?.ip().is_unspecified();
    // `accept` must not block within the gate: the other process of a handover can take the connection.
    SockRef::from(&*listener).set_read_timeout(Some(REQUEST_TIMEOUT))?;
    let shared = Arc::new((listener, token, tls_config, handle_request, gate, Mutex::new(())));
    for _ in 0..thread_count {
        let shared = shared.clone();
        thread::Builder::new().name("http".to_owned()).spawn(move || {
            let (listener, token, tls_config, handle_request, gate, accept_lock) = &*shared;
            let serve_stream = |stream: TcpStream| {
                // A wildcard address includes the public ones, where nobody should reach the status.
                let ends = [stream.local_addr()?, stream.peer_addr()?];
                if is_wildcard && !ends.iter().all(|end| nestgate_policy::is_local_ip(end.ip())) {
                    return Ok(());
                }
                stream.set_nodelay(true)?;
                let stream =
                    &mut DeadlineStream { stream, deadline: Instant::now() + REQUEST_TIMEOUT };
                let is_clear_text = token.as_deref().is_some_and(is_clear_text_permitted)
                    && !has_tls_handshake(&stream.stream)?;
                let tls_config = tls_config.clone().filter(|_| !is_clear_text);
                let session = tls_config.map(ServerConnection::new).transpose();
                let mut session = session.map_err(io::Error::other)?;
                let mut request = match &mut session {
                    Some(session) => read_request(&mut rustls::Stream::new(session, stream))?,
                    None => read_request(stream)?,
                };
                let response = match token.as_ref().is_none_or(|token| request.has_token(token)) {
                    true => {
                        stream.deadline = Instant::now() + TIMEOUT;
                        match &mut session {
                            Some(session) => {
                                request.read_body(&mut rustls::Stream::new(session, stream))?
                            }
                            None => request.read_body(stream)?,
                        }
                        handle_request(&request)?
                    }
                    false => Response::from_error(
                        "401 Unauthorized",
                        "expected the token of metrics_token_file",
                    ),
                };
                stream.deadline = Instant::now() + TIMEOUT;
                match &mut session {
                    Some(session) => {
                        write_response(&mut rustls::Stream::new(session, stream), &response)
                    }
                    None => write_response(stream, &response),
                }
            };
            serve_connections(|| {
                let accept_guard = accept_lock.lock();
                gate.admit_request(listener, || {
                    let (stream, _) = listener.accept()?;
                    drop(accept_guard);
                    serve_stream(stream)
                })
            });
        })?;
    }
    Ok(())
}

/// Waits for the client's first byte.
fn has_tls_handshake(stream: &TcpStream) -> io::Result<bool> {
    let mut first = [0];
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.peek(&mut first).map(|_| ContentType::from(first[0]) == ContentType::Handshake)
}

fn write_response(stream: &mut dyn Write, response: &Response) -> io::Result<()> {
    let Response { status, content_type, body } = response;
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n{COMMON_HEADERS}\r\n",
        body.len()
    );
    stream.write_all(&[head.as_bytes(), body].concat())?;
    stream.flush()
}

fn read_request(stream: &mut dyn Read) -> io::Result<Request> {
    let (mut buffer, mut length) = ([0; MAX_REQUEST_LENGTH], 0);
    loop {
        match stream.read(&mut buffer[length..])? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            read_length => length += read_length,
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        if let httparse::Status::Complete(head_length) =
            request.parse(&buffer[..length]).map_err(io::Error::other)?
        {
            let get_header = |name| {
                let header = request.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name));
                header.map_or(&[][..], |header| header.value)
            };
            let target = request.path.unwrap_or_default();
            let (path, query) = target.split_once('?').unwrap_or((target, ""));
            return Ok(Request {
                route: format!("{} {path}", request.method.unwrap_or_default()),
                query: query.to_owned(),
                authorization: get_header("authorization").to_vec(),
                body: buffer[head_length..length].to_vec(),
                content_length: String::from_utf8_lossy(get_header("content-length"))
                    .parse()
                    .unwrap_or(0),
            });
        }
    }
}
