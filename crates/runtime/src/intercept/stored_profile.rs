//! What a shop keeps on its disk of its inventory entry, for its rules before it reaches a hub.

use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use nestgate_control::store::replace_file;
use nestgate_node::ShopAddresses;
use serde::{Deserialize, Serialize};
use tracing::warn;

/// In the state directory.
const FILE_NAME: &str = "shop-addresses.json";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredProfile {
    #[serde(flatten)]
    pub(super) addresses: ShopAddresses,
    #[serde(default)]
    pub(super) group: Option<String>,
}

impl StoredProfile {
    /// Returns no addresses if the file is absent or damaged. The first hub that answers replaces them.
    pub(super) fn load(state_directory: &Path) -> Self {
        let bytes = std::fs::read(state_directory.join(FILE_NAME)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    /// Writes on a thread of its own, because the disk can block.
    pub(super) fn save(&self, state_directory: &Path) {
        static CALL_COUNT: AtomicU64 = AtomicU64::new(0);
        static WRITE_LOCK: Mutex<()> = Mutex::new(());
        let call_count = CALL_COUNT.fetch_add(1, Ordering::SeqCst) + 1;
        let path = state_directory.join(FILE_NAME);
        let bytes = serde_json::to_vec(self).expect("prefixes have a JSON form");
        let _ = std::thread::Builder::new().name("shop-addresses".to_owned()).spawn(move || {
            let _lock = WRITE_LOCK.lock();
            let is_latest = CALL_COUNT.load(Ordering::SeqCst) == call_count;
            if is_latest && let Err(error) = replace_file(&path, |file| file.write_all(&bytes)) {
                warn!("cannot save the shop's addresses: {error:#}");
            }
        });
    }
}
