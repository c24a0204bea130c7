//! Removes the kernel objects that a successor of release 0.2.1 would never update.

use super::access::ACCESS_TABLE;
use super::gateway_access::GATEWAY_CHAINS;
use super::transaction::run_transaction;
use crate::netlink::nftables::NftablesSocket;

/// Increases when a release adds a table, a chain, a routing rule or a kind of route. Release 0.2.1
/// has 2.
pub(crate) const RULE_FORMAT: u32 = 3;

/// Call it once a successor with `rule_format` has taken over the rules.
pub(crate) fn remove_unknown_rules(rule_format: u32) -> anyhow::Result<()> {
    if rule_format >= RULE_FORMAT {
        return Ok(());
    }
    super::limits::remove_tables()?;
    let present = NftablesSocket::open()?.list_chains(ACCESS_TABLE)?;
    let chains = GATEWAY_CHAINS.into_iter().filter(|chain| present.contains(*chain));
    let build_deletion = |chain| {
        format!("flush chain {ACCESS_TABLE} {chain}\ndelete chain {ACCESS_TABLE} {chain}\n")
    };
    let transaction = String::from_iter(chains.map(build_deletion));
    if transaction.is_empty() { Ok(()) } else { run_transaction(&transaction) }
}
