//! Messages between the lab's processes: postcard encoding behind a length.

use std::io::{Read, Write};

use anyhow::ensure;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The longest encoded message, in bytes.
const MAX_MESSAGE_LENGTH: usize = 256 << 20;

pub(crate) fn write_message(
    output: &mut impl Write,
    message: &impl Serialize,
) -> anyhow::Result<()> {
    let mut bytes = vec![0; 4];
    postcard::to_extend(message, &mut bytes)?;
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    output.write_all(&bytes)?;
    Ok(output.flush()?)
}

pub(crate) fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> anyhow::Result<T> {
    let mut prefix = [0; 4];
    input.read_exact(&mut prefix)?;
    let length = u32::from_le_bytes(prefix) as usize;
    ensure!(length <= MAX_MESSAGE_LENGTH, "a message of {length} bytes exceeds the limit");
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}
