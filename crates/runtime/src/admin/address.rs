//! Where the admin socket listens: at its path or, if that disk is full or read-only, at an
//! abstract address that derives from the path.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;

use nestgate_wire::hash_with_label;
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::geteuid;
use tracing::warn;

/// Replaces the socket of a process that has exited.
pub(super) fn bind_listener(path: &Path) -> io::Result<UnixListener> {
    let replace_socket = || {
        if fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket()) {
            fs::remove_file(path)?;
        }
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
        io::Result::Ok(listener)
    };
    replace_socket().or_else(|error| {
        warn!(%error, "cannot create admin_socket {}; using an abstract socket", path.display());
        UnixListener::bind_addr(&Fallback::new(path)?.address)
    })
}

pub(super) fn connect_stream(path: &Path) -> io::Result<UnixStream> {
    let connect_to_fallback = || {
        let stream = UnixStream::connect_addr(&Fallback::new(path)?.address)?;
        check_peer(&stream, path).map(|()| stream)
    };
    UnixStream::connect(path).or_else(|error| connect_to_fallback().or(Err(error)))
}

/// An abstract socket has no file mode, so both ends check the user of the other.
pub(super) fn check_peer(stream: &UnixStream, path: &Path) -> io::Result<()> {
    let user = getsockopt(stream, sockopt::PeerCredentials)?.uid();
    let is_trusted = [0, geteuid().as_raw()].contains(&user) || user == Fallback::new(path)?.owner;
    is_trusted.then_some(()).ok_or(ErrorKind::PermissionDenied.into())
}

struct Fallback {
    address: SocketAddr,
    /// The user who owns the nearest existing directory of the path.
    owner: u32,
}

impl Fallback {
    fn new(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let directory = path.ancestors().find(|path| path.is_dir()).ok_or(ErrorKind::NotFound)?;
        let canonical =
            directory.canonicalize()?.join(path.strip_prefix(directory).unwrap_or(&path));
        let hash = hash_with_label(b"nestgate admin", canonical.as_os_str().as_encoded_bytes());
        let address = SocketAddr::from_abstract_name([&b"nestgate-"[..], &hash].concat())?;
        Ok(Self { address, owner: directory.metadata()?.uid() })
    }
}
