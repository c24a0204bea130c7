//! The options that describe a shop's own network, shared by `init` and `enroll`.

use ipnet::IpNet;
use nestgate_control::config::{ForwardConfig, InterceptConfig, ShopConfig, UplinkConfig};
use nestgate_wire::{LinkKind, Transport};

#[derive(clap::Args)]
pub(super) struct ShopArguments {
    /// A shop's uplink: fiber, lte or satellite, and its interface or source address. Repeatable.
    #[arg(long, value_name = "KIND[=INTERFACE]", default_value = "fiber")]
    #[arg(value_parser = parse_uplink)]
    uplink: Vec<UplinkConfig>,
    /// A LAN interface whose traffic to services is intercepted (needs root). Repeatable.
    #[arg(long, value_name = "INTERFACE")]
    pub(super) lan: Vec<String>,
    /// A static port forward, such as tcp/127.0.0.1:8081=10.0.0.5:80. Repeatable.
    #[arg(long, value_name = "TRANSPORT/LISTEN=DESTINATION", value_parser = parse_forward)]
    pub(super) forward: Vec<ForwardConfig>,
}

impl ShopArguments {
    /// Sets the uplinks, the interception and the forwards of `config`.
    pub(super) fn configure_shop(&self, config: &mut ShopConfig, service_prefixes: &[IpNet]) {
        config.uplinks = self.uplink.clone();
        config.forwards = self.forward.clone();
        config.intercept = (!self.lan.is_empty()).then(|| InterceptConfig {
            interfaces: self.lan.clone(),
            prefixes: service_prefixes.to_vec(),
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

fn parse_uplink(text: &str) -> Result<UplinkConfig, &'static str> {
    let (name, binding) = text.split_once('=').map_or((text, None), |(a, b)| (a, Some(b)));
    let kind = LinkKind::ALL.into_iter().find(|kind| kind.as_str().eq_ignore_ascii_case(name));
    let kind = kind.ok_or("the kind must be fiber, lte or satellite")?;
    let mut uplink = UplinkConfig::new(binding.unwrap_or(kind.as_str()), kind);
    uplink.bind_address = binding.and_then(|binding| binding.parse().ok());
    uplink.interface = binding.filter(|_| uplink.bind_address.is_none()).map(str::to_owned);
    Ok(uplink)
}
