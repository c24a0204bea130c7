//! Selects experimental variants of the data path at run time.

use std::sync::atomic::{AtomicU32, Ordering};

/// One bit for each variant.
pub static VARIANTS: AtomicU32 = AtomicU32::new(0);

/// Whether the variant with `letter`, from `a` to `z`, is selected.
#[inline]
pub fn has_variant(letter: char) -> bool {
    VARIANTS.load(Ordering::Relaxed) >> (letter as u32 - 'a' as u32) & 1 != 0
}
