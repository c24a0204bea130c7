//! Identifiers and small enumerations that every layer shares.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The most uplinks that one shop can have. A path index takes two bits on the wire.
pub const MAX_PATHS: usize = 4;

/// A gateway's short identifier, derived from its public key and unique in a deployment.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct GatewayId(pub u32);

impl fmt::Display for GatewayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// The hub that a shop has chosen. A higher counter fences every lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// Increases with each choice during one run of the shop.
    pub counter: u32,
    /// The active hub.
    pub hub: GatewayId,
    /// Whether the previous hub still relayed the packets in flight.
    pub graceful: bool,
}

/// The number of a policy document. Committed versions start at 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PolicyVersion(pub u64);

impl fmt::Display for PolicyVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Defines a fieldless enumeration with lowercase names and an `ALL` array in declaration order.
macro_rules! named_enum {
    ($(#[$doc:meta])* $name:ident[$count:literal] {
        $($(#[$variant_doc:meta])* $variant:ident = $text:literal,)*
    }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub enum $name {
            $($(#[$variant_doc])* #[serde(rename = $text)] $variant,)*
        }

        impl $name {
            /// Every variant; `variant as usize` is its index.
            pub const ALL: [Self; $count] = [$(Self::$variant),*];

            /// The name used in files, logs and metrics.
            pub const fn as_str(self) -> &'static str {
                match self {
                    $(Self::$variant => $text,)*
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.pad(self.as_str())
            }
        }
    };
}
pub(crate) use named_enum;

named_enum! {
    /// A traffic class. Under overload, the last is shed first.
    Class[4] {
        /// Card payments.
        Payment = "payment",
        /// Calls.
        Voice = "voice",
        /// Cameras.
        Video = "video",
        /// Stock sync and everything else.
        Bulk = "bulk",
    }
}

named_enum! {
    /// The technology of an uplink. Policies name kinds; the measurement code ignores them.
    LinkKind[3] {
        /// A wired link.
        Fiber = "fiber",
        /// A cellular link.
        Lte = "lte",
        /// A satellite link.
        Satellite = "satellite",
    }
}

named_enum! {
    /// The role of a gateway process.
    Role[3] {
        /// Serves a shop's LAN.
        Shop = "shop",
        /// Relays between shops and connectors.
        Hub = "hub",
        /// Serves data-centre applications.
        Connector = "connector",
    }
}
