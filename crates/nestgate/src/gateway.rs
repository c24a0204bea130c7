//! `nestgate shop`, `hub`, `connector`, `guard` and `cleanup`.

use std::path::PathBuf;
use std::process::ExitCode;

use nestgate_node::{Connector, Hub, Shop};
use nestgate_runtime::config::{ConfigFile, ConnectorConfig, HubConfig, ShopConfig};
use nestgate_runtime::gateway::{run_connector, run_hub, run_shop};
use nestgate_runtime::intercept::{install_guard, remove_leftover_rules};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a shop gateway.
    Shop(GatewayArguments),
    /// Run a hub.
    Hub(GatewayArguments),
    /// Run a connector.
    Connector(GatewayArguments),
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

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Shop(arguments) => {
            let config = ShopConfig::load(&arguments.config)?;
            let fallback = config.build_fallback_policy()?;
            run_shop(&config, |now, settings| {
                let mut shop = Shop::new(now, settings);
                fallback.iter().for_each(|policy| shop.set_fallback_policy(now, policy.clone()));
                shop
            })
        }
        Command::Hub(arguments) => run_hub(&HubConfig::load(&arguments.config)?, Hub::new),
        Command::Connector(arguments) => {
            run_connector(&ConnectorConfig::load(&arguments.config)?, Connector::new)
        }
        Command::Guard { config } => install_guard(&config),
        Command::Cleanup => remove_leftover_rules(),
    }?;
    Ok(ExitCode::SUCCESS)
}
