//! `tracing` output with the virtual time and the name of the running gateway.

use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::sync::Mutex;

use anyhow::Context;
use nestgate_wire::Role;
use tracing::Dispatch;
use tracing_subscriber::filter::{EnvFilter, dynamic_filter_fn};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use super::SimOptions;
use crate::history::GatewayIndex;

thread_local! {
    /// The scenario time in seconds and the gateway that this thread is running.
    static CURRENT: Cell<(f64, GatewayIndex)> =
        const { Cell::new((0.0, GatewayIndex { role: Role::Shop, index: 0 })) };
}

pub(super) fn set_log_context(time_s: f64, gateway: GatewayIndex) {
    CURRENT.set((time_s, gateway));
}

pub(super) fn get_gateway_name(gateway: GatewayIndex) -> String {
    format!("{}-{}", gateway.role, gateway.index)
}

pub(crate) fn create_dispatch(options: &SimOptions) -> anyhow::Result<Dispatch> {
    let Some(filter) = &options.log_filter else { return Ok(Dispatch::none()) };
    let filter = EnvFilter::try_new(filter).context("invalid log filter")?;
    let writer = match &options.log_path {
        Some(path) => BoxMakeWriter::new(Mutex::new(
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?,
        )),
        None => BoxMakeWriter::new(std::io::stderr),
    };
    let names = options.log_gateways.clone();
    let gateway_filter = dynamic_filter_fn(move |_, _| {
        names.is_empty() || names.contains(&get_gateway_name(CURRENT.get().1))
    });
    let layer = tracing_subscriber::fmt::layer()
        .with_ansi(false)
        .with_writer(writer)
        .with_timer(write_context as fn(&mut Writer<'_>) -> fmt::Result)
        .with_filter(gateway_filter);
    Ok(Dispatch::new(tracing_subscriber::registry().with(layer).with(filter)))
}

fn write_context(writer: &mut Writer<'_>) -> fmt::Result {
    let (time_s, gateway) = CURRENT.get();
    write!(writer, "{time_s:11.6} {:<12}", get_gateway_name(gateway))
}
