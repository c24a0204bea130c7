//! The main thread's part in a shop's uplinks: their sockets, their byte counts and their files.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use nestgate_control::bypass::record_destination;
use nestgate_control::store::replace_file;
use nestgate_node::{StoredUplinks, UplinkChange, UplinkSettings, UplinkSockets};
use nix::libc;
use nix::net::if_::if_nametoindex;
use serde::Serialize;
use time::OffsetDateTime;
use tracing::warn;

use crate::clock::get_time;
use crate::config::{ShopConfig, UplinkConfig};
use crate::intercept::list_host_routes;
use crate::log_queue::LogQueue;
use crate::netlink::RouteSocket;
use crate::stored_uplinks::{UPLINKS_FILE_NAME, list_interfaces, load_file};
use crate::tunnel_socket::Binding;
use crate::usage::{HostCounters, Usage, UsageRecord};
use crate::worker::{Command, WorkerHandle};

const USAGE_FILE_NAME: &str = "usage.json";
/// The longest time between two saves of the counts. A power loss discards at most this much.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// One save in progress, and later ones.
const MAX_PENDING_SAVES: usize = 4;

/// The content of the two files.
type State = (UsageRecord, Option<StoredUplinks>);

pub(crate) struct ShopUplinks {
    pub(crate) usage: Usage,
    configured: Vec<UplinkConfig>,
    sockets: UplinkSockets,
    mark: Option<u32>,
    stored: Option<StoredUplinks>,
    /// The disk can block, so another thread writes.
    writer: LogQueue<State>,
    /// What the writer was last given, and when.
    saved: (UsageRecord, Instant),
}

impl ShopUplinks {
    pub(crate) fn start(
        config: &ShopConfig,
        settings: &UplinkSettings,
        mark: Option<u32>,
    ) -> io::Result<Self> {
        let hub_addresses = config.hubs.iter().flat_map(|hub| &hub.addresses);
        hub_addresses
            .filter_map(|it| it.get_socket_address())
            .for_each(|it| record_destination(it.ip()));
        let directory = config.gateway.state_directory.clone();
        let record: UsageRecord = load_file(&directory.join(USAGE_FILE_NAME));
        let mut written = (record.clone(), settings.stored.clone());
        let writer = LogQueue::start("uplinks", MAX_PENDING_SAVES, move |states: &[State]| {
            let Some((record, stored)) = states.last() else { return };
            update_file(&directory.join(UPLINKS_FILE_NAME), &mut written.1, stored);
            update_file(&directory.join(USAGE_FILE_NAME), &mut written.0, record);
        })?;
        let sockets = settings.list_initial_sockets();
        let uplinks = Self {
            usage: Usage::new(record.clone(), sockets.clone()),
            configured: settings.configured.clone(),
            sockets,
            mark,
            stored: settings.stored.clone(),
            writer,
            saved: (record, Instant::now()),
        };
        uplinks.update_counts();
        Ok(uplinks)
    }

    /// One binding for each possible index.
    pub(crate) fn list_bindings(&self) -> Vec<Binding> {
        let build_binding = |(index, uplink): (usize, &Option<UplinkConfig>)| match uplink {
            Some(uplink) => Binding {
                name: uplink.name.clone(),
                interface: uplink.interface.clone(),
                address: uplink.bind_address,
                mark: self.mark,
                meter: Some(self.usage.get_meter(index)),
                ..Binding::default()
            },
            None => Binding { is_unused: true, ..Binding::default() },
        };
        self.sockets.iter().enumerate().map(build_binding).collect()
    }

    pub(crate) fn list_interfaces(&self) -> crate::stored_uplinks::UplinkInterfaces {
        list_interfaces(&self.configured, &self.sockets)
    }

    pub(crate) fn apply_change(&mut self, change: UplinkChange, worker: &WorkerHandle) {
        self.update_counts();
        self.usage.set_sockets(change.sockets.clone());
        self.sockets = change.sockets;
        worker.send_command(Command::SetBindings(self.list_bindings()));
        if std::mem::replace(&mut self.stored, change.stored) != self.stored {
            self.save_state(self.update_counts());
        }
    }

    /// Call this at least once a second.
    pub(crate) fn report_usage(&mut self, worker: &WorkerHandle) {
        let record = self.update_counts();
        let mut readings = self.usage.get_readings();
        for (reading, uplink) in readings.iter_mut().zip(&self.sockets) {
            let interface = uplink.as_ref().and_then(|uplink| uplink.interface.as_deref());
            reading.is_link_down = interface.is_some_and(|name| !is_link_up(name));
        }
        worker.update_shop(move |shop| shop.set_uplink_readings(get_time(), readings));
        // Only interception makes an uplink's interface useless as a LAN.
        if let Some(Ok(routes)) = self.mark.map(|_| list_host_routes()) {
            worker.update_shop(move |shop| shop.set_host_routes(routes));
        }
        if self.saved.1.elapsed() >= SAVE_INTERVAL || record.is_far_ahead(&self.saved.0) {
            self.save_state(record);
        }
    }

    /// Saves the counts, and waits for the disk for a limited time.
    pub(crate) fn flush_state(&mut self) {
        self.save_state(self.update_counts());
        self.writer.flush();
    }

    fn update_counts(&self) -> UsageRecord {
        let counters = HostCounters::read_interfaces(&self.sockets).unwrap_or_default();
        self.usage.update_counts(OffsetDateTime::now_utc(), counters)
    }

    fn save_state(&mut self, record: UsageRecord) {
        self.writer.try_push((record.clone(), self.stored.clone()));
        self.saved = (record, Instant::now());
    }
}

/// Whether the interface `name` exists, is up and has a carrier.
fn is_link_up(name: &str) -> bool {
    let get_flags = || RouteSocket::open()?.get_link_flags(if_nametoindex(name)?);
    get_flags().is_ok_and(|flags| flags & libc::IFF_LOWER_UP as u32 != 0)
}

/// Writes `value` unless the file has it already, which `written` tracks.
fn update_file<T: Serialize + Clone + PartialEq>(path: &Path, written: &mut T, value: &T) {
    if written != value {
        match replace_file(path, |file| file.write_all(&serde_json::to_vec(value)?)) {
            Ok(()) => written.clone_from(value),
            Err(error) => warn!("{error:#}"),
        }
    }
}
