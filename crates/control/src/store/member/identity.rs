//! Tells a member's original data from a file copy, by the metadata that no copy can preserve.
//!
//! | the copy | what reveals it |
//! | --- | --- |
//! | replaces every file | the inode number in `data/identity` |
//! | overwrites every file, as `cp -a` does | a symbolic link, which it must create anew |
//! | skips unchanged files, as `rsync -a` does | a log file whose modification time was set back |
//!
//! The file `marker` names the link's inode. Only a change of attributes or a copy of every file touches it.

use std::fs::{self, DirBuilder, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Context;

use super::EtcdMember;
use crate::config::create_directory;
use crate::store::disk::get_file_identity;
use crate::store::replace_file;

/// Above the difference between two timestamps that one system call sets.
const TIMESTAMP_TOLERANCE: Duration = Duration::from_millis(20);
/// Above the time in which a recursive `chown` or `chmod` gets from one file to another.
const RECURSION_DURATION: Duration = Duration::from_secs(2);
const MARKER_NAME: &str = "marker";

impl EtcdMember {
    /// Marks the data as the original.
    pub(super) fn record_identity(&self) -> anyhow::Result<()> {
        create_directory(&self.get_data_directory())?;
        let link = self.get_link_path();
        let create_link = || {
            DirBuilder::new().recursive(true).mode(0o700).create(self.get_member_directory())?;
            match symlink("../../identity", &link) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                result => result,
            }?;
            fs::symlink_metadata(&link).map(|metadata| get_file_identity(&metadata))
        };
        let link_identity =
            create_link().with_context(|| format!("cannot create {}", link.display()))?;
        let marker = self.get_member_directory().join(MARKER_NAME);
        if !fs::read(&marker).is_ok_and(|bytes| bytes == link_identity) {
            replace_file(&marker, |file| file.write_all(&link_identity))?;
        }
        replace_file(&self.get_identity_path(), |file| {
            file.write_all(&get_file_identity(&file.metadata()?))
        })
    }

    /// Whether no file was copied into the data since [`record_identity`](Self::record_identity).
    pub(super) fn is_data_original(&self) -> bool {
        let check_files = || {
            let path = self.get_identity_path();
            let identity = fs::metadata(&path)?;
            let link = fs::symlink_metadata(self.get_link_path());
            let is_link_new = fs::read(self.get_member_directory().join(MARKER_NAME))
                .is_ok_and(|bytes| !link.is_ok_and(|link| bytes == get_file_identity(&link)));
            io::Result::Ok(
                fs::read(&path)? == get_file_identity(&identity)
                    && !is_link_new
                    && !has_copied_log_file(&self.get_member_directory(), identity.modified()?)?,
            )
        };
        check_files().unwrap_or(false)
    }

    fn get_identity_path(&self) -> PathBuf {
        self.get_data_directory().join("identity")
    }

    fn get_link_path(&self) -> PathBuf {
        self.get_member_directory().join("identity")
    }

    /// etcd's directory for its database and its log.
    fn get_member_directory(&self) -> PathBuf {
        self.get_etcd_directory().join("member")
    }
}

/// Each write by etcd sets a file's modification time and its change time alike.
fn has_copied_log_file(member_directory: &Path, since: SystemTime) -> io::Result<bool> {
    let log_directory = member_directory.join("wal");
    let last_rename = fs::metadata(&log_directory)?.modified()?;
    let references = [member_directory.join(MARKER_NAME), member_directory.to_owned()];
    let recursions = references.map(|path| fs::metadata(path).map(|it| get_change_time(&it)));
    for entry in fs::read_dir(log_directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        let changed_at = get_change_time(&metadata);
        let last_write = since.max(metadata.modified()?) + TIMESTAMP_TOLERANCE;
        if entry.path().extension().is_none_or(|it| it != "wal") || changed_at <= last_write {
            continue;
        }
        let is_replaced = metadata.created().is_ok_and(|it| it > last_write);
        let is_renamed = changed_at <= last_rename + TIMESTAMP_TOLERANCE;
        let is_in_recursion = recursions.iter().flatten().any(|time| {
            changed_at.duration_since(*time).unwrap_or_else(|it| it.duration())
                <= RECURSION_DURATION
        });
        if is_replaced || !(is_renamed || is_in_recursion) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn get_change_time(metadata: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// After a clock step back, a start writes an identity file that seems older than the link.
    #[test]
    fn identity_file_with_an_earlier_creation_time_than_the_link_is_original() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().to_owned();
        let member = EtcdMember { directory: path, index: 0, addresses: Vec::new() };
        let earlier_identity = directory.path().join("identity");
        member.record_identity().unwrap();
        fs::rename(member.get_identity_path(), &earlier_identity).unwrap();
        fs::remove_file(member.get_link_path()).unwrap();
        std::thread::sleep(5 * TIMESTAMP_TOLERANCE);
        member.record_identity().unwrap();
        fs::rename(earlier_identity, member.get_identity_path()).unwrap();
        fs::create_dir(member.get_member_directory().join("wal")).unwrap();
        assert!(member.is_data_original());
    }

    #[test]
    fn copies_are_recognized_and_changes_of_attributes_are_not() {
        let cases = [
            ("true", true),
            ("chmod -R g+r data", true),
            ("find data/etcd -type f -exec chmod g+r {} +", true),
            ("cp -al data links", true),
            ("chown -R $(id -u) data/etcd", true),
            ("cd data/etcd/member/wal; echo 3 > 0.tmp; sleep 0.1; mv 0.tmp 1.wal", true),
            ("mv data moved; mv moved data", true),
            ("rm -r data; cp -a backup data", false),
            ("cp -a backup/. data", false),
            ("cp -r backup/. data", false),
            ("rm -r data/etcd; cp -a backup/etcd data", false),
            ("rsync -a --delete backup/ data", false),
            ("rsync -a --delete backup/ data; chmod -R g+r data", false),
            ("rsync -a --inplace backup/ data", false),
        ];
        let run_script = |member: &EtcdMember, script: &str| {
            let mut command = Command::new("sh");
            command.args(["-ec", script]).current_dir(&member.directory);
            assert!(command.status().unwrap().success(), "{script}");
        };
        let members = cases.map(|_| {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().to_owned();
            let member = EtcdMember { directory: path, index: 0, addresses: Vec::new() };
            member.record_identity().unwrap();
            let log = "data/etcd/member/wal";
            let script = format!(
                "mkdir {log}; echo 1 > {log}/0.wal; cp -a data backup; echo 2 >> {log}/0.wal"
            );
            run_script(&member, &script);
            (directory, member)
        });
        std::thread::sleep(RECURSION_DURATION + 5 * TIMESTAMP_TOLERANCE);
        for ((script, expected), (_, member)) in cases.iter().zip(&members) {
            run_script(member, script);
            assert_eq!(member.is_data_original(), *expected, "{script}");
            member.record_identity().unwrap();
            assert!(member.is_data_original(), "{script}, and a start with --trust-disk");
        }
    }
}
