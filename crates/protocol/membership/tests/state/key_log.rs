//! The key log, as a light client follows it while proposers omit state signatures.

use dervanta_crypto::Sampler;
use dervanta_crypto::threshold::recover_signature;
use dervanta_membership::{KeyLog, KeyUpdate};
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
        version: GENESIS_VERSION,
        previous_chains: Vec::new(),
        parameters,
        timestamp_ms: 0,
        genesis_dealer_count: 1,
        group_keys: chain.membership.get_group_keys(),
        state: GenesisState::Version2(summarize_state(&chain)),
    };
    (chain, genesis)
}

fn summarize_state(chain: &TestChain) -> StateSummary {
    let (active_keys, height) = (chain.membership.get_group_keys(), chain.membership.get_height());
    StateSummary {
        history: dervanta_crypto::merkle::MerkleTree::default().get_root(),
        ledger: chain.ledger.get_summary(),
        group_keys: compute_list_root(
            &chain.membership.get_key_log().list_signer_keys(&active_keys, height),
        ),
        membership_hash: chain.membership.compute_hash(),
        extension: None,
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

/// Verifies the path from genesis to every group that the log covers, and returns the height of
/// its newest update.
fn follow_log(chain: &TestChain, genesis: &GenesisHeader) -> Height {
    let (log, active_keys) = (chain.membership.get_key_log(), chain.membership.get_group_keys());
    let changes = log.iter_updates_after(Height(0)).flat_map(|update| &update.changes);
    for key in changes.flat_map(|change| &change.added) {
        let path = log.find_path(&active_keys, Height(0), key.group_id).unwrap();
        path.verify_keys(&genesis.compute_chain_id(), &Checkpoint::from_genesis(genesis)).unwrap();
        assert!(path.group_keys.contains(key));
    }
    log.iter_updates_after(Height(0)).last().map_or(Height(0), KeyUpdate::get_height)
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
    assert!(follow_log(&chain, &genesis) > Height(60));
    assert_eq!(count_genesis_keys(&chain.membership.get_group_keys()), 0);
}

#[test]
fn keeps_the_minimum_of_logged_groups_until_one_certifies_their_successors() {
    let (mut chain, genesis) = create_chain(1000);
    (0..60).for_each(|_| execute_block(&mut chain, &genesis, false));
    assert_eq!(count_genesis_keys(&chain.membership.get_group_keys()), 4);
    assert_eq!(follow_log(&chain, &genesis), Height(0));
    (0..80).for_each(|_| execute_block(&mut chain, &genesis, true));
    assert!(follow_log(&chain, &genesis) > Height(120));
    assert_eq!(count_genesis_keys(&chain.membership.get_group_keys()), 0);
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

/// The default parameters replace each of 200 groups twice a day. The search verifies no signature,
/// so the keys are arbitrary bytes.
#[test]
fn skips_six_days_of_default_rotation_in_one_short_path() {
    let (mut summary, mut sampler) =
        (summarize_state(&create_chain(1).0), Sampler::new(derive_randomness(Height(0))));
    let list_keys = |first_id: u32| -> Vec<_> {
        let create_key =
            |group_id| GroupKey { group_id, public_key: dervanta_crypto::BlsPublicKey([0; 96]) };
        (first_id..first_id + 200).map(GroupId).map(create_key).collect()
    };
    let mut log = KeyLog::create_initial(&list_keys(0));
    for index in 0..2400 {
        let height = Height(43 * u64::from(index + 1));
        log.record_change(height, &list_keys(index), &list_keys(index + 1));
        summary.history.leaf_count = height.0;
        let certificate = StateCertificate {
            statement: StateStatement {
                height,
                block_id: BlockId([0; 32]),
                timestamp_ms: 0,
                state_root: summary.compute_root(),
            },
            group_id: GroupId(index + sampler.sample_below(200) as u32),
            signature: dervanta_crypto::BlsSignature([0; 48]),
        };
        log.append_update(CertifiedState { certificate, summary });
    }
    let path = log.find_path(&list_keys(2400), Height(0), GroupId(2599)).unwrap();
    assert_eq!(path.group_keys[1..], list_keys(2400));
    assert!(path.steps.len() <= 15, "{} steps", path.steps.len());
    assert!(encoding::get_encoded_size(&path) < 40_000);
}
