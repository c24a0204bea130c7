//! Sets of time intervals. The checker counts time in seconds on the reference clock.

use std::ops::Range;

/// Disjoint intervals in increasing order.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Window(Vec<Range<f64>>);

impl Window {
    pub(crate) fn new(interval: Range<f64>) -> Self {
        Self(Some(interval).filter(|interval| !interval.is_empty()).into_iter().collect())
    }

    pub(crate) fn remove(&mut self, removed: Range<f64>) {
        if removed.is_empty() {
            return;
        }
        let split = |kept: &Range<f64>| {
            [kept.start..kept.end.min(removed.start), kept.start.max(removed.end)..kept.end]
        };
        self.0 = self.0.iter().flat_map(split).filter(|part| !part.is_empty()).collect();
    }

    pub(crate) fn get_intervals(&self) -> &[Range<f64>] {
        &self.0
    }

    pub(crate) fn get_length(&self) -> f64 {
        self.0.iter().map(|interval| interval.end - interval.start).sum()
    }

    pub(crate) fn contains(&self, time: f64) -> bool {
        self.0.iter().any(|interval| interval.contains(&time))
    }

    /// The longest connected part of `other` inside the window.
    pub(crate) fn get_longest_overlap(&self, other: Range<f64>) -> f64 {
        self.list_overlaps(other).map(|part| part.end - part.start).fold(0.0, f64::max)
    }

    /// The fraction of `other` inside the window. An instant is inside or outside as a whole.
    pub(crate) fn get_coverage(&self, other: Range<f64>) -> f64 {
        if other.is_empty() {
            return f64::from(self.contains(other.start));
        }
        let lengths = self.list_overlaps(other.clone()).map(|part| part.end - part.start);
        let coverage = lengths.sum::<f64>() / (other.end - other.start);
        // Rounding must not make a bin that only touches the window count.
        (coverage * 1e9).round() / 1e9
    }

    /// Cuts each interval into whole bins of `width`, from its start.
    pub(crate) fn list_bins(&self, width: f64) -> impl Iterator<Item = Range<f64>> + '_ {
        self.0.iter().flat_map(move |interval| {
            let count = ((interval.end - interval.start) / width + 1e-9) as usize;
            let get_edge = move |index: usize| interval.start + index as f64 * width;
            (0..count).map(move |index| get_edge(index)..get_edge(index + 1))
        })
    }

    /// Iterates over the connected parts of `other` inside the window.
    pub(crate) fn list_overlaps(&self, other: Range<f64>) -> impl Iterator<Item = Range<f64>> + '_ {
        let parts =
            self.0.iter().map(move |own| own.start.max(other.start)..own.end.min(other.end));
        parts.filter(|part| !part.is_empty())
    }
}
