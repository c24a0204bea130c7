//! Violations of the session protocol.

use crate::flow_descriptor::FlowId;

/// The peer sent something that a correct implementation never sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("opened {flow:?}, which is not its own or not above {highest_id}")]
    InvalidFlowId { flow: FlowId, highest_id: u64 },
    #[error("opened more than {limit} flows")]
    TooManyFlows { limit: usize },
    #[error("sent more than {limit} pieces of one stream out of order")]
    TooManyPieces { limit: usize },
    #[error("sent {flow:?} up to offset {offset}, beyond its window or end at {limit}")]
    DataBeyondLimit { flow: FlowId, offset: u64, limit: u64 },
    #[error("ended {flow:?} at {length}, a second time or below offset {received_offset}")]
    InvalidEnd { flow: FlowId, length: u64, received_offset: u64 },
    #[error("acknowledged offset {offset} or the end of {flow:?}, which has {length} bytes so far")]
    AcknowledgedUnsentData { flow: FlowId, offset: u64, length: u64 },
}
