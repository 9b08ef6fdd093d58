//! An account on the command line: its index, or its address with a checksum.

use std::str::FromStr;

use anyhow::{Context, Result};
use dervanta_types::{AccountId, AddressError, ChainId};

use crate::options::GlobalOptions;

#[derive(Clone)]
pub enum AccountArgument {
    Index(AccountId),
    /// A well-formed address, whose checksum depends on the chain.
    Address(String),
}

impl FromStr for AccountArgument {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        match (text.parse(), AccountId::parse_address(text, &ChainId([0; 32]))) {
            (Ok(index), _) => Ok(Self::Index(index)),
            (_, Err(error @ AddressError::Malformed)) => {
                Err(format!("expected an account's index or address; {error}"))
            }
            _ => Ok(Self::Address(text.to_owned())),
        }
    }
}

impl GlobalOptions {
    pub fn resolve_account(&self, argument: &AccountArgument) -> Result<AccountId> {
        match argument {
            AccountArgument::Index(index) => Ok(*index),
            AccountArgument::Address(text) => {
                AccountId::parse_address(text, &self.require_chain_id()?).context(text.clone())
            }
        }
    }

    pub fn resolve_optional_account(
        &self,
        argument: Option<AccountArgument>,
    ) -> Result<Option<AccountId>> {
        argument.map(|argument| self.resolve_account(&argument)).transpose()
    }

    pub fn resolve_accounts(&self, arguments: &[AccountArgument]) -> Result<Vec<AccountId>> {
        arguments.iter().map(|argument| self.resolve_account(argument)).collect()
    }
}
