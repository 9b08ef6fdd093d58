//! A ledger of a few records, on which a client runs the rules of a block for one transaction.

mod market;

use std::collections::BTreeMap;

use dervanta_crypto::Hash;
use dervanta_types::*;

pub use self::market::{MarketRecords, MarketTotals};
use crate::admission::Offer;
use crate::draws::Draws;
use crate::market::Market;
use crate::table::{Layout, Table};
use crate::{BlockContext, Ledger, Refusal, TraceEvent};

/// Some records of a state, by their IDs.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "each field is a part of the table with its name")]
pub struct Records {
    pub accounts: BTreeMap<AccountId, Account>,
    pub items: BTreeMap<ItemId, Item>,
    pub draws: BTreeMap<DrawId, Draw>,
    pub collections: BTreeMap<CollectionId, Collection>,
    pub channels: BTreeMap<AccountId, AccountChannels>,
    pub key_histories: BTreeMap<AccountId, KeyHistory>,
    pub market: MarketRecords,
}

impl Records {
    /// Returns the most of `asset` that a transaction can take out of escrow.
    pub fn sum_escrows(&self, asset: AssetId) -> u64 {
        let prizes =
            self.draws.values().flat_map(|draw| draw.terms.iter_escrowed_amounts(&draw.rules, 0));
        let bids =
            self.market.offers.values().map(|offer| (offer.terms.asset, offer.compute_escrow()));
        let amounts = prizes.chain(bids).filter_map(|entry| (entry.0 == asset).then_some(entry.1));
        amounts.fold(0, u128::saturating_add).try_into().unwrap_or(u64::MAX)
    }
}

/// What execution reads of a state besides its records.
#[derive(Debug, Clone, Copy, Default)]
#[allow(missing_docs, reason = "each field is that of `LedgerSummary`")]
pub struct Totals {
    pub height: Height,
    pub account_count: u32,
    pub item_count: u64,
    pub draw_count: u64,
    pub collection_count: u64,
    pub state_bytes: u64,
    pub prices: Prices,
    pub market: MarketTotals,
}

impl Totals {
    /// Reads the totals from a `summary` and its extension `roots`.
    pub fn new(summary: &LedgerSummary, roots: &[ExtensionRoot]) -> Self {
        let LedgerSummary {
            height,
            account_count,
            item_count,
            draw_count,
            state_bytes,
            prices,
            ..
        } = *summary;
        let collection_count = Collection::get_record_count(summary);
        Self {
            height,
            account_count,
            item_count,
            draw_count,
            collection_count,
            state_bytes,
            prices,
            market: MarketTotals::from_roots(roots),
        }
    }
}

/// The times of the block in which a [`PartialLedger`] runs a transaction.
#[derive(Debug, Clone, Copy, Default)]
pub struct BlockTimes {
    /// [`BlockContext::timestamp_ms`].
    pub timestamp_ms: u64,
    /// [`BlockContext::confirmed_time_ms`], and the closing time of the block and of its parent.
    pub confirmed_time_ms: u64,
}

/// A transaction that a [`PartialLedger`] has run.
#[derive(Debug, Clone)]
pub struct Simulation {
    /// The failure of its receipt.
    pub failure: Option<Failure>,
    /// Index of the operation that failed, or 0 if none did.
    pub operation_index: u8,
    /// What it did, up to any failure.
    pub events: Vec<TraceEvent>,
}

/// A ledger in which every omitted account is empty, item burned and draw finished. It has no ticket
/// lists and no replay set, and accepts every operation on a validator.
pub struct PartialLedger(Ledger);

impl PartialLedger {
    /// Ignores the `records` beyond the counts of `totals`.
    pub fn new(totals: &Totals, records: &Records) -> Self {
        let mut ledger = Ledger::create_empty(totals.height, BondTotals::default());
        ledger.prices = totals.prices;
        ledger.accounts =
            create_table(totals.account_count.into(), &limit_supply(records), |id| id.0.into());
        ledger.accounts.get_layout_mut().reserve_keys(totals.account_count as usize);
        ledger.items = create_table(totals.item_count, &records.items, |id| id.0);
        ledger.collections = create_table(totals.collection_count, &records.collections, |id| id.0);
        ledger.draws = Draws::new(create_table(totals.draw_count, &records.draws, |id| id.0));
        ledger.market = Market::from_records(&totals.market, records);
        for (&account, channels) in &records.channels {
            ledger.channels.edit_record(account, |record| record.clone_from(channels));
        }
        for (&account, history) in &records.key_histories {
            ledger.key_histories.edit_record(account, |record| record.clone_from(history));
        }
        let omitted_bytes = totals.state_bytes.saturating_sub(ledger.get_state_bytes());
        // An edit of an omitted account first subtracts the size of its row.
        ledger.accounts.add_state_bytes(omitted_bytes.max(ACCOUNT_STATE_BYTES));
        Self(ledger)
    }

    /// Charges the fee of the well-formed `body` and applies it by the rules of `version`, whatever
    /// its expiry and signatures are. Its maximum fee limits only the metered fee, since nodes refuse
    /// one below the rest. After a failure, the ledger keeps the writes that preceded it.
    pub fn simulate_body(
        &mut self,
        version: ProtocolVersion,
        parameters: &Parameters,
        times: BlockTimes,
        body: &TransactionBody,
    ) -> Simulation {
        // The chain ID and the randomness determine only the new versions of records.
        let context = &BlockContext {
            chain_id: ChainId([0; 32]),
            version,
            height: self.0.height.get_next(),
            timestamp_ms: times.timestamp_ms,
            confirmed_time_ms: times.confirmed_time_ms,
            closing_time_ms: times.confirmed_time_ms,
            parent_closing_time_ms: times.confirmed_time_ms,
            randomness: Hash::ZERO,
            fee_recipient: body.sender,
            parameters,
        };
        self.0.start_trace();
        let mut group = None;
        let failure = self.apply_body(context, body, &mut group).err();
        let operation_index = match group.as_deref() {
            Some(&GroupOutcome::Failed { operation_index }) => operation_index,
            _ => 0,
        };
        Simulation { failure, operation_index, events: self.0.take_trace() }
    }

    /// Returns the account `id`, if it exists.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        self.0.get_account(id)
    }

    /// Returns the item `id`, if it was ever minted.
    pub fn get_item(&self, id: ItemId) -> Option<Item> {
        self.0.get_item(id)
    }

    /// Returns the draw `id`, if the ledger has its record.
    pub fn get_draw(&self, id: DrawId) -> Option<Draw> {
        self.0.get_draw(id)
    }

    /// Returns the number of draws that were ever created.
    pub fn get_draw_count(&self) -> u64 {
        self.0.draws.get_table().get_record_count()
    }

    /// Returns the collection `id`, if the ledger has its record.
    pub fn get_collection(&self, id: CollectionId) -> Option<Collection> {
        self.0.get_collection(id)
    }

    /// Returns the asset `id`, if the ledger has its record.
    pub fn get_asset(&self, id: AssetId) -> Option<Asset> {
        self.0.get_asset(id)
    }

    /// Performs [`Ledger::get_asset_balance`].
    pub fn get_balance(&self, key: HoldingKey) -> Amount {
        self.0.get_asset_balance(key)
    }

    /// Returns the prize table `id`, if the ledger has its record.
    pub fn get_table(&self, id: TableId) -> Option<PrizeTable> {
        self.0.get_table(id)
    }

    /// Returns the offer `id`, if the ledger has its record.
    pub fn get_offer(&self, id: OfferId) -> Option<dervanta_types::Offer> {
        self.0.get_offer(id)
    }

    fn apply_body(
        &mut self,
        context: &BlockContext,
        body: &TransactionBody,
        group: &mut Option<Box<GroupOutcome>>,
    ) -> Result<(), Failure> {
        let ledger = &mut self.0;
        for signer in body.iter_signers().filter_map(Cosigner::get_account) {
            ledger.accounts.check_existence(signer)?;
        }
        match ledger.check_grant(body, context.get_latest_time_ms()) {
            Err(Refusal::GrantPastExpiry { expiry_time_ms, .. })
                if !has_expired(expiry_time_ms, context.confirmed_time_ms) =>
            {
                return Err(Failure::SalesSuspended);
            }
            result => result.map_err(|_| Failure::UnknownGrant)?,
        }
        let (payer, usage) =
            (body.get_payer(), ledger.measure_usage(context.version, context.parameters, body));
        let balance = ledger.accounts.get_row(payer.0).unwrap_or_default();
        let max_fee = body.max_fee.filter(|&max_fee| max_fee >= ledger.prices.compute_fee(&usage));
        let offer = Offer { payer, usage, max_fee: max_fee.unwrap_or(Amount(u64::MAX)), balance };
        let mut registry = AcceptingRegistry { bond: context.parameters.bond };
        let mut scope = ledger.start_block(context, &mut registry);
        ledger.apply_transaction(&mut scope, body, &offer, group).map(drop)
    }
}

/// Returns the accounts of `records`, with balances that leave room for any credit. Records of
/// different heights can hold the same coins twice.
fn limit_supply(records: &Records) -> BTreeMap<AccountId, Account> {
    let mut remaining_coins = u64::MAX - records.sum_escrows(AssetId::COIN);
    let mut accounts = records.accounts.clone();
    for Account { balance, .. } in accounts.values_mut() {
        balance.0 = balance.0.min(remaining_coins);
        remaining_coins -= balance.0;
    }
    accounts
}

fn create_table<Id, L: Layout<Record: Clone>>(
    row_count: u64,
    records: &BTreeMap<Id, L::Record>,
    get_index: impl Fn(&Id) -> u64,
) -> Table<L> {
    let mut table = Table::<L>::with_row_count(row_count.min(L::MAX_ROW_COUNT));
    for (id, record) in records {
        table.insert_record(get_index(id), record.clone());
    }
    table
}

/// No proof covers the validators, so their operations succeed, and a withdrawal returns no coins.
struct AcceptingRegistry {
    bond: Amount,
}

impl ValidatorRegistry for AcceptingRegistry {
    fn get_bond(&self) -> Amount {
        self.bond
    }

    fn bond_validator(&mut self, _: AccountId, _: &BondRequest) -> Result<ValidatorId, Failure> {
        Ok(ValidatorId(0))
    }

    fn request_exit(&mut self, _: AccountId, _: ValidatorId) -> Result<(), Failure> {
        Ok(())
    }

    fn withdraw_bond(&mut self, _: AccountId, _: ValidatorId) -> Result<Amount, Failure> {
        Ok(Amount(0))
    }

    fn withdraw_income(&mut self, _: AccountId, _: ValidatorId) -> Result<Amount, Failure> {
        Ok(Amount(0))
    }

    fn submit_evidence(&mut self, _: &Evidence) -> Result<(), Failure> {
        Ok(())
    }
}
