//! The transactions that validators sign.

use dervanta_crypto::Sampler;
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    Evidence, Height, Region, ValidatorId, ValidatorOperation, ValidatorTransaction,
    ValidatorTransactionBody,
};

use super::BlockExecution;
use crate::Offence;

impl BlockExecution<'_> {
    /// Executes `transactions` in priority order, so that their positions in the block do not decide
    /// which ones get a quota.
    pub(super) fn execute_transactions<'a>(
        &mut self,
        transactions: impl Iterator<Item = &'a ValidatorTransaction>,
    ) {
        // Heartbeats commute and have no quota, so they need no sorting.
        let (heartbeats, mut bodies): (Vec<_>, Vec<_>) = (transactions
            .map(|transaction| &transaction.body))
        .partition(|body| matches!(body.operation, ValidatorOperation::Heartbeat { .. }));
        bodies.retain(|body| self.state.is_useful(body));
        bodies.sort_by_cached_key(|body| self.state.get_priority(body, &self.randomness));
        heartbeats.into_iter().chain(bodies).for_each(|body| self.execute_transaction(body));
    }

    fn execute_transaction(&mut self, body: &ValidatorTransactionBody) {
        if !self.state.is_useful(body) {
            return;
        }
        let (validator, registry) = (body.validator, &mut self.state.registry);
        match &body.operation {
            ValidatorOperation::Heartbeat { .. } => {
                self.execute_heartbeat(validator, body.signed_height);
                if let Some(time_ms) = body.operation.get_attested_time_ms() {
                    self.record_attestation(validator, time_ms);
                }
            }
            ValidatorOperation::SetAddress { address } => {
                registry.edit_record(validator).address.clone_from(address);
                registry.edit_lifecycle(validator).address_change_height = Some(self.height);
            }
            ValidatorOperation::SetRegion(region) => self.set_region(validator, *region, false),
            ValidatorOperation::StartRegion => self.start_region(validator),
            ValidatorOperation::SetCapacity(capacity) => {
                let record = self.state.edit_declaration_record(validator);
                (record.capacity, record.capacity_change_height) = (*capacity, Some(self.height));
            }
            ValidatorOperation::SignalReadiness { .. } => {
                self.state.upgrade.record_signal(validator)
            }
            ValidatorOperation::CertifyParticipation(certificate) => {
                self.execute_certificate(validator, certificate);
            }
            ValidatorOperation::SubmitEvidence(evidence) => {
                self.execute_evidence(validator, evidence);
            }
            ValidatorOperation::Deal { group_id, dealing } => {
                self.execute_deal(validator, *group_id, dealing);
            }
            ValidatorOperation::Complaint { group_id, complaint } => {
                self.execute_complaint(validator, *group_id, *complaint);
            }
            ValidatorOperation::Report { group_id, complaints } => {
                self.execute_report(validator, *group_id, complaints);
            }
            ValidatorOperation::LateComplaint { group_id, dealing, complaint } => {
                self.execute_late_complaint(validator, *group_id, dealing, complaint);
            }
        }
    }

    fn set_region(&mut self, sender: ValidatorId, region: Region, has_started_region: bool) {
        let lifecycle = self.state.registry.edit_lifecycle(sender);
        (lifecycle.region, lifecycle.region_change_height) = (region, Some(self.height));
        if self.state.get_declaration_record(sender).has_started_region != has_started_region {
            self.state.edit_declaration_record(sender).has_started_region = has_started_region;
        }
    }

    fn start_region(&mut self, sender: ValidatorId) {
        let sizes = self.region_sizes.get_or_insert_with(|| {
            let ids = self.state.get_validator_set(self.height).iter();
            ids.map(|&id| self.state.registry.get_lifecycle(id).region).collect()
        });
        // The sender could choose among beacons, but not among IDs.
        let seed = hash_value("dervanta/region-number", &(self.chain_id, sender));
        let region = sizes.assign_number(&mut Sampler::new(seed));
        self.set_region(sender, region, true);
    }

    fn execute_heartbeat(&mut self, sender: ValidatorId, signed_height: Height) {
        let registry = &mut self.state.registry;
        let lifecycle = registry.edit_lifecycle(sender);
        lifecycle.last_heartbeat = Some(signed_height);
        lifecycle.heartbeat_execution_height = self.height;
        registry.record_activity(sender, signed_height);
    }

    /// A check takes the offender's bond or bars `sender`, so a validator can waste only one.
    fn execute_evidence(&mut self, sender: ValidatorId, evidence: &Evidence) {
        if !self.quotas.validator_evidence.try_acquire() {
            return;
        }
        match self.state.verify_evidence(&self.chain_id, evidence) {
            Ok(()) => self.slash_validator(evidence.offender, Offence::Equivocation),
            Err(_) => self.state.registry.edit_lifecycle(sender).has_sent_invalid_evidence = true,
        }
    }
}
