//! Exports draw proofs, and links older ones to a current root of trust.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::*;

use super::{DrawAnchor, DrawProof, ProgressObserver, VerifiedDraw, get_beacon_height};
use crate::VerificationError::{self, MissingField};
use crate::history::get_root_height;
use crate::verifier::verify_finished_draw;
use crate::{Client, ClientError, NodeClient, NodeError, Verified};

impl Client {
    /// Verifies a draw, and returns a proof of it. If the draw is only closed, it waits for the
    /// block that settles it.
    ///
    /// The proof's certification starts at genesis until those keys expire, and then at the
    /// configured checkpoint.
    pub async fn export_draw(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<DrawProof, ClientError> {
        let draw = self.verify_draw_with_progress(draw_id, on_progress).await?;
        self.build_proof(draw_id, draw, None).await
    }

    /// Verifies a `proof` of any age or format version against the current state, whatever its own
    /// anchor. An old draw needs an archive node among the endpoints.
    pub async fn verify_draw_proof(
        &self,
        proof: &DrawProof,
        on_progress: ProgressObserver<'_>,
    ) -> Result<VerifiedDraw, ClientError> {
        proof.check_chain_id(self.get_chain_id())?;
        let Verified { height, value: draw } = self.get_draw(proof.draw_id).await?;
        let beacon_height = get_beacon_height(&draw)
            .ok_or_else(|| VerificationError::DrawNotClosed(proof.draw_id, draw.status.clone()))?;
        let beacon = self.get_beacon(beacon_height).await?;
        if !beacon.matches_response(&proof.beacon) {
            return Err(VerificationError::FalseBeacon(beacon_height).into());
        }
        Ok(proof.check_claims(&self.verifier, height, draw, beacon, on_progress)?)
    }

    /// Verifies `proof`, and returns one that `checkpoint` verifies offline at any later time.
    pub async fn anchor_draw_proof(
        &self,
        proof: &DrawProof,
        checkpoint: &Checkpoint,
        on_progress: ProgressObserver<'_>,
    ) -> Result<DrawProof, ClientError> {
        let draw = self.verify_draw_proof(proof, on_progress).await?;
        if checkpoint.history_hash.is_none() || checkpoint.height < draw.beacon.height {
            return Err(ClientError::CheckpointPrecedesDraw(proof.draw_id));
        }
        let root = self
            .endpoints
            .read_with_failover(|node| self.fetch_checkpoint_root(node, checkpoint))
            .await?;
        self.build_proof(proof.draw_id, draw, Some(root)).await
    }

    async fn build_proof(
        &self,
        draw_id: DrawId,
        draw: VerifiedDraw,
        root: Option<MerkleRoot>,
    ) -> Result<DrawProof, ClientError> {
        if matches!(draw.draw.status, DrawStatus::Closed { .. }) {
            self.wait_for_settlement(draw_id, self.config.read_timeout).await?;
        }
        let anchor =
            self.read_history(|node| self.fetch_anchor(node, draw_id, &draw, root)).await?;
        Ok(DrawProof {
            version: DrawProof::VERSION,
            chain_id: self.get_chain_id(),
            draw_id,
            winners: draw.winners,
            genesis: self.get_genesis().clone(),
            anchor: Some(anchor),
            version1_draw: None,
            beacon: (*draw.beacon).clone(),
            purchases: draw.purchases,
        })
    }

    /// Returns the verified paths to `root`, or else to the newest certified state of `node`.
    async fn fetch_anchor(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
        VerifiedDraw { beacon, .. }: &VerifiedDraw,
        root: Option<MerkleRoot>,
    ) -> Result<DrawAnchor, NodeError> {
        let response = node.get_finished_draw(draw_id, get_root_height(root)).await?;
        let history_root = self.accept_history_root(node, &response, root).await?;
        verify_finished_draw(&history_root, draw_id, &response.proof)?;
        let (_, beacon_proof) = (self.fetch_beacon_proof(node, beacon.height, Some(history_root)))
            .await?
            .ok_or(MissingField("beacon proof"))?;
        self.verifier.verify_beacon_under_root(
            &history_root,
            beacon.height,
            beacon,
            Some(&beacon_proof),
        )?;

        let roots = [Some(Checkpoint::from_genesis(self.get_genesis())), self.config.checkpoint];
        let now_ms = self.verifier.get_time_ms();
        let start =
            roots.into_iter().flatten().find(|root| !root.is_expired(self.get_genesis(), now_ms));
        let certification = match start.zip(response.state) {
            Some((start, state)) => Some(self.fetch_certification(node, start, state).await?),
            None => None,
        };
        Ok(DrawAnchor { history_root, draw: response.proof, beacon: beacon_proof, certification })
    }
}
