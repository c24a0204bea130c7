//! The example files in the Debian package are valid.

use std::path::Path;

use nestgate_runtime::config::{ConfigFile, ConnectorConfig, HubConfig, ShopConfig};

#[test]
fn example_configs_load() -> anyhow::Result<()> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/examples");
    assert_eq!(ShopConfig::load(&directory.join("shop.toml"))?.uplinks.len(), 3);
    assert_eq!(HubConfig::load(&directory.join("hub.toml"))?.workers, 4);
    assert!(ConnectorConfig::load(&directory.join("connector.toml"))?.intercept.is_some());
    Ok(())
}
