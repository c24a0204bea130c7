//! The framing of chunks. A subflow's QUIC stream holds the sender's session instance, and on a
//! priority subflow then chunks of flows.

use bytes::{Buf, Bytes};
use nestgate_wire::{decode_message, encode_message};

use crate::error::ProtocolError;
use crate::flow_descriptor::FlowId;

/// The longest chunk header: three varints.
const MAX_HEADER: usize = 25;

/// Appends the header of a chunk of `length` bytes.
pub(crate) fn encode_chunk_header(flow: FlowId, offset: u64, length: usize, buffer: &mut Vec<u8>) {
    encode_message(&(flow, offset, length as u32), buffer);
}

/// An upper bound of the header's length, for a chunk below 2 MB that ends before `end`.
pub(crate) fn bound_header_length(flow: FlowId, end: u64) -> usize {
    let measure_varint = |value: u64| (value | 1).ilog2() as usize / 7 + 1;
    measure_varint(flow.0) + measure_varint(end) + 3
}

/// Removes the next chunk from the DATAGRAM frame of an elastic subflow, and returns its flow,
/// offset and bytes.
pub(crate) fn split_chunk(bytes: &mut Bytes) -> Result<(FlowId, u64, Bytes), ProtocolError> {
    let ((flow, offset, length), rest) = decode_message::<(FlowId, u64, u32)>(bytes)
        .filter(|((.., length), rest)| *length as usize <= rest.len())
        .ok_or(ProtocolError::Malformed("chunk header"))?;
    bytes.advance(bytes.len() - rest.len());
    Ok((flow, offset, bytes.split_to(length as usize)))
}

/// A part of a subflow's stream.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum StreamItem {
    /// The random number that identifies the state of the sender's session.
    Instance(u64),
    /// Bytes of a flow, with their offset.
    Data(FlowId, u64, Bytes),
}

/// Splits a stream that arrives in order, in pieces of any size.
#[derive(Default)]
pub(crate) struct ChunkParser {
    has_instance: bool,
    partial_header: Vec<u8>,
    /// The flow, next offset and remaining length of the current chunk.
    current: Option<(FlowId, u64, usize)>,
}

impl ChunkParser {
    /// Removes the next item from `bytes`. Returns `None` when all of `bytes` is used.
    pub(crate) fn parse_item(
        &mut self,
        bytes: &mut Bytes,
    ) -> Result<Option<StreamItem>, ProtocolError> {
        if self.current.is_none() {
            let known_length = self.partial_header.len();
            self.partial_header.extend(bytes.iter().take(MAX_HEADER - known_length));
            let header = &self.partial_header[..];
            let parsed = if self.has_instance {
                decode_message::<(FlowId, u64, u32)>(header).map(
                    |((flow, offset, length), rest)| {
                        self.current = Some((flow, offset, length as usize));
                        (None, rest)
                    },
                )
            } else {
                header
                    .split_first_chunk()
                    .map(|(instance, rest)| (Some(u64::from_be_bytes(*instance)), rest))
            };
            let Some((instance, rest)) = parsed else {
                bytes.clear();
                return if header.len() == MAX_HEADER {
                    Err(ProtocolError::Malformed("chunk header"))
                } else {
                    Ok(None)
                };
            };
            bytes.advance(header.len() - rest.len() - known_length);
            self.partial_header.clear();
            if let Some(instance) = instance {
                self.has_instance = true;
                return Ok(Some(StreamItem::Instance(instance)));
            }
        }
        let Some((flow, offset, remaining)) = self.current.filter(|_| !bytes.is_empty()) else {
            return Ok(None);
        };
        let length = remaining.min(bytes.len());
        let end =
            offset.checked_add(length as u64).ok_or(ProtocolError::Malformed("chunk offset"))?;
        self.current = (length < remaining).then_some((flow, end, remaining - length));
        Ok(Some(StreamItem::Data(flow, offset, bytes.split_to(length))))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_split_of_the_stream_gives_the_same_bytes(
            chunks in prop::collection::vec((0..1u64 << 40, 0..1u64 << 50, 1..300usize), 1..10),
            piece_length in 1..40usize,
        ) {
            let (mut stream, mut expected) = (7u64.to_be_bytes().to_vec(), Vec::new());
            for &(flow, offset, length) in &chunks {
                let start = stream.len();
                encode_chunk_header(FlowId(flow), offset, length, &mut stream);
                prop_assert!(stream.len() - start <= bound_header_length(FlowId(flow), offset));
                stream.extend((0..length).map(|index| index as u8));
                expected.extend((0..length).map(|index| (flow, offset + index as u64, index as u8)));
            }
            let (mut parser, mut actual) = (ChunkParser::default(), Vec::new());
            for piece in stream.chunks(piece_length) {
                let mut piece = Bytes::copy_from_slice(piece);
                while let Some(item) = parser.parse_item(&mut piece).unwrap() {
                    match item {
                        StreamItem::Instance(instance) => prop_assert_eq!(instance, 7),
                        StreamItem::Data(flow, offset, data) => {
                            actual.extend((offset..).zip(data).map(|(offset, byte)| (flow.0, offset, byte)));
                        }
                    }
                }
            }
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn arbitrary_bytes_do_not_panic(stream in prop::collection::vec(any::<u8>(), 0..200)) {
            let (mut parser, mut bytes) = (ChunkParser::default(), Bytes::from(stream));
            while let Ok(Some(_)) = parser.parse_item(&mut bytes) {}
            prop_assert!(bytes.is_empty() || parser.current.is_some());
        }
    }
}
