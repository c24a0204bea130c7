//! The hub's side of enrollment. It shares nothing with the forwarding threads.

use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_policy::VerifyingKey;
use nestgate_wire::SecretKey;

use super::channel::Channel;
use super::{Enrollment, Response};
use crate::config::HubConfig;
use crate::store::{Claim, InventoryView, Store, TokenRefusal};

/// The most open connections, each with a thread. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 64;
/// A device sends its request as soon as it has connected.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The most hubs in a response, and so in a shop's configuration.
const MAX_BOOTSTRAP_HUBS: usize = 32;
/// The pause after a failed `accept`, such as for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `enrollment_listen`, if it is set, until the process exits.
pub fn start_enrollment_service(config: &HubConfig) -> anyhow::Result<Option<EnrollmentService>> {
    let Some(address) = config.enrollment_listen else { return Ok(None) };
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot bind `enrollment_listen` {address}"))?;
    let service = Arc::new(Service {
        key: config.gateway.read_key()?,
        policy_key: config.gateway.policy_key,
        store: Store::open_as_gateway(&config.store, &config.gateway)?,
        view: Mutex::default(),
        permits: Arc::default(),
    });
    let builder = thread::Builder::new().name("enrollment".to_owned());
    let (service, own_service) = (EnrollmentService(service.clone()), EnrollmentService(service));
    builder.spawn(move || accept_connections(&listener, &own_service))?;
    Ok(Some(service))
}

/// Serves the connections of one listener.
pub struct EnrollmentService(Arc<Service>);

struct Service {
    key: SecretKey,
    policy_key: VerifyingKey,
    store: Store,
    /// The lock limits the service to one core, and keeps its writes from conflicting.
    view: Mutex<Option<InventoryView>>,
    /// Each connection holds a reference.
    permits: Arc<()>,
}

fn accept_connections(listener: &TcpListener, service: &EnrollmentService) {
    for stream in listener.incoming() {
        let Ok(stream) = stream else {
            thread::sleep(ACCEPT_RETRY_DELAY);
            continue;
        };
        service.start_connection(stream, None);
    }
}

impl EnrollmentService {
    /// Serves a blocking `stream` on a new thread, inside `session` if there is one.
    pub fn start_connection(&self, stream: TcpStream, session: Option<rustls::Connection>) {
        let permit = self.0.permits.clone();
        if Arc::strong_count(&permit) > MAX_CONNECTIONS + 1 {
            return;
        }
        let service = Arc::clone(&self.0);
        let result = thread::Builder::new().spawn(move || {
            let _permit = permit;
            if let Err(error) = service.serve_connection(stream, session) {
                tracing::debug!("an enrollment connection failed: {error:#}");
            }
        });
        if let Err(error) = result {
            tracing::warn!("cannot start an enrollment thread: {error}");
        }
    }
}

impl Service {
    fn serve_connection(
        &self,
        stream: TcpStream,
        session: Option<rustls::Connection>,
    ) -> anyhow::Result<()> {
        let remote = stream.peer_addr()?;
        let mut channel = Channel::new(stream, session, &self.key, None)?;
        let claim: Claim = channel.receive_request(REQUEST_TIMEOUT)?;
        let is_own_key = channel.get_peer_key() == Some(&claim.device_key.exchange[..]);
        ensure!(is_own_key, "the request has a key other than the handshake's");
        let response = match self.enroll_shop(&claim) {
            Ok(enrollment) => {
                tracing::info!(shop = enrollment.name, %remote, "enrolled a shop");
                Response::Enrolled(enrollment)
            }
            Err(error) => {
                tracing::warn!(%remote, "refused an enrollment token: {error:#}");
                let refusal = error.downcast_ref::<TokenRefusal>();
                refusal.map_or(Response::Unavailable, |cause| Response::Refused(cause.to_string()))
            }
        };
        channel.send_response(&response)
    }

    fn enroll_shop(&self, claim: &Claim) -> anyhow::Result<Enrollment> {
        let mut view = self.view.lock().unwrap_or_else(PoisonError::into_inner);
        // A read of the inventory can reveal a restore.
        self.store.refresh_view(&mut view)?;
        // A restored store fails here: it may have tokens that were used or revoked since.
        let policy = self.store.read_policy()?.verify(&self.policy_key)?;
        let hub_keys = policy.hubs().iter().map(|hub| hub.key);
        let keys = hub_keys.chain(policy.connectors().iter().map(|connector| connector.key));
        let reserved_ids: Vec<_> = keys.map(|key| key.derive_id()).collect();
        let shop = self.store.record_claim(&mut view, claim, &reserved_ids)?;
        let services = policy.services().iter().enumerate();
        Ok(Enrollment {
            hubs: policy.hubs().iter().take(MAX_BOOTSTRAP_HUBS).cloned().collect(),
            service_prefixes: services
                .filter(|(index, _)| policy.is_service_allowed(&shop.group, *index))
                .flat_map(|(_, service)| service.prefixes.clone())
                .collect(),
            shop_ranges: view.iter().flat_map(InventoryView::compute_shop_ranges).collect(),
            name: shop.name,
        })
    }
}
