//! Anonymous network namespaces.

use std::fs::File;
use std::io::{ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, setns, unshare};

use super::{scheduling, system};
use crate::namespace::lock;

/// A network namespace. It exists while this handle, a process or a socket refers to it.
#[derive(Debug)]
pub(crate) struct NetworkNamespace {
    file: File,
}

impl NetworkNamespace {
    /// Creates a namespace, and sets the `sysctls`, whose names are relative to `/proc/sys/net`.
    pub(crate) fn create(sysctls: &[(&str, &str)]) -> anyhow::Result<Self> {
        run_in_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)
                .context("cannot create a network namespace; see user.max_net_namespaces")?;
            write_sysctls(sysctls)?;
            Self::open(Path::new("/proc/thread-self/ns/net"))
        })
    }

    /// Opens the namespace at `path`, such as a result of [`get_path`](Self::get_path).
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { file })
    }

    /// Returns a path through which other processes can open the namespace.
    pub(crate) fn get_path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", system::get_own_host_pid(), self.file.as_raw_fd()).into()
    }

    /// Moves the calling thread into the namespace.
    pub(crate) fn enter(&self) -> anyhow::Result<()> {
        setns(&self.file, CloneFlags::CLONE_NEWNET).context("cannot enter a network namespace")
    }

    /// Calls `function` on a temporary thread in the namespace. Sockets that it creates stay there.
    pub(crate) fn run<T: Send>(
        &self,
        function: impl FnOnce() -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<T> {
        run_in_thread(|| {
            self.enter()?;
            function()
        })
    }

    /// Starts `command` in the namespace.
    pub(crate) fn spawn(&self, command: &mut Command) -> anyhow::Result<Child> {
        self.run(|| {
            command.spawn().with_context(|| format!("cannot run {:?}", command.get_program()))
        })
    }

    /// Runs the `ip` commands in `script`, one per line and without the leading `ip`.
    pub(crate) fn run_ip_script(&self, script: &str) -> anyhow::Result<()> {
        let mut command = Command::new("ip");
        command.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
        let mut child = self.spawn(&mut command).context("the lab needs iproute2")?;
        // A failed write means that `ip` exited; its exit status reports the cause.
        _ = child.stdin.take().context("no pipe to ip")?.write_all(script.as_bytes());
        let output = child.wait_with_output()?;
        let message = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "ip failed: {}", message.trim());
        Ok(())
    }
}

/// Applies `function` to every item on one thread per core, and keeps the order.
pub(crate) fn map_in_parallel<T: Sync, U: Send>(
    items: &[T],
    function: impl Fn(&T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<U>> {
    let next_index = AtomicUsize::new(0);
    let process_items = || {
        let indices = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
        (indices.map_while(|index| Some((index, items.get(index)?))))
            .map(|(index, item)| Ok((index, function(item)?)))
            .collect::<anyhow::Result<Vec<_>>>()
    };
    let mut results = Vec::new();
    thread::scope(|scope| {
        let thread_count = scheduling::get_core_count().min(items.len());
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(process_items)).collect();
        threads.into_iter().try_for_each(|thread| {
            results.extend(thread.join().expect("the function does not panic")?);
            anyhow::Ok(())
        })
    })?;
    results.sort_by_key(|(index, _)| *index);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}

fn write_sysctls(sysctls: &[(&str, &str)]) -> anyhow::Result<()> {
    /// A lookup in `/proc/sys/net` takes one global spin lock once per existing namespace, so
    /// concurrent lookups are far slower than serial ones.
    static LOOKUP_LOCK: Mutex<()> = Mutex::new(());
    let _guard = lock(&LOOKUP_LOCK);
    for (name, value) in sysctls {
        let path = Path::new("/proc/sys/net").join(name);
        let file = File::options().write(true).open(&path);
        match file.and_then(|mut file| file.write_all(value.as_bytes())) {
            // A kernel without IPv6 lacks some of the files.
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result.with_context(|| format!("cannot write {}", path.display()))?,
        }
    }
    Ok(())
}

fn run_in_thread<T: Send>(function: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(function).join().expect("the function does not panic"))
}
