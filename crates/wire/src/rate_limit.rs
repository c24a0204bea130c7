//! The rate limits that an overloaded data centre gives to each session.

use std::num::NonZero;

use serde::{Deserialize, Serialize};

use crate::Class;

/// What one session may send over all its paths together, in bytes per second. `None` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RateLimits {
    /// The limit of video. It applies only when limiting bulk is not enough.
    pub video: Option<NonZero<u32>>,
    /// The limit of bulk.
    pub bulk: Option<NonZero<u32>>,
}

impl RateLimits {
    /// Returns the limit of `class`. Payments and voice have none.
    pub fn get_rate(self, class: Class) -> Option<f64> {
        let limit = match class {
            Class::Payment | Class::Voice => None,
            Class::Video => self.video,
            Class::Bulk => self.bulk,
        };
        limit.map(|rate| rate.get().into())
    }
}
