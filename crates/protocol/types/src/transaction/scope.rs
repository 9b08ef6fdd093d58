//! What a transaction that a scoped key signs needs of its grant.

use dervanta_crypto::Ed25519PublicKey;

use super::{
    FormError, MarketOperation, Operation, PlayRequest, TransactionBody, TransactionExtension,
};
use crate::encoding::hash_value;
use crate::{AccountId, Amount, AssetId, BudgetKind, Listing, Permission, ScopedKey};

impl TransactionBody {
    /// Returns the key that signs for the sender, unless that is the account's own.
    #[inline]
    pub fn get_scoped_key(&self) -> Option<&ScopedKey> {
        self.extensions.iter().find_map(|extension| match extension {
            TransactionExtension::ScopedKey(key) => Some(&**key),
            _ => None,
        })
    }

    /// Returns the key that verifies the first signature, if the sender's own is `account_key`.
    #[inline]
    pub fn select_sender_key(&self, account_key: Ed25519PublicKey) -> Ed25519PublicKey {
        self.get_scoped_key().map_or(account_key, |key| key.public_key)
    }

    /// Returns the index of the queue in which nodes hold the transaction: the ID of its payer, or a
    /// value of at least 2^63 if a grant pays. A stolen key thus cannot delay its own revocation.
    #[inline]
    pub fn get_queue_index(&self) -> u64 {
        let payer = self.get_payer();
        let key = self.get_scoped_key().filter(|_| payer == self.sender);
        // A valid batch can name any sender and grant, but only a key that has signed.
        key.map_or(payer.0.into(), |key| {
            let hash = hash_value("dervanta/grant-queue", &(payer, key));
            u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")) | 1 << 63
        })
    }

    /// Checks a body that has a scoped key.
    pub(super) fn check_scope(&self) -> Result<(), FormError> {
        let is_valid = self.operation.get_grant_usage(self.sender).is_some()
            && self.get_group_operations().is_empty()
            && self.get_channel_number().is_none();
        is_valid.then_some(()).ok_or(FormError::OutsideScope)
    }
}

impl Operation {
    /// Returns the permission that a scoped key of `account` needs for the operation, and what it
    /// takes from a budget. Returns `None` if no grant permits the operation.
    pub fn get_grant_usage(&self, account: AccountId) -> Option<(Permission, BudgetKind, Amount)> {
        use BudgetKind::{Editions, Items, Spending};

        let coins = Spending(AssetId::COIN);
        Some(match *self {
            Self::Transfer { amount, .. } => (Permission::Transfer, coins, amount),
            Self::TransferItem { .. } => (Permission::TransferItem, Items, Amount(1)),
            Self::ListItem { .. } => (Permission::Sell, Items, Amount(1)),
            Self::CancelListing { .. } => (Permission::Sell, Items, Amount(0)),
            Self::BuyItem { price, .. } => (Permission::Buy, coins, price),
            Self::BuyTicketsWithTotal { total, .. } => (Permission::BuyTickets, coins, total),
            Self::BurnItem { .. } => (Permission::Burn, Items, Amount(1)),
            Self::MintEditions { collection, count, .. } => {
                (Permission::Mint, Editions(collection), Amount(count.into()))
            }
            Self::Market(ref operation) => return operation.get_grant_usage(account),
            Self::CreateAccount { .. }
            | Self::MintItem { .. }
            | Self::CreateDraw(_)
            | Self::BuyTickets { .. }
            | Self::CancelDraw { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::ChangeKey { .. }
            | Self::SetRecoveryKey { .. }
            | Self::RecoverAccount { .. }
            | Self::CreateCollection(_)
            | Self::CreateDrawWithRules { .. } => return None,
        })
    }
}

impl MarketOperation {
    fn get_grant_usage(&self, account: AccountId) -> Option<(Permission, BudgetKind, Amount)> {
        use BudgetKind::{Items, Minting, Spending};

        Some(match *self {
            Self::MintAsset { asset, amount, .. } => (Permission::Mint, Minting(asset), amount),
            Self::TransferAsset { asset, amount, .. } => {
                (Permission::Transfer, Spending(asset), amount)
            }
            Self::BurnAsset { asset, amount } => (Permission::Burn, Spending(asset), amount),
            Self::BuyTickets { asset, total, .. } => {
                (Permission::BuyTickets, Spending(asset), total)
            }
            Self::ListItem { listing: Listing { commission: None, .. }, .. }
            | Self::AcceptOffer { .. } => (Permission::Sell, Items, Amount(1)),
            Self::BuyItem { asset, price, .. } => (Permission::Buy, Spending(asset), price),
            Self::Play(PlayRequest { asset, total, recipient, .. }) if recipient == account => {
                (Permission::Play, Spending(asset), total)
            }
            Self::CreateAsset(_)
            | Self::ListItem { .. }
            | Self::CreateTable(_)
            | Self::Play(_)
            | Self::CloseTable { .. }
            | Self::CreateOffer(_)
            | Self::CancelOffer { .. }
            | Self::CreateGrant { .. }
            | Self::RevokeGrant { .. }
            | Self::RevokeAllGrants => return None,
        })
    }
}
