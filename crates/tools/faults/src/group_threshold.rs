//! Holds the selected group one member below its threshold while a network quorum runs.

use anyhow::{Result, bail, ensure};
use dervanta_plan::{Nodes, ResumeLimit, Step};
use dervanta_types::{GroupId, Height, compute_quorum};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::runner::Runner;

/// An attempt is discarded if the group signs the next beacon before the signals arrive.
const MAX_ATTEMPT_COUNT: usize = 10;

/// A group that cannot sign, and the height for which the beacon selected it.
struct PausedGroup {
    id: GroupId,
    height: Height,
    paused_nodes: Nodes,
    description: String,
}

impl Runner {
    pub async fn pause_group_below_threshold(&mut self) -> Result<()> {
        let PausedGroup { id, height, paused_nodes, description } =
            self.pause_selected_group().await?;
        let beacon_height = height.get_next();
        sleep(self.timing.pause_duration).await;
        if let Some(index) = self.find_beacon_holder(beacon_height).await {
            bail!("node {index} has beacon {beacon_height}, but {description}");
        }
        // The notarization may have been complete before the pause, so this block may be final.
        let final_height = self.read_height().await?;
        ensure!(final_height <= height, "block {final_height} is final, but {description}");

        self.repair_time = Instant::now();
        self.cluster.apply_to_nodes(Step::Continue, &paused_nodes[..1]).await?;
        self.expect_resume(ResumeLimit::Repair).await?;
        self.expect_progress(2).await?;
        let beacon = self.probe.client.get_beacon(beacon_height).await?;
        let signer_id = beacon.group_id;
        ensure!(signer_id == id, "group {signer_id} signed beacon {beacon_height}; expected {id}");
        let evidence = format!("no beacon {beacon_height} while {description}");
        self.measurements.evidence.push(evidence);
        self.cluster.apply_to_nodes(Step::Continue, &paused_nodes[1..]).await
    }

    async fn pause_selected_group(&mut self) -> Result<PausedGroup> {
        let nodes = self.cluster.list_serving_nodes();
        let membership = self.genesis.load_membership()?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            // The beacon of the height in progress may be old, so the next one leaves more time.
            let height = Height(self.read_height().await?.0 + 2);
            let read_beacon = async |cluster: &Cluster| {
                Ok(cluster.get_client(nodes[0]).get_beacon(height).await?)
            };
            let beacon = self.cluster.wait_until(2 * self.timing.step_timeout, read_beacon).await?;
            let group = membership.select_group(&beacon.randomness);
            let (id, threshold) = (group.id, group.get_threshold());
            // Members with high indices are paused first, so the archive nodes keep running.
            let mut members: Nodes = group.members.iter().map(|id| id.to_index()).collect();
            members.sort_unstable();
            let paused_nodes = members.split_off(threshold - 1);
            let running_count = nodes.len() - paused_nodes.len();
            let description = format!(
                "group {id} has {} of {threshold} required members and {running_count} of {} \
                 validators run",
                members.len(),
                nodes.len()
            );
            ensure!(
                running_count >= compute_quorum(nodes.len()),
                "{description}, which is no quorum; lower --group-size"
            );

            self.cluster.apply_to_nodes(Step::Pause, &paused_nodes).await?;
            // Members release their beacon shares once the block is final. If it already is, only
            // the beacon shows whether the signals came too late.
            let is_beacon_missing = self.read_height().await? < height || {
                sleep(self.timing.pause_duration).await;
                self.find_beacon_holder(height.get_next()).await.is_none()
            };
            if is_beacon_missing {
                return Ok(PausedGroup { id, height, paused_nodes, description });
            }
            self.cluster.apply_to_nodes(Step::Continue, &paused_nodes).await?;
        }
        bail!("the group signed before its pause in each of {MAX_ATTEMPT_COUNT} attempts")
    }

    async fn find_beacon_holder(&self, height: Height) -> Option<usize> {
        let nodes = self.cluster.list_serving_nodes();
        let query = self.cluster.query_nodes(&nodes, async |node| node.get_beacon(height).await);
        query.await.into_iter().find_map(|(index, result)| result.is_ok().then_some(index))
    }
}
