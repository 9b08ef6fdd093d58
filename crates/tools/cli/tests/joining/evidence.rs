//! `dervanta evidence submit`

use dervanta_crypto::bls::VoteScheme;
use dervanta_node::keys::KeyDirectory;
use dervanta_types::{BlockId, Conflict, Evidence, Failure, ValidatorId, View, Vote, VoteKind};

use crate::support::*;

#[tokio::test]
async fn evidence_slashes_only_its_signer_and_only_once_and_keeps_it_a_peer_during_its_duties() {
    let mut network = TestNetwork::start(|_| {}).await;
    let (node, manifest) = (network.get_genesis_node(0), network.devnet.get_manifest());
    let keys = KeyDirectory::open(&manifest.nodes[3].key_directory).unwrap();
    let (height, view) = (node.get_status().await.unwrap().height, View(7));
    let votes = [VoteKind::Commit(BlockId([1; 32])), VoteKind::Skip].map(|kind| {
        let message = Vote { height, view, kind }.compute_message(&manifest.chain_id);
        (kind, keys.get_identity().vote_key.sign_vote(VoteScheme::ProofOfPossession, &message.0))
    });
    let path = manifest.genesis_directory.with_file_name("evidence.json");
    let submit_evidence = |offender| {
        let evidence = Evidence { offender, height, view, conflict: Conflict::Votes(votes) };
        std::fs::write(&path, serde_json::to_vec(&evidence).unwrap()).unwrap();
        network.run_command(&node, 0, &format!("evidence submit {}", path.display()))
    };
    let show_validator =
        |id: u32| network.run_command(&node, 0, &format!("validator show {id}")).unwrap();
    let bond = show_validator(3)["bond"].clone();

    let error = submit_evidence(ValidatorId(2)).unwrap_err();
    assert!(
        error.contains(&format!("invalid transaction: {}", Failure::InvalidEvidence)),
        "{error}"
    );
    assert_eq!(show_validator(2)["bond"], bond);

    assert_eq!(submit_evidence(ValidatorId(3)).unwrap()["status"], "applied");
    assert_eq!(show_validator(3)["bond"], "0");
    let error = submit_evidence(ValidatorId(3)).unwrap_err();
    assert!(error.contains("is final and failed"), "{error}");

    // Nobody would dial a guest. The slashed validator is still in the set and in its groups.
    let address = manifest.nodes[3].seed.split_once('@').unwrap().1.to_owned();
    network.devnet.kill_node(3);
    let listener = std::net::TcpListener::bind(address).unwrap();
    listener.set_nonblocking(true).unwrap();
    wait_for_value(async || listener.accept(), |_| true).await;
}
