//! The entries of a batch.

use crate::encoding::get_encoded_size;
use crate::{ChainId, Height, Transaction, TransactionId, ValidatorTransaction};

/// One element of a batch. Its encoding has one variant for each format of a [`Transaction`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Entry {
    /// Executed by the ledger.
    Account(Transaction),
    /// Executed by the membership state machine.
    Validator(Box<ValidatorTransaction>),
}

impl Entry {
    /// Returns the ID of the transaction.
    pub fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        match self {
            Self::Account(transaction) => transaction.body.compute_id(chain_id),
            Self::Validator(transaction) => transaction.body.compute_id(chain_id),
        }
    }

    /// Returns what the entry counts toward batches, queues and blocks: its size and its surcharge.
    pub fn get_weight(&self) -> usize {
        get_encoded_size(self) + self.get_surcharge()
    }

    /// Returns the number of signatures, with the cosignatures.
    pub fn count_signatures(&self) -> usize {
        match self {
            Self::Account(transaction) => 1 + transaction.cosignatures.len(),
            Self::Validator(_) => 1,
        }
    }

    pub(crate) fn get_surcharge(&self) -> usize {
        match self {
            Self::Account(transaction) => transaction.body.get_surcharge(),
            Self::Validator(_) => 0,
        }
    }

    /// Returns the sender's signature and then the cosignatures. The ID covers all other bytes.
    pub fn iter_signatures(&self) -> impl Iterator<Item = &[u8; 64]> {
        let (signature, cosignatures) = match self {
            Self::Account(transaction) => (&transaction.signature, &*transaction.cosignatures),
            Self::Validator(transaction) => (&transaction.signature, &[][..]),
        };
        std::iter::once(signature).chain(cosignatures).map(|signature| &signature.0)
    }

    /// Returns the account transaction, if the entry is one.
    pub fn into_transaction(self) -> Option<Transaction> {
        match self {
            Self::Account(transaction) => Some(transaction),
            Self::Validator(_) => None,
        }
    }

    /// Returns the last height at which the transaction may execute.
    pub fn get_expiry(&self) -> Height {
        match self {
            Self::Account(transaction) => transaction.body.expiry,
            Self::Validator(transaction) => transaction.body.get_expiry(),
        }
    }
}
