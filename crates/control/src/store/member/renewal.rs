//! Installs renewed credentials in three steps, so that no two hosts are ever unable to connect.
//!
//! A step must be complete on every host before the next begins on any.

use std::fs::{self, Metadata};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use anyhow::{Context, ensure};

use super::{build_client_config, build_peer_config, build_reader_config};
use crate::config::{EtcdConfig, read_text_file};
use crate::durable_file::replace_file_with_mode;
use crate::store::etcd::Login;

/// A step of a renewal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RenewalStep {
    /// Accept the new authorities beside the old ones.
    Trust,
    /// Present the new certificates.
    Switch,
    /// Refuse the old authorities.
    Finish,
}

/// Performs `step` on the credentials in `destination`. `source` is the counterpart that
/// [`renew_etcd_credentials`](super::renew_etcd_credentials) wrote. Repeating a step is harmless.
pub fn install_etcd_credentials(
    source: &Path,
    destination: &Path,
    step: RenewalStep,
) -> anyhow::Result<()> {
    let [source_member, member] =
        [source, destination].map(|directory| super::EtcdMember::load(directory).ok());
    let get_identity = |member: &super::EtcdMember| (member.index, member.addresses[member.index]);
    ensure!(
        source_member.as_ref().map(get_identity) == member.as_ref().map(get_identity),
        "{} is not for the member or the client in {}",
        source.display(),
        destination.display()
    );
    let [new_client, client] = [source, destination].map(|it| build_client_config(it, [].iter()));
    let key_metadata = fs::metadata(&client.key_file)
        .with_context(|| format!("cannot read {}", client.key_file.display()))?;
    if let (Some(new), Some(installed)) = (Login::load(&new_client)?, Login::load(&client)?) {
        let (source, destination) = (source.display(), destination.display());
        ensure!(new.user == installed.user, "{source} is for {}, unlike {destination}", new.user);
    }
    let mut pairs = vec![(new_client, client.clone())];
    if let Some(member) = member {
        let peer = build_peer_config(destination);
        if member.find_peer_credentials().is_none() {
            copy_identity(&client, &peer, &key_metadata)?;
            write_file(&peer.ca_file, &read_text_file(&client.ca_file)?, &key_metadata)?;
        }
        pairs.push((build_peer_config(source), peer));
    }
    pairs.iter().try_for_each(|(new, installed)| perform_step(step, new, installed, &key_metadata))
}

fn perform_step(
    step: RenewalStep,
    new: &EtcdConfig,
    installed: &EtcdConfig,
    key_metadata: &Metadata,
) -> anyhow::Result<()> {
    let new_authority = read_text_file(&new.ca_file)?;
    let authorities = read_text_file(&installed.ca_file)?;
    let is_trusted = authorities.contains(new_authority.trim());
    match step {
        RenewalStep::Trust if is_trusted => Ok(()),
        RenewalStep::Trust => {
            let text = format!("{}\n{new_authority}", authorities.trim_end());
            write_file(&installed.ca_file, &text, key_metadata)
        }
        RenewalStep::Switch => {
            ensure!(is_trusted, "the step `trust` must come first, on every host");
            let [new_reader, reader] = [new, installed].map(build_reader_config);
            if new_reader.key_file.exists() {
                copy_identity(&new_reader, &reader, key_metadata)?;
            }
            copy_identity(new, installed, key_metadata)?;
            if !new.get_login_file().exists() {
                return Ok(());
            }
            let login = read_text_file(&new.get_login_file())?;
            write_file(&installed.get_login_file(), &login, key_metadata)
        }
        RenewalStep::Finish => {
            let is_switched =
                read_text_file(&new.key_file)? == read_text_file(&installed.key_file)?;
            ensure!(is_switched, "the step `switch` must come first, on every host");
            write_file(&installed.ca_file, &new_authority, key_metadata)
        }
    }
}

/// The key is last, because the step `finish` takes it as proof that both were copied.
fn copy_identity(
    from: &EtcdConfig,
    to: &EtcdConfig,
    key_metadata: &Metadata,
) -> anyhow::Result<()> {
    write_file(&to.certificate_file, &read_text_file(&from.certificate_file)?, key_metadata)?;
    write_file(&to.key_file, &read_text_file(&from.key_file)?, key_metadata)
}

/// The file gets the owner and the mode of the installed key, so that the service can read it.
fn write_file(path: &Path, text: &str, key_metadata: &Metadata) -> anyhow::Result<()> {
    replace_file_with_mode(path, key_metadata.mode() & 0o777, |file| {
        fchown(&*file, Some(key_metadata.uid()), Some(key_metadata.gid()))?;
        file.write_all(text.as_bytes())
    })
}
