//! Messages with file descriptors, between two processes of one gateway.

use std::io::{self, BufReader, BufWriter, IoSlice, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Step;
use crate::socket::{MAX_DESCRIPTORS_PER_MESSAGE, receive_descriptors};

const BUFFER_SIZE: usize = 64 << 10;

/// A message is a count of descriptors, one byte for each batch of them, and a MessagePack value.
/// The two ends alternate, so a buffered read never takes a part of the next message.
pub(crate) struct Channel(pub(super) UnixStream);

impl Channel {
    /// Sets the longest wait of each read and write.
    pub(super) fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.0.set_read_timeout(Some(timeout))?;
        self.0.set_write_timeout(Some(timeout))
    }

    pub(crate) fn send_message(
        &self,
        message: &impl Serialize,
        descriptors: &[BorrowedFd<'_>],
    ) -> anyhow::Result<()> {
        (&self.0).write_all(&u32::try_from(descriptors.len())?.to_le_bytes())?;
        for batch in descriptors.chunks(MAX_DESCRIPTORS_PER_MESSAGE) {
            let batch: Vec<_> = batch.iter().map(AsRawFd::as_raw_fd).collect();
            let (payload, rights) = ([IoSlice::new(&[0])], [ControlMessage::ScmRights(&batch)]);
            sendmsg::<()>(self.0.as_raw_fd(), &payload, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        }
        let mut writer = BufWriter::with_capacity(BUFFER_SIZE, &self.0);
        rmp_serde::encode::write_named(&mut writer, message)?;
        Ok(writer.flush()?)
    }

    pub(crate) fn receive_message<T: DeserializeOwned>(&self) -> anyhow::Result<(T, Vec<OwnedFd>)> {
        let mut count = [0; 4];
        (&self.0).read_exact(&mut count).context("the other process has stopped or timed out")?;
        let mut descriptors = Vec::new();
        while descriptors.len() < u32::from_le_bytes(count) as usize {
            descriptors
                .extend(receive_descriptors(self.0.as_fd()).context("cannot receive descriptors")?);
        }
        Ok((rmp_serde::from_read(BufReader::with_capacity(BUFFER_SIZE, &self.0))?, descriptors))
    }

    pub(super) fn wait_for_step(&self, expected: Step) -> anyhow::Result<()> {
        let message = self.receive_message::<Step>();
        let (step, _) = message.with_context(|| format!("expected the step {expected:?}"))?;
        ensure!(step == expected, "expected the step {expected:?}, not {step:?}");
        Ok(())
    }
}
