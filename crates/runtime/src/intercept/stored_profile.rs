//! What a shop keeps on its disk of its inventory entry, for its rules before it reaches a hub.

use std::path::Path;

use nestgate_node::ShopAddresses;
use serde::{Deserialize, Serialize};

use super::state_file::StateFile;

/// In the state directory.
const FILE_NAME: &str = "shop-addresses.json";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredProfile {
    #[serde(flatten)]
    pub(super) addresses: ShopAddresses,
    #[serde(default)]
    pub(super) group: Option<String>,
}

pub(super) fn open_profile_file(state_directory: &Path) -> StateFile {
    StateFile::new(state_directory.join(FILE_NAME))
}
