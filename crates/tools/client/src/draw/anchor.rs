//! Exports draw proofs, and links older ones to a current root of trust.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::*;

use super::{
    ClosedDrawAnchor, DrawAnchor, DrawProof, PlayerProof, ProgressObserver, VerifiedDraw,
    VerifiedTickets, get_beacon_height,
};
use crate::history::get_root_height;
use crate::keys::ShortPathCounter;
use crate::verifier::verify_finished_draw;
use crate::{
    Client, ClientError, NodeClient, NodeError, VerificationError, Verified, VerifiedBeacon,
};

/// Returns the height of the block that settles a draw with `beacon` and the rule `previous`.
fn get_settling_height(previous: Option<&PreviousBeacon>, beacon: &api::BeaconResponse) -> Height {
    if previous.is_some() { Height(1) } else { beacon.height }
}

impl Client {
    /// Verifies a draw, and returns a proof of it. If the draw is only closed, it waits for the
    /// block that settles it.
    ///
    /// The proof's certification starts at the configured checkpoint, or else at genesis. If both
    /// have expired, it has none.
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
        if let Some(result) = proof.verify_with_successor(self.get_chain_id(), on_progress) {
            return Ok(result?);
        }
        proof.check_chain_id(self.get_chain_id())?;
        if let Some(anchor) = &proof.closed_anchor {
            let (Verified { height, value: draw }, beacon) =
                self.confirm_closed_draw(proof, anchor).await?;
            return Ok(proof.check_claims(&self.verifier, height, draw, beacon, on_progress)?);
        }
        let (Verified { height, value: draw }, beacon) =
            self.confirm_draw(proof.draw_id, proof.anchor.as_ref(), &proof.beacon).await?;
        Ok(proof.check_claims(&self.verifier, height, draw, beacon, on_progress)?)
    }

    /// Performs [`Self::verify_draw_proof`] for one player's `proof`.
    pub async fn verify_player_proof(
        &self,
        proof: &PlayerProof,
    ) -> Result<VerifiedTickets, ClientError> {
        if proof.anchor.is_final_root(self.get_chain_id(), proof.chain_id) {
            return Ok(proof.verify_contents(proof.chain_id)?.0);
        }
        Ok(self.confirm_player_proof(proof).await?.0)
    }

    async fn confirm_player_proof(
        &self,
        proof: &PlayerProof,
    ) -> Result<(VerifiedTickets, VerifiedBeacon), ClientError> {
        let contents = proof.verify_contents(self.get_chain_id())?;
        self.confirm_draw(proof.draw_id, Some(&proof.anchor), &proof.beacon).await?;
        Ok(contents)
    }

    /// Returns the proven record and beacon of `draw_id`, if a file's `anchor` and `stated_beacon`
    /// agree with them and with the history.
    async fn confirm_draw(
        &self,
        draw_id: DrawId,
        anchor: Option<&DrawAnchor>,
        stated_beacon: &api::BeaconResponse,
    ) -> Result<(Verified<Draw>, VerifiedBeacon), ClientError> {
        let draw = match self.get_draw(draw_id).await {
            Ok(draw) if draw.value.is_finished() => draw,
            // A state below the stated settlement refutes nothing.
            Ok(_) | Err(ClientError::NotFound { .. }) => {
                let previous =
                    anchor.and_then(|anchor| anchor.draw.record.leaf.draw.get_previous_beacon());
                self.reach_height(get_settling_height(previous, stated_beacon)).await?;
                self.get_draw(draw_id).await?
            }
            Err(error) => return Err(error),
        };
        let beacon = self.confirm_beacon(draw_id, &draw.value, stated_beacon).await?;
        let Some(anchor) = anchor else { return Ok((draw, beacon)) };
        if anchor.draw.record.leaf.draw != draw.value {
            return Err(VerificationError::FalseDrawRecord(draw_id).into());
        }
        anchor.verify_draw(&self.verifier, draw_id, stated_beacon)?;
        let beacon_entry = (anchor.beacon.as_ref())
            .map(|proof| (&proof.history, VerificationError::FalseBeacon(beacon.height)));
        let draw_entry = (&anchor.draw.history, VerificationError::FalseDrawRecord(draw_id));
        for (LeafProof { leaf, path }, error) in beacon_entry.into_iter().chain([draw_entry]) {
            if self.get_history_entry(Height(path.leaf_index).get_next()).await?.value != *leaf {
                return Err(error.into());
            }
        }
        self.confirm_history_root(&anchor.history_root).await?;
        Ok((draw, beacon))
    }

    /// Returns the proven record and beacon, if `proof` and its `anchor` agree with them. The draw
    /// may have been settled since the export.
    async fn confirm_closed_draw(
        &self,
        proof: &DrawProof,
        anchor: &ClosedDrawAnchor,
    ) -> Result<(Verified<Draw>, VerifiedBeacon), ClientError> {
        let (stated, _) = proof.verify_closed_anchor(&self.verifier, anchor)?;
        self.confirm_history_root(&anchor.state.summary.history).await?;
        let draw = self.get_draw(proof.draw_id).await?;
        let beacon = self.confirm_beacon(proof.draw_id, &draw.value, &proof.beacon).await?;
        let (status, status_height) = (draw.value.status.clone(), draw.value.status_height);
        if draw.value != (Draw { status, status_height, ..stated }) {
            return Err(VerificationError::FalseDrawRecord(proof.draw_id).into());
        }
        Ok((draw, beacon))
    }

    /// Returns the beacon that decides the verified `draw`, if it equals `stated_beacon`.
    async fn confirm_beacon(
        &self,
        draw_id: DrawId,
        draw: &Draw,
        stated_beacon: &api::BeaconResponse,
    ) -> Result<VerifiedBeacon, ClientError> {
        let beacon_height = get_beacon_height(draw)
            .ok_or_else(|| VerificationError::DrawNotClosed(draw_id, draw.status.clone()))?;
        let beacon = self.get_draw_beacon(draw, beacon_height).await?;
        if !beacon.matches_response(stated_beacon) {
            return Err(VerificationError::FalseBeacon(beacon_height).into());
        }
        Ok(beacon)
    }

    /// Verifies `proof`, and returns one that `checkpoint` verifies offline at any later time.
    pub async fn anchor_draw_proof(
        &self,
        proof: &DrawProof,
        checkpoint: &Checkpoint,
        on_progress: ProgressObserver<'_>,
    ) -> Result<DrawProof, ClientError> {
        proof.check_chain_id(self.get_chain_id())?;
        let draw = self.verify_draw_proof(proof, on_progress).await?;
        let height = get_settling_height(draw.draw.get_previous_beacon(), &draw.beacon);
        let root = self.get_anchor_root(proof.draw_id, height, checkpoint).await?;
        self.build_proof(proof.draw_id, draw, Some(root)).await
    }

    /// Performs [`Self::anchor_draw_proof`] for one player's `proof`.
    pub async fn anchor_player_proof(
        &self,
        proof: &PlayerProof,
        checkpoint: &Checkpoint,
    ) -> Result<PlayerProof, ClientError> {
        let (_, beacon) = self.confirm_player_proof(proof).await?;
        let previous = proof.anchor.draw.record.leaf.draw.get_previous_beacon();
        let height = get_settling_height(previous, &beacon);
        let root = self.get_anchor_root(proof.draw_id, height, checkpoint).await?;
        let anchor = self.get_anchor(proof.draw_id, &beacon, Some(root)).await?;
        Ok(PlayerProof { anchor, ..proof.clone() })
    }

    /// Returns the history root of `checkpoint`, if that includes `settling_height`.
    async fn get_anchor_root(
        &self,
        draw_id: DrawId,
        settling_height: Height,
        checkpoint: &Checkpoint,
    ) -> Result<MerkleRoot, ClientError> {
        if checkpoint.history_hash.is_none() || checkpoint.height < settling_height {
            return Err(ClientError::CheckpointPrecedesDraw(draw_id));
        }
        self.endpoints.read_with_failover(|node| self.fetch_checkpoint_root(node, checkpoint)).await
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
        let anchor = self.get_anchor(draw_id, &draw.beacon, root).await?;
        Ok(DrawProof::new(self.get_genesis().clone(), draw_id, draw, anchor))
    }

    async fn get_anchor(
        &self,
        draw_id: DrawId,
        beacon: &VerifiedBeacon,
        root: Option<MerkleRoot>,
    ) -> Result<DrawAnchor, ClientError> {
        let short_paths = ShortPathCounter::default();
        self.read_history(|node| self.fetch_anchor(node, draw_id, beacon, root, &short_paths)).await
    }

    /// Returns the configured checkpoint, or else that of genesis, unless both have expired.
    pub(crate) fn find_public_root(&self) -> Option<Checkpoint> {
        let roots = [self.config.checkpoint, Some(Checkpoint::from_genesis(self.get_genesis()))];
        let now_ms = self.verifier.get_time_ms();
        roots.into_iter().flatten().find(|root| !root.is_expired(self.get_genesis(), now_ms))
    }

    /// Returns the verified paths to `root`, or else to the newest certified state of `node`.
    async fn fetch_anchor(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
        beacon: &VerifiedBeacon,
        root: Option<MerkleRoot>,
        short_paths: &ShortPathCounter,
    ) -> Result<DrawAnchor, NodeError> {
        let response = node.get_finished_draw(draw_id, get_root_height(root)).await?;
        let history_root = self.accept_history_root(node, &response, root).await?;
        let draw = verify_finished_draw(&history_root, draw_id, &response.proof)?;
        let mut beacon_proof = None;
        if draw.get_previous_beacon().is_none() {
            (_, beacon_proof) =
                self.fetch_beacon_proof(node, beacon.height, Some(history_root)).await?.unzip();
            self.verifier.verify_beacon_under_root(
                &history_root,
                beacon.height,
                beacon,
                beacon_proof.as_ref(),
            )?;
        }

        let certification = match self.find_public_root().zip(response.state) {
            Some((start, state)) => {
                Some(self.fetch_certification(node, start, state, short_paths).await?)
            }
            None => None,
        };
        Ok(DrawAnchor {
            history_root,
            draw: response.proof,
            beacon: beacon_proof,
            certification,
            successor: None,
        })
    }
}
