//! Follows the validator set, the groups and the effect of each request.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_client::NodeClient;
use dervanta_devnet::files::write_compact_json;
use dervanta_devnet::views::fetch_views;
use dervanta_types::api::ReadOptions;
use dervanta_types::{DkgView, GroupStage, GroupView, Height, MembershipView, ValidatorView};
use futures::{StreamExt, stream};

use super::{Churn, ChurnOutcome, MembershipSample};
use crate::ChurnKind;
use crate::status::fetch_statuses;
use crate::timeline::{SAMPLE_INTERVAL, print_progress};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 32;
/// A paused chain still has a membership.
const READ_OPTIONS: ReadOptions =
    ReadOptions { min_height: Height(0), allow_stale: true, proof: false };

pub(super) struct Observer<'a> {
    churn: &'a Churn,
    /// The IDs of on-chain groups start here.
    genesis_group_count: u32,
    /// The state forgets a discarded DKG, so this is a maximum over the samples.
    started_dkg_count: usize,
}

impl<'a> Observer<'a> {
    pub fn new(churn: &'a Churn, genesis_group_count: usize) -> Self {
        Self { churn, genesis_group_count: genesis_group_count as u32, started_dkg_count: 0 }
    }

    /// Takes a sample and writes the record to `path` in each interval. It never returns.
    pub async fn follow_membership(&mut self, path: &Path) {
        loop {
            let next_sample = tokio::time::sleep(SAMPLE_INTERVAL);
            self.record_sample().await;
            let result = write_compact_json(path, &*self.churn.record.lock());
            if let Err(error) = result {
                print_progress(self.churn.timeline.get_offset_ms(), format!("error: {error:#}"));
            }
            next_sample.await;
        }
    }

    /// Takes a sample, if an endpoint responds, and prints the progress.
    pub async fn record_sample(&mut self) {
        let result = tokio::time::timeout(SAMPLE_INTERVAL, self.fetch_sample()).await;
        let record = &mut *self.churn.record.lock();
        let membership = match result.context("the sample timed out").flatten() {
            Ok(sample) => record.samples.push_mut(sample).to_string(),
            Err(error) => format!("{error:#}"),
        };
        let count_outcome =
            |outcome| record.requests.iter().filter(|entry| entry.outcome == outcome).count();
        let [pending, succeeded, failed] =
            [ChurnOutcome::Pending, ChurnOutcome::Succeeded, ChurnOutcome::Failed]
                .map(count_outcome);
        let effective = record.requests.iter().flat_map(|entry| entry.effective_offset_ms).count();
        let requests = format!(
            "requests: {pending} pending, {succeeded} succeeded, {effective} effective, {failed} failed"
        );
        print_progress(self.churn.timeline.get_offset_ms(), format!("{membership}; {requests}"));
    }

    /// Reads from the highest endpoint.
    async fn fetch_sample(&mut self) -> Result<MembershipSample> {
        let Churn { endpoints, chain_id, timeline, record, .. } = self.churn;
        let (endpoint_index, status) = (fetch_statuses(endpoints, *chain_id).await.into_iter())
            .max_by_key(|(_, status)| status.height)
            .context("no endpoint responds")?;
        let offset_ms = timeline.get_offset_ms();
        let node = NodeClient::new(&endpoints[endpoint_index]).with_timeout(REQUEST_TIMEOUT);
        let first_id = self.genesis_group_count;
        let (_, dkgs) = fetch_views::<DkgView>(&node, first_id, READ_OPTIONS).await?;
        let (_, groups) = fetch_views::<GroupView>(&node, first_id, READ_OPTIONS).await?;
        for id in dkgs.iter().map(DkgView::get_id).chain(groups.iter().map(GroupView::get_id)) {
            let count = id.saturating_sub(first_id) as usize + 1;
            self.started_dkg_count = self.started_dkg_count.max(count);
        }
        let request_count = record.lock().requests.len();
        stream::iter(0..request_count)
            .for_each_concurrent(MAX_CONCURRENT_REQUEST_COUNT, async |index| {
                self.update_request(&node, index, offset_ms).await;
            })
            .await;
        let is_activated = |group: &&GroupView| group.stage != GroupStage::Qualified;
        Ok(MembershipSample {
            offset_ms,
            height: status.height,
            validator_count: status.validator_count,
            active_group_count: status.active_group_count,
            running_dkg_count: dkgs.len(),
            started_dkg_count: self.started_dkg_count,
            qualified_group_count: groups.len(),
            activated_group_count: groups.iter().filter(is_activated).count(),
        })
    }

    /// Returns `None` if the request has no effect to read, or `node` does not respond.
    async fn update_request(&self, node: &NodeClient, index: usize, offset_ms: i64) -> Option<()> {
        let Churn { configuration, record, .. } = self.churn;
        let entry = record.lock().requests[index].clone();
        let validator = entry.validator.filter(|_| entry.outcome == ChurnOutcome::Succeeded)?;
        let view = node.get_view::<ValidatorView>(validator.0, READ_OPTIONS).await.ok()?;
        let (status, is_join) = (view.entry.status, entry.kind == ChurnKind::Join);
        let effective_height = if is_join { status.join_height? } else { status.exit_height? };
        let is_effective = view.height >= effective_height;
        let is_voting = is_join && is_effective && entry.voting_offset_ms.is_none() && {
            let spare = node.with_endpoint(&configuration.get_api_url(entry.node));
            spare.get_status().await.is_ok_and(|status| status.voting)
        };
        let has_voted = is_join && status.last_seen_height > effective_height;

        let entry = &mut record.lock().requests[index];
        entry.effective_height = Some(effective_height);
        entry.effective_offset_ms = entry.effective_offset_ms.or(is_effective.then_some(offset_ms));
        entry.voting_offset_ms = entry.voting_offset_ms.or(is_voting.then_some(offset_ms));
        entry.last_vote_height = has_voted.then_some(status.last_seen_height);
        Some(())
    }
}
