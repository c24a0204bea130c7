//! The interface between a shop or a connector and its applications' sockets.

use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::{Class, FlowTuple, GatewayId, ResetReason, Timestamp};

use super::{EdgeState, HandoverError};
#[cfg(doc)]
use crate::Event;
use crate::{
    Confirmation, DatagramId, DatagramOutcome, FlowHandle, FlowRecord, FlowRequest, Gateway,
    PacketHeaders, Refusal, ResourceBudget, StreamView,
};

/// The application side of a shop or a connector.
///
/// Methods that take a closed or unknown [`FlowHandle`] do nothing.
pub trait Edge: Gateway {
    /// Makes video and bulk leave in bursts of `batch_time`, which saves CPU time and delays voice
    /// by up to as much. It is zero at the start.
    fn set_batch_time(&mut self, _batch_time: Duration) {}

    /// Takes the state of the host's clock, on which the age bound of real-time datagrams rests.
    /// Without a call, the gateway's clock counts as raw, and nothing is declared.
    fn set_host_clock(&mut self, _clock: nestgate_wire::HostClock) {}

    /// Replaces the default limits on flows and memory. Call it before any other method.
    fn set_budget(&mut self, _budget: Arc<ResourceBudget>) {}

    /// Opens a flow from a local application. Data can be written at once, but a driver that can
    /// delay the application's TCP handshake does so until [`Event::StreamConnected`].
    fn open_flow(&mut self, now: Timestamp, request: FlowRequest) -> Result<FlowHandle, Refusal>;

    /// Like [`open_flow`](Self::open_flow), for a static port forward. The flow counts against the
    /// share of `client`, whose address is not in the request.
    fn open_forwarded_flow(
        &mut self,
        now: Timestamp,
        request: FlowRequest,
        _client: IpAddr,
    ) -> Result<FlowHandle, Refusal> {
        self.open_flow(now, request)
    }

    /// Reports that the opener of a stream has retransmitted its SYN. If the far gateway is
    /// unreachable and another has replaced it, the flow ends with [`ResetReason::PeerLost`].
    fn check_pending_stream(&mut self, _now: Timestamp, _flow: FlowHandle) {}

    /// Reports that the destination of an [`Event::FlowOpened`] has accepted the connection, with a
    /// SYN-ACK that had `dscp`.
    fn confirm_connection(&mut self, _now: Timestamp, _flow: FlowHandle, _dscp: u8) {}

    /// Reports that the local application has reset its connection. The far application gets the
    /// reset after the bytes that precede it. Unless `is_drained`, the driver still has some of
    /// those to write, and calls this again afterwards.
    fn abort_stream(&mut self, now: Timestamp, flow: FlowHandle, _is_drained: bool) {
        self.reset_flow(now, flow, ResetReason::Application);
    }

    /// Ends a flow, and discards its undelivered bytes. [`Event::FlowClosed`] follows.
    fn reset_flow(&mut self, now: Timestamp, flow: FlowHandle, reason: ResetReason);

    /// The class of an open flow, if the gateway has classes.
    fn get_flow_class(&mut self, _flow: FlowHandle) -> Option<Class> {
        None
    }

    /// The tuple of an open flow whose opener has another connector to try after a refusal.
    fn find_retryable_tuple(&self, _flow: FlowHandle) -> Option<FlowTuple> {
        None
    }

    /// The far gateway of an open flow, and the address of the application that has opened it.
    fn find_flow_opener(&self, _flow: FlowHandle) -> Option<(GatewayId, IpAddr)> {
        None
    }

    /// Whether a stream is video or bulk that awaits no response, so that its bytes may wait for more.
    fn is_stream_one_way(&mut self, _flow: FlowHandle) -> bool {
        false
    }

    /// The bytes of memory that the budget allows for the receive buffer of a stream's socket.
    fn get_socket_buffer_size(&mut self, _flow: FlowHandle) -> Option<usize> {
        None
    }

    /// Asks for a larger such buffer. [`Event::SocketBufferResized`] follows as far as the stream's
    /// deliveries and the budget allow `size` bytes.
    fn request_socket_buffer(&mut self, _flow: FlowHandle, _size: usize) {}

    /// For a stream that continues in another flow: whether its far application has reset. The caller
    /// then calls `abort_stream` for that flow, whose receiver's gateway decides how long to wait.
    fn forward_abort(&mut self, _flow: FlowHandle) -> bool {
        false
    }

    /// How many bytes [`write_stream`](Self::write_stream) accepts now. After it has returned 0,
    /// [`Event::StreamWritable`] announces new capacity.
    fn poll_write_capacity(&mut self, flow: FlowHandle) -> usize;

    /// Appends application bytes, at most the write capacity.
    fn write_stream(&mut self, now: Timestamp, flow: FlowHandle, mut data: &[u8]) {
        let length = data.len();
        // The only error is a closed flow.
        _ = self.write_stream_from(now, flow, &mut data, length);
    }

    /// Like [`write_stream`](Self::write_stream), with one vectored read of at most `max_length` bytes
    /// from `source` into the stream's buffer. Returns its result, or `WouldBlock` for a closed flow.
    fn write_stream_from(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        source: &mut dyn Read,
        max_length: usize,
    ) -> io::Result<usize>;

    /// Reports that the next byte to be written is TCP out-of-band data. The write capacity can become
    /// 0.
    fn mark_out_of_band(&mut self, _flow: FlowHandle) {}

    /// Marks the end of the local application's bytes (a TCP half-close).
    fn finish_stream(&mut self, now: Timestamp, flow: FlowHandle);

    /// Whether the far application's host has all of the local application's bytes, and their end.
    fn is_finish_acknowledged(&mut self, _flow: FlowHandle) -> bool {
        false
    }

    /// The received bytes that are next in order. Those that a driver consumes within a few calls of
    /// [`advance`](Gateway::advance) are never copied.
    fn peek_stream(&self, flow: FlowHandle) -> StreamView<'_>;

    /// Removes `length` bytes that the driver has written to the application's socket. Returns whether
    /// [`confirm_delivery`](Self::confirm_delivery) may wait for [`Event::ConfirmationRequested`].
    fn consume_stream(&mut self, flow: FlowHandle, length: usize) -> Confirmation;

    /// Reports that the first `offset` bytes, and the end of stream if `finished`, are in the
    /// application host's receive queue. Only this acknowledges bytes to the sender.
    fn confirm_delivery(&mut self, now: Timestamp, flow: FlowHandle, offset: u64, finished: bool);

    /// Queues a datagram that the kernel received at `received_at`. The driver reports a refusal
    /// to the sender as an ICMP error.
    fn send_datagram(
        &mut self,
        now: Timestamp,
        flow: FlowHandle,
        received_at: Timestamp,
        traffic_class: u8,
        payload: &[u8],
    ) -> Result<(), Refusal>;

    /// Whether `send_datagram` would find a path for `flow`. Unlike that, it counts no refusal.
    fn has_datagram_path(&self, _flow: FlowHandle) -> bool {
        true
    }

    /// Reports what became of an [`Event::Datagram`].
    fn confirm_datagram(
        &mut self,
        now: Timestamp,
        datagram_id: DatagramId,
        outcome: DatagramOutcome,
    );

    /// Queues an IP packet from the TUN device.
    fn send_ip_packet(&mut self, now: Timestamp, packet: &[u8]) -> Result<(), Refusal> {
        self.send_ip_segments(now, packet, None)
    }

    /// Like [`send_ip_packet`](Self::send_ip_packet). With a `layout`, `packet` is a GSO packet. That
    /// is never held for a path, so after a refusal the driver sends its segments one by one.
    fn send_ip_segments(
        &mut self,
        now: Timestamp,
        packet: &[u8],
        layout: Option<crate::SegmentLayout>,
    ) -> Result<(), Refusal>;

    /// Reports each routed packet without a confirmation as undelivered, because the gateway exits.
    fn discard_routed_packets(&mut self) {}

    /// Counts packets that the TUN device has dropped. Their class is unknown, so they count as bulk.
    fn record_routed_drops(&mut self, _packet_count: u64) {}

    /// Whether a datagram that has no flow must go to [`send_ip_packet`](Self::send_ip_packet),
    /// because it is not real-time.
    fn is_routed(&mut self, _now: Timestamp, _request: FlowRequest) -> bool {
        false
    }

    /// Whether a local application's packet with `headers` belongs to a flow that has been routed.
    fn has_routed_flow(&self, _now: Timestamp, _headers: &PacketHeaders) -> bool {
        false
    }

    /// Whether a datagram flow that the far gateway has opened continues one of the local application.
    fn is_reply_flow(&self, _now: Timestamp, _flow: FlowHandle) -> bool {
        false
    }

    /// Tells the far application of a datagram flow that the local application's port is closed.
    fn report_closed_port(&mut self, _now: Timestamp, _flow: FlowHandle) {}

    /// Copies what a new process needs to continue every flow. Call it when no event is queued.
    /// Afterwards, only one of the two gateways may run.
    fn export_state(&mut self) -> Result<EdgeState, HandoverError> {
        Err(HandoverError::Unsupported)
    }

    /// Continues the flows of `state`, with their handles, in a gateway that has had no input.
    fn import_state(&mut self, _now: Timestamp, _state: EdgeState) -> Result<(), HandoverError> {
        Err(HandoverError::Unsupported)
    }

    /// The state of every open flow, for the flow log.
    fn iter_flow_records(&self) -> Box<dyn Iterator<Item = FlowRecord> + '_>;
}
