//! The `draw odds` and `draw buy` commands.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use dervanta_client::{
    AssetUnit, Client, ClientError, LowestOdds, TransactionBuilder, compute_lowest_mean,
    compute_lowest_odds, compute_odds_at_cap,
};
use dervanta_types::{Amount, AssetId, Draw, DrawId, MarketOperation, Operation};
use serde_json::json;

use crate::amounts::{DecimalAmount, add_display_amounts};
use crate::confirmation::confirm_payment;
use crate::options::GlobalOptions;
use crate::output::{merge_objects, print_note};
use crate::send::report_precheck;
use crate::signing::TransactionOptions;

#[derive(clap::Args)]
pub struct TicketArguments {
    /// Index of the draw
    draw: DrawId,
    /// Number of tickets
    #[arg(long = "tickets", default_value_t = 1)]
    ticket_count: u32,
}

#[derive(clap::Args)]
pub struct PurchaseArguments {
    #[command(flatten)]
    tickets: TicketArguments,
    /// The expected price of all the tickets; without it, one in an asset or above 1,000 base fees
    /// needs a confirmation at the terminal
    #[arg(long, value_name = "AMOUNT")]
    total: Option<DecimalAmount>,
    /// The asset of --total; 0 is the coin
    #[arg(long, default_value = "0", requires = "total")]
    asset: AssetId,
    #[command(flatten)]
    transaction: TransactionOptions,
}

impl TicketArguments {
    pub async fn print_odds(&self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let (draw, total) = self.read_offer(&client).await?;
        report_precheck(options, client.check_draw_on_sale(self.draw, &draw).await)?;
        let offer = json!({
            "draw": self.draw,
            "name": draw.terms.name,
            "ticket_count": self.ticket_count,
            "ticket_cap": draw.terms.ticket_cap,
            "asset": draw.get_asset(),
            "total": total,
        });
        let odds = compute_lowest_odds(&draw, self.ticket_count).with_context(|| {
            format!(
                "--tickets is {}, which draw {} no longer has on sale",
                self.ticket_count, self.draw
            )
        })?;
        let mut fields = merge_objects(offer, json!(odds));
        fields["at_cap"] = json!(compute_odds_at_cap(&draw, self.ticket_count));
        let means = describe_asset_means(&client, &draw, self.ticket_count).await?;
        if !means.is_empty() {
            fields["expected_assets"] = json!(means);
        }
        options.print_result(&add_display_amounts(&client, fields).await?)
    }

    /// Returns the draw and the price of the tickets.
    async fn read_offer(&self, client: &Client) -> Result<(Draw, Amount)> {
        let purchase = Operation::BuyTickets { draw: self.draw, ticket_count: self.ticket_count };
        purchase.check_form().map_err(ClientError::from)?;
        let draw = client.retry_draw_read(|| client.get_draw(self.draw)).await?.value;
        let cost = draw.terms.compute_ticket_cost(self.ticket_count);
        let cost = (u64::try_from(cost).ok())
            .with_context(|| format!("the tickets cost {cost}, which exceeds any balance"))?;
        Ok((draw, Amount(cost)))
    }
}

impl PurchaseArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let TicketArguments { draw: id, ticket_count } = self.tickets;
        let client = options.connect_client().await?;
        let ((draw, cost), sender) = tokio::try_join!(
            self.tickets.read_offer(&client),
            self.transaction.select_sender(options, &client)
        )?;
        let (asset, total) = match &self.total {
            Some(total) => (self.asset, total.resolve_amount(&client, self.asset).await?),
            None => (draw.get_asset(), cost),
        };
        let operation = match asset {
            AssetId::COIN => Operation::BuyTicketsWithTotal { draw: id, ticket_count, total },
            _ => MarketOperation::BuyTickets { draw: id, ticket_count, asset, total }.into(),
        };
        if let Err(error) = client.check_draw_on_sale(id, &draw).await {
            self.transaction.check_earlier_run(options, &client, sender, operation).await?;
            return report_precheck(options, Err(error));
        }
        let unit = client.get_asset_unit(draw.get_asset()).await?;
        self.confirm_offer(options, &client, &draw, (&unit, cost)).await?;

        let builder =
            TransactionBuilder::new(sender, operation).with_close_time(draw.terms.close_time_ms);
        let builder = draw
            .get_admission_key()
            .into_iter()
            .fold(builder, TransactionBuilder::add_cosigning_key);
        self.transaction.execute_builder(options, &client, builder).await
    }

    /// Prints the price and the odds, and fails if a high price has no confirmation.
    async fn confirm_offer(
        &self,
        options: &GlobalOptions,
        client: &Client,
        draw: &Draw,
        (unit, cost): (&AssetUnit, Amount),
    ) -> Result<()> {
        let TicketArguments { draw: id, ticket_count } = self.tickets;
        let noun = if ticket_count == 1 { "ticket" } else { "tickets" };
        let price = unit.describe_amount(cost);
        let offer = format!("{price} for {ticket_count} {noun} of draw {id} ({})", draw.terms.name);
        if !options.json {
            print_note(format!("Total: {offer}"));
            if let Some(LowestOdds { odds, .. }) = compute_lowest_odds(draw, ticket_count) {
                let mut means = describe_asset_means(client, draw, ticket_count).await?;
                if means.is_empty() || odds.expected_coins > 0.0 {
                    means.insert(0, format!("{:.2} coins", odds.expected_coins));
                }
                print_note(format!(
                    "Lowest odds, however many tickets sell: 1 in {:.1} to win, and {} on average",
                    odds.win_probability.recip(),
                    means.join(" and ")
                ));
            }
        }
        if self.total.is_some() {
            Ok(())
        } else {
            confirm_payment(options, client, (unit, cost), &offer)
        }
    }
}

/// Returns the lowest mean win of `ticket_count` tickets in each asset of the prizes but the coin.
async fn describe_asset_means(
    client: &Client,
    draw: &Draw,
    ticket_count: u32,
) -> Result<Vec<String>> {
    let assets = draw.terms.iter_escrowed_amounts(&draw.rules, 0).map(|(asset, _)| asset);
    let mut means = Vec::new();
    for asset in BTreeSet::from_iter(assets.filter(|&asset| asset != AssetId::COIN)) {
        let unit = client.get_asset_unit(asset).await?;
        let mean = compute_lowest_mean(draw, ticket_count, asset).unwrap_or(0.0);
        let precision = usize::from(unit.decimals).max(2);
        means.push(format!("{:.precision$} {unit}", mean / 10_f64.powi(unit.decimals.into())));
    }
    Ok(means)
}
