//! The text forms that policy, configuration and inventory files share.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use toml::de::{DeTable, DeValue};
use unicode_normalization::UnicodeNormalization;

/// The longest name of a gateway, site, group, service or rule, in bytes.
const MAX_NAME_BYTES: usize = 128;

/// An error in a TOML document.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct DocumentError {
    /// The line, from 1, if the error has one.
    pub line: Option<usize>,
    /// The dotted path of the key, such as `hub.0.workers`. Empty for the whole document.
    pub key: String,
    /// The cause.
    pub message: String,
}

impl DocumentError {
    /// An error at the dotted path `key`, in which numbers are array indexes.
    pub fn new(key: impl Into<String>, message: impl Into<String>) -> Self {
        Self { line: None, key: key.into(), message: message.into() }
    }

    /// Sets the line to that of the key in `text`, or of its closest parent if the key is absent.
    pub fn with_line_in(mut self, text: &str) -> Self {
        self.line = list_key_spans(text)
            .into_iter()
            .filter(|(key, _)| format!("{}.", self.key).starts_with(&format!("{key}.")))
            .max_by_key(|(key, _)| key.len())
            .map(|(_, span)| get_line_number(text, span.start));
        self
    }
}

impl fmt::Display for DocumentError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(line) = self.line {
            write!(formatter, "line {line}: ")?;
        }
        // The line identifies the array element, so indexes are noise when there is one.
        let is_shown = |part: &&str| self.line.is_none() || part.parse::<usize>().is_err();
        let key: Vec<&str> = self.key.split('.').filter(is_shown).collect();
        if !self.key.is_empty() {
            write!(formatter, "`{}`: ", key.join("."))?;
        }
        formatter.write_str(&self.message)
    }
}

/// Deserializes a TOML document. The error never quotes a whole line, which could hold a secret.
pub fn parse_toml<T: DeserializeOwned>(text: &str) -> Result<T, DocumentError> {
    toml::from_str(text).map_err(|error| {
        let offset = error.span().filter(|span| span.end > 0).map(|span| span.start);
        let key = list_key_spans(text)
            .into_iter()
            .filter(|(_, span)| offset.is_some_and(|offset| span.contains(&offset)))
            .max_by_key(|(key, _)| key.len());
        DocumentError {
            line: offset.map(|offset| get_line_number(text, offset)),
            key: key.map(|(key, _)| key).unwrap_or_default(),
            message: error.message().to_owned(),
        }
    })
}

/// Checks the name of a gateway, site, group, service or rule.
pub fn validate_name(name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        return Err(format!("a name must have 1 to {MAX_NAME_BYTES} bytes, not {}", name.len()));
    }
    if name.chars().any(char::is_control) || name.trim() != name {
        return Err(format!("the name {name:?} has a control character or surrounding spaces"));
    }
    Ok(())
}

/// The form in which names are compared. It removes the differences that keyboards and
/// spreadsheets introduce: letter case, composed accents, no-break spaces and full-width letters.
pub fn normalize_name(name: &str) -> String {
    // The way through the capital letter folds the final sigma and "ß". The dotless "ı" shares its
    // capital with "i", but is another letter.
    let fold_case = |letter: char| match letter {
        'ı' => letter.to_string(),
        _ => letter.to_uppercase().flat_map(char::to_lowercase).collect(),
    };
    String::from_iter(lowercase_name(name).chars().map(fold_case)).nfkc().collect()
}

/// The form in which the names of a stored policy or inventory are unique. Two such names, like
/// "Straße" and "Strasse", can have one [`normalize_name`].
pub fn lowercase_name(name: &str) -> String {
    name.nfkc().flat_map(char::to_lowercase).collect()
}

/// The index of `name` in `names`. If several are the [same name](is_same_name), the one with the same
/// [`lowercase_name`] wins.
pub fn find_name_index<'a>(names: impl Iterator<Item = &'a str>, name: &str) -> Option<usize> {
    let matches = names.enumerate().filter(|(_, other)| is_same_name(other, name));
    Some(matches.min_by_key(|(_, other)| lowercase_name(other) != lowercase_name(name))?.0)
}

/// Compares two names in the form of [`normalize_name`].
pub fn is_same_name(left: &str, right: &str) -> bool {
    if left.is_ascii() && right.is_ascii() {
        // Classification calls this for every flow, so the usual case does not allocate.
        return left.eq_ignore_ascii_case(right);
    }
    normalize_name(left) == normalize_name(right)
}

/// Parses a CIDR prefix and clears its host bits. A bare address is a prefix of one host.
pub fn parse_prefix(text: &str) -> Result<IpNet, String> {
    let text = text.trim();
    text.parse::<IpNet>()
        .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
        .map(|prefix| prefix.trunc())
        .map_err(|_| format!("{text:?} is not an IP address or a prefix such as 10.1.0.0/16"))
}

/// Applies [`parse_prefix`] to an array, for `#[serde(deserialize_with)]`.
pub fn deserialize_prefixes<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<IpNet>, D::Error> {
    parse_prefixes(&Vec::deserialize(input)?)
}

/// Reads a list whose absence matches everything. An empty one is an error: whoever deleted its
/// last element meant to match less.
pub(crate) fn deserialize_selector<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Vec<T>, D::Error> {
    let values = Vec::deserialize(input)?;
    if values.is_empty() {
        return Err(D::Error::custom("the list is empty; to match everything, remove the key"));
    }
    Ok(values)
}

/// [`deserialize_selector`] for prefixes.
pub(crate) fn deserialize_prefix_selector<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Vec<IpNet>, D::Error> {
    parse_prefixes(&deserialize_selector(input)?)
}

fn parse_prefixes<E: Error>(texts: &[String]) -> Result<Vec<IpNet>, E> {
    texts.iter().map(|text| parse_prefix(text).map_err(E::custom)).collect()
}

/// An inclusive range of ports, written `443` or `"10000-20000"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct PortRange {
    /// The lowest port.
    pub first: u16,
    /// The highest port.
    pub last: u16,
}

impl PortRange {
    /// Whether `port` is in the range.
    pub fn contains(self, port: u16) -> bool {
        (self.first..=self.last).contains(&port)
    }
}

impl From<u16> for PortRange {
    fn from(port: u16) -> Self {
        Self { first: port, last: port }
    }
}

impl TryFrom<toml::Value> for PortRange {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match parse_range(&value) {
            Some((first, last)) if first > 0 => Ok(Self { first, last }),
            _ => Err(format!("{value} is not a port (1 to 65535) or a range such as \"80-89\"")),
        }
    }
}

impl Serialize for PortRange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_range(self.first.into(), self.last.into(), serializer)
    }
}

/// An inclusive range of offsets from the start of a prefix, written `7` or `"64-127"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct HostRange {
    /// The lowest offset.
    pub first: u32,
    /// The highest offset.
    pub last: u32,
}

impl HostRange {
    /// Whether `offset` is in the range.
    pub fn contains(self, offset: u128) -> bool {
        (self.first.into()..=self.last.into()).contains(&offset)
    }
}

impl TryFrom<toml::Value> for HostRange {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let range = parse_range(&value).map(|(first, last)| Self { first, last });
        range.ok_or_else(|| format!("{value} is not a host number or a range such as \"64-127\""))
    }
}

impl Serialize for HostRange {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serialize_range(self.first, self.last, serializer)
    }
}

fn parse_range<T: FromStr + PartialOrd>(value: &toml::Value) -> Option<(T, T)> {
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let (first, last) = text.split_once('-').unwrap_or((&text, &text));
    let (first, last) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
    (first <= last).then_some((first, last))
}

fn serialize_range<S: Serializer>(first: u32, last: u32, serializer: S) -> Result<S::Ok, S::Error> {
    if first == last {
        return serializer.serialize_u32(first);
    }
    serializer.collect_str(&format_args!("{first}-{last}"))
}

/// An IP protocol number, written as a number or as `tcp`, `udp`, `icmp` or `icmpv6`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Protocol(pub u8);

impl Protocol {
    /// ICMP for IPv4.
    pub const ICMP: Self = Self(1);
    /// TCP.
    pub const TCP: Self = Self(6);
    /// UDP.
    pub const UDP: Self = Self(17);
    /// ICMP for IPv6.
    pub const ICMPV6: Self = Self(58);

    const NAMES: [(Self, &str); 4] =
        [(Self::TCP, "tcp"), (Self::UDP, "udp"), (Self::ICMP, "icmp"), (Self::ICMPV6, "icmpv6")];
}

impl FromStr for Protocol {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let named = Self::NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(text));
        named.map(|(protocol, _)| *protocol).or(text.parse().ok().map(Self)).ok_or_else(|| {
            format!("{text:?} is not tcp, udp, icmp, icmpv6 or a protocol number from 0 to 255")
        })
    }
}

impl TryFrom<toml::Value> for Protocol {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Self::NAMES.iter().find(|(protocol, _)| protocol == self) {
            Some((_, name)) => formatter.write_str(name),
            None => self.0.fmt(formatter),
        }
    }
}

impl Serialize for Protocol {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// The dotted path and byte range of every value that can be parsed in `text`.
fn list_key_spans(text: &str) -> Vec<(String, std::ops::Range<usize>)> {
    let (root, _) = DeTable::parse_recoverable(text);
    let mut pending: Vec<_> =
        root.get_ref().iter().map(|(key, value)| (key.get_ref().to_string(), value)).collect();
    let mut spans = Vec::new();
    while let Some((path, value)) = pending.pop() {
        match value.get_ref() {
            DeValue::Table(table) => pending.extend(
                table.iter().map(|(key, value)| (format!("{path}.{}", key.get_ref()), value)),
            ),
            DeValue::Array(array) => pending.extend(
                array.iter().enumerate().map(|(index, value)| (format!("{path}.{index}"), value)),
            ),
            _ => {}
        }
        spans.push((path, value.span()));
    }
    spans
}

fn get_line_number(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_compared_with_full_case_folding() {
        for (left, right) in [("ΒΌΛΟΣ", "Βόλος"), ("STRASSE", "Straße"), ("STRAẞE", "strasse")]
        {
            assert!(is_same_name(left, right), "{left} and {right}");
        }
        assert!(!is_same_name("Kır", "Kir"));
        let find_index = |name| find_name_index(["Straße", "Strasse"].into_iter(), name);
        assert_eq!(["STRASSE", "straße", "Weg"].map(find_index), [Some(1), Some(0), None]);
    }
}
