//! The options that describe a shop's own network, shared by `init` and `enroll`.

use ipnet::IpNet;
use nestgate_control::config::{ForwardConfig, InterceptConfig, ShopConfig, UplinkConfig};
use nestgate_wire::{LinkKind, Transport};

#[derive(clap::Args)]
pub(super) struct ShopArguments {
    /// A shop's uplink: fiber, lte or satellite, and its interface or source address. Options
    /// follow after commas: `metered` or `unmetered`, and `budget-mb=NUMBER`. Repeatable.
    #[arg(long, value_name = "KIND[=INTERFACE][,OPTION]", default_value = "fiber")]
    #[arg(value_parser = parse_uplink)]
    uplink: Vec<UplinkArgument>,
    /// A LAN interface whose traffic to services is intercepted (needs root). Repeatable.
    #[arg(long, value_name = "INTERFACE")]
    pub(super) lan: Vec<String>,
    /// A static port forward, such as tcp/127.0.0.1:8081=10.0.0.5:80. Repeatable.
    #[arg(long, value_name = "TRANSPORT/LISTEN=DESTINATION", value_parser = parse_forward)]
    pub(super) forward: Vec<ForwardConfig>,
}

#[derive(Clone)]
struct UplinkArgument {
    config: UplinkConfig,
    has_metering: bool,
}

impl ShopArguments {
    /// Names each LTE or satellite uplink whose metering the arguments leave open.
    pub(super) fn warn_about_metering(&self) {
        for UplinkArgument { config, has_metering } in &self.uplink {
            if !has_metering && config.kind != LinkKind::Fiber {
                eprintln!(
                    "warning: {} carries bulk at all times, unless the policy meters it; choose with `,metered` or `,unmetered` after its --uplink",
                    config.name
                );
            }
        }
    }

    /// Sets the uplinks, the interception and the forwards of `config`.
    pub(super) fn configure_shop(&self, config: &mut ShopConfig, tunnel_prefixes: &[IpNet]) {
        config.uplinks = self.uplink.iter().map(|uplink| uplink.config.clone()).collect();
        config.forwards = self.forward.clone();
        config.intercept = (!self.lan.is_empty()).then(|| InterceptConfig {
            interfaces: self.lan.clone(),
            prefixes: tunnel_prefixes.to_vec(),
            ..InterceptConfig::default()
        });
    }
}

pub(super) fn parse_forward(text: &str) -> anyhow::Result<ForwardConfig> {
    let parts = text.split_once('/').and_then(|(name, rest)| {
        let mut transports = Transport::ALL.into_iter();
        Some((transports.find(|it| it.as_str().eq_ignore_ascii_case(name))?, rest.split_once('=')?))
    });
    let Some((transport, (listen, destination))) = parts else {
        anyhow::bail!("expected tcp/LISTEN=DESTINATION or udp/LISTEN=DESTINATION")
    };
    Ok(ForwardConfig { transport, listen: listen.parse()?, destination: destination.parse()? })
}

fn parse_uplink(text: &str) -> Result<UplinkArgument, String> {
    let mut parts = text.split(',').map(str::trim);
    let link = parts.next().unwrap_or_default();
    let (name, binding) = link.split_once('=').map_or((link, None), |(a, b)| (a, Some(b)));
    let kind = LinkKind::ALL.into_iter().find(|kind| kind.as_str().eq_ignore_ascii_case(name));
    let kind = kind.ok_or("the kind must be fiber, lte or satellite")?;
    let mut config = UplinkConfig::new(binding.unwrap_or(kind.as_str()), kind);
    config.bind_address = binding.and_then(|binding| binding.parse().ok());
    config.interface = binding.filter(|_| config.bind_address.is_none()).map(str::to_owned);
    let mut metered = None;
    for option in parts.map(str::to_ascii_lowercase) {
        match (option.as_str(), option.strip_prefix("budget-mb=").map(str::parse)) {
            ("metered" | "unmetered", _) if metered.is_none() => {
                metered = Some(option == "metered")
            }
            (_, Some(Ok(budget))) if config.monthly_budget_mb.is_none() => {
                config.monthly_budget_mb = Some(budget)
            }
            _ => {
                return Err(format!(
                    "expected one of `metered` and `unmetered`, and at most one `budget-mb=NUMBER`, not {option:?}"
                ));
            }
        }
    }
    config.metered = metered.unwrap_or(false);
    Ok(UplinkArgument { config, has_metering: metered.is_some() })
}
