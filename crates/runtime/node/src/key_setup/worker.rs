//! The thread that connects the participant to the replica, the network and the seats.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use dervanta_chain::Chain;
use dervanta_chain::priority::{KEY_SETUP_NICE_INCREMENT, lower_thread_priority};
use dervanta_crypto::Hash;
use dervanta_lanes::LaneRequest;
use dervanta_membership::Membership;
use dervanta_membership::participant::{CheckedSeat, Participant, Progress};
use dervanta_types::{Entry, TransactionId, ValidatorTransaction};
use rustix::time::{ClockId, clock_gettime};
use tracing::{info, warn};

use super::fetcher::{Download, Fetcher, REQUEST_TIMEOUT};
use super::inbox::Updates;
use super::{FileStore, KeySetup};
use crate::mailbox::LaneMailbox;
use crate::peers::Peers;
use crate::sync::{Request, SyncMessage};
use crate::wire::PeerMessage;

const POLL_INTERVAL: Duration = REQUEST_TIMEOUT.checked_div(4).unwrap();

struct Worker<'a> {
    shared: &'a KeySetup,
    peers: &'a Peers,
    mailbox: &'a LaneMailbox,
    participant: Participant<FileStore>,
    fetcher: Fetcher,
    /// The participant's transactions at the last submission; `None` after a new state.
    due_transactions: Option<Vec<ValidatorTransaction>>,
    submitted_ids: BTreeSet<TransactionId>,
}

pub(super) fn run_worker(
    shared: &KeySetup,
    membership: Membership,
    chain: &Chain,
    peers: &Peers,
    mailbox: &LaneMailbox,
) {
    lower_thread_priority(KEY_SETUP_NICE_INCREMENT);
    let stall_timeout = Duration::from_millis(membership.get_parameters().round_interval_ms / 2);
    let (chain_id, store) = (shared.chain_id, shared.store.clone());
    let mut worker = Worker {
        shared,
        peers,
        mailbox,
        participant: Participant::new(chain_id, shared.identity.clone(), store, membership),
        fetcher: Fetcher::new(Hash(rand::random())),
        due_transactions: None,
        submitted_ids: BTreeSet::new(),
    };
    let origin = Instant::now();
    let (mut state_time, mut is_busy) = (origin, false);
    loop {
        let timeout = if is_busy { Duration::ZERO } else { POLL_INTERVAL };
        let updates = shared.inbox.wait_for_updates(timeout);
        if updates.membership.is_some() {
            state_time = Instant::now();
        }
        worker.apply_updates(updates);
        // A stalled chain is not synced either, and may be waiting for this member's share.
        let is_catching_up = !chain.is_synced() && state_time.elapsed() < stall_timeout;
        is_busy = !is_catching_up && worker.run_step();
        if !is_catching_up {
            worker.submit_transactions();
            worker.request_dealings(origin.elapsed());
        }
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

impl Worker<'_> {
    fn apply_updates(&mut self, updates: Updates) {
        if let Some(group) = updates.collected_group {
            group.keys.prepare_share_checks();
        }
        if let Some(membership) = updates.membership {
            self.shared.seats.remove_unused_seats(&membership);
            self.participant.set_state(membership);
            // The data path drops what a block includes, even if that block did not execute it.
            self.due_transactions = None;
        }
        for (peer, dealing) in updates.dealings {
            if let Some(group_id) = self.fetcher.find_requested_group(peer)
                && self.participant.add_dealing(group_id, &dealing)
            {
                self.fetcher.record_delivery(peer);
            }
        }
    }

    /// Returns whether there was work.
    fn run_step(&mut self) -> bool {
        let (start_time, start_count) = (read_thread_cpu_time(), self.participant.get_dkg_count());
        let progress = self.participant.run_step();
        let is_busy = !matches!(progress, Progress::Idle);
        if let Progress::SeatChecked(seat) = progress {
            self.fill_seat(seat);
        }
        let metrics = &self.peers.metrics;
        metrics.dkg_cpu_seconds.inc_by((read_thread_cpu_time() - start_time).as_secs_f64());
        metrics.dkgs.inc_by(self.participant.get_dkg_count() - start_count);
        is_busy
    }

    fn fill_seat(&self, CheckedSeat { group, polynomial, is_share_valid }: CheckedSeat) {
        let membership = self.participant.get_state();
        let Some(local_id) = self.participant.find_local_id() else { return };
        let Some(seat) = self.shared.seats.load_seat(membership, &group, local_id) else { return };
        seat.load_share();
        seat.set_polynomial(polynomial, is_share_valid);
        if is_share_valid {
            info!(group = group.id.0, "the local share matches the group's polynomial");
        } else {
            warn!(group = group.id.0, "the local share is invalid; the node does not sign with it");
        }
    }

    /// Makes the data path hold exactly the transactions that are due.
    fn submit_transactions(&mut self) {
        let due_transactions = self.participant.list_due_transactions();
        if self.due_transactions.as_deref() == Some(due_transactions) {
            return;
        }
        let transactions = self.due_transactions.insert(due_transactions.to_vec()).clone();
        let transactions =
            self.peers.extension.filter_key_setup(self.participant.get_state(), transactions);
        if transactions.is_empty() && self.submitted_ids.is_empty() {
            return;
        }
        let entries: Vec<_> = (transactions.into_iter())
            .map(|transaction| {
                (
                    transaction.body.compute_id(&self.shared.chain_id),
                    Entry::Validator(Box::new(transaction)),
                )
            })
            .collect();
        let ids: BTreeSet<_> = entries.iter().map(|(id, _)| *id).collect();
        self.mailbox.post_request(LaneRequest::Withdraw(
            (&self.submitted_ids - &ids).into_iter().collect(),
        ));
        self.mailbox.post_request(LaneRequest::Submit(entries));
        self.submitted_ids = ids;
    }

    fn request_dealings(&mut self, now: Duration) {
        let Some(local_id) = self.participant.find_local_id() else { return };
        let downloads: Vec<_> = (self.participant.list_missing_dealings().into_iter())
            .map(|(group, missing_hashes)| Download {
                group_id: group.id,
                members: &group.members,
                missing_hashes,
            })
            .collect();
        let requests = self.fetcher.poll_requests(now, local_id, &downloads);
        self.shared.inbox.set_awaited_peers(self.fetcher.list_awaited_peers());
        for (peer, id) in requests {
            let message = PeerMessage::Sync(SyncMessage::Request(Request::Dealing(id)));
            self.peers.send_message(&[peer], &message);
        }
    }
}
