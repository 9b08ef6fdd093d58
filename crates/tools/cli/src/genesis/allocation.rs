//! The allocation file: the initial balance of each account, as CSV or JSON.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_types::{Account, AccountId, Amount, Parameters};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::files::{count_newlines, read_text_file};

const MAX_FILE_BYTES: u64 = 4 << 30;
const CSV_HEADER: [&str; 2] = ["public_key", "balance"];

/// An account, and the number of the line that holds its `public_key`.
type Entry = (usize, Account);

/// Builds the genesis ledger: `owner_accounts`, and then the file's other accounts in order.
///
/// An owner that the file does not list has no coins. No account pays for `bonded_coins`.
pub fn read_allocation(
    path: &Path,
    owner_accounts: &BTreeMap<Ed25519PublicKey, AccountId>,
    bonded_coins: Amount,
    parameters: &Parameters,
) -> Result<Ledger> {
    read_text_file(path, MAX_FILE_BYTES)
        .and_then(|text| build_ledger(&text, owner_accounts, bonded_coins, parameters))
        .with_context(|| format!("--allocation {}", path.display()))
}

fn build_ledger(
    text: &str,
    owner_accounts: &BTreeMap<Ed25519PublicKey, AccountId>,
    bonded_coins: Amount,
    parameters: &Parameters,
) -> Result<Ledger> {
    let is_json = text.trim_start().starts_with(['[', '{']);
    let entries = if is_json { parse_json(text)? } else { parse_csv(text)? };
    ensure!(!entries.is_empty(), "the file lists no account");
    let mut accounts: Vec<_> =
        owner_accounts.keys().map(|&public_key| Account::new(public_key, Amount(0))).collect();
    accounts.sort_by_key(|account| owner_accounts[&account.public_key]);
    let (mut line_numbers, mut supply) = (BTreeMap::new(), 0u64);
    for (line_number, account) in entries {
        if let Some(first_line_number) = line_numbers.insert(account.public_key, line_number) {
            bail!("line {line_number}: public_key repeats that of line {first_line_number}");
        }
        supply = supply.checked_add(account.balance.0).with_context(|| {
            format!("line {line_number}: the sum of the balances exceeds {}", u64::MAX)
        })?;
        match owner_accounts.get(&account.public_key) {
            Some(owner) => accounts[owner.to_index()] = account,
            None => accounts.push(account),
        }
    }
    let mut builder = LedgerBuilder::new();
    builder.set_bonded_coins(bonded_coins);
    accounts.into_iter().for_each(|account| builder.add_account(account));
    Ok(builder.build(parameters)?)
}

/// Neither field can contain a comma, a quote or a line break, so a line is a record.
fn parse_csv(text: &str) -> Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for (line_number, line) in (1..).zip(text.lines()) {
        let fields: Vec<_> = line.split(',').map(|field| remove_quotes(field.trim())).collect();
        let is_header = entries.is_empty() && fields == CSV_HEADER;
        if is_header || fields.iter().all(|field| field.is_empty()) {
            continue;
        }
        let [public_key, balance] = fields[..] else {
            bail!("line {line_number}: {} fields; expected public_key,balance", fields.len());
        };
        entries.push(parse_entry(line_number, public_key, balance)?);
    }
    Ok(entries)
}

fn parse_json(text: &str) -> Result<Vec<Entry>> {
    /// The values borrow from `text`, which gives their lines and keeps a balance exact.
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct JsonEntry<'a> {
        #[serde(borrow)]
        public_key: &'a RawValue,
        balance: &'a RawValue,
    }
    let (mut line_number, mut offset) = (1, 0);
    let convert_entry = |JsonEntry { public_key, balance }| {
        let key_offset = public_key.get().as_ptr().addr() - text.as_ptr().addr();
        line_number += count_newlines(&text.as_bytes()[offset..key_offset]);
        offset = key_offset;
        parse_entry(line_number, remove_quotes(public_key.get()), remove_quotes(balance.get()))
    };
    serde_json::from_str::<Vec<JsonEntry>>(text)?.into_iter().map(convert_entry).collect()
}

fn remove_quotes(field: &str) -> &str {
    field.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(field)
}

fn parse_entry(line_number: usize, public_key: &str, balance: &str) -> Result<Entry> {
    let public_key =
        public_key.parse().with_context(|| format!("line {line_number}: public_key"))?;
    ensure!(!is_weak_key(&public_key), "line {line_number}: public_key is not a valid Ed25519 key");
    let balance = balance.parse().map(Amount).with_context(|| {
        format!("line {line_number}: balance is {balance}; expected an integer, 0 to {}", u64::MAX)
    })?;
    Ok((line_number, Account::new(public_key, balance)))
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::ed25519::SigningKey;

    use super::*;

    fn create_keys() -> [Ed25519PublicKey; 3] {
        [1, 2, 3].map(|byte| SigningKey::from_seed(&[byte; 32]).get_public_key())
    }

    #[test]
    fn lists_owners_first_in_both_formats() {
        let [funded_owner, unfunded_owner, user] = create_keys();
        let owners = BTreeMap::from([(unfunded_owner, AccountId(0)), (funded_owner, AccountId(1))]);
        let expected = [(unfunded_owner, 0), (funded_owner, 7), (user, 9_007_199_254_740_993)]
            .map(|(public_key, balance)| Account::new(public_key, Amount(balance)));
        for text in [
            format!(
                "public_key,balance\r\n\r\n{user}, 9007199254740993\r\n,\r\n\"{funded_owner}\",7"
            ),
            format!(
                r#" [{{"public_key": "{user}", "balance": 9007199254740993}},
                {{"balance": "7", "public_key": "{funded_owner}"}}]"#
            ),
        ] {
            let ledger = build_ledger(&text, &owners, Amount(0), &Parameters::default()).unwrap();
            let accounts: Vec<_> =
                (0..).map_while(|id| ledger.get_account(AccountId(id))).collect();
            assert_eq!(accounts, expected);
        }
    }

    #[test]
    fn names_line_of_invalid_entry() {
        let [key, other_key, _] = create_keys();
        let entry = format!(r#"{{"public_key": "{key}", "balance": 1}}"#);
        for (text, expected_text) in [
            (format!("\r\n{key},1\r\n\r\n{key},2"), "line 4: public_key repeats that of line 2"),
            (format!("{key},-1"), "line 1: balance is -1"),
            (format!("{key},1,000"), "line 1: 3 fields"),
            (format!("{key},{}\n{other_key},1", u64::MAX), "line 2: the sum of the balances"),
            ("\nabc,1".to_owned(), "line 2: public_key: expected 64 hex digits"),
            (format!("{},1", "0".repeat(64)), "line 1: public_key is not a valid"),
            (format!("[\n{entry},\n\n{entry}]"), "line 4: public_key repeats that of line 2"),
            (format!("[\n{}]", entry.replace(": 1}", ": 1.5}")), "line 2: balance is 1.5"),
            (format!("[\n{}]", entry.replace("balance", "coins")), "line 2"),
            ("public_key,balance\n".to_owned(), "lists no account"),
        ] {
            let message = format!(
                "{:#}",
                build_ledger(&text, &BTreeMap::new(), Amount(0), &Parameters::default())
                    .err()
                    .unwrap()
            );
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
