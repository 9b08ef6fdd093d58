//! Runs a [`TimePoll`] while the node ignores a forward step, and answers those of its peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_chain::{Chain, TimePoll};
use dervanta_consensus::Replica;
use dervanta_crypto::Hash;
use dervanta_overlay::{RequestBudget, UNREGISTERED_ID, is_guest};
use dervanta_types::ValidatorId;

use crate::peers::Peers;
use crate::wire::{PeerMessage, TimeMessage};

/// A correct peer sends one query in each [`TimePoll::QUERY_INTERVAL`], and one on each connection.
const QUERY_COST: Duration = Duration::from_millis(500);

pub(crate) struct TimeExchange {
    chain: Arc<Chain>,
    peers: Peers,
    origin: Instant,
    connected_peers: BTreeSet<ValidatorId>,
    next_query_time: Duration,
    poll: Option<TimePoll>,
    query_budget: RequestBudget,
}

impl TimeExchange {
    pub fn new(chain: Arc<Chain>, peers: Peers, origin: Instant) -> Self {
        Self {
            chain,
            peers,
            origin,
            connected_peers: BTreeSet::new(),
            next_query_time: Duration::ZERO,
            poll: None,
            query_budget: RequestBudget::new(TimePoll::QUERY_INTERVAL),
        }
    }

    /// Gives the clock the result of the poll, and sends the queries that are due.
    pub fn advance_poll(&mut self, replica: &Replica) {
        if self.origin.elapsed() < self.next_query_time {
            return;
        }
        let (clock, state) = (self.chain.get_clock(), self.chain.read_state());
        let now = clock.read_now(self.origin);
        self.next_query_time = now.monotonic + TimePoll::QUERY_INTERVAL;
        let validators = state.membership.get_validator_set(state.tip.height.get_next());
        let local_id = replica.get_progress().local_id;
        // A registered node outside `validators` polls too, because a group can need its share.
        // The validators of an expired tip may have no bonds, so their reports prove nothing.
        if clock.read_clock().ignored_step_ms <= 0
            || local_id == UNREGISTERED_ID
            || !self.chain.may_follow_chain()
        {
            self.poll = None;
            return;
        }
        let poll = self.poll.get_or_insert_with(|| TimePoll::new(Hash(rand::random())));
        poll.record_report(now, local_id, clock.get_reported_time_ms());
        if let Some(unix_ms) = poll.compute_lower_bound_ms(now.monotonic, validators) {
            clock.record_validator_time(unix_ms);
        }
        let mut recipients = poll.choose_recipients(validators);
        recipients.retain(|&peer| peer != local_id);
        self.peers.prepare_links(&recipients);
        recipients.into_iter().for_each(|peer| self.send_query(peer));
    }

    /// A new connection gets a query, since the peer's wire version is unknown until then.
    pub fn handle_link_change(&mut self, peer: ValidatorId, is_connected: bool) {
        if is_connected && !is_guest(peer) {
            self.connected_peers.insert(peer);
            self.send_query(peer);
        } else {
            self.connected_peers.remove(&peer);
            self.query_budget.remove_peer(peer);
        }
    }

    pub fn handle_message(&mut self, peer: ValidatorId, message: TimeMessage) {
        let clock = self.chain.get_clock();
        match (message, &mut self.poll) {
            _ if is_guest(peer) => {}
            (TimeMessage::Query, _) => {
                if !self.query_budget.charge_peer(peer, QUERY_COST, self.origin.elapsed()) {
                    return;
                }
                let report = TimeMessage::Report { unix_ms: clock.get_reported_time_ms() };
                self.peers.send_message(&[peer], &PeerMessage::Time(report));
            }
            (TimeMessage::Report { unix_ms }, Some(poll)) => {
                poll.record_report(clock.read_now(self.origin), peer, unix_ms);
            }
            (TimeMessage::Report { .. }, None) => {}
        }
    }

    fn send_query(&self, peer: ValidatorId) {
        if self.poll.is_some() && self.connected_peers.contains(&peer) {
            self.peers.send_message(&[peer], &PeerMessage::Time(TimeMessage::Query));
        }
    }
}
