//! Creates, starts and backs up the members of an etcd cluster that holds the store.
//!
//! A member's directory is self-contained: `member.toml`, its certificates, and `data/`, which is
//! the disk that can be lost.

mod certificate;
mod recovery;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use nestgate_policy::parse_toml;
use serde::{Deserialize, Serialize};

use self::certificate::Authority;
use crate::config::{CONFIG_SCHEMA, EtcdConfig, read_text_file};

/// etcd's default of 1.5 MiB holds an inventory of about 10,000 shops.
const MAX_REQUEST_BYTES: usize = 16 << 20;

/// Writes the certificates and the directories `member-1`, `member-2`, ... and `client` into
/// `directory`. Each member serves clients at its address, and peers on the next port.
///
/// Returns the members and the clients' configuration. Every key derives from `seed`.
pub fn create_etcd_cluster(
    directory: &Path,
    addresses: &[SocketAddr],
    seed: [u8; 32],
) -> anyhow::Result<(Vec<EtcdMember>, EtcdConfig)> {
    let directory = std::path::absolute(directory)?;
    let authority = Authority::new(seed)?;
    let mut members = Vec::new();
    for (index, address) in addresses.iter().enumerate() {
        ensure!(address.port() < u16::MAX, "{address} leaves no port for etcd's peers");
        let directory = directory.join(get_member_name(index));
        authority.write_credentials(&directory, &get_member_name(index), Some(address.ip()))?;
        let file =
            MemberFile { schema: CONFIG_SCHEMA, address: *address, members: addresses.to_vec() };
        fs::write(directory.join("member.toml"), toml::to_string(&file)?)?;
        members.push(EtcdMember::load(&directory)?);
    }
    authority.write_credentials(&directory.join("client"), "nestgate", None)?;
    Ok((members, build_client_config(&directory.join("client"), addresses.iter())))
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
        command.args(["snapshot", "save"]).arg(snapshot).arg("--endpoints").args(client.endpoints);
        command.arg("--cacert").arg(client.ca_file).arg("--cert").arg(client.certificate_file);
        run_etcdctl(command.arg("--key").arg(client.key_file))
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
        let mut command = Command::new("etcdctl");
        command.args(["snapshot", "restore"]).arg(snapshot);
        self.add_identity_arguments(&mut command, &self.format_initial_cluster());
        run_etcdctl(command.args(["--initial-cluster-token", &token]))?;
        self.record_identity()
    }

    fn build_command(&self, state: &str, initial_cluster: &str) -> Command {
        let client_url = format!("https://{}", self.addresses[self.index]);
        let credentials = build_client_config(&self.directory, [].iter());
        let mut command = Command::new("etcd");
        self.add_identity_arguments(&mut command, initial_cluster);
        command
            .args(["--initial-cluster-state", state, "--listen-peer-urls", &self.get_peer_url()])
            .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
            // Compaction by revision runs only every five minutes, and imports are large.
            .args(["--auto-compaction-mode=periodic", "--auto-compaction-retention=15s"])
            // The check would keep a member out while any other is down. A member removes only
            // itself, while it is stopped, and adds only a learner: neither can cost the quorum.
            .arg("--strict-reconfig-check=false")
            // A host with several addresses may not connect from the one in its certificate.
            .arg("--experimental-peer-skip-client-san-verification")
            .args(["--pre-vote", "--logger=zap", "--log-level=warn"])
            .arg(format!("--max-request-bytes={MAX_REQUEST_BYTES}"));
        for prefix in ["--", "--peer-"] {
            command.arg(format!("{prefix}client-cert-auth"));
            command.arg(format!("{prefix}trusted-ca-file")).arg(&credentials.ca_file);
            command.arg(format!("{prefix}cert-file")).arg(&credentials.certificate_file);
            command.arg(format!("{prefix}key-file")).arg(&credentials.key_file);
        }
        command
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

fn build_client_config<'a>(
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

fn get_member_name(index: usize) -> String {
    format!("member-{}", index + 1)
}

fn format_peer_url(address: SocketAddr) -> String {
    format!("https://{}", SocketAddr::new(address.ip(), address.port().saturating_add(1)))
}

fn run_etcdctl(command: &mut Command) -> anyhow::Result<()> {
    let output = command.output().context("cannot run etcdctl; install the etcd-client package")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "etcdctl failed: {}", message.trim());
    Ok(())
}
