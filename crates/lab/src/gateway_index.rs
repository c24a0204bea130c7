//! Identifies a gateway of a scenario.

use nestgate_wire::Role;
use serde::{Deserialize, Serialize};

/// Identifies a gateway across restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatewayIndex {
    /// Its role.
    pub role: Role,
    /// Its index among the gateways of that role.
    pub index: usize,
}

impl std::fmt::Display for GatewayIndex {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} {}", self.role, self.index)
    }
}
