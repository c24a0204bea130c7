//! `nestgate lab uncoupled`: the gateways of the lab's control stack, which authenticate no peer.

use std::path::PathBuf;

use nestgate_runtime::config::{ConfigFile, ConnectorConfig, HubConfig, ShopConfig};
use nestgate_runtime::gateway::{Start, run_connector, run_hub, run_shop};
use nestgate_uncoupled::{EdgeGateway, Hub};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    role: Role,
    /// The gateway's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Shop,
    Hub,
    Connector,
}

pub(super) fn run_gateway(Arguments { role, config }: Arguments) -> anyhow::Result<()> {
    match role {
        Role::Shop => run_shop(&ShopConfig::load(&config)?, Start::Fresh, EdgeGateway::new_shop),
        Role::Hub => run_hub(&HubConfig::load(&config)?, Hub::new),
        Role::Connector => run_connector(
            &ConnectorConfig::load(&config)?,
            Start::Fresh,
            EdgeGateway::new_connector,
        ),
    }
}
