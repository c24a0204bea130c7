//! Serves the store requests of a gateway's workers without blocking them.
//!
//! The local disk, start-up reads, acknowledgements and the watch each have a thread, so that a
//! store outage cannot delay a write to the disk. A shop has only the first.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_node::{StoreEvent, StoreRequest};
use nestgate_policy::{MAX_SHOPS, SignedPolicy};
use nestgate_wire::{PolicyVersion, PublicKey, Role};

use super::acknowledgements::format_release_entry;
use super::backend::WatchScope;
use super::disk::{PolicyFile, load_stored_policy};
use super::inventory_follower::ViewChange;
use super::rollback::PROOF_KEY;
use super::{Acknowledgements, RestoredStore, Store, merge_acknowledgements};
use crate::config::{GatewayConfig, StoreConfig};
use crate::resolver::Resolver;

/// The most unanswered reads: one for every shop. Further ones are dropped, and shops repeat them.
const MAX_PENDING_READS: usize = MAX_SHOPS;
/// Acknowledgements collect for this long, so that a fleet's cost a few writes per hub.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(100);
/// The pause after a failed operation.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The time between two checks of whether the inventory is on the disk.
const COPY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Wakes a worker's event loop when [`StoreHandle::poll_event`] has a new event.
pub type Waker = Box<dyn Fn() + Send + Sync>;

/// One worker's access to the store and the local disk. The threads end after the last is dropped.
pub struct StoreHandle {
    worker_index: usize,
    events: Receiver<StoreEvent>,
    queues: Arc<RequestQueues>,
    client: Arc<Client>,
}

impl StoreHandle {
    /// Queues a request. It never blocks.
    ///
    /// A write to the disk is retried until it succeeds. The gateway's own acknowledgement is
    /// recorded once every worker has submitted it.
    pub fn submit_request(&self, request: StoreRequest) {
        // A send fails only if the queue is full, or if the gateway has no store.
        match request {
            StoreRequest::ReadPolicy { request_id } => {
                let _ = self.queues.reads.try_send((self.worker_index, request_id));
            }
            StoreRequest::PersistPolicy(policy) => {
                // A worker can get a version from a shop or from a read of its own. A shop that
                // starts without the store takes any worker's answer for the whole hub's.
                let others = (0..self.client.workers.len()).filter(|it| *it != self.worker_index);
                for index in others {
                    self.client.send_event(index, StoreEvent::PolicyChanged(policy.clone()));
                }
                let _ = self.queues.writes.send(DiskRequest::Persist(self.worker_index, policy));
            }
            StoreRequest::ResolveHost(host) => {
                let client = Arc::clone(&self.client);
                self.client.resolver.start_lookup(&host, move |host, ips| {
                    client.broadcast_event(&StoreEvent::HostResolved {
                        host: host.to_owned(),
                        ips: ips.to_vec(),
                    });
                });
            }
            StoreRequest::ConfirmAddress { host, ip } => {
                if self.client.resolver.confirm_address(&host, ip) {
                    self.submit_request(StoreRequest::ResolveHost(host));
                }
            }
            StoreRequest::RecordAcknowledgement { gateway, version } => {
                let _ = self.queues.acknowledgements.send((self.worker_index, gateway, version));
            }
        }
    }

    /// Takes the version of an [`Event::PolicyAcknowledged`](nestgate_node::Event::PolicyAcknowledged).
    pub fn handle_acknowledgement(&self, version: PolicyVersion) {
        let _ = self.queues.writes.send(DiskRequest::Acknowledge(version));
    }

    /// Returns the next answer to this worker's requests, or update from the store.
    pub fn poll_event(&self) -> Option<StoreEvent> {
        self.events.try_recv().ok()
    }
}

/// Starts the client, and returns one handle per waker. It does not wait for the store.
pub fn start_store_client(
    gateway: &GatewayConfig,
    store: Option<&StoreConfig>,
    wakers: Vec<Waker>,
) -> anyhow::Result<Vec<StoreHandle>> {
    let file = PolicyFile::open(gateway);
    let (senders, receivers): (Vec<_>, Vec<_>) = wakers.iter().map(|_| mpsc::channel()).unzip();
    let (writes, write_queue) = mpsc::channel();
    let (reads, read_queue) = mpsc::sync_channel(store.map_or(0, |_| MAX_PENDING_READS));
    let (acknowledgements, acknowledgement_queue) = mpsc::channel();
    let queues = Arc::new(RequestQueues { writes, reads, acknowledgements });
    let client = Arc::new(Client {
        workers: senders.into_iter().zip(wakers).collect(),
        queues: Arc::downgrade(&queues),
        resolver: Resolver::new(&gateway.state_directory),
        disk_version: AtomicU64::new(file.get_version().0),
        checked_policy: Mutex::default(),
        has_guard: gateway.role == Role::Connector,
        published_roster_count: AtomicU64::new(0),
        saved_roster_count: AtomicU64::new(0),
    });
    client.spawn_thread("store-disk", move |client| client.serve_writes(file, &write_queue))?;
    if let Some(config) = store {
        let store = Arc::new(Store::open_as_gateway(config, gateway)?);
        let (reader, writer) = (Arc::clone(&store), Arc::clone(&store));
        let gateway = gateway.clone();
        client
            .spawn_thread("store-read", move |client| client.serve_reads(&reader, &read_queue))?;
        client.spawn_thread("store-report", move |client| {
            client.serve_acknowledgements(&writer, &gateway, &acknowledgement_queue);
        })?;
        let (copies, copy_queue) = mpsc::sync_channel(1);
        let copier = Arc::clone(&store);
        client
            .spawn_thread("store-copy", move |client| client.serve_copies(&copier, &copy_queue))?;
        client.spawn_thread("store-watch", move |client| client.watch_store(&store, &copies))?;
    }
    let handles = receivers.into_iter().enumerate().map(|(worker_index, events)| StoreHandle {
        worker_index,
        events,
        queues: Arc::clone(&queues),
        client: Arc::clone(&client),
    });
    Ok(handles.collect())
}

/// The name that the policy on the disk gives `key`. A version can rename a hub or a connector.
fn find_listed_name(config: &GatewayConfig, key: PublicKey) -> Option<String> {
    let policy = load_stored_policy(config)?.verify(&config.policy_key).ok()?;
    let hubs = policy.hubs().iter().map(|hub| (hub.key, &hub.name));
    let mut entries = hubs.chain(policy.connectors().iter().map(|entry| (entry.key, &entry.name)));
    entries.find(|entry| entry.0 == key).map(|(_, name)| name.clone())
}

/// Each request starts with its worker's index. Writes and acknowledgements are bounded by their
/// source: one per version and worker, and one per version and shop.
struct RequestQueues {
    writes: Sender<DiskRequest>,
    reads: SyncSender<(usize, u64)>,
    acknowledgements: Sender<(usize, String, PolicyVersion)>,
}

enum DiskRequest {
    Persist(usize, SignedPolicy),
    Acknowledge(PolicyVersion),
}

/// The state that the threads share.
struct Client {
    workers: Vec<(Sender<StoreEvent>, Waker)>,
    /// Dangles once every handle is dropped.
    queues: Weak<RequestQueues>,
    resolver: Arc<Resolver>,
    disk_version: AtomicU64,
    /// Whether a guard reads the saved inventory at the next boot.
    has_guard: bool,
    /// The rosters that the workers have got, and those whose inventory has reached the disk.
    published_roster_count: AtomicU64,
    saved_roster_count: AtomicU64,
    /// The policy that last passed the full check for a rollback, and the proof's revision then.
    checked_policy: Mutex<Option<(SignedPolicy, Option<u64>)>>,
}

impl Client {
    fn serve_writes(&self, mut file: PolicyFile, queue: &Receiver<DiskRequest>) {
        for first in queue {
            // While the disk fails, only the newest request of each worker is kept.
            let (mut first, mut requests) = (Some(first), BTreeMap::new());
            let persist_requests = || {
                for request in first.take().into_iter().chain(queue.try_iter()) {
                    match request {
                        DiskRequest::Persist(index, policy) => drop(requests.insert(index, policy)),
                        DiskRequest::Acknowledge(version) => file.handle_acknowledgement(version),
                    }
                }
                requests.values().try_for_each(|policy| file.persist_policy(policy))
            };
            if self.retry_operation("persist the policy", persist_requests).is_some()
                && !requests.is_empty()
            {
                self.disk_version.store(file.get_version().0, Ordering::SeqCst);
                self.wait_for_inventory_copy();
                for (worker_index, policy) in requests {
                    self.send_event(worker_index, StoreEvent::PolicyPersisted(policy.version()));
                }
            }
        }
    }

    fn serve_copies(&self, store: &Store, queue: &Receiver<()>) {
        for () in queue {
            self.retry_operation("save the inventory", || {
                let count = self.published_roster_count.load(Ordering::SeqCst);
                store.save_newest_inventory()?;
                self.saved_roster_count.store(count, Ordering::SeqCst);
                Ok(())
            });
        }
    }

    /// A version is acknowledged only once the disk has all that the guard needs.
    fn wait_for_inventory_copy(&self) {
        let count = self.published_roster_count.load(Ordering::SeqCst);
        while self.has_guard
            && self.saved_roster_count.load(Ordering::SeqCst) < count
            && self.queues.strong_count() > 0
        {
            std::thread::sleep(COPY_POLL_INTERVAL);
        }
    }

    fn serve_reads(&self, store: &Store, queue: &Receiver<(usize, u64)>) {
        while let Ok(first) = queue.recv() {
            // One read answers every request that arrived before it began, and no later one.
            let batch: Vec<_> = [first].into_iter().chain(queue.try_iter()).collect();
            match self.read_policy(store) {
                Ok(policy) => batch.into_iter().for_each(|(worker_index, request_id)| {
                    let policy = policy.clone();
                    self.send_event(worker_index, StoreEvent::PolicyRead { request_id, policy });
                }),
                // The requests are repeated, and the watch thread reports the outage.
                Err(error) => tracing::debug!("cannot read the policy: {error:#}"),
            }
        }
    }

    fn serve_acknowledgements(
        &self,
        store: &Store,
        config: &GatewayConfig,
        queue: &Receiver<(usize, String, PolicyVersion)>,
    ) {
        let (own_name, own_key) =
            (&config.name, config.read_key().map(|it| it.derive_public_key()));
        let mut worker_versions = vec![PolicyVersion::default(); self.workers.len()];
        let mut batch = Acknowledgements::new();
        while let Ok(first) = queue.recv() {
            std::thread::sleep(ACKNOWLEDGEMENT_DELAY);
            let mut first = Some(first);
            self.retry_operation("record acknowledgements", || {
                for (worker_index, mut gateway, mut version) in
                    first.take().into_iter().chain(queue.try_iter())
                {
                    if gateway == *own_name {
                        worker_versions[worker_index] = version.max(worker_versions[worker_index]);
                        version = worker_versions.iter().copied().min().unwrap_or(version);
                        let name =
                            own_key.as_ref().ok().and_then(|key| find_listed_name(config, *key));
                        gateway = name.unwrap_or(gateway);
                        let entry = (format_release_entry(&gateway), version);
                        merge_acknowledgements(&mut batch, (version.0 > 0).then_some(entry));
                    }
                    merge_acknowledgements(
                        &mut batch,
                        (version.0 > 0).then_some((gateway, version)),
                    );
                }
                store.record_acknowledgements(own_name, &batch)
            });
            batch.clear();
        }
    }

    /// `copies` wakes the thread that saves the inventory, so that a slow disk delays no update.
    fn watch_store(&self, store: &Store, copies: &SyncSender<()>) {
        let mut published_policy = None;
        let mut view = None;
        let mut scope = WatchScope::All;
        let mut publish_changes = || {
            // The watch starts before the reads, so no change falls between them.
            let watch = store.backend.start_watch(scope)?;
            let (enrolled, change) = store.update_view(&mut view)?;
            let has_changed = !matches!(change, ViewChange::None);
            let roster = has_changed.then(|| enrolled.build_roster()).transpose();
            // A roster costs a pass over all shops here and in each worker, so a series of
            // enrollments is published once a second.
            scope = if has_changed { WatchScope::OperatorKeys } else { WatchScope::All };
            // A restored store needs them before the operator replaces their tokens.
            if let ViewChange::Reloaded(state) = change
                && let Err(error) = store.restore_claims(&state)
            {
                tracing::warn!("cannot restore the enrollments that the store has lost: {error:#}");
            }
            // This read is last because it also proves that the inventory is not from a backup.
            let (policy, roster) = (self.read_policy(store))
                .and_then(|policy| Ok((policy, roster?)))
                .inspect_err(|_| drop(view.take_if(|_| has_changed)))?;
            if let Some(roster) = roster {
                self.published_roster_count.fetch_add(1, Ordering::SeqCst);
                self.broadcast_event(&StoreEvent::RosterChanged(Arc::new(roster)));
                // A full queue has a request that will save this inventory too.
                let _ = copies.try_send(());
            }
            if published_policy.as_ref() != Some(&policy) {
                published_policy = Some(policy.clone());
                self.broadcast_event(&StoreEvent::PolicyChanged(policy));
            }
            Ok(watch)
        };
        while let Some(wait_for_change) =
            self.retry_operation("read the store", &mut publish_changes)
        {
            wait_for_change();
        }
    }

    fn read_policy(&self, store: &Store) -> anyhow::Result<SignedPolicy> {
        // Only committed versions reach the disk, so a later read of an intact store is no lower.
        let disk_version = self.disk_version.load(Ordering::SeqCst);
        let proof_revision = store.backend.read_revision(PROOF_KEY)?;
        let lock_checked = || self.checked_policy.lock().unwrap_or_else(PoisonError::into_inner);
        let checked = lock_checked().clone();
        if let Some((policy, revision)) = checked
            && revision == proof_revision
            && policy.version().0 >= disk_version
            && store.has_policy(&policy)?
        {
            return Ok(policy);
        }
        let state = store.read_policy_state()?;
        // A shop that starts without the store applies the newest version that the hubs have.
        let is_running = lock_checked().is_some();
        if let Some(lost) = &state.lost
            && is_running
            && lost.version().0 > disk_version
        {
            self.broadcast_event(&StoreEvent::PolicyChanged(lost.clone()));
        }
        let policy = state.into_policy()?;
        ensure!(policy.version().0 >= disk_version, RestoredStore(policy.version()));
        *lock_checked() = Some((policy.clone(), proof_revision));
        Ok(policy)
    }

    /// Repeats `operation` until it succeeds, or returns `None` once every handle is dropped.
    /// Consecutive failures with the same message are logged once.
    fn retry_operation<T>(
        &self,
        description: &str,
        mut operation: impl FnMut() -> anyhow::Result<T>,
    ) -> Option<T> {
        let mut last_message = None;
        while self.queues.strong_count() > 0 {
            match operation().map_err(|error| format!("{error:#}")) {
                Ok(output) => {
                    if last_message.is_some() {
                        tracing::info!("can {description} again");
                    }
                    return Some(output);
                }
                Err(message) if last_message.as_ref() == Some(&message) => {}
                Err(message) => {
                    tracing::warn!("cannot {description}, retrying: {message}");
                    last_message = Some(message);
                }
            }
            std::thread::sleep(RETRY_DELAY);
        }
        None
    }

    fn broadcast_event(&self, event: &StoreEvent) {
        (0..self.workers.len()).for_each(|index| self.send_event(index, event.clone()));
    }

    fn send_event(&self, worker_index: usize, event: StoreEvent) {
        let (sender, wake_worker) = &self.workers[worker_index];
        if sender.send(event).is_ok() {
            wake_worker();
        }
    }

    fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Self) + Send + 'static,
    ) -> anyhow::Result<()> {
        let client = Arc::clone(self);
        let thread = std::thread::Builder::new().name(name.to_owned()).spawn(move || run(&client));
        thread.map(drop).with_context(|| format!("cannot start the thread {name}"))
    }
}
