//! A deployment in a temporary directory, and the processes that run in it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use nestgate_control::config::{ConfigFile, HubConfig, OperatorConfig};
use nestgate_control::store::{Store, StoreHandle, Waker, start_store_client};
use nestgate_node::{StoreEvent, StoreRequest};
use nestgate_policy::SigningKey;
use tempfile::TempDir;

/// Bounds a hang on a loaded machine. It is not a speed target.
const TIMEOUT: Duration = Duration::from_secs(90);

pub(crate) struct Fixture {
    directory: TempDir,
}

impl Fixture {
    /// Runs `nestgate init` with `options`.
    pub(crate) fn new(options: &str) -> Self {
        let fixture = Self::create_empty();
        fixture.run_command(&format!("init . {options}"));
        fixture
    }

    pub(crate) fn create_empty() -> Self {
        Self { directory: tempfile::tempdir().unwrap() }
    }

    /// Starts the gateway in the directory `name`, which is `ROLE-NUMBER`.
    pub(crate) fn start_gateway(&self, name: &str) -> Process {
        let (role, _) = name.split_once('-').unwrap();
        self.start_process(&format!("{role} --config {name}/config.toml"))
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub(crate) fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub(crate) fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
    }

    pub(crate) fn append_to_file(&self, name: &str, text: &str) {
        self.write_file(name, self.read_file(name) + text);
    }

    /// Runs a command that must succeed, and returns its standard output.
    pub(crate) fn run_command(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs a command, and checks its exit status and that its output contains `expected`.
    #[track_caller]
    pub(crate) fn assert_output(&self, arguments: &str, status: i32, expected: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(status), "{arguments}: {text}");
        assert!(text.contains(expected), "{arguments}: expected {expected:?} in {text:?}");
    }

    pub(crate) fn is_successful(&self, arguments: &str) -> bool {
        self.build_command(arguments).output().unwrap().status.success()
    }

    pub(crate) fn start_process(&self, arguments: &str) -> Process {
        let log =
            fs::File::options().create(true).append(true).open(self.get_path("processes.log"));
        Process(self.build_command(arguments).stderr(log.unwrap()).spawn().unwrap())
    }

    pub(crate) fn open_store(&self) -> Store {
        Store::open_as_operator(&OperatorConfig::load(&self.get_path("operator.toml")).unwrap())
            .unwrap()
    }

    pub(crate) fn read_signing_key(&self) -> SigningKey {
        self.read_file("policy.key").parse().unwrap()
    }

    pub(crate) fn load_hub_config(&self, name: &str) -> HubConfig {
        HubConfig::load(&self.get_path(name).join("config.toml")).unwrap()
    }

    /// Starts the store client of the hub `name` in this process.
    pub(crate) fn start_client(&self, name: &str, worker_count: usize) -> Vec<StoreHandle> {
        let config = self.load_hub_config(name);
        let wakers = (0..worker_count).map(|_| Box::new(|| ()) as Waker).collect();
        start_store_client(&config.gateway, Some(&config.store), wakers).unwrap()
    }

    pub(crate) fn build_command(&self, arguments: &str) -> Command {
        let program = std::env::var("NESTGATE_BINARY");
        let program = program.as_deref().unwrap_or(env!("CARGO_BIN_EXE_nestgate"));
        let mut command = Command::new(program);
        command.args(arguments.split_whitespace()).current_dir(self.directory.path());
        command
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.get_path("processes.log")).unwrap_or_default());
        }
    }
}

/// A child process that is killed on drop.
pub(crate) struct Process(pub(crate) Child);

impl Process {
    pub(crate) fn send_signal(&self, signal: &str) {
        let script = format!("kill -{signal} {}", self.0.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }

    pub(crate) fn kill(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// A free port on a random loopback address, so that concurrent tests do not collide.
pub(crate) fn allocate_address() -> SocketAddr {
    let address = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
    let is_free = |port| TcpListener::bind((address, port)).is_ok();
    let port = (21_000..22_000).find(|port| is_free(*port) && is_free(port + 1));
    (address, port.unwrap()).into()
}

#[track_caller]
pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "timeout: {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Discards events until one satisfies `predicate`.
#[track_caller]
pub(crate) fn wait_for_event(handle: &StoreHandle, predicate: impl Fn(&StoreEvent) -> bool) {
    wait_until("a store event", || {
        std::iter::from_fn(|| handle.poll_event()).any(|e| predicate(&e))
    });
}

#[track_caller]
pub(crate) fn wait_for_version(handle: &StoreHandle, version: u64) {
    wait_for_event(
        handle,
        |event| matches!(event, StoreEvent::PolicyChanged(policy) if policy.version().0 == version),
    );
}

/// Checks that a client that has just started gets neither a policy nor a roster.
#[track_caller]
pub(crate) fn assert_nothing_is_served(handle: &StoreHandle) {
    handle.submit_request(StoreRequest::ReadPolicy { request_id: 1 });
    std::thread::sleep(Duration::from_secs(1));
    let event = handle.poll_event();
    assert!(event.is_none(), "{event:?}");
}
