//! The key log, as a light client follows it while proposers omit state signatures.

use dervanta_crypto::Sampler;
use dervanta_crypto::threshold::recover_signature;
use dervanta_types::*;

use crate::fixture::*;

const GROUP_COUNT: u32 = 8;

fn create_chain(evidence_period: u64) -> (TestChain, GenesisHeader) {
    let parameters = Parameters {
        group_count: GROUP_COUNT,
        group_lifetime: 20,
        evidence_period,
        ..create_parameters()
    };
    let chain = TestChain::new(4, parameters.clone());
    let genesis = GenesisHeader {
        version: PROTOCOL_VERSION,
        parameters,
        timestamp_ms: 0,
        genesis_dealer_count: 1,
        group_keys: chain.membership.get_group_keys(),
        state: GenesisState::Version2(summarize_state(&chain)),
    };
    (chain, genesis)
}

fn summarize_state(chain: &TestChain) -> StateSummary {
    StateSummary {
        history: dervanta_crypto::merkle::MerkleTree::default().get_root(),
        ledger: chain.ledger.get_summary(),
        group_keys_hash: chain.membership.get_key_log().get_group_keys_hash(),
        membership_hash: chain.membership.compute_hash(),
    }
}

/// Executes a block whose header carries the parent's state signature if `is_certified`.
fn execute_block(chain: &mut TestChain, genesis: &GenesisHeader, is_certified: bool) {
    chain.has_state_signatures = is_certified;
    if let Some(group) = chain.membership.get_tip_group().filter(|_| is_certified) {
        let (height, summary) = (chain.membership.get_height(), summarize_state(chain));
        let state_root = summary.compute_root();
        let statement =
            StateStatement { height, block_id: BlockId([0; 32]), timestamp_ms: 0, state_root };
        let message = statement.compute_message(&genesis.compute_chain_id());
        let sign_share = |(index, id): (u16, &ValidatorId)| {
            (index, group.recover_share(index, &create_identity(id.0)).sign(&message.0))
        };
        let shares: Vec<_> =
            (0..).zip(&group.members).map(sign_share).take(group.get_threshold()).collect();
        let signature = recover_signature(&shares, shares.len()).unwrap();
        let certificate = StateCertificate { statement, group_id: group.id, signature };
        chain.membership.log_certified_state(CertifiedState { certificate, summary });
    }
    chain.execute_transactions(Vec::new());
}

/// Follows the whole log from genesis, and checks the group of every height that it covers.
fn follow_log(chain: &TestChain, genesis: &GenesisHeader) -> Checkpoint {
    let mut history = KeyHistory::from_genesis(genesis);
    for update in chain.membership.get_key_log().iter_updates_after(Height(0)) {
        history.apply_update(update, 0).unwrap();
    }
    for parent_height in (0..history.get_checkpoint().height.0).map(Height) {
        let keys = history.get_keys(parent_height).unwrap();
        let index = select_group_index(&derive_randomness(parent_height.get_next()), keys.len());
        assert_eq!(keys[index], chain.selected_keys[parent_height.to_index()]);
    }
    history.get_checkpoint().clone()
}

fn count_genesis_keys(keys: &[GroupKey]) -> usize {
    keys.iter().filter(|key| key.group_id.0 < GROUP_COUNT).count()
}

#[test]
fn covers_every_change_when_half_of_the_signatures_are_omitted() {
    let (mut chain, genesis) = create_chain(1000);
    let mut sampler = Sampler::new(derive_randomness(Height(0)));
    (0..80).for_each(|_| execute_block(&mut chain, &genesis, sampler.sample_below(2) == 0));
    let mut updates = chain.membership.get_key_log().iter_updates_after(Height(0));
    assert!(updates.any(|update| update.changes.len() > 1));
    let checkpoint = follow_log(&chain, &genesis);
    assert!(checkpoint.height > Height(60) && count_genesis_keys(&checkpoint.group_keys) == 0);
}

#[test]
fn keeps_the_minimum_of_logged_groups_until_one_certifies_their_successors() {
    let (mut chain, genesis) = create_chain(1000);
    (0..60).for_each(|_| execute_block(&mut chain, &genesis, false));
    assert_eq!(count_genesis_keys(&chain.membership.get_group_keys()), 4);
    assert_eq!(follow_log(&chain, &genesis).height, Height(0));
    (0..80).for_each(|_| execute_block(&mut chain, &genesis, true));
    assert_eq!(count_genesis_keys(&follow_log(&chain, &genesis).group_keys), 0);
}

#[test]
fn prunes_updates_after_the_evidence_period() {
    let (mut chain, genesis) = create_chain(20);
    (0..60).for_each(|_| execute_block(&mut chain, &genesis, true));
    let log = chain.membership.get_key_log();
    let first_update = log.iter_updates_after(Height(0)).next().unwrap();
    assert!((1..40).contains(&log.get_pruned_height().0) && first_update.get_height().0 >= 40);
    assert_eq!(first_update.changes[0].previous_height, log.get_pruned_height());
}
