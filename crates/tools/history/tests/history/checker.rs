//! Each kind of violation, injected into an otherwise correct history.

use std::collections::BTreeSet;

use dervanta_client::SendOutcome;
use dervanta_crypto::Hash;
use dervanta_history::ViolationKind::{self, *};
use dervanta_history::fixture::{GENESIS_TIME_MS, TestChain, create_first_header, create_transfer};
use dervanta_history::{Checker, Observation, Sample, Source, TransactionRecord};
use dervanta_types::api::*;
use dervanta_types::*;

const BLOCK_TIME_MS: u64 = GENESIS_TIME_MS + 5000;
const UNTRUSTED_INDEX: usize = 3;
const APPLIED: Outcome = Outcome::Applied(Created::Nothing);

/// A history whose block 1 holds one transfer from account 1.
struct TestHistory {
    chain: TestChain,
    checker: Checker,
    header: Header,
    source: Source,
    now_ms: u64,
    min_height: Height,
}

impl TestHistory {
    fn new() -> Self {
        let chain = TestChain::new(3, 1, 1000);
        let checker = Checker::new(&chain.header, &chain.model, BTreeSet::from([UNTRUSTED_INDEX]));
        let header = create_first_header(&chain.header, create_beacon(&chain, 1).signature);
        let (source, now_ms, min_height) = (Source::Node(0), BLOCK_TIME_MS, Height(0));
        let mut history =
            Self { chain, checker, header: header.clone(), source, now_ms, min_height };
        history.replay_block(&header);
        history
    }

    fn replay_block(&mut self, header: &Header) {
        let bodies = [create_transfer(header.height.0)];
        let block = self.chain.execute_block(header.timestamp_ms, &bodies);
        self.checker.record_group_keys(header.height, self.chain.header.group_keys.clone());
        self.checker.check_replayed_block(&self.chain.model, header, &block, self.now_ms);
    }

    fn create_second_header(&self) -> Header {
        Header {
            height: Height(2),
            parent_id: self.header.compute_id(),
            timestamp_ms: BLOCK_TIME_MS + 5000,
            beacon: create_beacon(&self.chain, 2).signature,
            parent_state_root: Hash::ZERO,
            parent_state_signature: None,
            parent_receipt_root: self.chain.receipt_roots[0],
            ..self.header.clone()
        }
    }

    fn record_answer(&mut self, observation: Observation) {
        self.now_ms += 1;
        let Self { source, now_ms, min_height, .. } = *self;
        let sample = Sample { source, start_ms: now_ms, end_ms: now_ms, min_height, observation };
        self.checker.check_sample(&self.chain.model, sample);
    }

    fn record_status(&mut self, modify: impl FnOnce(&mut StatusResponse)) {
        let mut status = StatusResponse {
            chain_id: self.chain.header.compute_chain_id(),
            height: Height(1),
            block_id: self.header.compute_id(),
            timestamp_ms: BLOCK_TIME_MS,
            state_root: Hash::ZERO,
            synced: true,
            voting: true,
            validator_count: 4,
            active_group_count: 1,
            genesis_dealer_count: 1,
            oldest_height: Height(0),
            indexed: false,
            indexed_height: None,
            chain_participation: Default::default(),
            own_participation: None,
            access: Default::default(),
            shards: Default::default(),
            protocol: Default::default(),
            clock_ms: 0,
            executed_tip: StateStatement {
                height: Height(1),
                block_id: self.header.compute_id(),
                timestamp_ms: BLOCK_TIME_MS,
                state_root: Hash::ZERO,
            },
        };
        modify(&mut status);
        self.record_answer(Observation::Status(status.into()));
    }

    fn record_block(&mut self, modify: impl FnOnce(&mut BlockResponse)) {
        let mut block = BlockResponse {
            height: Height(1),
            block_id: self.header.compute_id(),
            parent_id: self.header.parent_id,
            timestamp_ms: BLOCK_TIME_MS,
            transaction_count: 1,
            fee_recipient: Some(AccountId(0)),
            header: Some(self.header.clone()),
        };
        modify(&mut block);
        self.record_answer(Observation::Block(Box::new(block)));
    }

    fn record_beacon(&mut self, height: u64) {
        self.record_answer(Observation::Beacon(create_beacon(&self.chain, height)));
    }

    fn record_balance(&mut self, height: u64, balance: u64) {
        let account = self.chain.ledger.get_account(AccountId(1)).unwrap();
        let account = Account { balance: Amount(balance), ..account };
        self.record_answer(Observation::Account(Height(height), AccountId(1), account));
    }

    fn record_state(&mut self, ledger: LedgerSummary) {
        self.record_summary(ledger, None);
    }

    fn record_summary(&mut self, ledger: LedgerSummary, extension: Option<SummaryExtension>) {
        let (block_id, state_root) = (self.header.compute_id(), Hash::ZERO);
        let statement =
            StateStatement { height: Height(1), block_id, timestamp_ms: BLOCK_TIME_MS, state_root };
        let summary =
            StateSummary { ledger, extension, ..self.chain.header.state.get_summary().unwrap() };
        self.record_answer(Observation::State(statement, Box::new(summary)));
    }

    fn record_outcome(&mut self, salt: u64, outcome: SendOutcome) {
        let id = create_transfer(salt).compute_id(&self.chain.header.compute_chain_id());
        let record = TransactionRecord {
            rejections: Default::default(),
            tags: Default::default(),
            id,
            scheduled_ms: 0,
            send_lag: Default::default(),
            close_time_ms: None,
            outcome,
            latency: None,
        };
        self.checker.check_transaction(&self.chain.model, &record);
    }
}

fn create_beacon(chain: &TestChain, height: u64) -> BeaconResponse {
    let chain_id = chain.header.compute_chain_id();
    let previous = (height > 1).then(|| create_beacon(chain, height - 1).signature);
    let message = compute_beacon_message(&chain_id, Height(height), previous.as_ref());
    let signature = chain.group_key.sign(&message.0);
    BeaconResponse {
        height: Height(height),
        signature,
        previous_signature: get_beacon_bytes(&chain_id, previous.as_ref()).to_vec(),
        randomness: compute_randomness(&chain_id, Some(&signature)),
        group_id: GroupId(0),
        group_public_key: chain.group_key.get_public_key(),
    }
}

#[track_caller]
fn assert_violations(expected: &[ViolationKind], record_events: impl FnOnce(&mut TestHistory)) {
    let mut history = TestHistory::new();
    record_events(&mut history);
    history.checker.check_end_of_history(&history.chain.model);
    let kinds: Vec<_> =
        history.checker.get_violations().iter().map(|violation| violation.kind).collect();
    assert_eq!(kinds, expected);
    assert_eq!(history.checker.get_violation_count(), expected.len() as u64);
}

#[test]
fn accepts_correct_history() {
    assert_violations(&[], |history| {
        history.record_balance(0, 1000);
        history.record_status(|_| {});
        history.record_block(|_| {});
        history.record_beacon(1);
        history.record_beacon(2);
        history.record_state(history.chain.ledger.get_summary());
        history.record_balance(1, 988);
        history.record_balance(2, 976);
        history.replay_block(&history.create_second_header());
        history.record_outcome(
            1,
            SendOutcome::Final { height: Height(1), outcome: APPLIED, fee: None, group: None },
        );
        history.record_outcome(2, SendOutcome::Unknown);
        history.record_outcome(9, SendOutcome::Expired);
        history.now_ms += 60_000;
        history.record_status(|status| status.synced = false);
    });
}

#[test]
fn ignores_untrusted_node() {
    assert_violations(&[], |history| {
        history.source = Source::Node(UNTRUSTED_INDEX);
        history.record_status(|status| status.height = Height(9));
        history.record_balance(1, 5);
        history.checker.report_violation(history.source, InvalidBlock, "invalid certificate");
    });
}

#[test]
fn checks_node_until_it_is_distrusted() {
    assert_violations(&[RecordMismatch], |history| {
        history.record_balance(1, 5);
        history.checker.distrust_nodes([0]);
        history.record_status(|status| status.block_id = BlockId([1; 32]));
    });
}

#[test]
fn flags_conflicting_blocks_and_states() {
    let other_id = BlockId([1; 32]);
    assert_violations(&[ConflictingBlock], |history| {
        history.record_status(|status| status.block_id = other_id)
    });
    assert_violations(&[ConflictingBlock], |history| {
        history.record_block(|block| block.parent_id = other_id)
    });
    assert_violations(&[ConflictingBlock], |history| {
        history.replay_block(&Header { parent_id: other_id, ..history.create_second_header() });
    });
    assert_violations(&[InvalidBlock], |history| {
        history.record_block(|block| block.header.as_mut().unwrap().proposer = ValidatorId(1));
    });
    assert_violations(&[ConflictingState], |history| {
        history.record_status(|_| {});
        history.source = Source::Node(1);
        history.record_status(|status| status.state_root = Hash([1; 32]));
    });
}

#[test]
fn flags_invalid_conflicting_and_early_beacons() {
    assert_violations(&[InvalidBeacon], |history| {
        history.record_beacon(1);
        let signature = history.chain.group_key.sign(b"another message");
        let beacon = BeaconResponse { signature, ..create_beacon(&history.chain, 1) };
        history.record_answer(Observation::Beacon(beacon));
    });
    assert_violations(&[ConflictingBeacon], |history| {
        history.record_beacon(2);
        history.replay_block(&Header {
            beacon: history.header.beacon,
            ..history.create_second_header()
        });
    });
    assert_violations(&[MissingBlock], |history| history.record_beacon(3));
    assert_violations(&[EarlyBeacon], |history| {
        history.record_beacon(3);
        history.replay_block(&history.create_second_header());
    });
}

#[test]
fn accepts_the_beacon_after_an_undone_future_timestamp_only_with_clock_steps() {
    let record_fall = |history: &mut TestHistory| {
        for delay_ms in [900_000, 10_000] {
            history.chain.execute_block(BLOCK_TIME_MS + delay_ms, &[]);
        }
        history.now_ms += 10_000;
        history.record_beacon(3);
    };
    assert_violations(&[EarlyBeacon], record_fall);
    assert_violations(&[], |history| {
        history.checker.allow_clock_steps();
        record_fall(history);
    });
}

#[test]
fn flags_stale_and_regressing_reads() {
    assert_violations(&[StaleAnswer, StaleAnswer], |history| {
        history.now_ms += 17_000;
        history.record_status(|_| {});
        history.record_balance(1, 988);
    });
    assert_violations(&[HeightRegression], |history| {
        history.min_height = Height(2);
        history.record_balance(1, 988);
    });
    assert_violations(&[HeightRegression], |history| {
        history.record_balance(1, 988);
        history.record_balance(0, 1000);
    });
    assert_violations(&[MissingBlock], |history| {
        history.record_status(|status| status.height = Height(2))
    });
}

#[test]
fn flags_wrong_outcomes() {
    let failed = Outcome::Failed(Failure::SoldOut);
    for (salt, height, outcome) in [(1, 2, APPLIED), (1, 1, failed), (9, 1, APPLIED)] {
        let outcome =
            SendOutcome::Final { height: Height(height), outcome, fee: None, group: None };
        assert_violations(&[ReceiptMismatch], |history| history.record_outcome(salt, outcome));
    }
    let error = ApiError::new(ErrorCode::Overloaded, String::new(), Height(1));
    for outcome in [SendOutcome::Expired, SendOutcome::Refused(error)] {
        assert_violations(&[UnexpectedInclusion], |history| history.record_outcome(1, outcome));
    }
    assert_violations(&[ReceiptMismatch], |history| {
        let parent_receipt_root = history.header.parent_receipt_root;
        history.replay_block(&Header { parent_receipt_root, ..history.create_second_header() });
    });
}

#[test]
fn flags_wrong_records() {
    // 976 is the balance that results from applying the transfer twice.
    assert_violations(&[RecordMismatch], |history| history.record_balance(1, 976));
    assert_violations(&[RecordMismatch], |history| {
        history.record_balance(2, 988);
        history.replay_block(&history.create_second_header());
    });
    assert_violations(&[RecordMismatch], |history| {
        let item =
            Item { price: Some(Amount(1)), ..history.chain.ledger.get_item(ItemId(0)).unwrap() };
        history.record_answer(Observation::Item(Height(1), ItemId(0), item));
    });
    assert_violations(&[RecordMismatch], |history| {
        history.record_state(history.chain.header.state.get_summary().unwrap().ledger)
    });
    assert_violations(&[RecordMismatch], |history| {
        let ledger = history.chain.ledger.get_summary();
        let extension = SummaryExtension::new(0, [(RootKind::HOLDINGS, ledger.accounts)]);
        history.record_summary(ledger, Some(extension));
    });
    assert_violations(&[CoinsNotConserved], |history| {
        history.chain = TestChain::new(3, 1, 1001);
        history.chain.execute_block(BLOCK_TIME_MS, &[]);
    });
}
