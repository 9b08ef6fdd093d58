//! The text form of an account's ID, with a checksum that also covers the chain.

use crate::encoding::hash_value;
use crate::{AccountId, ChainId};

const PREFIX: &str = "dv";

type Checksum = [u8; 4];

/// Reason that a text is not the address of an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum AddressError {
    #[error("an address is `{PREFIX}`, the account's number, `-` and 8 hex digits")]
    Malformed,
    #[error("the address has an invalid checksum: it is mistyped, or belongs to another chain")]
    ChecksumMismatch,
}

impl AccountId {
    /// Returns the address of this account on the chain `chain_id`, such as `dv7-1a2b3c4d`.
    pub fn format_address(self, chain_id: &ChainId) -> String {
        format!("{PREFIX}{self}-{}", hex::encode(self.compute_checksum(chain_id)))
    }

    /// Parses an address of the chain `chain_id`. It ignores case and surrounding white space.
    pub fn parse_address(text: &str, chain_id: &ChainId) -> Result<Self, AddressError> {
        let (account, checksum) =
            split_address(&text.trim().to_ascii_lowercase()).ok_or(AddressError::Malformed)?;
        let is_match = checksum == account.compute_checksum(chain_id);
        is_match.then_some(account).ok_or(AddressError::ChecksumMismatch)
    }

    fn compute_checksum(self, chain_id: &ChainId) -> Checksum {
        let hash = hash_value("dervanta/address", &(chain_id, self));
        *hash.0.first_chunk().expect("a hash has 32 bytes")
    }
}

fn split_address(text: &str) -> Option<(AccountId, Checksum)> {
    let (account, checksum) = text.strip_prefix(PREFIX)?.split_once('-')?;
    Some((account.parse().ok()?, hex::FromHex::from_hex(checksum).ok()?))
}
