//! The demo's game currency, loot box, scratch cards and offers.

use anyhow::{Context, Result, bail};
use dervanta_client::create_play_request;
use dervanta_crypto::Hash;
use dervanta_types::*;
use futures::future::try_join_all;

use super::{Demo, ITEM_BUYER, SELLER, TICKET_BUYERS, VISITOR_DRAW_DURATION, print_step};

/// Both tables take coins, which a visitor gets from the faucet.
const BOX_PRICE: Amount = Amount(100);
const CARD_PRICE: Amount = Amount(20);
/// In hundredths of a gem.
const INITIAL_GEMS: Amount = Amount(50_000);
/// The count and the coins of each kind of winning card.
const CARD_PRIZES: [(u32, u64); 3] = [(2, 1000), (48, 100), (250, 25)];
const LOSING_CARD_COUNT: u32 = 700;

impl Demo<'_> {
    /// Creates the market's records, and returns the loot box.
    pub(super) async fn open_market(&self) -> Result<TableId> {
        let (gem, collection, _) =
            tokio::try_join!(self.create_gem(), self.create_relics(), self.open_scratch_cards())?;
        let create_gems = |amount| TablePrize::Amount { asset: gem, amount: Amount(amount) };
        let outcomes =
            [(5, create_gems(250)), (1, create_gems(2500)), (4, TablePrize::Edition(collection))];
        let loot_box = self.open_table("Relic box", TableKind::FixedOdds, BOX_PRICE, outcomes);
        let mints = TICKET_BUYERS.map(|(recipient, _)| {
            MarketOperation::MintAsset { asset: gem, amount: INITIAL_GEMS, recipient }.into()
        });
        let editions = Operation::MintEditions { collection, count: 3, recipient: ITEM_BUYER };
        let mints =
            mints.into_iter().chain([editions]).map(|mint| self.apply_operation(SELLER, mint));
        let (table, _) = tokio::try_join!(loot_box, try_join_all(mints))?;
        let bids = [(2, AssetId::COIN, 150), (3, AssetId::COIN, 120), (3, gem, 1000)].map(
            |(bidder, asset, price)| {
                self.make_offer(AccountId(bidder), collection, asset, Amount(price))
            },
        );
        tokio::try_join!(self.open_box(table), try_join_all(bids))?;
        Ok(table)
    }

    async fn create_gem(&self) -> Result<AssetId> {
        let terms = AssetTerms { name: "Gem".into(), decimals: 2, supply_cap: None };
        let (height, Created::Asset(asset)) =
            self.apply_operation(SELLER, MarketOperation::CreateAsset(terms).into()).await?
        else {
            bail!("the receipt of create_asset names no asset");
        };
        print_step(height, format!("account {SELLER} issued asset {asset}, \"Gem\""));
        Ok(asset)
    }

    async fn create_relics(&self) -> Result<CollectionId> {
        let metadata = Document { uri: String::new(), hash: Hash::ZERO };
        let terms = CollectionTerms {
            name: "Relics".into(),
            supply_cap: 1_000_000,
            metadata,
            royalty_ppm: 50_000,
        };
        match self.apply_operation(SELLER, Operation::CreateCollection(terms.into())).await? {
            (_, Created::Collection(collection)) => Ok(collection),
            _ => bail!("the receipt of create_collection names no collection"),
        }
    }

    async fn open_scratch_cards(&self) -> Result<TableId> {
        let prizes = CARD_PRIZES.map(|(count, coins)| {
            (count, TablePrize::Amount { asset: AssetId::COIN, amount: Amount(coins) })
        });
        let outcomes = prizes.into_iter().chain([(LOSING_CARD_COUNT, TablePrize::Nothing)]);
        self.open_table("Lucky scratch cards", TableKind::Series, CARD_PRICE, outcomes).await
    }

    async fn open_table(
        &self,
        name: &str,
        kind: TableKind,
        price: Amount,
        outcomes: impl IntoIterator<Item = (u32, TablePrize)>,
    ) -> Result<TableId> {
        let outcomes =
            outcomes.into_iter().map(|(weight, prize)| TableOutcome { weight, prize }).collect();
        let terms = TableTerms { name: name.into(), kind, asset: AssetId::COIN, price, outcomes };
        let (height, Created::Table(table)) =
            self.apply_operation(SELLER, MarketOperation::CreateTable(terms).into()).await?
        else {
            bail!("the receipt of create_table names no table");
        };
        print_step(
            height,
            format!("account {SELLER} opened prize table {table}, {name:?}, at {price} coins"),
        );
        Ok(table)
    }

    async fn make_offer(
        &self,
        bidder: AccountId,
        collection: CollectionId,
        asset: AssetId,
        price: Amount,
    ) -> Result<()> {
        let expiry_time_ms =
            self.client.get_quote().await?.timestamp_ms + VISITOR_DRAW_DURATION.as_millis() as u64;
        let target = OfferTarget::Collection(collection);
        let terms =
            OfferTerms { target, asset, price, quantity: 3, expiry_time_ms, commission: None };
        let (height, _) =
            self.apply_operation(bidder, MarketOperation::CreateOffer(terms).into()).await?;
        let unit = self.client.get_asset_unit(asset).await?;
        let price = unit.format_amount(price);
        print_step(
            height,
            format!("account {bidder} offered {price} {unit} for items of collection {collection}"),
        );
        Ok(())
    }

    async fn open_box(&self, table: TableId) -> Result<()> {
        let record = self.client.get_prize_table(table).await?.value;
        let request = create_play_request(table, &record, 1, ITEM_BUYER);
        let play =
            self.client.execute_play(&self.manifest.create_signer(ITEM_BUYER), request).await?;
        let result = play
            .result
            .with_context(|| format!("the play has outcome {:?}", play.execution.outcome))??;
        let outcome_index = result.outcome_indices[0];
        print_step(
            result.id.height,
            format!(
                "account {ITEM_BUYER} played table {table}, with the verified outcome {outcome_index}"
            ),
        );
        Ok(())
    }
}
