//! The tunnel from a shop or a connector to one hub worker, and the handshakes that keep it alive.

mod fallback;
mod key_usage;
mod names;
mod source_port;
mod tcp_fallback;

use std::net::SocketAddr;
use std::time::Duration;

use nestgate_policy::HubEntry;
use nestgate_tunnel::{
    HandshakeParameters, Initiator, Path, PathAddress, Received, Tunnel, TunnelKind,
    has_hardware_aes,
};
use nestgate_wire::packet::{Cookie, Packet};
use nestgate_wire::{DropCause, GatewayId, MAX_PATHS, Role, SecretKey, Timestamp, VersionRange};
use rand::RngExt;
use rand::rngs::StdRng;

use self::fallback::Fallback;
use self::key_usage::KeyUsage;
use self::names::AddressList;
pub(crate) use self::source_port::PortSchedule;
use self::tcp_fallback::TcpFallback;
use crate::{ReceivedPacket, Transmit};

/// A tunnel with no working path for this long gets a handshake, as the hub may have restarted.
const OUTAGE_BEFORE_HANDSHAKE: Duration = Duration::from_millis(400);
/// The first and the longest time between initiations, and the longest for a hub that is needed now.
const MIN_RETRY: Duration = Duration::from_millis(150);
const MAX_RETRY: Duration = Duration::from_secs(4);
const MAX_URGENT_RETRY: Duration = Duration::from_millis(600);
/// The longest time for a quiet shop. Initiations to a dead hub then cost 0.2 MB a day.
const MAX_QUIET_RETRY: Duration = Duration::from_secs(120);
/// An initiation is repeated unchanged for this long, so that repetitions cost the hub nothing.
const INITIATION_LIFETIME: Duration = Duration::from_secs(10);
/// A failed path tries the hub's next address after this long.
const ADDRESS_INTERVAL: Duration = Duration::from_millis(500);

/// What a gateway says about itself to every hub.
pub(crate) struct LocalIdentity {
    pub(crate) key: SecretKey,
    pub(crate) role: Role,
    pub(crate) run_id: u64,
    pub(crate) worker_index: u16,
    pub(crate) worker_count: u16,
    /// For each socket, whether its bytes are metered.
    pub(crate) metered_sockets: Vec<bool>,
    /// Whether the driver can carry packets over TCP.
    pub(crate) has_tcp_fallback: bool,
    /// For each socket, whether a tunnel uses TCP on it.
    pub(crate) udp_blocked_sockets: [bool; MAX_PATHS],
}

pub(crate) struct Dialer {
    pub(crate) hub: GatewayId,
    pub(crate) name: String,
    pub(crate) tunnel: Option<Tunnel>,
    /// Whether traffic waits for this hub. Initiations are then frequent, and use metered sockets.
    pub(crate) is_urgent: bool,
    /// Whether no hub answers on an unmetered socket. Initiations then use the metered ones too.
    pub(crate) needs_metered: bool,
    /// Whether the shop is idle on a metered uplink, and has two hubs. Initiations are then rare.
    pub(crate) is_quiet: bool,
    kind: TunnelKind,
    hub_key: [u8; 32],
    worker_index: u16,
    addresses: Vec<SocketAddr>,
    names: AddressList,
    tunnel_id: u64,
    handshake: Option<(Initiator, Timestamp)>,
    /// The sockets and addresses to which the initiation must still be sent.
    unsent_initiations: Vec<PathAddress>,
    /// The hub's latest cookie for each socket and address.
    cookies: Vec<(PathAddress, Cookie)>,
    /// The hub's protocol versions, if this gateway speaks none of them.
    incompatible_versions: Option<VersionRange>,
    retry_interval: Duration,
    retry_at: Timestamp,
    key_usage: KeyUsage,
    working_at: Timestamp,
    next_address_at: Timestamp,
    tcp_fallback: TcpFallback,
    fallback: Fallback,
    /// Whether the next handshake must not reach the worker of the present tunnel.
    is_changing_target: bool,
}

impl Dialer {
    pub(crate) fn new(
        now: Timestamp,
        role: Role,
        hub: &HubEntry,
        worker_index: u16,
        rng: &mut StdRng,
    ) -> Self {
        let mut names = AddressList::default();
        names.set_entry(role, hub, worker_index);
        Self {
            hub: hub.key.derive_id(),
            name: hub.name.clone(),
            tunnel: None,
            is_urgent: true,
            needs_metered: false,
            is_quiet: false,
            kind: if role == Role::Shop { TunnelKind::Uplinks } else { TunnelKind::Backbone },
            hub_key: hub.key.exchange,
            worker_index,
            addresses: names.list_addresses(false),
            names,
            tunnel_id: rng.random(),
            handshake: None,
            unsent_initiations: Vec::new(),
            cookies: Vec::new(),
            incompatible_versions: None,
            retry_interval: MIN_RETRY,
            retry_at: now,
            key_usage: KeyUsage::new(now, 0),
            working_at: now,
            next_address_at: now,
            tcp_fallback: TcpFallback::default(),
            fallback: Fallback::new(worker_index),
            is_changing_target: false,
        }
    }

    /// Dials the worker of another connector that `entry` describes.
    pub(crate) fn for_pool(now: Timestamp, entry: &HubEntry, rng: &mut StdRng) -> Self {
        Self { kind: TunnelKind::Pool, ..Self::new(now, Role::Connector, entry, 0, rng) }
    }

    /// Sends the packets of a tunnel with one path to `remote`, which is one of its addresses.
    pub(crate) fn move_path(&mut self, now: Timestamp, remote: SocketAddr) {
        self.next_address_at = now + ADDRESS_INTERVAL;
        self.set_path_remote(now, 0, remote).into_iter().for_each(Path::send_ping);
    }

    /// Takes the hub's entry in a newer policy. Working paths keep their addresses.
    pub(crate) fn update_entry(&mut self, role: Role, hub: &HubEntry, worker_index: u16) {
        self.names.set_entry(role, hub, worker_index);
        self.name.clone_from(&hub.name);
        if self.fallback.selected_worker != worker_index {
            self.fallback = Fallback::new(worker_index);
        }
        self.apply_target();
    }

    /// Follows a change of the shop's uplinks. A path is never removed, because its sequence numbers
    /// must not restart under the same keys.
    pub(crate) fn update_paths(&mut self, now: Timestamp, identity: &LocalIdentity) {
        let Some(tunnel) = &self.tunnel else { return };
        let known = tunnel.find_control_path().and_then(|index| tunnel.get_path(index));
        let remote =
            known.map(|path| path.get_address().remote).or(self.addresses.first().copied());
        for socket in 0..identity.metered_sockets.len() {
            if let Some(remote) = remote.filter(|_| !self.get_path(socket).is_some_and(Path::is_up))
            {
                self.reset_transport(socket);
                let path = self.set_path_remote(now, socket, remote);
                path.into_iter().for_each(|path| path.restart_pings(now));
            }
        }
        for (socket, path) in self.tunnel.iter_mut().flat_map(Tunnel::iter_paths_mut) {
            path.is_metered = identity.metered_sockets.get(socket).is_none_or(|it| *it);
        }
    }

    pub(crate) fn get_path(&self, index: usize) -> Option<&Path> {
        self.tunnel.as_ref()?.get_path(index)
    }

    pub(crate) fn get_path_mut(&mut self, index: usize) -> Option<&mut Path> {
        self.tunnel.as_mut()?.get_path_mut(index)
    }

    pub(crate) fn is_working(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.iter_paths().any(|(_, path)| path.is_up()))
    }

    /// Whether a handshake has just completed, so that the first feedback is still on its way.
    pub(crate) fn is_awaiting_feedback(&self, now: Timestamp) -> bool {
        now < self.working_at
    }

    /// Tries the new source port of `socket` at once, if traffic waits for this hub. A hub that
    /// answers must learn it too, or its packets to the previous port would count as the link's loss.
    pub(crate) fn handle_new_port(&mut self, now: Timestamp, socket: usize) {
        self.record_port_change(now, socket);
        let is_urgent = self.is_urgent;
        if is_urgent {
            self.retry_at = self.retry_at.min(now);
        }
        let path = self.get_path_mut(socket).filter(|path| is_urgent || path.is_up());
        path.into_iter().for_each(Path::send_ping);
    }

    /// Whether `packet` carries one of this dialer's key indexes.
    pub(crate) fn is_recipient(&self, packet: &Packet<'_>) -> bool {
        match *packet {
            Packet::Initiation { .. } => false,
            Packet::Response { key_index, .. } => {
                let is_pending = self
                    .handshake
                    .as_ref()
                    .is_some_and(|handshake| handshake.0.get_key_index() == key_index);
                is_pending || self.has_key_index(key_index)
            }
            Packet::Cookie { checksum, .. } => self
                .handshake
                .as_ref()
                .is_some_and(|(initiator, _)| initiator.get_checksum() == checksum),
            Packet::Data(header) => self.has_key_index(header.key_index),
        }
    }

    /// Takes a packet for which [`is_recipient`](Self::is_recipient) holds. `deliver` gets the path
    /// index with each item.
    pub(crate) fn handle_packet(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        packet: ReceivedPacket<'_>,
        mut deliver: impl FnMut(usize, Received<'_>),
    ) -> Result<(), DropCause> {
        let source = packet.get_source();
        match Packet::parse(packet.bytes)? {
            Packet::Initiation { .. } => Err(DropCause::Malformed),
            Packet::Cookie { cookie, .. } => self.handle_cookie(source, *cookie),
            // The response also arrives on the slower uplinks.
            Packet::Response { key_index, message } if self.has_key_index(key_index) => {
                if message == self.tcp_fallback.response {
                    self.handle_probe_response(now, source);
                }
                Ok(())
            }
            Packet::Response { .. } if self.is_probed_address(source) => {
                self.handle_target_response(now);
                Ok(())
            }
            Packet::Response { message, .. } => {
                self.handle_response(now, identity, source, message)
            }
            Packet::Data(header) => {
                let tunnel = self.tunnel.as_mut().ok_or(DropCause::UnknownPeer)?;
                let path = tunnel.get_path(header.path).ok_or(DropCause::NoRoute)?;
                // A failed path adopts whichever of the hub's addresses answers.
                let source = Some(source).filter(|source| {
                    !path.is_up()
                        && source.transport == path.get_address().transport
                        && source.socket == header.path
                        && self.addresses.contains(&source.remote)
                });
                tunnel.handle_packet(now, packet.arrival, header, source, packet.bytes, |item| {
                    deliver(header.path, item)
                })
            }
        }
    }

    pub(crate) fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.tunnel.iter_mut().for_each(|tunnel| tunnel.handle_pause(now, duration));
    }

    /// Runs the timers, and returns whether a path has just failed or become suspect.
    pub(crate) fn handle_timeout(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        rng: &mut StdRng,
    ) -> bool {
        if self
            .tunnel
            .take_if(|tunnel| self.key_usage.check_expiry(now, tunnel.count_packets()))
            .is_some()
        {
            tracing::warn!(hub = self.name, "closed a tunnel whose keys expired without a rekey");
            // The next tunnel restarts its sequence numbers, so it must not pass for a rekey.
            self.tunnel_id = rng.random();
            self.handshake = None;
            return true;
        }
        if self.is_working() {
            self.working_at = now;
        }
        self.update_target(now, identity, rng);
        if self.is_working() && now < self.key_usage.get_rekey_time() {
            self.handshake.take_if(|_| now >= self.tcp_fallback.response_deadline);
            self.retry_interval = MIN_RETRY;
        } else if now >= self.get_initiation_time() {
            self.queue_initiations(now, identity, rng);
        }
        self.update_transports(now, identity, rng);
        if self.tunnel.is_some() && now >= self.next_address_at {
            self.next_address_at = now + ADDRESS_INTERVAL;
            for socket in 0..identity.metered_sockets.len() {
                let Some(failed) = self.get_path(socket).filter(|path| !path.is_up()) else {
                    continue;
                };
                let position = self
                    .addresses
                    .iter()
                    .position(|&address| address == failed.get_address().remote);
                let next = position.map_or(0, |position| (position + 1) % self.addresses.len());
                if let Some(&remote) = self.addresses.get(next) {
                    self.set_path_remote(now, socket, remote);
                }
            }
        }
        self.tunnel.as_mut().is_some_and(|tunnel| tunnel.handle_timeout(now))
    }

    pub(crate) fn poll_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if let (Some(address), Some((initiator, _))) =
            (self.unsent_initiations.pop(), &self.handshake)
        {
            let cookie =
                self.cookies.iter().find(|(known, _)| *known == address).map(|&(_, cookie)| cookie);
            let mut packet = Vec::new();
            initiator.get_packet(&cookie.unwrap_or_default()).encode(&mut packet);
            return Some(Transmit::append_packet(address, &packet, buffer));
        }
        self.tunnel.as_mut()?.poll_transmit(now, buffer).map(Transmit::from)
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        self.tunnel
            .as_ref()
            .map_or(Timestamp::MAX, Tunnel::poll_timeout)
            .min(self.get_initiation_time())
    }

    /// Adds the path on `socket`, or changes its address. Returns `None` without a tunnel.
    fn set_path_remote(
        &mut self,
        now: Timestamp,
        socket: usize,
        remote: SocketAddr,
    ) -> Option<&mut Path> {
        let address = self.make_address(socket, remote);
        Some(self.tunnel.as_mut()?.set_path_address(now, socket, address))
    }

    fn has_key_index(&self, key_index: u32) -> bool {
        self.tunnel
            .as_ref()
            .is_some_and(|tunnel| tunnel.get_key_indexes().any(|index| index == key_index))
    }

    fn get_initiation_time(&self) -> Timestamp {
        let needed_at = match self.tunnel {
            Some(_) if self.is_working() => self.key_usage.get_rekey_time(),
            Some(_) => self.working_at + OUTAGE_BEFORE_HANDSHAKE,
            None => Timestamp::ZERO,
        };
        let limit = if self.is_urgent { MAX_URGENT_RETRY } else { self.get_max_retry() };
        needed_at.max(self.retry_at - self.retry_interval.saturating_sub(limit))
    }

    fn get_max_retry(&self) -> Duration {
        if self.is_quiet { MAX_QUIET_RETRY } else { MAX_RETRY }
    }

    fn queue_initiations(&mut self, now: Timestamp, identity: &LocalIdentity, rng: &mut StdRng) {
        self.retry_interval = self
            .retry_interval
            .mul_f32(rng.random_range(1.3..1.7))
            .min(self.get_max_retry().mul_f32(rng.random_range(0.8..1.0)));
        self.retry_at = now + self.retry_interval;
        self.renew_handshake(now, identity, rng);
        let sockets = self.list_initiation_sockets(identity).into_iter();
        let pairs = sockets.flat_map(|socket| self.addresses.iter().map(move |&it| (socket, it)));
        let mut addresses: Vec<_> =
            pairs.map(|(socket, remote)| self.make_address(socket, remote)).collect();
        addresses
            .extend(self.find_rekey_address().filter(|it| !self.addresses.contains(&it.remote)));
        self.unsent_initiations.retain(|address| !addresses.contains(address));
        self.unsent_initiations.extend(addresses);
    }

    /// The working address. A tunnel must outlast a policy that lacks it, to carry the correction.
    fn find_rekey_address(&self) -> Option<PathAddress> {
        let tunnel = self.tunnel.as_ref().filter(|_| !self.is_changing_target)?;
        tunnel.get_path(tunnel.find_control_path()?).map(Path::get_address)
    }

    fn list_initiation_sockets(&self, identity: &LocalIdentity) -> Vec<usize> {
        let use_metered = ((self.is_urgent || self.needs_metered) && !self.is_working())
            || !identity.metered_sockets.contains(&false);
        let is_usable = |socket: usize| {
            let is_only_path =
                self.tunnel.as_ref().and_then(Tunnel::find_control_path) == Some(socket);
            use_metered || is_only_path || !identity.metered_sockets[socket]
        };
        (0..identity.metered_sockets.len()).filter(|&socket| is_usable(socket)).collect()
    }

    /// Starts a handshake, unless a recent one is pending.
    fn renew_handshake(&mut self, now: Timestamp, identity: &LocalIdentity, rng: &mut StdRng) {
        if self.handshake.as_ref().is_none_or(|handshake| now - handshake.1 > INITIATION_LIFETIME) {
            let LocalIdentity { role, run_id, worker_index, worker_count, .. } = *identity;
            let parameters = HandshakeParameters {
                versions: VersionRange::SUPPORTED,
                role,
                run_id,
                tunnel_id: self.tunnel_id,
                key_index: rng.random(),
                worker_index,
                worker_count,
                has_aes: has_hardware_aes(),
            };
            self.handshake = Initiator::new(&identity.key, &self.hub_key, parameters)
                .map(|initiator| (initiator, now));
        }
    }

    /// Repeats the initiation at once if `cookie` is new.
    fn handle_cookie(&mut self, source: PathAddress, cookie: Cookie) -> Result<(), DropCause> {
        if !self.addresses.contains(&source.remote) && !self.is_probed_address(source) {
            return Err(DropCause::UnknownPeer);
        }
        if !self.cookies.contains(&(source, cookie)) {
            self.cookies.retain(|(known, _)| *known != source);
            self.cookies.push((source, cookie));
            if !self.unsent_initiations.contains(&source) {
                self.unsent_initiations.push(source);
            }
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        source: PathAddress,
        message: &[u8],
    ) -> Result<(), DropCause> {
        let (initiator, started_at) = self.handshake.as_mut().ok_or(DropCause::UnknownPeer)?;
        let keys = initiator.handle_response(message)?;
        let (local, remote) = (keys.local.versions, keys.remote.versions);
        if local.negotiate_version(remote).is_none() {
            if self.incompatible_versions.replace(remote) != Some(remote) {
                tracing::error!(hub = self.name, local_versions = %local, hub_versions = %remote, "no common protocol version; upgrade the gateway with the lower versions");
            }
            self.handshake = None;
            return Err(DropCause::Malformed);
        }
        self.incompatible_versions = None;
        self.fallback.switch_at = None;
        self.is_changing_target = false;
        // The first feedback takes no longer than the handshake took.
        self.working_at = now + (now - *started_at).min(Duration::from_secs(1));
        self.handshake = None;
        self.next_address_at = self.working_at + ADDRESS_INTERVAL;
        message.clone_into(&mut self.tcp_fallback.response);
        self.handle_probe_response(now, source);
        if !self.tunnel.as_ref().is_some_and(|tunnel| tunnel.is_rekey(&keys)) {
            self.clear_outages();
        }
        let tunnel = match &mut self.tunnel {
            Some(tunnel) if tunnel.is_rekey(&keys) => {
                tunnel.rekey(keys);
                tunnel
            }
            tunnel => tunnel.insert(Tunnel::new(self.kind, keys)),
        };
        self.key_usage = KeyUsage::new(now, tunnel.count_packets());
        // The source is not authenticated, so it only selects among the configured addresses.
        let remote = self
            .addresses
            .iter()
            .find(|&&address| address == source.remote)
            .or(self.addresses.first());
        let remote = *remote.ok_or(DropCause::NoRoute)?;
        for (socket, &is_metered) in identity.metered_sockets.iter().enumerate() {
            let is_up = self.get_path(socket).is_some_and(Path::is_up);
            if !is_up && let Some(path) = self.set_path_remote(now, socket, remote) {
                path.is_metered = is_metered;
            }
            if let Some(path) =
                self.get_path_mut(socket).filter(|_| !is_up || socket == source.socket)
            {
                path.send_ping();
            }
        }
        Ok(())
    }
}
