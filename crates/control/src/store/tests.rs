//! Interleavings of two writers that a real store produces only by chance.

use std::sync::Arc;

use nestgate_policy::SigningKey;
use nestgate_wire::SecretKey;
use tempfile::TempDir;

use super::backend::{Entry, Watch, WatchScope};
use super::directory::DirectoryBackend;
use super::*;

type Write = Box<dyn Fn(&dyn Backend) -> anyhow::Result<bool> + Send>;

/// Passes each write to `apply_write`, which can delay or repeat it as a network can.
struct InterceptedBackend<F> {
    inner: DirectoryBackend,
    apply_write: F,
}

impl<F> Backend for InterceptedBackend<F>
where
    F: Fn(&dyn Backend, Write) -> anyhow::Result<bool> + Send + Sync,
{
    fn read(&self, key: &str) -> anyhow::Result<Option<Entry>> {
        self.inner.read(key)
    }

    fn read_revision(&self, key: &str) -> anyhow::Result<Option<u64>> {
        self.inner.read_revision(key)
    }

    fn read_prefix(&self, prefix: &str) -> anyhow::Result<Vec<Entry>> {
        self.inner.read_prefix(prefix)
    }

    fn list_names(&self, prefix: &str) -> anyhow::Result<Vec<String>> {
        self.inner.list_names(prefix)
    }

    fn delete(&self, key: &str) -> anyhow::Result<()> {
        self.inner.delete(key)
    }

    fn write(&self, key: &str, value: &[u8]) -> anyhow::Result<()> {
        let (key, value) = (key.to_owned(), value.to_vec());
        let write: Write = Box::new(move |inner| inner.write(&key, &value).map(|()| true));
        (self.apply_write)(&self.inner, write).map(drop)
    }

    fn compare_and_swap(
        &self,
        key: &str,
        expected: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool> {
        let (key, value) = (key.to_owned(), value.to_vec());
        let write: Write = Box::new(move |inner| inner.compare_and_swap(&key, expected, &value));
        (self.apply_write)(&self.inner, write)
    }

    fn delete_range(&self, prefix: &str, end: &str) -> anyhow::Result<()> {
        self.inner.delete_range(prefix, end)
    }

    fn start_watch(&self, scope: WatchScope) -> anyhow::Result<Watch> {
        self.inner.start_watch(scope)
    }
}

fn create_policy_key() -> SigningKey {
    SigningKey::from_seed([1; 32])
}

fn open_store(directory: &TempDir, client_name: &str) -> Store {
    let config = StoreConfig::Directory(directory.path().to_owned());
    let policy_key = create_policy_key().derive_verifying_key();
    Store::open(&config, policy_key, directory.path().join(client_name)).unwrap()
}

fn open_intercepted_store(
    directory: &TempDir,
    apply_write: impl Fn(&dyn Backend, Write) -> anyhow::Result<bool> + Send + Sync + 'static,
) -> Store {
    let inner = DirectoryBackend::new(directory.path());
    let backend = Box::new(InterceptedBackend { inner, apply_write });
    Store { backend, ..open_store(directory, "hub") }
}

#[test]
fn delayed_write_does_not_lower_an_acknowledged_version() {
    let directory = TempDir::new().unwrap();
    let delayed_writes = Arc::new(Mutex::new(Vec::new()));
    let queue = Arc::clone(&delayed_writes);
    let store = open_intercepted_store(&directory, move |inner, write| {
        write(inner).inspect(|_| queue.lock().unwrap().push(write))
    });
    let tables = [1, 2].map(|it| Acknowledgements::from([("shop".to_owned(), PolicyVersion(it))]));
    for table in &tables {
        store.record_acknowledgements("hub", table).unwrap();
    }
    // A paused etcd member resumes, and executes the attempt that had timed out.
    delayed_writes.lock().unwrap()[0](&DirectoryBackend::new(directory.path())).unwrap();
    assert_eq!(store.read_acknowledgements().unwrap(), tables[1]);
}

#[test]
fn claim_is_refused_if_its_token_is_revoked_before_the_write() {
    let directory = TempDir::new().unwrap();
    let token_key = SigningKey::from_seed([2; 32]);
    let public_key = token_key.derive_verifying_key().to_bytes();
    let operator = open_store(&directory, "operator");
    let commit_shop = move |identity, token| {
        let (name, group) = ("shop".to_owned(), "default".to_owned());
        let shop = InventoryShop { name, group, prefixes: Vec::new(), identity, token };
        operator.update_inventory(&create_policy_key(), |inventory| {
            inventory.shops = vec![shop.clone()];
            Ok(())
        })
    };
    let token = EnrollmentToken { public_key, expires_at: u64::MAX, is_used: false };
    commit_shop(Identity::Pending, Some(token)).unwrap();
    let hub = open_intercepted_store(&directory, move |inner, write| {
        commit_shop(Identity::Revoked, None)?;
        write(inner)
    });
    let claim = Claim::new(&token_key, SecretKey::from_seed([3; 32]).derive_public_key());
    let error = hub.record_claim(&mut None, &claim, &[]).unwrap_err();
    assert_eq!(error.downcast_ref(), Some(&TokenRefusal::Unknown));
}
