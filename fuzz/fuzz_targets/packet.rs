//! Outer packet headers and frames: whatever parses must encode to the same value.

#![no_main]

use libfuzzer_sys::fuzz_target;
use nestgate_wire::frame::Frame;
use nestgate_wire::packet::Packet;

fuzz_target!(|bytes: &[u8]| {
    if let Ok(packet) = Packet::parse(bytes) {
        let mut encoded = Vec::new();
        packet.encode(&mut encoded);
        assert!(bytes.starts_with(&encoded));
    }
    let mut rest = bytes;
    while let Ok(Some(frame)) = Frame::parse(&mut rest) {
        let mut encoded = Vec::new();
        frame.encode(&mut encoded);
        assert_eq!(Frame::parse(&mut &encoded[..]), Ok(Some(frame)));
    }
});
