//! The state of the model, and the order of the steps in a block.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use dervanta_crypto::merkle::MerkleTree;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::*;

use super::market_records::MarketRecords;
use super::record_list::RecordList;
use super::sizes::{
    LISTING_BYTES, count_prizes, measure_draw, measure_item, measure_purchase, measure_reservation,
};
use super::table::{Table, UndoLog};
use super::time::Timeline;
use super::winners::compute_winners;

/// What execution needs from a block besides its transactions.
#[derive(Debug, Clone)]
pub struct BlockInput {
    /// Protocol version of the block.
    pub version: u32,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Randomness of the block's height.
    pub randomness: Hash,
    /// Owner of the proposer.
    pub fee_recipient: AccountId,
    /// The header's lane segments.
    pub segments: Vec<LaneSegment>,
    /// The headers of their batches.
    pub batch_headers: Vec<LaneBatchHeader>,
}

/// The result of replaying one block.
pub struct ReplayedBlock<'a> {
    /// Each transaction that was not a no-op, with its receipt, in execution order.
    pub executions: Vec<(&'a TransactionBody, Receipt)>,
}

/// A plain model of the ledger that retains every receipt.
pub struct Model {
    /// The account table.
    pub accounts: Table<Account>,
    /// The item table.
    pub items: Table<Item>,
    /// The collection table.
    pub collections: Table<Collection>,
    /// The draw table.
    pub draws: Table<Draw>,
    /// The records of the market.
    pub market: MarketRecords,
    /// The coins that are bonded or forfeited.
    pub bonds: BondTotals,
    /// The ticket list of each draw that is open or closed.
    pub(super) ticket_lists: BTreeMap<DrawId, Vec<Purchase>>,
    /// The finished draws that are still in the state, by the height at which they finished.
    finished_draws: BTreeSet<(Height, DrawId)>,
    finished_draw_bytes: u64,
    /// The histories that protocol version 3 keeps of the accounts' keys.
    pub(super) key_histories: HashMap<AccountId, KeyHistory>,
    /// The next number of each channel that has applied a transaction.
    pub(super) channels: HashMap<(AccountId, ChannelId), u64>,
    /// Randomness of the current block.
    pub(super) randomness: Hash,
    /// The items and accounts whose order the current transaction has already checked.
    pub(super) ordered_records: Vec<RecordId>,
    /// From version 3, the number with which an item last left an account in the current transaction.
    pub(super) previous_sequences: BTreeMap<(ItemId, AccountId), u64>,
    /// Protocol version of the current block. Before the first, it is 4 for any version from 4.
    pub(crate) version: u32,
    pub(super) totals: BlockTotals,
    pub(super) burned: u64,
    /// The fees that the validators' pool has received, less the income that owners have withdrawn.
    pub(super) pooled: u64,
    /// Size of the live state.
    pub state_bytes: u64,
    /// The part of `state_bytes` that the current operation has added and has yet to pay for.
    pub(super) metered_bytes: u64,
    pub(super) congestion: u64,
    /// The prices of the next block.
    pub prices: Prices,
    receipts: HashMap<TransactionId, (Height, Outcome)>,
    /// Number of included, unexpired transactions with each expiry.
    pub(super) counts_by_expiry: HashMap<Height, u64>,
    pub(super) timeline: Timeline,
    pub(super) chain_id: ChainId,
    pub(super) parameters: Parameters,
}

#[derive(Clone, Default)]
pub(super) struct KeyHistory {
    /// Before protocol version 4, the recovery height.
    pub recovery_version: u64,
    /// Every replaced key, with the height of its replacement and the key that authorized it.
    pub replaced_keys: Vec<(Ed25519PublicKey, u64, KeyAuthority)>,
}

/// What the current block has used of its limits, and its proposer's reward.
#[derive(Default)]
pub(super) struct BlockTotals {
    pub sold_out_cost: u64,
    pub cancellation_cost: u64,
    pub created_bytes: u64,
    pub group_operation_count: u64,
    pub prize_count: u64,
    pub paid_bytes: u64,
    pub reward: u64,
}

impl Model {
    /// Returns the state at height 0 of the chain of `header`, with the given allocation.
    pub fn new(
        header: &GenesisHeader,
        accounts: impl Into<RecordList<Account>>,
        items: impl Into<RecordList<Item>>,
    ) -> Self {
        let (accounts, items) = (accounts.into(), items.into());
        let item_bytes = items.sum_values(|item| measure_item(&item.name)) as u64;
        let summary = header.state.get_summary().expect("genesis has version 2");
        let mut model = Self {
            state_bytes: ACCOUNT_STATE_BYTES * accounts.len() as u64 + item_bytes,
            accounts: Table::new(accounts),
            items: Table::new(items),
            collections: Table::default(),
            draws: Table::default(),
            market: MarketRecords::default(),
            metered_bytes: 0,
            bonds: summary.ledger.bonds,
            ticket_lists: BTreeMap::new(),
            finished_draws: BTreeSet::new(),
            finished_draw_bytes: 0,
            key_histories: HashMap::new(),
            channels: HashMap::new(),
            randomness: Hash::ZERO,
            ordered_records: Vec::new(),
            previous_sequences: BTreeMap::new(),
            version: if summary.extension.is_some() { 4 } else { header.version },
            totals: BlockTotals::default(),
            burned: 0,
            pooled: 0,
            congestion: 0,
            prices: Prices::default(),
            counts_by_expiry: HashMap::new(),
            receipts: HashMap::new(),
            timeline: Timeline::new(header.timestamp_ms, !header.previous_chains.is_empty()),
            chain_id: header.compute_chain_id(),
            parameters: header.parameters.clone(),
        };
        model.update_prices();
        model
    }

    /// Returns the finished draws that are still in the state, oldest first.
    pub fn iter_finished_draws(&self) -> impl Iterator<Item = (DrawId, &Draw)> {
        (self.finished_draws.iter())
            .filter_map(|&(_, id)| Some((id, self.draws.get_record(id.0 as usize)?)))
    }

    /// Returns the height of the last replayed block.
    pub fn get_height(&self) -> Height {
        self.timeline.get_height()
    }

    /// Returns the timestamp of `height`, if it is replayed.
    pub fn get_timestamp_ms(&self, height: Height) -> Option<u64> {
        Some(self.timeline.get_times(height)?.timestamp_ms)
    }

    /// Returns the confirmed time of `height`, if it is replayed.
    pub fn get_confirmed_time_ms(&self, height: Height) -> Option<u64> {
        Some(self.timeline.get_times(height)?.confirmed_time_ms)
    }

    /// Returns the confirmed time of a next block with `version` and `timestamp_ms`.
    pub fn compute_next_confirmed_time_ms(&self, version: u32, timestamp_ms: u64) -> u64 {
        let jumps_ms = self.timeline.compute_jumps(&self.parameters, version, timestamp_ms);
        timestamp_ms - jumps_ms.values().sum::<u64>()
    }

    /// Returns the height and outcome of the transaction `id`, if it was included.
    pub fn get_receipt(&self, id: &TransactionId) -> Option<(Height, Outcome)> {
        self.receipts.get(id).copied()
    }

    /// Returns the sum of all balances, escrowed prizes, unsettled revenue and deposits, bonds and
    /// burned and pooled fees.
    pub fn compute_total_coins(&self) -> u128 {
        self.accounts.get_records().sum_values(|account| account.balance.0)
            + self.sum_held_amounts()[0]
            + u128::from(self.bonds.bonded.0)
            + u128::from(self.bonds.forfeited.0)
            + u128::from(self.burned)
            + u128::from(self.pooled)
    }

    /// Records the attested time of the membership after the last replayed block.
    pub fn set_attested_time(&mut self, time_ms: u64) {
        self.timeline.attested_time_ms = time_ms;
    }

    /// Records the `penalties` of the last replayed block.
    pub fn forfeit_bonds(&mut self, penalties: Amount) {
        self.bonds.bonded.0 -= penalties.0;
        self.bonds.forfeited.0 += penalties.0;
    }

    /// Executes the next block, whose `transactions` come with their batches' check heights.
    /// `registry` decides who may bond, exit and withdraw.
    pub fn apply_block<'a>(
        &mut self,
        input: &BlockInput,
        transactions: impl IntoIterator<Item = (Height, &'a TransactionBody)>,
        registry: &mut dyn ValidatorRegistry,
    ) -> ReplayedBlock<'a> {
        self.timeline.append_block(
            &self.parameters,
            input.version,
            input.timestamp_ms,
            &input.segments,
            &input.batch_headers,
        );
        let closing_tables = self.list_closing_tables();
        self.iter_undo_logs().for_each(UndoLog::begin_block);
        let height = self.get_height();

        if self.version < 4 && input.version >= 4 {
            self.return_deposits();
        }
        if self.version < 4 && input.version >= 5 {
            self.assign_item_versions();
        }
        (self.version, self.totals) = (input.version, BlockTotals::default());
        self.randomness = input.randomness;
        self.remove_finished_draws();
        self.settle_closed_draws(&input.randomness);
        self.settle_plays();
        closing_tables.into_iter().for_each(|index| self.return_stock(index));
        if self.version < 4 {
            self.close_sold_out_draws();
        }
        let mut executions = Vec::new();
        for (check_height, body) in transactions {
            let transaction_id = body.compute_id(&self.chain_id);
            if !self.receipts.contains_key(&transaction_id)
                && self.has_current_signers(body, check_height)
                && let Some(receipt) = self.charge_and_apply(transaction_id, body, registry)
            {
                self.receipts.insert(transaction_id, (height, receipt.outcome));
                *self.counts_by_expiry.entry(body.expiry).or_default() += 1;
                executions.push((body, receipt));
            }
        }
        self.hash_ticket_lists();
        self.close_sold_out_draws();
        self.close_due_draws();
        self.refund_expired_offers();
        self.remove_expired_grants();
        let proposer_part = registry.split_reward(Amount(self.totals.reward)).0;
        self.pooled += self.totals.reward - proposer_part;
        self.credit_account(input.fee_recipient, proposer_part);
        self.state_bytes += REPLAY_STATE_BYTES * executions.len() as u64;
        self.state_bytes -= REPLAY_STATE_BYTES * self.counts_by_expiry.remove(&height).unwrap_or(0);
        self.update_prices();
        ReplayedBlock { executions }
    }

    pub(super) fn iter_undo_logs(&mut self) -> impl Iterator<Item = &mut dyn UndoLog> {
        let tables: [&mut dyn UndoLog; 4] =
            [&mut self.accounts, &mut self.items, &mut self.collections, &mut self.draws];
        tables.into_iter().chain(self.market.list_undo_logs())
    }

    fn return_deposits(&mut self) {
        self.state_bytes -= self.sum_unused_bytes();
        for id in Vec::from_iter(self.ticket_lists.keys().copied()) {
            let draw = self.draws.edit_record(id.to_index());
            let (creator, deposit) = (draw.creator, std::mem::take(&mut draw.deposit));
            self.credit_account(creator, deposit.0);
        }
    }

    fn assign_item_versions(&mut self) {
        for index in 0..self.items.get_records().len() {
            let item = self.items.get_records().read_record(index);
            if matches!(item.owner, Owner::Account(_)) && item.version.0 == 0 {
                self.items.edit_record(index).version.0 = 1;
            }
        }
    }

    /// Hashes the whole ticket list of each draw that the block has changed.
    fn hash_ticket_lists(&mut self) {
        for index in self.draws.iter_last_changes().collect::<Vec<_>>() {
            let Some(purchases) = self.ticket_lists.get(&DrawId(index as u64)) else { continue };
            let mut first_ticket = 0;
            let leaf_hashes = purchases.chunks(PURCHASES_PER_LEAF).map(|leaf| {
                let hash = hash_leaf_value(&(first_ticket, leaf));
                first_ticket += leaf.iter().map(|purchase| purchase.ticket_count).sum::<u32>();
                hash
            });
            let root = MerkleTree::from_leaves(leaf_hashes).get_root();
            self.draws.edit_record(index).ticket_list_hash = root.hash;
        }
    }

    fn remove_finished_draws(&mut self) {
        while self.finished_draw_bytes > self.parameters.recent_draw_bytes.into()
            && let Some((_, id)) = self.finished_draws.pop_first()
        {
            let draw = &self.draws.get_records()[id.to_index()];
            let size_bytes = measure_draw(&draw.terms, &draw.rules);
            self.finished_draw_bytes -= size_bytes;
            self.state_bytes -= size_bytes;
            self.draws.remove_record(id.to_index());
        }
    }

    fn settle_closed_draws(&mut self, randomness: &Hash) {
        for id in self.ticket_lists.keys().copied().collect::<Vec<_>>() {
            let draw = &self.draws.get_records()[id.to_index()];
            let DrawStatus::Closed { closing_height } = draw.status else { continue };
            let mut purchases = self.ticket_lists[&id].clone();
            if draw.rules.contains(&DrawRule::FixedOdds) {
                let ticket_count = draw.terms.ticket_cap - draw.ticket_count;
                purchases.push(Purchase { buyer: draw.creator, ticket_count });
            }
            let prize_count = count_prizes(&draw.terms, &draw.rules);
            let winners = compute_winners(randomness, id, &purchases, prize_count);
            self.finish_draw(id, DrawStatus::Settled { closing_height, winners });
        }
    }

    /// Gives the draw `id` its final `status`, and pays out its escrow.
    pub(super) fn finish_draw(&mut self, id: DrawId, status: DrawStatus) {
        let height = self.get_height();
        let draw = self.draws.edit_record(id.to_index());
        (draw.status, draw.status_height) = (status, height);
        let Draw { creator, terms, ticket_count, deposit, status, rules, .. } = draw.clone();
        let purchases = self.ticket_lists.remove(&id).expect("the draw was unfinished");
        self.state_bytes -= match self.version {
            ..4 => measure_reservation(&terms, &rules),
            4.. => purchases.len() as u64 * measure_purchase(&rules),
        };
        let revenue = u64::from(ticket_count) * terms.ticket_price.0;
        let (asset, mut remainder) = (find_draw_asset(&rules), revenue);
        self.credit_account(creator, deposit.0);
        if let DrawStatus::Refunded { .. } = status {
            for Purchase { buyer, ticket_count } in purchases {
                self.credit_asset(buyer, asset, u64::from(ticket_count) * terms.ticket_price.0);
            }
            remainder -= revenue;
        }
        let winners =
            if let DrawStatus::Settled { winners, .. } = status { winners } else { vec![] };
        for (index, prize) in terms.prizes.iter().enumerate() {
            let recipient = winners.get(index).map_or(creator, |winner| winner.account);
            match *prize {
                Prize::Coins(amount) => self.credit_account(recipient, amount.0),
                Prize::Item(item) => self.move_item(item, creator, recipient),
                Prize::Asset { asset, amount } => self.credit_asset(recipient, asset, amount.0),
            }
        }
        let mut later_winners = winners.iter().skip(terms.prizes.len());
        for rule in &rules {
            let DrawRule::PrizeTier(tier) = rule else { continue };
            remainder += u64::from(tier.winner_count) * tier.amount.0;
            let share = u128::from(revenue) * u128::from(tier.revenue_share_ppm) / 1_000_000;
            let winners: Vec<_> = later_winners.by_ref().take(tier.winner_count as usize).collect();
            for winner in &winners {
                let amount = tier.amount.0 + share as u64 / winners.len() as u64;
                self.credit_asset(winner.account, asset, amount);
                remainder -= amount;
            }
        }
        self.credit_asset(creator, asset, remainder);
        self.finished_draws.insert((height, id));
        self.finished_draw_bytes += measure_draw(&terms, &rules);
    }

    /// Gives the item `id`, which `holder` held last, to `recipient` and cancels its listing.
    pub(super) fn move_item(&mut self, id: ItemId, holder: AccountId, recipient: AccountId) {
        let resets_sequence = self.version < 4 && recipient != holder;
        let item = self.remove_listing(id);
        item.owner = Owner::Account(recipient);
        if resets_sequence {
            item.version.0 = 0;
        }
        self.replace_item_version(id);
    }

    /// Gives the item `id` to the draw or prize table `owner`.
    pub(super) fn escrow_item(&mut self, id: ItemId, owner: Owner) {
        self.remove_listing(id).owner = owner;
        self.replace_item_version(id);
    }

    /// Returns the item `id` for modification, without its price or listing.
    pub(super) fn remove_listing(&mut self, id: ItemId) -> &mut Item {
        let item = self.items.edit_record(id.to_index());
        item.price = None;
        self.state_bytes -= item.listing.take().map_or(0, |_| LISTING_BYTES);
        item
    }

    pub(super) fn add_metered_bytes(&mut self, size_bytes: u64) {
        self.state_bytes += size_bytes;
        self.metered_bytes += size_bytes;
    }

    pub(super) fn check_account(&self, id: AccountId) -> Result<(), Failure> {
        (id.to_index() < self.accounts.get_records().len())
            .then_some(())
            .ok_or(Failure::UnknownAccount)
    }

    /// Cannot overflow, because genesis limits the total supply to `u64::MAX`.
    pub(super) fn credit_account(&mut self, account: AccountId, amount: u64) {
        self.accounts.edit_record(account.to_index()).balance.0 += amount;
    }

    pub(super) fn debit_account(
        &mut self,
        account: AccountId,
        amount: u128,
    ) -> Result<(), Failure> {
        let balance = &mut self.accounts.edit_record(account.to_index()).balance.0;
        if amount > u128::from(*balance) {
            return Err(Failure::InsufficientBalance);
        }
        *balance -= amount as u64;
        Ok(())
    }
}

/// Returns the asset of a draw's tickets and tiers.
pub(super) fn find_draw_asset(rules: &[DrawRule]) -> AssetId {
    let find_asset =
        |rule: &DrawRule| if let DrawRule::Asset(id) = *rule { Some(id) } else { None };
    rules.iter().find_map(find_asset).unwrap_or(AssetId::COIN)
}

/// Returns the asset, the amount and the number of winners of each prize that is not an item.
pub(super) fn iter_prize_amounts(
    terms: &DrawTerms,
    rules: &[DrawRule],
) -> impl Iterator<Item = (AssetId, Amount, u32)> {
    let prizes = terms.prizes.iter().filter_map(|prize| match *prize {
        Prize::Coins(amount) => Some((AssetId::COIN, amount, 1)),
        Prize::Asset { asset, amount } => Some((asset, amount, 1)),
        Prize::Item(_) => None,
    });
    prizes.chain(rules.iter().filter_map(|rule| match rule {
        DrawRule::PrizeTier(tier) => Some((find_draw_asset(rules), tier.amount, tier.winner_count)),
        _ => None,
    }))
}
