//! Faulty validators. Each runs the production replica, and alters or adds to what it sends.

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_consensus::{Artifact, Group, Message, Proposal, Route, Signer, Subject};
use dervanta_types::{
    BlockId, Header, Height, PROPOSAL_NAMESPACE, ValidatorId, View, Vote, VoteKind,
    compute_beacon_message, compute_notarization_message, compute_proposal_payload,
};
use rand::RngExt;

use super::block_store::BlockStore;
use super::{Membership, MessageClass, Random};

/// How a faulty validator deviates from the protocol.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Behaviour {
    /// Two unmodified nodes run with the same keys and separate disks.
    Twin,
    /// Sends no message of these classes.
    Withhold(Vec<MessageClass>),
    /// Sends only to these validators.
    RevealSelectively(BTreeSet<ValidatorId>),
    /// Notarizes, prepares, commits and skips every proposal that it sees, releases beacon shares
    /// early, and sends a different proposal to each half of its peers.
    SignEverything,
    /// Corrupts the signatures of some shares, votes and aggregates.
    CorruptSignatures,
    /// Proposes an empty block as soon as a view starts, whatever its rank.
    ProposeEarly,
}

/// What a faulty validator holds: its own keys and its own chain.
pub(super) struct AdversaryContext<'a> {
    pub id: ValidatorId,
    pub membership: &'a Membership,
    pub groups: &'a [Arc<Group>],
    pub block_store: &'a BlockStore,
}

impl AdversaryContext<'_> {
    fn sign_proposal(&self, view: View, header: Header) -> Message {
        let chain_id = &self.membership.chain_id;
        let payload = compute_proposal_payload(chain_id, header.height, view, &header.compute_id());
        let signer = self.membership.get_secret(self.id);
        let signature = signer.sign_identity(PROPOSAL_NAMESPACE, &payload.0);
        let proposal = Proposal { view, signer: self.id, header: Arc::new(header), signature };
        Message::Artifact(Route::Row, Artifact::Proposal(proposal))
    }

    fn sign_everything(&self, header: &Header, view: View, block_id: BlockId) -> Vec<Message> {
        let (chain_id, height) = (&self.membership.chain_id, header.height);
        let signer = self.membership.get_secret(self.id);
        let votes = [VoteKind::Prepare(block_id), VoteKind::Commit(block_id), VoteKind::Skip]
            .map(|kind| Vote { height, view, kind })
            .map(|vote| Message::Vote(vote, signer.sign_vote(&vote.compute_message(chain_id))));
        let keys = &self.groups[self.membership.get_group_index(height)].keys;
        let notarization = compute_notarization_message(chain_id, height, view, &block_id);
        let beacon = compute_beacon_message(chain_id, height.get_next(), Some(&header.beacon));
        let shares = [
            (Subject::Notarization(height, view, block_id), notarization),
            (Subject::Beacon(height.get_next()), beacon),
        ]
        .map(|(subject, message)| Some(Message::Share(subject, keys.sign_share(&message)?)));
        votes.into_iter().chain(shares.into_iter().flatten()).collect()
    }

    fn create_empty_header(&self) -> Option<Header> {
        let parent = &self.block_store.newest_block;
        let height = parent.statement.height.get_next();
        Some(Header {
            version: dervanta_types::PROTOCOL_VERSION,
            lanes: Vec::new(),
            height,
            parent_id: parent.statement.block_id,
            timestamp_ms: parent.statement.timestamp_ms
                + self.membership.parameters.round_interval_ms,
            proposer: self.id,
            beacon: self.membership.get_beacon(height)?,
            parent_certificate: parent.certificate.clone(),
            parent_state_root: parent.statement.state_root,
            parent_state_signature: None,
            parent_receipt_root: parent.receipt_root,
            batches: Vec::new(),
        })
    }
}

pub(super) struct Adversary {
    behaviour: Behaviour,
    signed_blocks: BTreeSet<(View, BlockId)>,
    proposed_view: Option<(Height, View)>,
}

impl Adversary {
    pub fn new(behaviour: Behaviour) -> Self {
        Self { behaviour, signed_blocks: BTreeSet::new(), proposed_view: None }
    }

    /// Returns what `recipient` gets in place of `message`.
    pub fn alter_message(
        &self,
        context: &AdversaryContext<'_>,
        recipient: ValidatorId,
        message: &Message,
        random: &mut Random,
    ) -> Option<Message> {
        let mut message = message.clone();
        match (&self.behaviour, &mut message) {
            (Behaviour::Withhold(classes), message)
                if classes.contains(&MessageClass::from_message(message)) =>
            {
                return None;
            }
            (Behaviour::RevealSelectively(peers), _) if !peers.contains(&recipient) => return None,
            (Behaviour::SignEverything, Message::Artifact(_, Artifact::Proposal(proposal)))
                if proposal.signer == context.id && recipient.0.is_multiple_of(2) =>
            {
                let mut header = Header::clone(&proposal.header);
                (header.timestamp_ms, header.proposer) = (header.timestamp_ms + 1, context.id);
                return Some(context.sign_proposal(proposal.view, header));
            }
            (
                Behaviour::CorruptSignatures,
                Message::Share(_, signature)
                | Message::Vote(_, signature)
                | Message::RowAggregate { signature, .. },
            ) if random.random_bool(0.2) => signature.0[random.random_range(0..48)] ^= 1,
            (Behaviour::ProposeEarly, Message::Artifact(_, artifact)) => match artifact {
                Artifact::Stream(stream) if stream.signer == context.id => return None,
                Artifact::Proposal(proposal) if proposal.signer == context.id => return None,
                _ => {}
            },
            _ => {}
        }
        Some(message)
    }

    /// Returns what the validator sends to everyone when it receives `message`.
    pub fn answer_message(
        &mut self,
        context: &AdversaryContext<'_>,
        message: &Message,
    ) -> Vec<Message> {
        if self.behaviour == Behaviour::SignEverything
            && let Message::Artifact(_, Artifact::Proposal(Proposal { view, header, .. })) = message
            && let block_id = header.compute_id()
            && self.signed_blocks.insert((*view, block_id))
        {
            return context.sign_everything(header, *view, block_id);
        }
        Vec::new()
    }

    /// Returns what the validator sends to everyone once it is in `view` and holds the beacon.
    pub fn enter_view(
        &mut self,
        context: &AdversaryContext<'_>,
        height: Height,
        view: View,
    ) -> Option<Message> {
        let is_due = self.behaviour == Behaviour::ProposeEarly
            && self.proposed_view.replace((height, view)) != Some((height, view))
            && context.block_store.get_height().get_next() == height
            && context.membership.get_ranking(height, view).contains(&context.id);
        is_due.then(|| Some(context.sign_proposal(view, context.create_empty_header()?)))?
    }
}
