//! The operations that a transaction can request.

use dervanta_crypto::Ed25519PublicKey;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::encoding::deserialize_bounded_list;
use crate::{
    AccountId, Amount, BondRequest, CollectionId, CollectionTerms, DrawId, DrawRule, DrawTerms,
    Evidence, ItemId, MAX_RULE_COUNT, MarketOperation, ProtocolVersion, ValidatorId,
};

/// The effect that a transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Creates an account and funds it from the sender's balance.
    CreateAccount {
        /// Key of the new account.
        public_key: Ed25519PublicKey,
        /// Initial balance.
        amount: Amount,
    },
    /// Moves coins to another account.
    Transfer {
        /// Receiving account.
        recipient: AccountId,
        /// Coins to move.
        amount: Amount,
    },
    /// Creates an item that the sender issues and owns.
    MintItem {
        /// Display name.
        name: String,
    },
    /// Gives an item away and cancels its listing, if any.
    TransferItem {
        /// An item that the sender owns.
        item: ItemId,
        /// Receiving account.
        recipient: AccountId,
    },
    /// Offers an item for sale, or changes its price.
    ListItem {
        /// An item that the sender owns.
        item: ItemId,
        /// Asking price.
        price: Amount,
    },
    /// Withdraws an item from sale.
    CancelListing {
        /// A listed item that the sender owns.
        item: ItemId,
    },
    /// Exchanges coins for a listed item atomically.
    BuyItem {
        /// A listed item.
        item: ItemId,
        /// Must equal the asking price, so that the seller cannot raise it in the meantime.
        price: Amount,
    },
    /// Opens a draw and escrows its prizes.
    CreateDraw(Box<DrawTerms>),
    /// Buys consecutive tickets: all of them or none.
    BuyTickets {
        /// An open draw.
        draw: DrawId,
        /// Number of tickets, at least 1.
        ticket_count: u32,
    },
    /// Cancels a draw that has sold no ticket, and returns its prizes.
    CancelDraw {
        /// An open draw that the sender created.
        draw: DrawId,
    },
    /// Bonds a node from the sender's balance. The sender becomes its owner.
    Bond(Box<BondRequest>),
    /// Requests that a validator leaves the set.
    Exit {
        /// A pending or active validator that the sender owns.
        validator: ValidatorId,
    },
    /// Returns an unlocked bond to the sender.
    Withdraw {
        /// An exited or ejected validator that the sender owns.
        validator: ValidatorId,
    },
    /// Slashes a validator that signed two conflicting messages.
    SubmitEvidence(Box<Evidence>),
    /// Destroys an item. Its ID is never used again.
    BurnItem {
        /// An item that the sender owns.
        item: ItemId,
    },
    /// Replaces the sender's key.
    ChangeKey {
        /// The new key, which must cosign.
        public_key: Ed25519PublicKey,
    },
    /// Sets or removes the sender's recovery key. An existing one must cosign.
    SetRecoveryKey {
        /// The key that may replace the sender's from now on.
        recovery_key: Option<Ed25519PublicKey>,
    },
    /// Replaces the key of any account whose recovery key cosigns.
    RecoverAccount {
        /// An account with a recovery key.
        account: AccountId,
        /// The new key, which must also cosign.
        public_key: Ed25519PublicKey,
    },
    /// Creates a collection that the sender issues.
    CreateCollection(Box<CollectionTerms>),
    /// Creates the next items of a collection.
    MintEditions {
        /// A collection that the sender issues.
        collection: CollectionId,
        /// Number of items, from 1 to 10,000.
        count: u32,
        /// Their first owner.
        recipient: AccountId,
    },
    /// Performs `CreateDraw` for a draw with optional rules.
    CreateDrawWithRules {
        /// The terms. They need no prize if `rules` has a tier.
        terms: Box<DrawTerms>,
        /// The rules.
        #[serde(deserialize_with = "deserialize_creator_rules")]
        rules: Vec<DrawRule>,
    },
    /// Performs `BuyTickets` only at the price that the buyer expects.
    BuyTicketsWithTotal {
        /// An open draw.
        draw: DrawId,
        /// Number of tickets, at least 1.
        ticket_count: u32,
        /// Must equal the price of all the tickets.
        total: Amount,
    },
    /// An operation on an asset, a listing with terms, a prize table or an offer.
    Market(Box<MarketOperation>),
    /// Moves a validator's unpaid income to the sender, who must own it.
    WithdrawIncome {
        /// The validator.
        validator: ValidatorId,
    },
}

impl From<MarketOperation> for Operation {
    fn from(operation: MarketOperation) -> Self {
        Self::Market(Box::new(operation))
    }
}

impl Operation {
    /// Returns the content of [`Self::Market`].
    #[inline]
    pub fn get_market_operation(&self) -> Option<&MarketOperation> {
        if let Self::Market(operation) = self { Some(operation) } else { None }
    }

    /// Returns the item, if the operation lists one.
    pub fn get_listed_item(&self) -> Option<ItemId> {
        if let Some(&MarketOperation::ListItem { item, .. }) = self.get_market_operation() {
            return Some(item);
        }
        if let Self::ListItem { item, .. } = *self { Some(item) } else { None }
    }

    /// Returns whether this is a [`MarketOperation`], or creates a draw with an asset or fixed odds.
    pub fn uses_market(&self) -> bool {
        self.get_market_operation().is_some()
            || self.get_draw_terms().is_some_and(|(terms, rules)| terms.uses_market(rules))
    }

    /// Returns the price that a purchase of tickets states.
    pub fn get_ticket_total(&self) -> Option<crate::AssetAmount> {
        let (asset, amount) = if let Self::BuyTicketsWithTotal { total, .. } = *self {
            (crate::AssetId::COIN, total)
        } else if let MarketOperation::BuyTickets { asset, total, .. } =
            *self.get_market_operation()?
        {
            (asset, total)
        } else {
            return None;
        };
        Some(crate::AssetAmount { asset, amount })
    }

    /// Returns the first version whose blocks may hold the operation.
    pub fn get_min_version(&self) -> ProtocolVersion {
        use Operation::*;

        match self {
            Market(_) | WithdrawIncome { .. } => ProtocolVersion::V4,
            CreateDraw(_) | CreateDrawWithRules { .. } if self.uses_market() => ProtocolVersion::V4,
            CreateAccount { .. }
            | Transfer { .. }
            | MintItem { .. }
            | TransferItem { .. }
            | ListItem { .. }
            | CancelListing { .. }
            | BuyItem { .. }
            | CreateDraw(_)
            | BuyTickets { .. }
            | CancelDraw { .. }
            | Bond(_)
            | Exit { .. }
            | Withdraw { .. }
            | SubmitEvidence(_) => ProtocolVersion::V1,
            BurnItem { .. }
            | ChangeKey { .. }
            | SetRecoveryKey { .. }
            | RecoverAccount { .. }
            | CreateCollection(_)
            | MintEditions { .. }
            | CreateDrawWithRules { .. }
            | BuyTicketsWithTotal { .. } => ProtocolVersion::V2,
        }
    }

    /// Returns the draw and the ticket count, if the operation buys tickets.
    pub fn get_purchase(&self) -> Option<(DrawId, u32)> {
        match *self {
            Self::BuyTickets { draw, ticket_count }
            | Self::BuyTicketsWithTotal { draw, ticket_count, .. } => Some((draw, ticket_count)),
            Self::Market(ref operation) => operation.get_purchase(),
            Self::CreateAccount { .. }
            | Self::Transfer { .. }
            | Self::MintItem { .. }
            | Self::TransferItem { .. }
            | Self::ListItem { .. }
            | Self::CancelListing { .. }
            | Self::BuyItem { .. }
            | Self::CreateDraw(_)
            | Self::CancelDraw { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::BurnItem { .. }
            | Self::ChangeKey { .. }
            | Self::SetRecoveryKey { .. }
            | Self::RecoverAccount { .. }
            | Self::CreateCollection(_)
            | Self::MintEditions { .. }
            | Self::CreateDrawWithRules { .. } => None,
        }
    }

    /// Returns the terms and the rules, if the operation creates a draw.
    pub fn get_draw_terms(&self) -> Option<(&DrawTerms, &[DrawRule])> {
        match self {
            Self::CreateDraw(terms) => Some((terms, &[])),
            Self::CreateDrawWithRules { terms, rules } => Some((terms, rules)),
            Self::CreateAccount { .. }
            | Self::Transfer { .. }
            | Self::MintItem { .. }
            | Self::TransferItem { .. }
            | Self::ListItem { .. }
            | Self::CancelListing { .. }
            | Self::BuyItem { .. }
            | Self::BuyTickets { .. }
            | Self::CancelDraw { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::BurnItem { .. }
            | Self::ChangeKey { .. }
            | Self::SetRecoveryKey { .. }
            | Self::RecoverAccount { .. }
            | Self::CreateCollection(_)
            | Self::MintEditions { .. }
            | Self::Market(_)
            | Self::BuyTicketsWithTotal { .. } => None,
        }
    }

    /// Returns the key that the operation assigns to an account, if any.
    pub fn get_assigned_key(&self) -> Option<Ed25519PublicKey> {
        match *self {
            Self::CreateAccount { public_key, .. }
            | Self::ChangeKey { public_key }
            | Self::RecoverAccount { public_key, .. } => Some(public_key),
            Self::Transfer { .. }
            | Self::MintItem { .. }
            | Self::TransferItem { .. }
            | Self::ListItem { .. }
            | Self::CancelListing { .. }
            | Self::BuyItem { .. }
            | Self::CreateDraw(_)
            | Self::BuyTickets { .. }
            | Self::CancelDraw { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::BurnItem { .. }
            | Self::SetRecoveryKey { .. }
            | Self::CreateCollection(_)
            | Self::MintEditions { .. }
            | Self::Market(_)
            | Self::CreateDrawWithRules { .. }
            | Self::BuyTicketsWithTotal { .. } => None,
        }
    }
}

/// Decodes the rules of an operation. Every release must decode the same set of transactions, so
/// [`DrawRule::PreviousBeacon`] is a decoding error.
fn deserialize_creator_rules<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<DrawRule>, D::Error> {
    let rules: Vec<DrawRule> = deserialize_bounded_list::<MAX_RULE_COUNT, _, _>(deserializer)?;
    if rules.iter().any(|rule| matches!(rule, DrawRule::PreviousBeacon(_))) {
        return Err(D::Error::custom("a transaction cannot have the rule previous_beacon"));
    }
    Ok(rules)
}
