//! The records of the safety log, and the state that they add up to.
//!
//! A running replica changes [`SafetyState`] only by applying the records that it appends, so a
//! restarted replica has exactly the state of some moment at or after its last sync.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_crypto::BlsSignature;
use dervanta_types::encoding::{DecodeError, Versioned, decode};
use dervanta_types::{Block, BlockId, Certificate, Height, View, Vote, VoteKind, version1};
use serde::{Deserialize, Serialize};

use crate::{Artifact, Finality};

/// One record of the safety log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum SafetyRecord {
    /// The log may lack something that the validator has signed.
    MarkedIncomplete,
    /// A restart fence is final.
    MarkedComplete,
    /// The validator signed a heartbeat at this height, or anything that compaction has dropped.
    Signed(Height),
    /// The validator cast this vote.
    Vote(Vote),
    /// The validator signed a proposal in this view.
    Proposal(Height, View),
    /// The validator verified this certificate. Its later votes may rest on it.
    Certificate(Certificate),
    /// The validator verified this block, and may prepare it in this view.
    Block(View, Block),
    /// The validator verified this prepare certificate, and the notarization that it needs.
    NotarizedCertificate(Certificate, BlsSignature),
    /// An operator has accepted that the log may lack something, until the next mark.
    Recovered,
    /// A block of this height is final. That prevents a fallback below it, until the next fence or
    /// recovery.
    HeightProven(Height),
}

impl SafetyRecord {
    pub(crate) fn from_certificate(
        certificate: Certificate,
        notarization: Option<BlsSignature>,
    ) -> Self {
        match notarization {
            Some(signature) => Self::NotarizedCertificate(certificate, signature),
            None => Self::Certificate(certificate),
        }
    }
}

impl Versioned for SafetyRecord {
    const FORMAT_VERSION: u8 = 2;

    /// Format 1 differs only in the encoding of a block.
    fn decode_other_version(version: u8, payload: &[u8]) -> Result<Self, DecodeError> {
        const BLOCK_VARIANT_INDEX: u8 = 6;
        match (version, payload) {
            (1, [BLOCK_VARIANT_INDEX, fields @ ..]) => {
                let (view, block): (_, version1::Block) = decode(fields)?;
                Ok(Self::Block(view, block.into()))
            }
            (1, _) => decode(payload),
            (actual, _) => {
                Err(DecodeError::UnsupportedVersion { actual, expected: Self::FORMAT_VERSION })
            }
        }
    }
}

#[derive(Debug, Clone)]
struct StoredBlock {
    block: Block,
    /// Views without a skip certificate in which the block may gather a prepare certificate.
    views: BTreeSet<View>,
}

/// Boxed because ascending insertions leave half of a B-tree's slots empty.
type ViewCertificate = Box<(Certificate, Option<BlsSignature>)>;

/// What the log holds about one height.
#[derive(Debug, Clone, Default)]
pub(crate) struct HeightSafety {
    pub finality: Finality,
    pub proposed_view: Option<View>,
    pub commit_certificate: Option<Certificate>,
    /// Prepare and skip certificates, each with its notarization if it needs one.
    certificates: BTreeMap<(View, VoteKind), ViewCertificate>,
    blocks: BTreeMap<BlockId, StoredBlock>,
}

impl HeightSafety {
    /// Returns a prepare or skip certificate.
    pub fn get_certificate(&self, view: View, kind: VoteKind) -> Option<Artifact> {
        let (certificate, notarization) = self.certificates.get(&(view, kind))?.as_ref().clone();
        Some(Artifact::from_certificate(certificate, notarization))
    }

    /// Returns the certificate that ended `view`, preferring a skip certificate.
    pub fn get_view_certificate(&self, view: View) -> Option<Artifact> {
        self.get_certificate(view, VoteKind::Skip).or_else(|| self.get_prepare_certificate(view))
    }

    pub fn get_prepare_certificate(&self, view: View) -> Option<Artifact> {
        self.get_certificate(view, VoteKind::Prepare(self.finality.get_prepared_block(view)?))
    }

    /// Returns whether a certificate of `vote` would add nothing.
    pub fn is_settled(&self, vote: &Vote) -> bool {
        self.commit_certificate.is_some() || self.certificates.contains_key(&(vote.view, vote.kind))
    }

    pub fn has_block(&self, block_id: &BlockId) -> bool {
        self.blocks.contains_key(block_id)
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = (&BlockId, &Block)> {
        self.blocks.iter().map(|(block_id, stored)| (block_id, &stored.block))
    }

    fn record_vote(&mut self, vote: Vote) {
        self.finality.record_own_vote(vote.view, vote.kind);
        if let VoteKind::Prepare(block_id) = vote.kind
            && let Some(stored) = self.blocks.get_mut(&block_id)
        {
            stored.views.insert(vote.view);
        }
    }

    fn record_view_certificate(
        &mut self,
        certificate: Certificate,
        notarization: Option<BlsSignature>,
    ) {
        let Vote { view, kind, .. } = certificate.vote;
        self.finality.record_certificate(view, kind);
        self.certificates.insert((view, kind), Box::new((certificate, notarization)));
        if kind == VoteKind::Skip {
            // No block is final in a skipped view, and this certificate justifies proposing
            // without its block. Dropping the bodies keeps a long pause from filling the log.
            self.blocks.retain(|_, stored| {
                stored.views.remove(&view);
                !stored.views.is_empty()
            });
        }
    }

    fn append_records(&self, height: Height, records: &mut Vec<SafetyRecord>) {
        for (certificate, notarization) in self.certificates.values().map(Box::as_ref).cloned() {
            records.push(SafetyRecord::from_certificate(certificate, notarization));
        }
        for StoredBlock { block, views } in self.blocks.values() {
            // The body is written once. Its later views came from prepare votes.
            let mut views = views.iter().copied();
            records.extend(views.next().map(|view| SafetyRecord::Block(view, block.clone())));
            let kind = VoteKind::Prepare(block.header.compute_id());
            records.extend(views.map(|view| SafetyRecord::Vote(Vote { height, view, kind })));
        }
        let votes = self.finality.iter_own_votes();
        records.extend(votes.map(|(view, kind)| SafetyRecord::Vote(Vote { height, view, kind })));
        records.extend(self.proposed_view.map(|view| SafetyRecord::Proposal(height, view)));
        records.extend(self.commit_certificate.clone().map(SafetyRecord::Certificate));
    }
}

/// The content of a safety log.
#[derive(Debug, Clone, Default)]
pub struct SafetyState {
    is_incomplete: bool,
    is_recovered: bool,
    signed_height: Height,
    final_height: Height,
    proven_height: Height,
    heights: BTreeMap<Height, HeightSafety>,
    empty_height: HeightSafety,
}

impl SafetyState {
    /// Replays the records of a log, in order.
    pub fn from_records(records: impl IntoIterator<Item = SafetyRecord>) -> Self {
        let mut state = Self::default();
        records.into_iter().for_each(|record| state.apply_record(record));
        state
    }

    /// Returns a short list of records that replays to the same voting behaviour.
    pub fn to_records(&self) -> Vec<SafetyRecord> {
        let mut records = vec![SafetyRecord::Signed(self.signed_height)];
        records.extend(self.is_incomplete.then_some(SafetyRecord::MarkedIncomplete));
        records.extend(self.is_recovered.then_some(SafetyRecord::Recovered));
        let has_proof = self.proven_height > Height(0);
        records.extend(has_proof.then_some(SafetyRecord::HeightProven(self.proven_height)));
        // Descending order keeps a commit certificate from pruning the heights below it.
        for (&height, safety) in self.heights.iter().rev() {
            safety.append_records(height, &mut records);
        }
        records
    }

    /// Returns whether the log may lack something that the validator has signed.
    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    /// Returns whether an operator has accepted what the log lacks.
    pub(crate) fn is_recovered(&self) -> bool {
        self.is_recovered
    }

    /// Returns whether the log would still hold the validator's `vote`, and does not.
    pub(crate) fn lacks_vote(&self, vote: &Vote) -> bool {
        let finality = &self.get_height(vote.height).finality;
        self.covers_height(vote.height)
            && vote.view.get_next() >= finality.get_view()
            && !finality.iter_own_votes().any(|own_vote| own_vote == (vote.view, vote.kind))
    }

    /// Returns whether the log would still hold the validator's proposal in `view`, and does not.
    pub(crate) fn lacks_proposal(&self, height: Height, view: View) -> bool {
        self.covers_height(height) && self.get_height(height).proposed_view < Some(view)
    }

    /// Returns the highest height at which the log shows a vote, proposal or heartbeat.
    pub fn get_signed_height(&self) -> Height {
        self.signed_height
    }

    /// Returns the highest height that is proven to be final, although its block may be missing.
    pub(crate) fn get_proven_height(&self) -> Height {
        self.proven_height
    }

    /// Returns whether the log still holds everything that the validator signed at `height`.
    pub(crate) fn covers_height(&self, height: Height) -> bool {
        height >= self.signed_height && height > self.final_height
    }

    /// Returns the vote of the commit certificate of `height`, if the log holds every vote that the
    /// validator has cast there, and none of them conflicts with it or equals it.
    pub(crate) fn decide_late_commit(&self, height: Height) -> Option<Vote> {
        let safety = self.get_height(height);
        let vote = safety.commit_certificate.as_ref()?.vote;
        let VoteKind::Commit(block_id) = vote.kind else { return None };
        let is_covered =
            !self.is_incomplete && height >= self.signed_height && height >= self.final_height;
        (is_covered && safety.finality.decide_late_commit(vote.view, block_id).is_some())
            .then_some(vote)
    }

    pub(crate) fn get_height(&self, height: Height) -> &HeightSafety {
        self.heights.get(&height).unwrap_or(&self.empty_height)
    }

    pub(crate) fn apply_record(&mut self, record: SafetyRecord) {
        match record {
            SafetyRecord::MarkedIncomplete => {
                (self.is_incomplete, self.is_recovered) = (true, false)
            }
            SafetyRecord::MarkedComplete | SafetyRecord::Recovered => {
                self.is_recovered = record == SafetyRecord::Recovered;
                (self.is_incomplete, self.proven_height) = (false, Height(0));
            }
            SafetyRecord::HeightProven(height) => {
                self.proven_height = self.proven_height.max(height)
            }
            SafetyRecord::Signed(height) => self.record_signature(height),
            SafetyRecord::Vote(vote) => {
                self.record_signature(vote.height);
                self.heights.entry(vote.height).or_default().record_vote(vote);
            }
            SafetyRecord::Proposal(height, view) => {
                self.record_signature(height);
                self.heights.entry(height).or_default().proposed_view = Some(view);
            }
            SafetyRecord::Certificate(certificate) => self.record_certificate(certificate, None),
            SafetyRecord::NotarizedCertificate(certificate, notarization) => {
                self.record_certificate(certificate, Some(notarization))
            }
            SafetyRecord::Block(view, block) => {
                let blocks = &mut self.heights.entry(block.header.height).or_default().blocks;
                let entry = blocks.entry(block.header.compute_id());
                entry.or_insert(StoredBlock { block, views: BTreeSet::new() }).views.insert(view);
            }
        }
    }

    fn record_signature(&mut self, height: Height) {
        self.signed_height = self.signed_height.max(height);
    }

    fn record_certificate(&mut self, certificate: Certificate, notarization: Option<BlsSignature>) {
        let height = certificate.vote.height;
        let safety = self.heights.entry(height).or_default();
        let VoteKind::Commit(block_id) = certificate.vote.kind else {
            return safety.record_view_certificate(certificate, notarization);
        };
        safety.commit_certificate = Some(certificate);
        safety.blocks.retain(|stored_id, _| *stored_id == block_id);
        self.final_height = self.final_height.max(height);
        // A quorum voted at this height, so it holds the previous block in its block logs.
        self.heights = self.heights.split_off(&height);
    }
}
