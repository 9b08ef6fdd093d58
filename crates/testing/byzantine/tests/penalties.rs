//! Slashing and ejection on real processes. No test sends a transaction of its own.

use std::time::Duration;

use dervanta_chain::genesis::Genesis;
use dervanta_client::NodeClient;
use dervanta_devnet::testing::create_test_options;
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::api::ReadOptions;
use dervanta_types::*;
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

/// One more than the smallest validator set, so that one validator can leave.
const NODE_COUNT: u16 = 5;
const FAULTY_VALIDATOR: ValidatorId = ValidatorId(3);
const BOND: Amount = Amount(1_000_000);
const EJECTION_PENALTY: Amount = Amount(50);
const EPOCH_LENGTH: u64 = 4;
const EJECTION_TIMEOUT: u64 = 16;
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_WAIT_BLOCK_COUNT: u64 = 300;

struct TestNetwork {
    devnet: Devnet,
    /// An archive node that stays correct.
    node: NodeClient,
    /// The last block that [`Self::read_next_block`] returned.
    height: Height,
    _directory: TempDir,
}

impl TestNetwork {
    /// Starts correct validators, and then gives one of them `behaviours`.
    async fn start(behaviours: &str, flags: ChainFlags) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let flags = ChainFlags {
            nodes: Some(NODE_COUNT.into()),
            group_count: Some(2),
            epoch_length: Some(EPOCH_LENGTH),
            ejection_timeout: Some(EJECTION_TIMEOUT),
            dkg_phase_length: flags.dkg_phase_length.or(Some(30)),
            bond: Some(BOND),
            ..flags
        };
        let executable = env!("CARGO_BIN_EXE_dervanta-byzantine");
        let options = create_test_options(directory.path(), executable, flags);
        let devnet = Devnet::start(&options).await.unwrap();
        let node = NodeClient::new(&devnet.get_manifest().nodes[0].api_url);
        let height = node.get_status().await.unwrap().height;
        let network = Self { devnet, node, height, _directory: directory };
        network.set_behaviours(behaviours);
        network
    }

    fn set_behaviours(&self, behaviours: &str) {
        self.devnet.set_behaviours(FAULTY_VALIDATOR.to_index(), behaviours).unwrap();
    }

    async fn read_next_block(&mut self) -> FinalBlock {
        self.height = self.height.get_next();
        assert!(self.height.0 <= MAX_WAIT_BLOCK_COUNT, "the test has not ended at {}", self.height);
        let polling = async {
            while self.node.get_status().await.unwrap().height < self.height {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(BLOCK_TIMEOUT, polling).await.expect("the chain advances");
        self.node.get_block_body(self.height).await.unwrap()
    }

    async fn read_status(&self, validator: ValidatorId) -> ValidatorStatus {
        let options = ReadOptions { allow_stale: true, ..ReadOptions::default() };
        self.node.get_view::<ValidatorView>(validator.0, options).await.unwrap().entry.status
    }

    /// Waits until a set without `validator` has made a block, and checks that all others are
    /// active with their whole bond. Returns the status of `validator`.
    async fn wait_for_removal(&mut self, validator: ValidatorId) -> ValidatorStatus {
        while self.read_status(validator).await.exit_height.is_none_or(|exit| exit > self.height) {
            self.read_next_block().await;
        }
        assert_eq!(self.node.get_status().await.unwrap().validator_count, 4);
        for other in (0..NODE_COUNT.into()).map(ValidatorId).filter(|&id| id != validator) {
            let status = self.read_status(other).await;
            assert_eq!((status.stage, status.bond), (ValidatorStage::Active, BOND), "{other}");
        }
        self.read_status(validator).await
    }
}

fn list_bodies(block: &FinalBlock) -> impl Iterator<Item = ValidatorTransactionBody> {
    block.block.iter_validator_transactions().map(|transaction| transaction.body)
}

#[tokio::test]
async fn slashes_equivocating_validator_from_evidence_of_correct_nodes() {
    let mut network = TestNetwork::start("equivocate", ChainFlags::default()).await;
    let has_evidence = |body: ValidatorTransactionBody| {
        let ValidatorOperation::SubmitEvidence(evidence) = &body.operation else { return false };
        evidence.offender == FAULTY_VALIDATOR && body.validator != FAULTY_VALIDATOR
    };
    while !list_bodies(&network.read_next_block().await).any(has_evidence) {}

    let status = network.wait_for_removal(FAULTY_VALIDATOR).await;
    assert_eq!((status.stage, status.bond), (ValidatorStage::Slashed, Amount(0)));
}

/// The behaviours keep the validator's vote out of its own certificates and headers too.
///
/// The live validator comes first, because the daily limit allows only one ejection.
#[tokio::test]
async fn keeps_live_validator_outside_certificates_and_ejects_stopped_one() {
    let mut network =
        TestNetwork::start("withhold,drop-relay,unfinished-proposal", ChainFlags::default()).await;
    let genesis = Genesis::open(&network.devnet.get_manifest().genesis_directory).unwrap();
    let validator_set = genesis.load_membership().unwrap().get_validator_set(Height(1)).clone();
    let position = validator_set.iter().position(|&id| id == FAULTY_VALIDATOR).unwrap();
    let (mut absent_count, mut heartbeat_count) = (0, 0);
    while absent_count <= EJECTION_TIMEOUT + EPOCH_LENGTH {
        let block = network.read_next_block().await;
        let certificate = block.block.header.parent_certificate.as_ref();
        if certificate.is_none_or(|parent| parent.signers.contains(position)) {
            (absent_count, heartbeat_count) = (0, 0);
            continue;
        }
        absent_count += 1;
        heartbeat_count += (list_bodies(&block).filter(|body| body.validator == FAULTY_VALIDATOR))
            .filter(|body| matches!(body.operation, ValidatorOperation::Heartbeat { .. }))
            .count();
    }
    assert!(heartbeat_count > 0);
    assert_eq!(network.read_status(FAULTY_VALIDATOR).await.stage, ValidatorStage::Active);

    network.set_behaviours("");
    let stopped_validator = ValidatorId(4);
    network.devnet.kill_node(stopped_validator.to_index());
    let status = network.wait_for_removal(stopped_validator).await;
    let expected_bond = Amount(BOND.0 - EJECTION_PENALTY.0);
    assert_eq!((status.stage, status.bond), (ValidatorStage::Ejected, expected_bond));
}

/// The faulty validator deals a bad share to itself, so its complaint is true.
#[tokio::test]
async fn activates_group_under_floods_and_slashes_dealer_on_a_later_complaint() {
    let flags = ChainFlags {
        group_lifetime: Some(40),
        dkg_phase_length: Some(8),
        activation_delay: Some(4),
        ..ChainFlags::default()
    };
    let behaviours = "dkg-late-complaint,dkg-padded-report,dkg-complaint-flood,free-entry-flood";
    let mut network = TestNetwork::start(behaviours, flags).await;
    let status = network.wait_for_removal(FAULTY_VALIDATOR).await;
    assert_eq!((status.stage, status.bond), (ValidatorStage::Slashed, Amount(0)));
    // Its last group retires once the correct validators have created replacements.
    while network.read_status(FAULTY_VALIDATOR).await.group_count > 0 {
        network.read_next_block().await;
    }
}
