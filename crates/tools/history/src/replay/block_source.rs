//! Fetches final blocks from untrusted nodes and verifies their commit certificates.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_client::NodeClient;
use dervanta_crypto::bls::{KeySet, VoteScheme};
use dervanta_crypto::{BlsPublicKey, CryptoError};
use dervanta_membership::Membership;
use dervanta_types::*;
use futures::FutureExt;
use futures::future::RemoteHandle;

use super::BlockInput;
use super::block_download::BlockDownloader;

/// Number of blocks that download, or wait for the replay, at once.
const PREFETCHED_BLOCK_COUNT: u64 = 8;

/// Reason that a block is not the final block of the requested height.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The header has another height.
    #[error("header has height {0}")]
    WrongHeight(Height),
    /// The batches do not hash to the header's references.
    #[error("body does not match the header")]
    InconsistentBody,
    /// The certificate is for another vote.
    #[error("certificate is not a commit of block {0}")]
    WrongVote(BlockId),
    /// The certificate has too few signers or an invalid signature.
    #[error("certificate with {0} signers is not a valid quorum")]
    InvalidQuorum(usize),
    /// The proposer is not a validator.
    #[error("proposer {0} is not a registered validator")]
    UnknownProposer(ValidatorId),
}

/// Checks commit certificates with the vote keys of one validator set.
pub struct BlockVerifier {
    chain_id: ChainId,
    vote_keys: KeySet,
    quorum: usize,
    owners: BTreeMap<ValidatorId, AccountId>,
}

impl BlockVerifier {
    /// Takes `vote_keys` in order of position.
    pub fn new(
        chain_id: ChainId,
        vote_keys: &[BlsPublicKey],
        owners: BTreeMap<ValidatorId, AccountId>,
    ) -> Result<Self, CryptoError> {
        let quorum = compute_quorum(vote_keys.len());
        Ok(Self { chain_id, vote_keys: KeySet::decode_trusted(vote_keys)?, quorum, owners })
    }

    /// Returns the verifier of the block that follows the state `membership`.
    pub fn from_membership(
        chain_id: ChainId,
        membership: &Membership,
    ) -> Result<Self, CryptoError> {
        let validator_set = membership.get_validator_set(membership.get_height().get_next());
        let records = validator_set.iter().filter_map(|&id| membership.get_validator(id));
        let vote_keys: Vec<_> = records.map(|record| record.vote_key).collect();
        let owners = membership.iter_validators().map(|(id, record)| (id, record.owner));
        Self::new(chain_id, &vote_keys, owners.collect())
    }

    /// Checks that a quorum committed `final_block` at `height`, and returns its execution input.
    pub fn verify_block(
        &self,
        height: Height,
        final_block: &FinalBlock,
    ) -> Result<BlockInput, BlockError> {
        let FinalBlock { block, certificate } = final_block;
        let (header, vote) = (&block.header, &certificate.vote);
        if header.height != height {
            return Err(BlockError::WrongHeight(header.height));
        }
        if !block.is_body_consistent() {
            return Err(BlockError::InconsistentBody);
        }
        let block_id = header.compute_id();
        if vote.height != height || vote.kind != VoteKind::Commit(block_id) {
            return Err(BlockError::WrongVote(block_id));
        }
        let signers: Vec<usize> = certificate.signers.iter_positions().collect();
        let message = vote.compute_message(&self.chain_id);
        if signers.len() < self.quorum
            || !self.vote_keys.verify_aggregate(
                VoteScheme::ProofOfPossession,
                &signers,
                &message.0,
                &certificate.signature,
            )
        {
            return Err(BlockError::InvalidQuorum(signers.len()));
        }
        let owner = self.owners.get(&header.proposer);
        Ok(BlockInput {
            version: header.version,
            timestamp_ms: header.timestamp_ms,
            segments: header.lanes.clone(),
            batch_headers: block.lane_batches.iter().map(|batch| batch.header).collect(),
            randomness: compute_randomness(&self.chain_id, Some(&header.beacon)),
            fee_recipient: *owner.ok_or(BlockError::UnknownProposer(header.proposer))?,
        })
    }
}

/// Obtains the final blocks in order, and downloads ahead of the replay.
pub struct BlockSource {
    downloader: Arc<BlockDownloader>,
    verifier: BlockVerifier,
    /// Each yields a block with the index of its node. Dropping one ends its task.
    downloads: BTreeMap<Height, RemoteHandle<(usize, FinalBlock)>>,
}

impl BlockSource {
    /// Takes the nodes in order of index. `nodes` must not be empty. `seed` determines the order in
    /// which they are polled.
    pub fn new(nodes: Vec<NodeClient>, verifier: BlockVerifier, seed: u64) -> Self {
        let downloader = Arc::new(BlockDownloader::new(verifier.chain_id, nodes, seed));
        Self { downloader, verifier, downloads: BTreeMap::new() }
    }

    /// Replaces the verifier, after the validator set has changed.
    pub fn set_verifier(&mut self, verifier: BlockVerifier) {
        self.verifier = verifier;
    }

    /// Waits for the final block of `height`. Calls `on_invalid` with the index of each node that
    /// returns a block that does not verify.
    pub async fn fetch_block(
        &mut self,
        height: Height,
        mut on_invalid: impl FnMut(usize, BlockError),
    ) -> (FinalBlock, BlockInput) {
        for parent_height in (height.0..height.0 + PREFETCHED_BLOCK_COUNT - 1).map(Height) {
            self.downloads.entry(parent_height.get_next()).or_insert_with(|| {
                let downloader = self.downloader.clone();
                let download = async move {
                    downloader.wait_for_report(parent_height).await;
                    downloader.download_block(parent_height.get_next()).await
                };
                let (task, handle) = download.remote_handle();
                tokio::spawn(task);
                handle
            });
        }
        loop {
            let (index, final_block) = match self.downloads.remove(&height) {
                Some(download) => download.await,
                None => self.downloader.download_block(height).await,
            };
            match self.verifier.verify_block(height, &final_block) {
                Ok(input) => return (final_block, input),
                Err(error) => on_invalid(index, error),
            }
            self.downloader.reject_node(index).await;
        }
    }
}
