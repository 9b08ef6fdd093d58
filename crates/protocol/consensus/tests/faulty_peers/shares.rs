//! Invalid threshold shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::*;

use crate::support::*;

/// The keys of a group whose public polynomial arrives late.
struct LateKeys {
    group: Arc<SigningGroup>,
    has_polynomial: Arc<AtomicBool>,
}

impl GroupKeys for LateKeys {
    fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        self.group.keys.sign_share(message)
    }

    fn recover_signature(&self, shares: &[(u16, BlsSignature)]) -> Option<BlsSignature> {
        self.group.keys.recover_signature(shares)
    }

    fn verify_signature(&self, message: &Hash, signature: &BlsSignature) -> bool {
        self.group.keys.verify_signature(message, signature)
    }

    fn find_invalid_shares(
        &self,
        message: &Hash,
        shares: &[(u16, BlsSignature)],
    ) -> Option<Vec<u16>> {
        let has_polynomial = self.has_polynomial.load(Ordering::Relaxed);
        self.group.keys.find_invalid_shares(message, shares).filter(|_| has_polynomial)
    }
}

/// Delivers a share of beacon 2 from each member. That of member 1 is invalid.
fn deliver_shares(host: &mut Host) {
    let message = compute_next_beacon_message();
    for (sender, signer) in [(0, 0), (1, 0), (2, 2), (3, 3)] {
        let share = create_group_secret().compute_share(signer, &message);
        host.deliver_message(
            ValidatorId(sender),
            Message::Share(Subject::Beacon(Height(2)), share),
        );
    }
}

/// Runs the replica's jobs, and returns whether it sent a beacon, and whom it banned.
fn run_jobs(host: &mut Host) -> (bool, Vec<ValidatorId>) {
    let (mut has_beacon, mut banned_peers) = (false, Vec::new());
    let mut actions = host.poll_after(Duration::ZERO);
    while let Some(action) = actions.pop() {
        match action {
            Action::CombineShares(job) => {
                host.deliver_input(Input::SharesCombined(job.combine_shares()));
                actions.extend(host.poll_after(Duration::ZERO));
            }
            Action::Send { message: Message::Artifact(_, Artifact::Beacon(..)), .. } => {
                has_beacon = true
            }
            Action::BanPeer { peer, .. } => banned_peers.push(peer),
            _ => {}
        }
    }
    (has_beacon, banned_peers)
}

#[test]
fn collector_judges_no_share_until_the_polynomial_arrives() {
    let has_polynomial = Arc::new(AtomicBool::new(false));
    let mut host = Host::start_with(ValidatorId(0), |context| {
        let group = context.parent_group.clone();
        let (id, members) = (group.id, group.members.clone());
        let keys = Box::new(LateKeys { group, has_polynomial: has_polynomial.clone() });
        context.active_groups = Arc::new([Arc::new(SigningGroup { id, members, keys })]);
    });
    deliver_shares(&mut host);
    assert_eq!(run_jobs(&mut host), (false, vec![]));
    has_polynomial.store(true, Ordering::Relaxed);
    deliver_shares(&mut host);
    assert_eq!(run_jobs(&mut host), (true, vec![ValidatorId(1)]));
}

#[test]
fn collector_derives_share_keys_in_advance_only_while_it_bans_a_sender_of_invalid_shares() {
    let is_prepared_at_next_height = |host: &mut Host| {
        host.start_next_height();
        let actions = host.poll_after(Duration::ZERO);
        actions.iter().any(|action| matches!(action, Action::PrepareShareChecks(_)))
    };
    assert!(!is_prepared_at_next_height(&mut Host::new(ValidatorId(0))));
    let mut host = Host::new(ValidatorId(0));
    deliver_shares(&mut host);
    run_jobs(&mut host);
    assert!(is_prepared_at_next_height(&mut host));
    host.poll_after(Duration::from_secs(600));
    assert!(!is_prepared_at_next_height(&mut host));
}
