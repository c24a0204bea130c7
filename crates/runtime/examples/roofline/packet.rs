//! A minimal tunnel format, and batched UDP.
//!
//! A packet is a key index, encrypted frames and a tag. Keys and the nonce are constants, because
//! only the cost of the cryptography matters.

use std::io::{IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::AsRawFd;

use anyhow::Result;
use nestgate_wire::packet::{MAX_BATCH_PACKETS, MAX_UDP_PAYLOAD, TAG_LENGTH};
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg, setsockopt,
    sockopt,
};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

const FRAME_HEADER_LENGTH: usize = 6;
/// The payload of a frame that fills its packet.
pub(crate) const SEGMENT_LENGTH: usize = MAX_UDP_PAYLOAD - 2 - FRAME_HEADER_LENGTH - TAG_LENGTH;
/// The flow of a shop's call.
pub(crate) const VOICE_FLOW: u8 = u8::MAX;
/// Marks a packet between relay and sink that is one full segment. Only its frame header is encrypted.
const PARTLY_ENCRYPTED: u8 = 0x80;
const BATCH_SIZE: usize = 32;

pub(crate) struct Key(LessSafeKey);

impl Key {
    pub(crate) fn new(index: usize) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &[index as u8; 32]);
        Self(LessSafeKey::new(key.expect("the key has 32 bytes")))
    }

    /// Encrypts `range` of `buffer`, and appends the tag.
    pub(crate) fn seal(&self, buffer: &mut Vec<u8>, range: Range<usize>) {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::empty(), &mut buffer[range]);
        buffer.extend_from_slice(tag.expect("the packet is short").as_ref());
    }

    pub(crate) fn open<'a>(&self, bytes: &'a mut [u8]) -> Option<&'a [u8]> {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        Some(self.0.open_in_place(nonce, Aad::empty(), bytes).ok()?)
    }
}

/// A segment of an inner packet.
#[derive(Clone, Copy)]
pub(crate) struct Frame<'a> {
    pub(crate) shop: usize,
    pub(crate) flow: u8,
    pub(crate) is_last: bool,
    pub(crate) payload: &'a [u8],
}

/// Cuts an inner packet into frames.
pub(crate) fn split_packet(shop: usize, flow: u8, bytes: &[u8]) -> impl Iterator<Item = Frame<'_>> {
    let segments = bytes.chunks(SEGMENT_LENGTH);
    let remaining_counts = (0..segments.len()).rev();
    let make_frame = move |(payload, count)| Frame { shop, flow, is_last: count == 0, payload };
    segments.zip(remaining_counts).map(make_frame)
}

/// Decrypts a packet with its key from `keys`, and returns the key's index and the frames.
pub(crate) fn open_packet<'a>(
    keys: &[Key],
    packet: &'a mut [u8],
) -> (usize, impl Iterator<Item = Frame<'a>> + use<'a>) {
    let key_index = usize::from(u16::from_be_bytes([packet[0] & !PARTLY_ENCRYPTED, packet[1]]));
    let is_partly_encrypted = packet[0] & PARTLY_ENCRYPTED != 0;
    let (key, body) = (&keys[key_index], &mut packet[2..]);
    let length = body.len() - TAG_LENGTH;
    let is_authentic = if is_partly_encrypted {
        let mut sealed = [0; FRAME_HEADER_LENGTH + TAG_LENGTH];
        sealed[..FRAME_HEADER_LENGTH].copy_from_slice(&body[..FRAME_HEADER_LENGTH]);
        sealed[FRAME_HEADER_LENGTH..].copy_from_slice(&body[length..]);
        key.open(&mut sealed).map(|header| body[..header.len()].copy_from_slice(header)).is_some()
    } else {
        key.open(body).is_some()
    };
    assert!(is_authentic, "the packet with key index {key_index} is corrupt");
    let mut bytes = &body[..length];
    let frames = std::iter::from_fn(move || {
        let (&[a, b, flow, is_last, c, d], rest) = bytes.split_first_chunk()?;
        let payload;
        (payload, bytes) = rest.split_at(u16::from_be_bytes([c, d]).into());
        let shop = u16::from_be_bytes([a, b]).into();
        (!payload.is_empty()).then_some(Frame { shop, flow, is_last: is_last == 1, payload })
    });
    (key_index, frames)
}

/// Packs frames into packets, and packets into GSO batches.
#[derive(Default)]
pub(crate) struct Output {
    pub(crate) buffer: Vec<u8>,
    /// The offset and destination of each batch.
    batches: Vec<(usize, SocketAddr)>,
    /// The offset and key index of the packet that is not sealed yet.
    open_packet: Option<(usize, usize)>,
}

impl Output {
    pub(crate) fn push_frame(
        &mut self,
        keys: &[Key],
        key: usize,
        to: SocketAddr,
        frame: Frame<'_>,
    ) {
        let length = FRAME_HEADER_LENGTH + frame.payload.len();
        let same_peer = self.open_packet.filter(|&(_, open_key)| open_key == key);
        let packet_end = same_peer.map(|(start, _)| start + MAX_UDP_PAYLOAD - TAG_LENGTH);
        if packet_end.is_none_or(|end| self.buffer.len() + length > end) {
            self.buffer.resize(packet_end.unwrap_or(self.buffer.len()), 0);
            self.seal_packet(keys);
            let batch_length = self.buffer.len() - self.batches.last().map_or(0, |batch| batch.0);
            if same_peer.is_none() || batch_length == MAX_BATCH_PACKETS * MAX_UDP_PAYLOAD {
                self.batches.push((self.buffer.len(), to));
            }
            self.open_packet = Some((self.buffer.len(), key));
            self.buffer.extend((key as u16).to_be_bytes());
        }
        self.buffer.extend((frame.shop as u16).to_be_bytes());
        self.buffer.extend([frame.flow, frame.is_last.into()]);
        self.buffer.extend((frame.payload.len() as u16).to_be_bytes());
        self.buffer.extend_from_slice(frame.payload);
    }

    pub(crate) fn seal_packet(&mut self, keys: &[Key]) {
        if let Some((start, key)) = self.open_packet.take() {
            let is_full = self.buffer[start + 6..][..2] == (SEGMENT_LENGTH as u16).to_be_bytes();
            let mut end = self.buffer.len();
            if is_full && key == keys.len() - 1 {
                self.buffer[start] |= PARTLY_ENCRYPTED;
                end = start + 2 + FRAME_HEADER_LENGTH;
            }
            keys[key].seal(&mut self.buffer, start + 2..end);
        }
    }

    pub(crate) fn flush(&mut self, keys: &[Key], socket: &UdpSocket) {
        self.seal_packet(keys);
        let ends = self.batches.iter().skip(1).map(|batch| batch.0).chain([self.buffer.len()]);
        let batches = self.batches.iter().zip(ends);
        send_messages(socket, batches.map(|(&(start, to), end)| (to, &self.buffer[start..end])));
        self.buffer.clear();
        self.batches.clear();
    }
}

/// Buffers for `recvmmsg`.
pub(crate) struct Input(Vec<Vec<u8>>);

impl Input {
    pub(crate) fn new() -> Self {
        Self(vec![vec![0; 65_600]; BATCH_SIZE])
    }

    /// Passes every queued packet of `socket` to `handle_packet`.
    pub(crate) fn receive(&mut self, socket: &UdpSocket, mut handle_packet: impl FnMut(&mut [u8])) {
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH_SIZE, None);
        loop {
            let mut slices: Vec<_> =
                self.0.iter_mut().map(|bytes| [IoSliceMut::new(bytes)]).collect();
            let result =
                recvmmsg(socket.as_raw_fd(), &mut headers, &mut slices, MsgFlags::empty(), None);
            let lengths: Vec<_> =
                result.into_iter().flatten().map(|message| message.bytes).collect();
            for (buffer, &length) in self.0.iter_mut().zip(&lengths) {
                buffer[..length].chunks_mut(MAX_UDP_PAYLOAD).for_each(&mut handle_packet);
            }
            if lengths.len() < BATCH_SIZE {
                return;
            }
        }
    }
}

/// Binds a non-blocking loopback socket with GSO and GRO.
pub(crate) fn bind_socket() -> Result<UdpSocket> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
    setsockopt(&socket, sockopt::UdpGsoSegment, &(MAX_UDP_PAYLOAD as i32))?;
    setsockopt(&socket, sockopt::RcvBufForce, &(8 << 20))
        .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &(8 << 20)))?;
    Ok(socket)
}

/// A message that the kernel refuses is lost, which lowers the reported rate.
pub(crate) fn send_messages<'a>(
    socket: &UdpSocket,
    messages: impl Iterator<Item = (SocketAddr, &'a [u8])>,
) {
    let (addresses, slices): (Vec<_>, Vec<_>) = messages
        .map(|(to, bytes)| (Some(SockaddrStorage::from(to)), [IoSlice::new(bytes)]))
        .unzip();
    if !slices.is_empty() {
        let mut headers = MultiHeaders::preallocate(slices.len(), None);
        let controls: [ControlMessage<'_>; 0] = [];
        _ = sendmmsg(
            socket.as_raw_fd(),
            &mut headers,
            &slices,
            addresses,
            controls,
            MsgFlags::empty(),
        );
    }
}
