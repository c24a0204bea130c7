//! The `virtio_net_hdr` before each packet of a TUN device. Its words are in the host's byte order.

use nestgate_node::{SegmentLayout, complete_checksum};

pub(super) use crate::socket::TUN_HEADER_LENGTH as HEADER_LENGTH;

/// `VIRTIO_NET_HDR_F_NEEDS_CSUM`.
const NEEDS_CHECKSUM: u8 = 1;
/// The values of `gso_type`.
const GSO_NONE: u8 = 0;
const GSO_TCP_V4: u8 = 1;
const GSO_TCP_V6: u8 = 4;
const GSO_UDP: u8 = 5;

pub(super) fn build_gso_header(layout: SegmentLayout) -> [u8; HEADER_LENGTH] {
    let SegmentLayout { header_length, segment_size, transport_offset, .. } = layout;
    let gso_type = match (layout.is_tcp, layout.is_ipv6) {
        (true, false) => GSO_TCP_V4,
        (true, true) => GSO_TCP_V6,
        (false, _) => GSO_UDP,
    };
    let [a, b, c, d] =
        [header_length, segment_size, transport_offset, layout.get_checksum_offset()]
            .map(|word| (word as u16).to_ne_bytes());
    let mut header = [0; HEADER_LENGTH];
    header.copy_from_slice([[NEEDS_CHECKSUM, gso_type], a, b, c, d].as_flattened());
    header
}

/// Returns the layout of a GSO packet of several segments. Any other packet gets its full checksum,
/// and `Some(None)`. Returns `None` if `header` does not fit `packet`.
pub(super) fn apply_header(
    header: [u8; HEADER_LENGTH],
    packet: &mut [u8],
) -> Option<Option<SegmentLayout>> {
    let [[flags, gso_type], _, size, start, offset] = *header.as_chunks().0 else { return None };
    let [size, start, offset] = [size, start, offset].map(u16::from_ne_bytes);
    if gso_type != GSO_NONE {
        let layout = SegmentLayout::parse(packet, size)?;
        if packet.len() > layout.get_segment_length() {
            return Some(Some(layout));
        }
    }
    if flags & NEEDS_CHECKSUM != 0 {
        complete_checksum(packet.get_mut(start.into()..)?, offset.into())?;
    }
    Some(None)
}
