//! Limits on the costly checks of one block.

use std::collections::BTreeSet;

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Batch, Block, Entry, LANE_COUNT, Operation, Parameters};
use serde::Serialize;

/// Number of bond requests that one block verifies, besides those reserved for each lane.
pub const MAX_BOND_CHECKS_PER_BLOCK: u32 = 64;
/// Number of evidence checks in one block for validators, and again for accounts, besides those
/// reserved for each lane.
pub const MAX_EVIDENCE_CHECKS_PER_BLOCK: u32 = 16;
/// Maximum number of complaints in DKGs that one block judges.
pub const MAX_VERDICTS_PER_BLOCK: u32 = 16;
/// Maximum number of late complaints that one block judges.
pub const MAX_LATE_VERDICTS_PER_BLOCK: u32 = 8;
const BOND_CHECKS_PER_SOURCE: u32 = 4;
const EVIDENCE_CHECKS_PER_SOURCE: u32 = 2;
/// The sources of entries are the scheduled lanes and, with this index, the proposer's own batches
/// together with all standby lanes.
const PROPOSER_SOURCE_INDEX: usize = LANE_COUNT;

/// The number of checks of one kind that a block may still perform.
#[derive(Clone, Copy)]
pub(super) struct Quota(pub u32);

impl Quota {
    pub fn try_acquire(&mut self) -> bool {
        self.0.checked_sub(1).map(|remainder| self.0 = remainder).is_some()
    }
}

/// The checks of one kind of account operation.
///
/// These execute in block order, and accounts are unlimited in number, so no order among senders
/// can protect a valid one. Each source has reserved checks instead: a correct producer includes
/// only valid operations, and a faulty one cannot use another lane's reserve.
pub(super) struct SourceQuota {
    shared_quota: Quota,
    reserved_quotas: [Quota; LANE_COUNT + 1],
    /// The hash of each operation, with the index of each source that includes it.
    inclusions: BTreeSet<(Hash, usize)>,
}

impl SourceQuota {
    fn new(shared_count: u32, reserved_count: u32) -> Self {
        Self {
            shared_quota: Quota(shared_count),
            reserved_quotas: [Quota(reserved_count); LANE_COUNT + 1],
            inclusions: BTreeSet::new(),
        }
    }

    fn record_inclusion(&mut self, operation: &impl Serialize, source_index: usize) {
        self.inclusions.insert((hash_operation(operation), source_index));
    }

    pub fn try_acquire(&mut self, operation: &impl Serialize) -> bool {
        let hash = hash_operation(operation);
        let mut inclusions = self.inclusions.range((hash, 0)..=(hash, PROPOSER_SOURCE_INDEX));
        inclusions.any(|&(_, source_index)| self.reserved_quotas[source_index].try_acquire())
            || self.shared_quota.try_acquire()
    }
}

fn hash_operation(operation: &impl Serialize) -> Hash {
    hash_value("dervanta/checked-operation", operation)
}

/// What is left of each kind's share of a block.
pub(super) struct Quotas {
    /// By owner and request.
    pub bonds: SourceQuota,
    pub account_evidence: SourceQuota,
    pub validator_evidence: Quota,
    pub verdicts: Quota,
    pub late_verdicts: Quota,
    pub dealing_bytes: u64,
}

impl Quotas {
    pub fn new(parameters: &Parameters, block: Option<&Block>) -> Self {
        let mut quotas = Self {
            bonds: SourceQuota::new(MAX_BOND_CHECKS_PER_BLOCK, BOND_CHECKS_PER_SOURCE),
            account_evidence: SourceQuota::new(
                MAX_EVIDENCE_CHECKS_PER_BLOCK,
                EVIDENCE_CHECKS_PER_SOURCE,
            ),
            validator_evidence: Quota(MAX_EVIDENCE_CHECKS_PER_BLOCK),
            verdicts: Quota(MAX_VERDICTS_PER_BLOCK),
            late_verdicts: Quota(MAX_LATE_VERDICTS_PER_BLOCK),
            dealing_bytes: parameters.get_key_setup_budget().into(),
        };
        if let Some(Block { batches, lane_batches, .. }) = block {
            for batch in lane_batches {
                quotas.record_entries(
                    &batch.payload,
                    (batch.header.term.lane as usize).min(PROPOSER_SOURCE_INDEX),
                );
            }
            for batch in batches {
                quotas.record_entries(batch, PROPOSER_SOURCE_INDEX);
            }
        }
        quotas
    }

    fn record_entries(&mut self, batch: &Batch, source_index: usize) {
        for entry in batch.iter_membership_entries() {
            let Entry::Account(transaction) = entry else { continue };
            let (sender, operation) = (transaction.body.sender, &transaction.body.operation);
            match operation {
                Operation::Bond(request) => {
                    self.bonds.record_inclusion(&(sender, request), source_index);
                }
                Operation::SubmitEvidence(evidence) => {
                    self.account_evidence.record_inclusion(evidence, source_index);
                }
                Operation::CreateAccount { .. }
                | Operation::Transfer { .. }
                | Operation::MintItem { .. }
                | Operation::TransferItem { .. }
                | Operation::ListItem { .. }
                | Operation::CancelListing { .. }
                | Operation::BuyItem { .. }
                | Operation::CreateDraw(_)
                | Operation::BuyTickets { .. }
                | Operation::CancelDraw { .. }
                | Operation::Exit { .. }
                | Operation::Withdraw { .. }
                | Operation::WithdrawIncome { .. }
                | Operation::BurnItem { .. }
                | Operation::ChangeKey { .. }
                | Operation::SetRecoveryKey { .. }
                | Operation::RecoverAccount { .. }
                | Operation::CreateCollection(_)
                | Operation::MintEditions { .. }
                | Operation::Market(_)
                | Operation::CreateDrawWithRules { .. }
                | Operation::BuyTicketsWithTotal { .. } => {}
            }
        }
    }
}
