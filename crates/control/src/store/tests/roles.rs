//! What a modified client can do with an operator's key, also if it can write the store.

use std::time::Duration;

use nestgate_policy::{OperatorEntry, OperatorRole};

use super::*;
use crate::deployment::Deployment;
use crate::enrollment::issue_token;
use crate::store::audit::{Content, SignedRecord, StateId, Transition};
use crate::store::chain::Attribution;
use crate::store::requests::{Request, TokenGrant, get_last_index};

/// A deployment with the shops `pending`, `enrolled` and `revoked`, and the operators `admin`, `viewer`
/// and `helpdesk`.
struct Fixture {
    directory: TempDir,
    administrator: Store,
    administrator_key: SigningKey,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let mut deployment = Deployment::new(directory.path(), [1; 32]);
        deployment.add_hub("hub", "site", vec!["127.0.0.1:7000".parse().unwrap()], 1);
        for (index, name) in ["pending", "enrolled", "revoked"].into_iter().enumerate() {
            deployment.add_shop(
                name,
                "all",
                vec![format!("10.0.{index}.0/24").parse().unwrap()],
                vec![],
            );
        }
        deployment.shops.clear();
        deployment.write_files().unwrap();
        let (store, key) = (deployment.populate_store().unwrap(), deployment.get_signing_key());
        let modify = |inventory: &mut Inventory| {
            inventory.set_identity(0, Identity::Pending);
            inventory.revoke_shop(2);
            Ok(())
        };
        store.update_inventory(key, modify).unwrap();
        for role in [OperatorRole::Viewer, OperatorRole::Helpdesk] {
            let name = role.to_string();
            store.set_operator(key, &name, create_key(&name).derive_public_key(), role).unwrap();
        }
        store.publish_operators(key).unwrap();
        Self { administrator_key: key.clone(), administrator: store, directory }
    }

    /// The client of a gateway whose disk is `name`.
    fn open_gateway(&self, name: &str) -> Store {
        let (path, key) = (self.directory.path(), self.administrator.policy_key);
        crate::config::create_directory(&path.join(name)).unwrap();
        let copy_path = path.join(name).join(INVENTORY_COPY_NAME);
        Store::open(&StoreConfig::Directory(path.join("store")), key, copy_path).unwrap()
    }

    /// A request for the token `token_name` of `shop`, which `key_name` signs under `name`.
    fn sign_grant(
        &self,
        [key_name, name]: [&str; 2],
        shop: &str,
        token_name: &str,
    ) -> SignedRecord {
        let verified = self.administrator.read_inventory_state().unwrap().verified;
        let inventory = verified.build_inventory();
        let previous = inventory.shops[inventory.find_index(shop).unwrap()].token;
        let public_key = create_key(token_name).derive_verifying_key().to_bytes();
        let token = EnrollmentToken { public_key, expires_at: u64::MAX, is_used: false };
        let grants = vec![TokenGrant { shop: shop.to_owned(), previous, token }];
        let request = Request::Tokens { index: get_last_index(&verified.requests) + 1, grants };
        let content = Content::Request { base: verified.get_newest().get_sequence(), request };
        SignedRecord::sign(name, &create_key(key_name), content).unwrap()
    }

    fn submit_request(&self, signed: &SignedRecord) -> anyhow::Result<RequestOutcome> {
        self.open_gateway("hub").record_request(signed.bytes.clone(), &create_key("hub"))
    }

    fn write_record(&self, signed: &SignedRecord) {
        self.administrator.backend.write(&signed.key, &signed.bytes).unwrap();
    }

    fn enroll_device(&self, token_name: &str, device_key: PublicKey) -> anyhow::Result<()> {
        let claim = Claim::new(&create_key(token_name), device_key);
        self.open_gateway("hub").record_claim(&mut None, &claim, &[]).map(drop)
    }

    fn list_problems(&self) -> String {
        let problems = self.administrator.read_audit_trail(&[]).unwrap().problems;
        Vec::from_iter(problems.into_iter().map(|it| it.message)).join("\n")
    }

    /// Commits the result of `modify` with the policy key, and with the previous commit's audit record.
    fn commit_without_record(&self, modify: impl FnOnce(&mut Inventory, &mut Attribution)) {
        let store = &self.administrator;
        let actor = store.identify_operator(&self.administrator_key, OperatorRole::Administrator);
        let verified = store.read_inventory_state().unwrap().verified;
        let (newest, mut inventory) = (verified.get_newest(), verified.build_inventory());
        let record_key = newest.attribution.record_key.clone();
        let mut attribution = Attribution { operators: verified.operators.clone(), record_key };
        modify(&mut inventory, &mut attribution);
        let sequence = newest.get_sequence() + 2;
        let ancestry = Ancestry::from_parents(&[newest], sequence, false);
        let keys = (&actor.unwrap().policy_key.unwrap(), newest.get_key_chain());
        let signed =
            SignedCommit::new(keys, sequence, inventory, &newest.times, &ancestry, &attribution);
        let stored = store.read_stored_inventory(&mut store.lock_cache()).unwrap();
        assert!(store.swap_inventory(&stored, &signed.unwrap(), Vec::new()).unwrap());
    }
}

fn create_key(name: &str) -> SigningKey {
    SigningKey::from_seed(hash_with_label(b"test", name.as_bytes()))
}

#[test]
fn hubs_refuse_and_gateways_ignore_a_token_outside_the_role() {
    let fixture = Fixture::new();
    let expected = fixture.administrator.read_inventory().unwrap();
    for (names, shop, cause) in [
        (["helpdesk"; 2], "enrolled", "is not pending"),
        (["helpdesk"; 2], "revoked", "is not pending"),
        (["viewer"; 2], "pending", "has the role viewer"),
        (["stranger"; 2], "pending", "no operator has the key"),
        (["helpdesk", "admin"], "pending", "another name"),
    ] {
        let signed = fixture.sign_grant(names, shop, "token");
        let error = fixture.submit_request(&signed).err().unwrap().to_string();
        assert!(error.contains(cause), "{error}");
        fixture.write_record(&signed);
        assert_eq!(fixture.open_gateway("connector").read_inventory().unwrap(), expected);
        fixture.enroll_device("token", create_device_key(1)).unwrap_err();
    }
    assert_eq!(fixture.list_problems().matches("is forged").count(), 2);
}

#[test]
fn second_token_replaces_the_first_but_no_device() {
    let fixture = Fixture::new();
    let sign_grant = |token_name| fixture.sign_grant(["helpdesk"; 2], "pending", token_name);
    fixture.submit_request(&sign_grant("first")).unwrap();
    fixture.submit_request(&sign_grant("second")).unwrap();
    let third = sign_grant("third");
    fixture.enroll_device("first", create_device_key(1)).unwrap_err();
    fixture.enroll_device("second", create_device_key(2)).unwrap();
    assert!(fixture.submit_request(&third).is_err());
    fixture.write_record(&third);
    for name in ["connector", "new-connector"] {
        fixture.enroll_device("third", create_device_key(3)).unwrap_err();
        let inventory = fixture.open_gateway(name).read_inventory().unwrap();
        assert_eq!(inventory.shops[0].get_key(), Some(create_device_key(2)));
        // The enrollment outlasts its operator.
        fixture.administrator.remove_operator(&fixture.administrator_key, "helpdesk").unwrap();
    }
    assert_eq!(fixture.list_problems(), "");
}

#[test]
fn backdated_request_changes_no_token_of_an_earlier_one() {
    // The second shop would get the first one's device, and leave that shop pending.
    for (shop, token_name) in [("pending", "second"), ("other", "first")] {
        let fixture = Fixture::new();
        let add_shop = |inventory: &mut Inventory| {
            let (name, prefixes) = ("other".to_owned(), vec!["10.0.9.0/24".parse()?]);
            inventory.shops.push(InventoryShop { name, prefixes, ..inventory.shops[0].clone() });
            Ok(())
        };
        fixture.administrator.update_inventory(&fixture.administrator_key, add_shop).unwrap();
        let first = fixture.sign_grant(["helpdesk"; 2], "pending", "first");
        fixture.submit_request(&first).unwrap();
        if shop == "other" {
            fixture.enroll_device("first", create_device_key(1)).unwrap();
        }
        for index_decrease in [2, 1, 0] {
            let mut record = fixture.sign_grant(["helpdesk"; 2], shop, token_name).record;
            record.time_ms -= 60_000;
            if let Content::Request { request: Request::Tokens { index, .. }, .. } =
                &mut record.content
            {
                *index -= index_decrease;
            }
            let signed = SignedRecord::sign_record(record, &create_key("helpdesk")).unwrap();
            fixture.submit_request(&signed).unwrap();
            let is_stored = fixture.administrator.backend.read(&signed.key).unwrap().is_some();
            assert_eq!(is_stored, index_decrease == 0);
        }
        let expected = fixture.administrator.read_inventory().unwrap();
        let token = expected.shops[0].token.unwrap().public_key;
        assert_eq!(token, create_key(token_name).derive_verifying_key().to_bytes());
        assert_eq!(fixture.open_gateway("connector").read_inventory().unwrap(), expected);
    }
}

#[test]
fn failed_commit_keeps_the_record_of_an_equal_concurrent_one() {
    let sign_record = || {
        let transition = Transition::new("push", vec![], (None, StateId::Policy(9, [0; 32])), &[]);
        SignedRecord::sign("admin", &create_key("admin"), Content::Commit(transition.unwrap()))
            .unwrap()
    };
    let pairs = std::iter::repeat_with(|| [sign_record(), sign_record()]);
    let is_simultaneous =
        |pair: &[SignedRecord; 2]| pair[0].record.time_ms == pair[1].record.time_ms;
    let [winner, loser] = pairs.take(10_000).find(is_simultaneous).unwrap();
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory, "operator");
    store.commit_with_record(&winner, || Ok(true)).unwrap();
    store.commit_with_record(&loser, || Ok(false)).unwrap();
    assert!(store.backend.read(&winner.key).unwrap().is_some());
}

#[test]
fn request_for_an_earlier_commit_or_by_a_removed_operator_has_no_effect() {
    let fixture = Fixture::new();
    let (store, key) = (&fixture.administrator, &fixture.administrator_key);
    let outdated = fixture.sign_grant(["helpdesk"; 2], "pending", "token");
    let policy = store.read_policy().unwrap().verify(&store.policy_key).unwrap();
    let issue =
        |it: &mut Inventory| Ok(issue_token(it, 0, &policy, store.policy_key, Duration::MAX));
    store.update_inventory(key, issue).unwrap();
    assert!(matches!(fixture.submit_request(&outdated), Ok(RequestOutcome::Outdated)));
    fixture.write_record(&outdated);
    fixture.enroll_device("token", create_device_key(1)).unwrap_err();

    store.remove_operator(key, "helpdesk").unwrap();
    let signed = fixture.sign_grant(["helpdesk"; 2], "pending", "token");
    assert!(fixture.submit_request(&signed).err().unwrap().to_string().contains("was removed"));
    fixture.write_record(&signed);
    fixture.enroll_device("token", create_device_key(1)).unwrap_err();
}

#[test]
fn gateway_writes_a_deleted_request_again_also_after_a_restart() {
    let fixture = Fixture::new();
    let signed = fixture.sign_grant(["helpdesk"; 2], "pending", "token");
    fixture.submit_request(&signed).unwrap();
    let connector = fixture.open_gateway("connector");
    connector.read_inventory().unwrap();
    connector.save_newest_inventory().unwrap();
    connector.backend.delete(&signed.key).unwrap();
    fixture.open_gateway("connector").read_inventory().unwrap();
    fixture.enroll_device("token", create_device_key(1)).unwrap();
}

#[test]
fn commit_includes_a_concurrent_request_but_endless_requests_cannot_prevent_it() {
    for request_count in [1, usize::MAX] {
        let fixture = Arc::new(Fixture::new());
        let (shared, write_count) = (Arc::clone(&fixture), AtomicUsize::new(0));
        let apply_write = move |inner: &dyn Backend, write: Write| {
            let index = write_count.fetch_add(1, Ordering::Relaxed);
            if index < request_count {
                shared.submit_request(&shared.sign_grant(
                    ["helpdesk"; 2],
                    "pending",
                    &index.to_string(),
                ))?;
            }
            write(inner)
        };
        let inner = DirectoryBackend::new(&fixture.directory.path().join("store"));
        let backend = Box::new(InterceptedBackend { inner, apply_write });
        let store = Store { backend, ..fixture.open_gateway("second") };
        store.remove_operator(&fixture.administrator_key, "helpdesk").unwrap();
        assert_eq!(fixture.enroll_device("0", create_device_key(1)).is_ok(), request_count == 1);
        assert_eq!(fixture.list_problems(), "");
    }
}

#[test]
fn hub_stores_no_record_of_a_commit() {
    let fixture = Fixture::new();
    let transition = Transition::new("push", vec![], (None, StateId::Policy(9, [0; 32])), &[]);
    let content = Content::Commit(transition.unwrap());
    let signed = SignedRecord::sign("helpdesk", &create_key("helpdesk"), content).unwrap();
    assert!(fixture.submit_request(&signed).is_err());
}

#[test]
fn administrator_cannot_hide_a_change_or_take_over_a_name() {
    let fixture = Fixture::new();
    assert_eq!(fixture.list_problems(), "");
    fixture.commit_without_record(|inventory, attribution| {
        inventory.revoke_shop(1);
        let key = create_key("second key").derive_public_key();
        attribution.operators.0.push(OperatorEntry { key, ..attribution.operators.0[2].clone() });
    });
    // The evidence outlasts the next regular commit.
    for _ in 0..2 {
        let problems = fixture.list_problems();
        assert!(problems.contains("has no record in the store"), "{problems}");
        assert!(problems.contains("no valid record gives the operator \"helpdesk\""), "{problems}");
        fixture.administrator.record_capture(&fixture.administrator_key, "enrolled", "{}").unwrap();
    }
}

#[test]
fn removal_outlasts_a_fork() {
    let fixture = Fixture::new();
    let key = &fixture.administrator_key;
    let [path, snapshot] =
        ["store/state/inventory", "snapshot"].map(|it| fixture.directory.path().join(it));
    std::fs::hard_link(&path, &snapshot).unwrap();
    fixture.open_gateway("first").remove_operator(key, "helpdesk").unwrap();
    std::fs::rename(snapshot, path).unwrap();
    fixture.open_gateway("second").record_capture(key, "enrolled", "{}").unwrap();
    for name in ["first", "second"] {
        assert!(
            !fixture.open_gateway(name).read_operators().unwrap().has_role(OperatorRole::Helpdesk)
        );
    }
}
