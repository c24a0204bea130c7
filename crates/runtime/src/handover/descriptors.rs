//! The listeners and devices that pass from one process to the next, by name.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use socket2::{SockRef, Socket, Type};

use crate::socket::{covers_address, covers_forward_address};

type Descriptor = dyn AsFd + Send + Sync;

static REGISTRY: Mutex<Registry> =
    Mutex::new(Registry { open: Vec::new(), inherited: Vec::new(), replaced: Vec::new() });

/// `open` and `inherited` are in the order of opening, which distinguishes equal names.
struct Registry {
    open: Vec<(String, Weak<Descriptor>)>,
    inherited: Vec<(String, OwnedFd)>,
    /// The inherited sockets that this process has closed. The predecessor may still have them open.
    replaced: Vec<Binding>,
}

/// The type and local address of a socket.
#[derive(Clone, Copy)]
struct Binding {
    kind: Type,
    address: SocketAddr,
}

impl Binding {
    /// Returns `None` unless `descriptor` is an IP socket.
    fn from_descriptor(descriptor: &impl AsFd) -> Option<Self> {
        let socket = SockRef::from(descriptor);
        Some(Self { kind: socket.r#type().ok()?, address: socket.local_addr().ok()?.as_socket()? })
    }

    fn overlaps(self, other: Self) -> bool {
        self.kind == other.kind
            && (covers_address(self.address, other.address)
                || covers_address(other.address, self.address))
    }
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
///
/// An interface without a carrier may have no address yet, so a process without a predecessor also binds
/// an absent address. A reload fails for it instead, which stops nothing.
pub(crate) fn bind_beside_predecessor(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    let error = match socket.bind(&address.into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrInUse => error,
        Err(error)
            if error.kind() == io::ErrorKind::AddrNotAvailable
                && lock_registry().inherited.is_empty() =>
        {
            tracing::warn!(%address, "no interface has this address; listening from when one does");
            // Linux applies this option to IPv6 sockets too.
            socket.set_freebind_v4(true)?;
            return socket.bind(&address.into());
        }
        result => return result,
    };
    let binding = Binding { kind: socket.r#type()?, address };
    let overlaps = |other: Binding| binding.overlaps(other);
    let Registry { open, inherited, replaced } = &mut *lock_registry();
    // SO_REUSEPORT would hide a conflict within the configuration until the next start.
    if open.iter().filter_map(|(_, it)| Binding::from_descriptor(&it.upgrade()?)).any(overlaps) {
        return Err(error);
    }
    for (_, other) in
        inherited.extract_if(.., |(_, it)| Binding::from_descriptor(it).is_some_and(overlaps))
    {
        SockRef::from(&other).set_reuse_port(true)?;
        replaced.extend(Binding::from_descriptor(&other));
    }
    if !replaced.iter().copied().any(overlaps) {
        return Err(error);
    }
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())
}

/// Takes the predecessor's TCP listeners on the other addresses that the wildcard `address` covers,
/// and lets a socket bind beside them. The kernel prefers them while any process has them open.
pub(crate) fn take_covered_listeners(address: SocketAddr) -> io::Result<Vec<(String, Socket)>> {
    let Registry { inherited, replaced, .. } = &mut *lock_registry();
    let is_covered = |it: Binding| {
        it.kind == Type::STREAM
            && it.address != address
            && covers_forward_address(address, it.address)
    };
    let covered =
        inherited.extract_if(.., |(_, it)| Binding::from_descriptor(it).is_some_and(is_covered));
    let take_listener = |(name, descriptor): (String, OwnedFd)| {
        replaced.extend(Binding::from_descriptor(&descriptor));
        let socket = Socket::from(descriptor);
        socket.set_reuse_port(true).map(|()| (name, socket))
    };
    covered.map(take_listener).collect()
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
    let mut registry = lock_registry();
    registry.inherited = descriptors;
    registry.replaced.clear();
}

fn lock_registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().expect("no holder of this lock panics")
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use socket2::Domain;

    use super::*;

    #[test]
    fn wildcard_listener_is_split_into_addresses_that_do_not_overlap() {
        for kind in [Type::STREAM, Type::DGRAM] {
            let open_listener = |ip: Ipv4Addr, port: u16| {
                let socket = Socket::new(Domain::IPV4, kind, None)?;
                bind_beside_predecessor(&socket, (ip, port).into())?;
                if kind == Type::STREAM {
                    socket.listen(1)?;
                }
                Ok(socket)
            };
            let predecessor = open_listener(Ipv4Addr::UNSPECIFIED, 0).unwrap();
            let port = Binding::from_descriptor(&predecessor).unwrap().address.port();
            let inherited = predecessor.try_clone().unwrap().into();
            set_inherited_descriptors(vec![("wildcard".to_owned(), inherited)]);
            let results = [[127, 0, 0, 1], [127, 0, 0, 2], [0; 4]]
                .map(|ip| inherit_or_open(format!("{ip:?}"), || open_listener(ip.into(), port)));
            let errors = results.each_ref().map(|it| it.as_ref().err().map(io::Error::kind));
            assert_eq!(errors, [None, None, Some(io::ErrorKind::AddrInUse)], "{kind:?}");
        }
    }
}
