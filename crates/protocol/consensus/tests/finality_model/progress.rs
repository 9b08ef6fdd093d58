//! The deadlock check: what the correct validators achieve once the network is reliable and the
//! Byzantine validator is silent.

use dervanta_consensus::Finality;
use dervanta_types::{View, VoteKind};

use crate::search::Model;
use crate::validator::{Log, list_enabled_votes};
use crate::votes::{BLOCKS, VoteSet};

/// Returns whether validators with `logs`, which all hold the same certificates, can finalize a
/// block or reach a view in which nobody has voted and a proposal is justified.
///
/// They count only the votes that a replica retransmits or can still cast. They get no new
/// notarization in the current view, because its proposers may have used their turns. A prepare
/// vote of view 0 shows no notarization, so those votes give no further certificate.
pub fn can_progress(model: &Model, logs: &[Log]) -> bool {
    let validators: Vec<_> = logs.iter().map(Log::replay_records).collect();
    let view = validators[0].get_view();
    if view >= View(model.view_count) {
        return has_justified_proposal(&validators);
    }
    let is_notarized = |&block_id: &_| {
        let prepare = VoteSet::from((view, VoteKind::Prepare(block_id)));
        logs.iter().any(|log| prepare.is_subset(log.votes))
    };
    let notarized_ids: Vec<_> = BLOCKS.into_iter().filter(is_notarized).collect();
    let retransmitted = VoteSet::from_view(view) | VoteSet::COMMITS;
    let obtainable_votes: Vec<_> = (validators.iter())
        .map(|finality| {
            let own_votes: VoteSet = finality.iter_own_votes().collect();
            own_votes & retransmitted | list_enabled_votes(model.variant, finality, &notarized_ids)
        })
        .collect();
    (VoteSet::from_view_count(model.view_count) - VoteSet::EARLY_PREPARES).iter_votes().any(
        |vote @ (view, kind)| {
            let voters =
                obtainable_votes.iter().filter(|&&votes| VoteSet::from(vote).is_subset(votes));
            voters.count() >= model.quorum
                && (matches!(kind, VoteKind::Commit(_)) || {
                    let mut validators = validators.clone();
                    validators
                        .iter_mut()
                        .for_each(|finality| finality.record_certificate(view, kind));
                    has_justified_proposal(&validators)
                })
        },
    )
}

/// Returns whether any of `validators`, as the proposer, has a block that all of them prepare.
fn has_justified_proposal(validators: &[Finality]) -> bool {
    validators.iter().all(|proposer| {
        let is_fresh = proposer.get_skip_floor() == View(0);
        let block_id = if is_fresh { Some(BLOCKS[0]) } else { proposer.get_block_to_repeat() };
        block_id.is_some_and(|id| validators.iter().all(|voter| voter.decide_prepare(id).is_some()))
    })
}
