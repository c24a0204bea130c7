//! The descriptors of a worker's epoll set, and their tokens.

use std::io;
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

/// What an epoll token refers to. The payload is an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// The timer or the command channel.
    Wakeup,
    Tunnel(usize),
    ClockStep,
    /// A notification about a link, a route or a neighbor.
    NetworkChange,
    TunDevice(usize),
    Listener(usize),
    Stream(usize),
    Datagram(usize),
    Tls(usize),
}

impl From<Source> for Token {
    fn from(source: Source) -> Self {
        let (kind, index) = match source {
            Source::Wakeup => (0, 0),
            Source::Tunnel(index) => (1, index),
            Source::ClockStep => (2, 0),
            Source::NetworkChange => (2, 1),
            Source::TunDevice(index) => (3, index),
            Source::Listener(index) => (4, index),
            Source::Stream(index) => (5, index),
            Source::Datagram(index) => (6, index),
            Source::Tls(index) => (7, index),
        };
        Self(index << 3 | kind)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Self {
        match token & 7 {
            1 => Self::Tunnel(token >> 3),
            2 if token >> 3 == 0 => Self::ClockStep,
            2 => Self::NetworkChange,
            3 => Self::TunDevice(token >> 3),
            4 => Self::Listener(token >> 3),
            5 => Self::Stream(token >> 3),
            6 => Self::Datagram(token >> 3),
            7 => Self::Tls(token >> 3),
            _ => Self::Wakeup,
        }
    }
}

/// Adds `source` to an epoll set, edge-triggered. Closing the descriptor removes it.
pub(crate) fn register_source(
    registry: &Registry,
    source: &impl AsRawFd,
    token: Token,
    interest: Interest,
) -> io::Result<()> {
    registry.register(&mut SourceFd(&source.as_raw_fd()), token, interest)
}
