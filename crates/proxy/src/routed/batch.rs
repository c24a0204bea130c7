//! The packets after a [`RoutedBatch`](crate::message::DatagramHeader::RoutedBatch) header.

use bytes::{Buf, Bytes};

use super::{MAX_GSO_SEGMENTS, ROUTED_MTU, SegmentLayout};
use crate::error::ProtocolError;

/// Each packet follows its number (4 bytes), its length and its `segment_size` (2 bytes each), in
/// network byte order.
pub(crate) const ENTRY_HEADER_LENGTH: usize = 8;

/// One packet of a batch.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct BatchEntry {
    /// A number other than 0 asks for a receipt.
    pub(crate) number: u32,
    pub(crate) segment_size: u16,
    pub(crate) packet: Bytes,
}

/// Fills in the header at the start of `entry`, whose other bytes are the packet.
pub(crate) fn write_entry_header(entry: &mut [u8], number: u32, segment_size: u16) {
    let length = (entry.len() - ENTRY_HEADER_LENGTH) as u64;
    let header = u64::from(number) << 32 | length << 16 | u64::from(segment_size);
    entry[..ENTRY_HEADER_LENGTH].copy_from_slice(&header.to_be_bytes());
}

/// Removes the first entry of `batch`.
pub(crate) fn split_entry(batch: &mut Bytes) -> Result<BatchEntry, ProtocolError> {
    let error = || ProtocolError::Malformed("routed batch");
    let header = batch.try_get_u64().map_err(|_| error())?;
    let (length, segment_size) = (usize::from((header >> 16) as u16), header as u16);
    let packet = (length <= batch.len()).then(|| batch.split_to(length)).ok_or_else(error)?;
    let is_valid = segment_size == 0
        || SegmentLayout::parse(&packet, segment_size).is_some_and(|layout| {
            let count = layout.count_segments(length - layout.header_length);
            (2..=MAX_GSO_SEGMENTS).contains(&count) && layout.get_segment_length() <= ROUTED_MTU
        });
    let number = (header >> 32) as u32;
    is_valid.then_some(BatchEntry { number, segment_size, packet }).ok_or_else(error)
}
