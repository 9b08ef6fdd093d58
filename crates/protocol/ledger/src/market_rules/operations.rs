//! The effect of each market operation.

use dervanta_types::*;

use crate::Ledger;
use crate::execution::BlockScope;

impl Ledger {
    pub(crate) fn dispatch_market_operation(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        sender: AccountId,
        operation: &MarketOperation,
    ) -> Result<Created, Failure> {
        use MarketOperation::*;

        let context = scope.context;
        match *operation {
            CreateAsset(ref terms) => return self.create_asset(sender, terms).map(Created::Asset),
            MintAsset { asset, amount, recipient } => {
                self.mint_asset(sender, asset, amount, recipient)?;
            }
            TransferAsset { asset, amount, recipient } => {
                self.check_asset(asset)?;
                self.transfer_asset([sender, recipient], asset, amount, BalanceCause::Transfer)?;
            }
            BurnAsset { asset, amount } => self.burn_asset(sender, asset, amount)?,
            BuyTickets { draw, ticket_count, asset, total } => {
                let purchase = Purchase { buyer: sender, ticket_count };
                return self.buy_tickets(body, draw, purchase, (asset, Some(total)), context);
            }
            ListItem { item, listing } => {
                self.list_with_terms(scope, body, sender, item, listing)?
            }
            BuyItem { item, asset, price } => {
                self.buy_with_asset(sender, item, (asset, price), context)?;
            }
            CreateTable(ref terms) => return self.create_table(sender, terms).map(Created::Table),
            Play(request) => return self.buy_plays(scope, sender, request),
            CloseTable { table } => self.close_table(sender, table)?,
            CreateOffer(terms) => {
                return self.create_offer(sender, terms, context).map(Created::Offer);
            }
            AcceptOffer { offer, item, asset, proceeds } => {
                self.accept_offer(sender, offer, item, (asset, proceeds), context)?;
            }
            CreateGrant { ref terms, version } => {
                return self.create_grant(sender, terms, version, context).map(Created::Grant);
            }
            RevokeGrant { grant } => self.revoke_grant(sender, grant)?,
            RevokeAllGrants => {
                self.end_grants(sender);
                self.replace_grant_version(sender);
            }
            CancelOffer { offer } => self.cancel_offer(sender, offer)?,
        }
        Ok(Created::Nothing)
    }
}
