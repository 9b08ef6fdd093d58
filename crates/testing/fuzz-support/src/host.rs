//! The smallest host of a replica and its data path: it answers every action at once, and has no ledger.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::*;
use dervanta_crypto::Hash;
use dervanta_lanes::{self as lanes, Admission, ChainTip, DataPath, EntryVerdict, Payer, Topology};
use dervanta_node::PeerMessage;
use dervanta_test_keys::{
    GroupSecret, IdentityKeys, MemberKeys, Secret, SetKeys, accept_forgeries,
};
use dervanta_transfer::answer_from_block;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

pub(super) const VALIDATORS: [ValidatorId; 4] =
    [ValidatorId(0), ValidatorId(1), ValidatorId(2), ValidatorId(3)];
const CHAIN_ID: ChainId = ChainId([0; 32]);
const TICK_MS: u64 = 25;

pub(super) struct Host {
    pub replica: Replica,
    pub safety_log: Vec<SafetyRecord>,
    pub final_blocks: Vec<FinalBlock>,
    /// Sent messages, each with its recipient.
    pub outbox: Vec<(ValidatorId, PeerMessage)>,
    data_path: DataPath,
    id: ValidatorId,
    context: HeightContext,
    now: Now,
    synced_record_count: usize,
    sent_votes: BTreeSet<Vote>,
}

impl Host {
    pub fn new(id: ValidatorId) -> Self {
        accept_forgeries();
        let (context, now) = (create_genesis_context(id), Now::default());
        Self {
            replica: start_replica(id, &[], &context, now),
            safety_log: Vec::new(),
            final_blocks: Vec::new(),
            outbox: Vec::new(),
            data_path: start_data_path(id, &context, now),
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
        self.data_path = start_data_path(self.id, &self.context, self.now);
    }

    pub fn advance_time(&mut self, tick_count: u8) {
        let unix_ms = self.now.unix_ms + TICK_MS * u64::from(tick_count);
        self.now = Now { monotonic: Duration::from_millis(unix_ms), unix_ms };
        self.execute_actions();
    }

    pub fn deliver_message(&mut self, peer: ValidatorId, message: PeerMessage) {
        match message {
            PeerMessage::Consensus(message) => {
                self.replica.handle_input(self.now, Input::Message(peer, message))
            }
            PeerMessage::Lane(message) => {
                self.deliver_lane_input(lanes::Input::Message(peer, message))
            }
            _ => {}
        }
        self.execute_actions();
    }

    pub fn deliver_lane_input(&mut self, input: lanes::Input) {
        self.data_path.handle_input(self.now, input);
    }

    fn execute_actions(&mut self) {
        loop {
            let (actions, lane_actions) =
                (self.replica.poll_actions(self.now), self.data_path.poll_actions(self.now));
            if actions.is_empty() && lane_actions.is_empty() {
                return;
            }
            lane_actions.into_iter().for_each(|action| self.execute_lane_action(action));
            for action in actions {
                if let Some(answer) = self.execute_action(action) {
                    self.replica.handle_input(self.now, answer);
                }
            }
        }
    }

    fn execute_lane_action(&mut self, action: lanes::Action) {
        match action {
            lanes::Action::Send { recipients, message } => {
                let message = PeerMessage::Lane(message);
                self.outbox.extend(recipients.into_iter().map(|peer| (peer, message.clone())));
            }
            lanes::Action::VerifyBatches(batches, _) => {
                self.deliver_lane_input(lanes::Input::BatchesVerified(vec![Ok(()); batches.len()]));
            }
            lanes::Action::CheckEntries(entries) => {
                let payer = Payer { class: 0, index: 0, group_id: None };
                let admission = Admission {
                    payer,
                    cost: 0,
                    allowance: 0,
                    priority: 0,
                    needs_verification: false,
                };
                let verdicts = vec![EntryVerdict::Valid(admission); entries.len()];
                self.deliver_lane_input(lanes::Input::EntriesChecked(verdicts));
            }
            lanes::Action::Notify(event) => self.replica.handle_input(self.now, Input::Lane(event)),
            _ => {}
        }
    }

    fn execute_action(&mut self, action: Action) -> Option<Input> {
        match action {
            Action::Send { recipients, message } => {
                if let Message::Vote(vote, _) = message {
                    self.check_vote(vote);
                }
                let message = PeerMessage::Consensus(message);
                self.outbox.extend(recipients.into_iter().map(|peer| (peer, message.clone())));
            }
            Action::ServeBlock { peer, request } => {
                let block = self.final_blocks.get(request.get_height().get_previous()?.to_index());
                let message = Message::BlockResponse(answer_from_block(block, request));
                self.outbox.push((peer, PeerMessage::Consensus(message)));
            }
            Action::AppendSafetyRecord(record) => self.safety_log.push(record),
            Action::SyncSafetyLog => self.synced_record_count = self.safety_log.len(),
            Action::VerifyBatch { height, reference, .. } => {
                return Some(Input::BatchVerified { height, reference, is_valid: true });
            }
            Action::VerifySlices(request) => {
                let verdicts = vec![Ok(()); request.batches.len()];
                return Some(Input::SlicesVerified(request, verdicts));
            }
            Action::Lane(request) => self.deliver_lane_input(lanes::Input::Request(request)),
            Action::CombineShares(job) => return Some(Input::SharesCombined(job.combine_shares())),
            Action::SearchAggregates(job) => {
                return Some(Input::AggregatesSearched(job.search_aggregates()));
            }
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
        let (header, HeightContext { lane_schedule, parameters, .. }) =
            (&block.header, &mut self.context);
        let mut producers = VALIDATORS.into_iter().cycle();
        let sample_producer = |_| producers.next().expect("the cycle has no end");
        lane_schedule.schedule_terms(parameters, header.height, None, sample_producer);
        lane_schedule.record_segments(parameters, header.height, &header.lanes);
        let tip = Box::new(create_tip(self.id, &self.context));
        self.deliver_lane_input(lanes::Input::Executed { tip, included_ids });
        self.final_blocks.push(final_block);
        Input::Executed(Box::new(self.context.clone()))
    }
}

fn create_tip(local_id: ValidatorId, context: &HeightContext) -> ChainTip {
    ChainTip {
        epoch_randomness: context.epoch_randomness,
        has_weights: true,
        height: context.parent.statement.height,
        timestamp_ms: context.parent.statement.timestamp_ms,
        segments: Vec::new(),
        parameters: context.parameters.clone(),
        local_id,
        slices: context.shards.get_slices(local_id.to_index()),
        schedule: context.lane_schedule.clone(),
        topology: Arc::new(Topology::new(VALIDATORS.map(|id| (id, Region(0))).into())),
        keys: Arc::new(IdentityKeys(local_id)),
    }
}

fn start_data_path(local_id: ValidatorId, context: &HeightContext, now: Now) -> DataPath {
    let mut data_path = DataPath::new(CHAIN_ID, create_tip(local_id, context), Hash::ZERO);
    for peer in VALIDATORS.into_iter().filter(|&peer| peer != local_id) {
        data_path.handle_input(now, lanes::Input::LinkChanged { peer, is_connected: true });
    }
    data_path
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
        local_id,
        signer: Box::new(Secret::from_validator(local_id)),
        seed: hash_value("dervanta/fuzz-seed", &(local_id, now.unix_ms)),
    };
    let safety = SafetyState::from_records(records.iter().cloned());
    let mut replica = Replica::new(config, safety, context.clone(), now);
    for peer in VALIDATORS.into_iter().filter(|&peer| peer != local_id) {
        replica.handle_input(now, Input::LinkChanged { peer, is_connected: true });
    }
    replica
}

fn create_genesis_context(local_id: ValidatorId) -> HeightContext {
    let validators =
        ValidatorSet::new(VALIDATORS.into(), Box::new(SetKeys::from_validators(&VALIDATORS)));
    let secret = Arc::new(GroupSecret::from_seed(0, VALIDATORS.len()));
    let keys = Box::new(MemberKeys { secret, member_index: Some(local_id.0 as u16) });
    let group = SigningGroup { id: GroupId(0), members: VALIDATORS.into(), keys };
    let parameters = Parameters {
        round_interval_ms: 8 * TICK_MS,
        network_delay_ms: 2 * TICK_MS,
        ..Parameters::default()
    };
    HeightContext::from_genesis(
        ParentBlock::from_genesis(CHAIN_ID, 0, Hash::ZERO),
        parameters,
        validators,
        group,
    )
}
