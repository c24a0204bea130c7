//! The UDP sockets of the outer tunnel.

mod local_addresses;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use mio::{Interest, Registry};
use nestgate_node::{Gateway, Transmit};
use nestgate_wire::Timestamp;
use nix::net::if_::if_nametoindex;
use socket2::{Socket, Type};
use tracing::{info, warn};

use self::local_addresses::LocalAddresses;
use crate::clock::get_time;
use crate::handover::inherit_or_open;
use crate::residence::{self, Origin};
use crate::socket::{
    Message, ReceiveBatch, ReceiveRing, SEND_BATCH_SIZE, create_socket, get_unspecified,
    receive_error, register_source, send_messages, set_buffer_sizes, set_option,
};
use crate::usage::Meter;
use crate::worker::Source;

/// Bytes per kernel buffer: 20 ms at 3.35 Gbit/s. The kernel allocates only what is queued.
const KERNEL_BUFFER_SIZE: i32 = 8 << 20;
/// Queued bytes that trigger a `sendmmsg` call, so that they are still in the L2 cache.
const FLUSH_THRESHOLD: usize = 32 << 10;
/// The most bytes that one iteration of the event loop reads from a socket: about 2 ms of work. An
/// overloaded worker must empty its socket to find the voice in it, and then sends larger batches.
const RECEIVE_BUDGET: usize = 1536 << 10;
/// What a shorter message counts for in [`RECEIVE_BUDGET`], in bytes.
const MIN_MESSAGE_COST: usize = 1024;
/// The most entries of an error queue that one iteration of the event loop reads.
const ERROR_BUDGET: usize = 64;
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
}

/// The tunnel sockets of one worker. Each binding has one endpoint per address family.
pub(crate) struct TunnelSockets {
    endpoints: Vec<Endpoint>,
    local_addresses: LocalAddresses,
    buffer: Vec<u8>,
    /// Batches in `buffer`, with their offsets.
    queue: Vec<(usize, Transmit)>,
}

struct Endpoint {
    index: usize,
    binding: Binding,
    /// Opened by the first send, so that an absent interface or family blocks nothing.
    socket: Option<Arc<Socket>>,
    ring: Option<ReceiveRing>,
    /// The index of `binding.interface` when the socket was opened.
    interface_index: Option<u32>,
    /// The average size of recent messages, which GRO makes vary from one packet to 64 KiB.
    message_cost: usize,
    is_readable: bool,
    has_errors: bool,
    is_segmenting: bool,
    /// Whether opening or sending has failed since the last call of `check_interfaces`.
    has_failed: bool,
    is_failure_logged: bool,
}

impl TunnelSockets {
    pub(crate) fn new(bindings: &[Binding]) -> Self {
        let bindings = bindings.iter().flat_map(|binding| [binding, binding]);
        let endpoints = bindings.enumerate().map(|(index, binding)| Endpoint {
            index,
            binding: binding.clone(),
            socket: None,
            ring: None,
            interface_index: None,
            message_cost: MIN_MESSAGE_COST,
            is_readable: false,
            has_errors: false,
            is_segmenting: true,
            has_failed: false,
            is_failure_logged: false,
        });
        Self {
            endpoints: endpoints.collect(),
            local_addresses: LocalAddresses::default(),
            buffer: Vec::new(),
            queue: Vec::new(),
        }
    }

    /// Opens socket 0 in the family of `family` now, as a hub must.
    pub(crate) fn listen(
        &mut self,
        registry: &Registry,
        family: IpAddr,
        ring: Option<ReceiveRing>,
    ) -> io::Result<()> {
        let endpoint = &mut self.endpoints[usize::from(family.is_ipv6())];
        endpoint.ring = ring;
        endpoint.open(registry, family)
    }

    pub(crate) fn set_ready(&mut self, endpoint_index: usize, has_errors: bool) {
        let endpoint = &mut self.endpoints[endpoint_index];
        endpoint.is_readable = true;
        endpoint.has_errors |= has_errors;
    }

    pub(crate) fn has_input(&self) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.is_readable || endpoint.has_errors)
    }

    /// Passes a bounded amount from each readable socket to `gateway`.
    pub(crate) fn receive<G: Gateway>(
        &mut self,
        gateway: &mut G,
        batch: &mut ReceiveBatch,
        registry: &Registry,
        mut handle_events: impl FnMut(&mut G),
    ) {
        for index in 0..self.endpoints.len() {
            self.endpoints[index].receive_errors(gateway);
            let mut cost = 0;
            while self.endpoints[index].is_readable && cost < RECEIVE_BUDGET {
                cost = self.endpoints[index].receive_batch(
                    gateway,
                    batch,
                    &mut self.local_addresses,
                    cost,
                );
                handle_events(gateway);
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
        while let Some(index) = gateway.poll_rebind() {
            for endpoint in &mut self.endpoints[index * 2..][..2] {
                if endpoint.socket.take().is_some() {
                    tracing::debug!(
                        socket = endpoint.binding.name,
                        "no hub answers; changed the source port"
                    );
                }
            }
        }
        self.queue_batches(registry, |now, buffer| gateway.poll_transmit(now, buffer));
        self.flush(registry);
    }

    /// Allows failed endpoints to open again, and closes those whose interface was replaced.
    pub(crate) fn check_interfaces(&mut self) {
        for endpoint in &mut self.endpoints {
            if std::mem::take(&mut endpoint.has_failed)
                && endpoint.binding.get_interface_index() != endpoint.interface_index
            {
                endpoint.socket = None;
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
            self.queue.push((offset, transmit));
            if self.queue.len() == SEND_BATCH_SIZE || self.buffer.len() >= FLUSH_THRESHOLD {
                self.flush(registry);
                now = get_time();
            }
        }
    }

    fn flush(&mut self, registry: &Registry) {
        let get_source = |transmit: &Transmit| self.local_addresses.get_source(transmit.socket);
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
        payload: &buffer[offset..][..transmit.length],
        segment_size: transmit.segment_size.max(1),
    }
}

/// Returns whether the error queue may hold more entries.
fn receive_errors(socket: &Socket, gateway: &mut impl Gateway) -> bool {
    for _ in 0..ERROR_BUDGET {
        match receive_error(socket) {
            Some((remote, true)) => gateway.handle_port_unreachable(get_time(), remote),
            Some(_) => {}
            None => return false,
        }
    }
    true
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
        let Binding { name, address, mark, .. } = &self.binding;
        let thread = std::thread::current();
        let settings = (thread.name(), family.is_ipv6(), address, self.interface_index, mark);
        let socket =
            inherit_or_open(format!("tunnel {name} {settings:?}"), || self.create_socket(family))?;
        register_source(registry, &socket, Source::Tunnel(self.index).into(), Interest::READABLE)?;
        if let Some(ring) = &self.ring {
            register_source(registry, ring, Source::Tunnel(self.index).into(), Interest::READABLE)?;
            ring.attach_socket(&socket)?;
        }
        self.socket = Some(socket);
        self.is_segmenting = true;
        Ok(())
    }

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
        socket.bind(&SocketAddr::new(address.unwrap_or(get_unspecified(family)), *port).into())?;
        Ok(socket)
    }

    fn receive_errors(&mut self, gateway: &mut impl Gateway) {
        let socket = self.socket.as_ref().filter(|_| self.has_errors);
        self.has_errors = socket.is_some_and(|socket| receive_errors(socket, gateway));
    }

    /// Adds the cost of one batch to `cost`, the part of [`RECEIVE_BUDGET`] that this iteration has used.
    fn receive_batch(
        &mut self,
        gateway: &mut impl Gateway,
        batch: &mut ReceiveBatch,
        local_addresses: &mut LocalAddresses,
        mut cost: usize,
    ) -> usize {
        let Some(socket) = &self.socket else {
            self.is_readable = false;
            return 0;
        };
        let max_count = (RECEIVE_BUDGET - cost).div_ceil(self.message_cost);
        self.is_readable = match &mut self.ring {
            Some(ring) => batch.receive_from_ring(ring, max_count),
            None => batch.receive(socket, max_count),
        };
        batch.iter_mut().for_each(|(_, payload)| gateway.prefetch_state(payload));
        batch.iter_mut().for_each(|(_, payload)| gateway.prefetch_state(payload));
        // The wall clock is read first, so that a preemption cannot overstate an age.
        let get_age = residence::create_age_meter();
        let now = get_time();
        for (received, payload) in batch.iter_mut() {
            let age = get_age(received.wall_nanos);
            gateway.set_packet_age(age);
            if cost == 0 {
                gateway.record_input_delay(age);
            }
            self.binding.count_packets(received.remote, payload, received.segment_size);
            cost += payload.len().max(MIN_MESSAGE_COST);
            self.message_cost = (self.message_cost * 7 + payload.len().max(MIN_MESSAGE_COST)) / 8;
            let socket_index = received
                .local
                .map_or(self.index / 2, |local| local_addresses.assign_socket_index(local));
            let realtime_count = gateway.get_realtime_packet_count();
            for packet in payload.chunks_mut(received.segment_size) {
                gateway.handle_packet(now, socket_index, received.remote, packet);
            }
            if gateway.get_realtime_packet_count() != realtime_count {
                residence::record_arrival(Origin::Tunnel, received.wall_nanos);
            }
        }
        // A call that only cleared an ICMP error counts too.
        cost + usize::from(self.is_readable) * MIN_MESSAGE_COST
    }

    fn send<'a>(
        &mut self,
        registry: &Registry,
        mut messages: impl Iterator<Item = Message<'a>> + Clone,
    ) {
        let mut attempt_count = 0;
        while let Some(first) = messages.clone().next() {
            let family = first.destination.ip();
            if self.binding.address.is_some_and(|address| address.is_ipv4() != family.is_ipv4()) {
                return;
            }
            if self.socket.is_none()
                && !self.has_failed
                && let Err(error) = self.open(registry, family)
            {
                self.record_failure(&error);
            }
            let Some(socket) = &self.socket else { return };
            let result = if self.is_segmenting {
                send_messages(socket, messages.clone())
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
        match (error.raw_os_error(), &self.socket) {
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
            let transmit = Transmit { socket: 0, destination, length: 5, segment_size: 2 };
            sockets.queue.push((sockets.buffer.len(), transmit));
            sockets.buffer.extend(b"aabbc");
        }
        sockets.flush(registry);
    }

    fn assert_batch_received(receiver: &UdpSocket) {
        receiver.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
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
        let mut sockets = TunnelSockets::new(&[Binding::default()]);
        for is_rejected in [false, true, true] {
            send_batch(&mut sockets, poll.registry(), &[receiver.local_addr().unwrap()]);
            assert_batch_received(&receiver);
            assert_eq!(sockets.endpoints[0].is_segmenting, !is_rejected);
            let socket = sockets.endpoints[0].socket.as_ref().unwrap();
            set_option(socket, libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
        }
    }

    #[test]
    fn icmp_error_for_one_peer_loses_no_packet_of_another() {
        let poll = mio::Poll::new().unwrap();
        let [receiver, exited] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let (live_address, exited_address) =
            (receiver.local_addr().unwrap(), exited.local_addr().unwrap());
        let mut sockets = TunnelSockets::new(&[Binding::default()]);
        sockets.listen(poll.registry(), live_address.ip(), None).unwrap();
        let socket = sockets.endpoints[0].socket.as_ref().unwrap().try_clone().unwrap();
        set_option(&socket, libc::SOL_IP, libc::IP_RECVERR, 1).unwrap();
        drop(exited);
        for destinations in [&[exited_address][..], &[live_address, exited_address, live_address]] {
            send_batch(&mut sockets, poll.registry(), destinations);
        }
        assert_batch_received(&receiver);
        assert_batch_received(&receiver);
        assert_eq!(receive_error(&socket), Some((exited_address, true)));
    }
}
