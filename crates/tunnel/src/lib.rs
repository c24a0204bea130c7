//! The outer layer: an encrypted, measured multipath tunnel.
