//! Invalid threshold shares.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_overlay::FIRST_SEED_ID;
use dervanta_types::*;

use crate::support::*;

/// The keys of a group whose public polynomial arrives late.
struct LateKeys {
    group: Arc<SigningGroup>,
    has_polynomial: Arc<AtomicBool>,
}

impl GroupKeys for LateKeys {
    fn get_verifying_key(&self) -> Option<dervanta_crypto::bls::VerifyingKey> {
        None
    }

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
    deliver_signed_shares(host, Height(2), &[(0, 0), (1, 0), (2, 2), (3, 3)]);
}

/// Delivers shares of the beacon of `height`. Each pair is a sender and the actual signer.
fn deliver_signed_shares(host: &mut Host, height: Height, pairs: &[(u32, u16)]) {
    let message = (3..=height.0).fold(compute_next_beacon_message(), |previous, height| {
        let beacon = create_group_secret().compute_signature(&previous);
        compute_beacon_message(&CHAIN_ID, Height(height), Some(&beacon))
    });
    for &(sender, signer) in pairs {
        let share = create_group_secret().compute_share(signer, &message);
        host.deliver_message(ValidatorId(sender), Message::Share(Subject::Beacon(height), share));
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

/// Returns a collector at height 2 whose ban of member 1 has expired.
fn start_with_suspect() -> Host {
    let mut host = Host::new(ValidatorId(0));
    deliver_shares(&mut host);
    assert_eq!(run_jobs(&mut host), (true, vec![ValidatorId(1)]));
    host.finish_execution();
    host.poll_after(Duration::from_secs(601));
    host
}

#[test]
fn collector_prefers_later_shares_to_that_of_a_known_invalid_sender() {
    let mut host = start_with_suspect();
    deliver_signed_shares(&mut host, Height(3), &[(1, 0), (0, 0), (2, 2)]);
    assert_eq!(run_jobs(&mut host), (false, vec![]));
    deliver_signed_shares(&mut host, Height(3), &[(3, 3)]);
    assert_eq!(run_jobs(&mut host), (true, vec![]));
}

#[test]
fn collector_uses_a_known_invalid_sender_at_a_retry() {
    let mut host = start_with_suspect();
    deliver_signed_shares(&mut host, Height(3), &[(1, 1), (0, 0), (2, 2)]);
    assert_eq!(run_jobs(&mut host), (false, vec![]));
    host.poll_after(Duration::from_secs(1));
    deliver_signed_shares(&mut host, Height(3), &[(2, 2)]);
    assert_eq!(run_jobs(&mut host), (true, vec![]));
}

/// Returns the peers that a collector bans for two shares of `subject` from `sender`.
fn list_bans_for_shares(sender: ValidatorId, subject: Subject) -> Vec<ValidatorId> {
    let mut host = Host::new(ValidatorId(0));
    (0..2)
        .for_each(|_| host.deliver_message(sender, Message::Share(subject, BlsSignature([0; 48]))));
    run_jobs(&mut host).1
}

#[test]
fn bans_a_non_member_once_for_shares_of_an_open_subject() {
    let notarization = Subject::Notarization(Height(1), View(0), BlockId([7; 32]));
    for subject in [notarization, Subject::Beacon(Height(2))] {
        assert_eq!(list_bans_for_shares(ValidatorId(9), subject), [ValidatorId(9)], "{subject:?}");
    }
}

/// Each of these senders can be a correct member of the subject's group.
#[test]
fn bans_nobody_for_a_share_of_an_unknown_group_or_from_an_unregistered_id() {
    let next_notarization = Subject::Notarization(Height(2), View(0), BlockId([7; 32]));
    for (sender, subject) in [
        (ValidatorId(9), Subject::Beacon(Height(1))),
        (ValidatorId(9), Subject::Beacon(Height(3))),
        (ValidatorId(9), Subject::State(Height(1))),
        (ValidatorId(9), next_notarization),
        (FIRST_SEED_ID, Subject::Beacon(Height(2))),
        (FIRST_GUEST_ID, Subject::Beacon(Height(2))),
    ] {
        assert_eq!(list_bans_for_shares(sender, subject), [], "{sender} {subject:?}");
    }
}
