//! The checks of a market operation that need no state.

use std::collections::HashSet;

use crate::*;

impl MarketOperation {
    pub(crate) fn check_form(&self) -> Result<(), FormError> {
        match *self {
            Self::CreateAsset(ref terms) => terms.check_form(),
            Self::MintAsset { .. } | Self::TransferAsset { .. } | Self::BurnAsset { .. } => Ok(()),
            Self::BuyTickets { draw, ticket_count, .. } => {
                Operation::BuyTickets { draw, ticket_count }.check_form()
            }
            Self::ListItem { item, listing } => {
                check_integer("item", item.0).and(listing.check_form())
            }
            Self::BuyItem { item, .. } => check_integer("item", item.0),
            Self::CreateTable(ref terms) => terms.check_form(),
            Self::Play(PlayRequest { table, count, .. }) => {
                check_integer("table", table.0).and(check_count("count", count, MAX_PLAY_COUNT))
            }
            Self::CloseTable { table } => check_integer("table", table.0),
            Self::CreateOffer(terms) => terms.check_form(),
            Self::AcceptOffer { offer, item, .. } => {
                check_integer("offer", offer.0).and(check_integer("item", item.0))
            }
            Self::CreateGrant { ref terms, .. } => terms.check_form(),
            Self::RevokeGrant { .. } | Self::RevokeAllGrants => Ok(()),
            Self::CancelOffer { offer } => check_integer("offer", offer.0),
        }
    }
}

impl AssetTerms {
    /// Checks the limits of the terms.
    pub fn check_form(&self) -> Result<(), FormError> {
        check_name(&self.name)?;
        check_maximum("decimals", self.decimals, MAX_DECIMALS)?;
        self.supply_cap.map_or(Ok(()), |cap| check_count("supply_cap", cap.0, u64::MAX))
    }
}

impl Listing {
    /// Checks the limits of the terms.
    pub fn check_form(&self) -> Result<(), FormError> {
        check_integer("expiry_time_ms", self.expiry_time_ms.unwrap_or(0))?;
        check_commission(self.commission)
    }
}

impl OfferTerms {
    /// Checks the limits of the terms.
    pub fn check_form(&self) -> Result<(), FormError> {
        let (field, id, max_quantity) = match self.target {
            OfferTarget::Item(item) => ("item", item.0, 1),
            OfferTarget::Collection(collection) => ("collection", collection.0, u32::MAX),
        };
        check_integer(field, id)?;
        check_count("quantity", self.quantity, max_quantity)?;
        check_integer("expiry_time_ms", self.expiry_time_ms)?;
        check_commission(self.commission)
    }
}

impl GrantTerms {
    fn check_form(&self) -> Result<(), FormError> {
        let max_length = MAX_GRANT_LIST_LENGTH as u64;
        check_key("public_key", &self.public_key)?;
        check_integer("expiry_time_ms", self.expiry_time_ms)?;
        check_count("the number of permissions", self.permissions.len() as u64, max_length)?;
        check_maximum("the number of budgets", self.budgets.len() as u64, max_length)?;
        check_maximum(
            "the number of counterparties",
            self.counterparties.len() as u64,
            max_length,
        )?;
        if !self.budgets.is_sorted_by(|left, right| left.kind < right.kind) {
            return Err(FormError::NotAscending("the kinds of budgets"));
        }
        self.budgets.iter().try_for_each(|budget| match budget.kind {
            BudgetKind::Editions(collection) => check_integer("collection", collection.0),
            BudgetKind::Spending(_) | BudgetKind::Items | BudgetKind::Minting(_) => Ok(()),
        })
    }
}

impl TableTerms {
    /// Checks the limits of the terms.
    pub fn check_form(&self) -> Result<(), FormError> {
        check_name(&self.name)?;
        let outcome_count = self.outcomes.len() as u64;
        check_count("the number of outcomes", outcome_count, MAX_OUTCOME_COUNT as u64)?;
        for &TableOutcome { weight, prize } in &self.outcomes {
            check_count("weight", weight, u32::MAX)?;
            match prize {
                TablePrize::Nothing => {}
                TablePrize::Amount { amount, .. } => check_count("amount", amount.0, u64::MAX)?,
                TablePrize::Item(item) if self.kind == TableKind::Series && weight == 1 => {
                    check_integer("item", item.0)?;
                }
                TablePrize::Item(item) => return Err(FormError::RepeatableItemPrize(item)),
                TablePrize::Edition(collection) => check_integer("collection", collection.0)?,
            }
        }
        check_source_count(self.list_sources().len())
    }
}

impl GroupOperation {
    /// Checks the sources that a new table has once its references are resolved. A reference and an
    /// ID with the same value name different records.
    pub(super) fn check_prize_sources(&self) -> Result<(), FormError> {
        let Some(MarketOperation::CreateTable(_)) = self.operation.get_market_operation() else {
            return Ok(());
        };
        // Bit 0 is the asset of the price.
        let sources: HashSet<_> = ((0..).zip(self.operation.list_record_ids()).skip(1))
            .filter(|(_, id)| !matches!(id, RecordId::Item(_)))
            .map(|(bit, id)| (self.reference_mask.unbounded_shr(bit) & 1, id))
            .collect();
        check_source_count(sources.len())
    }
}

fn check_source_count(source_count: usize) -> Result<(), FormError> {
    let field = "the number of assets and collections among the prizes";
    check_maximum(field, source_count as u64, MAX_PRIZE_SOURCE_COUNT as u64)
}

fn check_commission(commission: Option<Commission>) -> Result<(), FormError> {
    commission.map_or(Ok(()), |entry| check_count("share_ppm", entry.share_ppm, MAX_SHARE_PPM))
}

/// Fails unless a JSON number holds `value` exactly.
fn check_integer(field: &'static str, value: u64) -> Result<(), FormError> {
    check_width(field, value, ID_BIT_COUNT)
}
