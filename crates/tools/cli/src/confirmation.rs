//! Confirmation of payments that a typing error could have caused.

use std::io::{IsTerminal, stderr, stdin};

use anyhow::{Result, ensure};
use dervanta_client::{AssetUnit, Client};
use dervanta_types::{Amount, AssetId};

use crate::address::AccountArgument;
use crate::options::GlobalOptions;
use crate::output::escape_text;

/// The largest payment that needs no confirmation, as a multiple of the chain's base fee.
const MAX_UNCONFIRMED_FEE_COUNT: u64 = 1000;

pub fn get_max_unconfirmed_amount(client: &Client) -> Amount {
    let base_fee = client.get_genesis().parameters.transaction_fee.0.max(1);
    Amount(base_fee.saturating_mul(MAX_UNCONFIRMED_FEE_COUNT))
}

pub fn is_interactive(options: &GlobalOptions) -> bool {
    !options.json && stdin().is_terminal() && stderr().is_terminal()
}

/// Fails unless the user answers `question` with yes.
pub fn prompt_confirmation(question: &str) -> Result<()> {
    eprint!("{} [y/N] ", escape_text(question));
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    let is_confirmed = matches!(answer.trim().to_ascii_lowercase().as_str(), "y" | "yes");
    ensure!(is_confirmed, "the transaction is not confirmed; nothing was signed");
    Ok(())
}

/// An index has no checksum, so a user at a terminal compares the address that it stands for.
pub fn confirm_recipient(options: &GlobalOptions, recipient: &AccountArgument) -> Result<()> {
    match recipient {
        AccountArgument::Index(account) if is_interactive(options) => {
            let address = account.format_address(&options.require_chain_id()?);
            prompt_confirmation(&format!("Is {address} the recipient's address?"))
        }
        _ => Ok(()),
    }
}

/// Fails if a `cost` that no argument states is high, and has no confirmation. The value of an asset
/// is unknown, so any amount of it counts as high.
pub fn confirm_payment(
    options: &GlobalOptions,
    client: &Client,
    (unit, cost): (&AssetUnit, Amount),
    offer: &str,
) -> Result<()> {
    let max_coins = get_max_unconfirmed_amount(client);
    let (max_amount, advice) = match unit.id {
        AssetId::COIN => (max_coins, format!("above {max_coins} coins, pass it as --total")),
        _ => (Amount(0), "pass it as --total and --asset".into()),
    };
    if cost <= max_amount {
        return Ok(());
    }
    ensure!(is_interactive(options), "the price is {offer}; {advice}. Nothing was sent");
    prompt_confirmation(&format!("Pay {}?", unit.describe_amount(cost)))
}
