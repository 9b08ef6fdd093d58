//! The steps of a block.

mod bonds;
mod dkg;
mod epoch;
mod rotation;
mod transactions;

use crate::types::{
    Amount, Bitmap, ChainId, Header, Height, ValidatorId, ValidatorTransaction, compute_randomness,
};
use dervanta_crypto::Hash;

use crate::membership::ValidatorStage;
use crate::membership::state::Membership;

/// Maximum number of bond requests that one block verifies.
pub(crate) const MAX_BOND_CHECKS_PER_BLOCK: u32 = 64;
/// Maximum number of evidence checks in one block, for accounts and again for validators.
pub(crate) const MAX_EVIDENCE_CHECKS_PER_BLOCK: u32 = 16;
/// Maximum number of complaints that one block judges.
pub(crate) const MAX_VERDICTS_PER_BLOCK: u32 = 16;

/// Everything besides its transactions that determines a block's effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct BlockContext<'a> {
    /// Chain that bond requests and evidence are signed for.
    pub chain_id: ChainId,
    /// Height of the block.
    pub height: Height,
    /// Randomness of this height.
    pub randomness: Hash,
    /// Signers of the header's parent certificate; `None` at height 1.
    pub parent_signers: Option<&'a Bitmap>,
    /// Whether the header carries the signature on the parent's state.
    pub is_parent_certified: bool,
}

impl<'a> BlockContext<'a> {
    /// Returns the context of the block of `header`.
    pub(crate) fn from_header(chain_id: ChainId, header: &'a Header) -> Self {
        Self {
            chain_id,
            height: header.height,
            randomness: compute_randomness(&chain_id, Some(&header.beacon)),
            parent_signers: header.parent_certificate.as_ref().map(|parent| &parent.signers),
            is_parent_certified: header.parent_state_signature.is_some(),
        }
    }
}

/// The number of costly checks of one kind that a block may still perform.
struct Quota(u32);

impl Quota {
    fn try_acquire(&mut self) -> bool {
        self.0.checked_sub(1).map(|remainder| self.0 = remainder).is_some()
    }
}

/// A block in progress. It is the ledger's
/// [`ValidatorRegistry`](crate::types::ValidatorRegistry).
#[must_use = "the state is inconsistent until finish_block"]
pub(crate) struct BlockExecution<'a> {
    /// Its `height` is that of the parent until the block is finished.
    state: &'a mut Membership,
    chain_id: ChainId,
    height: Height,
    randomness: Hash,
    penalties: Amount,
    bond_quota: Quota,
    evidence_quota: Quota,
    verdict_quota: Quota,
    remaining_key_setup_bytes: usize,
    /// Whether the groups' counts of departed and exiting members may be out of date.
    is_recount_due: bool,
}

impl<'a> BlockExecution<'a> {
    pub(crate) fn begin(state: &'a mut Membership, context: &BlockContext<'_>) -> Self {
        let BlockContext { chain_id, height, randomness, parent_signers, .. } = *context;
        assert_eq!(height, state.height.get_next(), "context.height is not the next height");
        if context.is_parent_certified && state.groups.is_tip_group_logged() {
            state.groups.logged_height = state.height;
        }
        state.groups.tip_group = Some(state.groups.select_entry(&randomness).group.clone());
        if let Some(signers) = parent_signers {
            let parent_set = state.get_validator_set(state.height).clone();
            for &id in signers.iter_positions().map_while(|position| parent_set.get(position)) {
                state.registry.record_activity(id, state.height);
            }
        }
        Self {
            remaining_key_setup_bytes: state.parameters.get_key_setup_budget() as usize,
            state,
            chain_id,
            height,
            randomness,
            penalties: Amount(0),
            bond_quota: Quota(MAX_BOND_CHECKS_PER_BLOCK),
            evidence_quota: Quota(MAX_EVIDENCE_CHECKS_PER_BLOCK),
            verdict_quota: Quota(MAX_VERDICTS_PER_BLOCK),
            is_recount_due: false,
        }
    }

    /// Executes the block's validator transactions, whose signatures the caller has verified, and
    /// the steps that end a block. Returns the penalties of the whole block.
    pub(crate) fn finish_block<'b>(
        mut self,
        transactions: impl Iterator<Item = &'b ValidatorTransaction>,
    ) -> Amount {
        // Accounts must not be able to use up the quota of validators.
        self.evidence_quota = Quota(MAX_EVIDENCE_CHECKS_PER_BLOCK);
        transactions.for_each(|transaction| self.execute_transaction(transaction));
        self.judge_complaints();
        self.advance_key_setups();
        self.recount_departures();
        let parent_keys = self.state.groups.list_active_keys();
        self.activate_groups();
        if self.height.get_next().0.is_multiple_of(self.state.parameters.epoch_length) {
            self.finish_epoch();
            self.recount_departures();
        }
        self.retire_groups();
        self.record_key_change(&parent_keys);
        self.start_key_setups();

        self.state.height = self.height;
        self.state.registry.commit_changes();
        self.state.groups.terms.commit_changes();
        self.penalties
    }

    /// Takes the whole bond of `validator`, unless it is slashed or withdrawn already.
    fn slash_validator(&mut self, validator: ValidatorId) {
        let Membership { registry, churn, .. } = &mut *self.state;
        let tenure = registry.edit_tenure(validator);
        if matches!(tenure.stage, ValidatorStage::Slashed | ValidatorStage::Withdrawn) {
            return;
        }
        if tenure.join_height.is_none() {
            tenure.exit_height.get_or_insert(self.height);
            churn.join_queue.retain(|&id| id != validator);
        } else if !tenure.is_departed() {
            churn.departure_heights.push_back(self.height);
            churn.exit_queue.retain(|&id| id != validator);
        }
        tenure.stage = ValidatorStage::Slashed;
        let penalty = std::mem::take(&mut tenure.bond);
        self.penalties.0 += penalty.0;
        self.is_recount_due = true;
    }
}

/// Returns `ids` as a set with constant-time lookup.
fn collect_ids(ids: impl IntoIterator<Item = ValidatorId>) -> Bitmap {
    ids.into_iter().map(ValidatorId::to_index).collect()
}
