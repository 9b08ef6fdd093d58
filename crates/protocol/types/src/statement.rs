//! Account statements, and proofs of past balances.

use std::fmt;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::{IntoParams, ToSchema};

use crate::marketplace::Cursor;
use crate::schema::build_record_proofs_schema;
use crate::*;

/// A change of a balance. JSON holds it as a decimal string, with a minus sign for a debit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, ToSchema)]
#[schema(value_type = String, pattern = "^(0|-?[1-9][0-9]{0,19})$")]
pub struct SignedAmount(pub i128);

impl fmt::Display for SignedAmount {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Serialize for SignedAmount {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for SignedAmount {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(Error::custom)
    }
}

/// One change of an account's balance.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementRow {
    /// The account.
    pub account: AccountId,
    /// The asset of `amount` and `balance`; 0 for the coin.
    pub asset: AssetId,
    /// Height of the block.
    pub height: Height,
    /// Position among the block's rows of coins, or among those of other assets; 4294967295 for an opening balance.
    pub index: u32,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Reason for the change.
    pub cause: BalanceCause,
    /// The whole change, including `fee`.
    pub amount: SignedAmount,
    /// The transaction's fee, in one of its payer's rows; otherwise 0.
    pub fee: Amount,
    /// The balance after the change.
    pub balance: Amount,
    /// The account that paid or received the coins.
    pub counterparty: Option<AccountId>,
    /// The item that was sold.
    pub item: Option<ItemId>,
    /// The draw that paid or received the coins.
    pub draw: Option<DrawId>,
    /// The transaction; `None` for a change that the block itself made.
    pub transaction_id: Option<TransactionId>,
    /// The memo of that transaction.
    pub memo: Option<String>,
}

/// Query parameters that select the heights of a statement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatementPeriod {
    /// The first height. The default is 1, or the first height after protocol version 1.
    pub from_height: Option<Height>,
    /// The last height. The default is the newest that the node has indexed.
    pub to_height: Option<Height>,
}

/// `GET /v1/accounts/{index}/statement`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    /// The newest height that the node's statements cover.
    pub height: Height,
    /// The first height that they cover.
    pub first_height: Height,
    /// The first height of this statement.
    pub from_height: Height,
    /// The last height of this statement.
    pub to_height: Height,
    /// The balance after `to_height`, which is the sum of the amounts on all pages.
    pub closing_balance: Amount,
    /// The rows, oldest first. The first page starts with any balance from before `from_height`.
    pub entries: Vec<StatementRow>,
    /// Cursor of the next page; `None` on the last.
    pub next_cursor: Option<Cursor>,
}

/// `POST /v1/balances`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BalancesRequest {
    /// Height of the state.
    pub height: Height,
    /// The accounts to prove.
    #[schema(min_items = 1, max_items = 1000)]
    pub accounts: Vec<AccountId>,
}

/// Response to [`BalancesRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalancesResponse {
    /// Height of the state.
    pub height: Height,
    /// The preimage of the `parent_state_root` in the header of the next height.
    pub summary: StateSummary,
    /// The leaf of each account, in order.
    #[schema(schema_with = build_record_proofs_schema::<Account>, required)]
    pub proofs: Vec<RecordProof<Account>>,
}
