//! The messages of a session. Each is a [record](nestgate_wire::encode_record): new variants and
//! fields go last.

use nestgate_wire::{Attachment, GatewayId, ResetReason};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::flow_descriptor::{FlowId, FlowOpening, Owner, RoutedOpening};

/// A reliable message. These form the bytes of flow 0, so they arrive once and in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    Open(FlowId, FlowOpening),
    /// The sender's stream ends after `length` bytes.
    Finish {
        flow: FlowId,
        length: u64,
    },
    /// The application's host has `offset` bytes, and the end of stream if `finished`.
    Delivered {
        flow: FlowId,
        offset: u64,
        finished: bool,
    },
    /// The flow is closed. Without a reason, it is a datagram flow that went idle.
    Close(FlowId, Option<ResetReason>),
    /// The destination's host has accepted the connection, with a SYN-ACK that had `dscp`.
    Connected {
        flow: FlowId,
        dscp: u8,
    },
    /// The sender's application has reset its connection, and receives nothing more. Once the
    /// sender knows its stream's `length`, the receiver delivers those bytes and then resets.
    Abort {
        flow: FlowId,
        length: Option<u64>,
    },
    /// The sender is short of memory: the largest window of `owner`'s flows is halved this often.
    WindowLimit {
        owner: Owner,
        halvings: u8,
    },
    /// The byte at `offset` is TCP out-of-band data. The sender holds it until `UrgentReceived`, so that
    /// it cannot overtake this message.
    Urgent {
        flow: FlowId,
        offset: u64,
    },
    UrgentReceived(FlowId),
    /// A routed ICMP error for a datagram whose receipt has already called it delivered.
    DatagramError(Vec<u8>),
    RoutedOpening(RoutedOpening),
}

/// The start of a QUIC DATAGRAM frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DatagramHeader {
    Report(Report),
    /// An application's datagram, or a fragment of it, follows.
    Application(ApplicationHeader),
    /// A routed IP packet follows. A `number` other than 0 asks for a receipt.
    Routed {
        number: u32,
    },
    /// A copy of the bytes of `flow` from `offset` follows. A subflow's stream holds them too.
    Chunk {
        flow: FlowId,
        offset: u64,
    },
    /// Chunks of video or bulk follow, each with its header. `number` counts a subflow's packets.
    Chunks {
        number: u64,
        /// Whether the flow of the last chunk has no further unsent bytes, for which its write could wait.
        is_drained: bool,
    },
    /// The sender has discarded its flows with this instance of the receiver, which must start a new one.
    Retired {
        instance: u64,
    },
    /// The active hub may have failed. The receiver copies voice and payments through `standby` too.
    HubSuspect {
        standby: GatewayId,
    },
    /// From the shop a probe, and from the connector its echo. Padding follows.
    HubProbe(HubProbe),
    /// The padding of a throughput test follows.
    TestLoad,
    /// Asks for [`TestLoad`](Self::TestLoad) on `path`, and replaces an earlier request.
    TestLoadRequest {
        path: u8,
        duration_ms: u16,
    },
    /// Routed IP packets follow, each with [its header](crate::routed::batch).
    RoutedBatch,
}

/// A probe that crosses one hub to the connector, and back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubProbe {
    /// That hub.
    pub hub: GatewayId,
    /// Identifies the probe.
    pub number: u32,
    /// Whether it is padded to a full packet, in both directions.
    pub is_large: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ApplicationHeader {
    pub(crate) flow: FlowId,
    /// Increases across all flows of the session.
    pub(crate) sequence: u64,
    /// The latest time of delivery on the receiver's raw clock, in units of 2^16 ns.
    pub(crate) deadline: u64,
    /// The index of this fragment and the number of fragments, if there are several.
    pub(crate) fragment: Option<(u8, u8)>,
    /// The DSCP and ECN bits.
    pub(crate) traffic_class: u8,
}

/// The sender's state. The next report repeats or supersedes every field, so a lost one needs no
/// retransmission.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The sender's raw clock in microseconds.
    pub(crate) clock: u64,
    /// The shop's choice of hub, or the latest choice that the connector knows.
    pub(crate) attachment: Option<Attachment>,
    /// Whether the sender waits for a report: one that confirms the attachment, or has receipts.
    pub(crate) needs_answer: bool,
    /// Whether the sender reads [`DatagramHeader::RoutedBatch`]. Release 0.2.1 does not.
    pub(crate) accepts_batches: bool,
    /// The bytes of flow 0 received in order.
    pub(crate) control_offset: u64,
    /// One entry for each usable subflow.
    pub(crate) subflows: Vec<SubflowReceipt>,
    /// The latest datagrams that were delivered or expired.
    pub(crate) datagrams: Vec<DatagramReceipt>,
    /// Present about once per second.
    pub(crate) clock_details: Option<ClockDetails>,
    /// The shop's standby hub.
    pub(crate) standby: Option<GatewayId>,
    /// The percentage of the sender's recent packets that was lost.
    pub(crate) loss_percent: u8,
    /// The sender's batch time in microseconds. Above zero, it asks for fewer and larger packets.
    pub(crate) batch_micros: u16,
    /// The numbers of the latest routed packets that have arrived; `None` if the sender confirms none.
    pub(crate) routed: Option<Vec<DatagramReceipt>>,
    /// The milliseconds within which the sender reports video and bulk. 0 means 100, and that the
    /// sender expects the same of its peer.
    pub(crate) interval_millis: u8,
}

/// What tightens the receiver's bound of the clock offset. Times are microseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockDetails {
    pub(crate) echo: Option<ClockEcho>,
    /// The latest possible UTC at [`Report::clock`], if the sender's wall clock is trusted.
    pub(crate) max_utc_micros: Option<u64>,
    /// The least one-way delay that the sender's operator has declared.
    pub(crate) min_one_way_micros: u32,
}

/// The [`Report::clock`] of the latest received report, and the raw clock at its arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ClockEcho {
    pub(crate) sent_micros: u64,
    pub(crate) received_micros: u64,
}

/// What a subflow has received. It says which chunks need reinjection, and is no acknowledgement of
/// delivery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SubflowReceipt {
    pub(crate) index: u8,
    pub(crate) generation: u8,
    pub(crate) progress: Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Progress {
    /// A priority subflow has the bytes before `offset` of the stream with `index`.
    Stream { index: u64, offset: u64 },
    /// The packets of an elastic subflow.
    Packets(PacketReceipt),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PacketReceipt {
    /// Packets with lower numbers count as lost, unless an earlier receipt has confirmed them.
    pub(crate) start: u64,
    /// From `start`, the numbers of consecutive packets that are alternately received and lost.
    pub(crate) run_lengths: SmallVec<[u64; 2]>,
}

/// Consecutive datagrams with the same outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DatagramReceipt {
    pub(crate) first: u64,
    pub(crate) count: u64,
    pub(crate) expired: bool,
}

#[cfg(test)]
#[path = "../../wire/tests/released/check.rs"]
mod released;

#[test]
fn messages_have_their_released_encoding() {
    released::assert_released_records::<ControlMessage>(include_str!(
        "../../wire/tests/released/control-message.txt"
    ));
    released::assert_released_records::<DatagramHeader>(include_str!(
        "../../wire/tests/released/datagram-header.txt"
    ));
}
