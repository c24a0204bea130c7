//! The tokens and captures of helpdesk operators, who can neither sign the inventory nor write the store.
//!
//! The operator signs a request, and a hub checks and stores it. A request names the commit that it
//! applies to. Every hub and connector verifies it again, and keeps it until an administrator's next
//! commit has signed its tokens into the inventory, and named it in the audit trail.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_policy::{OperatorRole, Operators, Signature, SigningKey};
use nestgate_wire::{PublicKey, hash_with_label};
use serde::{Deserialize, Serialize};

use super::audit::{Content, SignedRecord};
use super::chain::Commit;
use super::change_times::Part;
use super::claim::Claims;
use super::merge::MergedInventory;
use super::operators::Actor;
use super::verified_inventory::VerifiedInventory;
use super::{EnrollmentToken, Identity, Inventory, Store, get_unix_time, retry_swap};

pub(super) const REQUEST_PREFIX: &str = "requests/";
/// A hub writes it after each request, and a commit requires that it is unchanged. So either the commit
/// includes the request, or the hub finds the commit, and refuses the request.
pub(super) const REQUEST_MARKER_KEY: &str = "requests/-";
/// The most bytes of all requests between two commits, which is enough for two tokens for each of
/// 20,000 shops.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// The most requests between two commits.
const MAX_REQUEST_COUNT: usize = 10_000;
/// The most that a request's time may differ from the hub's clock.
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(300);
const RECEIPT_LABEL: &[u8] = b"nestgate capture receipt v1";

/// What a helpdesk operator asks for.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Requests apply in the order of `index`, which exceeds that of every request that the hub has.
    /// The operator's clock cannot order them: a backdated one would take an earlier one's token.
    Tokens { index: u64, grants: Vec<TokenGrant> },
    /// `command` is the JSON text that the shop gets, in the exchange with `handshake_hash`.
    Capture { shop: String, command: String, handshake_hash: Vec<u8> },
}

#[derive(Serialize, Deserialize)]
pub(super) struct TokenGrant {
    pub(super) shop: String,
    pub(super) previous: Option<EnrollmentToken>,
    pub(super) token: EnrollmentToken,
}

/// A hub's answer to a request.
#[derive(Serialize, Deserialize)]
pub enum RequestOutcome {
    /// The store has it. For a capture, this has the hub's signature of [`build_receipt_message`].
    Recorded(Option<Signature>),
    /// The inventory has changed meanwhile, so the operator must sign another request.
    Outdated,
}

/// Takes a signed request to a hub.
pub type SubmitRequest<'a> = &'a dyn Fn(&[u8]) -> anyhow::Result<RequestOutcome>;

/// What a hub signs to tell a shop that the audit trail has a capture.
pub fn build_receipt_message(
    [operator_key, shop_key]: [&PublicKey; 2],
    handshake_hash: &[u8],
    command: &[u8],
) -> Vec<u8> {
    let fields = postcard::to_vec(&(operator_key, shop_key, handshake_hash, command));
    let fields = fields.expect("every field has a postcard form");
    [RECEIPT_LABEL, &hash_with_label(RECEIPT_LABEL, &fields)].concat()
}

impl Store {
    /// Like [`update_inventory`](Self::update_inventory) for a helpdesk operator. Of the changes of
    /// `issue_tokens`, only the tokens count.
    pub fn request_tokens<T>(
        &self,
        key: &SigningKey,
        submit: SubmitRequest<'_>,
        mut issue_tokens: impl FnMut(&mut Inventory) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.check_request_support()?;
        let mut output = None;
        self.submit_request(key, submit, |previous, index| {
            let mut inventory = previous.clone();
            output = Some(issue_tokens(&mut inventory)?);
            let pairs = previous.shops.iter().zip(inventory.shops);
            let grants =
                pairs.filter(|(old, new)| old.token != new.token).filter_map(|(old, new)| {
                    Some(TokenGrant { shop: new.name, previous: old.token, token: new.token? })
                });
            Ok(Request::Tokens { index, grants: grants.collect() })
        })?;
        Ok(output.expect("a request calls `issue_tokens`"))
    }

    /// Records a helpdesk operator's capture, and returns the hub's receipt.
    pub fn request_capture(
        &self,
        key: &SigningKey,
        submit: SubmitRequest<'_>,
        shop: &str,
        (handshake_hash, command): (&[u8], &str),
    ) -> anyhow::Result<Option<Signature>> {
        self.submit_request(key, submit, |_, _| {
            let (shop, command) = (shop.to_owned(), command.to_owned());
            Ok(Request::Capture { shop, command, handshake_hash: handshake_hash.to_vec() })
        })
    }

    fn submit_request(
        &self,
        key: &SigningKey,
        submit: SubmitRequest<'_>,
        mut build_request: impl FnMut(&Inventory, u64) -> anyhow::Result<Request>,
    ) -> anyhow::Result<Option<Signature>> {
        retry_swap(super::INVENTORY_KEY, || {
            let verified = self.read_inventory_state()?.verified;
            let actor =
                Actor::identify(key, OperatorRole::Helpdesk, &verified, &verified.operators)?;
            let inventory = verified.build_inventory();
            let request =
                build_request(&inventory, get_last_index(&verified.requests).saturating_add(1))?;
            check_request(&request, &inventory)?;
            let content = Content::Request { base: verified.get_newest().get_sequence(), request };
            let signed = SignedRecord::sign(&actor.name, key, content)?;
            let RequestOutcome::Recorded(receipt) = submit(&signed.bytes)? else { return Ok(None) };
            self.save_record_copy(&signed);
            Ok(Some(receipt))
        })
    }

    /// On the hub with `hub_key`: checks and stores the request in `bytes`. Repeating one succeeds.
    pub fn record_request(
        &self,
        bytes: Vec<u8>,
        hub_key: &SigningKey,
    ) -> anyhow::Result<RequestOutcome> {
        let signed = SignedRecord::verify(bytes)?;
        let Content::Request { base, request } = &signed.record.content else {
            anyhow::bail!("only an administrator can change the policy or the inventory");
        };
        let verified = self.read_inventory_state()?.verified;
        // A restored store fails here: it may list an operator who was removed since.
        self.read_policy()?;
        check_signer(&signed, &verified.operators)?;
        if *base != verified.get_newest().get_sequence() {
            return Ok(RequestOutcome::Outdated);
        }
        if !verified.requests.iter().any(|it| it.key == signed.key) {
            check_limits(&signed, &verified.requests)?;
            if get_index(&signed).is_some_and(|index| index <= get_last_index(&verified.requests)) {
                return Ok(RequestOutcome::Outdated);
            }
            check_request(request, &verified.build_inventory())?;
        }
        self.backend.write(&signed.key, &signed.bytes)?;
        retry_swap(REQUEST_MARKER_KEY, || {
            let revision = self.backend.read_revision(REQUEST_MARKER_KEY)?;
            Ok(self.backend.compare_and_swap(REQUEST_MARKER_KEY, revision, &[])?.then_some(()))
        })?;
        self.announce_claims()?;
        // An administrator or a device may intervene, so only the next read shows the outcome.
        let verified = self.read_inventory_state()?.verified;
        if *base != verified.get_newest().get_sequence() {
            return Ok(RequestOutcome::Outdated);
        }
        let inventory = verified.build_inventory();
        match request {
            Request::Tokens { grants, .. } => {
                let keys: HashSet<_> =
                    inventory.iter_unused_tokens().map(|it| it.public_key).collect();
                let is_valid = grants.iter().all(|it| keys.contains(&it.token.public_key));
                Ok(if is_valid { RequestOutcome::Recorded(None) } else { RequestOutcome::Outdated })
            }
            Request::Capture { shop, command, handshake_hash } => {
                let shop_key = inventory.shops[inventory.find_index(shop)?].get_key();
                let keys = [&signed.record.operator_key, &shop_key.context("the shop has no key")?];
                let message = build_receipt_message(keys, handshake_hash, command.as_bytes());
                Ok(RequestOutcome::Recorded(Some(hub_key.sign_message(&message))))
            }
        }
    }

    /// Returns `known`, followed by the store's other requests that may be for `heads`.
    /// It writes those of `known` that the store has lost.
    pub(super) fn read_requests(
        &self,
        known: &[Arc<SignedRecord>],
        heads: &[&Arc<Commit>],
    ) -> anyhow::Result<Vec<Arc<SignedRecord>>> {
        let heads =
            heads.iter().filter(|it| it.attribution.operators.has_role(OperatorRole::Helpdesk));
        let bases =
            known.iter().filter_map(|it| get_base(it)).chain(heads.map(|it| it.get_sequence()));
        let Some(first_base) = bases.min() else { return Ok(Vec::new()) };
        let stored = match self.backend.read_from(REQUEST_PREFIX, &format!("{first_base:020}")) {
            // etcd's roles can be from a backup that has no helpdesk operator.
            Err(error) if format!("{error:#}").contains("etcdserver: permission denied") => {
                return Ok(known.to_vec());
            }
            result => result?,
        };
        let mut stored = HashSet::<_>::from_iter(stored.into_iter().map(|entry| entry.value));
        for lost in known.iter().filter(|it| !stored.remove(&it.bytes)) {
            tracing::warn!("the store has lost the audit record {}", lost.key);
            if let Err(error) = self.backend.write(&lost.key, &lost.bytes) {
                tracing::debug!("cannot write {} again: {error:#}", lost.key);
            }
        }
        let added = stored.into_iter().filter_map(|bytes| SignedRecord::verify(bytes).ok());
        let mut added = Vec::from_iter(added.map(Arc::new));
        added.sort_by(|a, b| (get_index(a), &a.key).cmp(&(get_index(b), &b.key)));
        Ok([known, &added].concat())
    }
}

impl VerifiedInventory {
    /// Keeps those of `requests` that a current helpdesk operator has signed for a head.
    pub(super) fn retain_valid_requests(&self, requests: &mut Vec<Arc<SignedRecord>>) {
        let bases = Vec::from_iter(self.list_heads().iter().map(|head| Some(head.get_sequence())));
        requests.retain(|it| {
            bases.contains(&get_base(it)) && check_signer(it, &self.operators).is_ok()
        });
    }
}

impl MergedInventory {
    /// Gives each token of `requests` to its shop, unless that has a device, or one has used its token.
    pub(super) fn apply_requests(&mut self, requests: &[Arc<SignedRecord>], claims: &Claims) {
        let mut grants = requests.iter().flat_map(|it| list_grants(it)).peekable();
        if grants.peek().is_none() {
            return;
        }
        let find_index = self.inventory.build_index_lookup();
        let tokens = self.inventory.shops.iter().filter_map(|shop| shop.token);
        let mut token_keys: HashSet<_> = tokens.map(|token| token.public_key).collect();
        for TokenGrant { shop, token, .. } in grants {
            let Some(index) = find_index(shop) else { continue };
            let current = self.inventory.shops[index].token.filter(|token| !token.is_used);
            if is_pending(&self.inventory, index)
                && current.is_none_or(|token| !claims.contains_key(&token.public_key))
                && token_keys.insert(token.public_key)
            {
                self.inventory.shops[index].token = Some(*token);
                // The next commit lowers it to its own sequence number.
                self.times.by_shop[index][Part::Token as usize] = u64::MAX;
            }
        }
    }
}

pub(super) fn iter_requested_tokens(
    requests: &[Arc<SignedRecord>],
) -> impl Iterator<Item = EnrollmentToken> {
    requests.iter().flat_map(|it| list_grants(it)).map(|grant| grant.token)
}

fn list_grants(signed: &SignedRecord) -> &[TokenGrant] {
    match &signed.record.content {
        Content::Request { request: Request::Tokens { grants, .. }, .. } => grants,
        _ => &[],
    }
}

/// The highest index of the requests for tokens in `requests`, or 0.
pub(super) fn get_last_index(requests: &[Arc<SignedRecord>]) -> u64 {
    requests.iter().filter_map(|it| get_index(it)).max().unwrap_or(0)
}

fn get_index(signed: &SignedRecord) -> Option<u64> {
    match signed.record.content {
        Content::Request { request: Request::Tokens { index, .. }, .. } => Some(index),
        _ => None,
    }
}

fn get_base(signed: &SignedRecord) -> Option<u64> {
    let Content::Request { base, .. } = signed.record.content else { return None };
    Some(base)
}

fn is_pending(inventory: &Inventory, index: usize) -> bool {
    inventory.shops[index].identity == Identity::Pending && !inventory.disputes.contains_key(&index)
}

fn check_signer(
    SignedRecord { record, .. }: &SignedRecord,
    operators: &Operators,
) -> anyhow::Result<()> {
    let name = operators.check_role(&record.operator_key, OperatorRole::Helpdesk);
    let name = name.map_err(anyhow::Error::msg)?;
    ensure!(name == record.operator, "the request has the key of {name:?}, and another name");
    Ok(())
}

fn check_limits(signed: &SignedRecord, others: &[Arc<SignedRecord>]) -> anyhow::Result<()> {
    let difference = get_unix_time().abs_diff(Duration::from_millis(signed.record.time_ms));
    ensure!(
        difference <= MAX_CLOCK_DIFFERENCE,
        "the clocks of the operator and the hub differ by {} s; the limit is {} s",
        difference.as_secs(),
        MAX_CLOCK_DIFFERENCE.as_secs()
    );
    let byte_count = signed.bytes.len() + others.iter().map(|it| it.bytes.len()).sum::<usize>();
    ensure!(
        others.len() < MAX_REQUEST_COUNT && byte_count <= MAX_REQUEST_BYTES,
        "the helpdesk's requests exceed {MAX_REQUEST_COUNT}, or {MAX_REQUEST_BYTES} bytes; an \
         administrator's next push or change of the inventory makes room"
    );
    Ok(())
}

fn check_request(request: &Request, inventory: &Inventory) -> anyhow::Result<()> {
    let lookup = inventory.build_index_lookup();
    let find_index = |name| lookup(name).with_context(|| format!("no shop is named {name:?}"));
    let grants = match request {
        Request::Capture { shop, .. } => return find_index(shop).map(drop),
        Request::Tokens { grants, .. } => grants,
    };
    grants.iter().try_for_each(|TokenGrant { shop, previous, token }| {
        let index = find_index(shop)?;
        ensure!(
            is_pending(inventory, index),
            "the shop {shop:?} is not pending, so only an administrator can issue its token"
        );
        ensure!(
            inventory.shops[index].token == *previous && !token.is_used,
            "the token of the shop {shop:?} has changed meanwhile; repeat the command"
        );
        Ok(())
    })
}
