//! The stock of a series that a purchase of plays requires.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{PrizeTable, ProtocolVersion, TablePrize, TableTerms};

/// A lower bound on the remaining count of the top prize, or of all prizes that are as rare.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MinStock {
    /// Index into the table's outcomes. From protocol version 5, that index plus 128 stands for every
    /// outcome that has its weight and a prize.
    pub outcome_index: u8,
    /// The least remaining count of those outcomes together that the player accepts.
    pub count: u32,
}

impl MinStock {
    /// The bit of `outcome_index` that includes the ties. No outcome has such an index, so version 4
    /// finds no stock and fails the purchase.
    pub const TIES_FLAG: u8 = 128;

    /// Returns whether the bound includes the ties of its outcome.
    pub fn covers_ties(self) -> bool {
        self.outcome_index & Self::TIES_FLAG != 0
    }

    /// Returns `outcome_index` without [`Self::TIES_FLAG`].
    pub fn get_named_index(self) -> u8 {
        self.outcome_index & !Self::TIES_FLAG
    }

    /// Returns the indices of the outcomes of `terms` that the bound covers, ascending.
    pub fn iter_outcomes(self, terms: &TableTerms) -> impl Iterator<Item = usize> {
        let named_index = usize::from(self.get_named_index());
        let weight = terms.outcomes.get(named_index).map(|outcome| outcome.weight);
        let indices =
            if self.covers_ties() { 0..terms.outcomes.len() } else { named_index..named_index + 1 };
        indices.filter(move |&index| {
            terms.outcomes.get(index).is_some_and(|outcome| {
                Some(outcome.weight) == weight
                    && (!self.covers_ties() || outcome.prize != TablePrize::Nothing)
            })
        })
    }

    /// Returns the stock of `table` that a block of `version` compares with `count`.
    pub fn sum_stock(self, table: &PrizeTable, version: ProtocolVersion) -> u64 {
        if self.covers_ties() && !version.protects_tied_prizes() {
            return 0;
        }
        let counts =
            self.iter_outcomes(&table.terms).filter_map(|index| table.remaining_counts.get(index));
        counts.copied().map(u64::from).sum()
    }
}
