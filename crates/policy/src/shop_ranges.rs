//! A few prefixes that cover the LANs of all shops. A shop has no inventory, and uses them to keep
//! packets for other shops off its uplinks.

use ipnet::IpNet;

/// The most IPv4 and IPv6 ranges. Together they take about 150 bytes of a hub's answer.
const MAX_RANGE_COUNTS: [usize; 2] = [12, 4];
/// The blocks of RFC 1918, RFC 6598 and RFC 4193. A range grows beyond its block only as a last resort.
const PRIVATE_BLOCKS: [&str; 5] =
    ["10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7"];
/// The shortest public IPv4 and IPv6 ranges: the usual size of a large company's allocation.
const MIN_PUBLIC_LENGTHS: [u8; 2] = [16, 32];

/// Covers `prefixes` exactly if few ranges suffice, and otherwise shortens them until few do.
pub fn summarize_prefixes(prefixes: &[IpNet]) -> Vec<IpNet> {
    let blocks: Vec<IpNet> = PRIVATE_BLOCKS.iter().flat_map(|text| text.parse()).collect();
    let mut summary = Vec::new();
    for (family, max_count) in MAX_RANGE_COUNTS.into_iter().enumerate() {
        let mut ranges = IpNet::aggregate(&prefixes.to_vec());
        ranges.retain(|range| usize::from(range.addr().is_ipv6()) == family);
        for length in (0..ranges.iter().map(IpNet::prefix_len).max().unwrap_or(0)).rev() {
            if ranges.len() <= max_count {
                break;
            }
            for range in &mut ranges {
                let block = blocks.iter().find(|block| block.contains(&*range));
                let min_length = block.map_or(MIN_PUBLIC_LENGTHS[family], IpNet::prefix_len);
                if range.prefix_len() > length.max(min_length) {
                    *range = range.supernet().unwrap_or(*range);
                }
            }
            ranges = IpNet::aggregate(&ranges);
        }
        // A range that is too wide costs access to other addresses; a missing one would leak.
        while ranges.len() > max_count {
            let merged =
                ranges.windows(2).filter_map(|pair| find_common_supernet(pair[0], pair[1]));
            ranges.extend(merged.max_by_key(IpNet::prefix_len));
            ranges = IpNet::aggregate(&ranges);
        }
        summary.extend(ranges);
    }
    summary
}

fn find_common_supernet(first: IpNet, second: IpNet) -> Option<IpNet> {
    std::iter::successors(Some(first), IpNet::supernet).find(|range| range.contains(&second))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_prefixes_are_covered_exactly() {
        let prefixes = ["10.1.0.0/24", "10.3.0.0/24", "fd01::/64"].map(|it| it.parse().unwrap());
        assert_eq!(summarize_prefixes(&prefixes), prefixes);
    }

    #[test]
    fn many_public_prefixes_are_all_covered() {
        let texts =
            (0..40).flat_map(|it| [format!("11.{}.0.0/24", it * 3), format!("2a00:{it}::/64")]);
        let prefixes: Vec<IpNet> = texts.map(|text| text.parse().unwrap()).collect();
        let ranges = summarize_prefixes(&prefixes);
        assert!(ranges.len() <= 16 && ranges.iter().all(|it| it.prefix_len() > 8), "{ranges:?}");
        assert!(prefixes.iter().all(|prefix| ranges.iter().any(|range| range.contains(prefix))));
    }

    #[test]
    fn scattered_fleet_is_covered_within_its_blocks() {
        let build_prefixes = |shop: u32| {
            let (high, low) = (128 + shop / 64, shop % 64 * 4);
            [format!("10.{high}.{low}.0/24"), format!("fd00:0:{shop:x}::/64")]
        };
        let texts = (0..4200).flat_map(build_prefixes).chain(["192.168.7.0/24".to_owned()]);
        let prefixes: Vec<IpNet> = texts.map(|text| text.parse().unwrap()).collect();
        let ranges = summarize_prefixes(&prefixes);
        assert!(ranges.len() <= 16, "{ranges:?}");
        assert!(prefixes.iter().all(|prefix| ranges.iter().any(|range| range.contains(prefix))));
        let limits: [IpNet; 3] =
            ["10.128.0.0/9", "192.168.0.0/16", "fd00::/32"].map(|it| it.parse().unwrap());
        assert!(ranges.iter().all(|range| limits.iter().any(|limit| limit.contains(range))));
    }
}
