//! Counters and histograms from a page in the Prometheus text format.

use std::collections::BTreeMap;

use prometheus_parse::{Labels, Sample, Scrape, Value};

/// The samples of one scrape.
pub struct MetricsPage(Vec<Sample>);

impl MetricsPage {
    /// Parses `text`, and omits malformed lines.
    pub fn parse_text(text: &str) -> Self {
        let scrape = Scrape::parse(text.lines().map(|line| Ok(line.to_owned())));
        Self(scrape.expect("only the source of the lines can fail").samples)
    }

    /// Returns the sum over all label sets of the counter or gauge `name`.
    pub fn sum_values(&self, name: &str) -> Option<f64> {
        self.list_values(name).map(|(_, value)| value).reduce(|sum, value| sum + value)
    }

    /// Returns the counter or gauge `name` for each value of `label`.
    pub fn group_values(&self, name: &str, label: &str) -> BTreeMap<String, f64> {
        (self.list_values(name))
            .filter_map(|(labels, value)| Some((labels.get(label)?.to_owned(), value)))
            .collect()
    }

    /// Returns the histogram `name`, or its series that has the name and value in `label`. An
    /// absent one has no buckets.
    pub fn get_histogram(&self, name: &str, label: Option<(&str, &str)>) -> Histogram {
        let sample = self.0.iter().find(|sample| {
            sample.metric == name
                && label.is_none_or(|(key, value)| sample.labels.get(key) == Some(value))
        });
        let Some(Sample { value: Value::Histogram(buckets), .. }) = sample else {
            return Histogram::default();
        };
        Histogram(buckets.iter().map(|bucket| (bucket.less_than, bucket.count)).collect())
    }

    fn list_values(&self, name: &str) -> impl Iterator<Item = (&Labels, f64)> {
        let samples = self.0.iter().filter(move |sample| sample.metric == name);
        samples.filter_map(|sample| match sample.value {
            Value::Counter(value) | Value::Gauge(value) | Value::Untyped(value) => {
                Some((&sample.labels, value))
            }
            Value::Histogram(_) | Value::Summary(_) => None,
        })
    }
}

/// Pairs of upper bound and cumulative count, in ascending order. The last bound is infinite.
#[derive(Debug, Clone, Default)]
pub struct Histogram(pub Vec<(f64, f64)>);

impl Histogram {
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
        let page = MetricsPage::parse_text(page);
        assert_eq!(page.sum_values("bytes"), Some(30.0));
        assert_eq!(page.sum_values("absent"), None);
        assert_eq!(page.group_values("bytes", "kind"), [("a b".to_owned(), 5.0)].into());
    }

    fn create_histogram(cumulative_counts: [u32; 3]) -> Histogram {
        let mut page =
            "# TYPE time histogram\ntime_bucket{le=\"1.0\",stage=\"other\"} 77\n".to_owned();
        for (bound, count) in ["1.0", "3.0", "+Inf"].into_iter().zip(cumulative_counts) {
            page += &format!("time_bucket{{le=\"{bound}\",stage=\"body\"}} {count}\n");
        }
        MetricsPage::parse_text(&page).get_histogram("time", Some(("stage", "body")))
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
