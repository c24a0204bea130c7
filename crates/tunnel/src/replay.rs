//! The replay window of one path (the bitmap ring of RFC 6479).

const WORD_COUNT: u64 = 64;
/// How far behind the highest sequence number a packet is still accepted.
const WINDOW_LENGTH: u64 = (WORD_COUNT - 1) * 64;

/// The sequence numbers received on one path. They start at 1.
pub(crate) struct ReplayWindow {
    highest: u64,
    /// The word of `highest`, so that a packet in order does not touch `words`.
    newest_word: u64,
    words: Box<[u64; WORD_COUNT as usize]>,
}

impl ReplayWindow {
    pub(crate) fn new() -> Self {
        Self { highest: 0, newest_word: 0, words: Box::new([0; WORD_COUNT as usize]) }
    }

    pub(crate) fn get_highest(&self) -> u64 {
        self.highest
    }

    /// Whether `sequence` is inside the window and has not been inserted.
    pub(crate) fn is_new(&self, sequence: u64) -> bool {
        let get_word = || match sequence / 64 {
            word if word == self.highest / 64 => self.newest_word,
            word => self.words[(word % WORD_COUNT) as usize],
        };
        sequence > self.highest
            || (self.highest - sequence < WINDOW_LENGTH && get_word() >> (sequence % 64) & 1 == 0)
    }

    /// Records a new, authenticated sequence number.
    pub(crate) fn insert(&mut self, sequence: u64) {
        let (word, bit) = (sequence / 64, 1 << (sequence % 64));
        for passed in (self.highest / 64..word).take(WORD_COUNT as usize + 1) {
            self.words[(passed % WORD_COUNT) as usize] = std::mem::take(&mut self.newest_word);
        }
        self.highest = self.highest.max(sequence);
        if word == self.highest / 64 {
            self.newest_word |= bit;
        } else {
            self.words[(word % WORD_COUNT) as usize] |= bit;
        }
    }
}

/// The number closest to `reference` whose low 32 bits are `low_bits`, and at least 0.
pub(crate) fn expand_counter(reference: u64, low_bits: u32) -> u64 {
    let difference = low_bits.wrapping_sub(reference as u32) as i32;
    reference.checked_add_signed(difference.into()).unwrap_or(low_bits.into())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn window_agrees_with_a_set(steps in prop::collection::vec(-5000i64..5000, 1..400)) {
            let (mut window, mut seen, mut highest) = (ReplayWindow::new(), HashSet::new(), 0u64);
            for step in steps.iter().chain(&[0, -1, -1]) {
                let sequence = highest.saturating_add_signed(*step).max(1);
                let expected = sequence + WINDOW_LENGTH > highest && !seen.contains(&sequence);
                prop_assert_eq!(window.is_new(sequence), expected);
                if expected {
                    window.insert(sequence);
                    seen.insert(sequence);
                    highest = highest.max(sequence);
                }
            }
        }
    }

    #[test]
    fn counter_expands_across_the_wrap() {
        assert_eq!(expand_counter((1 << 32) - 2, 3), (1 << 32) + 3);
        assert_eq!(expand_counter((1 << 32) + 3, u32::MAX), (1 << 32) - 1);
    }
}
