//! The surcharge that a header states for a proposer's batch with an atomic group.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Action, Artifact, Input, Message, Notarization};
use dervanta_crypto::Ed25519Signature;
use dervanta_types::*;

use crate::support::*;

const MEMBER_ID: ValidatorId = ValidatorId(1);
/// The surcharge of a group of two operations.
const SURCHARGE: u32 = 128;

fn create_group_batch() -> Arc<Batch> {
    let operation = Operation::Transfer { recipient: AccountId(0), amount: Amount(1) };
    let operations =
        vec![GroupOperation { signer_index: 0, operation: operation.clone(), reference_mask: 0 }];
    let body =
        TransactionBody::new(AccountId(1), Height(60), Default::default(), Amount(1), operation)
            .with_group(AtomicGroup { cosigners: Vec::new(), payer_index: 0, operations });
    Batch::from_entries(&[Entry::Account(Transaction::new(body, Ed25519Signature([0; 64])))]).into()
}

/// Proposes a block of `version` to a member whose parent block has version 3. A neighbour delivers
/// the batch, and the host finds its entries valid.
fn propose_group(version: u32, surcharge: u32) -> (Host, BlockId) {
    let mut host = Host::start_with(MEMBER_ID, |context| {
        (context.parent.version, context.version) = (3, PROTOCOL_VERSION)
    });
    host.poll_after(ROUND_INTERVAL);
    let (batch, holder) = (create_group_batch(), list_row_peers(MEMBER_ID)[0]);
    let reference = BatchReference { surcharge, ..batch.compute_reference() };
    host.deliver_message(holder, Message::BatchAnnouncement(Height(1), reference));
    let mut proposed_header = None;
    let block_id = host.deliver_proposal(0, |header| {
        (header.version, header.batches) = (version, vec![reference]);
        proposed_header = Some(header.clone());
    });
    host.deliver_notarization(block_id);
    // A replica ignores a proposal of version 3, and requests the header of a notarized block.
    host.deliver_message(holder, Message::Header(proposed_header.unwrap().into()));
    let requests =
        host.poll_messages(Duration::ZERO, |message| matches!(message, Message::BatchRequest(_)));
    assert_eq!(requests, [(holder, Message::BatchRequest(reference))]);
    host.deliver_message(holder, Message::Batch(batch));
    host.deliver_input(Input::BatchVerified { height: Height(1), reference, is_valid: true });
    (host, block_id)
}

#[test]
fn fresh_block_gets_a_prepare_vote_only_with_the_true_surcharge() {
    for version in [3, PROTOCOL_VERSION] {
        for surcharge in [0, SURCHARGE - 1, SURCHARGE, SURCHARGE + 1] {
            let (mut host, block_id) = propose_group(version, surcharge);
            assert_eq!(
                host.poll_votes(Duration::ZERO).contains(&VoteKind::Prepare(block_id)),
                (version, surcharge) == (PROTOCOL_VERSION, SURCHARGE),
                "version {version}, surcharge {surcharge}"
            );
        }
    }
}

#[test]
fn prepared_block_of_version_3_is_repeated_and_executed_without_a_surcharge() {
    let (mut host, block_id) = propose_group(3, 0);
    host.deliver_artifact(Artifact::NotarizedCertificate(
        create_certificate(VoteKind::Prepare(block_id)),
        create_notarization(block_id).signature,
    ));
    let (height, view) = (Height(1), View(1));
    let message = compute_notarization_message(&CHAIN_ID, height, view, &block_id);
    let signature = create_group_secret().compute_signature(&message);
    host.deliver_artifact(Artifact::Notarization(Notarization {
        height,
        view,
        block_id,
        signature,
    }));
    assert!(host.poll_votes(Duration::ZERO).contains(&VoteKind::Prepare(block_id)));

    let certificate = certify_vote(Vote { height, view, kind: VoteKind::Commit(block_id) });
    host.deliver_artifact(Artifact::Certificate(certificate));
    let batches = host.poll_after(Duration::ZERO).into_iter().find_map(|action| match action {
        Action::Execute(FinalBlock { block, .. }) => Some(block.batches),
        _ => None,
    });
    assert_eq!(batches, Some(vec![create_group_batch()]));
}
