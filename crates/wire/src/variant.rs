//! Selects the alternative designs that the journal compares, from `NESTGATE_VARIANT`: a list such
//! as `rule=marks,threshold=2`. Without the variable, the product's own design runs.

use std::collections::HashMap;
use std::sync::LazyLock;

static SETTINGS: LazyLock<HashMap<String, String>> = LazyLock::new(|| {
    let text = std::env::var("NESTGATE_VARIANT").unwrap_or_default();
    text.split_terminator(',')
        .map(|setting| setting.split_once('=').expect("NESTGATE_VARIANT has key=value pairs"))
        .map(|(key, value)| (key.into(), value.into()))
        .collect()
});

/// The value of `key`; empty if it is not set.
pub fn get_choice(key: &str) -> &'static str {
    SETTINGS.get(key).map_or("", String::as_str)
}

/// The number that `key` is set to, or `default`.
pub fn get_parameter(key: &str, default: f64) -> f64 {
    SETTINGS.get(key).map_or(default, |value| value.parse().expect("the parameter is a number"))
}
