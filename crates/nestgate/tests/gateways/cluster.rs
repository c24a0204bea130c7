//! The test topology: `lan - shop = hub - connector - server`, with two uplinks and two hubs.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output};
use std::thread;
use std::time::{Duration, Instant};

use nestgate_control::deployment::Deployment;
use nestgate_node::Status;
use nestgate_policy::{PortRange, Rule, Service};
use nestgate_runtime::admin::fetch_status;
use nestgate_runtime::config::{GatewayConfig, InterceptConfig, UplinkConfig};
use nestgate_runtime::event_log::{LogEvent, LogLine};
use nestgate_wire::{Class, LinkKind};
use nix::sched::{CloneFlags, setns, unshare};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;
use tempfile::TempDir;

pub(crate) const NESTGATE: &str = env!("CARGO_BIN_EXE_nestgate");
pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);
/// The addresses of the LAN device and of the server, in IPv4 and IPv6.
pub(crate) const DEVICE: [&str; 2] = ["10.1.0.2", "fd01::2"];
pub(crate) const SERVER: [&str; 2] = ["10.9.0.2", "fd09::2"];
/// The policy classifies TCP to this port as payments.
pub(crate) const PAYMENT_PORT: u16 = 8583;
/// The policy classifies UDP to this port as voice.
pub(crate) const VOICE_PORT: u16 = 5004;
const GATEWAY_NAMES: [&str; 4] = ["hub-0", "hub-1", "connector", "shop"];

pub(crate) struct Namespace(File);

impl Namespace {
    pub(crate) fn create() -> Self {
        let create = || {
            unshare(CloneFlags::CLONE_NEWNET).expect("these tests need root");
            File::open("/proc/thread-self/ns/net").unwrap()
        };
        let namespace = Self(thread::spawn(create).join().unwrap());
        namespace.run_script(
            "ip link set lo up; cd /proc/sys/net
            echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding
            echo 0 > ipv6/conf/default/accept_dad
            echo 0 > ipv4/conf/all/rp_filter; echo 0 > ipv4/conf/default/rp_filter",
        );
        namespace
    }

    /// Calls `function` on a thread in this namespace. Its sockets and children stay there.
    pub(crate) fn enter<T: Send>(&self, function: impl FnOnce() -> T + Send) -> T {
        let enter = || {
            setns(&self.0, CloneFlags::CLONE_NEWNET).unwrap();
            function()
        };
        thread::scope(|scope| scope.spawn(enter).join().unwrap())
    }

    pub(crate) fn run_program(&self, program: &str, arguments: &[&str]) -> Output {
        self.enter(|| Command::new(program).args(arguments).output().unwrap())
    }

    /// The output of `nft list`. It can be empty, because nft 1.0.6 aborts if a table is replaced meanwhile.
    pub(crate) fn list_rules(&self, object: &str) -> String {
        String::from_utf8(self.run_program("nft", &["list", object]).stdout).unwrap()
    }

    /// Returns the standard output of a shell script that must succeed.
    pub(crate) fn run_script(&self, script: &str) -> String {
        let output = self.run_program("sh", &["-ec", script]);
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Adds a veth pair: `name` in this namespace, and `peer_name` in `peer`.
    pub(crate) fn add_veth_pair(&self, name: &str, peer: &Self, peer_name: &str) {
        let path = format!("/proc/{}/fd/{}", std::process::id(), peer.0.as_raw_fd());
        self.run_script(&format!(
            "ip link add {name} type veth peer name {peer_name} netns {path}"
        ));
    }

    /// Adds a link whose host 1 is `router` and whose host 2 is this namespace.
    pub(crate) fn connect_to(&self, router: &Self, name: &str, subnet: u8) {
        self.add_veth_pair(name, router, name);
        for (namespace, host) in [(router, 1), (self, 2)] {
            namespace.run_script(&format!(
                "ip address add 10.{subnet}.0.{host}/24 dev {name}
                ip address add fd0{subnet}::{host}/64 dev {name}; ip link set {name} up"
            ));
        }
        self.run_script(&format!(
            "ip route add default via 10.{subnet}.0.1 metric {subnet}
            ip route add default via fd0{subnet}::1 metric {subnet}"
        ));
    }

    pub(crate) fn bind_udp(&self, ip: &str, port: u16) -> UdpSocket {
        let socket = self.enter(|| UdpSocket::bind(build_address(ip, port))).unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    }

    pub(crate) fn listen_tcp(&self, ip: &str) -> TcpListener {
        self.enter(|| TcpListener::bind(build_address(ip, 0))).unwrap()
    }

    #[track_caller]
    pub(crate) fn assert_connection_is_refused(&self, address: SocketAddr) {
        let result = self.enter(|| TcpStream::connect_timeout(&address, TIMEOUT));
        assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::ConnectionRefused);
    }

    pub(crate) fn connect_tcp(&self, address: SocketAddr) -> TcpStream {
        let stream = self.enter(|| TcpStream::connect_timeout(&address, TIMEOUT)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream
    }
}

/// Operations on the gateways of a test topology, by name.
pub(crate) trait GatewayProcesses {
    /// The directory of the deployment's files.
    fn get_directory(&self) -> &Path;

    fn get_process(&self, name: &str) -> &Child;

    fn get_process_mut(&mut self, name: &str) -> &mut Child;

    fn get_config_path(&self, name: &str) -> PathBuf {
        self.get_directory().join(name).join("config.toml")
    }

    fn get_pid(&self, name: &str) -> Pid {
        Pid::from_raw(self.get_process(name).id() as i32)
    }

    /// After `SIGSTOP`, it waits until every thread has stopped.
    fn send_signal(&self, name: &str, signal: Signal) {
        kill(self.get_pid(name), signal).unwrap();
        if signal == Signal::SIGSTOP {
            let status = waitpid(self.get_pid(name), Some(WaitPidFlag::WUNTRACED));
            assert!(matches!(status, Ok(WaitStatus::Stopped(..))), "{name}: {status:?}");
        }
    }

    fn wait_for_exit(&mut self, name: &str) -> ExitStatus {
        let process = self.get_process_mut(name);
        wait_until("the gateway exits", || process.try_wait().unwrap().is_some());
        process.wait().unwrap()
    }

    fn get_admin_socket(&self, name: &str) -> PathBuf {
        GatewayConfig::load(&self.get_config_path(name)).unwrap().get_admin_socket()
    }

    /// Returns the status of each worker.
    fn fetch_statuses(&self, name: &str) -> Vec<Status> {
        fetch_status(&self.get_admin_socket(name)).unwrap()
    }

    /// Reads the log of a gateway that has `flow_log = "flows.jsonl"`.
    fn read_events(&self, name: &str) -> Vec<LogEvent> {
        let text = fs::read_to_string(self.get_directory().join(name).join("flows.jsonl")).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        lines.map(|line| serde_json::from_str::<LogLine>(line).unwrap().event).collect()
    }
}

pub(crate) struct Cluster {
    pub(crate) lan: Namespace,
    pub(crate) shop: Namespace,
    pub(crate) hub: Namespace,
    pub(crate) connector: Namespace,
    pub(crate) server: Namespace,
    pub(crate) deployment: Deployment,
    /// Dropping the cluster kills them.
    pub(crate) processes: Processes,
    pub(crate) directory: TempDir,
}

impl Cluster {
    /// Starts all gateways, and waits until they carry traffic.
    pub(crate) fn start(configure: impl FnOnce(&mut Deployment)) -> Self {
        let mut cluster = Self::create(configure);
        cluster.start_all_gateways();
        cluster
    }

    pub(crate) fn start_all_gateways(&mut self) {
        GATEWAY_NAMES.into_iter().for_each(|name| self.start_gateway(name));
        self.wait_until_routed();
    }

    /// Builds the namespaces and writes the files. `hub-1` has only an IPv6 address.
    pub(crate) fn create(configure: impl FnOnce(&mut Deployment)) -> Self {
        let [lan, shop, hub, connector, server] = [(); 5].map(|()| Namespace::create());
        hub.run_script("ip address add 10.5.0.1 dev lo; ip address add fd05::1 dev lo");
        lan.connect_to(&shop, "lan", 1);
        shop.connect_to(&hub, "fiber", 2);
        shop.connect_to(&hub, "lte", 3);
        connector.connect_to(&hub, "backbone", 4);
        server.connect_to(&connector, "servers", 9);

        let directory = TempDir::new().unwrap();
        let mut deployment = Deployment::new(directory.path(), [7; 32]);
        deployment.add_hub("hub-0", "east", vec![build_address("10.5.0.1", 4500)], 1);
        deployment.add_hub("hub-1", "west", vec![build_address("fd05::1", 4500)], 2);
        let config = deployment.add_connector("connector");
        config.intercept = Some(InterceptConfig::default());
        config.workers = Some(2);
        config.gateway.flow_log = Some("flows.jsonl".into());
        let uplinks = [LinkKind::Fiber, LinkKind::Lte].map(|kind| UplinkConfig {
            interface: Some(kind.to_string()),
            ..UplinkConfig::new(kind.as_str(), kind)
        });
        let parse_prefixes = |texts: [&str; 2]| texts.map(|text| text.parse().unwrap()).to_vec();
        let prefixes = parse_prefixes(["10.1.0.0/24", "fd01::/64"]);
        let config = deployment.add_shop("shop", "standard", prefixes, uplinks.to_vec());
        config.intercept = Some(InterceptConfig::default());
        config.gateway.flow_log = Some("flows.jsonl".into());
        deployment.policy.services.push(Service {
            name: "servers".to_owned(),
            connectors: vec!["connector".to_owned()],
            prefixes: parse_prefixes(["10.9.0.0/24", "fd09::/64"]),
            ..Service::default()
        });
        let ports = vec![PortRange { first: VOICE_PORT, last: VOICE_PORT }];
        deployment.policy.rules.push(Rule { ports, ..Rule::new(Class::Voice) });
        deployment.policy.rules.push(Rule { dscp: vec![34], ..Rule::new(Class::Video) });
        configure(&mut deployment);
        deployment.write_files().unwrap();
        deployment.populate_store().unwrap();
        Self { lan, shop, hub, connector, server, deployment, processes: HashMap::new(), directory }
    }

    /// Starts a gateway, and waits until its admin socket answers.
    pub(crate) fn start_gateway(&mut self, name: &'static str) {
        let (namespace, role) = (self.get_namespace(name), name.split('-').next().unwrap());
        let mut command = Command::new(NESTGATE);
        command.args([role, "--config"]).arg(self.deployment.get_config_path(name));
        self.processes.insert(name, namespace.enter(|| command.spawn()).unwrap());
        wait_until("the gateway starts", || fetch_status(&self.get_admin_socket(name)).is_ok());
    }

    /// Waits until a ping passes in both families, which needs the policy and all rules.
    pub(crate) fn wait_until_routed(&self) {
        for server in SERVER {
            let send_ping =
                || self.lan.run_program("ping", &["-c1", "-W0.3", server]).status.success();
            wait_until("a ping passes", send_ping);
        }
        for namespace in [&self.shop, &self.connector] {
            let list_rules = || namespace.list_rules("chain inet nestgate classify");
            wait_until("the policy's rules exist", || list_rules().contains("dport"));
        }
    }

    pub(crate) fn get_namespace(&self, name: &str) -> &Namespace {
        match name {
            "shop" => &self.shop,
            "connector" => &self.connector,
            _ => &self.hub,
        }
    }

    pub(crate) fn get_shop_status(&self) -> Status {
        self.fetch_statuses("shop").remove(0)
    }

    /// Returns both ends of a new connection from the LAN device to the server.
    pub(crate) fn open_stream(&self) -> (TcpStream, TcpStream) {
        let listener = self.server.listen_tcp(SERVER[0]);
        (self.lan.connect_tcp(listener.local_addr().unwrap()), accept_stream(&listener))
    }
}

impl GatewayProcesses for Cluster {
    fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    fn get_process(&self, name: &str) -> &Child {
        &self.processes[name]
    }

    fn get_process_mut(&mut self, name: &str) -> &mut Child {
        self.processes.get_mut(name).unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        kill_processes(&mut self.processes);
    }
}

pub(crate) type Processes = HashMap<&'static str, Child>;

pub(crate) fn kill_processes(processes: &mut Processes) {
    for process in processes.values_mut() {
        process.kill().unwrap();
        process.wait().unwrap();
    }
}

pub(crate) fn build_address(ip: &str, port: u16) -> SocketAddr {
    SocketAddr::new(ip.parse().unwrap(), port)
}

#[track_caller]
pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
pub(crate) fn accept_stream(listener: &TcpListener) -> TcpStream {
    listener.set_nonblocking(true).unwrap();
    let mut accepted = None;
    wait_until("a connection arrives", || {
        accepted = listener.accept().ok();
        accepted.is_some()
    });
    let (stream, _) = accepted.unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

/// Sends `length` bytes and the end of stream one way, then the other, and compares them.
pub(crate) fn exchange_bytes(client: &TcpStream, server: &TcpStream, length: usize) {
    let expected = build_payload(length);
    for (mut sender, mut receiver) in [(client, server), (server, client)] {
        thread::scope(|scope| {
            scope.spawn(|| {
                sender.set_write_timeout(Some(TIMEOUT)).unwrap();
                sender.write_all(&expected).unwrap();
                sender.shutdown(Shutdown::Write).unwrap();
            });
            let mut received = Vec::new();
            receiver.read_to_end(&mut received).unwrap();
            assert!(received == expected, "{} of {length} bytes, or wrong ones", received.len());
        });
    }
}

/// Bytes that do not repeat with a short period.
pub(crate) fn build_payload(length: usize) -> Vec<u8> {
    (0..length as u32).map(|index| (index.wrapping_mul(0x9e37_79b1) >> 24) as u8).collect()
}
