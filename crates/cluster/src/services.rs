//! Which of a shop's services decide its site and its hub.

use std::cmp::Reverse;

use ipnet::IpNet;
use nestgate_policy::{
    ConnectorEntry, PolicyDocument, PortRange, Rule, Service, is_same_name, matches_group,
};
use nestgate_wire::Class;

/// How clearly the rules give a class to a service's flows, weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RuleMatch {
    Never,
    /// A rule can match, as it can for any service.
    Possible,
    /// A rule names the service's addresses or ports.
    Specific,
}

/// The service whose connectors decide the site of a shop in `group`: that of voice, else that of
/// payments, else the first. Services whose connectors have sites come first.
pub fn find_site_service<'a>(document: &'a PolicyDocument, group: &str) -> Option<&'a Service> {
    iter_allowed(document, group).min_by_key(|service| {
        let has_sites = iter_members(document, service).any(|it| it.site.is_some());
        let matches = match_classes(document, group, service, [Class::Voice, Class::Payment]);
        Reverse((has_sites, matches))
    })
}

/// The connectors with `site` of the service that probably has the most traffic there: that with
/// the most connectors, else that of video, else that of bulk, else the first.
pub(crate) fn list_heaviest_pool<'a>(
    document: &'a PolicyDocument,
    group: &str,
    site: Option<&str>,
) -> Vec<&'a ConnectorEntry> {
    let pools = iter_allowed(document, group).map(|service| {
        let pool = iter_members(document, service).filter(|it| has_site(it, site));
        (Vec::from_iter(pool), match_classes(document, group, service, [Class::Video, Class::Bulk]))
    });
    pools
        .min_by_key(|(pool, matches)| Reverse((pool.len(), *matches)))
        .map_or(Vec::new(), |it| it.0)
}

/// The connectors of `service`, in the order of their entries.
pub(crate) fn iter_members<'a>(
    document: &'a PolicyDocument,
    service: &'a Service,
) -> impl Iterator<Item = &'a ConnectorEntry> {
    document.connectors.iter().filter(|entry| service.connectors.contains(&entry.name))
}

pub(crate) fn has_site(connector: &ConnectorEntry, site: Option<&str>) -> bool {
    match (&connector.site, site) {
        (Some(own), Some(site)) => is_same_name(own, site),
        (own, site) => own.is_none() && site.is_none(),
    }
}

fn iter_allowed<'a>(
    document: &'a PolicyDocument,
    group: &str,
) -> impl Iterator<Item = &'a Service> {
    document.services.iter().filter(move |service| matches_group(&service.groups, group))
}

fn match_classes(
    document: &PolicyDocument,
    group: &str,
    service: &Service,
    classes: [Class; 2],
) -> [RuleMatch; 2] {
    classes.map(|class| {
        let rules = document.rules.iter();
        let rules = rules.filter(|rule| rule.class == class && matches_group(&rule.groups, group));
        rules.map(|rule| match_rule(rule, service)).max().unwrap_or(RuleMatch::Never)
    })
}

fn match_rule(rule: &Rule, service: &Service) -> RuleMatch {
    let prefixes = compare_lists(&rule.prefixes, &service.prefixes, |left: &IpNet, right| {
        left.contains(right) || right.contains(left)
    });
    let ports = compare_lists(&rule.ports, &service.ports, |left: &PortRange, right| {
        left.first <= right.last && right.first <= left.last
    });
    if prefixes.min(ports) == RuleMatch::Never { RuleMatch::Never } else { prefixes.max(ports) }
}

/// An empty list matches everything.
fn compare_lists<T>(left: &[T], right: &[T], overlaps: impl Fn(&T, &T) -> bool) -> RuleMatch {
    if left.is_empty() || right.is_empty() {
        RuleMatch::Possible
    } else if left.iter().any(|left| right.iter().any(|right| overlaps(left, right))) {
        RuleMatch::Specific
    } else {
        RuleMatch::Never
    }
}
