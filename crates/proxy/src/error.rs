//! Violations of the session protocol.

/// The peer sent something that a correct implementation never sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProtocolError(pub(crate) &'static str);
