//! The traffic of threshold shares, against plain gossip in the group.

use std::collections::BTreeMap;

use dervanta_types::Height;

use super::{FIRST_HEIGHT, Summary, Testbed};
use crate::Violation;

/// Beacon, notarization and state certificate.
const SIGNATURE_COUNT: u64 = 3;
const GOSSIP_DEGREE: u64 = 8;

/// Sizes are for one height, and the largest over all heights. A node's are sent plus received.
#[derive(Debug, Clone, Copy)]
pub struct ShareReport {
    /// Share bytes of the whole network.
    pub total_bytes: u64,
    /// Share bytes of the busiest node. A crashed recipient counts.
    pub node_bytes: u64,
    /// Share bytes of the busiest link, in both directions.
    pub link_bytes: u64,
    /// Computed for a gossip mesh of degree 8 in the group, in which each share crosses each link once.
    pub gossip_node_bytes: u64,
    /// Computed for a link of that mesh.
    pub gossip_link_bytes: u64,
    /// Share bytes from or to a node outside the group.
    pub outside_bytes: u64,
    /// Shares that a node sent although it had received or combined the signature.
    pub late_share_count: u64,
    /// From the round's end to a node's commit certificate.
    pub commit_time: Summary,
}

/// Measures `height_count` heights. With `are_collectors_down`, the collectors of the first
/// attempt of each measured height never run.
pub fn measure_shares(
    seed: u64,
    validator_count: usize,
    height_count: u64,
    are_collectors_down: bool,
) -> Result<ShareReport, Violation> {
    let mut testbed = Testbed::new(seed, validator_count);
    let heights = FIRST_HEIGHT..FIRST_HEIGHT + height_count;
    for height in heights.clone().map(Height).filter(|_| are_collectors_down) {
        let simulation = &testbed.simulation;
        let roles = simulation.get_membership().select_group_roles(simulation.get_state(), height);
        let collectors: Vec<_> =
            roles.collectors.get_primary_ids().iter().map(|id| id.to_index()).collect();
        testbed.crash_nodes(&collectors);
    }
    // A group signs the next beacon and the state during the next height.
    (1..=heights.end).try_for_each(|height| testbed.run_to_height(height))?;

    let recorder = std::mem::take(testbed.get_recorder());
    let membership = testbed.simulation.get_membership();
    let (mut totals, mut nodes, mut links) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let mut outside_bytes = 0;
    for (&(height, sender, recipient), &size_bytes) in &recorder.share_bytes {
        if !heights.contains(&height.0) {
            continue;
        }
        *totals.entry(height).or_default() += size_bytes;
        *links.entry((height, sender.min(recipient), sender.max(recipient))).or_default() +=
            size_bytes;
        for index in [sender, recipient] {
            *nodes.entry((height, index)).or_default() += size_bytes;
            let is_member =
                membership.get_group_members(height).iter().any(|id| id.to_index() == index);
            outside_bytes += if is_member { 0 } else { size_bytes };
        }
    }
    let member_count = membership.get_group_members(Height(FIRST_HEIGHT)).len() as u64;
    let gossip_link_bytes = SIGNATURE_COUNT * member_count * recorder.max_share_bytes;
    let commit_times = (recorder.commit_times.iter())
        .filter(|((height, _), _)| heights.contains(&height.0))
        .map(|((height, _), &time)| time - testbed.get_round_end(height.0));
    Ok(ShareReport {
        total_bytes: totals.into_values().max().unwrap_or(0),
        node_bytes: nodes.into_values().max().unwrap_or(0),
        link_bytes: links.into_values().max().unwrap_or(0),
        gossip_node_bytes: GOSSIP_DEGREE * gossip_link_bytes,
        gossip_link_bytes,
        outside_bytes,
        late_share_count: recorder.late_share_count,
        commit_time: Summary::new(commit_times.collect()),
    })
}
