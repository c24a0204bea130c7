//! `nestgate store`.

use std::path::{Path, PathBuf};
use std::process;

use nestgate_control::config::StoreConfig;
use nestgate_control::store::{
    EtcdMember, RenewalStep, StartOptions, install_etcd_credentials, renew_etcd_credentials,
};

use super::{Operator, OperatorArguments};
use crate::output::print_line;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run an etcd member from a directory that `nestgate init --etcd` wrote.
    ///
    /// If the other members have a quorum, they commit without it first, so that old data does no
    /// harm. If not, it starts with its data, or waits for them if that is absent or a copy.
    Run {
        member: PathBuf,
        /// Allow a start with no data. Pass it only at the cluster's first start.
        #[arg(long)]
        new_cluster: bool,
        /// Accept a copy of the data as current, such as after a move to another disk.
        #[arg(long)]
        trust_disk: bool,
    },
    /// Serve the client port of the member that runs as the parent process.
    #[command(hide = true)]
    Filter { member: PathBuf },
    /// Save a snapshot of a running member.
    Backup { member: PathBuf, snapshot: PathBuf },
    /// Rebuild a member from a snapshot, after the loss of a majority. Repeat it for every member.
    Restore { member: PathBuf, snapshot: PathBuf },
    /// Write new certificates for every member and client, which shut out the holders of the old ones.
    RenewCredentials {
        /// The directory to create.
        directory: PathBuf,
        #[command(flatten)]
        operator: OperatorArguments,
    },
    /// Perform one step of a renewal on this host. Complete it on every host before the next step.
    InstallCredentials {
        step: Step,
        /// The directory from `renew-credentials`: member-N, gateway, client or reader.
        source: PathBuf,
        /// The directory of the member, of the gateway's configuration, or of the operator's files.
        destination: PathBuf,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Step {
    /// Accept the new certificates beside the old ones.
    Trust,
    /// Present the new certificates.
    Switch,
    /// Refuse the old certificates.
    Finish,
}

pub(super) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { member: directory, new_cluster, trust_disk } => {
            let member = EtcdMember::load(&directory)?;
            let options = StartOptions { is_new_cluster: new_cluster, is_disk_trusted: trust_disk };
            let launch = member.prepare_start(options)?;
            let mut filter = process::Command::new(std::env::current_exe()?);
            filter.args(["store", "filter"]).arg(&directory);
            launch.execute_etcd(filter)
        }
        Command::Filter { member } => EtcdMember::load(&member)?.run_filter(),
        Command::Backup { member, snapshot } => {
            EtcdMember::load(&member)?.save_backup(&snapshot)?;
            print_line(format_args!("saved {}", snapshot.display()))
        }
        Command::RenewCredentials { directory, operator } => {
            renew_credentials(&Operator::open(&operator)?, &directory)
        }
        Command::InstallCredentials { step, source, destination } => {
            let step = match step {
                Step::Trust => RenewalStep::Trust,
                Step::Switch => RenewalStep::Switch,
                Step::Finish => RenewalStep::Finish,
            };
            install_etcd_credentials(&source, &destination, step)?;
            print_line(match EtcdMember::load(&destination) {
                Ok(_) => "installed; restart this member, and wait for `the member votes`",
                Err(_) => "installed",
            })
        }
        Command::Restore { member, snapshot } => {
            EtcdMember::load(&member)?.restore_backup(&snapshot)?;
            print_line("restored; start every member, then `nestgate policy push --after-restore`")
        }
    }
}

/// Writes new credentials into `directory`, and prints the steps that install them.
pub(super) fn renew_credentials(operator: &Operator, directory: &Path) -> anyhow::Result<()> {
    let StoreConfig::Etcd(etcd) = &operator.config.store else {
        anyhow::bail!("the store is a directory, which has no credentials");
    };
    renew_etcd_credentials(directory, etcd)?;
    // A renewal after a theft must also work if the thief has damaged the inventory.
    if let Err(error) =
        operator.read_signing_key().and_then(|key| operator.store.record_renewal(&key))
    {
        eprintln!("warning: the audit trail lacks this renewal: {error:#}");
    }
    print_line(format_args!(
        "Wrote {}. The old credentials work until you have run, for each STEP of trust, switch and finish,\n  \
         nestgate store install-credentials STEP SOURCE DESTINATION\nwith\n  \
         member-N on each member, which you then restart\n  \
         gateway on each hub and connector\n  \
         client and gateway on each administrator's etcd/client and etcd/gateway\n  \
         reader on each other operator's etcd/client",
        directory.display()
    ))
}
