//! Operations that sign what a user was shown: a table's price and stock, or an offer's proceeds.

use dervanta_types::*;

use crate::{Client, ClientError, TransactionBuilder, Verified};

/// Returns the probability of each outcome for the next play of `table`. Without stock, all are 0.
pub fn compute_table_odds(table: &PrizeTable) -> Vec<f64> {
    let counts =
        table.terms.outcomes.iter().enumerate().map(|(index, outcome)| match table.terms.kind {
            TableKind::Series => {
                table.remaining_counts.get(index).map_or(0.0, |&count| count.into())
            }
            TableKind::FixedOdds => f64::from(outcome.weight),
        });
    let total = counts.clone().sum::<f64>().max(1.0);
    counts.map(|count| count / total).collect()
}

/// Returns the top prize of a series with its count: the remaining prize that had the lowest weight.
/// Of the amounts of one asset only the largest counts, so a rare small one cannot displace it.
pub fn find_top_prize(table: &PrizeTable) -> Option<MinStock> {
    list_top_prizes(table).first().copied()
}

/// Returns the bound that fails a purchase once anybody has won [`find_top_prize`], or a prize that is
/// as rare.
pub fn require_top_prizes(table: &PrizeTable) -> Option<MinStock> {
    let top_prizes = list_top_prizes(table);
    let first = *top_prizes.first()?;
    if top_prizes.len() == 1 {
        return Some(first);
    }
    let stock = MinStock { outcome_index: first.outcome_index | MinStock::TIES_FLAG, count: 0 };
    Some(MinStock {
        count: stock.sum_stock(table, ProtocolVersion::LATEST).try_into().unwrap_or(u32::MAX),
        ..stock
    })
}

fn list_top_prizes(table: &PrizeTable) -> Vec<MinStock> {
    let is_candidate = |prize| match prize {
        TablePrize::Nothing => false,
        TablePrize::Amount { asset, amount } => !table.iter_stock().any(|(other, _)| {
            matches!(other, TablePrize::Amount { asset: other_asset, amount: other_amount }
                if other_asset == asset && other_amount > amount)
        }),
        TablePrize::Item(_) | TablePrize::Edition(_) => true,
    };
    let candidates = (table.terms.outcomes.iter().zip(&table.remaining_counts).zip(0..))
        .filter(|&((outcome, &count), _)| count > 0 && is_candidate(outcome.prize));
    let min_weight = candidates.clone().map(|((outcome, _), _)| outcome.weight).min();
    (candidates.filter(|((outcome, _), _)| Some(outcome.weight) == min_weight))
        .map(|((_, &count), outcome_index)| MinStock { outcome_index, count })
        .collect()
}

/// Returns a purchase of `count` plays of the displayed `table`. In a series it fails once anybody has
/// won one of [`require_top_prizes`]. A total above every balance saturates, and the ledger refuses it.
pub fn create_play_request(
    id: TableId,
    table: &PrizeTable,
    count: u32,
    recipient: AccountId,
) -> PlayRequest {
    let (asset, total) =
        (table.terms.asset, Amount(table.terms.price.0.saturating_mul(count.into())));
    let min_stock = require_top_prizes(table);
    PlayRequest { table: id, count, asset, total, recipient, min_stock }
}

impl Client {
    /// Returns `table` with the stock that its next purchase finds. Show that before a play.
    ///
    /// The stock in the record of a series still includes the prizes of the last block's plays.
    pub async fn get_playable_table(
        &self,
        table: TableId,
    ) -> Result<Verified<PrizeTable>, ClientError> {
        self.settle_pending_plays(table, self.get_prize_table(table).await?).await
    }

    /// Performs [`Self::get_playable_table`] for a result of [`Self::get_prize_table`]. The next beacon
    /// decides the plays, so they stay pending only while nobody serves that beacon.
    pub async fn settle_pending_plays(
        &self,
        table: TableId,
        mut record: Verified<PrizeTable>,
    ) -> Result<Verified<PrizeTable>, ClientError> {
        if record.value.terms.kind == TableKind::Series
            && let Some(outcome_indices) = self.sample_pending_outcomes(table, &record).await?
        {
            let record = &mut record.value;
            for outcome_index in outcome_indices {
                record.remaining_counts[usize::from(outcome_index)] -= 1;
            }
            record.settled_count += std::mem::take(&mut record.pending_count);
        }
        Ok(record)
    }

    /// Returns the outcome index of each pending play of `table`, unless it has none, or nobody serves
    /// the next beacon.
    pub(crate) async fn sample_pending_outcomes(
        &self,
        table: TableId,
        Verified { height, value: record }: &Verified<PrizeTable>,
    ) -> Result<Option<Vec<u8>>, ClientError> {
        if record.pending_count == 0 {
            return Ok(None);
        }
        let timeout = 2 * self.pacing.get_spread_delay();
        let beacon = match self.wait_for_beacon(height.get_next(), timeout).await {
            Err(ClientError::BeaconTimeout { .. }) => None,
            result => Some(result?),
        };
        let sampler = beacon.and_then(|beacon| PlaySampler::new(&beacon.randomness, table, record));
        Ok(sampler.zip(record.pending_count.try_into().ok()).map(|(sampler, count)| {
            let plays = PendingPlay { table, recipient: record.creator, first_position: 0, count };
            sampler.iter_outcomes(&plays).collect()
        }))
    }

    /// Returns the sale of `item` of `seller` to `offer`, and the proceeds that it signs.
    pub async fn prepare_acceptance(
        &self,
        seller: AccountId,
        offer: OfferId,
        item: ItemId,
    ) -> Result<(TransactionBuilder, AssetAmount), ClientError> {
        let (bid, record) = tokio::try_join!(self.get_offer(offer), self.get_item(item))?;
        let proceeds = self.compute_proceeds(seller, &bid.value.terms, &record.value).await?;
        let sale = MarketOperation::AcceptOffer {
            offer,
            item,
            asset: proceeds.asset,
            proceeds: proceeds.amount,
        };
        let builder = TransactionBuilder::new(seller, sale.into());
        Ok((builder.with_item_version(item, record.value.version), proceeds))
    }

    /// Returns what `seller` gets for `item` from an offer with `terms`. It reads the royalty.
    pub async fn compute_proceeds(
        &self,
        seller: AccountId,
        terms: &OfferTerms,
        item: &Item,
    ) -> Result<AssetAmount, ClientError> {
        let collection = match item.get_collection() {
            Some(id) => Some(self.get_collection(id).await?.value),
            None => None,
        };
        let collection = collection.filter(|collection| collection.issuer != seller);
        let amount =
            terms.compute_proceeds(collection.map_or(0, |record| record.terms.royalty_ppm));
        Ok(AssetAmount { asset: terms.asset, amount })
    }
}
