//! The groups that avoid a royalty, written from their specification.

use dervanta_types::*;

use super::model::{Model, iter_prize_amounts};

/// What an operation of a group does to one account. A collection is one with a royalty.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trade {
    Listing(ItemId),
    Prize(CollectionId),
    CoinPrize,
    Sale,
    PrivateSale(CollectionId),
    Transfer,
    Payment(Option<CollectionId>),
}

type Trades = Vec<(AccountId, Trade)>;

impl Model {
    /// Appends the effects of an `operation` of `signer` that has yet to be applied.
    pub(super) fn record_trades(
        &self,
        trades: &mut Trades,
        signer: AccountId,
        operation: &Operation,
    ) {
        match *operation {
            Operation::Market(ref operation) => {
                self.record_market_trades(trades, signer, operation)
            }
            Operation::Transfer { recipient, amount } => record_transfer(trades, recipient, amount),
            Operation::ListItem { item, .. } => trades.push((signer, Trade::Listing(item))),
            Operation::TransferItem { item, .. } => {
                let Some(id) = self.find_royalty_id(item) else { return };
                trades.extend([(signer, Trade::Sale), (signer, Trade::PrivateSale(id))]);
            }
            Operation::BuyItem { item, price } => {
                self.record_sale(trades, signer, item, Listing::from_coins(price), false);
            }
            Operation::CreateDraw(ref terms) | Operation::CreateDrawWithRules { ref terms, .. } => {
                trades.extend(terms.prizes.iter().filter_map(|prize| match *prize {
                    Prize::Item(item) => Some((signer, Trade::Prize(self.find_royalty_id(item)?))),
                    Prize::Coins(_) | Prize::Asset { .. } => None,
                }));
                let rules = operation.get_draw_terms().map_or(&[][..], |(_, rules)| rules);
                if iter_prize_amounts(terms, rules).any(|(_, amount, _)| amount.0 > 0)
                    || rules.iter().any(has_revenue_share)
                {
                    trades.push((signer, Trade::CoinPrize));
                }
            }
            Operation::BuyTickets { draw, .. } | Operation::BuyTicketsWithTotal { draw, .. } => {
                self.record_tickets(trades, signer, draw);
            }
            Operation::CreateAccount { .. }
            | Operation::MintItem { .. }
            | Operation::CancelListing { .. }
            | Operation::CancelDraw { .. }
            | Operation::Bond(_)
            | Operation::Exit { .. }
            | Operation::Withdraw { .. }
            | Operation::WithdrawIncome { .. }
            | Operation::SubmitEvidence(_)
            | Operation::BurnItem { .. }
            | Operation::ChangeKey { .. }
            | Operation::SetRecoveryKey { .. }
            | Operation::RecoverAccount { .. }
            | Operation::CreateCollection(_)
            | Operation::MintEditions { .. } => {}
        }
    }

    fn record_market_trades(
        &self,
        trades: &mut Trades,
        signer: AccountId,
        operation: &MarketOperation,
    ) {
        use MarketOperation::*;

        match *operation {
            MintAsset { amount, recipient, .. } | TransferAsset { amount, recipient, .. } => {
                record_transfer(trades, recipient, amount);
            }
            BuyTickets { draw, .. } => self.record_tickets(trades, signer, draw),
            ListItem { item, .. } => trades.push((signer, Trade::Listing(item))),
            BuyItem { item, asset, price } => {
                let listing =
                    self.get_live_item(item).ok().and_then(|item| item.listing.as_deref());
                let terms = listing.copied().unwrap_or(Listing::from_coins(price));
                let is_paid =
                    |&(account, trade): &_| account == signer && matches!(trade, Trade::Payment(_));
                let is_private = asset != AssetId::COIN && trades.iter().any(is_paid);
                self.record_sale(trades, signer, item, terms, is_private);
            }
            AcceptOffer { offer, item, .. } => {
                let Some(offer) = self.market.offers.get_record(offer.to_index()) else { return };
                let OfferTerms { price, commission, .. } = offer.terms;
                let terms = Listing { commission, ..Listing::from_coins(price) };
                self.record_sale(trades, offer.bidder, item, terms, true);
            }
            CreateTable(ref terms) => {
                trades.extend(terms.outcomes.iter().filter_map(|outcome| match outcome.prize {
                    TablePrize::Item(item) => {
                        Some((signer, Trade::Prize(self.find_royalty_id(item)?)))
                    }
                    TablePrize::Amount { .. } => Some((signer, Trade::CoinPrize)),
                    TablePrize::Nothing | TablePrize::Edition(_) => None,
                }));
            }
            Play(PlayRequest { table, total, recipient, .. }) => {
                let Some(table) = self.market.tables.get_record(table.to_index()) else { return };
                record_entry(trades, table.creator, signer, recipient, total);
                if recipient != signer {
                    trades.push((recipient, Trade::Payment(None)));
                }
            }
            CreateAsset(_)
            | BurnAsset { .. }
            | CloseTable { .. }
            | CreateOffer(_)
            | CancelOffer { .. }
            | CreateGrant { .. }
            | RevokeGrant { .. }
            | RevokeAllGrants => {}
        }
    }

    /// A sale is private if `is_private`, or if the group has listed the item.
    fn record_sale(
        &self,
        trades: &mut Trades,
        buyer: AccountId,
        item: ItemId,
        terms: Listing,
        is_private: bool,
    ) {
        let Ok(&Item { owner: Owner::Account(seller), .. }) = self.get_live_item(item) else {
            return;
        };
        let (collection, is_paid) = (self.find_royalty_id(item), terms.price.0 > 0);
        let issuer = collection.map(|id| self.collections.get_records()[id.to_index()].issuer);
        for payee in issuer.into_iter().chain(terms.commission.map(|entry| entry.recipient)) {
            trades.extend((payee != buyer && is_paid).then_some((payee, Trade::Payment(None))));
        }
        if let Some(id) = collection {
            trades.push((seller, Trade::Sale));
            if seller != buyer && (is_private || trades.contains(&(seller, Trade::Listing(item)))) {
                trades.push((seller, Trade::PrivateSale(id)));
            }
        }
        if seller != buyer && is_paid {
            trades.push((seller, Trade::Payment(collection)));
        }
    }

    fn record_tickets(&self, trades: &mut Trades, buyer: AccountId, id: DrawId) {
        if let Some(draw) = self.draws.get_record(id.to_index()) {
            record_entry(trades, draw.creator, buyer, buyer, draw.terms.ticket_price);
        }
    }

    /// Returns the collection of the item `id`, if its sale by its current owner pays a royalty.
    pub(super) fn find_royalty_id(&self, id: ItemId) -> Option<CollectionId> {
        let item = self.items.get_record(id.to_index())?;
        self.find_royalty_collection(item).and(item.edition).map(|edition| edition.collection)
    }
}

fn record_transfer(trades: &mut Trades, recipient: AccountId, amount: Amount) {
    if amount.0 > 0 {
        trades.extend([(recipient, Trade::Transfer), (recipient, Trade::Payment(None))]);
    }
}

/// Appends the effects of a ticket or play of `creator`, which `buyer` buys for `recipient`.
fn record_entry(
    trades: &mut Trades,
    creator: AccountId,
    buyer: AccountId,
    recipient: AccountId,
    price: Amount,
) {
    if recipient != creator {
        for (_, trade) in trades.iter_mut().filter(|(id, _)| *id == creator) {
            if let Trade::Prize(id) = *trade {
                *trade = Trade::PrivateSale(id);
            }
        }
        if trades.contains(&(creator, Trade::CoinPrize)) {
            trades.push((recipient, Trade::Payment(None)));
        }
    }
    if buyer != creator && price.0 > 0 {
        trades.push((creator, Trade::Payment(None)));
    }
}

fn has_revenue_share(rule: &DrawRule) -> bool {
    matches!(rule, DrawRule::PrizeTier(tier) if tier.revenue_share_ppm > 0)
}

pub(super) fn is_royalty_bypassed(trades: &[(AccountId, Trade)], version: u32) -> bool {
    trades.iter().any(|&(seller, sale)| {
        trades.iter().filter(|(payee, _)| *payee == seller).any(|&(_, payment)| {
            match (sale, payment) {
                (Trade::Sale, Trade::Transfer) => true,
                (Trade::PrivateSale(id), Trade::Payment(other)) => {
                    version >= 3 && other != Some(id)
                }
                _ => false,
            }
        })
    })
}
