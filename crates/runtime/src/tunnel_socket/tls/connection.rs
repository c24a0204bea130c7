//! One TLS connection. Each packet in it follows its length, in two bytes.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::Timestamp;
use nestgate_wire::packet::{MAX_UDP_PAYLOAD, Priority};
use socket2::Socket;

use super::congestion::{AlgorithmSelector, DEFAULT_ALGORITHM};
use super::limits::Permit;
use super::segment_size::SegmentRecord;
use crate::clock::get_time;
use crate::socket::{get_tcp_info, set_option};
use crate::usage::Meter;

/// The kernel takes no more bytes while this many are unsent.
const MAX_KERNEL_UNSENT_BYTES: u32 = 16 << 10;
/// The most bytes that wait for the kernel. Senders see that wait as queue delay and slow down, so
/// the queue fills only in a stall: this is 20 ms at 200 Mbit/s.
const MAX_QUEUED_BYTES: usize = 512 << 10;
/// A connection ends when its SYN or its data has had no ACK for this long.
const ACK_TIMEOUT: Duration = Duration::from_secs(4);
/// A shop that knows the RTT waits this long and as many RTTs. A NAT may have lost the mapping, and
/// only a new connection then keeps the 3 s of a failover.
const SHOP_ACK_TIMEOUT: Duration = Duration::from_secs(1);
const SHOP_ACK_TIMEOUT_RTTS: u32 = 4;
/// A connection is silent if its data has had no ACK for two RTTs and this long, which covers a
/// delayed ACK and one retransmission.
const MIN_SILENCE: Duration = Duration::from_millis(100);
/// Options of Linux 6.15, from `linux/tcp.h`.
const TCP_RTO_MIN_US: libc::c_int = 45;
const TCP_DELACK_MAX_US: libc::c_int = 46;
/// A lone lost payment waits for the RTT and this, in place of 200 ms. The peer's ACKs wait less.
const MIN_URGENT_RTO_MICROS: libc::c_int = 50_000;
const MAX_URGENT_ACK_DELAY_MICROS: libc::c_int = 25_000;
/// The bytes that the length and the TLS record add to a packet.
const FRAME_OVERHEAD: usize = 2 + 22;

pub(crate) struct Connection {
    pub(super) socket: Socket,
    session: rustls::Connection,
    /// The start of a frame whose end has not arrived.
    input: Vec<u8>,
    /// The bytes in `session` that the kernel has not taken.
    queued_bytes: usize,
    /// Present on a connection for video and bulk.
    algorithm: Option<AlgorithmSelector>,
    /// Whether such a connection has sent since its latest maintenance.
    has_sent_elastic: bool,
    /// At a hub, its part of the listener's limits.
    pub(crate) permit: Option<Permit>,
    /// At a shop, the counter of its uplink.
    pub(super) meter: Option<Arc<Meter>>,
    metered_bytes: u64,
    pub(super) segments: SegmentRecord,
}

impl Connection {
    /// Takes a non-blocking `socket`.
    pub(crate) fn new(
        socket: Socket,
        mut session: rustls::Connection,
        priority: Priority,
    ) -> io::Result<Box<Self>> {
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_notsent_lowat(MAX_KERNEL_UNSENT_BYTES)?;
        socket.set_tcp_user_timeout(Some(ACK_TIMEOUT))?;
        // The packets of a closed connection are stale, so the kernel must not go on sending them.
        socket.set_linger(Some(Duration::ZERO))?;
        // A kernel that lacks one of the following options keeps its default.
        _ = socket.set_tcp_congestion(DEFAULT_ALGORITHM.as_bytes());
        if priority == Priority::Urgent {
            _ = set_option(&socket, libc::SOL_TCP, TCP_RTO_MIN_US, MIN_URGENT_RTO_MICROS);
            _ = set_option(&socket, libc::SOL_TCP, TCP_DELACK_MAX_US, MAX_URGENT_ACK_DELAY_MICROS);
            _ = socket.set_tcp_thin_linear_timeouts(true);
        }
        session.set_buffer_limit(None);
        Ok(Box::new(Self {
            socket,
            session,
            input: Vec::new(),
            queued_bytes: 0,
            algorithm: (priority == Priority::Elastic).then(AlgorithmSelector::default),
            has_sent_elastic: false,
            permit: None,
            meter: None,
            metered_bytes: 0,
            segments: SegmentRecord::default(),
        }))
    }

    /// Reads once, and passes each complete packet to `deliver` with the time. Returns whether the
    /// socket may have more.
    pub(super) fn receive_packets(
        &mut self,
        mut deliver: impl FnMut(Timestamp, &mut [u8]),
    ) -> io::Result<bool> {
        let has_read = read_records(&mut self.session, &self.socket)?;
        let mut reader = self.session.reader();
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let length = plaintext.len();
            self.input.extend_from_slice(plaintext);
            reader.consume(length);
        }
        let (now, mut offset) = (get_time(), 0);
        while let Some((length, rest)) = self.input[offset..].split_first_chunk_mut() {
            let length = usize::from(u16::from_be_bytes(*length));
            if !(1..=MAX_UDP_PAYLOAD).contains(&length) {
                let message =
                    format!("expected a packet of 1 to {MAX_UDP_PAYLOAD} bytes, not {length}");
                return Err(io::Error::new(ErrorKind::InvalidData, message));
            }
            let Some(packet) = rest.get_mut(..length) else { break };
            deliver(now, packet);
            self.segments.record_packet(length + FRAME_OVERHEAD);
            offset += 2 + length;
        }
        self.input.drain(..offset);
        Ok(has_read)
    }

    /// Returns `false` if the queue is full. A packet gets a TLS record of its own, because the
    /// receiver can read nothing of a record before its end.
    pub(super) fn queue_packet(&mut self, packet: &[u8]) -> bool {
        let queued_bytes = self.queued_bytes + packet.len() + FRAME_OVERHEAD;
        if queued_bytes > MAX_QUEUED_BYTES {
            return false;
        }
        self.queued_bytes = queued_bytes;
        self.has_sent_elastic = self.algorithm.is_some();
        let length = (packet.len() as u16).to_be_bytes();
        // Without a buffer limit, rustls takes all bytes.
        self.session.writer().write_vectored(&[IoSlice::new(&length), IoSlice::new(packet)]).is_ok()
    }

    /// Sends a TLS key update, so that TCP fails if the peer or a NAT has dropped the connection.
    pub(super) fn send_liveness_probe(&mut self) {
        // It fails only during the handshake, which has its own timeout.
        _ = self.session.refresh_traffic_keys();
    }

    pub(super) fn is_handshaking(&self) -> bool {
        self.session.is_handshaking()
    }

    /// Whether the connection is established, and waits in vain for an ACK. Bytes from an address
    /// that the host no longer has stay unsent.
    pub(super) fn is_silent(&self) -> bool {
        let info = get_tcp_info(&self.socket);
        let rtt = Duration::from_micros(info.tcpi_rtt.into());
        !self.is_handshaking()
            && (info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0)
            && Duration::from_millis(info.tcpi_last_ack_recv.into()) > 2 * rtt + MIN_SILENCE
    }

    pub(super) fn has_output(&self) -> bool {
        self.session.wants_write()
    }

    pub(super) fn flush_output(&mut self) -> io::Result<()> {
        let written_bytes = write_records(&mut self.session, &self.socket)?;
        self.queued_bytes = self.queued_bytes.saturating_sub(written_bytes);
        self.segments.record_write(written_bytes);
        Ok(())
    }

    /// Adapts the socket to its losses and its RTT, and counts its bytes. Call it about once a second.
    pub(super) fn run_maintenance(&mut self, now: Timestamp) {
        // A hub makes no system call for its thousands of idle connections.
        let is_shop = matches!(self.session, rustls::Connection::Client(_));
        if !std::mem::take(&mut self.has_sent_elastic) && !is_shop {
            return;
        }
        let info = get_tcp_info(&self.socket);
        let loss_count = info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups);
        if let Some(name) = self.algorithm.as_mut().and_then(|it| it.record_losses(now, loss_count))
        {
            _ = self.socket.set_tcp_congestion(name.as_bytes());
        }
        if is_shop && !self.session.is_handshaking() {
            let rtt = Duration::from_micros(info.tcpi_rtt.into());
            _ = self
                .socket
                .set_tcp_user_timeout(Some(SHOP_ACK_TIMEOUT + SHOP_ACK_TIMEOUT_RTTS * rtt));
        }
        self.update_meter();
    }

    /// Adds the IP bytes since the previous call to the meter, with ACKs and retransmissions.
    fn update_meter(&mut self) {
        let Some(meter) = &self.meter else { return };
        let info = get_tcp_info(&self.socket);
        let is_ipv6 = self.socket.local_addr().is_ok_and(|address| address.is_ipv6());
        let segment_count = u64::from(info.tcpi_segs_in) + u64::from(info.tcpi_segs_out);
        let header_bytes = segment_count * if is_ipv6 { 40 + 32 } else { 20 + 32 };
        let total = info.tcpi_bytes_sent + info.tcpi_bytes_received + header_bytes;
        meter.add_bytes(
            total.saturating_sub(std::mem::replace(&mut self.metered_bytes, total)) as usize
        );
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.update_meter();
    }
}

/// Reads from `socket` once and decrypts. Returns whether there were any bytes.
pub(crate) fn read_records(
    session: &mut rustls::Connection,
    mut socket: &Socket,
) -> io::Result<bool> {
    match session.read_tls(&mut socket) {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Ok(_) => session.process_new_packets().map(|_| true).map_err(io::Error::other),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error),
    }
}

/// Writes until `socket` would block, and returns the number of bytes.
pub(crate) fn write_records(
    session: &mut rustls::Connection,
    mut socket: &Socket,
) -> io::Result<usize> {
    let mut written_bytes = 0;
    while session.wants_write() {
        match session.write_tls(&mut socket) {
            Ok(length) => written_bytes += length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written_bytes)
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    use nestgate_control::tcp_fallback::{
        PREFACE_LENGTH, Preface, create_client_session, create_server_config,
    };

    use super::*;

    fn connect_pair() -> [Box<Connection>; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let client = std::thread::spawn(move || {
            let mut stream = TcpStream::connect(address).unwrap();
            let mut session = create_client_session(address.ip(), Preface::Enrollment).unwrap();
            session.complete_io(&mut stream).unwrap();
            (stream, session)
        });
        let mut stream = listener.accept().unwrap().0;
        let mut session = rustls::ServerConnection::new(create_server_config().unwrap()).unwrap();
        rustls::Stream::new(&mut session, &mut stream)
            .read_exact(&mut [0; PREFACE_LENGTH])
            .unwrap();
        [client.join().unwrap(), (stream, session.into())].map(|(stream, session)| {
            stream.set_nonblocking(true).unwrap();
            Connection::new(stream.into(), session, Priority::Elastic).unwrap()
        })
    }

    /// Runs both ends until the server has received `count` packets.
    fn transfer_packets(pair: &mut [Box<Connection>; 2], count: usize) -> io::Result<Vec<Vec<u8>>> {
        let (mut packets, deadline) = (Vec::new(), get_time() + Duration::from_secs(30));
        while packets.len() < count {
            assert!(get_time() < deadline, "received {} of {count} packets", packets.len());
            for connection in pair.iter_mut() {
                connection.flush_output()?;
                connection.receive_packets(|_, packet| packets.push(packet.to_vec()))?;
            }
        }
        Ok(packets)
    }

    #[test]
    fn full_queue_refuses_whole_packets_and_delivers_the_others_in_order() {
        let mut pair = connect_pair();
        for _ in 0..2 {
            let packets = (0..).map(|index| vec![index as u8; 1 + index * 37 % MAX_UDP_PAYLOAD]);
            let expected: Vec<_> =
                packets.take_while(|packet| pair[0].queue_packet(packet)).collect();
            assert!(expected.concat().len() > MAX_QUEUED_BYTES * 9 / 10);
            assert!(transfer_packets(&mut pair, expected.len()).unwrap() == expected);
        }
    }

    #[test]
    fn empty_or_oversized_packet_is_an_error() {
        for length in [0, MAX_UDP_PAYLOAD + 1] {
            let mut pair = connect_pair();
            pair[0].queue_packet(&vec![0; length]);
            assert_eq!(transfer_packets(&mut pair, 1).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}
