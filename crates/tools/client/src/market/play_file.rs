//! A stored proof of a settled play, which verifies without a node.

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::market_api::*;
use dervanta_types::*;
use serde::{Deserialize, Serialize};

use super::play_proof::{VerifiedPlay, verify_ancestor, verify_settled_play};
use crate::draw::{check_genesis, find_root_of_trust};
use crate::keys::ShortPathCounter;
use crate::{Client, ClientError, RootOfTrust, VerificationError as Error};

/// The result of a purchase of plays, linked to a history root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlayProofFile {
    /// The hash of `genesis`.
    pub chain_id: ChainId,
    /// The purchase.
    pub play_id: PlayId,
    /// The chain's genesis header.
    pub genesis: GenesisHeader,
    /// The results, in the state of the settling block.
    pub play: RecordProof<SettledPlay>,
    /// That state, under `history_root`.
    pub ancestor: AncestorState,
    /// The history root of a later state.
    pub history_root: MerkleRoot,
    /// The signatures from a root of trust to `history_root`, unless every public one had expired.
    pub certification: Option<Certification>,
}

impl PlayProofFile {
    /// Verifies the proof at the time `now_ms`. Once the start of its certification has expired, it
    /// fails with [`Error::NotAnchored`], and [`Client::verify_play_file`] decides.
    pub fn verify_offline(
        &self,
        chain_id: ChainId,
        trusted_checkpoint: Option<Checkpoint>,
        now_ms: u64,
    ) -> Result<(VerifiedPlay, RootOfTrust), Error> {
        let play = self.verify_contents(chain_id)?;
        let Self { history_root, certification, genesis, .. } = self;
        Ok((
            play,
            find_root_of_trust(
                history_root,
                certification.as_ref(),
                genesis,
                trusted_checkpoint,
                now_ms,
            )?,
        ))
    }

    fn verify_contents(&self, chain_id: ChainId) -> Result<VerifiedPlay, Error> {
        check_genesis(&self.genesis, [chain_id, self.chain_id])?;
        verify_settled_play(
            verify_ancestor(&self.history_root, &self.ancestor)?,
            self.play_id,
            &self.play,
        )
    }
}

impl Client {
    /// Returns a proof of the purchase `id`. For a new one, it waits for the two blocks after it.
    pub async fn export_play(&self, id: PlayId) -> Result<PlayProofFile, ClientError> {
        let timeout = self.config.send_timeout;
        self.wait_for_play(id, super::plays::PlayStage::Settled, timeout).await?;
        // The header after the settlement commits to its state, and is final before the next beacon.
        let header_height = id.height.get_next().get_next();
        if self.get_highest_height() < header_height {
            self.wait_for_beacon(header_height.get_next(), timeout).await?;
        }
        let short_paths = &ShortPathCounter::default();
        let read = self.endpoints.read_with_failover(|node| async move {
            node.get_state(api::ReadOptions {
                min_height: header_height,
                allow_stale: true,
                proof: true,
            })
            .await?;
            let PlayResponse { state, proof, .. } =
                node.get_play(id, PlayOptions { wait_ms: 0, settled: true }).await?;
            let history_root = *self.accept_state(node, &state).await?.get_history_root();
            let PlayResultProof::Settled(proof) = proof else {
                return Err(Error::MissingField("settled play").into());
            };
            let mut file = PlayProofFile {
                chain_id: self.get_chain_id(),
                play_id: id,
                genesis: self.get_genesis().clone(),
                play: proof.play,
                ancestor: proof.ancestor.ok_or(Error::MissingField("ancestor"))?,
                history_root,
                certification: None,
            };
            file.verify_contents(file.chain_id)?;
            if let Some(start) = self.find_public_root() {
                file.certification =
                    Some(self.fetch_certification(node, start, state, short_paths).await?);
            }
            Ok(file)
        });
        read.await
    }

    /// Verifies `proof`, and returns one that `checkpoint` verifies offline at any later time.
    pub async fn anchor_play_file(
        &self,
        proof: &PlayProofFile,
        checkpoint: &Checkpoint,
    ) -> Result<PlayProofFile, ClientError> {
        proof.verify_contents(self.get_chain_id())?;
        let height = proof.ancestor.header.height;
        if checkpoint.history_hash.is_none() || checkpoint.height < height {
            return Err(ClientError::CheckpointPrecedesBlock(height));
        }
        let read = self.endpoints.read_with_failover(|node| async move {
            let root = self.fetch_checkpoint_root(node, checkpoint).await?;
            self.fetch_history_entry(node, height, Some(root)).await
        });
        let mut file = PlayProofFile { certification: None, ..proof.clone() };
        (file.history_root, file.ancestor.history) = read.await?;
        file.verify_contents(file.chain_id)?;
        Ok(file)
    }

    /// Verifies a `proof` of any age against the current state. An old one needs an archive.
    pub async fn verify_play_file(
        &self,
        proof: &PlayProofFile,
    ) -> Result<VerifiedPlay, ClientError> {
        let play = proof.verify_contents(self.get_chain_id())?;
        self.confirm_history_root(&proof.history_root).await.map(|()| play)
    }
}
