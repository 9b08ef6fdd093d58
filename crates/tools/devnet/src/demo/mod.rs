//! A prize draw, an item trade and a market on a devnet, through the SDK.
//!
//! The client trusts only the chain ID, so every printed result has been verified.

mod market;

use std::env;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_client::{Client, SendOutcome, TransactionBuilder, VerifiedDraw};
use dervanta_types::{
    AccountId, Amount, Created, DrawId, DrawTerms, Height, ItemId, Operation, Outcome, Owner,
    Prize, TableId, Winner,
};
use futures::future::try_join_all;

use crate::{Devnet, DevnetManifest};

/// The account that creates the draw and sells the item.
const SELLER: AccountId = AccountId(0);
/// The buyers of each draw, each with its number of tickets.
const TICKET_BUYERS: [(AccountId, u32); 3] =
    [(AccountId(1), 5), (AccountId(2), 3), (AccountId(3), 2)];
const ITEM_BUYER: AccountId = AccountId(1);
const TICKET_PRICE: Amount = Amount(200);
const COIN_PRIZES: [Amount; 2] = [Amount(1000), Amount(500)];
const ITEM_PRICE: Amount = Amount(750);
/// Tickets that remain in the open draw. A visitor who buys them sees the draw settle.
const VISITOR_TICKET_COUNT: u32 = 5;
const VISITOR_DRAW_DURATION: Duration = Duration::from_hours(24);
/// The names and prices of the items that stay on sale.
const LISTINGS: [(&str, Amount); 3] = [
    ("Oak shield", Amount(300)),
    ("Silver compass", Amount(1200)),
    ("Phoenix feather", Amount(5000)),
];
/// Limit for each step, in round intervals, in addition to the SDK's default timeout.
const TIMEOUT_ROUND_COUNT: u32 = 10;

/// The verified results of [`run_demo`].
#[derive(Debug, Clone)]
pub struct DemoResult {
    /// The settled draw.
    pub draw_id: DrawId,
    /// Its ticket list, beacon and winners.
    pub draw: VerifiedDraw,
    /// The item that account 1 bought from account 0.
    pub item_id: ItemId,
    /// The draw that stays open for a visitor.
    pub open_draw_id: DrawId,
    /// The loot box that stays open.
    pub table_id: TableId,
}

/// Plays a draw and a trade with accounts 0 to 3, and prints each step. It leaves an open draw,
/// some listings and a market, and can be repeated.
pub async fn run_demo(manifest: &DevnetManifest) -> Result<DemoResult> {
    let account_count = manifest.account_count;
    ensure!(account_count >= 4, "--accounts is {account_count}; the demo requires at least 4");
    let demo = Demo::connect(manifest).await?;
    println!("\nPrize draw");
    let draw_id = demo.sell_out_draw().await?;
    let draw = demo.verify_settlement(draw_id).await?;
    println!("\nItem trade");
    let item_id = demo.trade_item().await?;
    println!("\nFor a visitor");
    let listings = LISTINGS.map(|(name, price)| demo.list_new_item(name, price));
    let (open_draw_id, table_id, _) = tokio::try_join!(
        demo.open_visitor_draw(),
        Box::pin(demo.open_market()),
        try_join_all(listings)
    )?;
    Ok(DemoResult { draw_id, draw, item_id, open_draw_id, table_id })
}

/// Prints shell commands that inspect `result` and continue from it.
pub fn print_commands(
    devnet: &Devnet,
    result: &DemoResult,
    explorer_url: Option<&str>,
) -> Result<()> {
    let DemoResult { draw_id, draw, item_id, open_draw_id, table_id } = result;
    let program = quote_path(&env::current_exe()?)?;
    let manifest_path = quote_path(&devnet.get_manifest_path())?;
    let wallet_path = quote_path(&devnet.get_wallet_path(ITEM_BUYER))?;
    println!("\nThe network runs until Ctrl-C. In another terminal:\n");
    println!("  export DERVANTA_DEVNET={manifest_path}");
    println!("  export DERVANTA_WALLET={wallet_path}");
    for arguments in [
        "status".to_owned(),
        format!("draw verify {draw_id}"),
        format!("draw export {draw_id} --output proof.json"),
        "draw verify --file proof.json".to_owned(),
        format!("beacon verify {}", draw.beacon.height),
        format!("item show {item_id}"),
        format!("item list {item_id} --price 900"),
        format!("draw buy {open_draw_id} --tickets 2"),
        format!("prize-table play {table_id}"),
    ] {
        println!("  {program} {arguments}");
    }
    if let Some(explorer_url) = explorer_url {
        println!("\nOr open the explorer: {explorer_url}");
    }
    Ok(())
}

fn quote_path(path: &Path) -> Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into_owned())
}

struct Demo<'a> {
    manifest: &'a DevnetManifest,
    client: Client,
    step_timeout: Duration,
}

impl<'a> Demo<'a> {
    async fn connect(manifest: &'a DevnetManifest) -> Result<Self> {
        let mut config = manifest.create_client_config();
        let genesis = Genesis::open(&manifest.genesis_directory)?;
        let round_interval = Duration::from_millis(genesis.header.parameters.round_interval_ms);
        config.send_timeout += round_interval * TIMEOUT_ROUND_COUNT;
        let step_timeout = config.send_timeout;
        Ok(Self { manifest, client: Client::connect(config).await?, step_timeout })
    }

    async fn sell_out_draw(&self) -> Result<DrawId> {
        self.open_draw("Demo draw", 0, self.step_timeout * 3).await
    }

    async fn open_visitor_draw(&self) -> Result<DrawId> {
        self.open_draw("Visitors' raffle", VISITOR_TICKET_COUNT, VISITOR_DRAW_DURATION).await
    }

    /// Creates a draw, and sells all but `unsold_count` of its tickets to [`TICKET_BUYERS`].
    async fn open_draw(&self, name: &str, unsold_count: u32, duration: Duration) -> Result<DrawId> {
        let sold_count: u32 = TICKET_BUYERS.iter().map(|(_, ticket_count)| ticket_count).sum();
        let ticket_cap = sold_count + unsold_count;
        let now_ms = self.client.get_state().await?.value.get_statement().timestamp_ms;
        let terms = DrawTerms {
            name: name.to_owned(),
            ticket_price: TICKET_PRICE,
            ticket_cap,
            close_time_ms: now_ms + u64::try_from(duration.as_millis())?,
            prizes: COIN_PRIZES.map(Prize::Coins).to_vec(),
        };
        let operation = Operation::CreateDraw(Box::new(terms));
        let (height, Created::Draw(draw)) = self.apply_operation(SELLER, operation).await? else {
            bail!("the receipt of create_draw names no draw");
        };
        print_step(
            height,
            format!(
                "account {SELLER} opened draw {draw}: {ticket_cap} tickets at {TICKET_PRICE} coins"
            ),
        );
        try_join_all(TICKET_BUYERS.map(|(buyer, ticket_count)| async move {
            let operation = Operation::BuyTickets { draw, ticket_count };
            let (height, _) = self.apply_operation(buyer, operation).await?;
            print_step(
                height,
                format!("account {buyer} bought {ticket_count} tickets of draw {draw}"),
            );
            anyhow::Ok(())
        }))
        .await?;
        Ok(draw)
    }

    async fn verify_settlement(&self, draw_id: DrawId) -> Result<VerifiedDraw> {
        self.client.wait_for_settlement(draw_id, self.step_timeout).await?;
        let draw = self.client.verify_draw(draw_id).await?;
        let beacon = &draw.beacon;
        print_step(beacon.height, format!("group {} signed the deciding beacon", beacon.group_id));
        for (Winner { ticket, account }, prize) in draw.winners.iter().zip(COIN_PRIZES) {
            print_step(
                beacon.height,
                format!("account {account} won {prize} coins with ticket {ticket}"),
            );
        }
        println!(
            "  Verified: the winners follow from the ticket list and randomness {}",
            beacon.randomness
        );
        Ok(draw)
    }

    async fn list_new_item(&self, name: &str, price: Amount) -> Result<ItemId> {
        let operation = Operation::MintItem { name: name.to_owned() };
        let (height, Created::Item(item)) = self.apply_operation(SELLER, operation).await? else {
            bail!("the receipt of mint_item names no item");
        };
        print_step(height, format!("account {SELLER} minted item {item}, {name:?}"));
        let version = self.client.get_item(item).await?.value.version;
        let listing = TransactionBuilder::new(SELLER, Operation::ListItem { item, price });
        let (height, _) =
            self.apply_builder(SELLER, listing.with_item_version(item, version)).await?;
        print_step(height, format!("account {SELLER} listed item {item} for {price} coins"));
        Ok(item)
    }

    async fn trade_item(&self) -> Result<ItemId> {
        let price = ITEM_PRICE;
        let item = self.list_new_item("Obsidian sword", price).await?;
        let (height, _) =
            self.apply_operation(ITEM_BUYER, Operation::BuyItem { item, price }).await?;
        print_step(height, format!("account {ITEM_BUYER} bought it"));

        let record = self.client.get_item(item).await?;
        let owner = record.value.owner;
        ensure!(
            owner == Owner::Account(ITEM_BUYER),
            "owner of item {item} is {owner:?}; expected account {ITEM_BUYER}"
        );
        println!("  Verified: account {ITEM_BUYER} owns item {item} at height {}", record.height);
        Ok(item)
    }

    /// Returns the height and the result of `operation`, or an error unless it was applied.
    async fn apply_operation(
        &self,
        sender: AccountId,
        operation: Operation,
    ) -> Result<(Height, Created)> {
        self.apply_builder(sender, TransactionBuilder::new(sender, operation)).await
    }

    async fn apply_builder(
        &self,
        sender: AccountId,
        builder: TransactionBuilder,
    ) -> Result<(Height, Created)> {
        let signer = self.manifest.create_signer(sender);
        let execution = (self.client.execute_builder(&signer, builder).await)
            .with_context(|| format!("cannot send a transaction of account {sender}"))?;
        match execution.outcome {
            SendOutcome::Final { height, outcome: Outcome::Applied(created), .. } => {
                Ok((height, created))
            }
            outcome => bail!("{:?} has outcome {outcome:?}", execution.transaction.body),
        }
    }
}

fn print_step(height: Height, description: String) {
    println!("  Height {height}: {description}");
}
