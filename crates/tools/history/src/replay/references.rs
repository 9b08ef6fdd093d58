//! References within a group, written from their specification.

use dervanta_types::*;

use self::IdField::{Narrow, Wide};

enum IdField<'a> {
    Narrow(&'a mut u32),
    Wide(&'a mut u64),
}

/// The form check has verified the index and the kind of each reference.
pub(super) fn replace_references(
    operation: &mut Operation,
    mut reference_mask: u32,
    created: &[Created],
) {
    let mut resolve_id = |id: u64| {
        let is_reference = reference_mask % 2 == 1;
        reference_mask /= 2;
        match is_reference.then(|| created[id as usize]) {
            Some(Created::Account(account)) => account.0.into(),
            Some(Created::Item(item) | Created::Items { first_item: item }) => item.0,
            Some(Created::Draw(draw)) => draw.0,
            Some(Created::Collection(collection)) => collection.0,
            Some(Created::Asset(asset)) => asset.0.into(),
            Some(Created::Table(table)) => table.0,
            Some(Created::Offer(offer)) => offer.0,
            _ => id,
        }
    };
    for field in list_id_fields(operation) {
        match field {
            Narrow(id) => *id = resolve_id((*id).into()) as u32,
            Wide(id) => *id = resolve_id(*id),
        }
    }
}

/// Returns the IDs of `operation` in order of encoding.
fn list_id_fields(operation: &mut Operation) -> Vec<IdField<'_>> {
    use Operation::*;

    match operation {
        Market(operation) => list_market_id_fields(operation),
        Transfer { recipient: account, .. } | RecoverAccount { account, .. } => {
            vec![Narrow(&mut account.0)]
        }
        TransferItem { item: ItemId(id), recipient }
        | MintEditions { collection: CollectionId(id), recipient, .. } => {
            vec![Wide(id), Narrow(&mut recipient.0)]
        }
        ListItem { item, .. }
        | CancelListing { item }
        | BuyItem { item, .. }
        | BurnItem { item } => vec![Wide(&mut item.0)],
        BuyTickets { draw, .. } | BuyTicketsWithTotal { draw, .. } | CancelDraw { draw } => {
            vec![Wide(&mut draw.0)]
        }
        CreateDraw(terms) => list_draw_id_fields(terms, &mut []),
        CreateDrawWithRules { terms, rules } => list_draw_id_fields(terms, rules),
        CreateAccount { .. }
        | MintItem { .. }
        | Bond(_)
        | Exit { .. }
        | Withdraw { .. }
        | WithdrawIncome { .. }
        | SubmitEvidence(_)
        | ChangeKey { .. }
        | SetRecoveryKey { .. }
        | CreateCollection(_) => Vec::new(),
    }
}

fn list_draw_id_fields<'a>(
    terms: &'a mut DrawTerms,
    rules: &'a mut [DrawRule],
) -> Vec<IdField<'a>> {
    let prize_fields = terms.prizes.iter_mut().filter_map(|prize| match prize {
        Prize::Coins(_) => None,
        Prize::Item(item) => Some(Wide(&mut item.0)),
        Prize::Asset { asset, .. } => Some(Narrow(&mut asset.0)),
    });
    let rule_fields = rules.iter_mut().filter_map(|rule| match rule {
        DrawRule::Asset(asset) => Some(Narrow(&mut asset.0)),
        _ => None,
    });
    prize_fields.chain(rule_fields).collect()
}

fn list_market_id_fields(operation: &mut MarketOperation) -> Vec<IdField<'_>> {
    use MarketOperation::*;

    match operation {
        MintAsset { asset, recipient, .. } | TransferAsset { asset, recipient, .. } => {
            vec![Narrow(&mut asset.0), Narrow(&mut recipient.0)]
        }
        BurnAsset { asset, .. } => vec![Narrow(&mut asset.0)],
        BuyTickets { draw: DrawId(id), asset, .. } | BuyItem { item: ItemId(id), asset, .. } => {
            vec![Wide(id), Narrow(&mut asset.0)]
        }
        ListItem { item: ItemId(id), listing: Listing { asset, commission, .. } }
        | CreateOffer(OfferTerms {
            target: OfferTarget::Item(ItemId(id)) | OfferTarget::Collection(CollectionId(id)),
            asset,
            commission,
            ..
        }) => {
            let recipient = commission.as_mut().map(|entry| Narrow(&mut entry.recipient.0));
            [Wide(id), Narrow(&mut asset.0)].into_iter().chain(recipient).collect()
        }
        CreateTable(TableTerms { asset, outcomes, .. }) => {
            let prize_fields = outcomes.iter_mut().filter_map(|outcome| match &mut outcome.prize {
                TablePrize::Nothing => None,
                TablePrize::Amount { asset, .. } => Some(Narrow(&mut asset.0)),
                TablePrize::Item(ItemId(id)) | TablePrize::Edition(CollectionId(id)) => {
                    Some(Wide(id))
                }
            });
            [Narrow(&mut asset.0)].into_iter().chain(prize_fields).collect()
        }
        Play(PlayRequest { table, asset, recipient, .. }) => {
            vec![Wide(&mut table.0), Narrow(&mut asset.0), Narrow(&mut recipient.0)]
        }
        CloseTable { table: TableId(id) } | CancelOffer { offer: OfferId(id) } => vec![Wide(id)],
        AcceptOffer { offer, item, asset, .. } => {
            vec![Wide(&mut offer.0), Wide(&mut item.0), Narrow(&mut asset.0)]
        }
        CreateAsset(_) | CreateGrant { .. } | RevokeGrant { .. } | RevokeAllGrants => Vec::new(),
    }
}
