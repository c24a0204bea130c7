//! Signed policies: no input has a valid signature, and no text panics the parser.

#![no_main]

use libfuzzer_sys::fuzz_target;
use nestgate_policy::{Policy, SignedPolicy, SigningKey};
use nestgate_wire::PolicyVersion;

fuzz_target!(|bytes: &[u8]| {
    if let Ok(signed) = SignedPolicy::from_bytes(bytes.to_vec()) {
        let _ = signed.get_text();
        assert!(signed.verify(&SigningKey::from_seed([1; 32]).derive_verifying_key()).is_err());
    }
    if let Ok(text) = str::from_utf8(bytes) {
        let _ = Policy::parse(PolicyVersion(1), text).map_err(|error| error.to_string());
    }
});
