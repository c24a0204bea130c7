//! Keeps the tables that earlier releases do not know out of the text that they parse.
//!
//! A gateway rejects a policy with an unknown key, and would then miss every later version too. It
//! skips an unknown field of the signed metadata, so such tables travel there. Only a key that a
//! gateway may safely ignore belongs in [`UnknownKeys`].

use std::ops::Range;

use serde::{Deserialize, Serialize};
use toml::de::{DeTable, DeValue};

/// What a release does not know.
pub(crate) struct UnknownKeys {
    /// Arrays of tables at the top level, whose elements have no tables of their own.
    tables: &'static [&'static str],
    /// Keys in the elements of other such arrays, each with the array's name.
    element_keys: &'static [(&'static str, &'static str)],
}

/// Release 0.2.1 restores these.
pub(crate) const KEYS_SINCE_0_2: UnknownKeys =
    UnknownKeys { tables: &["uplink", "breakout"], element_keys: &[] };
/// A gateway that ignores the sites only takes a longer route.
pub(crate) const KEYS_SINCE_0_3: UnknownKeys =
    UnknownKeys { tables: &["site_rule"], element_keys: &[("connector", "site")] };

/// The parts that were cut from a text, in order, each with its byte offset in the whole text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extensions(Vec<(usize, String)>);

impl Extensions {
    /// Removes `keys` from `text`. It leaves invalid TOML as it is.
    pub(crate) fn cut_from_text(text: &mut String, keys: &UnknownKeys) -> Self {
        let ranges = list_extension_ranges(text, keys);
        let parts = ranges.iter().map(|range| (range.start, text[range.clone()].to_owned()));
        let extensions = Self(parts.collect());
        ranges.into_iter().rev().for_each(|range| text.replace_range(range, ""));
        extensions
    }

    /// Reverses [`cut_from_text`](Self::cut_from_text). Returns `None` if an offset does not fit `rest`.
    pub(crate) fn restore_text(&self, mut rest: &str) -> Option<String> {
        let mut text = String::new();
        for (offset, part) in &self.0 {
            let (before, after) = rest.split_at_checked(offset.checked_sub(text.len())?)?;
            text.extend([before, part]);
            rest = after;
        }
        Some(text + rest)
    }
}

fn list_extension_ranges(text: &str, keys: &UnknownKeys) -> Vec<Range<usize>> {
    let Ok(root) = DeTable::parse(text) else { return Vec::new() };
    let mut ranges = Vec::new();
    for (key, value) in root.get_ref() {
        let DeValue::Array(elements) = value.get_ref() else { continue };
        let name = key.get_ref().as_ref();
        if !keys.tables.contains(&name) {
            let tables = elements.iter().filter_map(|element| element.get_ref().as_table());
            for (key, value) in tables.flatten() {
                if keys.element_keys.contains(&(name, key.get_ref().as_ref())) {
                    ranges.push(key.span().start..skip_comma(text, value.span().end));
                }
            }
            continue;
        }
        if key.span().end <= value.span().start {
            // `name = [{ .. }]`
            ranges.push(key.span().start..value.span().end);
            continue;
        }
        // The span of a `[[name]]` element is its header.
        for element in elements.iter() {
            let values = element.get_ref().as_table().into_iter().flat_map(|table| table.values());
            let end = values.map(|value| value.span().end).fold(element.span().end, usize::max);
            ranges.push(element.span().start..end);
        }
    }
    ranges.sort_unstable_by_key(|range| range.start);
    // Elements with tables of their own can interleave. Validation rejects such a text.
    if ranges.is_sorted_by(|first, second| first.end <= second.start) { ranges } else { Vec::new() }
}

/// The offset after the comma that follows the value of an inline table at `value_end`, or else
/// `value_end`.
fn skip_comma(text: &str, value_end: usize) -> usize {
    let mut rest = text[value_end..].trim_start();
    while rest.starts_with('#') {
        rest = rest.split_once('\n').unwrap_or_default().1.trim_start();
    }
    rest.strip_prefix(',').map_or(value_end, |rest| text.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_are_cut_in_each_notation_and_restored_exactly() {
        let hub = "[[hub]]\nname = '[[uplink]] ü'\n";
        let expected: toml::Table = format!("schema = 1\n{hub}").parse().unwrap();
        for original in [
            format!("schema = 1\n{hub}"),
            format!("schema = 1\nuplink = [\n {{ name = 'ä' }}, # x\n]\n{hub}"),
            format!(
                "schema = 1\n[[ 'uplink' ]] # x\nshops = [\n'ö',\n] # y\n{hub}[[uplink]]\n[[uplink]]\nb=1\na=2"
            ),
        ] {
            let mut text = original.clone();
            let extensions = Extensions::cut_from_text(&mut text, &KEYS_SINCE_0_2);
            assert_eq!(text.parse::<toml::Table>().unwrap(), expected, "{text}");
            assert_eq!(extensions.restore_text(&text), Some(original));
        }
    }

    #[test]
    fn site_of_a_connector_is_cut_in_each_notation_and_that_of_a_hub_stays() {
        let hub = "[[hub]]\nsite = 'a'\n";
        let expected: toml::Table =
            format!("connector = [{{ name = 'c' }}]\n{hub}").parse().unwrap();
        for connector in [
            "[[connector]]\r\n'site' = 'ä' # x, y\r\nname = 'c'\n[[site_rule]]\nprefer = ['a']",
            "connector = [{ site = 'a' , name = 'c' }]",
            "connector = [{ name = 'c', site = 'a' }, ]",
            "connector = [{\nsite = 'a' # x\n, name = 'c' }]",
        ] {
            let original = format!("{connector}\n{hub}");
            let mut text = original.clone();
            let extensions = Extensions::cut_from_text(&mut text, &KEYS_SINCE_0_3);
            assert_eq!(text.parse::<toml::Table>().unwrap(), expected, "{text}");
            assert_eq!(extensions.restore_text(&text), Some(original));
        }
    }

    #[test]
    fn offset_outside_the_text_or_inside_a_character_is_refused() {
        for offsets in [&[3][..], &[1], &[2, 0]] {
            let parts = offsets.iter().map(|offset| (*offset, "x".to_owned()));
            assert_eq!(Extensions(parts.collect()).restore_text("ü"), None);
        }
    }
}
