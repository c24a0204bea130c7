//! Reads the text files that people write, and reads and creates key files.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, anyhow, ensure};

use crate::durable_file::create_file;

/// The largest text file: an inventory of 20,000 shops with 1 kB per row fits.
const MAX_TEXT_FILE_BYTES: u64 = 32 << 20;
/// The permission bits that a key file must not have: any for others, write for the group.
const EXPOSING_MODE_BITS: u32 = 0o027;

/// Reads a file that a person wrote: UTF-8, or the encoding that its byte order mark names.
pub fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let path = path.display();
    ensure!(bytes.len() as u64 <= MAX_TEXT_FILE_BYTES, "{path}: over {MAX_TEXT_FILE_BYTES} bytes");
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        let line = 1 + text.lines().take_while(|line| !line.contains('\u{fffd}')).count();
        anyhow::bail!("{path}: line {line}: invalid {}; save the file as UTF-8", encoding.name());
    }
    Ok(text.into_owned())
}

/// Reads and parses a secret key. It refuses a file that other users can access.
pub fn read_key_file<K: FromStr<Err: std::fmt::Display>>(path: &Path) -> anyhow::Result<K> {
    let text = read_text_file(path)?;
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    let path = path.display();
    ensure!(
        mode & EXPOSING_MODE_BITS == 0,
        "{path}: mode {mode:o} exposes the secret key to other users; run `chmod 600 {path}`"
    );
    text.parse().map_err(|error| anyhow!("{path}: {error}"))
}

/// Creates a file that only its owner can read, atomically and durably. It never replaces an existing file.
pub fn write_private_file(path: &Path, content: &str) -> anyhow::Result<()> {
    create_file(path, 0o600, |file| writeln!(file, "{}", content.trim_end()))
}

/// Returns 32 bytes from a cryptographic generator.
pub fn generate_seed() -> [u8; 32] {
    rand::random()
}

/// Creates a directory and its parents.
pub fn create_directory(path: &Path) -> anyhow::Result<()> {
    fs::create_dir_all(path).with_context(|| format!("cannot create {}", path.display()))
}
