//! The shop, hub and connector state machines.
//!
//! Nothing here reads a clock, opens a socket or draws system randomness. A driver (the runtime or
//! the simulator) operates each machine through [`Gateway`] and [`Edge`].

mod api;
mod bare_probe;
pub mod breakout;
mod budget_exemption;
mod call_quality;
mod connector;
mod dialer;
pub mod dispatch;
mod edge;
mod health;
mod hub;
mod input_wait;
mod leg_keepalive;
mod load;
mod lookup;
mod message;
mod open_retry;
mod overload;
mod path_rules;
mod payment_monitor;
mod policy_agent;
mod settings;
mod shares;
mod shop;
mod shop_event;
mod stall_counter;
mod status;
mod talkers;
mod uplink_log;
mod uplinks;
mod work_queue;

pub use api::*;
pub use budget_exemption::is_budget_exempt;
pub use call_quality::CallQuality;
pub use connector::Connector;
pub use edge::{DrainGroup, Edge, EdgeState, HandoverError};
pub use health::*;
pub use hub::Hub;
pub use hub::acceptor::initiation_queue::get_source_prefix;
pub use load::{DirectedLoad, LoadSample, UplinkLoad};
pub use lookup::{FlowPresence, LookupKey, LookupKind, LookupRequest};
pub use message::DiagnosticMessage;
pub use nestgate_cluster::compute_rank;
pub use nestgate_flow::{PacketHeaders, PacketKind};
pub use nestgate_proxy::{MAX_GSO_SEGMENTS, SegmentLayout, complete_checksum};
pub use open_retry::OpenRetry;
pub use settings::*;
pub use shop::{DiagnosisKeys, Shop};
pub use status::*;
pub use talkers::{Conversation, Talker, rank_talkers};
pub use uplinks::{
    StoredUplinks, UplinkChange, UplinkReading, UplinkSettings, UplinkSockets, UplinkUsage,
};
