//! Selects and counts the samples of commit votes, and derives the live set from them.

use dervanta_crypto::Sampler;
use dervanta_crypto::bls::VerifyingKey;
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    Bitmap, CERTIFIER_COUNT, Capacity, Certifier, CountedSample, Height, OpenSample,
    ParticipationCertificate, RoleCandidates, ValidatorId, compute_quorum,
};

use super::BlockExecution;
use crate::declarations::select_incapable_validators;
use crate::participation::Sample;
use crate::state::State;

impl BlockExecution<'_> {
    /// Keeps the validator set of the block, which a later sample can need. It precedes the end of
    /// an epoch.
    pub(super) fn record_validator_set(&mut self) {
        let State { parameters, validator_sets: [_, current_set, _], extension, .. } =
            &mut *self.state;
        let recent_sets = &mut extension.participation.recent_sets;
        if recent_sets.last().is_none_or(|(_, set)| set.get_hash() != current_set.get_hash()) {
            recent_sets.push((self.height, current_set.clone()));
        }
        let oldest_height = Height(*parameters.get_sample_window(self.height).start());
        let started_count = recent_sets.partition_point(|&(height, _)| height <= oldest_height);
        recent_sets.drain(..started_count.saturating_sub(1));
    }

    /// Adds the signers of a useful `certificate`. A certifier gets one check, whatever its result.
    pub(super) fn execute_certificate(
        &mut self,
        sender: ValidatorId,
        certificate: &ParticipationCertificate,
    ) {
        let scheme = self.state.get_vote_scheme(certificate.vote.height);
        let State { registry, extension, .. } = &mut *self.state;
        let participation = &mut extension.participation;
        let mut sample = participation.sample.take().expect("the certificate is useful");
        sample.progress.certifiers.retain(|certifier| certifier.validator != sender);

        let sum_keys = |positions: &Bitmap| {
            let ids = positions.iter_positions().map(|position| sample.validator_set[position]);
            participation.key_sums.sum_keys(registry, ids.collect())
        };
        let sums: Option<Vec<_>> = certificate.multiplicity_bits.iter().map(sum_keys).collect();
        let message = certificate.vote.compute_message(&self.chain_id);
        let is_valid = sums.is_some_and(|sums| {
            let key_sum = VerifyingKey::sum_with_multiplicities(&sums);
            key_sum.verify_vote(scheme, &message.0, &certificate.signature)
        });
        if is_valid {
            let (had_quorum, height) = (sample.has_quorum(), sample.progress.height);
            let (mut added_count, mut row_indices) = (0, Vec::new());
            for position in certificate.list_signers().iter_positions() {
                added_count += u64::from(sample.progress.signers.insert(position));
                row_indices.push(registry.get_row_index(sample.validator_set[position]));
            }
            participation.record_votes(&row_indices, height);
            registry.record_row_activity(&row_indices, height);
            sample.contributions.push((sender, added_count));
            if sample.has_quorum() && !had_quorum {
                participation.quorum_sample_heights =
                    [participation.quorum_sample_heights[1], height];
            }
        }
        participation.sample = Some(sample);
    }

    /// Replaces the open sample, once in each sample interval.
    ///
    /// It follows the block's certificates, but selects only from what was final before the beacon.
    pub(super) fn rotate_sample(&mut self) {
        if self.height.0.is_multiple_of(self.state.parameters.get_sample_interval()) {
            self.close_sample();
            self.state.extension.participation.sample = self.select_sample();
        }
    }

    fn close_sample(&mut self) {
        let State { registry, extension, .. } = &mut *self.state;
        let participation = &mut extension.participation;
        let Some(sample) = participation.sample.take().filter(Sample::has_quorum) else { return };
        let Sample { progress: OpenSample { height, signers, .. }, validator_set, contributions } =
            sample;
        for (position, &id) in validator_set.iter().enumerate() {
            let Some(row_index) = registry.find_row_index(id) else { continue };
            let record = participation.income_records.edit_or_default(row_index);
            if signers.contains(position) {
                record.signed_sample_count += 1;
            } else {
                record.last_missed_height = Some(height);
            }
        }
        for (certifier, added_count) in contributions {
            let Some(row_index) = registry.find_row_index(certifier) else { continue };
            participation.income_records.edit_or_default(row_index).added_signer_count +=
                added_count;
        }
        participation.counted_sample_count += 1;
        participation.last_counted_sample = Some(CountedSample {
            height,
            signer_count: signers.count_positions() as u32,
            margin: (signers.count_positions() - compute_quorum(validator_set.len())) as u32,
        });
    }

    fn select_sample(&self) -> Option<Sample> {
        let (parameters, participation) =
            (&self.state.parameters, &self.state.extension.participation);
        let (first_height, last_height) = parameters.get_sample_window(self.height).into_inner();
        // The heights of an earlier protocol version have no recorded set.
        let first_height = first_height.max(participation.recent_sets.first()?.0.0);
        let height_count = last_height.checked_sub(first_height).filter(|_| self.may_sample())? + 1;
        let mut sampler = Sampler::new(hash_value("dervanta/vote-sample", &self.randomness));
        let height = Height(first_height + sampler.sample_below(height_count));
        let mut recent_sets = participation.recent_sets.iter();
        let (_, validator_set) = recent_sets.rfind(|(first_height, _)| *first_height <= height)?;

        let role_candidates = self.state.get_role_candidates();
        let mut candidates = participation.recent_sets.last()?.1.to_vec();
        candidates.retain(|&id| role_candidates.is_capable(id));
        let indices = sampler.sample_distinct(candidates.len() as u64, CERTIFIER_COUNT);
        let certifiers = indices.into_iter().zip(0..).map(|(index, turn_index)| {
            let delay = turn_index * parameters.get_sample_interval() / CERTIFIER_COUNT as u64;
            let turn_height = Height(self.height.0 + 1 + delay);
            Certifier { validator: candidates[index as usize], turn_height }
        });
        let (certifiers, signers) = (certifiers.collect(), Bitmap::default());
        Some(Sample {
            progress: OpenSample { height, certifiers, signers },
            validator_set: validator_set.clone(),
            contributions: Vec::new(),
        })
    }
}

impl State {
    /// Fixes the candidates of the next height, after every other step of a block.
    pub(super) fn freeze_role_candidates(&mut self) {
        let absent_ids = self.list_absent_validators();
        let incapable_ids = self.list_incapable_validators(&absent_ids);
        let candidates = RoleCandidates::new(absent_ids, incapable_ids);
        self.extension.participation.role_candidates = [self.get_role_candidates(), candidates];
    }

    /// Returns the live validators of the next height whose capacity excludes them from roles.
    fn list_incapable_validators(&self, absent_ids: &[ValidatorId]) -> Vec<ValidatorId> {
        let (live_set, height) =
            (RoleCandidates::new(absent_ids.to_vec(), Vec::new()), self.height.get_next());
        let rows = self.extension.declarations.iter().zip(self.registry.iter_lifecycles());
        let capacities = rows.filter_map(|(record, (id, lifecycle))| {
            (record.capacity < Capacity::FULL
                && lifecycle.is_in_set(height)
                && live_set.is_live(id))
            .then_some((record.capacity, id))
        });
        let validator_count = self.get_validator_set(height).len();
        select_incapable_validators(
            self.get_version(),
            capacities.collect(),
            validator_count - absent_ids.len(),
            validator_count,
        )
    }

    /// Returns the validators of the next height without a vote since the second-last sample. If
    /// that would leave less than a quorum, it omits those with the latest votes.
    fn list_absent_validators(&self) -> Vec<ValidatorId> {
        let (participation, height) = (&self.extension.participation, self.height.get_next());
        let rows = self.registry.iter_lifecycles().enumerate();
        let mut absences = Vec::from_iter(rows.filter_map(|(row_index, (id, lifecycle))| {
            let vote_height = participation.last_vote_heights.get_or_default(row_index);
            (vote_height < participation.quorum_sample_heights[0] && lifecycle.is_in_set(height))
                .then_some((vote_height, id))
        }));
        let validator_count = self.get_validator_set(height).len();
        let max_absent_count = validator_count - compute_quorum(validator_count);
        if absences.len() > max_absent_count {
            absences.sort_unstable();
            absences.truncate(max_absent_count);
        }
        absences.into_iter().map(|(_, id)| id).collect()
    }
}
