//! Fetches final blocks from untrusted nodes and verifies their commit certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_client::{NodeClient, NodeError};
use dervanta_crypto::bls::{KeySet, VoteScheme};
use dervanta_crypto::{BlsPublicKey, CryptoError};
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_membership::Membership;
use dervanta_types::api::ErrorCode;
use dervanta_types::*;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::BlockInput;

/// Time between requests for a block that no node has returned yet.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Time after which a further node is asked for a body that is still downloading.
const DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Time after which a request for a block body is abandoned.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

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

/// Obtains each final block from whichever node returns it first.
pub struct BlockSource {
    nodes: Vec<NodeClient>,
    verifier: BlockVerifier,
    /// The node that returned the previous block.
    preferred_index: usize,
}

impl BlockSource {
    /// Takes the nodes in order of index. `nodes` must not be empty.
    pub fn new(nodes: Vec<NodeClient>, verifier: BlockVerifier) -> Self {
        Self { nodes, verifier, preferred_index: 0 }
    }

    /// Replaces the verifier, after the validator set has changed.
    pub fn set_verifier(&mut self, verifier: BlockVerifier) {
        self.verifier = verifier;
    }

    /// Waits for the final block of `height`. Calls `on_invalid` with the index of each node that
    /// returns a block that does not verify.
    ///
    /// Requests overlap, so a node that does not respond costs one `POLL_INTERVAL`. Each
    /// node has at most one in flight. Every replay shares the archives, so they get more requests
    /// than other nodes only for a block that some node has pruned.
    pub async fn fetch_block(
        &mut self,
        height: Height,
        mut on_invalid: impl FnMut(usize, BlockError),
    ) -> (FinalBlock, BlockInput) {
        let next_download_time = &Mutex::new(Instant::now());
        let mut requests = FuturesUnordered::new();
        let mut pending_indices = BTreeSet::new();
        let (mut attempt, mut is_pruned) = (0, false);
        loop {
            let index = match attempt % 4 {
                0 => self.preferred_index,
                2 if is_pruned => attempt / 4 % ARCHIVE_NODE_COUNT.min(self.nodes.len()),
                _ => rand::random_range(0..self.nodes.len()),
            };
            attempt += 1;
            if *next_download_time.lock() <= Instant::now() && pending_indices.insert(index) {
                let (node, verifier) = (&self.nodes[index], &self.verifier);
                let request = request_block(node, verifier, height, next_download_time);
                requests.push(async move { (index, request.await) });
            }

            let mut poll_timer = std::pin::pin!(sleep(POLL_INTERVAL));
            loop {
                let (index, response) = tokio::select! {
                    Some(completion) = requests.next() => completion,
                    () = &mut poll_timer => break,
                };
                pending_indices.remove(&index);
                match response {
                    Response::Valid(block) => {
                        self.preferred_index = index;
                        return *block;
                    }
                    Response::Invalid(error) => on_invalid(index, error),
                    Response::Pruned => is_pruned = true,
                    Response::Unavailable => {}
                }
            }
        }
    }
}

/// The result of asking one node for a block.
enum Response {
    Valid(Box<(FinalBlock, BlockInput)>),
    Invalid(BlockError),
    Pruned,
    Unavailable,
}

async fn request_block(
    node: &NodeClient,
    verifier: &BlockVerifier,
    height: Height,
    next_download_time: &Mutex<Instant>,
) -> Response {
    // Until this chain starts, an earlier test network may listen at the same addresses.
    let is_expected = |genesis: GenesisHeader| genesis.compute_chain_id() == verifier.chain_id;
    if height == Height(1) && !node.get_genesis().await.is_ok_and(is_expected) {
        return Response::Unavailable;
    }
    let final_block = match timeout(FETCH_TIMEOUT, download_block(node, height, next_download_time))
        .await
    {
        Ok(Ok(Some(final_block))) => final_block,
        Ok(Err(error)) if error.get_code() == Some(ErrorCode::Pruned) => return Response::Pruned,
        _ => return Response::Unavailable,
    };
    match verifier.verify_block(height, &final_block) {
        Ok(input) => Response::Valid(Box::new((final_block, input))),
        Err(error) => Response::Invalid(error),
    }
}

/// Returns `None` if `node` has the block, but another download has started too recently. Asking
/// each polled node for the body would take a large part of the measured nodes' uplinks.
async fn download_block(
    node: &NodeClient,
    height: Height,
    next_download_time: &Mutex<Instant>,
) -> Result<Option<FinalBlock>, NodeError> {
    node.get_block(height).await?;
    if *next_download_time.lock() > Instant::now() {
        return Ok(None);
    }
    *next_download_time.lock() = Instant::now() + DOWNLOAD_HEDGE_DELAY;
    let result = node.get_block_body(height).await;
    *next_download_time.lock() = Instant::now();
    result.map(Some)
}
