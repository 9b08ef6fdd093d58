//! The market, written from its specification.
//!
//! An operation here may write before its last check, so each runs within a savepoint.

mod assets;
mod grants;
mod outcomes;
mod plays;
mod prize_tables;
mod sales;
mod scopes;

use dervanta_types::*;

use super::model::Model;

impl Model {
    pub(super) fn apply_market_operation(
        &mut self,
        body: &TransactionBody,
        sender: AccountId,
        operation: &MarketOperation,
    ) -> Result<Created, Failure> {
        use MarketOperation::*;

        match *operation {
            CreateAsset(ref terms) => {
                let asset = Asset { issuer: sender, terms: terms.clone(), supply: Amount(0) };
                let index = self.market.assets.push_record(asset);
                return Ok(Created::Asset(AssetId(index as u32 + 1)));
            }
            MintAsset { asset, amount, recipient } => {
                self.check_mint(sender, PrizeSource::Asset(asset), amount.0.into())?;
                self.check_account(recipient)?;
                self.mint_units(recipient, asset, amount.0);
            }
            TransferAsset { asset, amount, recipient } => {
                self.check_asset(asset)?;
                self.check_account(recipient)?;
                self.debit_asset(sender, asset, amount.0.into())?;
                self.credit_asset(recipient, asset, amount.0);
            }
            BurnAsset { asset, amount } => self.burn_units(sender, asset, amount.0)?,
            BuyTickets { draw, ticket_count, asset, total } => {
                let purchase = Purchase { buyer: sender, ticket_count };
                return self.buy_tickets(body, draw, purchase, asset, Some(total));
            }
            ListItem { item, listing } => self.list_item(body, sender, item, listing)?,
            BuyItem { item, asset, price } => self.buy_item(sender, item, asset, price)?,
            CreateTable(ref terms) => return self.create_table(sender, terms),
            Play(request) => return self.sell_plays(sender, request),
            CloseTable { table } => self.close_table(sender, table)?,
            CreateOffer(terms) => return self.create_offer(sender, terms),
            AcceptOffer { offer, item, asset, proceeds } => {
                self.accept_offer(sender, offer, item, AssetAmount { asset, amount: proceeds })?;
            }
            CancelOffer { offer } => self.cancel_offer(sender, offer)?,
            CreateGrant { ref terms, version } => return self.create_grant(sender, terms, version),
            RevokeGrant { grant } => self.revoke_grant(sender, grant)?,
            RevokeAllGrants => {
                self.end_all_grants(sender);
                self.replace_grant_version(sender);
            }
        }
        Ok(Created::Nothing)
    }

    /// Returns whether `expiry_time_ms` has passed. The closing time never exceeds the timestamp.
    fn has_expired(&self, expiry_time_ms: u64) -> bool {
        self.timeline.get_current_times().timestamp_ms >= expiry_time_ms
    }
}
