//! The state machine of one validator's key setup.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_context::MemberKeyCache;
use dervanta_crypto::Hash;
use dervanta_crypto::dkg::Dealing;
use dervanta_lanes::LaneRequest;
use dervanta_membership::Membership;
use dervanta_membership::participant::{
    CheckedShare, DealingId, GroupStore, Participant, StepResult,
};
use dervanta_types::{ChainId, Entry, TransactionId, ValidatorId, ValidatorTransaction};
use tracing::{info, warn};

use crate::fetcher::{DealingFetcher, MissingDealings, REQUEST_TIMEOUT};

/// Maximum time between two polls of a [`KeySetupDriver`].
pub const POLL_INTERVAL: Duration = REQUEST_TIMEOUT.checked_div(4).unwrap();

/// Unless it [is catching up](Self::is_catching_up), the host calls [`Self::run_step`] and both
/// `poll_` functions after each input, after each step that had work, and each [`POLL_INTERVAL`].
/// Times are measured from the creation of the driver.
pub struct KeySetupDriver<S> {
    chain_id: ChainId,
    participant: Participant<S>,
    member_keys: Arc<MemberKeyCache>,
    fetcher: DealingFetcher,
    state_time: Duration,
    /// The participant's transactions at the last submission; `None` after a new state.
    due_transactions: Option<Vec<ValidatorTransaction>>,
    submitted_ids: BTreeSet<TransactionId>,
}

impl<S: GroupStore> KeySetupDriver<S> {
    /// Returns a driver that stores the results of `participant` in `member_keys`.
    pub fn new(
        chain_id: ChainId,
        participant: Participant<S>,
        member_keys: Arc<MemberKeyCache>,
        seed: Hash,
    ) -> Self {
        Self {
            chain_id,
            participant,
            member_keys,
            fetcher: DealingFetcher::new(seed),
            state_time: Duration::ZERO,
            due_transactions: None,
            submitted_ids: BTreeSet::new(),
        }
    }

    /// Moves to a later final state. Any number of heights may be skipped.
    pub fn set_state(&mut self, now: Duration, membership: Membership) {
        self.state_time = now;
        self.member_keys.remove_unused_keys(&membership);
        self.participant.set_state(membership);
        // The data path drops what a block includes, even if that block did not execute it.
        self.due_transactions = None;
    }

    /// Stores `dealing` if it is missing from the group for which `peer` was asked.
    pub fn handle_dealing(&mut self, peer: ValidatorId, dealing: &Arc<Dealing>) {
        if let Some(group_id) = self.fetcher.find_requested_group(peer)
            && self.participant.add_dealing(group_id, dealing)
        {
            self.fetcher.record_delivery(peer);
        }
    }

    /// Returns whether old states are still arriving. A stalled chain is not synced either, and
    /// may be waiting for this member's share.
    pub fn is_catching_up(&self, now: Duration, is_synced: bool) -> bool {
        let round_interval_ms = self.participant.get_state().get_parameters().round_interval_ms;
        !is_synced && now < self.state_time + Duration::from_millis(round_interval_ms / 2)
    }

    /// Performs one step of the participant, and returns whether there was work.
    pub fn run_step(&mut self) -> bool {
        let progress = self.participant.run_step();
        let is_busy = !matches!(progress, StepResult::Idle);
        if let StepResult::ShareChecked(share) = progress {
            self.store_share(share);
        }
        is_busy
    }

    /// Returns the number of DKGs whose dealings the participant has checked in full.
    pub fn get_dkg_count(&self) -> u64 {
        self.participant.get_dkg_count()
    }

    /// Returns the requests that make the data path hold exactly the transactions that are due.
    /// A correct host's `filter_transactions` returns them unchanged.
    pub fn poll_lane_requests(
        &mut self,
        filter_transactions: impl FnOnce(
            &Membership,
            Vec<ValidatorTransaction>,
        ) -> Vec<ValidatorTransaction>,
    ) -> Vec<LaneRequest> {
        let due_transactions = self.participant.list_due_transactions();
        if self.due_transactions.as_deref() == Some(due_transactions) {
            return Vec::new();
        }
        let transactions = self.due_transactions.insert(due_transactions.to_vec()).clone();
        let transactions = filter_transactions(self.participant.get_state(), transactions);
        if transactions.is_empty() && self.submitted_ids.is_empty() {
            return Vec::new();
        }
        let create_entry = |transaction: ValidatorTransaction| {
            (transaction.body.compute_id(&self.chain_id), Entry::Validator(Box::new(transaction)))
        };
        let entries: Vec<_> = transactions.into_iter().map(create_entry).collect();
        let ids: BTreeSet<_> = entries.iter().map(|(id, _)| *id).collect();
        let withdrawn_ids = self.submitted_ids.difference(&ids).copied().collect();
        self.submitted_ids = ids;
        vec![LaneRequest::Withdraw(withdrawn_ids), LaneRequest::Submit(entries)]
    }

    /// Returns the missing dealings to request, each with its recipient.
    pub fn poll_dealing_requests(&mut self, now: Duration) -> Vec<(ValidatorId, DealingId)> {
        let Some(local_id) = self.participant.find_local_id() else { return Vec::new() };
        let downloads: Vec<_> = (self.participant.list_missing_dealings().into_iter())
            .map(|(group, missing_hashes)| MissingDealings {
                group_id: group.id,
                members: &group.members,
                missing_hashes,
            })
            .collect();
        self.fetcher.poll_requests(now, local_id, &downloads)
    }

    /// Returns the peers with an open request. The host may drop any other peer's dealing.
    pub fn list_awaited_peers(&self) -> BTreeSet<ValidatorId> {
        self.fetcher.list_awaited_peers()
    }

    fn store_share(&self, CheckedShare { group, polynomial, is_share_valid }: CheckedShare) {
        let membership = self.participant.get_state();
        let Some(local_id) = self.participant.find_local_id() else { return };
        let Some(keys) = self.member_keys.load_keys(membership, &group, local_id) else { return };
        keys.set_polynomial(polynomial, is_share_valid);
        if is_share_valid {
            info!(
                event = "share_verified",
                group = group.id.0,
                "the local share matches the group's polynomial"
            );
        } else {
            warn!(group = group.id.0, "the local share is invalid; the node does not sign with it");
        }
    }
}
