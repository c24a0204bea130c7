//! The samples of one check, in a form that can be pooled over shops.

use std::collections::BTreeMap;

use super::goodput::Goodput;
use crate::history::Histogram;

/// A voice delay counts only if this fraction of the datagrams was delivered.
const MIN_VOICE_DELIVERY: f64 = 0.97;

/// What was measured for one or more shops.
#[derive(Clone, Debug)]
pub(crate) enum Measurement {
    Max(f64),
    Sum(f64),
    /// A numerator and a denominator.
    Ratio(f64, f64),
    /// Voice round trips in milliseconds, and the delivery of the same datagrams.
    VoiceDelays {
        samples: Vec<f32>,
        delivered_count: usize,
        offered_count: usize,
    },
    /// Payment delays in milliseconds.
    PaymentDelays(Vec<f32>),
    QueueDelays(Histogram),
    /// The rate in each bin, by the bin's start in milliseconds.
    Peak(BTreeMap<u64, f64>),
    /// The bytes of each live hub.
    HubBytes(BTreeMap<u64, f64>),
    /// The rate of each shop.
    Fairness(Vec<f64>),
    /// Indexed by direction.
    Goodput(Box<[Goodput; 2]>),
}

/// The value of a metric.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Value {
    pub(crate) number: f64,
    /// Why the check fails whatever its limits are.
    pub(crate) failure: Option<String>,
}

impl Measurement {
    /// Adds another shop's measurement of the same check.
    pub(crate) fn merge(&mut self, other: Self) {
        match (self, other) {
            (Self::Max(own), Self::Max(other)) => *own = own.max(other),
            (Self::Sum(own), Self::Sum(other)) => *own += other,
            (
                Self::Ratio(numerator, denominator),
                Self::Ratio(other_numerator, other_denominator),
            ) => {
                *numerator += other_numerator;
                *denominator += other_denominator;
            }
            (
                Self::VoiceDelays { samples, delivered_count, offered_count },
                Self::VoiceDelays {
                    samples: more,
                    delivered_count: delivered,
                    offered_count: offered,
                },
            ) => {
                samples.extend(more);
                *delivered_count += delivered;
                *offered_count += offered;
            }
            (Self::PaymentDelays(own), Self::PaymentDelays(other)) => own.extend(other),
            (Self::QueueDelays(own), Self::QueueDelays(other)) => own.merge(&other),
            (Self::Peak(own), Self::Peak(other)) | (Self::HubBytes(own), Self::HubBytes(other)) => {
                other.into_iter().for_each(|(key, value)| *own.entry(key).or_default() += value);
            }
            (Self::Fairness(own), Self::Fairness(other)) => own.extend(other),
            (Self::Goodput(own), Self::Goodput(other)) => {
                own.iter_mut().zip(*other).for_each(|(own, other)| own.merge(other));
            }
            _ => unreachable!("each metric has one kind of measurement"),
        }
    }

    /// Computes the metric; `None` if there are no samples.
    pub(crate) fn into_value(self) -> Option<Value> {
        let mut failure = None;
        let number = match self {
            Self::Max(value) | Self::Sum(value) => value,
            Self::Ratio(numerator, denominator) => numerator / denominator,
            Self::VoiceDelays { offered_count: 0, .. } => return None,
            Self::VoiceDelays { mut samples, delivered_count, offered_count } => {
                let delivery = delivered_count as f64 / offered_count as f64;
                failure = (delivery < MIN_VOICE_DELIVERY).then(|| {
                    format!("only {:.1}% of the datagrams were delivered", delivery * 100.0)
                });
                get_quantile(&mut samples, 0.99).unwrap_or(f64::INFINITY)
            }
            Self::PaymentDelays(mut samples) => {
                get_quantile(&mut samples, 0.99).unwrap_or(f64::INFINITY)
            }
            Self::QueueDelays(histogram) => histogram.get_quantile_ms(0.99)?,
            Self::Peak(rates) => rates.into_values().reduce(f64::max)?,
            Self::HubBytes(bytes) => {
                let mean = bytes.values().sum::<f64>() / bytes.len() as f64;
                bytes.into_values().reduce(f64::max)? / mean
            }
            Self::Fairness(rates) => {
                let sum_of_squares: f64 = rates.iter().map(|rate| rate * rate).sum();
                rates.iter().sum::<f64>().powi(2) / (rates.len() as f64 * sum_of_squares)
            }
            Self::Goodput(directions) => {
                let delivered: f64 = directions.iter().map(|goodput| goodput.delivered_bytes).sum();
                let possible: f64 = directions.iter().map(Goodput::get_possible_bytes).sum();
                (possible > 0.0).then(|| 100.0 * delivered / possible)?
            }
        };
        (!number.is_nan()).then_some(Value { number, failure })
    }
}

/// Returns the nearest-rank `quantile` (0 to 1), and reorders `samples`.
pub(super) fn get_quantile(samples: &mut [f32], quantile: f64) -> Option<f64> {
    let rank = (samples.len() as f64 * quantile - 1e-9).ceil() as usize;
    (!samples.is_empty())
        .then(|| f64::from(*samples.select_nth_unstable_by(rank.max(1) - 1, f32::total_cmp).1))
}
