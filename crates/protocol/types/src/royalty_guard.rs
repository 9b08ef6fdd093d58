//! Detection of an atomic group that exchanges an item for any asset without its royalty.

use crate::*;

/// The records that [`RoyaltyGuard`] reads.
pub trait RoyaltyRecords {
    /// Returns the account that owns `item`, and its collection if a sale by that account pays a
    /// royalty.
    fn find_seller(&self, item: ItemId) -> Option<(AccountId, Option<CollectionId>)>;

    /// Returns the issuer of `collection`.
    fn find_issuer(&self, collection: CollectionId) -> Option<AccountId>;

    /// Returns the creator and the ticket price of `draw`.
    fn find_ticket_seller(&self, draw: DrawId) -> Option<(AccountId, Amount)>;

    /// Returns the commission of the listing of `item`.
    fn find_commission(&self, item: ItemId) -> Option<Commission>;

    /// Returns `offer`, if it is in the state.
    fn find_offer(&self, offer: OfferId) -> Option<Offer>;

    /// Returns the creator of `table`.
    fn find_table_creator(&self, table: TableId) -> Option<AccountId>;
}

/// The items with a royalty that the accounts of one group give up, and the payments to them.
#[derive(Default)]
pub struct RoyaltyGuard {
    /// The accounts that gave or sold an item with a royalty.
    sellers: Vec<AccountId>,
    /// The recipients of transfers and mints of any asset.
    payees: Vec<AccountId>,
    listed_items: Vec<ItemId>,
    /// The creator and the collection of each prize with a royalty in a new draw or table.
    prizes: Vec<(AccountId, CollectionId)>,
    /// The creators of new draws and tables with an amount as a prize.
    amount_prize_creators: Vec<AccountId>,
    /// The owner and the collection of each item with a royalty that left on the group's own terms.
    private_sales: Vec<(AccountId, CollectionId)>,
    /// The recipient of each payment, and the collection to which that pays a royalty.
    payments: Vec<(AccountId, Option<CollectionId>)>,
}

impl RoyaltyGuard {
    /// Records an `operation` of `signer`. `records` are those before the operation.
    pub fn record_operation(
        &mut self,
        records: &impl RoyaltyRecords,
        signer: AccountId,
        operation: &Operation,
    ) {
        match *operation {
            Operation::Transfer { recipient, amount } => self.record_transfer(recipient, amount),
            Operation::ListItem { item, .. } => self.listed_items.push(item),
            Operation::TransferItem { item, .. } => {
                let Some(sale) = find_royalty_seller(records, item) else { return };
                self.sellers.push(sale.0);
                self.private_sales.push(sale);
            }
            Operation::BuyItem { item, price } => {
                self.record_sale(records, signer, item, price, self.listed_items.contains(&item));
            }
            Operation::Market(ref operation) => {
                self.record_market_operation(records, signer, operation);
            }
            Operation::CreateAccount { .. }
            | Operation::MintItem { .. }
            | Operation::CancelListing { .. }
            | Operation::CreateDraw(_)
            | Operation::BuyTickets { .. }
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
            | Operation::MintEditions { .. }
            | Operation::CreateDrawWithRules { .. }
            | Operation::BuyTicketsWithTotal { .. } => {}
        }
        if let Some((terms, rules)) = operation.get_draw_terms() {
            for prize in &terms.prizes {
                if let Prize::Item(item) = *prize {
                    self.prizes.extend(find_royalty_seller(records, item));
                }
            }
            self.amount_prize_creators.extend(terms.has_amount_prize(rules).then_some(signer));
        }
        if let Some((draw, _)) = operation.get_purchase()
            && let Some((creator, price)) = records.find_ticket_seller(draw)
        {
            self.record_entry(creator, signer, signer, price);
        }
    }

    fn record_market_operation(
        &mut self,
        records: &impl RoyaltyRecords,
        signer: AccountId,
        operation: &MarketOperation,
    ) {
        match *operation {
            MarketOperation::MintAsset { recipient, amount, .. }
            | MarketOperation::TransferAsset { recipient, amount, .. } => {
                self.record_transfer(recipient, amount);
            }
            MarketOperation::ListItem { item, .. } => self.listed_items.push(item),
            MarketOperation::BuyItem { item, asset, price } => {
                // Nobody else can buy an earlier listing in an asset that only the group supplies.
                let is_funded = asset != AssetId::COIN
                    && self.payments.iter().any(|&(payee, _)| payee == signer);
                let is_private = is_funded || self.listed_items.contains(&item);
                self.record_sale(records, signer, item, price, is_private);
                self.record_commission(signer, price, records.find_commission(item));
            }
            MarketOperation::AcceptOffer { offer, item, .. } => {
                let Some(Offer { bidder, terms, .. }) = records.find_offer(offer) else { return };
                // Unlike a low asking price, a low offer can be published without any risk.
                self.record_sale(records, bidder, item, terms.price, true);
                self.record_commission(bidder, terms.price, terms.commission);
            }
            MarketOperation::CreateTable(ref terms) => {
                for outcome in &terms.outcomes {
                    match outcome.prize {
                        TablePrize::Item(item) => {
                            self.prizes.extend(find_royalty_seller(records, item));
                        }
                        TablePrize::Amount { .. } => self.amount_prize_creators.push(signer),
                        TablePrize::Nothing | TablePrize::Edition(_) => {}
                    }
                }
            }
            MarketOperation::Play(PlayRequest { table, total, recipient, .. }) => {
                let Some(creator) = records.find_table_creator(table) else { return };
                self.record_entry(creator, signer, recipient, total);
                self.payments.extend((recipient != signer).then_some((recipient, None)));
            }
            MarketOperation::CreateAsset(_)
            | MarketOperation::BurnAsset { .. }
            | MarketOperation::BuyTickets { .. }
            | MarketOperation::CloseTable { .. }
            | MarketOperation::CreateOffer(_)
            | MarketOperation::CreateGrant { .. }
            | MarketOperation::RevokeGrant { .. }
            | MarketOperation::RevokeAllGrants
            | MarketOperation::CancelOffer { .. } => {}
        }
    }

    fn record_transfer(&mut self, recipient: AccountId, amount: Amount) {
        if amount.0 > 0 {
            self.payees.push(recipient);
            self.payments.push((recipient, None));
        }
    }

    fn record_sale(
        &mut self,
        records: &impl RoyaltyRecords,
        buyer: AccountId,
        item: ItemId,
        price: Amount,
        is_private: bool,
    ) {
        let Some((seller, collection)) = records.find_seller(item) else { return };
        self.sellers.extend(collection.map(|_| seller));
        let issuer = collection.and_then(|id| records.find_issuer(id));
        let paid_issuer = issuer.filter(|&issuer| issuer != buyer && price.0 > 0);
        self.payments.extend(paid_issuer.map(|issuer| (issuer, None)));
        if seller != buyer {
            self.private_sales.extend(collection.filter(|_| is_private).map(|id| (seller, id)));
            self.payments.extend((price.0 > 0).then_some((seller, collection)));
        }
    }

    fn record_commission(
        &mut self,
        buyer: AccountId,
        price: Amount,
        commission: Option<Commission>,
    ) {
        let commission = commission.filter(|entry| entry.recipient != buyer && price.0 > 0);
        self.payments.extend(commission.map(|entry| (entry.recipient, None)));
    }

    /// Records that `payer` buys tickets or plays of `creator`, whose prizes go to `recipient`.
    fn record_entry(
        &mut self,
        creator: AccountId,
        payer: AccountId,
        recipient: AccountId,
        price: Amount,
    ) {
        self.payments.extend((creator != payer && price.0 > 0).then_some((creator, None)));
        if creator != recipient {
            self.private_sales.extend(self.prizes.extract_if(.., |prize| prize.0 == creator));
            let has_amount_prize = self.amount_prize_creators.contains(&creator);
            self.payments.extend(has_amount_prize.then_some((recipient, None)));
        }
    }

    /// Returns an account whose operations so far avoid a royalty under the protocol `version`.
    pub fn find_bypassing_seller(&self, version: ProtocolVersion) -> Option<AccountId> {
        let has_other_payment = |&&(seller, collection): &&(AccountId, CollectionId)| {
            (self.payments.iter()).any(|&(payee, id)| payee == seller && id != Some(collection))
        };
        let private_sale = self
            .private_sales
            .iter()
            .filter(|_| version.guards_indirect_payments())
            .find(has_other_payment);
        (self.sellers.iter().copied().find(|seller| self.payees.contains(seller)))
            .or(private_sale.map(|sale| sale.0))
    }
}

/// Returns the owner and the collection of `item`, if a sale by that owner pays a royalty.
fn find_royalty_seller(
    records: &impl RoyaltyRecords,
    item: ItemId,
) -> Option<(AccountId, CollectionId)> {
    records.find_seller(item).and_then(|(seller, collection)| Some((seller, collection?)))
}
