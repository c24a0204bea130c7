//! The shops and the applications, with the traffic of `hub-share`'s average shop.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Interest, Poll, Token};
use nestgate_wire::packet::TAG_LENGTH;

use crate::packet::{
    Input, Key, Output, SEGMENT_LENGTH, VOICE_FLOW, bind_socket, send_messages, split_packet,
};
use crate::sink::Sink;
use crate::{DELIVERED_BYTES, Schedule};

/// 6.3 Mbit/s of uploads, in frames of six packets that arrive one by one.
const UPLOAD_COUNT: u8 = 6;
const FRAME_LENGTH: usize = 6 * SEGMENT_LENGTH - TAG_LENGTH;
const UPLOAD_PACKET_FREQUENCY: f64 = 547.0;
/// 3.1 Mbit/s of downloads.
const DOWNLOAD_COUNT: usize = 2;
const WRITE_LENGTH: usize = 4096;
const WRITE_FREQUENCY: f64 = 47.0;
/// 1.17 calls.
const VOICE_LENGTH: usize = 172;
const VOICE_FREQUENCY: f64 = 58.6;

/// Shops that repeat prepared packets.
pub(crate) struct Shops {
    socket: UdpSocket,
    relay: SocketAddr,
    /// For uploads and for voice: the schedule, and each shop's packets.
    sources: [(Schedule, Vec<Vec<Vec<u8>>>); 2],
    input: Input,
}

impl Shops {
    pub(crate) fn new(relay: SocketAddr, shops: &[usize]) -> Result<Self> {
        // The last key is that of the sinks.
        let keys: Vec<_> = (0..shops[shops.len() - 1] + 2).map(Key::new).collect();
        let build_packets = |shop: usize, flow: u8, length: usize| {
            let mut inner = (shop as u16).to_be_bytes().to_vec();
            inner.resize(length, 0);
            keys[shop].seal(&mut inner, 0..length);
            let packets = split_packet(shop, flow, &inner).map(|frame| {
                let mut output = Output::default();
                output.push_frame(&keys, shop, relay, frame);
                output.seal_packet(&keys);
                output.buffer
            });
            packets.collect::<Vec<_>>()
        };
        let uploads = shops.iter().map(|&shop| {
            (0..UPLOAD_COUNT).flat_map(|flow| build_packets(shop, flow, FRAME_LENGTH)).collect()
        });
        let calls = shops.iter().map(|&shop| build_packets(shop, VOICE_FLOW, VOICE_LENGTH));
        let sources = [
            (Schedule::new(shops.len(), UPLOAD_PACKET_FREQUENCY), uploads.collect()),
            (Schedule::new(shops.len(), VOICE_FREQUENCY), calls.collect()),
        ];
        Ok(Self { socket: bind_socket()?, relay, sources, input: Input::new() })
    }

    pub(crate) fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    pub(crate) fn run_cycle(&mut self, time: f64) {
        for (schedule, packets) in &mut self.sources {
            // The offset by the shop's index keeps the shops' frames from ending together.
            let due = schedule.take_due(time).map(|(index, count)| {
                (self.relay, &packets[index][(count + index) % packets[index].len()][..])
            });
            send_messages(&self.socket, due);
        }
        let mut byte_count = 0;
        self.input.receive(&self.socket, |packet| byte_count += packet.len().min(SEGMENT_LENGTH));
        DELIVERED_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}

/// The applications of one sink: they read uploads, write downloads and echo voice.
pub(crate) struct Applications {
    poll: Poll,
    uploads: Vec<mio::net::TcpStream>,
    downloads: Vec<TcpStream>,
    write_schedule: Schedule,
    voice_socket: UdpSocket,
}

impl Applications {
    pub(crate) fn connect(sink: &mut Sink, shops: &[usize]) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let connect_pair = || -> Result<[TcpStream; 2]> {
            let pair = [TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0];
            for stream in &pair {
                stream.set_nonblocking(true)?;
                stream.set_nodelay(true)?;
            }
            Ok(pair)
        };
        let (poll, mut uploads, mut downloads) = (Poll::new()?, Vec::new(), Vec::new());
        for &shop in shops {
            for _ in 0..UPLOAD_COUNT {
                let [client, server] = connect_pair()?;
                let mut server = mio::net::TcpStream::from_std(server);
                poll.registry().register(&mut server, Token(uploads.len()), Interest::READABLE)?;
                sink.uploads[shop].0.push(client);
                uploads.push(server);
            }
            for _ in 0..DOWNLOAD_COUNT {
                let [client, server] = connect_pair()?;
                sink.downloads.push((shop, client));
                downloads.push(server);
            }
        }
        let voice_socket = bind_socket()?;
        voice_socket.connect(sink.voice_socket.local_addr()?)?;
        sink.voice_socket.connect(voice_socket.local_addr()?)?;
        let write_schedule = Schedule::new(downloads.len(), WRITE_FREQUENCY);
        Ok(Self { poll, uploads, downloads, write_schedule, voice_socket })
    }

    pub(crate) fn run_cycle(&mut self, time: f64) {
        let (mut events, mut buffer) = (Events::with_capacity(1024), [0; 65_536]);
        let mut byte_count = 0;
        _ = self.poll.poll(&mut events, Some(Duration::ZERO));
        for event in &events {
            while let Ok(length @ 1..) = self.uploads[event.token().0].read(&mut buffer) {
                byte_count += length;
            }
        }
        while let Ok(length) = self.voice_socket.recv(&mut buffer) {
            byte_count += self.voice_socket.send(&buffer[..length]).unwrap_or(0);
        }
        for (index, _) in self.write_schedule.take_due(time) {
            _ = self.downloads[index].write(&buffer[..WRITE_LENGTH]);
        }
        DELIVERED_BYTES.fetch_add(byte_count as u64, Ordering::Relaxed);
    }
}
