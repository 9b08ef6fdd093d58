//! The checks of an operation that need no state, and the errors of all such checks.

use std::mem::discriminant;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::is_weak_key;

use crate::*;

/// Maximum length of the name of an item, a draw or a collection, in UTF-8 bytes.
pub const MAX_NAME_BYTES: usize = 128;
/// Maximum number of prizes that the terms of a draw list. Tiers add to them.
pub const MAX_PRIZE_COUNT: usize = 256;
/// Width of an ID or a serial number, which JSON readers must not round.
pub(crate) const ID_BIT_COUNT: u32 = 53;

/// Reason that a transaction is invalid in every state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum FormError {
    #[error("name has {0} bytes; the maximum is {MAX_NAME_BYTES}")]
    NameTooLong(usize),
    #[error("draw has {0} prizes; expected 1 to {MAX_PRIZE_COUNT}")]
    PrizeCountOutOfRange(usize),
    #[error("address has {0} bytes; the maximum is {MAX_ADDRESS_BYTES}")]
    AddressTooLong(usize),
    #[error("{0} must be at least 1")]
    ZeroCount(&'static str),
    #[error("draw has {prize_count} prizes, but ticket_cap {ticket_cap} allows fewer winners")]
    UnwinnablePrize { prize_count: usize, ticket_cap: u32 },
    #[error("memo has {0} bytes; the maximum is {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
    #[error("{0} must be below 2^{1}")]
    IntegerTooLarge(&'static str, u32),
    #[error("extensions need a max_fee, and must be distinct and in ascending order of index")]
    InvalidExtensions,
    #[error("{field} is {value}; the maximum is {maximum}")]
    AboveMaximum { field: &'static str, value: u64, maximum: u64 },
    #[error("{0} is not a curve point of large order")]
    WeakKey(&'static str),
    #[error("rule {0} has the kind of an earlier rule; only prize tiers may repeat")]
    RepeatedRule(usize),
    #[error("only a relaunch can set the rule previous_beacon")]
    ReservedRule,
    #[error("the new public_key must cosign the transaction, which proves its possession")]
    NewKeyNotCosigner,
    #[error("signer {0} equals an earlier signer")]
    RepeatedSigner(usize),
    #[error("payer_index {0} does not name a signer that is an account")]
    InvalidPayer(u8),
    #[error(
        "signer_index {0} names neither an account nor a key that an earlier operation assigns"
    )]
    InvalidSigner(u8),
    #[error(
        "bit {0} of reference_mask does not select the index of an earlier operation that creates \
         the required kind of record"
    )]
    InvalidReference(u32),
    #[error("a group cannot bond, exit, withdraw or submit evidence")]
    RegistryOperationInGroup,
    #[error("only the last operation of a group may cancel a draw or mint several items")]
    BulkOperationNotLast,
    #[error("{0} must be distinct and in ascending order")]
    NotAscending(&'static str),
    #[error("a precondition names a channel of account {0}, which does not sign the transaction")]
    ChannelOfNonSigner(AccountId),
    #[error("item {0} can be won only once, so its outcome needs a series and a weight of 1")]
    RepeatableItemPrize(ItemId),
    #[error("a draw with fixed_odds cannot have a tier with a revenue_share_ppm")]
    RevenueShareWithFixedOdds,
    #[error("a transaction may either buy at most {MAX_PLAY_COUNT} plays or close one table")]
    SettlementTooLarge,
    #[error("an operation with an asset, a table, an offer or fixed odds needs a max_fee")]
    MaxFeeRequired,
    #[error(
        "a scoped key signs one operation of a kind that a grant can permit, without a channel"
    )]
    OutsideScope,
    #[error("operation {operation_index}: {cause}")]
    InOperation { operation_index: usize, cause: Box<FormError> },
}

impl Operation {
    /// Checks the limits that depend neither on state nor on the rest of the transaction.
    pub fn check_form(&self) -> Result<(), FormError> {
        match self {
            Self::MintItem { name } => check_name(name),
            Self::TransferItem { item, .. }
            | Self::ListItem { item, .. }
            | Self::CancelListing { item }
            | Self::BuyItem { item, .. }
            | Self::BurnItem { item } => check_width("item", item.0, ID_BIT_COUNT),
            Self::CreateDraw(terms) => terms.check_form(&[]),
            Self::CreateDrawWithRules { terms, rules } => terms.check_form(rules),
            Self::BuyTickets { draw, ticket_count }
            | Self::BuyTicketsWithTotal { draw, ticket_count, .. } => {
                check_width("draw", draw.0, ID_BIT_COUNT)?;
                check_count("ticket_count", *ticket_count, u32::MAX)
            }
            Self::CancelDraw { draw } => check_width("draw", draw.0, ID_BIT_COUNT),
            Self::Bond(request) if request.address.len() > MAX_ADDRESS_BYTES => {
                Err(FormError::AddressTooLong(request.address.len()))
            }
            Self::ChangeKey { public_key } | Self::RecoverAccount { public_key, .. } => {
                check_key("public_key", public_key)
            }
            Self::SetRecoveryKey { recovery_key: Some(key) } => check_key("recovery_key", key),
            Self::CreateCollection(terms) => terms.check_form(),
            Self::MintEditions { collection, count, .. } => {
                check_width("collection", collection.0, ID_BIT_COUNT)?;
                check_count("count", *count, MAX_MINT_COUNT)
            }
            Self::Market(operation) => operation.check_form(),
            Self::CreateAccount { .. }
            | Self::Transfer { .. }
            | Self::Bond(_)
            | Self::Exit { .. }
            | Self::Withdraw { .. }
            | Self::WithdrawIncome { .. }
            | Self::SubmitEvidence(_)
            | Self::SetRecoveryKey { .. } => Ok(()),
        }
    }
}

impl CollectionTerms {
    /// Checks the limits of the terms.
    pub fn check_form(&self) -> Result<(), FormError> {
        check_name(&self.name)?;
        check_count("supply_cap", self.supply_cap, (1 << ID_BIT_COUNT) - 1)?;
        check_document(&self.metadata)?;
        check_maximum("royalty_ppm", self.royalty_ppm, MAX_SHARE_PPM)
    }
}

impl DrawTerms {
    /// Checks the limits of a draw with these terms and `rules`.
    pub fn check_form(&self, rules: &[DrawRule]) -> Result<(), FormError> {
        let (prize_count, ticket_cap) = (self.count_prizes(rules), self.ticket_cap);
        self.prizes.iter().try_for_each(|prize| match prize {
            Prize::Item(item) => check_width("item", item.0, ID_BIT_COUNT),
            Prize::Coins(_) | Prize::Asset { .. } => Ok(()),
        })?;
        check_count("ticket_cap", ticket_cap, u32::MAX)?;
        check_rules(rules, ticket_cap)?;
        if prize_count == 0 || self.prizes.len() > MAX_PRIZE_COUNT {
            return Err(FormError::PrizeCountOutOfRange(self.prizes.len()));
        }
        check_maximum("the number of winners", prize_count as u64, MAX_WINNER_COUNT as u64)?;
        if prize_count > ticket_cap as usize {
            return Err(FormError::UnwinnablePrize { prize_count, ticket_cap });
        }
        check_name(&self.name)
    }
}

fn check_rules(rules: &[DrawRule], ticket_cap: u32) -> Result<(), FormError> {
    check_maximum("the number of rules", rules.len() as u64, MAX_RULE_COUNT as u64)?;
    let mut total_share_ppm = 0;
    for (index, rule) in rules.iter().enumerate() {
        match rule {
            DrawRule::PrizeTier(tier) => {
                total_share_ppm += u64::from(tier.revenue_share_ppm);
                check_count("winner_count", tier.winner_count, MAX_WINNER_COUNT as u32)
            }
            _ if rules[..index].iter().any(|other| discriminant(other) == discriminant(rule)) => {
                Err(FormError::RepeatedRule(index))
            }
            DrawRule::AccountLimit(limit) => check_count("account_limit", *limit, u32::MAX),
            DrawRule::MinTicketCount(count) => {
                check_count("min_ticket_count", *count, ticket_cap.min(MAX_REFUND_COUNT))
            }
            DrawRule::FixedDate | DrawRule::Asset(_) | DrawRule::FixedOdds => Ok(()),
            DrawRule::AdmissionKey(key) => check_key("admission_key", key),
            DrawRule::Document(document) => check_document(document),
            DrawRule::PreviousBeacon(_) => Err(FormError::ReservedRule),
        }?;
    }
    if total_share_ppm > 0 && rules.contains(&DrawRule::FixedOdds) {
        return Err(FormError::RevenueShareWithFixedOdds);
    }
    check_maximum("the sum of revenue_share_ppm", total_share_ppm, MAX_SHARE_PPM.into())
}

pub(crate) fn check_name(name: &str) -> Result<(), FormError> {
    if name.len() > MAX_NAME_BYTES { Err(FormError::NameTooLong(name.len())) } else { Ok(()) }
}

fn check_document(document: &Document) -> Result<(), FormError> {
    check_maximum("the length of uri in bytes", document.uri.len() as u64, MAX_URI_BYTES as u64)
}

pub(crate) fn check_key(field: &'static str, key: &Ed25519PublicKey) -> Result<(), FormError> {
    if is_weak_key(key) { Err(FormError::WeakKey(field)) } else { Ok(()) }
}

pub(crate) fn check_count<T: Into<u64>>(
    field: &'static str,
    count: T,
    maximum: T,
) -> Result<(), FormError> {
    match count.into() {
        0 => Err(FormError::ZeroCount(field)),
        count => check_maximum(field, count, maximum.into()),
    }
}

pub(crate) fn check_maximum<T: Into<u64>>(
    field: &'static str,
    value: T,
    maximum: T,
) -> Result<(), FormError> {
    let (value, maximum) = (value.into(), maximum.into());
    if value > maximum { Err(FormError::AboveMaximum { field, value, maximum }) } else { Ok(()) }
}

pub(crate) fn check_width(
    field: &'static str,
    value: u64,
    bit_count: u32,
) -> Result<(), FormError> {
    if value >> bit_count == 0 { Ok(()) } else { Err(FormError::IntegerTooLarge(field, bit_count)) }
}
