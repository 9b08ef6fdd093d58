//! A member's steps after qualification: it rebuilds the polynomial and checks its share.

use std::sync::Arc;

use dervanta_crypto::BlsPublicKey;
use dervanta_crypto::dkg::sum_polynomials;
use dervanta_crypto::threshold::PublicPolynomial;
use dervanta_types::ValidatorOperation;

use super::session::Session;
use super::{CheckedShare, GroupStore, StepResult};
use crate::{Group, Identity};

impl Session {
    /// Performs one step toward the [`CheckedShare`] of `group`.
    ///
    /// Checks start only when no dealing is missing, so that a stalled download holds no decoded
    /// dealings in memory and delays no other group.
    pub fn advance_recovery(
        &mut self,
        group: &Arc<Group>,
        identity: &Identity,
        store: &impl GroupStore,
    ) -> StepResult {
        if self.is_finished {
            return StepResult::Idle;
        }
        let Some(missing_hashes) = &mut self.missing_hashes else {
            let is_missing = |hash: &_| store.read_dealing(group.id, hash).is_none();
            self.missing_hashes =
                Some(group.dealing_hashes.iter().copied().filter(is_missing).collect());
            let share =
                store.read_polynomial(group).map(|held| self.check_share(group, held, identity));
            // An invalid share needs the checks of single dealings again, for the late complaint.
            self.is_finished = share.as_ref().is_some_and(|share| share.is_share_valid);
            return share.map_or(StepResult::Busy, StepResult::ShareChecked);
        };
        if !missing_hashes.is_empty() {
            return StepResult::Idle;
        }
        let dealer_indices = group.combined_dealing.ephemeral_keys.iter().map(|entry| entry.0);
        let mut dealers = dealer_indices.zip(&group.dealing_hashes);
        let Some((index, hash)) = dealers.find(|(index, _)| !self.checks.contains_key(index))
        else {
            return self.sum_dealings(group, identity, store);
        };
        match store.read_dealing(group.id, hash) {
            Some(dealing) => {
                self.check_dealing(&group.get_dkg_parameters(), index, &dealing, identity);
            }
            None => missing_hashes.push(*hash),
        }
        StepResult::Busy
    }

    fn sum_dealings(
        &mut self,
        group: &Arc<Group>,
        identity: &Identity,
        store: &impl GroupStore,
    ) -> StepResult {
        (self.is_finished, self.has_checked_all) = (true, true);
        let mut checks = std::mem::take(&mut self.checks);
        checks.retain(|&index, _| group.find_dealing_hash(index).is_some());
        let complaints = checks.values().filter_map(|check| check.complaint);
        self.late_complaints.extend(complaints.filter_map(|complaint| {
            let dealing_hash = group.find_dealing_hash(complaint.dealer_index)?;
            let dealing = store.read_dealing(group.id, &dealing_hash)?;
            Some(ValidatorOperation::LateComplaint { group_id: group.id, dealing, complaint })
        }));

        // A dealing that does not decode qualifies only if no correct member has reported.
        let decoded_dealings: Option<Vec<_>> =
            checks.values().map(|check| check.decoded_dealing.as_ref()).collect();
        let Some(Ok(polynomial)) = decoded_dealings.map(sum_polynomials) else {
            return StepResult::Busy;
        };
        let polynomial = polynomial.encode();
        store.write_polynomial(group, &polynomial);
        StepResult::ShareChecked(self.check_share(group, polynomial, identity))
    }

    fn check_share(
        &self,
        group: &Arc<Group>,
        polynomial: Vec<BlsPublicKey>,
        identity: &Identity,
    ) -> CheckedShare {
        let share_key = group.recover_share(self.member_index, identity).get_public_key();
        let is_share_valid = PublicPolynomial::decode_trusted(&polynomial)
            .is_ok_and(|decoded| decoded.get_share_key(self.member_index).encode() == share_key);
        CheckedShare { group: group.clone(), polynomial, is_share_valid }
    }
}
