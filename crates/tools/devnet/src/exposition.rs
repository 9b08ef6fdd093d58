//! Counters and histograms from a page in the Prometheus text format.

use std::collections::BTreeMap;

/// Returns the labels and the value of each sample of the metric `name`.
fn list_samples<'a>(page: &'a str, name: &'a str) -> impl Iterator<Item = (&'a str, f64)> {
    page.lines().filter_map(move |line| {
        let remainder = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        let (labels, values) = remainder.rsplit_once('}').unwrap_or(("", remainder));
        Some((labels.trim_start_matches('{'), values.split_whitespace().next()?.parse().ok()?))
    })
}

fn find_label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    let mut pairs = labels.split(',').filter_map(|pair| pair.split_once('='));
    pairs.find(|&(key, _)| key == name).map(|(_, value)| value.trim_matches('"'))
}

/// Returns the sum over all label sets of the counter `name`.
pub fn sum_counter(page: &str, name: &str) -> Option<f64> {
    list_samples(page, name).map(|(_, value)| value).reduce(|sum, value| sum + value)
}

/// Returns the counter `name` for each value of `label`.
pub fn parse_counters(page: &str, name: &str, label: &str) -> BTreeMap<String, f64> {
    list_samples(page, name)
        .filter_map(|(labels, value)| Some((find_label(labels, label)?.to_owned(), value)))
        .collect()
}

/// Pairs of upper bound and cumulative count, in ascending order. The last bound is infinite.
#[derive(Debug, Clone, Default)]
pub struct Histogram(pub Vec<(f64, f64)>);

impl Histogram {
    /// Reads the histogram `name`, or its series that has the name and value in `label`.
    pub fn parse_page(page: &str, name: &str, label: Option<(&str, &str)>) -> Self {
        let bucket_name = format!("{name}_bucket");
        let buckets = list_samples(page, &bucket_name)
            .filter(|(labels, _)| {
                label.is_none_or(|(key, value)| find_label(labels, key) == Some(value))
            })
            .filter_map(|(labels, count)| Some((find_label(labels, "le")?.parse().ok()?, count)));
        Self(buckets.collect())
    }

    /// Adds the observations between two scrapes of one process. `first` may lack the series.
    pub fn add_increase(&mut self, first: &Self, last: &Self) {
        for (index, &(bound, count)) in last.0.iter().enumerate() {
            let increase = count - first.0.get(index).map_or(0.0, |&(_, count)| count);
            match self.0.get_mut(index) {
                Some((_, total_count)) => *total_count += increase,
                None => self.0.push((bound, increase)),
            }
        }
    }

    /// Returns whether `quantile` is above the highest finite bound.
    pub fn is_above_range(&self, quantile: f64) -> bool {
        matches!(self.0[..], [.., (_, finite_count), (_, count)] if finite_count < quantile * count)
    }

    /// Interpolates linearly within a bucket, as Prometheus does. Returns `None` without
    /// observations, and the highest finite bound for a quantile above it.
    pub fn estimate_quantile(&self, quantile: f64) -> Option<f64> {
        let rank = quantile * self.0.last().filter(|&&(_, count)| count > 0.0)?.1;
        let index = self.0.iter().position(|&(_, count)| count >= rank)?;
        let (upper_bound, upper_count) = self.0[index];
        let (lower_bound, lower_count) =
            index.checked_sub(1).map_or((0.0, 0.0), |previous| self.0[previous]);
        let width = if upper_bound.is_finite() { upper_bound - lower_bound } else { 0.0 };
        Some(lower_bound + width * (rank - lower_count) / (upper_count - lower_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_counter_over_label_sets() {
        let page = "# TYPE bytes counter\nbytes{kind=\"a b\"} 5\nbytes 2.5e1 1700\nbytes_max 9\n";
        assert_eq!(sum_counter(page, "bytes"), Some(30.0));
        assert_eq!(sum_counter(page, "absent"), None);
        assert_eq!(parse_counters(page, "bytes", "kind"), [("a b".to_owned(), 5.0)].into());
    }

    fn create_histogram(cumulative_counts: [u32; 3]) -> Histogram {
        let mut page = "time_bucket{le=\"1.0\",stage=\"other\"} 77\n".to_owned();
        for (bound, count) in ["1.0", "3.0", "+Inf"].into_iter().zip(cumulative_counts) {
            page += &format!("time_bucket{{le=\"{bound}\",stage=\"body\"}} {count}\n");
        }
        Histogram::parse_page(&page, "time", Some(("stage", "body")))
    }

    #[test]
    fn estimates_quantiles_of_increase_over_nodes() {
        let mut total = Histogram::default();
        total.add_increase(&create_histogram([50, 50, 50]), &create_histogram([50, 50, 50]));
        assert_eq!(total.estimate_quantile(0.5), None);
        total.add_increase(&create_histogram([50, 50, 50]), &create_histogram([52, 56, 56]));
        total.add_increase(&Histogram::default(), &create_histogram([0, 0, 2]));
        let quantiles = [0.125, 0.5, 1.0].map(|quantile| total.estimate_quantile(quantile));
        assert_eq!(quantiles, [Some(0.5), Some(2.0), Some(3.0)]);
    }
}
