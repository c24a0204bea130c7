//! Creates, starts and backs up the members of an etcd cluster that holds the store.
//!
//! A member's directory is self-contained: `member.toml`, its certificates, and `data/`, which is
//! the disk that can be lost.

mod certificate;
mod filter;
mod identity;
mod launch;
mod placeholder;
mod program;
mod recovery;
mod renewal;
mod saved_state;

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use nestgate_policy::parse_toml;
use serde::{Deserialize, Serialize};

use self::certificate::Authority;
pub use self::launch::MemberLaunch;
use self::program::{EtcdVersion, run_program};
pub use self::recovery::StartOptions;
pub use self::renewal::{RenewalStep, install_etcd_credentials};
use super::CLIENT_AUTHORITY_NAME;
use super::etcd::{EtcdBackend, Login, OPERATOR_USER};
use crate::config::{CONFIG_SCHEMA, EtcdConfig, create_directory, generate_seed, read_text_file};

/// etcd's default of 1.5 MiB holds an inventory of about 10,000 shops.
const MAX_REQUEST_BYTES: usize = 16 << 20;

/// etcd allocates two log files of 64 MB.
const LOG_BYTES: u64 = 128_000_000;

/// The directory of the credentials of hubs and connectors, and the subject of their certificate.
const GATEWAY_NAME: &str = "gateway";
/// The subject of the certificate of viewers and helpdesk operators. It ends with [`GATEWAY_NAME`], so
/// that a member of release 0.2.1 filters their requests too.
const READER_NAME: &str = "reader-gateway";
/// Precedes a member's number in the name of its directory, and in the subject of its certificate.
const MEMBER_NAME_PREFIX: &str = "member-";

/// A member drops its Raft log from memory after this many writes, except for the last 5,000
/// entries. The default of etcd 3.4 and 3.5 is 100,000.
const SNAPSHOT_COUNT: usize = 500;

/// Writes the directories `member-1`, `member-2`, ..., `client` (the operator's credentials) and
/// `gateway` into `directory`. Each member serves clients at its address, and peers on the next port.
///
/// Returns the members and the operator's configuration. Every secret derives from `seed`.
pub fn create_etcd_cluster(
    directory: &Path,
    addresses: &[SocketAddr],
    seed: [u8; 32],
) -> anyhow::Result<(Vec<EtcdMember>, EtcdConfig)> {
    let directory = std::path::absolute(directory)?;
    let members = write_directories(&directory, addresses, seed, None)?;
    Ok((members, build_client_config(&directory.join("client"), addresses.iter())))
}

/// Writes the same directories for the existing cluster of `operator`, under new authorities.
/// Passwords stay, because the members' data has them. They are of no use without a certificate, and
/// permit no write with that of a viewer or a helpdesk operator.
pub fn renew_etcd_credentials(directory: &Path, operator: &EtcdConfig) -> anyhow::Result<()> {
    ensure!(!operator.is_external(), "the credentials of an external etcd are not nestgate's");
    // The operator's endpoints can be in any order, and need not be the members' own addresses.
    let members = recovery::list_members(&EtcdBackend::new(operator)?)?;
    let find_address = |index| {
        let name = get_member_name(index);
        let member = members.iter().find(|member| member["name"] == *name);
        let url = member.and_then(|member| member["peerURLs"][0].as_str());
        let url = url.with_context(|| format!("{name} is not in the cluster; start it first"))?;
        let peer: SocketAddr = url.trim_start_matches("https://").parse()?;
        Ok(SocketAddr::new(peer.ip(), peer.port().saturating_sub(1)))
    };
    let member_count = members.len().max(operator.endpoints.len());
    let addresses = (0..member_count).map(find_address).collect::<anyhow::Result<Vec<_>>>()?;
    write_directories(directory, &addresses, generate_seed(), Login::load(operator)?)?;
    // Viewers and helpdesk operators keep their own logins.
    let administrator = build_client_config(&directory.join("client"), [].iter());
    copy_certificates(&build_reader_config(&administrator), &directory.join("reader")).map(drop)
}

/// Copies the certificates and the keys of `source`, but not its login, into `directory`.
pub(super) fn copy_certificates(
    source: &EtcdConfig,
    directory: &Path,
) -> anyhow::Result<EtcdConfig> {
    create_directory(directory)?;
    let copy = build_client_config(directory, [].iter());
    let [source_reader, copied_reader] = [source, &copy].map(build_reader_config);
    let mut files = vec![(&source.ca_file, &copy.ca_file)];
    let has_reader = source_reader != *source && source_reader.key_file.exists();
    for (from, to) in
        [(source, &copy)].into_iter().chain(has_reader.then_some((&source_reader, &copied_reader)))
    {
        files.extend([
            (&from.certificate_file, &to.certificate_file),
            (&from.key_file, &to.key_file),
        ]);
    }
    for (from, to) in files {
        fs::copy(from, to).with_context(|| format!("cannot copy {}", from.display()))?;
    }
    Ok(copy)
}

/// The credentials to give to hubs and connectors. An external cluster, or one without logins, has
/// only one set.
pub(crate) fn find_gateway_credentials(operator: &EtcdConfig) -> EtcdConfig {
    if !operator.get_login_file().exists() || operator.is_external() {
        return operator.clone();
    }
    let paths = build_client_config(&operator.key_file.with_file_name("../gateway"), [].iter());
    EtcdConfig { endpoints: operator.endpoints.clone(), ..paths }
}

fn write_directories(
    directory: &Path,
    addresses: &[SocketAddr],
    seed: [u8; 32],
    login: Option<Login>,
) -> anyhow::Result<Vec<EtcdMember>> {
    let client_authority = Authority::new(seed, CLIENT_AUTHORITY_NAME)?;
    // Raft's port accepts any write from any certificate of its authority.
    let peer_authority = Authority::new(seed, "nestgate store peer authority")?;
    let login = login.unwrap_or_else(|| Login {
        user: OPERATOR_USER.to_owned(),
        password: super::hash_to_hex(&seed),
    });
    let write_client = |name: &str, server_address, login: &Login| {
        let paths = build_client_config(&directory.join(name), [].iter());
        create_directory(&directory.join(name))?;
        client_authority.write_credentials(&paths, name, server_address)?;
        login.save(&paths.get_login_file())
    };
    write_client("client", None, &login)?;
    let administrator = build_client_config(&directory.join("client"), [].iter());
    client_authority.write_credentials(&build_reader_config(&administrator), READER_NAME, None)?;
    write_client(GATEWAY_NAME, None, &login.derive_gateway_login())?;
    let mut members = Vec::new();
    for (index, address) in addresses.iter().enumerate() {
        ensure!(address.port() < u16::MAX, "{address} leaves no port for etcd's peers");
        let name = get_member_name(index);
        let directory = directory.join(&name);
        write_client(&name, Some(address.ip()), &login)?;
        peer_authority.write_credentials(
            &build_peer_config(&directory),
            &name,
            Some(address.ip()),
        )?;
        let file =
            MemberFile { schema: CONFIG_SCHEMA, address: *address, members: addresses.to_vec() };
        fs::write(directory.join("member.toml"), toml::to_string(&file)?)?;
        members.push(EtcdMember::load(&directory)?);
    }
    Ok(members)
}

/// One member of an etcd cluster.
#[derive(Clone, Debug)]
pub struct EtcdMember {
    directory: PathBuf,
    index: usize,
    addresses: Vec<SocketAddr>,
}

impl EtcdMember {
    /// Reads a member's directory.
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join("member.toml");
        let text = read_text_file(&path)?;
        let path = path.display();
        let file: MemberFile = parse_toml(&text).with_context(|| path.to_string())?;
        ensure!(file.schema == CONFIG_SCHEMA, "{path}: `schema` must be {CONFIG_SCHEMA}");
        let index = file.members.iter().position(|address| *address == file.address);
        let index = index.with_context(|| format!("{path}: `address` is not in `members`"))?;
        Ok(Self { directory: std::path::absolute(directory)?, index, addresses: file.members })
    }

    /// The directory that [`load`](Self::load) reads.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// The directory that holds everything the member writes.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Saves a snapshot of this running member.
    pub fn save_backup(&self, snapshot: &Path) -> anyhow::Result<()> {
        let client = build_client_config(&self.directory, [self.addresses[self.index]].iter());
        let mut command = Command::new("etcdctl");
        // etcdctl refuses a flag whose variable is set too.
        for name in ["ENDPOINTS", "CACERT", "CERT", "KEY", "USER"] {
            command.env_remove(format!("ETCDCTL_{name}"));
        }
        if let Some(Login { user, password }) = Login::load(&client)? {
            // Other users can read a process's arguments, but not its environment.
            command.env("ETCDCTL_USER", format!("{user}:{password}"));
        }
        command.args(["snapshot", "save"]).arg(snapshot).arg("--endpoints").args(client.endpoints);
        command.arg("--cacert").arg(client.ca_file).arg("--cert").arg(client.certificate_file);
        run_program(command.arg("--key").arg(client.key_file)).map(drop)
    }

    /// Fills this member's empty data directory from a snapshot. Every member must restore the same
    /// snapshot. The result is a cluster with another identifier, which clients detect.
    pub fn restore_backup(&self, snapshot: &Path) -> anyhow::Result<()> {
        let data_directory = self.get_data_directory();
        let is_empty = !self.get_etcd_directory().exists();
        ensure!(is_empty, "{} is not empty; move it away first", data_directory.display());
        let bytes =
            fs::read(snapshot).with_context(|| format!("cannot read {}", snapshot.display()))?;
        // The identifier derives from the token, and no snapshot can contain its own hash.
        let token = super::hash_to_hex(&bytes);
        let mut command = Command::new(EtcdVersion::read_installed()?.get_restore_program());
        command.args(["snapshot", "restore"]).arg(snapshot);
        self.add_identity_arguments(&mut command, &self.format_initial_cluster());
        run_program(command.args(["--initial-cluster-token", &token]))?;
        self.record_identity()
    }

    fn build_command(&self, version: EtcdVersion, state: &str, initial_cluster: &str) -> Command {
        let client_url = format!("https://{}", self.addresses[self.index]);
        let peer = self.get_peer_credentials();
        let mut command = Command::new("etcd");
        self.add_identity_arguments(&mut command, initial_cluster);
        command
            .args(["--initial-cluster-state", state, "--listen-peer-urls", &self.get_peer_url()])
            .args(["--advertise-client-urls", &client_url])
            // Compaction by revision runs only every five minutes, and imports are large.
            .args(["--auto-compaction-mode=periodic", "--auto-compaction-retention=15s"])
            // The check would keep a member out while any other is down. A member removes only
            // stopped ones, and adds a voter only while a majority runs: neither can cost the quorum.
            .arg("--strict-reconfig-check=false")
            // A host with several addresses may not connect from the one in its certificate.
            .arg(version.get_peer_address_flag())
            // Passwords are random, so a slow hash would only delay each command.
            .arg("--bcrypt-cost=4")
            .arg(format!("--snapshot-count={SNAPSHOT_COUNT}"))
            .args(["--pre-vote", "--logger=zap", "--log-level=warn"])
            .arg(format!("--max-request-bytes={MAX_REQUEST_BYTES}"))
            .arg(format!("--listen-client-urls=unix://{}", filter::SOCKET_NAME))
            .current_dir(self.get_socket_directory());
        command.args(["--peer-client-cert-auth", "--peer-trusted-ca-file"]).arg(peer.ca_file);
        command.arg("--peer-cert-file").arg(peer.certificate_file);
        command.arg("--peer-key-file").arg(peer.key_file);
        command
    }

    /// The first release wrote none, and used the clients' authority for peers too.
    fn find_peer_credentials(&self) -> Option<EtcdConfig> {
        Some(build_peer_config(&self.directory)).filter(|paths| paths.ca_file.exists())
    }

    fn get_peer_credentials(&self) -> EtcdConfig {
        (self.find_peer_credentials())
            .unwrap_or_else(|| build_client_config(&self.directory, [].iter()))
    }

    fn add_identity_arguments(&self, command: &mut Command, initial_cluster: &str) {
        command.args([
            "--name",
            &get_member_name(self.index),
            "--initial-cluster",
            initial_cluster,
        ]);
        command.args(["--initial-advertise-peer-urls", &self.get_peer_url()]);
        command.arg("--data-dir").arg(self.get_etcd_directory());
    }

    fn format_initial_cluster(&self) -> String {
        self.format_members(|_| true)
    }

    /// Lists `NAME=PEER_URL` for the members whose peer URL satisfies `is_included`.
    fn format_members(&self, is_included: impl Fn(&str) -> bool) -> String {
        let urls = self.addresses.iter().map(|address| format_peer_url(*address)).enumerate();
        let entries: Vec<_> = urls
            .filter(|(_, url)| is_included(url))
            .map(|(index, url)| format!("{}={url}", get_member_name(index)))
            .collect();
        entries.join(",")
    }

    fn get_peer_url(&self) -> String {
        format_peer_url(self.addresses[self.index])
    }

    /// Fails if this user cannot read the data, as after a restore by another user.
    fn has_data(&self) -> anyhow::Result<bool> {
        let path = self.get_etcd_directory().join("member/wal");
        path.try_exists().with_context(|| format!("cannot read {}", path.display()))
    }

    fn connect_to_peers(&self) -> anyhow::Result<EtcdBackend> {
        let addresses = self.list_peer_addresses();
        // A sole member answers for itself.
        let addresses = if addresses.is_empty() { &self.addresses } else { &addresses };
        EtcdBackend::new(&build_client_config(&self.directory, addresses.iter()))
    }

    fn list_peer_addresses(&self) -> Vec<SocketAddr> {
        let mut addresses = self.addresses.clone();
        addresses.remove(self.index);
        addresses
    }

    fn get_etcd_directory(&self) -> PathBuf {
        self.get_data_directory().join("etcd")
    }
}

/// The content of `member.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberFile {
    schema: u32,
    address: SocketAddr,
    members: Vec<SocketAddr>,
}

pub(super) fn build_client_config<'a>(
    directory: &Path,
    addresses: impl Iterator<Item = &'a SocketAddr>,
) -> EtcdConfig {
    EtcdConfig {
        endpoints: addresses.map(|address| format!("https://{address}")).collect(),
        ca_file: directory.join("etcd-ca.pem"),
        certificate_file: directory.join("etcd.pem"),
        key_file: directory.join("etcd.key"),
    }
}

/// The certificate for viewers and helpdesk operators, which `administrator` keeps beside its own. The
/// credentials of release 0.2.1 lack it until their renewal.
pub(super) fn build_reader_config(administrator: &EtcdConfig) -> EtcdConfig {
    EtcdConfig {
        certificate_file: administrator.key_file.with_file_name("reader.pem"),
        key_file: administrator.key_file.with_file_name("reader.key"),
        ..administrator.clone()
    }
}

fn build_peer_config(directory: &Path) -> EtcdConfig {
    EtcdConfig {
        endpoints: Vec::new(),
        ca_file: directory.join("peer-ca.pem"),
        certificate_file: directory.join("peer.pem"),
        key_file: directory.join("peer.key"),
    }
}

fn delete_directory(path: &Path) -> anyhow::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_context(|| format!("cannot delete {}", path.display())),
    }
}

fn get_free_bytes(directory: &Path) -> anyhow::Result<u64> {
    let statistics = nix::sys::statvfs::statvfs(directory)?;
    Ok(statistics.blocks_available() * statistics.fragment_size())
}

fn get_member_name(index: usize) -> String {
    format!("{MEMBER_NAME_PREFIX}{}", index + 1)
}

fn format_peer_url(address: SocketAddr) -> String {
    format!("https://{}", get_peer_address(address))
}

fn get_peer_address(client_address: SocketAddr) -> SocketAddr {
    SocketAddr::new(client_address.ip(), client_address.port().saturating_add(1))
}
