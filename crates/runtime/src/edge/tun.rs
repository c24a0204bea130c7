//! The TUN device that carries routed IP packets.

use std::fs::File;
use std::io::{self, Read, Write};
use std::sync::Arc;

use mio::{Interest, Registry};
use nestgate_wire::Timestamp;
use tracing::{debug, warn};

use crate::handover::inherit_or_open;
use crate::socket::{create_tun_device, register_source};
use crate::worker::Source;

pub(super) struct TunDevice {
    file: Arc<File>,
    name: String,
    pub(super) is_readable: bool,
    /// A time after which all waiting packets have arrived. The device has no receive timestamps.
    empty_at: Timestamp,
    served_at: Timestamp,
}

impl TunDevice {
    pub(super) fn open(registry: &Registry, name: &str) -> io::Result<Self> {
        let file = inherit_or_open(format!("TUN {name}"), || create_tun_device(name))?;
        register_source(registry, &file, Source::TunDevice.into(), Interest::READABLE)?;
        Ok(Self {
            file,
            name: name.to_owned(),
            is_readable: false,
            empty_at: Timestamp::ZERO,
            served_at: Timestamp::ZERO,
        })
    }

    /// Creates the device again if another program has deleted it.
    pub(super) fn restore_device(&mut self, registry: &Registry) {
        if self.file.write(&[]).is_err_and(|error| error.raw_os_error() == Some(libc::EBADFD)) {
            let result = Self::open(registry, &self.name).map(|device| *self = device);
            warn!(
                device = self.name,
                ?result,
                "another program deleted the TUN device; creating it again"
            );
        }
    }

    /// Call it once after each poll, before reading.
    pub(super) fn start_iteration(&mut self, now: Timestamp) {
        if !self.is_readable {
            self.empty_at = self.served_at;
        }
        self.served_at = now;
    }

    /// Returns the next packet, and a time before its arrival.
    pub(super) fn read_packet<'a>(
        &mut self,
        buffer: &'a mut [u8],
    ) -> Option<(&'a [u8], Timestamp)> {
        let length = self.is_readable.then(|| self.file.read(buffer))?;
        if length.is_err() {
            self.is_readable = false;
            self.empty_at = self.served_at;
        }
        Some((&buffer[..length.ok()?], self.empty_at))
    }

    pub(super) fn write_packet(&mut self, packet: &[u8]) {
        if let Err(error) = self.file.write(packet) {
            debug!(%error, "cannot write a packet to the TUN device");
        }
    }
}
