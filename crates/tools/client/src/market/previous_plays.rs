//! Verified results of the plays that a replaced chain has sold.

use dervanta_types::market_api::*;
use dervanta_types::*;

use super::play_proof::{VerifiedPlay, verify_ancestor, verify_settled_play};
use super::plays::PlayStage;
use crate::VerificationError::{DisconnectedHeader, MissingField};
use crate::{ClientError, NodeClient, NodeError, PreviousChainClient};

impl PreviousChainClient {
    /// Returns the result of the purchase `id` on the replaced chain. A purchase of its last block is
    /// proven by the next chain, which has settled it.
    ///
    /// The history in the new genesis proves it for good if an archive serves the header after its
    /// settlement. Otherwise it needs unexpired keys of the old chain, and has no `prizes` unless the
    /// state after the settlement has a certificate.
    pub async fn get_play(&self, id: PlayId) -> Result<VerifiedPlay, ClientError> {
        let height = self.chain.get_height();
        if id.height > height {
            return Err(ClientError::NotFound { kind: "block", index: id.height.0, height });
        }
        if id.height < height {
            return self
                .client
                .endpoints
                .read_with_failover(|node| self.fetch_play(node, id))
                .await;
        }
        let chains = self.successor.get_genesis().previous_chains.iter();
        if let Some(next_chain) = chains.skip_while(|&chain| *chain != self.chain).nth(1) {
            let chain_id = next_chain.chain_id;
            return Err(ClientError::PlayOfLaterChain { chain_id, index: id.index });
        }
        let (later_id, timeout) =
            (PlayId { height: Height(0), ..id }, self.client.config.read_timeout);
        let play = self.successor.wait_for_play(later_id, PlayStage::Settled, timeout).await?;
        Ok(VerifiedPlay { id, ..play })
    }

    async fn fetch_play(&self, node: &NodeClient, id: PlayId) -> Result<VerifiedPlay, NodeError> {
        let is_settled_last = id.height.get_next() == self.chain.get_height();
        let options = PlayOptions { wait_ms: 0, settled: !is_settled_last };
        let PlayResponse { state, proof, .. } = node.get_play(id, options).await?;
        match proof {
            PlayResultProof::Pending(_) if options.settled => {
                Err(MissingField("settled play").into())
            }
            PlayResultProof::Pending(proof) => {
                self.check_state(node, &state).await?;
                Ok(self.client.verifier.verify_pending_play(&state.summary, id, &proof)?)
            }
            PlayResultProof::Settled(proof) => {
                let summary = proof.ancestor.as_ref().map_or(state.summary, |past| past.summary);
                match proof.ancestor {
                    Some(ancestor) => self.check_summary(node, summary, ancestor.header).await?,
                    None => self.check_state(node, &state).await?,
                }
                Ok(verify_settled_play(&summary, id, &proof.play)?)
            }
        }
    }

    /// Fails unless `state` is a state of the history in the new genesis.
    async fn check_state(
        &self,
        node: &NodeClient,
        state: &CertifiedState,
    ) -> Result<(), NodeError> {
        let height = state.get_height();
        if height < self.chain.get_height() {
            match node.get_block(height.get_next()).await {
                Ok(block) => {
                    let header = block.header.ok_or(MissingField("header"))?;
                    return self.check_summary(node, state.summary, header).await;
                }
                // A node serves no block whose state has no certificate.
                Err(error) if error.is_missing_data() => {}
                Err(error) => return Err(error),
            }
        }
        let statement = *self.client.accept_state(node, state).await?.get_statement();
        let root = self.chain.history;
        let (_, entry) = self.client.fetch_history_entry(node, height, Some(root)).await?;
        match entry.leaf.block {
            HistoryBlock::Recorded(block) if block.block_id == statement.block_id => Ok(()),
            _ => Err(DisconnectedHeader(height).into()),
        }
    }

    /// Fails unless `header` commits to `summary`, and is in the history in the new genesis.
    async fn check_summary(
        &self,
        node: &NodeClient,
        summary: StateSummary,
        header: Header,
    ) -> Result<(), NodeError> {
        let root = self.chain.history;
        let (_, history) = self.client.fetch_history_entry(node, header.height, Some(root)).await?;
        verify_ancestor(&root, &AncestorState { summary, header, history })?;
        Ok(())
    }
}
