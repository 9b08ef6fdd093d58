use dervanta_crypto::BlsSignature;
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::Identity;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_types::*;

use super::*;
use crate::clock::SystemClock;
use crate::genesis::Genesis;
use crate::{ChainOptions, open_chain};

fn write_genesis(directory: &std::path::Path) -> Genesis {
    let identity = Identity::from_seed(&[1; 32]);
    let registration = identity.create_registration("127.0.0.1:1".into(), AccountId(0));
    let parameters = Parameters { group_count: 1, ..Parameters::default() };
    let mut ledger = LedgerBuilder::new();
    ledger.set_bonded_coins(parameters.bond);
    ledger.add_account(Account {
        key_change: None,
        public_key: registration.validator.identity_key,
        balance: Amount(0),
    });
    let ceremony = Ceremony::new(parameters, vec![registration], 1).unwrap();
    let ceremony = run_local_ceremony(ceremony, &[identity], drop).unwrap();
    Genesis::write(directory, &ceremony, &ledger.build(&Parameters::default()).unwrap(), 1).unwrap()
}

fn open_test_chain(directory: &std::path::Path) -> (Arc<Chain>, ChainWriter) {
    let options = ChainOptions {
        clock: SystemClock::create_shared(),
        rules: Default::default(),
        data_directory: directory.join("data"),
        is_archive: false,
        snapshot_interval: 1,
        retained_block_count: 1,
        retained_bytes: 0,
        verification_pool: Arc::new(
            rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap(),
        ),
    };
    let genesis = Arc::new(write_genesis(directory));
    open_chain(genesis, options, Box::new(drop)).unwrap()
}

fn create_empty_block(chain: &Chain, interval_ms: u64) -> FinalBlock {
    let tip = &chain.head.read_state().tip;
    let header = Arc::new(Header {
        version: tip.version,
        height: tip.height.get_next(),
        parent_id: tip.block_id,
        timestamp_ms: tip.timestamp_ms + interval_ms,
        proposer: ValidatorId(0),
        beacon: BlsSignature([0; 48]),
        parent_certificate: None,
        parent_state_root: tip.state_root,
        parent_state_signature: None,
        parent_receipt_root: tip.receipt_root,
        batches: Vec::new(),
        lanes: Vec::new(),
    });
    let kind = VoteKind::Commit(header.compute_id());
    let vote = Vote { height: header.height, view: View(0), kind };
    let certificate = Certificate { vote, signers: Bitmap::default(), signature: header.beacon };
    let block = Block { header, batches: Vec::new(), lane_batches: Vec::new() };
    FinalBlock { block, certificate }
}

fn apply_empty_block(writer: &mut ChainWriter) {
    writer.apply_block(&create_empty_block(&writer.chain, 5000)).unwrap();
    writer.run_maintenance().unwrap();
}

#[test]
fn applies_blocks_while_the_snapshot_thread_is_stalled() {
    let directory = tempfile::tempdir().unwrap();
    let (chain, mut writer) = open_test_chain(directory.path());
    apply_empty_block(&mut writer);
    writer.wait_for_snapshot().unwrap();

    // The thread of the second snapshot cannot end, because it prunes the logs.
    let guard = chain.stored.store.pruning_lock.lock();
    (2..=9).for_each(|_| apply_empty_block(&mut writer));
    drop(guard);
    writer.wait_for_snapshot().unwrap();
    assert_eq!(chain.head.get_height(), Height(9));
    assert_eq!(chain.stored.list_snapshot_heights(), [Height(1), Height(2)]);
}

#[test]
fn prepared_block_is_invisible_and_counts_only_if_it_becomes_final() {
    let directory = tempfile::tempdir().unwrap();
    let (chain, mut writer) = open_test_chain(directory.path());
    for prepared_interval_ms in [5000, 6000] {
        let (parent, final_block) = (chain.head.read_state(), create_empty_block(&chain, 5000));
        writer.prepare_block(create_empty_block(&chain, prepared_interval_ms).block);
        assert!(writer.speculation.is_some());
        assert_eq!(chain.head.read_state().get_statement(), parent.get_statement());

        writer.apply_block(&final_block).unwrap();
        let mut expected = parent.replicated.clone();
        expected.execute_block(&final_block);
        assert_eq!(chain.head.read_state().get_statement(), expected.get_statement());
        assert_eq!(chain.head.read_state().tip.certificate, Some(final_block.certificate));
    }
}
