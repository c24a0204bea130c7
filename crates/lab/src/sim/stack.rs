//! The gateway implementations that the simulator can run.

use nestgate_node::{ConnectorSettings, Edge, Gateway, HubSettings, ShopSettings};
use nestgate_uncoupled::EdgeGateway;
use nestgate_wire::Timestamp;

/// The constructors of one implementation of the three roles.
#[derive(Clone, Copy, Debug)]
pub struct Stack {
    /// The value of `--stack`.
    pub name: &'static str,
    /// Starts a shop.
    pub create_shop: fn(Timestamp, ShopSettings) -> Box<dyn Edge + Send>,
    /// Starts a hub.
    pub create_hub: fn(Timestamp, HubSettings) -> Box<dyn Gateway + Send>,
    /// Starts a connector.
    pub create_connector: fn(Timestamp, ConnectorSettings) -> Box<dyn Edge + Send>,
}

const STACKS: &[Stack] = &[
    Stack {
        name: "coupled",
        create_shop: |now, settings| Box::new(nestgate_node::Shop::new(now, settings)),
        create_hub: |now, settings| Box::new(nestgate_node::Hub::new(now, settings)),
        create_connector: |now, settings| Box::new(nestgate_node::Connector::new(now, settings)),
    },
    Stack {
        name: "uncoupled",
        create_shop: |now, settings| Box::new(EdgeGateway::new_shop(now, settings)),
        create_hub: |now, settings| Box::new(nestgate_uncoupled::Hub::new(now, settings)),
        create_connector: |now, settings| Box::new(EdgeGateway::new_connector(now, settings)),
    },
];

impl Stack {
    /// Returns the stack with this name.
    pub fn find(name: &str) -> anyhow::Result<Self> {
        STACKS.iter().find(|stack| stack.name == name).copied().ok_or_else(|| {
            let names: Vec<_> = STACKS.iter().map(|stack| stack.name).collect();
            anyhow::anyhow!("the simulator has no stack {name:?}; it has {names:?}")
        })
    }
}
