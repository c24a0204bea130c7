//! The listeners and devices that pass from one process to the next, by name.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use socket2::{SockRef, Socket};

type Descriptor = dyn AsFd + Send + Sync;

static REGISTRY: Mutex<Registry> = Mutex::new(Registry { open: Vec::new(), inherited: Vec::new() });

/// Both lists are in the order of opening, which distinguishes equal names.
struct Registry {
    open: Vec<(String, Weak<Descriptor>)>,
    inherited: Vec<(String, OwnedFd)>,
}

/// Returns the predecessor's descriptor with `name`, or else calls `open`. While the result is alive,
/// a successor is offered it. `name` must contain every setting that `open` depends on.
pub(crate) fn inherit_or_open<T: AsFd + From<OwnedFd> + Send + Sync + 'static>(
    name: String,
    open: impl FnOnce() -> io::Result<T>,
) -> io::Result<Arc<T>> {
    let inherited = lock_registry().inherited.extract_if(.., |(other, _)| *other == name).next();
    let value = Arc::new(inherited.map_or_else(open, |(_, descriptor)| Ok(descriptor.into()))?);
    let mut registry = lock_registry();
    registry.open.retain(|(_, descriptor)| descriptor.strong_count() > 0);
    registry.open.push((name, Arc::<T>::downgrade(&value)));
    Ok(value)
}

/// Binds `socket`, also if unclaimed sockets of the predecessor have the port at an overlapping address.
/// This process closes its copies of those, so that they end with the predecessor.
pub(crate) fn bind_beside_predecessor(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    let error = match socket.bind(&address.into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => error,
        result => return result,
    };
    let has_port = |(_, descriptor): &mut (String, OwnedFd)| {
        let other = SockRef::from(&*descriptor);
        let other_address = other.local_addr().ok().and_then(|address| address.as_socket());
        other.r#type().ok() == socket.r#type().ok()
            && other_address.is_some_and(|other| {
                other.port() == address.port()
                    && (other.ip().is_unspecified() || address.ip().is_unspecified())
            })
    };
    let replaced: Vec<_> = lock_registry().inherited.extract_if(.., has_port).collect();
    if replaced.is_empty() {
        return Err(error);
    }
    replaced.iter().try_for_each(|(_, other)| SockRef::from(other).set_reuse_port(true))?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())
}

/// Includes the unclaimed descriptors, which the previous configuration needs in a rollback.
pub(super) fn list_open_descriptors() -> io::Result<(Vec<String>, Vec<Arc<Descriptor>>)> {
    let registry = lock_registry();
    let open = registry.open.iter().filter_map(|(name, it)| Some((name.clone(), it.upgrade()?)));
    let unclaimed = (registry.inherited.iter())
        .map(|(name, it)| Ok((name.clone(), Arc::new(it.try_clone()?) as Arc<Descriptor>)));
    open.map(Ok).chain(unclaimed).collect()
}

/// Replaces the inherited descriptors, and closes those that nothing has claimed.
pub(super) fn set_inherited_descriptors(descriptors: Vec<(String, OwnedFd)>) {
    lock_registry().inherited = descriptors;
}

fn lock_registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().expect("no holder of this lock panics")
}
