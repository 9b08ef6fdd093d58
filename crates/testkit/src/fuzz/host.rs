//! The smallest host of a live replica: it answers every action at once, and has no ledger.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use super::forgeable_keys::ForgeableKeys;

pub(super) const VALIDATORS: [ValidatorId; 4] =
    [ValidatorId(0), ValidatorId(1), ValidatorId(2), ValidatorId(3)];
const CHAIN_ID: ChainId = ChainId([0; 32]);
const TICK_MS: u64 = 25;

pub(super) struct Host {
    pub replica: Replica,
    pub safety_log: Vec<SafetyRecord>,
    pub final_blocks: Vec<FinalBlock>,
    /// Sent messages, each with its recipient.
    pub outbox: Vec<(ValidatorId, Message)>,
    id: ValidatorId,
    context: HeightContext,
    now: Now,
    synced_record_count: usize,
    sent_votes: BTreeSet<Vote>,
}

impl Host {
    pub fn new(id: ValidatorId) -> Self {
        let (context, now) = (create_genesis_context(), Now::default());
        Self {
            replica: start_replica(id, &[], &context, now),
            safety_log: Vec::new(),
            final_blocks: Vec::new(),
            outbox: Vec::new(),
            id,
            context,
            now,
            synced_record_count: 0,
            sent_votes: BTreeSet::new(),
        }
    }

    /// Restarts the replica from the synced part of its safety log.
    pub fn restart_replica(&mut self) {
        self.safety_log.truncate(self.synced_record_count);
        self.replica = start_replica(self.id, &self.safety_log, &self.context, self.now);
    }

    pub fn advance_time(&mut self, tick_count: u8) {
        let unix_ms = self.now.unix_ms + TICK_MS * u64::from(tick_count);
        self.now = Now { monotonic: Duration::from_millis(unix_ms), unix_ms };
        self.execute_actions();
    }

    pub fn deliver_input(&mut self, input: Input) {
        self.replica.handle_input(self.now, input);
        self.execute_actions();
    }

    fn execute_actions(&mut self) {
        let actions = self.replica.poll_actions(self.now);
        let answers: Vec<_> =
            actions.into_iter().filter_map(|action| self.execute_action(action)).collect();
        answers.into_iter().for_each(|answer| self.deliver_input(answer));
    }

    fn execute_action(&mut self, action: Action) -> Option<Input> {
        match action {
            Action::Send { recipients, message } => {
                if let Message::Vote(vote, _) = message {
                    self.check_vote(vote);
                }
                self.outbox.extend(recipients.into_iter().map(|peer| (peer, message.clone())));
            }
            Action::SendFinalBlock { recipient, height } => {
                let block = self.final_blocks.get(height.get_previous()?.to_index())?;
                self.outbox.push((recipient, Message::FinalBlock(block.clone())));
            }
            Action::AppendSafetyRecord(record) => self.safety_log.push(record),
            Action::SyncSafetyLog => self.synced_record_count = self.safety_log.len(),
            Action::VerifyBatch { height, reference, batch } => {
                let ids = batch.entries.iter().map(|entry| entry.compute_id(&CHAIN_ID)).collect();
                return Some(Input::BatchVerified { height, reference, ids: Some(ids) });
            }
            Action::FilterCandidates { origin, entries } => {
                let candidates = Candidates { entries: attach_ids(entries), has_forgery: false };
                return Some(Input::CandidatesFiltered(origin, candidates));
            }
            Action::CombineShares(job) => return Some(Input::SharesCombined(job.combine_shares())),
            Action::Execute(block) => return Some(self.execute_block(block)),
            _ => {}
        }
        None
    }

    /// No input, even with forged signatures, may make the replica sign conflicting votes.
    fn check_vote(&mut self, vote: Vote) {
        assert!(self.safety_log[..self.synced_record_count].contains(&SafetyRecord::Vote(vote)));
        let is_prepare = |vote: &Vote| matches!(vote.kind, VoteKind::Prepare(_));
        let get_slot = |vote: &Vote| (vote.height, vote.view, is_prepare(vote));
        let earlier_vote = self.sent_votes.iter().find(|sent| get_slot(sent) == get_slot(&vote));
        assert_eq!(earlier_vote.unwrap_or(&vote), &vote, "the replica sent conflicting votes");
        self.sent_votes.insert(vote);
    }

    fn execute_block(&mut self, final_block: FinalBlock) -> Input {
        let (block, parent) = (&final_block.block, &mut self.context.parent);
        assert_eq!(block.header.height, parent.statement.height.get_next());
        parent.statement.height = block.header.height;
        parent.statement.block_id = block.header.compute_id();
        parent.statement.timestamp_ms = block.header.timestamp_ms;
        parent.beacon = Some(block.header.beacon);
        parent.certificate = Some(final_block.certificate.clone());
        let included_ids = block.iter_entries().map(|entry| entry.compute_id(&CHAIN_ID)).collect();
        self.final_blocks.push(final_block);
        Input::Executed { context: Box::new(self.context.clone()), included_ids }
    }
}

pub(super) fn attach_ids(entries: Vec<Entry>) -> Vec<(TransactionId, Entry)> {
    entries.into_iter().map(|entry| (entry.compute_id(&CHAIN_ID), entry)).collect()
}

fn start_replica(
    local_id: ValidatorId,
    records: &[SafetyRecord],
    context: &HeightContext,
    now: Now,
) -> Replica {
    let config = ReplicaConfig {
        chain_id: CHAIN_ID,
        parameters: Parameters {
            round_interval_ms: 8 * TICK_MS,
            network_delay_ms: 2 * TICK_MS,
            ..Parameters::default()
        },
        local_id,
        signer: Box::new(ForgeableKeys),
        seed: hash_value("dervanta/fuzz-seed", &(local_id, now.unix_ms)),
    };
    let safety = SafetyState::from_records(records.iter().cloned());
    let mut replica = Replica::new(config, safety, context.clone(), now);
    for peer in VALIDATORS.into_iter().filter(|&peer| peer != local_id) {
        replica.handle_input(now, Input::LinkChanged { peer, is_connected: true });
    }
    replica
}

fn create_genesis_context() -> HeightContext {
    let validators = ValidatorSet::new(VALIDATORS.into(), Box::new(ForgeableKeys));
    let group = Group { id: GroupId(0), members: VALIDATORS.into(), keys: Box::new(ForgeableKeys) };
    HeightContext::from_genesis(
        ParentBlock::from_genesis(CHAIN_ID, 0, Hash::ZERO),
        validators,
        group,
    )
}
