//! The groups that avoid a royalty, written from their specification.

use dervanta_types::*;

use super::model::{Model, sum_coin_prizes};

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

impl Model {
    /// Appends the effects of an `operation` of `signer` that has yet to be applied.
    pub(super) fn record_trades(
        &self,
        trades: &mut Vec<(AccountId, Trade)>,
        signer: AccountId,
        operation: &Operation,
    ) {
        let get_item = |id: ItemId| self.items.get_record(id.to_index());
        let find_collection = |id| {
            let item = get_item(id)?;
            self.find_royalty_collection(item).and(item.edition).map(|edition| edition.collection)
        };
        match *operation {
            Operation::Market(_) => unreachable!("check_support has passed"),
            Operation::Transfer { recipient, amount } if amount.0 > 0 => {
                trades.extend([(recipient, Trade::Transfer), (recipient, Trade::Payment(None))]);
            }
            Operation::ListItem { item, .. } => trades.push((signer, Trade::Listing(item))),
            Operation::TransferItem { item, .. } => {
                let Some(id) = find_collection(item) else { return };
                trades.extend([(signer, Trade::Sale), (signer, Trade::PrivateSale(id))]);
            }
            Operation::BuyItem { item, price } => {
                let Some(Owner::Account(seller)) = get_item(item).map(|item| item.owner) else {
                    return;
                };
                if let Some(id) = find_collection(item) {
                    trades.push((seller, Trade::Sale));
                    let issuer = self.collections.get_records()[id.to_index()].issuer;
                    if issuer != signer && price.0 > 0 {
                        trades.push((issuer, Trade::Payment(None)));
                    }
                    if seller != signer && trades.contains(&(seller, Trade::Listing(item))) {
                        trades.push((seller, Trade::PrivateSale(id)));
                    }
                }
                if seller != signer && price.0 > 0 {
                    trades.push((seller, Trade::Payment(find_collection(item))));
                }
            }
            Operation::CreateDraw(ref terms) | Operation::CreateDrawWithRules { ref terms, .. } => {
                trades.extend(terms.prizes.iter().filter_map(|prize| match *prize {
                    Prize::Item(item) => Some((signer, Trade::Prize(find_collection(item)?))),
                    Prize::Coins(_) | Prize::Asset { .. } => None,
                }));
                let rules = operation.get_draw_terms().map_or(&[][..], |(_, rules)| rules);
                if sum_coin_prizes(terms, rules) > 0 || rules.iter().any(has_revenue_share) {
                    trades.push((signer, Trade::CoinPrize));
                }
            }
            Operation::BuyTickets { draw, .. } | Operation::BuyTicketsWithTotal { draw, .. } => {
                let draw = self.draws.get_record(draw.to_index());
                let Some(draw) = draw.filter(|draw| draw.creator != signer) else { return };
                for (_, trade) in trades.iter_mut().filter(|(id, _)| *id == draw.creator) {
                    if let Trade::Prize(id) = *trade {
                        *trade = Trade::PrivateSale(id);
                    }
                }
                if trades.contains(&(draw.creator, Trade::CoinPrize)) {
                    trades.push((signer, Trade::Payment(None)));
                }
                if draw.terms.ticket_price.0 > 0 {
                    trades.push((draw.creator, Trade::Payment(None)));
                }
            }
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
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
