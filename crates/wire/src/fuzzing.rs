//! Lets a fuzz target corrupt plaintext before it is encrypted, and so act as an authenticated
//! peer. It exists only in builds of `cargo fuzz`.

use std::sync::OnceLock;

/// Gets the name of a message type, a buffer, and the position at which the message starts.
pub type PlaintextHook = fn(&'static str, &mut Vec<u8>, usize);

/// The hook of the fuzz target.
pub static PLAINTEXT_HOOK: OnceLock<PlaintextHook> = OnceLock::new();

/// Calls the hook, if one is set.
pub fn corrupt_plaintext(type_name: &'static str, buffer: &mut Vec<u8>, start: usize) {
    if let Some(hook) = PLAINTEXT_HOOK.get() {
        hook(type_name, buffer, start);
    }
}
