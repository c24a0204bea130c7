//! A hub's part in the audit trail: it stores the requests of helpdesk operators, and tells which records
//! its disk names.

use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, anyhow};
use nestgate_control::config::{GatewayConfig, StoreConfig};
use nestgate_control::store::{RequestOutcome, Store, list_audit_evidence};
use nestgate_policy::SigningKey;
use nestgate_wire::Role;
use ureq::http::Method;

use super::http::{Request, Response};
use super::remote::{encode_json, send_request, send_request_with_body};

/// Serves `/audit` on a hub's status port.
pub(crate) struct AuditService {
    config: GatewayConfig,
    key: SigningKey,
    /// The lock limits the service to one core.
    store: Mutex<Store>,
}

impl AuditService {
    /// Returns `None` except in a hub. It does not contact the store yet.
    pub(crate) fn open(
        store: Option<&StoreConfig>,
        gateway: &GatewayConfig,
    ) -> anyhow::Result<Option<Arc<Self>>> {
        let Some(store) = store.filter(|_| gateway.role == Role::Hub) else { return Ok(None) };
        let store = Mutex::new(Store::open_as_gateway(store, gateway)?);
        Ok(Some(Arc::new(Self { config: gateway.clone(), key: gateway.read_key()?.into(), store })))
    }

    pub(super) fn list_evidence(&self) -> io::Result<Response> {
        encode_json(&list_audit_evidence(&self.config))
    }

    pub(super) fn record_request(&self, request: &Request) -> io::Result<Response> {
        let store = self.store.lock().unwrap_or_else(PoisonError::into_inner);
        let result =
            store.record_request(request.body.clone(), &self.key).map_err(|it| format!("{it:#}"));
        if let Err(cause) = &result {
            tracing::warn!(cause, "refused an operator's request");
        }
        encode_json(&result)
    }
}

/// Returns the keys of the audit records that the disk of the hub at `address` names.
pub fn fetch_audit_evidence(
    address: impl Display,
    token: Option<&str>,
) -> anyhow::Result<Vec<String>> {
    send_request(Method::GET, &format!("{address}/audit"), &[], token)
        .with_context(|| format!("cannot ask the hub at the metrics_address {address}"))
}

/// Gives a helpdesk operator's signed `request` to the hub at `address`.
pub fn submit_audit_request(
    address: impl Display,
    token: Option<&str>,
    request: &[u8],
) -> anyhow::Result<RequestOutcome> {
    let target = format!("{address}/audit");
    send_request_with_body::<Result<_, String>>(Method::POST, &target, &[], token, request)
        .and_then(|result| {
            result.map_err(|cause| anyhow!("{}", cause.replace(char::is_control, " ")))
        })
        .with_context(|| format!("the hub at the metrics_address {address}"))
}
