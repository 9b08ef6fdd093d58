//! Decides which snapshots and blocks a node removes.

use dervanta_types::Height;

/// The older snapshot is the fallback if the newer one is damaged.
const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Leases retain blocks of at most this many times the size of a snapshot. While a link that outruns
/// the chain downloads a snapshot, the chain grows by less than that snapshot's size.
const LEASED_SIZE_FACTOR: u64 = 2;

/// The first height and the size in bytes of a log's file.
pub(super) type SegmentSize = (u64, u64);

/// Everything that retention depends on.
#[derive(Debug, Clone, Default)]
pub(super) struct RetentionInputs {
    /// Ascending.
    pub snapshot_heights: Vec<Height>,
    pub newest_snapshot_bytes: u64,
    /// The newest state that a peer can verify.
    pub certified_height: Option<Height>,
    /// The state from which the index would resume.
    pub index_base: Option<Height>,
    /// The states from which an archive recomputes its gaps.
    pub replay_bases: Vec<Height>,
    /// The lowest block that a peer is fetching.
    pub leased_height: Option<Height>,
    /// The lowest block that the node has yet to publish.
    pub unpublished_height: Option<Height>,
    /// The space that the disk lacks. The oldest unpublished or unindexed segments are removed to free it.
    pub deficit_bytes: u64,
    pub is_archive: bool,
    pub retained_block_count: u64,
    pub retained_bytes: u64,
    pub block_segments: Vec<SegmentSize>,
    pub result_segments: Vec<SegmentSize>,
    pub history_segments: Vec<SegmentSize>,
    /// Pruning keeps the history records from this height, so those free no space.
    pub min_provable_height: Option<Height>,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct RetentionPlan {
    pub removed_snapshots: Vec<Height>,
    /// The segments that lie wholly below this height are removed.
    pub first_retained_height: Option<Height>,
}

pub(super) fn compute_retention_plan(inputs: &RetentionInputs) -> RetentionPlan {
    if let Some(index_base) = inputs.index_base.filter(|_| inputs.deficit_bytes > 0) {
        // A node with a full disk stops, so the index then defers no pruning that the settings name.
        let plan = compute_retention_plan(&RetentionInputs { index_base: None, ..inputs.clone() });
        let frees_segment = |height| {
            inputs
                .block_segments
                .iter()
                .any(|segment| (index_base.0 + 2..=height).contains(&segment.0))
        };
        if plan.first_retained_height.is_some_and(|height| frees_segment(height.0)) {
            return plan;
        }
    }
    let heights = &inputs.snapshot_heights;
    let newest_heights = &heights[heights.len().saturating_sub(RETAINED_SNAPSHOT_COUNT)..];
    // A peer without a newer checkpoint needs a certified state that covers the snapshot's anchor.
    let provable_height = heights.iter().rfind(|&&height| Some(height) < inputs.certified_height);
    let (retained_snapshots, removed_snapshots): (Vec<Height>, _) =
        heights.iter().partition(|&height| {
            newest_heights.contains(height)
                || [provable_height, inputs.index_base.as_ref()].contains(&Some(height))
                || inputs.replay_bases.contains(height)
        });
    // With a single snapshot the fallback is genesis, which needs the whole log.
    let first_retained_height = match retained_snapshots[..] {
        [oldest_height, .., newest_height] if !inputs.is_archive => {
            let mut removable_segments =
                [&inputs.block_segments[..], &inputs.result_segments].concat();
            let all_segments = [&removable_segments[..], &inputs.history_segments].concat();
            // A segment ends before the next one starts.
            let is_removable = |pair: &&[SegmentSize]| {
                inputs.min_provable_height.is_none_or(|height| pair[1].0 <= height.0)
            };
            removable_segments.extend(
                inputs.history_segments.windows(2).filter(is_removable).map(|pair| pair[0]),
            );
            let max_leased_bytes = LEASED_SIZE_FACTOR * inputs.newest_snapshot_bytes;
            let lease_limit = find_suffix_within(inputs.block_segments.clone(), max_leased_bytes);
            let removable_bytes: u64 = removable_segments.iter().map(|segment| segment.1).sum();
            let unpublished_height = match inputs.deficit_bytes {
                0 => inputs.unpublished_height,
                bytes => (inputs.unpublished_height)
                    .zip(find_suffix_within(
                        removable_segments,
                        removable_bytes.saturating_sub(bytes),
                    ))
                    .map(|(height, limit)| height.max(limit)),
            };
            let bounds = [
                Some(oldest_height),
                Some(Height(
                    newest_height.get_next().0.saturating_sub(inputs.retained_block_count),
                )),
                find_suffix_within(all_segments, inputs.retained_bytes),
                inputs.leased_height.zip(lease_limit).map(|(height, limit)| height.max(limit)),
                inputs.index_base,
                unpublished_height,
            ];
            bounds.into_iter().flatten().min()
        }
        _ => None,
    };
    RetentionPlan { removed_snapshots, first_retained_height }
}

/// Returns the first height of the newest `segments` that together take at most `max_bytes`.
fn find_suffix_within(mut segments: Vec<SegmentSize>, max_bytes: u64) -> Option<Height> {
    segments.sort_unstable();
    // The segments that start at one height stay or go together.
    let groups = segments.chunk_by(|first, second| first.0 == second.0).rev();
    let suffix = groups.scan(max_bytes, |free_bytes, group| {
        *free_bytes = free_bytes.checked_sub(group.iter().map(|segment| segment.1).sum())?;
        Some(Height(group[0].0))
    });
    suffix.last()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten segments of 100 heights, each with 30 bytes of blocks and 70 of other records.
    fn create_inputs() -> RetentionInputs {
        let create_segments = |bytes| Vec::from_iter((0..10).map(|index| (100 * index + 1, bytes)));
        RetentionInputs {
            snapshot_heights: [300, 600, 900, 1000].map(Height).into(),
            newest_snapshot_bytes: 60,
            certified_height: Some(Height(1000)),
            block_segments: create_segments(30),
            result_segments: create_segments(50),
            history_segments: create_segments(20),
            ..RetentionInputs::default()
        }
    }

    fn compute_plan(edit_inputs: impl FnOnce(&mut RetentionInputs)) -> (Vec<u64>, Option<u64>) {
        let mut inputs = create_inputs();
        edit_inputs(&mut inputs);
        let plan = compute_retention_plan(&inputs);
        let removed_heights = plan.removed_snapshots.iter().map(|height| height.0).collect();
        (removed_heights, plan.first_retained_height.map(|height| height.0))
    }

    #[test]
    fn retains_the_newest_segments_within_retained_bytes() {
        for (retained_bytes, expected) in [(0, 900), (499, 601), (500, 501), (u64::MAX, 1)] {
            let plan = compute_plan(|inputs| inputs.retained_bytes = retained_bytes);
            assert_eq!(plan, (vec![300, 600], Some(expected)), "retained_bytes {retained_bytes}");
        }
    }

    #[test]
    fn each_reader_retains_blocks_beyond_retained_bytes() {
        assert_eq!(compute_plan(|inputs| inputs.retained_block_count = 250).1, Some(751));
        assert_eq!(compute_plan(|inputs| inputs.unpublished_height = Some(Height(7))).1, Some(7));
        for (height, expected) in [(650, 650), (5, 601)] {
            let plan = compute_plan(|inputs| inputs.leased_height = Some(Height(height)));
            assert_eq!(plan.1, Some(expected));
        }
    }

    #[test]
    fn removes_only_as_many_unpublished_segments_as_the_disk_needs() {
        for (deficit_bytes, expected) in [(0, 7), (1, 101), (100, 101), (250, 301), (5000, 900)] {
            let plan = compute_plan(|inputs| {
                (inputs.unpublished_height, inputs.deficit_bytes) = (Some(Height(7)), deficit_bytes)
            });
            assert_eq!(plan.1, Some(expected), "deficit_bytes {deficit_bytes}");
        }
    }

    #[test]
    fn history_records_that_stay_free_no_space() {
        for (min_provable_height, expected) in [(0, 401), (101, 401), (201, 301)] {
            let plan = compute_plan(|inputs| {
                (inputs.unpublished_height, inputs.deficit_bytes) = (Some(Height(7)), 270);
                inputs.min_provable_height = Some(Height(min_provable_height));
            });
            assert_eq!(plan.1, Some(expected), "min_provable_height {min_provable_height}");
        }
    }

    #[test]
    fn retains_each_needed_snapshot_with_its_blocks() {
        let plan = compute_plan(|inputs| inputs.index_base = Some(Height(300)));
        assert_eq!(plan, (vec![600], Some(300)));
        let plan = compute_plan(|inputs| inputs.certified_height = Some(Height(900)));
        assert_eq!(plan, (vec![300], Some(600)));
    }

    #[test]
    fn index_defers_no_pruning_on_a_nearly_full_disk() {
        for (retained_bytes, expected) in
            [(500, (vec![300, 600], Some(501))), (700, (vec![600], Some(300)))]
        {
            let plan = compute_plan(|inputs| {
                (inputs.index_base, inputs.deficit_bytes) = (Some(Height(300)), 1);
                inputs.retained_bytes = retained_bytes;
            });
            assert_eq!(plan, expected, "retained_bytes {retained_bytes}");
        }
    }

    #[test]
    fn prunes_no_block_of_an_archive_or_below_a_single_snapshot() {
        let plan = compute_plan(|inputs| {
            (inputs.is_archive, inputs.replay_bases) = (true, vec![Height(600)])
        });
        assert_eq!(plan, (vec![300], None));
        let plan = compute_plan(|inputs| inputs.snapshot_heights = vec![Height(1000)]);
        assert_eq!(plan, (vec![], None));
    }
}
