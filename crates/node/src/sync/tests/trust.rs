//! The verification of commit and state certificates, with real keys.

use std::sync::Arc;

use dervanta_consensus::Signer;
use dervanta_crypto::Hash;
use dervanta_crypto::bls::aggregate_signatures;
use dervanta_crypto::threshold::recover_signature;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_types::*;

use super::simulation::create_block;
use crate::chain::{ChainOptions, open_chain};
use crate::genesis::Genesis;
use crate::keyring::IdentitySigner;
use crate::sync::trust::{Finality, FinalityVerifier, TrustRoot};

#[test]
fn accepts_only_a_commit_quorum_or_a_state_certificate_for_the_header() {
    let identities: Vec<_> = (0..4).map(|index| Identity::from_seed(&[index; 32])).collect();
    let registrations = (identities.iter())
        .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(0)));
    let parameters = Parameters { group_count: 1, ..Parameters::default() };
    let ceremony = Ceremony::new(parameters, registrations.collect(), 4).unwrap();
    let mut ledger = LedgerBuilder::new();
    ledger.set_bonded_coins(ceremony.compute_bonded_coins());
    let ceremony = run_local_ceremony(ceremony, &identities, |_| {}).unwrap();
    let public_key = identities[0].signing_key.get_public_key();
    ledger.add_account(Account { public_key, balance: Amount(1) });
    let directory = tempfile::tempdir().unwrap();
    let genesis_directory = directory.path().join("genesis");
    let genesis = Genesis::write(&genesis_directory, &ceremony, &ledger.build().unwrap(), 1);
    let genesis = Arc::new(genesis.unwrap());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let options = ChainOptions {
        data_directory: directory.path().join("data"),
        is_archive: false,
        snapshot_interval: 10,
        retained_block_count: 10,
        verification_pool: Arc::new(pool),
    };
    let (chain, _writer) = open_chain(genesis.clone(), options, Box::new(drop)).unwrap();
    let mut trust_root = TrustRoot::new(chain, genesis.header.clone(), None).unwrap();

    let sign_vote = |vote: Vote, signer_count: usize| {
        let message = vote.compute_message(&genesis.chain_id);
        let signers = identities[..signer_count].iter().cloned().map(Arc::new).map(IdentitySigner);
        let signatures: Vec<_> = signers.map(|signer| signer.sign_vote(&message)).collect();
        let signature = aggregate_signatures(&signatures).unwrap();
        let get_position = |index| {
            let ids = ceremony.membership.get_validator_set(vote.height);
            ids.iter().position(|id| id.to_index() == index).unwrap()
        };
        Certificate { vote, signers: (0..signer_count).map(get_position).collect(), signature }
    };
    let FinalBlock { block, certificate: Certificate { vote, .. } } = create_block(Height(7));
    let valid_certificate = sign_vote(vote, 3);
    assert_eq!(trust_root.verify_finality(&block.header, &valid_certificate), Finality::Proven);
    for certificate in [
        sign_vote(vote, 2),
        Certificate { signature: sign_vote(vote, 2).signature, ..valid_certificate },
        sign_vote(Vote { height: Height(8), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Prepare(block.header.compute_id()), ..vote }, 3),
        sign_vote(Vote { kind: VoteKind::Commit(BlockId([1; 32])), ..vote }, 3),
    ] {
        let finality = trust_root.verify_finality(&block.header, &certificate);
        assert_eq!(finality, Finality::Invalid, "{certificate:?}");
    }

    // The set of a distant epoch is unknown, so even a quorum of the local set proves nothing.
    let FinalBlock { block, certificate } = create_block(Height(500));
    let finality = trust_root.verify_finality(&block.header, &sign_vote(certificate.vote, 4));
    assert_eq!(finality, Finality::Unverifiable);
    let group = &ceremony.membership.get_active_groups()[0];
    let statement = StateStatement {
        height: Height(500),
        block_id: block.header.compute_id(),
        timestamp_ms: 0,
        state_root: Hash::ZERO,
    };
    let message = statement.compute_message(&genesis.chain_id);
    let shares: Vec<_> = (0..3)
        .map(|index| {
            (index, group.recover_share(index, &identities[usize::from(index)]).sign(&message.0))
        })
        .collect();
    let child = Header {
        parent_id: statement.block_id,
        parent_state_signature: Some(recover_signature(&shares, 3).unwrap()),
        ..(*create_block(Height(501)).block.header).clone()
    };
    for (child, expected) in [
        (Header { parent_state_root: Hash([1; 32]), ..child.clone() }, Finality::Unverifiable),
        (
            Header { parent_state_signature: Some(shares[0].1), ..child.clone() },
            Finality::Unverifiable,
        ),
        (Header { parent_state_signature: None, ..child.clone() }, Finality::Invalid),
        (Header { parent_id: BlockId([1; 32]), ..child.clone() }, Finality::Invalid),
        (child, Finality::Proven),
    ] {
        assert_eq!(trust_root.verify_descendants(&block.header, &[Arc::new(child)]), expected);
    }
}
