//! Which enrolled shops have ever connected. Only the store knows, because a shop may have used
//! another hub, or an earlier run of this one.

use std::collections::HashSet;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Instant;

use nestgate_control::config::{GatewayConfig, StoreConfig};
use nestgate_control::store::Store;
use nestgate_policy::Roster;
use nestgate_wire::{PublicKey, Role};

use super::TIMEOUT;

#[derive(Clone)]
pub(crate) struct ConnectedShops(Arc<(Store, Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    /// The devices that have acknowledged a policy; `None` before the first successful read.
    keys: Option<HashSet<PublicKey>>,
    is_reading: bool,
    read_at: Option<Instant>,
}

impl ConnectedShops {
    /// Returns `None` except in a hub. It does not contact the store yet.
    pub(crate) fn open(
        store: Option<&StoreConfig>,
        gateway: &GatewayConfig,
    ) -> anyhow::Result<Option<Self>> {
        let Some(config) = store.filter(|_| gateway.role == Role::Hub) else { return Ok(None) };
        let store = Store::open_as_gateway(config, gateway)?;
        Ok(Some(Self(Arc::new((store, Mutex::default(), Condvar::new())))))
    }

    /// The names of the shops whose device has never acknowledged a policy. While the store does not
    /// answer, its last answer holds; without any, the list is empty.
    pub(super) fn list_never_connected(&self, roster: &Arc<Roster>) -> Vec<String> {
        let mut state = self.lock_state();
        let is_complete = (state.keys.as_ref())
            .is_some_and(|keys| roster.iter().all(|shop| keys.contains(&shop.key)));
        let is_recent = state.read_at.is_some_and(|at| at.elapsed() < TIMEOUT);
        if !is_complete && !is_recent && !state.is_reading {
            let (shared, roster) = (self.clone(), roster.clone());
            state.is_reading =
                thread::Builder::new().spawn(move || shared.read_store(&roster)).is_ok();
            // A scrape must not fail because the store is slow.
            let result = self.0.2.wait_timeout_while(state, TIMEOUT / 5, |it| it.is_reading);
            state = result.expect("no holder of this lock panics").0;
        }
        let is_absent = |key| state.keys.as_ref().is_some_and(|keys| !keys.contains(key));
        roster.iter().filter(|shop| is_absent(&shop.key)).map(|shop| shop.name.clone()).collect()
    }

    fn read_store(&self, roster: &Roster) {
        let result = self.0.0.read_acknowledgements(roster);
        let mut state = self.lock_state();
        match result {
            Ok(versions) => {
                let shops = roster.iter().filter(|shop| versions.contains_key(&shop.name));
                state.keys = Some(shops.map(|shop| shop.key).collect());
            }
            Err(error) => tracing::debug!("cannot read the shops' acknowledgements: {error:#}"),
        }
        (state.is_reading, state.read_at) = (false, Some(Instant::now()));
        self.0.2.notify_all();
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.1.lock().expect("no holder of this lock panics")
    }
}
