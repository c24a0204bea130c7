//! A probe of a hub that needs no session. The connector returns it through the hub that relayed it.

/// Returns an inner packet that is too short for QUIC, and does not end like a segment.
pub(crate) fn encode_probe(number: u32) -> [u8; 5] {
    let [a, b, c, d] = number.to_be_bytes();
    [a, b, c, d, 0]
}

/// Returns the probe's number, if `packet` is one.
pub(crate) fn parse_probe(packet: &[u8]) -> Option<u32> {
    let [a, b, c, d, 0] = *packet else { return None };
    Some(u32::from_be_bytes([a, b, c, d]))
}
