//! `nestgate store`.

use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use nestgate_runtime::store::EtcdMember;

use super::print_line;

/// Covers an election, etcd's five seconds of required connectivity and a snapshot transfer.
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run an etcd member from a directory that `nestgate init --etcd` wrote.
    Run {
        member: PathBuf,
        /// Allow a start with no data. Pass it only at the cluster's first start.
        #[arg(long)]
        new_cluster: bool,
    },
    /// Make a stopped member whose disk is lost or old a learner, and delete its data.
    Rejoin { member: PathBuf },
    /// Wait until a running learner has caught up, and let it vote.
    Promote { member: PathBuf },
    /// Save a snapshot of a running member.
    Backup { member: PathBuf, snapshot: PathBuf },
    /// Rebuild a member from a snapshot, after the loss of a majority. Repeat it for every member.
    Restore { member: PathBuf, snapshot: PathBuf },
}

pub(super) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { member, new_cluster } => {
            let error = EtcdMember::load(&member)?.build_command(new_cluster)?.exec();
            Err(error).context("cannot run etcd; install the etcd-server package")
        }
        Command::Rejoin { member } => {
            EtcdMember::load(&member)?.prepare_rejoin(MEMBERSHIP_TIMEOUT)?;
            print_line("added as a learner; start the member, then run `nestgate store promote`")
        }
        Command::Promote { member } => {
            EtcdMember::load(&member)?.promote(MEMBERSHIP_TIMEOUT)?;
            print_line("the member has caught up, and votes")
        }
        Command::Backup { member, snapshot } => {
            EtcdMember::load(&member)?.save_backup(&snapshot)?;
            print_line(format_args!("saved {}", snapshot.display()))
        }
        Command::Restore { member, snapshot } => {
            EtcdMember::load(&member)?.restore_backup(&snapshot)?;
            print_line("restored; start every member, then `nestgate policy push --after-restore`")
        }
    }
}
