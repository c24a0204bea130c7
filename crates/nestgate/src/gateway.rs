//! `nestgate shop`, `hub`, `connector`, `upgrade`, `guard` and `cleanup`.

use std::path::PathBuf;
use std::process::ExitCode;

use nestgate_control::store::load_previous_policy;
use nestgate_node::{Connector, Hub, Shop};
use nestgate_runtime::config::{ConfigFile, ConnectorConfig, GatewayConfig, HubConfig, ShopConfig};
use nestgate_runtime::gateway::{Start, run_connector, run_hub, run_shop};
use nestgate_runtime::handover::TAKE_OVER_ARGUMENT;
use nestgate_runtime::intercept::{install_guard, remove_stale_rules};
use nestgate_runtime::rollback::{load_config_or_roll_back, upgrade_gateway};

use crate::output::print_line;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a shop gateway.
    Shop(EdgeArguments),
    /// Run a hub.
    Hub(GatewayArguments),
    /// Run a connector.
    Connector(EdgeArguments),
    /// Replace the process of a running shop or connector, and keep all its flows.
    ///
    /// The gateway starts its program file again, which reads the configuration again. The command
    /// succeeds when the new process carries traffic. If it loses a connection that the old one
    /// had, the previous program and configuration run again.
    Upgrade(GatewayArguments),
    /// Reject the tunnel traffic of a shop or a connector until it starts. Run it at boot.
    Guard {
        /// The gateway's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Remove the firewall and routing rules that a stopped shop or connector has left.
    ///
    /// Traffic for the tunnel then follows the host's ordinary routes, unencrypted.
    Cleanup,
}

#[derive(clap::Args)]
pub(crate) struct GatewayArguments {
    /// The gateway's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub(crate) struct EdgeArguments {
    #[command(flatten)]
    gateway: GatewayArguments,
    /// Take over the sockets and flows of the running gateway, which then exits.
    #[arg(long = TAKE_OVER_ARGUMENT)]
    take_over: bool,
}

impl EdgeArguments {
    /// Returns `None` if this process was the gateway, and its upgrade has succeeded.
    fn load_config<Config: ConfigFile>(&self) -> anyhow::Result<Option<(Config, Start)>> {
        let start = if self.take_over { Start::TakeOver } else { Start::Fresh };
        load_config_or_roll_back(&self.gateway.config, start)
    }
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Shop(arguments) => {
            let Some((config, start)) = arguments.load_config::<ShopConfig>()? else {
                return Ok(ExitCode::SUCCESS);
            };
            let fallback = config.build_fallback_policy()?;
            run_shop(&config, start, |now, settings| {
                let mut shop = Shop::new(now, settings);
                shop.set_previous_policy(load_previous_policy(&config.gateway));
                fallback.iter().for_each(|policy| shop.set_fallback_policy(now, policy.clone()));
                shop
            })
        }
        Command::Hub(arguments) => run_hub(&HubConfig::load(&arguments.config)?, Hub::new),
        Command::Connector(arguments) => {
            let Some((config, start)) = arguments.load_config::<ConnectorConfig>()? else {
                return Ok(ExitCode::SUCCESS);
            };
            run_connector(&config, start, Connector::new)
        }
        Command::Upgrade(arguments) => {
            let answer =
                upgrade_gateway(&GatewayConfig::load(&arguments.config)?.get_admin_socket())?;
            Ok(print_line(answer)?)
        }
        Command::Guard { config } => install_guard(&config),
        Command::Cleanup => remove_stale_rules(),
    }?;
    Ok(ExitCode::SUCCESS)
}
