//! Makes and accepts the offers of [`Volunteers`](crate::volunteers::Volunteers).

use dervanta_overlay::{BanCause, Retry};
use dervanta_types::{Height, compute_randomness};

use super::Replica;
use super::dispatch::Verdict;
use super::round::Round;
use crate::environment::Environment;
use crate::roles::COLLECTOR_COUNT;
use crate::volunteers::{EXPECTED_COLLECTOR_COUNT, get_period};
use crate::{Artifact, CollectorOffer, GroupRoles, TicketInput, TicketRole};

/// The periods of two correct nodes differ by the clock tolerance and the time of a broadcast.
const MAX_PERIOD_DISTANCE: u64 = 2;

impl Round {
    /// Returns the roles of the group of `group_height`, and the input of its tickets in `period`.
    fn find_ticket_input(
        &self,
        env: &Environment,
        group_height: Height,
        period: u64,
    ) -> Option<(&GroupRoles, TicketInput)> {
        let (roles, randomness) = match &self.selection {
            Some(selection) if group_height == self.height => {
                (&selection.group_roles, selection.randomness)
            }
            _ if group_height == self.context.parent.statement.height => (
                &self.parent_roles,
                compute_randomness(&env.chain_id, self.context.parent.beacon.as_ref()),
            ),
            _ => return None,
        };
        Some((roles, TicketInput { randomness, role: TicketRole::Collector(period) }))
    }
}

impl Replica {
    /// Records how long the oldest share or vote has waited, and schedules a poll for its timeout.
    pub(super) fn record_wait(&mut self) {
        let (env, round) = (&mut self.env, &self.round);
        let open_shares = (self.share_retries.iter())
            .filter(|(subject, _)| round.find_open_subject(env, **subject).is_some());
        let retries = open_shares.map(|(_, retry)| retry).chain(round.vote_retries.values());
        let start_time = retries.filter_map(Retry::get_first_attempt_time).min();
        self.volunteers.record_wait(env, start_time);
    }

    /// Makes the offers that are due, and adds all volunteers to the recipients of their roles.
    pub(super) fn update_volunteers(&mut self) {
        self.record_wait();
        self.volunteers.prune_offers(self.env.clock.get_time(), self.round.height);
        let (height, parent_height) =
            (self.round.height, self.round.context.parent.statement.height);
        if self.round.selection.is_none()
            || (self.round.state_signature.is_none() && parent_height > Height(0))
        {
            self.offer_collection(parent_height);
        }
        // An earlier offer would give an attacker the rest of the round to react.
        if let Some(slots) = self.round.get_slots()
            && self.volunteers.suspects_primaries(&self.env)
            && (slots.view.get_previous().is_some()
                || self.env.clock.has_reached(slots.schedule.get_proposal_time(0)))
        {
            self.offer_collection(height);
        }
        let (env, round, volunteers) = (&mut self.env, &mut self.round, &mut self.volunteers);
        round
            .parent_roles
            .collectors
            .set_volunteers(volunteers.list_collectors(env, parent_height));
        if let Some(selection) = &mut round.selection {
            let vote_roles = &mut selection.vote_roles;
            volunteers.offer_aggregation(env, &vote_roles.aggregators);
            vote_roles.aggregators.set_volunteers(volunteers.list_aggregators(env));
            vote_roles.collectors.set_volunteers(volunteers.list_collectors(env, height));
            selection
                .group_roles
                .collectors
                .set_volunteers(volunteers.list_collectors(env, height));
        }
    }

    fn offer_collection(&mut self, group_height: Height) {
        let (env, round) = (&mut self.env, &self.round);
        let (validators, collector) = (&round.context.validators, env.local_id);
        if validators.get_ids().len() <= COLLECTOR_COUNT
            || validators.get_position(collector).is_none()
            || !self.volunteers.poll_collector_draw(env, group_height)
        {
            return;
        }
        let period = get_period(env);
        if let Some((roles, input)) = round.find_ticket_input(env, group_height, period)
            && roles.get_member_index(collector).is_some()
            && let ticket = input.sign_ticket(&round.context, &*env.signer)
            && ticket.compute_value(EXPECTED_COLLECTOR_COUNT, roles.group.members.len()).is_some()
        {
            let offer =
                CollectorOffer { height: round.height, group_height, period, collector, ticket };
            self.volunteers.add_collector(env, &offer);
            env.broadcast_artifact(&Artifact::CollectorOffer(offer));
        }
    }

    pub(super) fn handle_collector_offer(&mut self, offer: &CollectorOffer) -> Verdict {
        let (env, round) = (&self.env, &self.round);
        if offer.period.abs_diff(get_period(env)) > MAX_PERIOD_DISTANCE
            || !self.volunteers.is_offer_new(offer)
        {
            return Verdict::Ignored;
        }
        let CollectorOffer { height, group_height, period, collector, ticket } = *offer;
        let is_valid =
            round.find_ticket_input(env, group_height, period).is_some_and(|(roles, input)| {
                roles.get_member_index(collector).is_some()
                    && ticket
                        .compute_value(EXPECTED_COLLECTOR_COUNT, roles.group.members.len())
                        .is_some()
                    && input.verify_ticket(&round.context, collector, &ticket)
            });
        if !is_valid {
            return Verdict::Invalid(BanCause::InvalidOffer(height));
        }
        self.volunteers.add_collector(env, offer);
        Verdict::Accepted
    }
}
