//! The Noise IK handshake over TCP or TLS. Each message has a 16-bit length, and JSON as its payload.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use anyhow::ensure;
use nestgate_wire::SecretKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::deadline_stream::DeadlineStream;

const NOISE_PATTERN: &str = "Noise_IK_25519_AESGCM_SHA256";
/// Versions the protocol, and separates it from the tunnel's handshake, which uses the same keys.
const PROLOGUE: &[u8] = b"nestgate enrollment v2";
const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Channel {
    stream: DeadlineStream,
    session: Option<rustls::Connection>,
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
        Ok(Self { stream: DeadlineStream { stream, deadline: Instant::now() }, session, handshake })
    }

    /// The X25519 key that the peer has authenticated with.
    pub(super) fn get_peer_key(&self) -> Option<&[u8]> {
        self.handshake.get_remote_static()
    }

    pub(super) fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let mut buffer = vec![0; MAX_MESSAGE_BYTES];
        let length = self.handshake.write_message(&serde_json::to_vec(message)?, &mut buffer)?;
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

    /// `timeout` covers the whole message, however slowly its bytes arrive.
    pub(super) fn receive_message<T: DeserializeOwned>(
        &mut self,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        self.stream.deadline = Instant::now() + timeout;
        let mut length = [0; 2];
        self.fill_buffer(&mut length)?;
        let mut message = vec![0; usize::from(u16::from_be_bytes(length))];
        self.fill_buffer(&mut message)?;
        let mut payload = vec![0; message.len()];
        let length = self.handshake.read_message(&message, &mut payload)?;
        Ok(serde_json::from_slice(&payload[..length])?)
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
