//! The new process's side of a handover.

use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_policy::Roster;
use nestgate_wire::{PolicyVersion, PublicKey};
use nix::fcntl::{FcntlArg, fcntl};

use super::descriptors::set_inherited_descriptors;
use super::predecessor::SETUP_TIMEOUT;
use super::process::{WATCHER_DESCRIPTOR_NAME, WatcherProcess};
use super::{Channel, FORMAT_VERSION, Offer, Step};

/// Workers claim their tunnel sockets with the first packet. Descriptors that are still unclaimed
/// after this long belong to settings that have changed. They stay open while a rollback is
/// possible: a hub takes a closed tunnel socket for the connector's exit.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);

/// A handover that the predecessor has offered.
pub(crate) struct Successor {
    pub(crate) roster: Option<Arc<Roster>>,
    pub(crate) installed_table: String,
    pub(crate) rule_version: Option<PolicyVersion>,
    pub(crate) watcher: Option<Arc<WatcherProcess>>,
    predecessor: Channel,
    worker_channels: Vec<Channel>,
    /// For each worker, the results of its setup and its import, and the sender of its commit.
    imports: Vec<(Receiver<anyhow::Result<()>>, Sender<()>)>,
}

/// One new worker's part of the handover.
pub(crate) struct Import {
    channel: Channel,
    result: Sender<anyhow::Result<()>>,
    commit: Receiver<()>,
}

impl Successor {
    /// Reads the offer from `stream`, and makes its descriptors available by name.
    pub(crate) fn receive_offer(stream: UnixStream, key: PublicKey) -> anyhow::Result<Self> {
        let predecessor = Channel(stream);
        predecessor.set_timeout(SETUP_TIMEOUT)?;
        let (offer, descriptors) = predecessor.receive_message::<Offer>()?;
        let version = offer.format_version;
        ensure!(
            version == FORMAT_VERSION,
            "its state has format {version}, not {FORMAT_VERSION}; restart it"
        );
        ensure!(offer.process.key == key, "key_file has changed; restart the gateway");
        // Each growth of a descriptor table waits for an RCU grace period, which would add to the stall.
        let highest = FcntlArg::F_DUPFD_CLOEXEC(offer.open_descriptor_count.try_into()?);
        _ = fcntl(&predecessor.0, highest).and_then(nix::unistd::close);
        let mut descriptors = descriptors.into_iter();
        let mut inherited: Vec<_> =
            offer.descriptor_names.into_iter().zip(&mut descriptors).collect();
        let watcher = inherited.extract_if(.., |(name, _)| name == WATCHER_DESCRIPTOR_NAME).last();
        set_inherited_descriptors(inherited);
        Ok(Self {
            watcher: watcher.map(|(_, handle)| Arc::new(WatcherProcess::new(handle))),
            installed_table: offer.process.installed_table,
            rule_version: offer.process.rule_version,
            roster: offer
                .process
                .roster
                .map(Roster::new)
                .transpose()?
                .map(|roster| roster.with_inventory_prefixes(&offer.process.inventory_prefixes))
                .map(|roster| Arc::new(roster.with_ranges(&offer.process.shop_ranges))),
            predecessor,
            worker_channels: descriptors.map(|descriptor| Channel(descriptor.into())).collect(),
            imports: Vec::new(),
        })
    }

    /// The number of the predecessor's workers, until [`create_imports`](Self::create_imports).
    pub(crate) fn get_worker_count(&self) -> usize {
        self.worker_channels.len()
    }

    pub(crate) fn create_imports(&mut self, worker_count: usize) -> anyhow::Result<Vec<Import>> {
        let running_count = self.get_worker_count();
        ensure!(
            worker_count == running_count,
            "`workers` has changed from {running_count} to {worker_count}; restart the gateway"
        );
        let imports = self.worker_channels.drain(..).map(|channel| {
            let ((result, result_receiver), (commit_sender, commit)) =
                (mpsc::channel(), mpsc::channel());
            self.imports.push((result_receiver, commit_sender));
            Import { channel, result, commit }
        });
        Ok(imports.collect())
    }

    /// Stops the old workers, and starts the new ones when all have their state.
    pub(crate) fn take_over(self) -> anyhow::Result<()> {
        let watcher = self.watcher.clone();
        thread::Builder::new().name("descriptors".to_owned()).spawn(move || {
            thread::sleep(CLAIM_TIMEOUT);
            watcher.inspect(|watcher| _ = watcher.wait_for_confirmation(Duration::MAX));
            set_inherited_descriptors(Vec::new());
        })?;
        let wait_for_workers = || self.imports.iter().try_for_each(|(result, _)| result.recv()?);
        // A worker's setup seeds the TLS library's generator, which takes about 20 ms.
        wait_for_workers()?;
        self.predecessor.send_message(&Step::Ready, &[])?;
        wait_for_workers().context("cannot import a worker's state")?;
        self.predecessor.send_message(&Step::Imported, &[])?;
        // The predecessor either commits or closes the stream. A timeout could make both exit.
        self.predecessor.0.set_read_timeout(None)?;
        self.predecessor.wait_for_step(Step::Commit)?;
        self.imports.iter().for_each(|(_, commit)| _ = commit.send(()));
        Ok(())
    }
}

impl Import {
    /// Returns whether this process has taken over. Otherwise the worker must use no socket.
    pub(crate) fn import_state(
        self,
        receive_state: impl FnOnce(&Channel) -> anyhow::Result<()>,
    ) -> bool {
        _ = self.result.send(Ok(()));
        _ = self.result.send(receive_state(&self.channel));
        self.commit.recv().is_ok()
    }
}
