//! Protocol versions, and their negotiation.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The protocol versions that a gateway speaks. Added fields and message types need no new version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The lowest version.
    pub min: u8,
    /// The highest version.
    pub max: u8,
}

impl VersionRange {
    /// The versions of this release, in both layers.
    pub const SUPPORTED: Self = Self { min: 3, max: 3 };

    /// The highest version in both ranges.
    pub fn negotiate_version(self, other: Self) -> Option<u8> {
        Some(self.max.min(other.max)).filter(|&version| version >= self.min.max(other.min))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} to {}", self.min, self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_select_the_highest_common_version() {
        let local = VersionRange { min: 2, max: 4 };
        for (min, max, expected) in [(1, 3, Some(3)), (4, 9, Some(4)), (5, 9, None), (1, 1, None)] {
            let remote = VersionRange { min, max };
            assert_eq!(local.negotiate_version(remote), expected);
            assert_eq!(remote.negotiate_version(local), expected);
        }
    }
}
