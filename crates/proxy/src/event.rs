//! What a session tells its owner.

use bytes::Bytes;
use nestgate_wire::{Attachment, FlowEnd, ResetReason};

use crate::datagram::{ReceivedDatagram, UndeliveredDatagram};
use crate::flow_descriptor::{FlowId, FlowOpening, FlowSummary, RoutedOpening};

/// What a session tells its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SessionEvent {
    /// The peer opened a flow. The owner accepts or resets it.
    Opened(FlowId, FlowOpening),
    /// A local stream has sent its opening, and has the second identifier instead of the first.
    Renumbered(FlowId, FlowId),
    /// The opener of a stream may complete its handshake, with this DSCP.
    Connected(FlowId, u8),
    /// A stream has new bytes, or its end.
    Readable(FlowId),
    /// The owner now confirms what is delivered of a stream, after [`Confirmation::Deferred`](crate::Confirmation).
    ConfirmationRequested(FlowId),
    /// The byte at this offset of a received stream is TCP out-of-band data.
    OutOfBand(FlowId, u64),
    /// A stream has write capacity again.
    Writable(FlowId),
    /// The receive buffer of a stream's socket should have this many bytes.
    SocketBufferResized(FlowId, usize),
    /// A flow has ended.
    Closed(Box<FlowSummary>, FlowEnd),
    /// A stream that a shop has accepted early has ended before any of its bytes has reached the
    /// destination. Another session can [reopen](crate::FlowTable::reopen_stream) it.
    Detached {
        /// Its last state.
        summary: Box<FlowSummary>,
        /// Why it has ended.
        reason: ResetReason,
        /// All that the local application has written.
        bytes: Vec<u8>,
        /// Whether the end of stream follows them.
        is_finished: bool,
    },
    /// A datagram has arrived.
    Datagram(ReceivedDatagram),
    /// A datagram of this end expired or was lost.
    Undelivered(UndeliveredDatagram),
    /// A routed IP packet has arrived. Its contents are not checked. With a `segment_size` other than
    /// 0, it is a GSO packet with a valid [layout](crate::SegmentLayout).
    Routed {
        /// The IP packet.
        packet: Bytes,
        /// The payload of each of its segments.
        segment_size: u16,
    },
    /// The peer says who has opened a routed flow.
    RoutedOpened(RoutedOpening),
    /// A routed IP packet of this end was dropped from its queue, or has no receipt.
    RoutedExpired(Vec<u8>),
    /// At the connector: the shop has chosen a hub.
    Attached(Attachment),
}
