//! What clients read: records, blocks, draws and receipts, with their proofs.

mod blocks;
mod events;
mod finished_draws;
mod market;
mod receipts;
mod records;
mod tickets;
mod validator_owners;
mod views;

use std::sync::Arc;

use dervanta_types::Height;
use dervanta_types::api::ApiError;

pub(crate) use self::finished_draws::DroppedDraws;
use self::receipts::ScanCursors;
use self::validator_owners::ValidatorOwners;
use crate::ChainState;
use crate::genesis::Genesis;
use crate::head::{AnswerBasis, ChainHead};
use crate::mempool::Mempool;
use crate::stored_chain::StoredChain;
use crate::version1::UnrecordedGroups;

/// Answers clients' reads from the head and the stored blocks.
pub(crate) struct ProofService {
    genesis: Arc<Genesis>,
    head: Arc<ChainHead>,
    stored: Arc<StoredChain>,
    mempool: Arc<Mempool>,
    pub validator_owners: ValidatorOwners,
    unrecorded_groups: UnrecordedGroups,
    dropped_draws: DroppedDraws,
    scan_cursors: ScanCursors,
}

impl ProofService {
    /// Returns the visible state, or the executed tip for a client that has its own proof of the
    /// history root of `root_height`, such as a checkpoint.
    fn select_state(
        &self,
        root_height: Option<Height>,
    ) -> Result<(Arc<ChainState>, AnswerBasis), ApiError> {
        if root_height.is_some() {
            return Ok(self.head.read_state_with_basis());
        }
        self.head.read_visible_state_with_basis().map(|(visible, basis)| (visible.state, basis))
    }

    pub fn new(
        stored: Arc<StoredChain>,
        mempool: Arc<Mempool>,
        dropped_draws: DroppedDraws,
    ) -> Self {
        let (genesis, head) = (stored.genesis.clone(), stored.head.clone());
        let validator_owners = ValidatorOwners::open(stored.get_directory(), genesis.chain_id);
        validator_owners.record_new_validators(&head.read_state().membership);
        Self {
            genesis,
            head,
            stored,
            mempool,
            validator_owners,
            unrecorded_groups: UnrecordedGroups::default(),
            dropped_draws,
            scan_cursors: ScanCursors::default(),
        }
    }
}
