//! Packet formats, identifiers and the path signal.

mod capacity;
mod counter;
mod flow;
pub mod frame;
#[cfg(fuzzing)]
pub mod fuzzing;
mod histogram;
mod identifier;
mod key;
mod noise;
pub mod packet;
mod prefetch;
mod rate_limit;
mod record;
mod route;
mod signal;
mod time;
mod version;

pub use capacity::SpareCapacity;
pub use counter::{ClassCounters, DropCause, DropCounters};
pub use flow::{FlowEnd, FlowTuple, ResetReason, Transport};
pub use histogram::Histogram;
pub use identifier::{Attachment, Class, GatewayId, LinkKind, MAX_PATHS, PolicyVersion, Role};
pub use key::{KeyError, PublicKey, SecretKey, hash_with_label};
pub use noise::create_noise_builder;
pub use prefetch::{prefetch_span, prefetch_start, prefetch_value};
pub use rate_limit::RateLimits;
pub use record::{MAX_RECORD_BODY, RecordError, decode_record_body, encode_record, split_record};
pub use route::{
    AgeBoundSource, ClockCredit, HostClock, Impairment, MAX_REALTIME_DELAY, Routes, UtcOffset,
    compute_age_bound, is_realtime_capable,
};
pub use signal::{PROBE_RTT_PERIOD, PacketCounts, PathCondition, PathSignal, PathState};
pub use time::{DRIFT_DIVISOR, MAX_REALTIME_AGE, Timestamp};
pub use version::VersionRange;

/// Appends `message` to `buffer` in the postcard format.
pub fn encode_message(message: &impl serde::Serialize, buffer: &mut Vec<u8>) {
    #[cfg(fuzzing)]
    let start = buffer.len();
    postcard::to_extend(message, buffer).expect("protocol messages have known lengths");
    #[cfg(fuzzing)]
    fuzzing::corrupt_plaintext(std::any::type_name_of_val(message), buffer, start);
}

/// Decodes a postcard message, and returns it with the bytes that follow it.
pub fn decode_message<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).ok()
}
