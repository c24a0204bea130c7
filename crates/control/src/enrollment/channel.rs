//! The Noise IK handshake over TCP or TLS. Each message has a 16-bit length, and JSON as its payload.
//!
//! A response that is too long for the second message of the handshake follows it in transport
//! messages, of which the last is empty. The handshake's payload is then empty.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::ensure;
use nestgate_policy::MAX_SIGNED_POLICY_BYTES;
use nestgate_wire::SecretKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::deadline_stream::DeadlineStream;

const NOISE_PATTERN: &str = "Noise_IK_25519_AESGCM_SHA256";
/// Versions the protocol, and separates it from the tunnel's handshake, which uses the same keys.
const PROLOGUE: &[u8] = b"nestgate enrollment v2";
const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;
/// What remains of a message after an ephemeral key and an authentication tag.
const MAX_PAYLOAD_BYTES: usize = MAX_MESSAGE_BYTES - 32 - 16;
/// Above the JSON form of the hubs and the prefixes of the largest policy.
const MAX_RESPONSE_BYTES: usize = 8 * MAX_SIGNED_POLICY_BYTES;
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Channel {
    frames: FrameStream,
    handshake: snow::HandshakeState,
}

impl Channel {
    /// The device passes `hub_key` and sends first.
    pub(super) fn new(
        stream: TcpStream,
        session: Option<rustls::Connection>,
        key: &SecretKey,
        hub_key: Option<&[u8; 32]>,
    ) -> anyhow::Result<Self> {
        stream.set_nodelay(true)?;
        let private_key = key.derive_exchange_key();
        let builder = nestgate_wire::create_noise_builder(NOISE_PATTERN)?;
        let builder = builder.prologue(PROLOGUE)?.local_private_key(&private_key)?;
        let handshake = match hub_key {
            Some(hub_key) => builder.remote_public_key(hub_key)?.build_initiator()?,
            None => builder.build_responder()?,
        };
        let stream = DeadlineStream { stream, deadline: Instant::now() };
        Ok(Self { frames: FrameStream { stream, session }, handshake })
    }

    /// The X25519 key that the peer has authenticated with.
    pub(super) fn get_peer_key(&self) -> Option<&[u8]> {
        self.handshake.get_remote_static()
    }

    pub(super) fn send_request(&mut self, request: &impl Serialize) -> anyhow::Result<()> {
        let payload = serde_json::to_vec(request)?;
        self.frames.send_frame(|buffer| self.handshake.write_message(&payload, buffer))
    }

    /// `timeout` covers the whole message, however slowly its bytes arrive.
    pub(super) fn receive_request<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.receive_handshake_payload(timeout)?)?)
    }

    pub(super) fn send_response(mut self, response: &impl Serialize) -> anyhow::Result<()> {
        let payload = serde_json::to_vec(response)?;
        if payload.len() <= MAX_PAYLOAD_BYTES {
            return self.frames.send_frame(|buffer| self.handshake.write_message(&payload, buffer));
        }
        self.frames.send_frame(|buffer| self.handshake.write_message(&[], buffer))?;
        let mut transport = self.handshake.into_transport_mode()?;
        let mut parts = payload.chunks(MAX_PAYLOAD_BYTES).chain([&[][..]]);
        parts.try_for_each(|part| self.frames.send_frame(|it| transport.write_message(part, it)))
    }

    /// `timeout` covers the whole response.
    pub(super) fn receive_response<T: DeserializeOwned>(
        mut self,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        let mut payload = self.receive_handshake_payload(timeout)?;
        if payload.is_empty() {
            let mut transport = self.handshake.into_transport_mode()?;
            loop {
                let part = self.frames.receive_frame(|it, out| transport.read_message(it, out))?;
                if part.is_empty() {
                    break;
                }
                payload.extend(part);
                ensure!(payload.len() <= MAX_RESPONSE_BYTES, "over {MAX_RESPONSE_BYTES} bytes");
            }
        }
        Ok(serde_json::from_slice(&payload)?)
    }

    fn receive_handshake_payload(&mut self, timeout: Duration) -> anyhow::Result<Vec<u8>> {
        self.frames.stream.deadline = Instant::now() + timeout;
        self.frames.receive_frame(|message, output| self.handshake.read_message(message, output))
    }
}

/// Carries messages with their lengths.
struct FrameStream {
    stream: DeadlineStream,
    session: Option<rustls::Connection>,
}

impl FrameStream {
    /// `encrypt` writes the message to its argument, and returns the length.
    fn send_frame(
        &mut self,
        encrypt: impl FnOnce(&mut [u8]) -> Result<usize, snow::Error>,
    ) -> anyhow::Result<()> {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        let length = encrypt(&mut buffer)?;
        let frame = [&(length as u16).to_be_bytes(), &buffer[..length]].concat();
        self.stream.deadline = Instant::now() + WRITE_TIMEOUT;
        let Some(session) = &mut self.session else { return Ok(self.stream.write_all(&frame)?) };
        session.set_buffer_limit(None);
        session.writer().write_all(&frame)?;
        while session.is_handshaking() || session.wants_write() {
            session.complete_io(&mut self.stream)?;
        }
        Ok(())
    }

    /// `decrypt` writes the payload of its first argument to its second, and returns the length.
    fn receive_frame(
        &mut self,
        decrypt: impl FnOnce(&[u8], &mut [u8]) -> Result<usize, snow::Error>,
    ) -> anyhow::Result<Vec<u8>> {
        let mut length = [0; 2];
        self.fill_buffer(&mut length)?;
        let mut message = vec![0; usize::from(u16::from_be_bytes(length))];
        self.fill_buffer(&mut message)?;
        let mut payload = vec![0; message.len()];
        let length = decrypt(&message, &mut payload)?;
        payload.truncate(length);
        Ok(payload)
    }

    fn fill_buffer(&mut self, mut buffer: &mut [u8]) -> anyhow::Result<()> {
        while !buffer.is_empty() {
            let length = match &mut self.session {
                None => self.stream.read(buffer)?,
                Some(session) => {
                    while session.wants_read() && session.complete_io(&mut self.stream)? != (0, 0) {
                    }
                    session.reader().read(buffer)?
                }
            };
            ensure!(length > 0, "the peer closed the connection");
            buffer = &mut buffer[length..];
        }
        Ok(())
    }
}
