//! Asks several gateways for their state at once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, ensure};
use nestgate_control::config::OperatorConfig;
use nestgate_control::store::{Acknowledgements, InventoryShop, Store};
use nestgate_policy::{
    ConnectorEntry, DEFAULT_METRICS_PORT, HubAddress, HubEntry, Roster, Service, ShopRecord,
    is_same_name, normalize_name,
};
use nestgate_runtime::admin::{
    ShopListing, Snapshot, fetch_listings, fetch_remote_snapshot, fetch_snapshot, read_token,
};

pub(crate) enum Target {
    Local(PathBuf),
    Remote(HubAddress),
}

#[derive(Default)]
pub(crate) struct Sampler {
    pub(crate) targets: Vec<Target>,
    pub(crate) token: Option<String>,
    pub(crate) fleet: Arc<Fleet>,
}

/// What the store says. It is empty unless the targets are the whole fleet.
#[derive(Default)]
pub(crate) struct Fleet {
    pub(crate) hubs: Vec<HubEntry>,
    pub(crate) connectors: Vec<ConnectorEntry>,
    pub(crate) services: Vec<Service>,
    /// The enrolled shops, by name. Without the store, a hub can supply them.
    pub(crate) listings: BTreeMap<String, ShopListing>,
    /// The enrolled shops.
    pub(crate) roster: Roster,
    /// All shops, also those that are revoked or wait for a new device.
    pub(crate) inventory: Vec<InventoryShop>,
    /// A shop without an entry has never received a policy.
    pub(crate) acknowledgements: Acknowledgements,
}

impl Fleet {
    /// A shop's history outlasts its device.
    pub(crate) fn find_inventory_shop(&self, name: &str) -> anyhow::Result<&InventoryShop> {
        let shop = self.inventory.iter().find(|shop| is_same_name(&shop.name, name));
        shop.with_context(|| {
            format!("no enrolled shop is named {name:?}, and no revoked or pending one")
        })
    }

    pub(crate) fn find_shop(&self, name: &str) -> anyhow::Result<&ShopRecord> {
        let shop = self.roster.iter().find(|shop| is_same_name(&shop.name, name));
        shop.with_context(|| format!("no enrolled shop is named {name:?}"))
    }
}

/// The answers of all targets at one time.
pub(crate) struct Sample {
    pub(crate) time: Instant,
    pub(crate) snapshots: Vec<Snapshot>,
    pub(crate) errors: Vec<anyhow::Error>,
    pub(crate) fleet: Arc<Fleet>,
}

#[derive(Default, clap::Args)]
pub(crate) struct GroupFilter {
    /// Select only the shops in this group. Repeatable.
    #[arg(id = "group", long = "group", value_name = "NAME")]
    pub(crate) names: Vec<String>,
}

impl GroupFilter {
    /// The shops in the named groups, or all if none is named. A group without shops is an error.
    pub(crate) fn select_shops<'a>(
        &self,
        roster: &'a Roster,
    ) -> anyhow::Result<Vec<&'a ShopRecord>> {
        let groups: Vec<_> = roster.iter().map(|shop| normalize_name(&shop.group)).collect();
        let selected: Vec<_> = self.names.iter().map(|name| normalize_name(name)).collect();
        for (name, normalized) in self.names.iter().zip(&selected) {
            ensure!(
                groups.contains(normalized),
                "no enrolled shop is in the group {name:?}; the groups are {:?}",
                BTreeSet::from_iter(&groups)
            );
        }
        let shops = roster.iter().zip(&groups);
        let shops = shops.filter(|(_, group)| selected.is_empty() || selected.contains(group));
        Ok(shops.map(|(shop, _)| shop).collect())
    }
}

impl Sampler {
    /// Targets every hub of the current policy, at `port` if that is given.
    pub(crate) fn for_fleet(operator: &OperatorConfig, port: Option<u16>) -> anyhow::Result<Self> {
        let store = Store::open_as_operator(operator)?;
        let signed =
            store.read_policy().context("cannot list the hubs; name them with --remote")?;
        let policy = signed.verify(&operator.policy_key)?;
        let targets = policy.hubs().iter().filter_map(|hub| {
            let port = port.or(hub.metrics_port).unwrap_or(DEFAULT_METRICS_PORT);
            Some(Target::Remote(hub.get_connector_addresses().first()?.with_port(port)))
        });
        let inventory = store.read_inventory()?;
        let roster = inventory.build_roster()?;
        Ok(Self {
            targets: targets.collect(),
            token: operator.metrics_token_file.as_deref().map(read_token).transpose()?,
            fleet: Arc::new(Fleet {
                hubs: policy.hubs().to_vec(),
                connectors: policy.connectors().to_vec(),
                services: policy.services().to_vec(),
                listings: ShopListing::list_enrolled(&inventory),
                acknowledgements: store.read_acknowledgements(&roster)?,
                roster,
                inventory: inventory.shops,
            }),
        })
    }

    /// Takes the shops and their labels from the first remote target that has any.
    pub(crate) fn fetch_listings(&mut self) -> anyhow::Result<()> {
        let mut answers = self.query_hubs(|address, token| fetch_listings(address, token));
        answers.sort_by_key(|answer| !answer.as_ref().is_ok_and(|it| !it.shops.is_empty()));
        let answer =
            answers.into_iter().next().context("--by and --label need --fleet or --remote")??;
        let mut acknowledgements = Acknowledgements::from_iter(
            answer.shops.keys().map(|name| (name.clone(), Default::default())),
        );
        answer.never_connected.iter().for_each(|name| _ = acknowledgements.remove(name));
        self.fleet =
            Arc::new(Fleet { listings: answer.shops, acknowledgements, ..Fleet::default() });
        Ok(())
    }

    pub(crate) fn take_sample(&self) -> Sample {
        let mut sample = Sample {
            time: Instant::now(),
            snapshots: Vec::new(),
            errors: Vec::new(),
            fleet: Arc::clone(&self.fleet),
        };
        let results = query_concurrently(&self.targets, |target| match target {
            Target::Local(socket_path) => fetch_snapshot(socket_path),
            Target::Remote(address) => fetch_remote_snapshot(address, self.token.as_deref()),
        });
        for result in results {
            match result {
                Ok(snapshot) => sample.snapshots.push(snapshot),
                Err(error) => sample.errors.push(error),
            }
        }
        sample
    }

    /// Calls `query` with the address and the token of each remote target.
    pub(crate) fn query_hubs<T: Send>(
        &self,
        query: impl Fn(&HubAddress, Option<&str>) -> T + Sync,
    ) -> Vec<T> {
        let results = query_concurrently(&self.targets, |target| match target {
            Target::Local(_) => None,
            Target::Remote(address) => Some(query(address, self.token.as_deref())),
        });
        results.into_iter().flatten().collect()
    }
}

fn query_concurrently<T: Send>(targets: &[Target], query: impl Fn(&Target) -> T + Sync) -> Vec<T> {
    thread::scope(|scope| {
        let threads: Vec<_> = targets.iter().map(|target| scope.spawn(|| query(target))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a query does not panic")).collect()
    })
}
