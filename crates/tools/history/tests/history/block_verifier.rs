//! The replay accepts only committed blocks.

use std::sync::Arc;

use dervanta_crypto::bls::{SecretKey, aggregate_signatures};
use dervanta_history::fixture::{TestChain, add_signature, create_first_header, create_transfer};
use dervanta_history::replay::{BlockError, BlockVerifier};
use dervanta_types::*;

#[test]
fn rejects_each_defect_of_final_block() {
    let genesis = TestChain::new(3, 0, 1000).header;
    let chain_id = genesis.compute_chain_id();
    let keys: Vec<_> = (0..4).map(|index| SecretKey::from_seed(&[index; 32])).collect();
    let public_keys: Vec<_> = keys.iter().map(SecretKey::get_public_key).collect();
    let verifier =
        BlockVerifier::new(chain_id, &public_keys, [(ValidatorId(0), AccountId(7))].into())
            .unwrap();

    let batch = Batch::from_entries(&[Entry::Account(add_signature(create_transfer(0)))]);
    let batches = vec![batch.compute_reference()];
    let header = Header { batches, ..create_first_header(&genesis, keys[0].sign(b"beacon")) };
    let block_id = header.compute_id();
    let block = Block {
        header: Arc::new(header),
        batches: vec![Arc::new(batch)],
        lane_batches: Vec::new(),
    };
    let certify_block = |kind, signer_count: usize| {
        let vote = Vote { height: Height(1), view: View(0), kind };
        let message = vote.compute_message(&chain_id);
        let signatures: Vec<_> = keys[..signer_count]
            .iter()
            .map(|key| {
                key.sign_vote(dervanta_crypto::bls::VoteScheme::ProofOfPossession, &message.0)
            })
            .collect();
        let signature = aggregate_signatures(&signatures).unwrap();
        let certificate = Certificate { vote, signers: (0..signer_count).collect(), signature };
        FinalBlock { block: block.clone(), certificate }
    };
    let verify_block = |height, block: &FinalBlock| {
        verifier.verify_block(Height(height), block).map(|input| input.fee_recipient)
    };

    let valid = certify_block(VoteKind::Commit(block_id), 3);
    assert_eq!(verify_block(1, &valid), Ok(AccountId(7)));
    assert_eq!(verify_block(2, &valid), Err(BlockError::WrongHeight(Height(1))));
    let prepared = certify_block(VoteKind::Prepare(block_id), 3);
    assert_eq!(verify_block(1, &prepared), Err(BlockError::WrongVote(block_id)));
    let mut minority = certify_block(VoteKind::Commit(block_id), 2);
    assert_eq!(verify_block(1, &minority), Err(BlockError::InvalidQuorum(2)));
    minority.certificate.signers.insert(2);
    assert_eq!(verify_block(1, &minority), Err(BlockError::InvalidQuorum(3)));
    let mut emptied = valid;
    emptied.block.batches[0] = Arc::default();
    assert_eq!(verify_block(1, &emptied), Err(BlockError::InconsistentBody));
}
