//! Finds the invalid ones among signatures that can be checked together.

/// Returns the ascending indices of invalid `items`. Each of them has failed `verify_run` alone, and
/// the other items form runs that have passed it.
///
/// A failed run is bisected. A new run is as long as the mean distance between the invalid items so
/// far, so one invalid item costs about `2 log2(n)` checks, and many cost about one for each item.
pub fn find_invalid_items<T>(items: &[T], mut verify_run: impl FnMut(&[T]) -> bool) -> Vec<usize> {
    let (mut invalid_indices, mut start) = (Vec::new(), 0);
    // The end of the newest failed run, while its invalid item has not been found.
    let mut failed_end = 0;
    while start < items.len() {
        let length = if start < failed_end {
            (failed_end - start) / 2
        } else {
            (start - invalid_indices.len()) / invalid_indices.len().max(1)
        };
        let end = items.len().min(start + length.max(1));
        if verify_run(&items[start..end]) {
            start = end;
        } else {
            failed_end = end;
            if end == start + 1 {
                invalid_indices.push(start);
                start = end;
            }
        }
    }
    invalid_indices
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Hash, Sampler};

    /// Asserts that the search finds exactly `expected`, and returns its number of checks.
    fn count_checks(item_count: usize, expected: &[usize]) -> usize {
        let mut check_count = 0;
        let invalid_indices = find_invalid_items(&Vec::from_iter(0..item_count), |run| {
            check_count += 1;
            run.iter().all(|index| !expected.contains(index))
        });
        assert_eq!(invalid_indices, expected);
        check_count
    }

    #[test]
    fn finds_every_subset() {
        for subset in 0..1 << 10 {
            count_checks(10, &Vec::from_iter((0..10).filter(|index| subset >> index & 1 == 1)));
        }
    }

    #[test]
    fn finds_one_of_a_hundred_in_logarithmically_many_checks() {
        let max_check_count = (0..100).map(|index| count_checks(100, &[index])).max();
        assert!(max_check_count <= Some(16), "max_check_count is {max_check_count:?}");
    }

    #[test]
    fn needs_about_one_check_for_each_item_if_many_are_invalid() {
        for invalid_count in [300, 500, 1000] {
            let indices = Sampler::new(Hash::ZERO).sample_distinct(1000, invalid_count);
            let mut expected = Vec::from_iter(indices.into_iter().map(|index| index as usize));
            expected.sort_unstable();
            assert!(count_checks(1000, &expected) <= 1100, "invalid_count is {invalid_count}");
        }
    }
}
