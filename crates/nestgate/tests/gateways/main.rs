//! Runs real gateway processes in anonymous network namespaces. These tests need root.
#![allow(clippy::unwrap_used)]

mod cluster;
mod datagrams;
mod lifecycle;
mod monitoring;
mod streams;
