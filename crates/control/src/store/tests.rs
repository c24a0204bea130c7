//! Interleavings of two writers that a real store produces only by chance.

mod roles;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use nestgate_policy::{KeyChain, SigningKey};
use nestgate_wire::{PolicyVersion, PublicKey, SecretKey};
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;

use super::backend::{Entry, Precondition, Watch, WatchScope};
use super::chain::{Ancestry, CommitRecord, SignedCommit};
use super::claim::Claims;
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

    fn read_from(&self, prefix: &str, start: &str) -> anyhow::Result<Vec<Entry>> {
        self.inner.read_from(prefix, start)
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

    fn commit_value(
        &self,
        key: &str,
        value: &[u8],
        preconditions: &[Precondition],
    ) -> anyhow::Result<bool> {
        let (key, value, preconditions) = (key.to_owned(), value.to_vec(), preconditions.to_vec());
        let write: Write = Box::new(move |inner| inner.commit_value(&key, &value, &preconditions));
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
    assert_eq!(
        store.read_acknowledgements(&Inventory::default().build_roster().unwrap()).unwrap(),
        tables[1]
    );
}

/// Commits an inventory of `shop_count` enrolled shops with unused tokens, and returns the tokens' keys.
fn commit_shops(operator: &Store, shop_count: u8) -> Vec<SigningKey> {
    let token_keys: Vec<_> = (0..shop_count).map(|it| SigningKey::from_seed([it; 32])).collect();
    let build_shop = |(index, token_key): (u8, &SigningKey)| InventoryShop {
        labels: Labels::default(),
        name: format!("shop-{index}"),
        group: "default".to_owned(),
        prefixes: Vec::new(),
        identity: Identity::Enrolled(create_device_key(index)),
        token: Some(EnrollmentToken {
            public_key: token_key.derive_verifying_key().to_bytes(),
            expires_at: u64::MAX,
            is_used: false,
        }),
    };
    change_inventory(operator, |it| it.shops = (0..).zip(&token_keys).map(build_shop).collect());
    token_keys
}

fn create_device_key(seed: u8) -> PublicKey {
    SecretKey::from_seed([seed; 32]).derive_public_key()
}

fn change_inventory(operator: &Store, modify: impl Fn(&mut Inventory)) {
    let modify = |inventory: &mut Inventory| {
        modify(inventory);
        Ok(())
    };
    operator.update_inventory(&create_policy_key(), modify).unwrap();
}

/// Returns a function that returns the inventory to its present state, with the file's identity.
fn take_snapshot(directory: &TempDir) -> impl FnOnce() {
    let [path, snapshot] = [INVENTORY_KEY, "snapshot"].map(|name| directory.path().join(name));
    fs::hard_link(&path, &snapshot).unwrap();
    move || fs::rename(snapshot, path).unwrap()
}

fn list_identities(client: &Store) -> Vec<Identity> {
    client.read_inventory().unwrap().shops.iter().map(|shop| shop.identity).collect()
}

#[test]
fn commit_that_removes_tokens_keeps_an_enrollment_made_after_its_read() {
    for shop_count in [1, 100] {
        let directory = TempDir::new().unwrap();
        let token_keys = commit_shops(&open_store(&directory, "operator"), shop_count);
        let claim = Mutex::new(Some(Claim::new(&token_keys[0], create_device_key(200))));
        let hub = open_store(&directory, "other-hub");
        let write_count = AtomicUsize::new(0);
        // The audit record precedes the commit, and so does the new base of many shops.
        let commit_index = 1 + usize::from(shop_count > 1);
        let operator = open_intercepted_store(&directory, move |inner, write| {
            if write_count.fetch_add(1, Ordering::Relaxed) == commit_index {
                hub.record_claim(&mut None, &claim.lock().unwrap().take().unwrap(), &[])?;
            }
            write(inner)
        });
        change_inventory(&operator, |it| it.shops.iter_mut().for_each(|shop| shop.token = None));
        let inventory = open_store(&directory, "new-hub").read_inventory().unwrap();
        assert_eq!(inventory.shops[0].get_key(), Some(create_device_key(200)));
        assert!(inventory.revoked_keys.contains(&create_device_key(0)));
    }
}

#[test]
fn second_operator_starts_from_the_inventory_that_a_hub_has_kept() {
    let directory = TempDir::new().unwrap();
    let [first, second, hub] = ["first", "second", "hub"].map(|it| open_store(&directory, it));
    commit_shops(&first, 2);
    second.read_inventory().unwrap();
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.revoke_shop(0));
    let expected = hub.read_inventory().unwrap().shops.swap_remove(0);
    roll_back();
    hub.read_inventory().unwrap();
    change_inventory(&second, |inventory| inventory.revoke_shop(1));
    let inventory = open_store(&directory, "new-hub").read_inventory().unwrap();
    assert_eq!(inventory.shops[0], expected);
    assert_eq!(inventory.revoked_keys.len(), 2);
}

#[test]
fn revocation_outlasts_a_newer_inventory_from_a_rolled_back_store() {
    let directory = TempDir::new().unwrap();
    let [first, second, hub] = ["first", "second", "hub"].map(|it| open_store(&directory, it));
    commit_shops(&first, 2);
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.revoke_shop(0));
    hub.read_inventory().unwrap();
    roll_back();
    change_inventory(&second, |inventory| inventory.revoke_shop(1));

    let expected = [Identity::Revoked; 2];
    assert_eq!(list_identities(&hub), expected);
    assert_eq!(list_identities(&open_store(&directory, "new-hub")), expected);
    hub.save_newest_inventory().unwrap();
    hub.delete_inventory_proof().unwrap();
    assert_eq!(list_identities(&open_store(&directory, "hub")), expected);
    // The first operator's next commit signs both revocations.
    change_inventory(&first, |_| ());
    assert_eq!(list_identities(&open_store(&directory, "another-hub")), expected);
}

fn add_shop(inventory: &mut Inventory, name: &str, prefix: &str, key_seed: u8) {
    let (name, group) = (name.to_owned(), "default".to_owned());
    let identity = Identity::Enrolled(create_device_key(key_seed));
    let prefixes = vec![prefix.parse().unwrap()];
    inventory.shops.push(InventoryShop {
        name,
        group,
        prefixes,
        identity,
        token: None,
        labels: Labels::default(),
    });
}

#[test]
fn later_change_of_each_shop_outlasts_a_newer_inventory_from_a_rolled_back_store() {
    let directory = TempDir::new().unwrap();
    let [first, second, hub] = ["first", "second", "hub"].map(|it| open_store(&directory, it));
    commit_shops(&first, 2);
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| {
        inventory.shops[0].token = None;
        inventory.shops[1].group = "first".to_owned();
        add_shop(inventory, "kept", "10.1.0.0/24", 10);
        add_shop(inventory, "overlapping", "10.2.0.0/24", 11);
    });
    hub.read_inventory().unwrap();
    roll_back();
    std::thread::sleep(Duration::from_millis(20));
    change_inventory(&second, |inventory| {
        inventory.shops.iter_mut().for_each(|shop| shop.group = "second".to_owned());
        add_shop(inventory, "later", "10.2.0.0/16", 12);
    });

    let describe_shops = |client: &Store| {
        let shops = client.read_inventory().unwrap().shops.into_iter();
        shops
            .map(|it| format!("{} {} {}", it.name, it.group, it.token.is_some()))
            .collect::<Vec<_>>()
    };
    let expected =
        ["shop-0 second false", "shop-1 second true", "later default false", "kept default false"];
    assert_eq!(describe_shops(&hub), expected);
    assert_eq!(describe_shops(&open_store(&directory, "new-hub")), expected);
    let proof = hub.read_inventory_proof().unwrap().verify_commits(None, hub.policy_key);
    hub.save_newest_inventory().unwrap();
    hub.delete_inventory_proof().unwrap();
    assert_eq!(describe_shops(&open_store(&directory, "hub")), expected);
    change_inventory(&first, |_| ());
    assert_eq!(describe_shops(&open_store(&directory, "another-hub")), expected);

    // A hub that repeats the proof undoes no later change.
    change_inventory(&second, |inventory| inventory.shops[3].group = "last".to_owned());
    hub.write_inventory_proof(&proof, &Claims::new()).unwrap();
    assert_eq!(describe_shops(&hub)[3..], ["kept last false"]);
}

/// A change to the first shop, by an operator or by a device at that operator's store.
#[derive(Clone, Copy, Debug)]
enum ShopEvent {
    Import,
    IssueToken(u8),
    /// Uses the token with this seed for the device key with the same seed.
    Enroll(u8),
    Revoke,
    /// Commits an unrelated change.
    Commit,
}

fn apply_event(operator: &Store, event: ShopEvent) {
    // The branches are ordered by the clock, in milliseconds.
    std::thread::sleep(Duration::from_millis(5));
    let create_token_key = |seed| SigningKey::from_seed([seed; 32]);
    match event {
        ShopEvent::Import => change_inventory(operator, |inventory| {
            add_shop(inventory, "shop", "10.1.0.0/24", 0);
            inventory.shops[0].identity = Identity::Pending;
        }),
        ShopEvent::IssueToken(seed) => change_inventory(operator, |inventory| {
            let public_key = create_token_key(seed).derive_verifying_key().to_bytes();
            if inventory.shops[0].identity == Identity::Revoked {
                inventory.shops[0].identity = Identity::Pending;
            }
            inventory.shops[0].token =
                Some(EnrollmentToken { public_key, expires_at: u64::MAX, is_used: false });
        }),
        ShopEvent::Enroll(seed) => {
            let claim = Claim::new(&create_token_key(seed), create_device_key(seed));
            operator.record_claim(&mut None, &claim, &[]).unwrap();
        }
        ShopEvent::Revoke => change_inventory(operator, |inventory| inventory.revoke_shop(0)),
        ShopEvent::Commit => change_inventory(operator, |inventory| {
            inventory
                .revoked_keys
                .insert(create_device_key(100 + inventory.revoked_keys.len() as u8));
        }),
    }
}

#[test]
fn merge_undoes_no_enrollment_or_revocation() {
    use ShopEvent::{Commit, Enroll, Import, IssueToken, Revoke};
    let enrolled = |seed| Identity::Enrolled(create_device_key(seed));
    // The events before the snapshot and in each branch, the identity, and the count of unused tokens.
    let cases: [([&[ShopEvent]; 3], _, _); 16] = [
        ([&[Import], &[IssueToken(1), Enroll(1)], &[IssueToken(2)]], enrolled(1), 1),
        ([&[Import], &[IssueToken(1), Enroll(1)], &[IssueToken(2), IssueToken(3)]], enrolled(1), 1),
        ([&[Import], &[IssueToken(1), Enroll(1)], &[IssueToken(2), Enroll(2)]], enrolled(2), 0),
        ([&[Import], &[IssueToken(1), Enroll(1)], &[Revoke, IssueToken(2)]], Identity::Pending, 1),
        ([&[Import, IssueToken(1)], &[IssueToken(2)], &[Enroll(1)]], Identity::Pending, 1),
        ([&[Import, Revoke], &[IssueToken(1)], &[Commit]], Identity::Pending, 1),
        ([&[Import], &[Revoke], &[IssueToken(1)]], Identity::Pending, 1),
        (
            [&[Import, Revoke], &[IssueToken(1), Enroll(1), Commit], &[IssueToken(2)]],
            enrolled(1),
            1,
        ),
        (
            [&[Import, IssueToken(1), Enroll(1)], &[IssueToken(2), Enroll(2), Commit], &[Commit]],
            enrolled(2),
            0,
        ),
        ([&[Import, IssueToken(1), Enroll(1)], &[IssueToken(2)], &[Commit]], enrolled(1), 1),
        ([&[Import], &[IssueToken(1), Enroll(1), Commit], &[IssueToken(2)]], enrolled(1), 1),
        ([&[], &[Import, IssueToken(1), Enroll(1), Commit], &[Import]], enrolled(1), 0),
        ([&[Import], &[IssueToken(1)], &[Revoke]], Identity::Revoked, 0),
        ([&[Import, IssueToken(1)], &[Revoke], &[Enroll(1), Commit]], Identity::Revoked, 0),
        ([&[Import, Revoke, IssueToken(1)], &[Revoke], &[Enroll(1), Commit]], Identity::Revoked, 0),
        ([&[Import], &[Revoke], &[IssueToken(1), Enroll(1), Commit]], enrolled(1), 0),
    ];
    for (events, identity, token_count) in cases {
        let directory = TempDir::new().unwrap();
        let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
        apply_event(&first, Commit);
        events[0].iter().for_each(|event| apply_event(&first, *event));
        let roll_back = take_snapshot(&directory);
        events[1].iter().for_each(|event| apply_event(&first, *event));
        roll_back();
        events[2].iter().for_each(|event| apply_event(&second, *event));
        for _ in 0..2 {
            for client in [&first, &second] {
                let inventory = client.read_inventory().unwrap();
                let actual = (inventory.shops[0].identity, inventory.iter_unused_tokens().count());
                assert_eq!(actual, (identity, token_count), "{events:?}");
            }
            apply_event(&second, Commit);
        }
    }
}

#[test]
fn revocation_reaches_every_client_in_any_order_of_proofs() {
    for is_older_hub_first in [false, true] {
        let directory = TempDir::new().unwrap();
        let [first, second, older_hub, hub] =
            ["first", "second", "older-hub", "hub"].map(|it| open_store(&directory, it));
        apply_event(&first, ShopEvent::Import);
        let roll_back = take_snapshot(&directory);
        apply_event(&first, ShopEvent::IssueToken(1));
        older_hub.read_inventory().unwrap();
        apply_event(&first, ShopEvent::Revoke);
        hub.read_inventory().unwrap();
        roll_back();
        apply_event(&second, ShopEvent::Commit);
        hub.read_inventory().unwrap();
        hub.save_newest_inventory().unwrap();
        if is_older_hub_first {
            hub.delete_inventory_proof().unwrap();
        }
        older_hub.read_inventory().unwrap();
        apply_event(&second, ShopEvent::Commit);
        if is_older_hub_first {
            // The commit has signed the token, and the restarted hub writes its proof again.
            open_store(&directory, "hub").read_inventory().unwrap();
        }
        for client in [&second, &older_hub, &hub] {
            let shop = client.read_inventory().unwrap().shops.swap_remove(0);
            assert_eq!((shop.identity, shop.token), (Identity::Revoked, None));
        }
    }
}

#[test]
fn revocation_that_restores_the_signed_value_overrides_a_lost_token() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    apply_event(&first, ShopEvent::Import);
    apply_event(&first, ShopEvent::Revoke);
    let roll_back = take_snapshot(&directory);
    apply_event(&first, ShopEvent::IssueToken(1));
    roll_back();
    apply_event(&second, ShopEvent::Commit);
    apply_event(&first, ShopEvent::Revoke);
    for client in [&first, &second] {
        assert_eq!(client.read_inventory().unwrap().shops[0].token, None);
    }
}

/// Writes `inventory` as the proof, with a claim of the token with `seed`, as a stolen hub can.
fn present_claim(hub: &Store, inventory: &verified_inventory::VerifiedInventory, seed: u8) {
    let claim = Claim::new(&SigningKey::from_seed([seed; 32]), create_device_key(seed));
    hub.write_inventory_proof(&inventory.commits, &[(claim.token_key, claim)].into()).unwrap();
}

#[test]
fn claim_in_a_proof_counts_only_if_no_intact_store_has_withdrawn_its_token() {
    let enrolled = |seed| Identity::Enrolled(create_device_key(seed));
    for (is_restored, is_replaced_again, expected) in
        [(false, false, enrolled(1)), (true, false, enrolled(2)), (true, true, enrolled(1))]
    {
        let directory = TempDir::new().unwrap();
        let [operator, hub] = ["operator", "hub"].map(|it| open_store(&directory, it));
        apply_event(&operator, ShopEvent::Import);
        let roll_back = take_snapshot(&directory);
        for event in [ShopEvent::IssueToken(1), ShopEvent::Enroll(1), ShopEvent::IssueToken(2)] {
            apply_event(&operator, event);
        }
        let inventory = hub.read_inventory_state().unwrap().verified;
        if is_restored {
            roll_back();
        }
        apply_event(&operator, ShopEvent::IssueToken(3));
        apply_event(
            &operator,
            if is_replaced_again { ShopEvent::IssueToken(4) } else { ShopEvent::Commit },
        );
        present_claim(&hub, &inventory, 2);
        let merged = open_store(&directory, "new-hub").read_inventory().unwrap();
        assert_eq!(merged.shops[0].identity, expected);
        assert_eq!(merged.revoked_keys.contains(&create_device_key(1)), expected == enrolled(2));
    }
}

#[test]
fn unsigned_enrollments_of_different_hubs_reach_every_client() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    change_inventory(&first, |_| ());
    let roll_back = take_snapshot(&directory);
    let token_keys = commit_shops(&first, 2);
    let hubs = ["hub-1", "hub-2"].map(|it| open_store(&directory, it));
    for (seed, (hub, token_key)) in (10..).zip(hubs.iter().zip(&token_keys)) {
        hub.record_claim(&mut None, &Claim::new(token_key, create_device_key(seed)), &[]).unwrap();
        hub.backend.delete_range(CLAIM_PREFIX, "~").unwrap();
    }
    let mut shops = first.read_inventory().unwrap().shops;
    roll_back();
    for (seed, shop) in (20..).zip(&mut shops) {
        shop.identity = Identity::Pending;
        shop.token.as_mut().unwrap().public_key = [seed; 32];
    }
    std::thread::sleep(Duration::from_millis(5));
    change_inventory(&second, |inventory| inventory.shops.clone_from(&shops));
    hubs.iter().for_each(|hub| drop(hub.read_inventory().unwrap()));
    let expected = [10, 11].map(|seed| Identity::Enrolled(create_device_key(seed)));
    assert_eq!(list_identities(&open_store(&directory, "new-hub")), expected);
}

#[test]
fn retired_key_withdraws_only_tokens_from_before_the_rotation() {
    use ShopEvent::{Commit, Enroll, Import, IssueToken, Revoke};
    let next_key = SigningKey::from_seed([99; 32]);
    // The lost events, the identity, and the count of unused tokens.
    let cases: [(&[ShopEvent], _, _); 4] = [
        (&[Revoke], Identity::Pending, 0),
        (&[IssueToken(2)], Identity::Pending, 0),
        (&[Commit], Identity::Pending, 1),
        (&[Enroll(1), Commit], Identity::Enrolled(create_device_key(1)), 0),
    ];
    for (events, identity, token_count) in cases {
        let directory = TempDir::new().unwrap();
        let [first, second, hub] = ["first", "second", "hub"].map(|it| open_store(&directory, it));
        [Import, IssueToken(1)].into_iter().for_each(|event| apply_event(&first, event));
        let roll_back = take_snapshot(&directory);
        events.iter().for_each(|event| apply_event(&first, *event));
        let lost = hub.read_inventory_state().unwrap().verified;
        roll_back();
        std::thread::sleep(Duration::from_millis(5));
        second.rotate_key(&create_policy_key(), &next_key).unwrap();
        let policy_key = next_key.derive_verifying_key();
        let second = Store { policy_key, ..open_store(&directory, "second") };
        for client in [&hub, &open_store(&directory, "new-hub"), &second] {
            let inventory = client.read_inventory().unwrap();
            let actual = (inventory.shops[0].identity, inventory.iter_unused_tokens().count());
            assert_eq!(actual, (identity, token_count), "{events:?}");
        }
        let token = EnrollmentToken { public_key: [3; 32], expires_at: u64::MAX, is_used: false };
        second.update_inventory(&next_key, |it| Ok(it.shops[0].token.replace(token))).unwrap();
        hub.write_inventory_proof(&lost.commits, &lost.claims).unwrap();
        assert_eq!(hub.read_inventory().unwrap().shops[0].token, Some(token));
    }
}

#[test]
fn merged_listing_has_a_version_between_those_of_two_commits() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    let read_version = |client: &Store| {
        client.read_inventory_state().unwrap().verified.apply_claims().version.sequence
    };
    apply_event(&first, ShopEvent::Import);
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.shops[0].group = "first".to_owned());
    roll_back();
    apply_event(&second, ShopEvent::Commit);
    let [unmerged, merged] = [&second, &first].map(read_version);
    change_inventory(&second, |_| ());
    assert!(unmerged < merged && merged < read_version(&first));
}

/// The policy has the hub `oslo`. In a store without a policy, a gateway delays each proof by 1 s.
fn push_hub_policy(operator: &Store) {
    let key = create_device_key(9);
    let text = format!(
        "schema = 1\n[[hub]]\nname = 'oslo'\nkey = '{key}'\naddresses = ['192.0.2.1:4500']"
    );
    operator.push_policy(&create_policy_key(), &text, PushOptions::default()).unwrap();
}

#[test]
fn merge_adds_no_shop_with_the_name_of_a_hub() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    apply_event(&first, ShopEvent::Import);
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| {
        add_shop(inventory, "oslo", "10.2.0.0/24", 2);
        add_shop(inventory, "kept", "10.3.0.0/24", 3);
    });
    roll_back();
    apply_event(&second, ShopEvent::Commit);
    push_hub_policy(&second);
    apply_event(&first, ShopEvent::Revoke);
    let names = second.read_inventory().unwrap().shops.into_iter().map(|shop| shop.name);
    assert_eq!(names.collect::<Vec<_>>(), ["shop", "kept"]);
}

#[test]
fn key_that_a_later_change_of_the_other_branch_replaces_is_revoked() {
    for is_key_lost in [false, true] {
        let directory = TempDir::new().unwrap();
        let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
        apply_event(&first, ShopEvent::Import);
        let roll_back = take_snapshot(&directory);
        let identity = Identity::Enrolled(create_device_key(1));
        change_inventory(&first, |inventory| inventory.set_identity(0, identity));
        roll_back();
        apply_event(&second, ShopEvent::Revoke);
        if !is_key_lost {
            // The branch with the key becomes the newer one.
            first.backend.write(INVENTORY_KEY, b"damaged").unwrap();
            apply_event(&first, ShopEvent::Commit);
        }
        let lost = if is_key_lost { &first } else { &second };
        for client in [lost, &open_store(&directory, "new-hub")] {
            let inventory = client.read_inventory().unwrap();
            assert_eq!(inventory.shops[0].identity, Identity::Revoked);
            assert!(inventory.revoked_keys.contains(&create_device_key(1)));
        }
    }
}

#[test]
fn unchanged_import_overrides_an_earlier_lost_one() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    apply_event(&first, ShopEvent::Import);
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.shops[0].group = "lost".to_owned());
    roll_back();
    std::thread::sleep(Duration::from_millis(5));
    let import = ShopImport::parse(
        "name,group,prefixes\nshop,default,10.1.0.0/24",
        &ImportOptions::default(),
    )
    .unwrap();
    let assignments = import.list_assignments();
    second.assign_shops(&create_policy_key(), &assignments, |it| import.merge_into(it)).unwrap();
    assert_eq!(first.read_inventory().unwrap().shops[0].group, "default");
}

#[test]
fn conflict_of_prefixes_keeps_a_lost_enrollment() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    apply_event(&first, ShopEvent::Import);
    let roll_back = take_snapshot(&directory);
    apply_event(&first, ShopEvent::IssueToken(1));
    apply_event(&first, ShopEvent::Enroll(1));
    change_inventory(&first, |it| it.shops[0].prefixes = vec!["10.2.0.0/24".parse().unwrap()]);
    roll_back();
    change_inventory(&second, |inventory| add_shop(inventory, "other", "10.2.0.0/24", 2));
    apply_event(&second, ShopEvent::Commit);
    assert_eq!(list_identities(&first), [1, 2].map(|it| Identity::Enrolled(create_device_key(it))));
}

#[test]
fn claim_in_a_proof_needs_its_tokens_signature() {
    let directory = TempDir::new().unwrap();
    let (operator, hub) = (open_store(&directory, "operator"), open_store(&directory, "hub"));
    let token_key = commit_shops(&operator, 1)[0].derive_verifying_key().to_bytes();
    let proof = hub.read_inventory_state().unwrap().verified;
    let mut claim = Claim::new(&SigningKey::from_seed([9; 32]), create_device_key(9));
    claim.token_key = token_key;
    hub.write_inventory_proof(&proof.commits, &[(token_key, claim)].into()).unwrap();
    hub.backend.write(INVENTORY_KEY, b"damaged").unwrap();
    let expected = [Identity::Enrolled(create_device_key(0))];
    let new_operator = Store { is_operator: true, ..open_store(&directory, "new-operator") };
    assert_eq!(list_identities(&new_operator), expected);
}

#[test]
fn proof_with_the_log_of_another_inventory_changes_no_shop() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    apply_event(&first, ShopEvent::Import);
    let read_commit = || first.read_inventory_state().unwrap().verified.get_newest().signed.clone();
    let earlier = read_commit();
    change_inventory(&first, |inventory| inventory.shops[0].group = "current".to_owned());
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.shops[0].group = "lost".to_owned());
    let proof = SignedCommit { record: read_commit().record, ..earlier };
    let proof = Arc::new(proof.assume_signer(first.policy_key));
    roll_back();
    second.write_inventory_proof(&[proof], &Claims::new()).unwrap();
    assert_eq!(second.read_inventory().unwrap().shops[0].group, "current");
}

/// Release 0.2.0 imported such names, which the merge must not take for one shop.
#[test]
fn merge_keeps_the_keys_of_shops_with_equal_folded_names() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    push_hub_policy(&first);
    change_inventory(&first, |inventory| add_shop(inventory, "Hauptstraße", "10.1.0.0/24", 0));
    change_inventory(&first, |inventory| add_shop(inventory, "Hauptstrasse", "10.1.1.0/24", 1));
    let roll_back = take_snapshot(&directory);
    change_inventory(&first, |inventory| inventory.shops[0].group = "lost".to_owned());
    roll_back();
    apply_event(&second, ShopEvent::Commit);
    assert_eq!(list_identities(&first), [0, 1].map(|it| Identity::Enrolled(create_device_key(it))));
    assert_eq!(first.read_inventory().unwrap().shops[0].group, "lost");
}

#[test]
fn proof_without_its_record_loses_no_change() {
    for is_signed_first in [false, true] {
        let directory = TempDir::new().unwrap();
        let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
        push_hub_policy(&first);
        apply_event(&first, ShopEvent::Import);
        let roll_back = take_snapshot(&directory);
        change_inventory(&first, |inventory| inventory.shops[0].group = "lost".to_owned());
        let lost = first.read_inventory_state().unwrap().verified.get_newest().signed.clone();
        roll_back();
        apply_event(&second, ShopEvent::Commit);
        let proof = SignedCommit { record: CommitRecord::Absent, ..lost };
        let proof = Arc::new(proof.assume_signer(first.policy_key));
        second.write_inventory_proof(&[proof], &Claims::new()).unwrap();
        if is_signed_first {
            change_inventory(&second, |_| ());
        }
        for client in [&first, &second] {
            assert_eq!(client.read_inventory().unwrap().shops[0].group, "lost");
        }
        change_inventory(&second, |_| ());
        assert_eq!(first.read_inventory_state().unwrap().verified.commits.len(), 1);
    }
}

#[test]
fn proof_with_another_signature_revokes_nothing() {
    let [directory, other_directory] = [(); 2].map(|()| TempDir::new().unwrap());
    let (hub, other_key) = (open_store(&directory, "hub"), SigningKey::from_seed([9; 32]));
    commit_shops(&open_store(&directory, "operator"), 1);
    let policy_key = other_key.derive_verifying_key();
    let other = Store { policy_key, ..open_store(&other_directory, "operator") };
    let revoke_key = |it: &mut Inventory| Ok(it.revoked_keys.insert(create_device_key(0)));
    other.update_inventory(&other_key, revoke_key).unwrap();
    let proof = other.read_inventory_state().unwrap().verified;
    hub.write_inventory_proof(&proof.commits, &proof.claims).unwrap();
    assert_eq!(list_identities(&hub), [Identity::Enrolled(create_device_key(0))]);
}

#[test]
fn claim_is_refused_if_its_token_is_revoked_before_the_write() {
    let directory = TempDir::new().unwrap();
    let token_key = SigningKey::from_seed([2; 32]);
    let public_key = token_key.derive_verifying_key().to_bytes();
    let operator = open_store(&directory, "operator");
    let commit_shop = move |identity, token| {
        let (name, group) = ("shop".to_owned(), "default".to_owned());
        let shop = InventoryShop {
            name,
            group,
            prefixes: Vec::new(),
            identity,
            token,
            labels: Labels::default(),
        };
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

/// The keys that a gateway admits.
fn list_admitted_keys(client: &Store) -> Vec<PublicKey> {
    let roster = client.read_inventory_state().unwrap().verified.apply_claims().build_roster();
    roster.unwrap().iter().map(|shop| shop.key).collect()
}

#[test]
fn claim_of_a_replaced_token_suspends_its_shop_until_an_explicit_change() {
    use ShopEvent::{Commit, Enroll, Import, IssueToken, Revoke};
    // The event or the decision that follows the dispute, and the seeds of the admitted keys.
    let cases: [(Option<ShopEvent>, Option<bool>, &[u8]); 6] = [
        (Some(Commit), None, &[]),
        (Some(IssueToken(4)), None, &[]),
        (Some(Enroll(3)), None, &[3]),
        (Some(Revoke), None, &[]),
        (None, Some(true), &[2]),
        (None, Some(false), &[1]),
    ];
    for (event, decision, seeds) in cases {
        let directory = TempDir::new().unwrap();
        let [operator, hub] = ["operator", "hub"].map(|it| open_store(&directory, it));
        push_hub_policy(&operator);
        for event in [Import, IssueToken(1), Enroll(1), IssueToken(2)] {
            apply_event(&operator, event);
        }
        let earlier = hub.read_inventory_state().unwrap().verified;
        apply_event(&operator, IssueToken(3));
        present_claim(&hub, &earlier, 2);
        assert_eq!(list_admitted_keys(&hub), []);
        operator.rotate_key(&create_policy_key(), &SigningKey::from_seed([9; 32])).unwrap_err();

        event.inspect(|event| apply_event(&operator, *event));
        decision.inspect(|is_accepted| {
            change_inventory(&operator, |it| it.resolve_dispute(0, *is_accepted).unwrap());
        });
        let expected = Vec::from_iter(seeds.iter().copied().map(create_device_key));
        let is_disputed = matches!(event, Some(Commit | IssueToken(_)));
        // A repetition of the proof changes nothing.
        for _ in 0..2 {
            for client in [&open_store(&directory, "new-hub"), &hub, &operator] {
                assert_eq!(list_admitted_keys(client), expected, "{event:?} {decision:?}");
                let disputes = client.read_inventory().unwrap().disputes;
                let has_warning = !client.lock_cache().warnings.is_empty();
                let actual = [!disputes.is_empty(), has_warning];
                assert_eq!(actual, [is_disputed; 2], "{event:?} {decision:?}");
            }
            present_claim(&hub, &earlier, 2);
        }
    }
}

/// Signs the inventory again with a sequence number that no clock reaches. Each later commit then has
/// that of its newest parent plus 2, as when the operators' clocks are behind.
fn commit_future_sequence(operator: &Store) {
    let (verified, sequence) = (operator.read_inventory_state().unwrap().verified, u64::MAX / 2);
    let newest = verified.get_newest();
    let ancestry = Ancestry::from_parents(&[newest], sequence, false);
    let key = (&create_policy_key(), KeyChain::default());
    let signed = SignedCommit::new(
        key,
        sequence,
        newest.get_inventory().clone(),
        &newest.times,
        &ancestry,
        &newest.attribution,
    );
    let stored = operator.read_stored_inventory(&mut operator.lock_cache()).unwrap();
    assert!(operator.swap_inventory(&stored, &signed.unwrap(), Vec::new()).unwrap());
}

#[test]
fn random_forks_converge_and_lose_no_import_or_revocation() {
    for seed in 0..50 {
        let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
        let directory = TempDir::new().unwrap();
        let operators = ["first", "second", "third"].map(|it| open_store(&directory, it));
        push_hub_policy(&operators[0]);
        commit_shops(&operators[0], 4);
        commit_future_sequence(&operators[0]);
        let mut roll_back = take_snapshot(&directory);
        let (mut added_names, mut revoked_indexes) = (Vec::new(), Vec::new());
        for step in 0..12 {
            let (operator, index) = (&operators[rng.random_range(0..3)], rng.random_range(0..4));
            let name = format!("added-{step}");
            match rng.random_range(0..4) {
                0 => {
                    change_inventory(operator, |it| it.revoke_shop(index));
                    revoked_indexes.push(index);
                }
                1 => change_inventory(operator, |it| it.shops[index].group.clone_from(&name)),
                2 => {
                    let prefix = format!("10.{step}.0.0/24");
                    change_inventory(operator, |it| add_shop(it, &name, &prefix, 100 + step));
                    added_names.push(name);
                }
                _ => {
                    roll_back();
                    _ = fs::remove_file(directory.path().join("snapshot"));
                    _ = operator.delete_inventory_proof();
                    roll_back = take_snapshot(&directory);
                }
            }
        }
        operators.iter().for_each(|operator| drop(operator.read_inventory().unwrap()));
        let expected = open_store(&directory, "new-hub").read_inventory().unwrap();
        assert!(added_names.iter().all(|name| expected.find_index(name).is_ok()), "seed {seed}");
        let is_revoked = |index: &usize| expected.shops[*index].identity == Identity::Revoked;
        assert!(revoked_indexes.iter().all(is_revoked), "seed {seed}");
        for operator in &operators {
            assert_eq!(operator.read_inventory().unwrap(), expected, "seed {seed}");
        }
        change_inventory(&operators[0], |_| ());
        for operator in &operators {
            let verified = operator.read_inventory_state().unwrap().verified;
            assert_eq!((verified.commits.len(), verified.build_inventory()), (1, expected.clone()));
        }
    }
}

#[test]
fn labels_and_removals_outlast_a_rollback() {
    let directory = TempDir::new().unwrap();
    let [first, second] = ["first", "second"].map(|it| open_store(&directory, it));
    let import_text = |store: &Store, text: &str, is_complete: bool| {
        std::thread::sleep(Duration::from_millis(5));
        let options = ImportOptions { is_complete, ..ImportOptions::default() };
        let import = ShopImport::parse(text, &options).unwrap();
        let assignments = import.list_assignments();
        store.assign_shops(&create_policy_key(), &assignments, |it| import.merge_into(it)).unwrap();
    };
    import_text(&first, "name,prefixes,region\na,10.1.0.0/24,N\nb,10.2.0.0/24,N\n", false);
    let roll_back = take_snapshot(&directory);
    let base_key = format!("{BASE_PREFIX}{}", first.backend.list_names(BASE_PREFIX).unwrap()[0]);
    let base = first.backend.read(&base_key).unwrap().unwrap();
    import_text(&first, "name,prefixes,region\na,10.1.0.0/24,S\n", true);
    first.backend.write(&base_key, &base.value).unwrap();
    roll_back();
    import_text(&second, "name,prefixes,region\nc,10.3.0.0/24,W\n", false);
    for store in [first, second] {
        let shops = store.read_inventory().unwrap().shops;
        let found =
            Vec::from_iter(shops.iter().map(|it| (it.labels.get("region"), it.is_removed())));
        assert_eq!(found, [(Some("S"), false), (None, true), (Some("W"), false)]);
    }
}
