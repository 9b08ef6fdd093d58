//! The market's records in the state in which a transaction applies.

use std::collections::BTreeSet;

use dervanta_ledger::{MarketRecords, MarketTotals, Records};
use dervanta_types::*;

use crate::iter_steps;

/// Returns the IDs in the permanent fields of the `known` records that concern the market.
pub(super) fn iter_market_ids(known: &Records) -> impl Iterator<Item = RecordId> {
    let tables = known.market.tables.values().map(|table| RecordId::Account(table.creator));
    let offers = known.market.offers.values().flat_map(|offer| {
        let recipient = offer.terms.commission.map(|commission| commission.recipient);
        let accounts = recipient.into_iter().chain([offer.bidder]).map(RecordId::Account);
        accounts.chain([RecordId::Asset(offer.terms.asset)])
    });
    let draws = known.draws.values().flat_map(|draw| {
        let amounts = draw.terms.iter_escrowed_amounts(&draw.rules, 0);
        amounts.map(|(asset, _)| asset).chain([draw.get_asset()]).map(RecordId::Asset)
    });
    tables.chain(offers).chain(draws)
}

/// Divides the supply that each asset in `records` can have besides its escrows and the mints of
/// `body` among the accounts that can pay with it.
pub(super) fn assume_holdings(body: &TransactionBody, records: &mut Records) {
    use MarketOperation::{AcceptOffer, ListItem, MintAsset, Play};

    for asset in Vec::from_iter(records.market.assets.keys().copied()) {
        let (mut free_units, mut holders) =
            (u64::MAX - records.sum_escrows(asset), BTreeSet::new());
        for (step, requester) in iter_steps(body).zip(body.list_requesters()) {
            if step.list_literal_ids().contains(&RecordId::Asset(asset)) {
                match step.operation.get_market_operation() {
                    Some(MintAsset { amount, .. }) => {
                        free_units = free_units.saturating_sub(amount.0);
                    }
                    Some(AcceptOffer { .. } | ListItem { .. }) => {}
                    _ => holders.extend(requester),
                }
            }
        }
        // A play of a new table reserves from the further share.
        let has_play = (body.iter_operations())
            .any(|operation| matches!(operation.get_market_operation(), Some(Play(_))));
        let balance = Amount(free_units / (holders.len() as u64 + u64::from(has_play)).max(1));
        let keys = holders.into_iter().map(|account| HoldingKey { account, asset });
        records.market.holdings.extend(keys.map(|key| (key, balance)));
    }
}

/// Adds to the `records` of an assumed state.
pub(super) struct AssumedMarket<'a> {
    pub body: &'a TransactionBody,
    pub known: &'a MarketRecords,
    pub unknown_account: AccountId,
    pub totals: &'a mut MarketTotals,
    pub records: &'a mut MarketRecords,
}

impl AssumedMarket<'_> {
    /// Adds the records of `step` that no earlier step names.
    pub fn assume_records(&mut self, step: &GroupOperation, signer: AccountId) {
        let operation = step.operation.get_market_operation();
        for id in step.list_literal_ids() {
            match id {
                RecordId::Asset(AssetId::COIN) => {}
                RecordId::Asset(id) => self.assume_asset(id, operation, signer),
                RecordId::Table(id) => self.assume_table(id, operation, signer),
                RecordId::Offer(id) => self.assume_offer(id, operation, signer),
                RecordId::Account(_)
                | RecordId::Item(_)
                | RecordId::Draw(_)
                | RecordId::Collection(_) => {}
            }
        }
        if let Some(&MarketOperation::CreateGrant { version, .. }) = operation {
            self.records
                .account_grants
                .insert(signer, AccountGrants { version, ..AccountGrants::default() });
        } else if let Some(MarketOperation::RevokeGrant { grant }) = operation {
            self.totals.grant_count = self.totals.grant_count.max(u64::from(grant.0) + 1);
        }
    }

    fn assume_asset(
        &mut self,
        id: AssetId,
        operation: Option<&MarketOperation>,
        signer: AccountId,
    ) {
        let terms = AssetTerms { name: String::new(), decimals: 0, supply_cap: None };
        let asset = (self.records.assets.entry(id)).or_insert(Asset {
            issuer: self.unknown_account,
            terms,
            supply: Amount(0),
        });
        let is_issued = match operation {
            Some(MarketOperation::CreateTable(terms)) if terms.kind == TableKind::FixedOdds => {
                terms.list_sources().iter().any(|&(source, _)| source == PrizeSource::Asset(id))
            }
            _ => matches!(operation, Some(MarketOperation::MintAsset { .. })),
        };
        if is_issued {
            asset.issuer = signer;
        }
    }

    /// The table has a full stock of prizes without value, since only the next block pays or returns those.
    fn assume_table(
        &mut self,
        id: TableId,
        operation: Option<&MarketOperation>,
        signer: AccountId,
    ) {
        let (creator, asset, price) = match (self.known.tables.get(&id), operation) {
            (Some(table), _) => (table.creator, table.terms.asset, table.terms.price),
            (None, Some(MarketOperation::Play(play))) => {
                (self.unknown_account, play.asset, Amount(play.total.0 / u64::from(play.count)))
            }
            (None, _) => (signer, AssetId::COIN, Amount(0)),
        };
        // A bound over ties skips `TablePrize::Nothing`.
        let prize = TablePrize::Amount { asset: AssetId::COIN, amount: Amount(0) };
        let outcomes = vec![TableOutcome { weight: u32::MAX, prize }; MAX_OUTCOME_COUNT];
        let terms =
            TableTerms { name: String::new(), kind: TableKind::Series, asset, price, outcomes };
        self.records.tables.entry(id).or_insert(PrizeTable::new(creator, terms));
    }

    /// The offer has the least quantity with which every step applies, so no refund is overstated.
    fn assume_offer(
        &mut self,
        id: OfferId,
        operation: Option<&MarketOperation>,
        signer: AccountId,
    ) {
        let remaining_quantity = self.iter_operations_on(RecordId::Offer(id)).count() as u32;
        let offer = self.known.offers.get(&id).copied().unwrap_or_else(|| {
            let (bidder, item, asset, price) = match operation {
                Some(&MarketOperation::AcceptOffer { item, asset, proceeds, .. }) => {
                    (self.unknown_account, item, asset, proceeds)
                }
                _ => (signer, ItemId(0), AssetId::COIN, Amount(0)),
            };
            let target = OfferTarget::Item(item);
            let terms = OfferTerms {
                target,
                asset,
                price,
                quantity: 1,
                expiry_time_ms: u64::MAX,
                commission: None,
            };
            Offer { bidder, terms, item_count: 0, remaining_quantity }
        });
        self.records.offers.entry(id).or_insert(Offer { remaining_quantity, ..offer });
    }

    fn iter_operations_on(&self, id: RecordId) -> impl Iterator<Item = MarketOperation> {
        let steps = iter_steps(self.body).filter(move |step| step.list_literal_ids().contains(&id));
        steps.filter_map(|step| step.operation.get_market_operation().cloned())
    }
}
