//! The checks of a market operation that need no state.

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
        check_maximum(
            "the number of assets and collections among the prizes",
            self.list_sources().len() as u64,
            MAX_PRIZE_SOURCE_COUNT as u64,
        )
    }
}

fn check_commission(commission: Option<Commission>) -> Result<(), FormError> {
    commission.map_or(Ok(()), |entry| check_count("share_ppm", entry.share_ppm, MAX_SHARE_PPM))
}

/// Fails unless a JSON number holds `value` exactly.
fn check_integer(field: &'static str, value: u64) -> Result<(), FormError> {
    check_width(field, value, ID_BIT_COUNT)
}
