//! Links a release binary so that a shop maps few of its pages. `journal/shop-memory.md` has the
//! measurements.

use std::env;
use std::process::Command;

/// The target whose default linker is LLD, for which `scripts/order-shop-code` writes its script.
const TARGET: &str = "x86_64-unknown-linux-gnu";
const LINKER_SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/shop-code.ld");
/// The first minor version of glibc 2 that loads packed relocations.
const MIN_GLIBC_MINOR: u32 = 36;

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let is_equal = |name, expected| env::var(name).is_ok_and(|value| value == expected);
    if !is_equal("PROFILE", "release") || !is_equal("TARGET", TARGET) {
        return;
    }
    println!("cargo::rerun-if-changed={LINKER_SCRIPT}");
    println!("cargo::rustc-link-arg-bins=-T{LINKER_SCRIPT}");
    if is_equal("HOST", TARGET) && read_glibc_minor() >= Some(MIN_GLIBC_MINOR) {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,pack-relative-relocs");
    }
}

fn read_glibc_minor() -> Option<u32> {
    let output = Command::new("getconf").arg("GNU_LIBC_VERSION").output().ok()?;
    String::from_utf8(output.stdout).ok()?.trim().strip_prefix("glibc 2.")?.parse().ok()
}
