//! Durations that people type.

use std::time::Duration;

use anyhow::ensure;

/// Within these limits no sum reaches 2^64 seconds, where `humantime` can panic.
const MAX_TEXT_BYTES: usize = 64;
const MAX_DIGIT_COUNT: usize = 10;

/// Parses a duration such as `2h 30m`.
pub(crate) fn parse_duration(text: &str) -> anyhow::Result<Duration> {
    // `humantime` ignores white space within a number.
    let compact: String = text.split_whitespace().collect();
    let mut numbers = compact.split(|it: char| !it.is_ascii_digit());
    ensure!(
        text.len() <= MAX_TEXT_BYTES && numbers.all(|number| number.len() <= MAX_DIGIT_COUNT),
        "a duration has at most {MAX_TEXT_BYTES} characters, and {MAX_DIGIT_COUNT} digits per number"
    );
    Ok(humantime::parse_duration(text)?)
}

#[test]
fn overflowing_duration_is_an_error() {
    assert_eq!(parse_duration("2h 30m").unwrap(), Duration::from_secs(9000));
    for text in ["18446744073709551615s 1000000000ns", "1844674407 3709551615s 1000000000ns"] {
        assert!(parse_duration(text).is_err(), "{text}");
    }
}
