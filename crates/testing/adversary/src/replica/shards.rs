//! Faults of a voter and an aggregator among several verification shards.

use dervanta_consensus::{Grid, Input, Message};
use dervanta_lanes::LaneEvent;
use dervanta_types::SliceSet;

use super::environment::{Envelope, Environment};
use crate::Behaviour;

/// The bit of a compressed curve point that selects its negation.
const SIGN_BIT: u8 = 0x20;

/// Makes a replica that skips its verification take every batch for wholly valid.
pub fn filter_input(env: &Environment, input: &mut Input) {
    if env.control.is_enabled(Behaviour::SkipVerification) {
        match input {
            Input::Lane(LaneEvent::BatchVerified(_, _, slices)) => *slices = SliceSet::ALL,
            Input::SlicesVerified(_, verdicts) => verdicts.fill(Ok(())),
            _ => {}
        }
    }
}

pub fn filter_envelope(env: &Environment, envelope: &mut Envelope) -> Option<()> {
    let (round, control) = (env.get_round(), &env.control);
    let (validators, shards) = (&round.context.validators, &round.context.shards);
    let (keys, position) = (validators.get_keys(), validators.get_position(env.local_id)?);
    match &mut envelope.message {
        Message::Vote(vote, signature) if shards.needs_majorities(vote) => {
            // The first primary then has the row's largest sum, even without one shard.
            if control.trigger_action(Behaviour::OmitShard) {
                envelope.recipients.truncate(1);
            }
            // The errors of two liars in an even and an odd shard add up to zero.
            if control.trigger_action(Behaviour::CancelVotes) {
                let mut error = round.selection.as_ref()?.beacon;
                error.0[0] ^= SIGN_BIT * (shards.get_shard(position) % 2) as u8;
                *signature = keys.aggregate_votes(&[*signature, error])?;
            }
        }
        Message::RowAggregate { columns, signature, shard_signatures, .. }
            if shard_signatures.len() > 2 && control.is_enabled(Behaviour::OmitShard) =>
        {
            let grid = Grid::new(validators.get_ids().len());
            let get_shard =
                |column| Some(shards.get_shard(grid.get_position(grid.get_row(position), column)?));
            columns.iter_positions().find(|&column| get_shard(column) == Some(0))?;
            control.record_action(Behaviour::OmitShard);
            *columns =
                columns.iter_positions().filter(|&column| get_shard(column) != Some(0)).collect();
            shard_signatures.remove(0);
            *signature = keys.aggregate_votes(shard_signatures)?;
        }
        _ => {}
    }
    Some(())
}
