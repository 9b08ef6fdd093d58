//! Tickets that are drawn early, forged or replayed.

use dervanta_consensus::{HeightContext, Rank, Ticket, TicketInput, TicketRole, rank_proposers};
use dervanta_crypto::Hash;
use dervanta_types::View;

use super::environment::Environment;
use crate::Behaviour;

/// Returns the `ticket` field of a proposal at the start of `view`, or `None` if the node has no
/// rank. With `false-tickets` it always claims one.
pub fn select_early_ticket(
    env: &mut Environment,
    context: &HeightContext,
    randomness: Hash,
    view: View,
) -> Option<Option<Ticket>> {
    let (local_id, validators) = (env.local_id, context.validators.get_ids());
    let is_qualified =
        |ticket: &Ticket| Rank::from_ticket(ticket, local_id, validators.len()).is_some();
    let sign_ticket = |env: &Environment, view| {
        TicketInput { randomness, role: TicketRole::Rank(view) }.sign_ticket(context, &*env.signer)
    };
    if !env.control.is_enabled(Behaviour::FalseTickets) {
        if rank_proposers(&randomness, view, validators, &context.role_candidates)
            .contains(&local_id)
        {
            return Some(None);
        }
        return Some(sign_ticket(env, view)).filter(is_qualified).map(Some);
    }
    // A false ticket qualifies, so that only its pairing check can expose it.
    let is_replayed = env.sampler.sample_below(2) == 0;
    let create_ticket = |other_view| match is_replayed {
        true => sign_ticket(env, View(other_view)),
        false => Ticket(env.sample_invalid_signature()),
    };
    (view.get_next().0..).map(create_ticket).find(is_qualified).map(Some)
}
