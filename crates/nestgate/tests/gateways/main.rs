//! Runs real gateway processes in anonymous network namespaces. These tests need root.
#![allow(clippy::unwrap_used)]

mod applications;
mod breakout;
mod browser;
mod budget;
mod carrier;
mod central_settings;
mod cluster;
mod datagrams;
mod diagnosis;
mod differential;
mod fail_closed;
mod failed_upgrade;
mod fleet_status;
mod host_changes;
mod host_faults;
mod hub_names;
mod isolation;
mod lifecycle;
mod local_access;
mod monitoring;
mod network;
mod pauses;
mod pools;
mod previous_release;
mod priority;
mod probes;
mod routed;
mod segmentation;
mod staged_policy;
mod streams;
mod tcp_fallback;
mod tcp_semantics;
mod underlay;
mod upgrade;
mod web;
