//! What the outer layer tells the inner layer about a path.

use crate::identifier::named_enum;

named_enum! {
    /// Whether a path carries packets, and if not, what is known about the cause.
    PathState[4] {
        /// No packet has been acknowledged yet.
        Connecting = "connecting",
        /// Packets are acknowledged.
        Up = "up",
        /// Packets arrive from the peer, but the peer acknowledges none of ours.
        SendFailed = "send_failed",
        /// Nothing arrives from the peer.
        Silent = "silent",
    }
}
