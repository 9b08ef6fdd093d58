//! Gets the commit votes of a sampled height into a block: late votes, backups, the aggregators'
//! sums and the certifier's transaction. No height waits for any of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_crypto::BlsSignature;
use dervanta_lanes::LaneRequest;
use dervanta_types::{Height, TransactionId, ValidatorId, ValidatorOperation, Vote, VoteKind};

use super::Replica;
use crate::certifier::CertificateBuilder;
use crate::sample_votes::{HeightVotes, RowSum};
use crate::{Message, SafetyRecord};

/// The local node's work for the open sample.
#[derive(Default)]
struct SampleDuties {
    height: Option<Height>,
    /// The certifiers whose turn the local aggregator has served.
    served_certifiers: BTreeSet<ValidatorId>,
    /// Present from the selection until the local certifier has finished.
    builder: Option<CertificateBuilder>,
    /// The local certifier's transaction.
    transaction_id: Option<TransactionId>,
}

/// The volatile state of the samples, which outlives a height.
#[derive(Default)]
pub(super) struct Participation {
    heights: BTreeMap<Height, HeightVotes>,
    duties: SampleDuties,
    /// The newest local commit vote that [`Replica::send_sample_vote`] has handled.
    last_sent_vote: Option<Vote>,
}

impl Replica {
    /// Ends the previous height's votes, and follows the state's open sample.
    pub(super) fn start_participation_height(&mut self) {
        let (env, context) = (&mut self.env, &self.round.context);
        let Participation { heights, duties, .. } = &mut self.participation;
        if let Some(votes) = heights.get_mut(&context.parent.statement.height) {
            let period = Duration::from_millis(env.parameters.get_late_vote_period_ms());
            let decision = context.parent.certificate.as_ref().map(|certificate| certificate.vote);
            votes.finish_height(decision, env.clock.get_time() + period);
        }
        let (height, sample) = (self.round.height, context.open_sample.as_ref());
        let sampled_height = sample.map(|sample| sample.height);
        let oldest_height = Height(*env.parameters.get_sample_window(height).start());
        heights.retain(|&held, _| held >= oldest_height || Some(held) == sampled_height);
        heights.insert(height, HeightVotes::new(&env.chain_id, context));

        if duties.height != sampled_height {
            if let Some(id) = duties.transaction_id {
                env.send_lane_request(LaneRequest::Withdraw(vec![id]));
            }
            let own_sample = sample.filter(|sample| sample.has_certifier(env.local_id));
            let votes = own_sample.and_then(|sample| heights.get(&sample.height));
            let builder = votes.map(CertificateBuilder::new);
            *duties = SampleDuties { height: sampled_height, builder, ..SampleDuties::default() };
        }
    }

    /// Keeps `peer`'s vote for a sample, if it is a commit vote.
    pub(super) fn keep_vote(&mut self, peer: ValidatorId, vote: Vote, signature: BlsSignature) {
        if matches!(vote.kind, VoteKind::Commit(_))
            && let Some(votes) = self.participation.heights.get_mut(&vote.height)
        {
            votes.add_vote(&self.env, peer, vote, signature);
        }
    }

    /// Casts the late commit vote if it is due, and sends the newest commit vote to those that
    /// need it for a sample and do not get it from [`Replica::send_votes`].
    pub(super) fn send_sample_vote(&mut self) {
        let late_vote = self.decide_late_commit();
        if let Some(vote) = late_vote {
            self.fence.record_signature(vote.height);
            self.persist_record(SafetyRecord::Vote(vote));
        }
        let (height, own_votes) =
            (self.round.height, self.get_height_safety().finality.iter_own_votes());
        let commits = own_votes.filter(|(_, kind)| matches!(kind, VoteKind::Commit(_)));
        let vote = late_vote.or(commits.last().map(|(view, kind)| Vote { height, view, kind }));
        let (env, context) = (&mut self.env, &self.round.context);
        let Participation { heights, last_sent_vote, .. } = &mut self.participation;
        let needs_backups = context.has_missed_sample || env.is_row_unreachable();
        if let Some(vote) = vote.filter(|_| late_vote.is_some() || needs_backups)
            && last_sent_vote.replace(vote) != Some(vote)
            && let Some(row) = heights[&height].find_row(env.local_id)
        {
            let aggregators = heights[&height].select_aggregators(row);
            let primary_ids = aggregators.primary_ids.iter().filter(|_| late_vote.is_some());
            let backup_ids = aggregators.backup_ids.iter().filter(|_| needs_backups);
            let recipients = Vec::from_iter(primary_ids.chain(backup_ids).copied());
            let message = vote.compute_message(&env.chain_id);
            let signature = env.signer.sign_vote(context.parent.version, &message);
            env.send_message(&recipients, Message::SampleVote(vote, signature));
        }
    }

    /// Returns the vote of the height's commit certificate, if the validator can still cast it.
    ///
    /// Above the final fence, a complete log holds every vote that any run of this validator has
    /// cast. A block that catch-up has fetched is too old for the vote to count.
    fn decide_late_commit(&self) -> Option<Vote> {
        let may_vote =
            self.round.is_fence_final && !self.round.is_final_block_fetched && self.is_member();
        self.safety.decide_late_commit(self.round.height).filter(|_| may_vote)
    }

    /// Sends the sums that would add a signer to each certifier whose turn has come.
    pub(super) fn send_sample_sum(&mut self) {
        let (env, Participation { heights, duties, .. }) = (&mut self.env, &mut self.participation);
        let Some(sample) = &self.round.context.open_sample else { return };
        let due_certifiers = sample.certifiers.iter().filter(|certifier| {
            certifier.turn_height <= self.round.height
                && duties.served_certifiers.insert(certifier.validator)
        });
        let recipients = Vec::from_iter(due_certifiers.map(|certifier| certifier.validator));
        if !recipients.is_empty()
            && let Some(votes) = heights.get_mut(&sample.height)
            && let Some(vote) = votes.decision
        {
            for RowSum { row, columns, signature } in votes.load_sums(env) {
                let positions = votes.list_positions(row as usize, &columns);
                if positions.into_iter().any(|position| !sample.signers.contains(position)) {
                    let message = Message::SampleSum { vote, row, columns, signature };
                    env.send_message(&recipients, message);
                }
            }
        }
    }

    pub(super) fn handle_sample_sum(&mut self, peer: ValidatorId, vote: Vote, sum: RowSum) {
        let Participation { heights, duties, .. } = &mut self.participation;
        let votes = heights.get(&vote.height);
        let Some(votes) = votes.filter(|votes| votes.decision == Some(vote)) else { return };
        if Some(vote.height) > duties.height {
            // The sender may have executed the selecting block before this node.
            let RowSum { row, columns, signature } = sum;
            self.deferred.defer_message(peer, Message::SampleSum { vote, row, columns, signature });
        } else if let Some(builder) = &mut duties.builder {
            builder.add_sum(votes, peer, sum);
        }
    }

    /// Submits the local certifier's certificate, after the aggregators have had time to dial.
    pub(super) fn certify_sample(&mut self) {
        let (env, Participation { heights, duties, .. }) = (&mut self.env, &mut self.participation);
        let (Some(sample), Some(builder)) = (&self.round.context.open_sample, &mut duties.builder)
        else {
            return;
        };
        let has_turn = sample.certifiers.iter().any(|certifier| {
            certifier.validator == env.local_id && certifier.turn_height <= self.round.height
        });
        if !has_turn {
            return;
        }
        builder.limit_deadline(env.clock.get_time() + 2 * env.timing.network_delay);
        let votes = &heights[&sample.height];
        if builder.poll_rows(env, votes, &sample.signers) {
            let certificate = builder.build_certificate(votes).map(Box::new);
            duties.builder = None;
            self.participation.duties.transaction_id = certificate.map(|certificate| {
                self.submit_operation(ValidatorOperation::CertifyParticipation(certificate))
            });
        }
    }
}
