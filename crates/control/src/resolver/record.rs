//! The addresses of one name. An answer replaces the previous one only once a hub has answered at it,
//! because a router without its uplink, or a captive portal, answers every name with its own address.

use std::fmt;
use std::net::IpAddr;

/// The most addresses of each family that are used from one answer. Each gets every handshake.
const MAX_ADDRESSES_PER_FAMILY: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct HostRecord {
    /// The latest answer that has led to a hub, or else the first.
    confirmed: Vec<IpAddr>,
    /// A later answer that differs.
    unconfirmed: Vec<IpAddr>,
}

impl HostRecord {
    /// Takes the text that `Display` writes: one address per line, and an empty line between answers.
    pub(super) fn parse(text: &str) -> Self {
        let (confirmed, unconfirmed) = text.split_once("\n\n").unwrap_or((text, ""));
        let parse_lines =
            |text: &str| limit_addresses(text.lines().filter_map(|it| it.parse().ok()).collect());
        Self { confirmed: parse_lines(confirmed), unconfirmed: parse_lines(unconfirmed) }
    }

    pub(super) fn add_answer(&mut self, ips: Vec<IpAddr>) {
        let ips = limit_addresses(ips);
        if self.confirmed.is_empty() || self.confirmed == ips {
            *self = Self { confirmed: ips, unconfirmed: Vec::new() };
        } else {
            self.unconfirmed = ips;
        }
    }

    /// Takes an address at which the hub answers, and returns whether the record has changed.
    pub(super) fn confirm_address(&mut self, ip: IpAddr) -> bool {
        let is_new = self.unconfirmed.contains(&ip) && !self.confirmed.contains(&ip);
        if is_new {
            self.confirmed = std::mem::take(&mut self.unconfirmed);
        }
        is_new
    }

    pub(super) fn list_addresses(&self) -> Vec<IpAddr> {
        let mut ips = [&self.confirmed[..], &self.unconfirmed].concat();
        ips.sort_unstable();
        ips.dedup();
        ips
    }
}

impl fmt::Display for HostRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.confirmed.iter().try_for_each(|ip| writeln!(formatter, "{ip}"))?;
        self.unconfirmed.iter().try_for_each(|ip| write!(formatter, "\n{ip}"))
    }
}

fn limit_addresses(mut ips: Vec<IpAddr>) -> Vec<IpAddr> {
    ips.sort_unstable();
    ips.dedup();
    let families = ips.chunk_by(|first, second| first.is_ipv4() == second.is_ipv4());
    families.flat_map(|family| family.iter().take(MAX_ADDRESSES_PER_FAMILY)).copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_stays_until_a_hub_answers_at_a_later_one() {
        let get_ip = |number| IpAddr::from([192, 0, 2, number]);
        let mut record = HostRecord::default();
        // Each step has an answer, an address at which the hub then answers, and the result.
        for (answer, working, expected) in [
            (&[1, 2][..], 1, &[1, 2][..]),
            (&[9], 1, &[1, 2, 9]),
            (&[8], 0, &[1, 2, 8]),
            (&[2], 2, &[1, 2]),
            (&[3], 3, &[3]),
            (&[9], 3, &[3, 9]),
            (&[3], 3, &[3]),
            (&[8, 7, 6, 5, 4], 0, &[3, 4, 5, 6, 7]),
        ] {
            record.add_answer(answer.iter().copied().map(get_ip).collect());
            assert_eq!(HostRecord::parse(&record.to_string()), record);
            record.confirm_address(get_ip(working));
            let expected = Vec::from_iter(expected.iter().copied().map(get_ip));
            assert_eq!(record.list_addresses(), expected, "after {answer:?}");
        }
    }
}
