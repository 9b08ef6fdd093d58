//! Downloads what decides a draw, and the key updates that a proof of it needs.

use dervanta_types::api::{MAX_PAGE_SIZE, ProvenRecord, ReadOptions};
use dervanta_types::*;
use futures::{StreamExt, TryStreamExt, stream};

use super::proof::{check_key_count, follow_keys};
use super::{DrawProgress, DrawProof, DrawStage, ProgressObserver, VerifiedDraw};
use super::{get_beacon_height, recompute_winners};
use crate::read::check_entry_count;
use crate::{Client, ClientError, NodeClient, NodeError, VerificationError, get_beacon_key_height};

/// Maximum number of pages of a ticket list that are requested at once.
const MAX_CONCURRENT_PAGE_COUNT: usize = 4;

/// The root of trust of a proof, which is genesis for `None`, and the updates that follow from it.
type KeyPath = (Option<Checkpoint>, Vec<KeyUpdate>);

impl Client {
    /// Recomputes the winners of a closed or settled draw from its ticket list and its beacon.
    pub async fn verify_draw(&self, draw_id: DrawId) -> Result<VerifiedDraw, ClientError> {
        self.verify_draw_with_progress(draw_id, &|_| ()).await
    }

    /// Performs [`Self::verify_draw`], and reports its progress.
    pub async fn verify_draw_with_progress(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<VerifiedDraw, ClientError> {
        let leaf = self.get_leaf(draw_id.0).await?;
        self.fetch_draw(draw_id, &leaf, on_progress).await
    }

    /// Verifies a closed or settled draw, and returns a proof of it that needs no node.
    ///
    /// The proof starts at genesis if a node still has those key updates, and otherwise at the
    /// configured checkpoint.
    pub async fn export_draw(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<DrawProof, ClientError> {
        let leaf = self.get_leaf(draw_id.0).await?;
        let VerifiedDraw { purchases, beacon, winners, .. } =
            self.fetch_draw(draw_id, &leaf, on_progress).await?;
        let key_height = get_beacon_key_height(beacon.height);
        let (checkpoint, key_updates) = (self.endpoints)
            .read_with_failover(|node| {
                self.fetch_key_path(node, key_height, &leaf.state, on_progress)
            })
            .await?;
        Ok(DrawProof {
            version: DrawProof::VERSION,
            chain_id: self.get_chain_id(),
            draw_id,
            winners,
            genesis: self.get_genesis().clone(),
            checkpoint,
            key_updates,
            state: leaf.state,
            record: leaf.record,
            beacon: (*beacon).clone(),
            purchases,
        })
    }

    /// Completes the verified `leaf`, whose one record is the draw.
    async fn fetch_draw(
        &self,
        draw_id: DrawId,
        leaf: &ProvenRecord<Draw>,
        on_progress: ProgressObserver<'_>,
    ) -> Result<VerifiedDraw, ClientError> {
        let (height, draw) = (leaf.state.certificate.statement.height, leaf.record.leaf[0].clone());
        let beacon_height = get_beacon_height(&draw).ok_or(ClientError::DrawNotClosed(draw_id))?;
        let beacon = self.get_beacon(beacon_height).await?;
        // Each page has its own timeout, so the time for the whole list grows with their number.
        let page_count = draw.purchase_count / MAX_PAGE_SIZE as u32;
        let transfer_time = self.config.request_timeout.saturating_mul(page_count);
        let read_timeout = self.config.read_timeout.saturating_add(transfer_time);
        let purchases = (self.endpoints)
            .read_within(read_timeout, |node| self.fetch_tickets(node, draw_id, &draw, on_progress))
            .await?;
        let winners = recompute_winners(draw_id, &draw, &purchases, &beacon)?;
        Ok(VerifiedDraw { height, draw, purchases, beacon, winners })
    }

    /// Downloads and verifies the ticket list. Pages must be full, so the certified
    /// `purchase_count` bounds both the memory and the number of requests.
    async fn fetch_tickets(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
        draw: &Draw,
        on_progress: ProgressObserver<'_>,
    ) -> Result<Vec<Purchase>, NodeError> {
        // The list of a closed draw never changes, so a node that is not synced may serve it.
        let options = ReadOptions { allow_stale: true, ..self.get_read_options() };
        let (stage, total_count) = (DrawStage::FetchingPurchases, draw.purchase_count as usize);
        let mut pages = stream::iter((0..draw.purchase_count).step_by(MAX_PAGE_SIZE))
            .map(|cursor| async move {
                let expected_count = MAX_PAGE_SIZE.min(total_count - cursor as usize);
                let page = node.get_tickets(draw_id, cursor, expected_count, options).await?;
                check_entry_count(expected_count, page.purchases.len())?;
                Ok::<_, NodeError>(page.purchases)
            })
            .buffered(MAX_CONCURRENT_PAGE_COUNT);
        let mut purchases = Vec::new();
        while let Some(page) = pages.try_next().await? {
            purchases.extend(page);
            on_progress(DrawProgress { stage, completed_count: purchases.len(), total_count });
        }
        self.verifier.verify_tickets(draw, &purchases, on_progress)?;
        Ok(purchases)
    }

    /// Returns key updates by which [`DrawProof::verify_winners`] accepts `state`, and knows the
    /// keys of `key_height`.
    async fn fetch_key_path(
        &self,
        node: &NodeClient,
        key_height: Height,
        state: &CertifiedState,
        on_progress: ProgressObserver<'_>,
    ) -> Result<KeyPath, NodeError> {
        let fetch_path = |checkpoint: Option<Checkpoint>| async move {
            let after = checkpoint.as_ref().map_or(Height(0), |root| root.height.min(key_height));
            let last_height = (checkpoint.iter().map(|root| root.height))
                .fold(state.certificate.statement.height, Height::max);
            let updates = self.fetch_key_updates(node, after, last_height).await?;
            let genesis = self.get_genesis().clone();
            let verifier = follow_keys(genesis, checkpoint.clone(), &updates, on_progress)?;
            verifier.verify_state(state)?;
            if verifier.get_oldest_key_height() > key_height {
                return Err(VerificationError::from(TrustError::UnknownKeys(key_height)).into());
            }
            Ok((checkpoint, updates))
        };
        match (fetch_path(None).await, self.config.checkpoint.clone()) {
            (
                Err(NodeError::Verification(VerificationError::Trust(TrustError::Expired(_)))),
                checkpoint @ Some(_),
            ) => fetch_path(checkpoint).await,
            (result, _) => result,
        }
    }

    /// Returns the unverified updates above `after` that have a change up to `last_height`.
    async fn fetch_key_updates(
        &self,
        node: &NodeClient,
        mut after: Height,
        last_height: Height,
    ) -> Result<Vec<KeyUpdate>, NodeError> {
        let is_needed = |update: &KeyUpdate| {
            update.changes.first().is_some_and(|change| change.height <= last_height)
        };
        let mut updates = Vec::new();
        loop {
            let page = node.get_key_updates(after).await?;
            if page.pruned_height > after {
                return Err(VerificationError::from(TrustError::Expired(after)).into());
            }
            let previous_count = updates.len();
            updates.extend(page.updates.into_iter().take_while(is_needed));
            // Each further page must add an update, so the key limit also ends the loop.
            check_key_count(self.get_genesis(), &updates)?;
            match page.next_after {
                Some(next) if next < last_height && updates.len() > previous_count => after = next,
                _ => return Ok(updates),
            }
        }
    }
}
