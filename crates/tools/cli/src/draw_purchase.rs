//! The `draw odds` and `draw buy` commands.

use anyhow::{Context, Result, ensure};
use dervanta_client::{
    Client, ClientError, TransactionBuilder, compute_lowest_odds, compute_odds_at_cap,
};
use dervanta_types::{Amount, AssetId, Draw, DrawId, Operation};
use serde_json::json;

use crate::confirmation::{get_max_unconfirmed_amount, is_interactive, prompt_confirmation};
use crate::options::GlobalOptions;
use crate::output::{escape_text, merge_objects};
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
    /// The expected price of all the tickets; without it, one above 1,000 base fees needs a
    /// confirmation at the terminal
    #[arg(long, value_name = "COINS")]
    total: Option<Amount>,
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
        options.print_result(&fields)
    }

    /// Returns the draw and the price of the tickets.
    async fn read_offer(&self, client: &Client) -> Result<(Draw, Amount)> {
        let purchase = Operation::BuyTickets { draw: self.draw, ticket_count: self.ticket_count };
        purchase.check_form().map_err(ClientError::from)?;
        let draw = client.retry_draw_read(|| client.get_draw(self.draw)).await?.value;
        ensure!(
            draw.get_asset() == AssetId::COIN,
            "draw {} sells tickets for asset {}; this command supports only coins",
            self.draw,
            draw.get_asset()
        );
        let cost = draw.terms.compute_ticket_cost(self.ticket_count);
        let cost = (u64::try_from(cost).ok())
            .with_context(|| format!("the tickets cost {cost} coins, which exceeds any balance"))?;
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
        report_precheck(options, client.check_draw_on_sale(id, &draw).await)?;
        self.confirm_offer(options, &client, &draw, cost)?;

        let total = self.total.unwrap_or(cost);
        let operation = Operation::BuyTicketsWithTotal { draw: id, ticket_count, total };
        let builder =
            TransactionBuilder::new(sender, operation).with_close_time(draw.terms.close_time_ms);
        let builder = draw
            .get_admission_key()
            .into_iter()
            .fold(builder, TransactionBuilder::add_cosigning_key);
        self.transaction.execute_builder(options, &client, builder).await
    }

    /// Prints the price and the odds, and fails if a high price has no confirmation.
    fn confirm_offer(
        &self,
        options: &GlobalOptions,
        client: &Client,
        draw: &Draw,
        cost: Amount,
    ) -> Result<()> {
        let TicketArguments { draw: id, ticket_count } = self.tickets;
        let noun = if ticket_count == 1 { "ticket" } else { "tickets" };
        let unit = if cost == Amount(1) { "coin" } else { "coins" };
        let offer =
            format!("{cost} {unit} for {ticket_count} {noun} of draw {id} ({})", draw.terms.name);
        if !options.json {
            eprintln!("Total: {}", escape_text(&offer));
            if let Some(lowest) = compute_lowest_odds(draw, ticket_count) {
                eprintln!(
                    "Lowest odds, however many tickets sell: 1 in {:.1} to win, and {:.2} coins on average",
                    lowest.odds.win_probability.recip(),
                    lowest.odds.expected_coins
                );
            }
        }
        let max_amount = get_max_unconfirmed_amount(client);
        if self.total.is_some() || cost <= max_amount {
            return Ok(());
        }
        ensure!(
            is_interactive(options),
            "the price is {offer}; above {max_amount} coins, pass it as --total. Nothing was sent"
        );
        prompt_confirmation(&format!("Pay {cost} coins?"))
    }
}
