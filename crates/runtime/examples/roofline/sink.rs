//! The bare TCP sink: two layers of cryptography, and one system call per video frame, read or
//! voice packet. It has no epoll, and reads each download at a fixed interval.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};

use anyhow::Result;

use crate::Schedule;
use crate::packet::{Input, Key, Output, VOICE_FLOW, bind_socket, open_packet, split_packet};

/// The reads of a download per second.
const READ_FREQUENCY: f64 = 12.5;

pub(crate) struct Sink {
    socket: UdpSocket,
    /// Connected to the applications.
    pub(crate) voice_socket: UdpSocket,
    relay: SocketAddr,
    /// The inner key of each shop, and last the relay's key.
    keys: Vec<Key>,
    /// Per shop: its uploads, and the segments of its incomplete inner packet.
    pub(crate) uploads: Vec<(Vec<TcpStream>, Vec<u8>)>,
    /// Each with its shop.
    pub(crate) downloads: Vec<(usize, TcpStream)>,
    read_schedule: Option<Schedule>,
    input: Input,
    output: Output,
    read_buffer: Vec<u8>,
}

impl Sink {
    pub(crate) fn new(relay: SocketAddr, shop_count: usize) -> Result<Self> {
        Ok(Self {
            socket: bind_socket()?,
            voice_socket: bind_socket()?,
            relay,
            keys: (0..=shop_count).map(Key::new).collect(),
            uploads: (0..shop_count).map(|_| Default::default()).collect(),
            downloads: Vec::new(),
            read_schedule: None,
            input: Input::new(),
            output: Output::default(),
            read_buffer: vec![0; 60_000],
        })
    }

    pub(crate) fn get_address(&self) -> Result<SocketAddr> {
        Ok(self.socket.local_addr()?)
    }

    pub(crate) fn run_cycle(&mut self, time: f64) {
        self.deliver_packets();
        let (keys, mut packet) = (&self.keys, Vec::new());
        let mut send_packet = |shop: usize, flow: u8, bytes: &[u8]| {
            bytes.clone_into(&mut packet);
            keys[shop].seal(&mut packet, 0..bytes.len());
            for frame in split_packet(shop, flow, &packet) {
                self.output.push_frame(keys, keys.len() - 1, self.relay, frame);
            }
        };
        self.input.receive(&self.voice_socket, |datagram| {
            send_packet(
                u16::from_be_bytes([datagram[0], datagram[1]]).into(),
                VOICE_FLOW,
                datagram,
            );
        });
        let schedule = Schedule::new(self.downloads.len(), READ_FREQUENCY);
        for (index, _) in self.read_schedule.get_or_insert(schedule).take_due(time) {
            let (shop, stream) = &mut self.downloads[index];
            if let Ok(length @ 1..) = stream.read(&mut self.read_buffer) {
                send_packet(*shop, 0, &self.read_buffer[..length]);
            }
        }
        self.output.flush(keys, &self.socket);
    }

    /// Bytes that a socket refuses are lost, which lowers the reported rate.
    fn deliver_packets(&mut self) {
        let mut voice_packet = Vec::new();
        self.input.receive(&self.socket, |packet| {
            for frame in open_packet(&self.keys, packet).1 {
                let (streams, stream_packet) = &mut self.uploads[frame.shop];
                let packet =
                    if frame.flow == VOICE_FLOW { &mut voice_packet } else { stream_packet };
                packet.extend_from_slice(frame.payload);
                if !frame.is_last {
                    continue;
                }
                if let Some(bytes) = self.keys[frame.shop].open(packet) {
                    _ = match streams.get_mut(usize::from(frame.flow)) {
                        Some(stream) => stream.write(bytes),
                        None => self.voice_socket.send(bytes),
                    };
                }
                packet.clear();
            }
        });
    }
}
