//! The operator's commands and the store, through the `nestgate` binary and real etcd members.

#![cfg(test)]

mod audit;
mod cluster;
mod config;
mod enrollment;
mod etcd;
mod fixture;
mod fleet;
mod fleet_view;
mod operators;
mod policy;
mod shops;
mod store;
mod stored_data;
mod trust;
