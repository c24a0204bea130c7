//! The sockets of the outer tunnel.

mod local_addresses;
mod receive_queue;
pub(crate) mod tls;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use mio::Registry;
use nestgate_node::{Gateway, PathTransport, Transmit};
use nestgate_wire::Timestamp;
use nestgate_wire::packet::Priority;
use nix::net::if_::if_nametoindex;
use socket2::{Socket, Type};
use tracing::{info, warn};

use self::local_addresses::LocalAddresses;
use self::receive_queue::{BatchSource, ReceiveQueue, Receiver};
pub(crate) use self::tls::AcceptedConnection;
use self::tls::TlsChannels;
use crate::clock::{WallClock, get_time};
use crate::event_source::Source;
use crate::handover::inherit_or_open;
use crate::socket::{
    Message, ReceiveBatch, ReceiveRing, SEND_BATCH_SIZE, bind_urgent_socket, create_socket,
    get_unspecified, send_messages, set_buffer_sizes, set_option,
};
use crate::time_budget::TimeBudget;
use crate::usage::Meter;

/// Bytes per kernel buffer, which the kernel doubles: 30 ms at 6 Gbit/s. It allocates only what is
/// queued.
const KERNEL_BUFFER_SIZE: i32 = 16 << 20;
/// Queued bytes that trigger a `sendmmsg` call, so that they are still in the L2 cache.
const FLUSH_THRESHOLD: usize = 32 << 10;
/// With `IP_RECVERR`, an ICMP error for any peer fails the next send once, so sends are repeated.
const MAX_SEND_ATTEMPTS: u32 = 4;

/// Where one logical tunnel socket is bound.
#[derive(Clone, Debug, Default)]
pub(crate) struct Binding {
    /// Its name in logs.
    pub(crate) name: String,
    pub(crate) interface: Option<String>,
    /// The source address. It restricts the socket to that address family.
    pub(crate) address: Option<IpAddr>,
    /// The port of a hub, which receives ICMP errors; 0 elsewhere.
    pub(crate) port: u16,
    pub(crate) mark: Option<u32>,
    pub(crate) meter: Option<Arc<Meter>>,
    /// Whether the shop has no uplink at this index. Its packets are dropped.
    pub(crate) is_unused: bool,
}

/// The tunnel sockets of one worker. Each binding has one endpoint per address family.
pub(crate) struct TunnelSockets {
    endpoints: Vec<Endpoint>,
    pub(crate) tls: TlsChannels,
    receiver: Receiver,
    /// The messages that have found a queue full.
    drop_count: u64,
    /// The latest [`Gateway::needs_previous_port`].
    keeps_previous_port: bool,
    buffer: Vec<u8>,
    /// Batches in `buffer`, with their offsets.
    queue: Vec<(usize, Transmit)>,
}

struct Endpoint {
    index: usize,
    binding: Binding,
    /// Indexed by [`Priority`]. The sockets share one port, and the elastic one also sends. The
    /// first send opens them, so that an absent interface or family blocks nothing.
    queues: [ReceiveQueue; 2],
    /// The host's default.
    hop_limit: u8,
    /// The index of `binding.interface` when the socket was opened.
    interface_index: Option<u32>,
    is_segmenting: bool,
    /// Whether opening or sending has failed since the last call of `check_interfaces`.
    has_failed: bool,
    is_failure_logged: bool,
}

impl TunnelSockets {
    pub(crate) fn new(registry: &Registry, bindings: &[Binding]) -> io::Result<Self> {
        let bindings = bindings.iter().flat_map(|binding| [binding, binding]);
        let endpoints = bindings.enumerate().map(|(index, binding)| Endpoint {
            index,
            binding: binding.clone(),
            queues: Default::default(),
            hop_limit: 0,
            interface_index: None,
            is_segmenting: true,
            has_failed: false,
            is_failure_logged: false,
        });
        let wall_clock = WallClock::new(registry, Source::Wakeup.into())?;
        Ok(Self {
            endpoints: endpoints.collect(),
            tls: TlsChannels::default(),
            receiver: Receiver { local_addresses: LocalAddresses::default(), wall_clock },
            drop_count: 0,
            keeps_previous_port: false,
            buffer: Vec::new(),
            queue: Vec::new(),
        })
    }

    /// Opens socket 0 in the family of `family` now, as a hub must.
    pub(crate) fn listen(
        &mut self,
        registry: &Registry,
        family: IpAddr,
        rings: [Option<ReceiveRing>; 2],
    ) -> io::Result<()> {
        let endpoint = &mut self.endpoints[usize::from(family.is_ipv6())];
        endpoint.queues.iter_mut().zip(rings).for_each(|(queue, ring)| queue.ring = ring);
        endpoint.open(registry, family)
    }

    /// Takes the index of a [`Source::Tunnel`].
    pub(crate) fn set_ready(&mut self, index: usize, has_errors: bool) {
        let queue = &mut self.endpoints[index / 2].queues[index % 2];
        queue.is_readable = true;
        queue.has_errors |= has_errors;
    }

    pub(crate) fn has_input(&self) -> bool {
        let mut queues = self.endpoints.iter().flat_map(|endpoint| &endpoint.queues);
        queues.any(|queue| queue.is_readable || queue.has_errors)
            || Priority::ALL.into_iter().any(|priority| self.tls.is_readable(priority))
    }

    pub(crate) fn is_readable(&self, priority: Priority) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.queues[priority as usize].is_readable)
            || self.tls.is_readable(priority)
    }

    /// Records that every socket without an event was empty in a poll that started at `polled_at`.
    pub(crate) fn record_poll(&mut self, polled_at: Timestamp) {
        let queues = self.endpoints.iter_mut().flat_map(|endpoint| &mut endpoint.queues);
        for queue in queues {
            queue.poll_ring();
            queue.record_poll(polled_at, &self.receiver.wall_clock);
        }
    }

    /// Returns whether there is input. Otherwise, the next packet causes an event.
    pub(crate) fn prepare_wait(&mut self) -> bool {
        // While packets keep arriving, the kernel signals none.
        [false, true].into_iter().any(|needs_signal| {
            for queue in self.endpoints.iter_mut().flat_map(|endpoint| &mut endpoint.queues) {
                queue
                    .ring
                    .iter_mut()
                    .filter(|_| needs_signal)
                    .for_each(ReceiveRing::request_signal);
                queue.poll_ring();
            }
            self.has_input()
        })
    }

    /// The datagrams and GRO batches that the kernel has dropped because a queue was full.
    pub(crate) fn count_drops(&mut self) -> u64 {
        let queues = self.endpoints.iter_mut().flat_map(|endpoint| &mut endpoint.queues);
        self.drop_count += queues.map(|queue| u64::from(queue.poll_drop_count())).sum::<u64>();
        self.drop_count + self.tls.drop_count
    }

    /// Passes packets of `priority` to `gateway` for `max_time`, a batch from each socket in turn.
    pub(crate) fn receive(
        &mut self,
        gateway: &mut impl Gateway,
        priority: Priority,
        max_time: Duration,
        batch: &mut ReceiveBatch,
        registry: &Registry,
    ) {
        self.tls.receive_packets(gateway, priority);
        let priority = priority as usize;
        for Endpoint { queues, .. } in &mut self.endpoints {
            queues[priority]
                .receive_errors(|remote| gateway.handle_port_unreachable(get_time(), remote));
        }
        let mut budget = TimeBudget::new(max_time);
        while self.endpoints.iter().any(|endpoint| endpoint.queues[priority].is_readable)
            && budget.start_unit().is_some()
        {
            for Endpoint { index, binding, queues, .. } in &mut self.endpoints {
                let other_complete_until = queues[1 - priority].complete_until;
                let source =
                    BatchSource { binding, binding_index: *index / 2, other_complete_until };
                if queues[priority].is_readable {
                    queues[priority].receive_batch(gateway, batch, &mut self.receiver, source);
                }
            }
            if priority == Priority::Elastic as usize {
                // Bulk leaves while its bytes are in the cache.
                self.transmit_early(gateway, registry);
            }
        }
    }

    /// Sends what must not wait for the end of the iteration.
    pub(crate) fn transmit_early(&mut self, gateway: &mut impl Gateway, registry: &Registry) {
        self.queue_batches(registry, |now, buffer| gateway.poll_early_transmit(now, buffer));
        self.flush(registry);
    }

    /// Sends everything that `gateway` has scheduled. A packet that the kernel refuses is lost.
    pub(crate) fn transmit(&mut self, gateway: &mut impl Gateway, registry: &Registry) {
        self.keeps_previous_port = gateway.needs_previous_port();
        while let Some(index) = gateway.poll_rebind() {
            self.tls.close_silent_connections(index);
            for endpoint in &mut self.endpoints[index * 2..][..2] {
                if self.keeps_previous_port {
                    endpoint.close();
                } else if endpoint.get_send_socket().is_some() {
                    endpoint.queues.iter_mut().for_each(ReceiveQueue::retire_socket);
                }
            }
        }
        self.queue_batches(registry, |now, buffer| gateway.poll_transmit(now, buffer));
        self.flush(registry);
    }

    /// Takes as many bindings as [`new`](Self::new). Only a socket whose binding has changed is closed.
    pub(crate) fn set_bindings(&mut self, bindings: &[Binding]) {
        for endpoint in &mut self.endpoints {
            let (old, new) = (&endpoint.binding, &bindings[endpoint.index / 2]);
            if (&old.name, &old.interface, old.address) != (&new.name, &new.interface, new.address)
            {
                endpoint.close();
                self.tls.close_uplink(endpoint.index / 2);
                endpoint.binding = new.clone();
                (endpoint.has_failed, endpoint.is_failure_logged) = (false, false);
            }
        }
    }

    /// Allows failed endpoints to open again, and closes those whose interface was replaced.
    pub(crate) fn check_interfaces(&mut self) {
        for endpoint in &mut self.endpoints {
            endpoint
                .queues
                .iter_mut()
                .for_each(|it| it.update_retired_socket(self.keeps_previous_port));
            if std::mem::take(&mut endpoint.has_failed)
                && endpoint.binding.get_interface_index() != endpoint.interface_index
            {
                endpoint.close();
            }
        }
    }

    fn queue_batches(
        &mut self,
        registry: &Registry,
        mut poll_batch: impl FnMut(Timestamp, &mut Vec<u8>) -> Option<Transmit>,
    ) {
        let mut now = get_time();
        while let Some(transmit) = poll_batch(now, &mut self.buffer) {
            let offset = self.buffer.len() - transmit.length;
            if transmit.transport != PathTransport::Udp {
                let binding = self.endpoints.get(transmit.socket * 2).map(|it| &it.binding);
                let uplink = binding.filter(|binding| binding.port == 0 && !binding.is_unused);
                self.tls.queue_batch(registry, uplink, &transmit, &self.buffer[offset..]);
                self.buffer.truncate(offset);
                continue;
            }
            self.queue.push((offset, transmit));
            if self.queue.len() == SEND_BATCH_SIZE || self.buffer.len() >= FLUSH_THRESHOLD {
                self.flush(registry);
                now = get_time();
            }
        }
    }

    fn flush(&mut self, registry: &Registry) {
        self.tls.flush_output();
        let get_source =
            |transmit: &Transmit| self.receiver.local_addresses.get_source(transmit.socket);
        let select_endpoint = |transmit: &Transmit| {
            let binding_index = get_source(transmit).map_or(transmit.socket, |_| 0);
            binding_index * 2 + usize::from(transmit.destination.is_ipv6())
        };
        for run in self.queue.chunk_by(|a, b| select_endpoint(&a.1) == select_endpoint(&b.1)) {
            let messages = run.iter().map(|(offset, transmit)| Message {
                source: get_source(transmit),
                ..make_message(&self.buffer, *offset, transmit)
            });
            self.endpoints[select_endpoint(&run[0].1)].send(registry, messages);
        }
        self.queue.clear();
        self.buffer.clear();
    }
}

fn make_message<'a>(buffer: &'a [u8], offset: usize, transmit: &Transmit) -> Message<'a> {
    Message {
        source: None,
        destination: transmit.destination,
        hop_limit: None,
        payload: &buffer[offset..][..transmit.length],
        segment_size: transmit.segment_size.max(1),
    }
}

impl Binding {
    fn count_packets(&self, remote: SocketAddr, payload: &[u8], segment_size: usize) {
        if let Some(meter) = &self.meter {
            meter.add_packets(remote.is_ipv6(), payload.len(), segment_size);
        }
    }

    fn get_interface_index(&self) -> Option<u32> {
        if_nametoindex(self.interface.as_deref()?).ok()
    }
}

impl Endpoint {
    fn open(&mut self, registry: &Registry, family: IpAddr) -> io::Result<()> {
        self.interface_index = self.binding.get_interface_index();
        // A successor keeps the port, because a hub takes a closed one for the connector's exit.
        let Binding { name, address, port, mark, .. } = &self.binding;
        let thread = std::thread::current();
        let settings = (thread.name(), family.is_ipv6(), address, self.interface_index, mark);
        let name = format!("tunnel {name} {settings:?}");
        let elastic = inherit_or_open(name.clone(), || {
            let socket = self.create_socket(family)?;
            socket
                .bind(&SocketAddr::new(address.unwrap_or(get_unspecified(family)), *port).into())?;
            Ok(socket)
        })?;
        let urgent = inherit_or_open(format!("urgent {name}"), || {
            let socket = self.create_socket(family)?;
            bind_urgent_socket(&socket, &elastic).map(|()| socket)
        })?;
        if *port != 0 {
            let sender = self.create_socket(family)?;
            sender.set_reuse_port(true)?;
            sender.bind(&elastic.local_addr()?)?;
            nestgate_control::bypass::exempt_socket(&sender)?;
            let source = Source::Tunnel(self.index * 2 + Priority::Elastic as usize);
            self.queues[Priority::Elastic as usize].set_sender(registry, source, sender)?;
        }
        self.hop_limit =
            if family.is_ipv4() { elastic.ttl_v4() } else { elastic.unicast_hops_v6() }? as u8;
        // The socket that sends is set last, because it marks the endpoint as open.
        for (priority, socket) in [elastic, urgent].into_iter().enumerate().rev() {
            nestgate_control::bypass::exempt_socket(&socket)?;
            let source = Source::Tunnel(self.index * 2 + priority);
            self.queues[priority].set_socket(registry, source, socket)?;
        }
        self.is_segmenting = true;
        Ok(())
    }

    fn close(&mut self) {
        self.queues.iter_mut().for_each(|queue| queue.socket = None);
    }

    fn get_send_socket(&self) -> Option<&Socket> {
        self.queues[Priority::Elastic as usize].get_send_socket()
    }

    fn add_hop_limit<'a>(&self, message: Message<'a>) -> Message<'a> {
        let hop_limit = Priority::from_packet(message.payload).get_hop_limit(self.hop_limit);
        Message { hop_limit: Some(hop_limit).filter(|&it| it != self.hop_limit), ..message }
    }

    /// Creates an unbound socket.
    fn create_socket(&self, family: IpAddr) -> io::Result<Socket> {
        let Binding { interface, address, port, mark, .. } = &self.binding;
        let socket = create_socket(family, Type::DGRAM, None, *mark)?;
        // The tunnel probes the MTU itself: set DF, and ignore the kernel's path MTU cache.
        if family.is_ipv4() {
            set_option(&socket, libc::SOL_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE)?;
            set_option(&socket, libc::SOL_IP, libc::IP_RECVERR, (*port != 0).into())?;
        } else {
            socket.set_only_v6(true)?;
            set_option(
                &socket,
                libc::SOL_IPV6,
                libc::IPV6_MTU_DISCOVER,
                libc::IPV6_PMTUDISC_PROBE,
            )?;
            set_option(&socket, libc::SOL_IPV6, libc::IPV6_DONTFRAG, 1)?;
            set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVERR, (*port != 0).into())?;
        }
        set_option(&socket, libc::SOL_UDP, libc::UDP_GRO, 1)?;
        set_option(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1)?;
        if *port != 0 && address.is_none_or(|address| address.is_unspecified()) {
            match family {
                IpAddr::V4(_) => set_option(&socket, libc::SOL_IP, libc::IP_RECVORIGDSTADDR, 1),
                IpAddr::V6(_) => set_option(&socket, libc::SOL_IPV6, libc::IPV6_RECVORIGDSTADDR, 1),
            }?;
        }
        set_buffer_sizes(&socket, KERNEL_BUFFER_SIZE)?;
        if let Some(interface) = interface {
            socket.bind_device(Some(interface.as_bytes()))?;
        }
        Ok(socket)
    }

    fn send<'a>(
        &mut self,
        registry: &Registry,
        mut messages: impl Iterator<Item = Message<'a>> + Clone,
    ) {
        let mut attempt_count = 0;
        while let Some(first) = messages.clone().next() {
            let family = first.destination.ip();
            if self.binding.is_unused
                || self.binding.address.is_some_and(|address| address.is_ipv4() != family.is_ipv4())
            {
                return;
            }
            if self.get_send_socket().is_none()
                && !self.has_failed
                && let Err(error) = self.open(registry, family)
            {
                self.record_failure(&error);
            }
            let Some(socket) = self.get_send_socket() else { return };
            let first = self.add_hop_limit(first);
            let result = if self.is_segmenting {
                send_messages(socket, messages.clone().map(|message| self.add_hop_limit(message)))
            } else {
                send_unsegmented(socket, first).map(|()| 1)
            };
            attempt_count += 1;
            let handled_count = match result {
                Ok(sent_count) => {
                    self.record_success();
                    for Message { destination, payload, segment_size, .. } in
                        messages.clone().take(sent_count)
                    {
                        self.binding.count_packets(destination, payload, segment_size);
                    }
                    sent_count
                }
                Err(error) if is_icmp_error(&error) && attempt_count < MAX_SEND_ATTEMPTS => {
                    continue;
                }
                Err(error) => {
                    self.handle_send_error(first, &error);
                    1
                }
            };
            attempt_count = 0;
            messages.by_ref().take(handled_count).for_each(drop);
        }
    }

    fn handle_send_error(&mut self, message: Message<'_>, error: &io::Error) {
        let was_segmented = self.is_segmenting && message.payload.len() > message.segment_size;
        match (error.raw_os_error(), self.get_send_socket()) {
            // A device can reject GSO at any time. The batch was the cause if its parts pass.
            (Some(libc::EIO | libc::EINVAL), Some(socket))
                if was_segmented && send_unsegmented(socket, message).is_ok() =>
            {
                warn!(socket = self.binding.name, %error, "UDP segmentation offload is now off");
                self.is_segmenting = false;
            }
            // A full queue or an oversized MTU probe is ordinary loss, which the tunnel measures.
            (Some(libc::EAGAIN | libc::ENOBUFS | libc::EMSGSIZE), _) => {}
            _ => self.record_failure(error),
        }
    }

    fn record_failure(&mut self, error: &io::Error) {
        self.has_failed = true;
        if !std::mem::replace(&mut self.is_failure_logged, true) {
            let family = ["IPv4", "IPv6"][self.index % 2];
            warn!(socket = self.binding.name, family, %error, "cannot send tunnel packets");
        }
    }

    fn record_success(&mut self) {
        if self.is_failure_logged && !self.has_failed {
            self.is_failure_logged = false;
            info!(socket = self.binding.name, "sending tunnel packets again");
        }
    }
}

fn send_unsegmented(socket: &Socket, message: Message<'_>) -> io::Result<()> {
    let packets = message.payload.chunks(message.segment_size);
    send_messages(socket, packets.map(|payload| Message { payload, ..message })).map(drop)
}

/// Whether `error` can be the pending error that an ICMP message for another packet left.
fn is_icmp_error(error: &io::Error) -> bool {
    use libc::{EACCES, ECONNREFUSED, EHOSTUNREACH, EMSGSIZE, ENETUNREACH};
    matches!(
        error.raw_os_error(),
        Some(ECONNREFUSED | EHOSTUNREACH | ENETUNREACH | EMSGSIZE | EACCES)
    )
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;

    fn send_batch(sockets: &mut TunnelSockets, registry: &Registry, destinations: &[SocketAddr]) {
        for &destination in destinations {
            let transmit = Transmit {
                socket: 0,
                destination,
                transport: PathTransport::Udp,
                length: 5,
                segment_size: 2,
            };
            sockets.queue.push((sockets.buffer.len(), transmit));
            sockets.buffer.extend(b"aabbc");
        }
        sockets.flush(registry);
    }

    fn assert_batch_received(receiver: &UdpSocket) {
        receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        for expected in ["aa", "bb", "c"] {
            let mut buffer = [0; 8];
            let length = receiver.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], expected.as_bytes());
        }
    }

    /// Field case 5. The kernel rejects GSO with EINVAL on a socket without checksums.
    #[test]
    fn rejected_batch_is_resent_unsegmented() {
        let (poll, receiver) = (mio::Poll::new().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let mut sockets = TunnelSockets::new(poll.registry(), &[Binding::default()]).unwrap();
        for is_rejected in [false, true, true] {
            send_batch(&mut sockets, poll.registry(), &[receiver.local_addr().unwrap()]);
            assert_batch_received(&receiver);
            assert_eq!(sockets.endpoints[0].is_segmenting, !is_rejected);
            let socket = sockets.endpoints[0].get_send_socket().unwrap();
            set_option(socket, libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
        }
    }

    #[test]
    fn hub_finds_closed_ports_on_any_of_its_sockets() {
        let mut poll = mio::Poll::new().unwrap();
        let peers = [(); 41].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        // The kernel selects the socket for an error by a hash of the addresses.
        let [local, mut closed @ ..] = peers.map(|peer| peer.local_addr().unwrap());
        let binding = Binding { port: local.port(), ..Binding::default() };
        let mut sockets = TunnelSockets::new(poll.registry(), &[binding]).unwrap();
        sockets.listen(poll.registry(), local.ip(), [None, None]).unwrap();
        let (mut events, mut reported) = (mio::Events::with_capacity(8), Vec::new());
        closed.sort();
        for address in closed {
            send_batch(&mut sockets, poll.registry(), &[address]);
            while !reported.contains(&address) {
                poll.poll(&mut events, Some(Duration::from_secs(10))).unwrap();
                assert!(!events.is_empty(), "no error for {address}");
                for event in &events {
                    let Source::Tunnel(index) = event.token().into() else { continue };
                    sockets.set_ready(index, event.is_error());
                    sockets.endpoints[0].queues[index].receive_errors(|it| reported.push(it));
                }
            }
        }
        reported.dedup();
        assert_eq!(reported, closed);
    }

    #[test]
    fn icmp_error_for_one_peer_loses_no_packet_of_another() {
        let poll = mio::Poll::new().unwrap();
        let [receiver, exited] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (live_address, exited_address) =
            (receiver.local_addr().unwrap(), exited.local_addr().unwrap());
        let mut sockets = TunnelSockets::new(poll.registry(), &[Binding::default()]).unwrap();
        sockets.listen(poll.registry(), live_address.ip(), [None, None]).unwrap();
        let socket = sockets.endpoints[0].get_send_socket().unwrap().try_clone().unwrap();
        set_option(&socket, libc::SOL_IP, libc::IP_RECVERR, 1).unwrap();
        // The kernel would pass the error to either socket of the port.
        sockets.endpoints[0].queues[Priority::Urgent as usize].socket = None;
        drop(exited);
        for destinations in [&[exited_address][..], &[live_address, exited_address, live_address]] {
            send_batch(&mut sockets, poll.registry(), destinations);
        }
        assert_batch_received(&receiver);
        assert_batch_received(&receiver);
        assert_eq!(crate::socket::receive_error(&socket), Some((exited_address, true)));
    }
}
