//! Prizes and commissions on the command line.

use std::str::FromStr;

use anyhow::{Context, Result, bail};
use dervanta_client::Client;
use dervanta_types::{AssetId, Commission, TablePrize};

use crate::address::AccountArgument;
use crate::amounts::DecimalAmount;
use crate::options::GlobalOptions;

#[derive(Clone)]
pub enum PrizeArgument {
    Amount(AssetId, DecimalAmount),
    Other(TablePrize),
}

impl FromStr for PrizeArgument {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        Ok(match Vec::from_iter(text.to_ascii_lowercase().split(':'))[..] {
            ["coins", amount] => Self::Amount(AssetId::COIN, amount.parse()?),
            ["asset", asset, amount] => Self::Amount(asset.parse()?, amount.parse()?),
            ["item", item] => Self::Other(TablePrize::Item(item.parse()?)),
            ["edition", collection] => Self::Other(TablePrize::Edition(collection.parse()?)),
            ["nothing"] => Self::Other(TablePrize::Nothing),
            _ => bail!(
                "expected coins:AMOUNT or item:INDEX or asset:ASSET:AMOUNT, and in a prize table \
                 also edition:COLLECTION or nothing"
            ),
        })
    }
}

impl PrizeArgument {
    pub async fn resolve_prize(&self, client: &Client) -> Result<TablePrize> {
        Ok(match *self {
            Self::Amount(asset, ref amount) => {
                TablePrize::Amount { asset, amount: amount.resolve_amount(client, asset).await? }
            }
            Self::Other(prize) => prize,
        })
    }
}

#[derive(clap::Args)]
pub struct CommissionOption {
    /// An account that gets PPM millionths of the price of each sale
    #[arg(long, value_name = "ACCOUNT:PPM", value_parser = parse_commission)]
    commission: Option<(AccountArgument, u32)>,
}

impl CommissionOption {
    pub fn resolve_commission(&self, options: &GlobalOptions) -> Result<Option<Commission>> {
        let Some((ref account, share_ppm)) = self.commission else { return Ok(None) };
        Ok(Some(Commission { recipient: options.resolve_account(account)?, share_ppm }))
    }
}

fn parse_commission(text: &str) -> Result<(AccountArgument, u32)> {
    let (account, share_ppm) = text.rsplit_once(':').context("expected ACCOUNT:PPM")?;
    Ok((account.parse().map_err(anyhow::Error::msg)?, share_ppm.parse()?))
}
