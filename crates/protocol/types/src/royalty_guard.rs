//! Detection of an atomic group that exchanges an item for coins without its royalty.

use crate::{AccountId, Amount, CollectionId, DrawId, ItemId, Operation, Prize, ProtocolVersion};

/// The records that [`RoyaltyGuard`] reads.
pub trait RoyaltyRecords {
    /// Returns the account that owns `item`, and its collection if a sale by that account pays a
    /// royalty.
    fn find_seller(&self, item: ItemId) -> Option<(AccountId, Option<CollectionId>)>;

    /// Returns the issuer of `collection`.
    fn find_issuer(&self, collection: CollectionId) -> Option<AccountId>;

    /// Returns the creator and the ticket price of `draw`.
    fn find_ticket_seller(&self, draw: DrawId) -> Option<(AccountId, Amount)>;
}

/// The items with a royalty that the accounts of one group give up, and the coins that they receive.
#[derive(Default)]
pub struct RoyaltyGuard {
    /// The accounts that gave or sold an item with a royalty.
    sellers: Vec<AccountId>,
    /// The recipients of transfers of coins.
    payees: Vec<AccountId>,
    listed_items: Vec<ItemId>,
    /// The creator and the collection of each prize with a royalty in a new draw.
    prizes: Vec<(AccountId, CollectionId)>,
    /// The creators of new draws with a coin prize.
    coin_prize_creators: Vec<AccountId>,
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
        let find_royalty_seller =
            |item| records.find_seller(item).and_then(|(seller, id)| Some((seller, id?)));
        match *operation {
            Operation::Transfer { recipient, amount: Amount(1..) } => {
                self.payees.push(recipient);
                self.payments.push((recipient, None));
            }
            Operation::ListItem { item, .. } => self.listed_items.push(item),
            Operation::TransferItem { item, .. } => {
                let Some(sale) = find_royalty_seller(item) else { return };
                self.sellers.push(sale.0);
                self.private_sales.push(sale);
            }
            Operation::BuyItem { item, price } => {
                let Some((seller, collection)) = records.find_seller(item) else { return };
                self.sellers.extend(collection.map(|_| seller));
                let issuer = collection.and_then(|id| records.find_issuer(id));
                let paid_issuer = issuer.filter(|&issuer| issuer != signer && price.0 > 0);
                self.payments.extend(paid_issuer.map(|issuer| (issuer, None)));
                if seller != signer {
                    let private_collection =
                        collection.filter(|_| self.listed_items.contains(&item));
                    self.private_sales.extend(private_collection.map(|id| (seller, id)));
                    self.payments.extend((price.0 > 0).then_some((seller, collection)));
                }
            }
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
            | Operation::MintItem { .. }
            | Operation::CancelListing { .. }
            | Operation::CreateDraw(_)
            | Operation::BuyTickets { .. }
            | Operation::CancelDraw { .. }
            | Operation::Bond(_)
            | Operation::Exit { .. }
            | Operation::Withdraw { .. }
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
        for prize in operation.get_draw_terms().iter().flat_map(|(terms, _)| &terms.prizes) {
            if let Prize::Item(item) = *prize {
                self.prizes.extend(find_royalty_seller(item));
            }
        }
        if operation.get_draw_terms().is_some_and(|(terms, rules)| terms.has_coin_prize(rules)) {
            self.coin_prize_creators.push(signer);
        }
        if let Some((draw, _)) = operation.get_purchase()
            && let Some((creator, price)) = records.find_ticket_seller(draw)
            && creator != signer
        {
            self.private_sales.extend(self.prizes.extract_if(.., |prize| prize.0 == creator));
            self.payments.extend((price.0 > 0).then_some((creator, None)));
            self.payments
                .extend(self.coin_prize_creators.contains(&creator).then_some((signer, None)));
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
