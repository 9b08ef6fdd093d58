//! The share collector: gathers a threshold of shares and has the host combine them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::{Bitmap, ValidatorId, compute_threshold};

use crate::{SigningGroup, Subject};

/// A correct member signs at most one block in each share interval, of which a view has 30.
const MAX_BLOCKS_PER_MEMBER: usize = 32;

/// The work of turning shares into a verified group signature.
pub struct CombineJob {
    subject: Subject,
    message: Hash,
    group: Arc<SigningGroup>,
    verified_shares: Vec<(u16, BlsSignature)>,
    unverified_shares: Vec<(u16, BlsSignature)>,
}

/// The result of a [`CombineJob`].
#[derive(Debug, Clone)]
pub struct CombineResult {
    pub(crate) subject: Subject,
    pub(crate) signature: Option<BlsSignature>,
    pub(crate) invalid_senders: Vec<ValidatorId>,
    /// Whether the shares did not combine, and the host could not tell which are invalid.
    pub(crate) is_inconclusive: bool,
    valid_members: Vec<u16>,
}

impl CombineJob {
    /// Combines first and verifies once. If that fails, it checks shares until a threshold is valid.
    pub fn combine_shares(self) -> CombineResult {
        let Self { subject, message, group, mut verified_shares, unverified_shares } = self;
        let threshold = compute_threshold(group.members.len());
        let combine = |shares: &[(u16, BlsSignature)]| {
            let signature = group.keys.recover_signature(shares.get(..threshold)?)?;
            group.keys.verify_signature(&message, &signature).then_some(signature)
        };
        let mut signature = combine(&[&verified_shares[..], &unverified_shares].concat());
        let (mut invalid_members, mut is_inconclusive) = (Vec::new(), false);
        let mut remaining_shares = unverified_shares.into_iter();
        while signature.is_none() && verified_shares.len() < threshold && remaining_shares.len() > 0
        {
            let shares =
                Vec::from_iter(remaining_shares.by_ref().take(threshold - verified_shares.len()));
            let Some(members) = group.keys.find_invalid_shares(&message, &shares) else {
                is_inconclusive = true;
                break;
            };
            verified_shares.extend(shares.iter().filter(|(member, _)| !members.contains(member)));
            invalid_members.extend(members);
            signature = combine(&verified_shares);
        }
        let get_sender = |&member: &u16| group.members[usize::from(member)];
        CombineResult {
            subject,
            signature,
            invalid_senders: invalid_members.iter().map(get_sender).collect(),
            is_inconclusive: is_inconclusive
                || (signature.is_none() && verified_shares.len() >= threshold),
            valid_members: verified_shares.iter().map(|&(member, _)| member).collect(),
        }
    }
}

/// What a collector has done with a share.
pub(crate) enum ShareOutcome {
    Stored,
    /// It is late, repeated, or for another collector.
    Discarded,
    /// Its sender has signed [`MAX_BLOCKS_PER_MEMBER`] other blocks in this view.
    Excessive,
}

struct Share {
    sender: ValidatorId,
    signature: BlsSignature,
    is_verified: bool,
}

#[derive(Default)]
struct Session {
    shares: BTreeMap<u16, Share>,
    is_combining: bool,
    /// When the session first had a threshold of shares, those of suspects included.
    threshold_time: Option<Duration>,
}

/// The shares that a collector holds for one height.
#[derive(Default)]
pub(crate) struct ShareCollector {
    sessions: BTreeMap<Subject, Session>,
    /// Number of blocks that each member has signed in the current view.
    notarization_counts: BTreeMap<ValidatorId, usize>,
    /// Validators that have sent an invalid share in any group. They stay here after their ban.
    suspects: BTreeSet<ValidatorId>,
}

impl ShareCollector {
    pub fn add_share(
        &mut self,
        subject: Subject,
        sender: ValidatorId,
        member_index: u16,
        signature: BlsSignature,
    ) -> ShareOutcome {
        if self.sessions.get(&subject).is_some_and(|held| held.shares.contains_key(&member_index)) {
            return ShareOutcome::Discarded;
        }
        if matches!(subject, Subject::Notarization(..)) {
            let count = self.notarization_counts.entry(sender).or_default();
            if *count == MAX_BLOCKS_PER_MEMBER {
                return ShareOutcome::Excessive;
            }
            *count += 1;
        }
        let share = Share { sender, signature, is_verified: false };
        self.sessions.entry(subject).or_default().shares.insert(member_index, share);
        ShareOutcome::Stored
    }

    /// Returns a job if `subject` has a threshold of shares that no job has tried. The shares of
    /// suspects come last, and count only if the others are still too few after `network_delay`.
    pub fn start_job(
        &mut self,
        now: Duration,
        network_delay: Duration,
        subject: Subject,
        group: &Arc<SigningGroup>,
        message: Hash,
    ) -> Option<CombineJob> {
        let session = self.sessions.get_mut(&subject)?;
        let threshold = compute_threshold(group.members.len());
        if session.is_combining || session.shares.len() < threshold {
            return None;
        }
        let is_overdue = now >= *session.threshold_time.get_or_insert(now) + network_delay;
        let (suspect_shares, mut shares): (Vec<_>, Vec<_>) =
            session.shares.iter().partition(|(_, held)| self.suspects.contains(&held.sender));
        if is_overdue {
            shares.extend(suspect_shares);
        }
        if shares.len() < threshold || shares.iter().all(|(_, held)| held.is_verified) {
            return None;
        }
        session.is_combining = true;
        let select_shares = |is_verified| {
            let shares = shares.iter().filter(|(_, held)| held.is_verified == is_verified);
            shares.map(|&(&member, share)| (member, share.signature)).collect()
        };
        Some(CombineJob {
            subject,
            message,
            group: group.clone(),
            verified_shares: select_shares(true),
            unverified_shares: select_shares(false),
        })
    }

    pub fn finish_job(&mut self, result: &CombineResult) {
        self.suspects.extend(&result.invalid_senders);
        for session in self.sessions.values_mut() {
            session.shares.retain(|_, share| !result.invalid_senders.contains(&share.sender));
        }
        let Some(session) = self.sessions.get_mut(&result.subject) else { return };
        session.is_combining = false;
        for member in &result.valid_members {
            session.shares.entry(*member).and_modify(|share| share.is_verified = true);
        }
    }

    /// Returns the member indices of the matching subject that has the most shares.
    pub fn find_most_signers(&self, is_match: impl Fn(&Subject) -> bool) -> Bitmap {
        let sessions = self.sessions.iter().filter(|(subject, _)| is_match(subject));
        let shares = sessions.map(|(_, held)| &held.shares).max_by_key(|shares| shares.len());
        shares.into_iter().flat_map(BTreeMap::keys).map(|&member| member.into()).collect()
    }

    /// Drops the shares whose subject fails `is_needed`, when a view or a height ends.
    pub fn retain_subjects(&mut self, is_needed: impl Fn(&Subject) -> bool) {
        self.sessions.retain(|subject, _| is_needed(subject));
        self.notarization_counts.clear();
    }
}
