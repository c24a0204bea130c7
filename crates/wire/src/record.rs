//! Records: the encoding that lets gateways of different releases read each other's messages.
//!
//! A record is a varint length and a body in the postcard format. The body of an enum starts with
//! the index of its variant, which is the record's type. A later release may only
//!
//! - append a variant. An earlier release skips the whole record.
//! - append a field to the end of a body. An earlier release skips the field, and a later one reads
//!   a missing field as zero, `false`, `None` or empty.
//!
//! Any other change needs a new [protocol version](crate::VersionRange).

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{decode_message, encode_message};

/// The longest body, in bytes.
pub const MAX_RECORD_BODY: usize = 4096;
/// The most bytes by which a body can be shorter than this release's.
const MAX_MISSING_BYTES: usize = 256;

/// Why [`split_record`] returns no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordError {
    /// The input ends before the record does.
    Incomplete,
    /// The length exceeds [`MAX_RECORD_BODY`].
    TooLong,
}

/// Appends `message` as a record.
pub fn encode_record(message: &impl Serialize, buffer: &mut Vec<u8>) {
    let start = buffer.len();
    buffer.push(0);
    encode_message(message, buffer);
    let length = buffer.len() - start - 1;
    buffer[start] = length as u8;
    if length >= 0x80 {
        buffer[start] |= 0x80;
        buffer.insert(start + 1, (length >> 7) as u8);
    }
}

/// Returns the first record's message and the bytes after the record. The message is `None` if
/// this release cannot read it, and the caller skips it.
pub fn split_record<T: DeserializeOwned>(bytes: &[u8]) -> Result<(Option<T>, &[u8]), RecordError> {
    let (length, rest) = match *bytes {
        [low @ ..0x80, ref rest @ ..] => (usize::from(low), rest),
        [low, high, ref rest @ ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, rest),
        _ => return Err(RecordError::Incomplete),
    };
    if length > MAX_RECORD_BODY {
        return Err(RecordError::TooLong);
    }
    let (body, rest) = rest.split_at_checked(length).ok_or(RecordError::Incomplete)?;
    Ok((decode_record_body(body), rest))
}

/// Decodes a body whose length the enclosing frame has given.
pub fn decode_record_body<T: DeserializeOwned>(body: &[u8]) -> Option<T> {
    let decode = |bytes: &[u8]| decode_message(bytes).map(|(message, _)| message);
    match decode(body) {
        None if !body.is_empty() => decode(&[body, &[0; MAX_MISSING_BYTES]].concat()),
        message => message,
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Earlier {
        Open { flow: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Later {
        Open { flow: u32, window: Option<u64>, name: String, rate: f32 },
        Added(Vec<u8>),
    }

    #[test]
    fn earlier_release_skips_added_fields_and_types() {
        let mut bytes = Vec::new();
        encode_record(&Later::Added(vec![7; 300]), &mut bytes);
        let open = Later::Open { flow: 300, window: Some(9), name: "till".into(), rate: 1.0 };
        encode_record(&open, &mut bytes);
        bytes.extend(b"payload");
        let (skipped, rest) = split_record::<Earlier>(&bytes).unwrap();
        assert_eq!(skipped, None);
        assert_eq!(split_record(rest), Ok((Some(Earlier::Open { flow: 300 }), &b"payload"[..])));
    }

    #[test]
    fn later_release_reads_missing_fields_as_zero() {
        let mut bytes = Vec::new();
        encode_record(&Earlier::Open { flow: 300 }, &mut bytes);
        assert_eq!(bytes, [3, 0, 0xac, 2]);
        bytes.extend(b"payload");
        let expected = Later::Open { flow: 300, window: None, name: String::new(), rate: 0.0 };
        assert_eq!(split_record(&bytes), Ok((Some(expected), &b"payload"[..])));
    }

    #[test]
    fn length_is_limited_and_truncation_is_incomplete() {
        for (body_length, expected) in
            [(MAX_RECORD_BODY, None), (MAX_RECORD_BODY + 1, Some(RecordError::TooLong))]
        {
            let mut bytes = Vec::new();
            encode_record(&Later::Added(vec![7; body_length - 3]), &mut bytes);
            assert_eq!(split_record::<Later>(&bytes).err(), expected);
        }
        let mut bytes = Vec::new();
        encode_record(&Later::Added(vec![7; 126]), &mut bytes);
        for length in 0..bytes.len() {
            assert_eq!(split_record::<Later>(&bytes[..length]), Err(RecordError::Incomplete));
        }
    }
}
