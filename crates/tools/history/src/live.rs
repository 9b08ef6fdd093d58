//! The replay and the checker of a running chain.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_membership::{Membership, MembershipContext, sum_penalties};
use dervanta_state::State;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use futures::FutureExt;
use futures::future::try_join;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::{BlockStatistics, Checker, Observation, Sample, Source, ViolationKind};
use crate::replay::{BlockInput, BlockSource, BlockVerifier, Model, RecordList, ReplayedBlock};

/// State that the replay, the monitor and the load share. The order of locks is membership, model,
/// checker.
pub struct History {
    model: RwLock<Model>,
    checker: Mutex<Checker>,
    chain_id: ChainId,
    /// The production state machine, which only the replay locks.
    membership: Mutex<Membership>,
    blocks: Mutex<Vec<BlockStatistics>>,
    certificate_signers: Mutex<BTreeSet<ValidatorId>>,
    replayed_height: watch::Sender<Height>,
}

impl History {
    /// Loads the allocation and the validators of `genesis`. Raw answers of `untrusted_nodes` are
    /// allowed to be false.
    pub fn load_genesis(
        genesis: &Genesis,
        untrusted_nodes: BTreeSet<usize>,
    ) -> Result<(Arc<Self>, BlockVerifier)> {
        ensure!(
            genesis.header.version > 1,
            "the checker cannot replay a chain that started with protocol version 1"
        );
        let State { ledger, membership, .. } =
            genesis.load_state().context("cannot load the genesis state")?;
        let summary = ledger.get_summary();
        ensure!(
            summary.draw_count == 0 && Collection::get_record_count(&summary) == 0,
            "the checker cannot replay a relaunched chain whose genesis has draws or collections"
        );
        let market_kinds = RootKind::ASSETS..=RootKind::ACCOUNT_GRANTS;
        ensure!(
            !ledger.list_roots().iter().any(|root| market_kinds.contains(&root.kind)),
            "the checker cannot replay a relaunched chain whose genesis has records of the market"
        );
        let (account_ledger, item_ledger) = (ledger.clone(), ledger.clone());
        let accounts = RecordList::new(summary.account_count as usize, move |index| {
            account_ledger
                .get_account(AccountId(index as u32))
                .expect("index is below account_count")
        });
        let items = RecordList::new(summary.item_count as usize, move |index| {
            item_ledger.get_item(ItemId(index as u64)).expect("index is below item_count")
        });
        let model = Model::new(&genesis.header, accounts, items);

        let verifier = BlockVerifier::from_membership(genesis.chain_id, &membership)?;
        let history = Self {
            checker: Mutex::new(Checker::new(&genesis.header, &model, untrusted_nodes)),
            model: RwLock::new(model),
            chain_id: genesis.chain_id,
            membership: Mutex::new(membership),
            blocks: Mutex::default(),
            certificate_signers: Mutex::default(),
            replayed_height: watch::Sender::default(),
        };
        Ok((Arc::new(history), verifier))
    }

    /// Returns the replayed state.
    pub fn read_model(&self) -> RwLockReadGuard<'_, Model> {
        self.model.read()
    }

    /// Returns the checker.
    pub fn lock_checker(&self) -> MutexGuard<'_, Checker> {
        self.checker.lock()
    }

    /// Returns the height of the last replayed block.
    pub fn get_replayed_height(&self) -> Height {
        *self.replayed_height.borrow()
    }

    /// Returns the figures of the replayed blocks above `height`.
    pub fn get_blocks_after(&self, height: Height) -> Vec<BlockStatistics> {
        self.blocks.lock().iter().skip(height.to_index()).copied().collect()
    }

    /// Returns whether `validator` signed the commit certificate of a replayed block.
    pub fn has_signed_certificate(&self, validator: ValidatorId) -> bool {
        self.certificate_signers.lock().contains(&validator)
    }

    /// Replays final blocks until it is dropped. Calls `on_block` with the state after each.
    pub async fn follow_blocks(
        self: Arc<Self>,
        mut source: BlockSource,
        on_block: impl Fn(&Model, &ReplayedBlock<'_>) + Send + Sync + 'static,
    ) {
        let on_block = Arc::new(on_block);
        let (mut height, mut replay) = (self.get_replayed_height().get_next(), JoinSet::new());
        loop {
            // The download overlaps the parent's replay, and counts only if that keeps the verifier.
            let (sender, mut invalid_blocks) = mpsc::unbounded_channel();
            let fetch =
                source.fetch_block(height, move |index, error| _ = sender.send((index, error)));
            let confirm_verifier = async {
                match replay.join_next().await {
                    None | Some(Ok(None)) => {}
                    Some(result) => return Err(result),
                }
                while let Some((index, error)) = invalid_blocks.recv().await {
                    let (kind, detail) =
                        (ViolationKind::InvalidBlock, format!("block {height}: {error}"));
                    self.lock_checker().report_violation(Source::Node(index), kind, detail);
                }
                Ok(())
            };
            match try_join(fetch.map(Ok), confirm_verifier).await {
                Ok(((final_block, input), ())) => {
                    let (history, on_block) = (self.clone(), on_block.clone());
                    replay.spawn_blocking(move || {
                        history.replay_block(&final_block, &input, &*on_block)
                    });
                    height = height.get_next();
                }
                Err(Ok(verifier)) => {
                    verifier.into_iter().for_each(|next| source.set_verifier(next))
                }
                Err(Err(_panic)) => return,
            }
        }
    }

    /// Waits until the replay has `height`. Fails if `stall_timeout` passes without a new block.
    pub async fn wait_for_height(&self, height: Height, stall_timeout: Duration) -> Result<()> {
        let mut receiver = self.replayed_height.subscribe();
        loop {
            let replayed_height = *receiver.borrow_and_update();
            if replayed_height >= height {
                return Ok(());
            }
            tokio::time::timeout(stall_timeout, receiver.changed()).await.with_context(
                || {
                    let next_height = replayed_height.get_next();
                    format!("no node returned final block {next_height} within {stall_timeout:?}")
                },
            )??;
        }
    }

    /// Checks an answer that has just arrived, to a request made at `start_ms`.
    pub fn record_answer(
        &self,
        source: Source,
        start_ms: u64,
        min_height: Height,
        observation: Observation,
    ) {
        let end_ms = get_unix_time_ms();
        self.check_sample(Sample { source, start_ms, end_ms, min_height, observation });
    }

    pub(super) fn check_sample(&self, sample: Sample) {
        let model = self.read_model();
        self.lock_checker().check_sample(&model, sample);
    }

    /// Returns the verifier of the next block, if its validator set differs.
    fn replay_block(
        &self,
        final_block: &FinalBlock,
        input: &BlockInput,
        on_block: &impl Fn(&Model, &ReplayedBlock<'_>),
    ) -> Option<BlockVerifier> {
        let (header, now_ms) = (&final_block.block.header, get_unix_time_ms());
        let transactions =
            Vec::from_iter(final_block.block.iter_identified_transactions(&self.chain_id));
        let bodies =
            transactions.iter().map(|transaction| (transaction.check_height, &transaction.body));
        let confirmed_time_ms =
            self.read_model().compute_next_confirmed_time_ms(header.version, header.timestamp_ms);
        let mut membership = self.membership.lock();
        activate_version(&mut membership, header);
        // The parent's group signs the beacon.
        let signer = membership.get_tip_group().cloned();
        let previous_keys = membership.get_group_keys();
        let mut execution = membership.begin_block(&MembershipContext::from_block(
            self.chain_id,
            &final_block.block,
            confirmed_time_ms,
        ));
        // The load waits while the model is written, so the work of key setup is outside the lock.
        let mut model = self.model.write();
        let block = model.apply_block(input, bodies, &mut execution);
        on_block(&model, &block);
        drop(model);
        let events = execution
            .finish_block(Vec::from_iter(final_block.block.iter_validator_transactions()).iter());
        let mut model = self.model.write();
        model.forfeit_bonds(sum_penalties(&events));
        model.set_attested_time(membership.get_attested_time_ms());
        drop(model);

        let group_keys = membership.get_group_keys();
        let first_seen_ms = {
            let (model, mut checker) = (self.read_model(), self.lock_checker());
            checker.record_group_keys(header.height, group_keys.clone());
            checker.check_replayed_block(&model, header, &block, now_ms);
            checker.get_first_seen_ms()[&header.height]
        };
        let validator_set = membership.get_validator_set(header.height);
        let next_set = membership.get_validator_set(header.height.get_next());
        let is_set_changed = validator_set != next_set;
        let added_validator_count = if is_set_changed {
            let members: BTreeSet<_> = validator_set.iter().collect();
            next_set.iter().filter(|id| !members.contains(id)).count()
        } else {
            0
        };
        let activated_keys = group_keys.iter().filter(|key| !previous_keys.contains(key));
        let statistics = BlockStatistics {
            height: header.height,
            block_id: header.compute_id(),
            beacon: header.beacon,
            state_root: None,
            timestamp_ms: header.timestamp_ms,
            first_seen_ms,
            size_bytes: header.sum_body_bytes(),
            view: final_block.certificate.vote.view,
            key_setup_bytes: (final_block.block.iter_validator_transactions())
                .filter(|transaction| transaction.body.operation.is_key_setup())
                .map(|transaction| encoding::get_encoded_size(&transaction) as u64)
                .sum(),
            signer: signer.as_ref().map(|group| group.id),
            is_signer_on_chain: signer.is_some_and(|group| group.polynomial_hash.is_none()),
            validator_count: next_set.len() as u32,
            added_validator_count: added_validator_count as u32,
            removed_validator_count: (validator_set.len() + added_validator_count - next_set.len())
                as u32,
            active_group_count: group_keys.len() as u32,
            activated_group_count: activated_keys.count() as u32,
        };
        let mut blocks = self.blocks.lock();
        if let Some(parent) = blocks.last_mut() {
            parent.state_root = Some(header.parent_state_root);
        }
        blocks.push(statistics);
        drop(blocks);
        let positions = final_block.certificate.signers.iter_positions();
        self.certificate_signers.lock().extend(positions.map(|position| validator_set[position]));
        self.replayed_height.send_replace(header.height);
        is_set_changed.then(|| {
            BlockVerifier::from_membership(self.chain_id, &membership)
                .expect("keys are validated before they enter the state")
        })
    }
}

/// Applies an upgrade of the wire version, which starts with a header and needs no signals.
fn activate_version(membership: &mut Membership, header: &Header) {
    if membership.get_upgrade().get_version(header.height) < header.version {
        membership.schedule_version(header.version);
        membership.start_version(membership.get_parameters().clone());
    }
}
