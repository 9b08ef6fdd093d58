//! The optional rules of a draw, and the prizes that follow from them.

use dervanta_crypto::{Ed25519PublicKey, Hash};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::beacon::BeaconResponse;
use crate::{Amount, AssetId, ChainId, Document, Draw, DrawTerms, Prize};

/// Maximum number of rules that the creator of a draw sets.
pub const MAX_RULE_COUNT: usize = 32;
/// Maximum number of rules in a record, including [`DrawRule::PreviousBeacon`].
pub(super) const MAX_RECORD_RULE_COUNT: usize = MAX_RULE_COUNT + 1;
/// Maximum number of prizes of one draw, including those of its tiers.
pub const MAX_WINNER_COUNT: usize = 12_000;
/// Maximum of [`DrawRule::MinTicketCount`]. It bounds the refunds of one draw.
pub const MAX_REFUND_COUNT: u32 = 1_000_000;

/// Equal prizes, drawn after those of the terms and of earlier tiers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PrizeTier {
    /// Number of prizes.
    pub winner_count: u32,
    /// What each winner receives from the creator, in the draw's asset.
    pub amount: Amount,
    /// Millionths of the ticket revenue that the tier's winners also share equally.
    pub revenue_share_ppm: u32,
}

/// A beacon that the chain before a relaunch published after its last final block.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PreviousBeacon {
    /// ID of that chain.
    pub chain_id: ChainId,
    /// The beacon, with the height and the group that it has on that chain.
    pub beacon: BeaconResponse,
}

/// An optional rule of a draw. Only `PrizeTier` may repeat.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DrawRule {
    /// Further prizes.
    PrizeTier(PrizeTier),
    /// Maximum number of tickets for each account.
    AccountLimit(u32),
    /// Number of tickets below which the close refunds every buyer.
    MinTicketCount(u32),
    /// The draw waits for its close time even if it is sold out.
    FixedDate,
    /// Key that must cosign each purchase.
    AdmissionKey(Ed25519PublicKey),
    /// The promoter's rules.
    Document(Document),
    /// The beacon that decides the draw, instead of that of `closing_height + 1`. Only the genesis
    /// of a relaunch sets this rule, as the last one of a closed draw.
    PreviousBeacon(Box<PreviousBeacon>),
    /// The asset of the ticket price, of the tiers and of any refund, instead of the coin.
    Asset(AssetId),
    /// The winning tickets are drawn among `ticket_cap`. The prize of an unsold one returns.
    FixedOdds,
}

pub(crate) fn find_asset(rules: &[DrawRule]) -> Option<AssetId> {
    rules.iter().find_map(|rule| match *rule {
        DrawRule::Asset(asset) => Some(asset),
        _ => None,
    })
}

fn iter_tiers(rules: &[DrawRule]) -> impl Iterator<Item = &PrizeTier> {
    rules.iter().filter_map(|rule| match rule {
        DrawRule::PrizeTier(tier) => Some(tier),
        _ => None,
    })
}

pub(crate) fn find_account_limit(rules: &[DrawRule]) -> Option<u32> {
    rules.iter().find_map(|rule| match *rule {
        DrawRule::AccountLimit(limit) => Some(limit),
        _ => None,
    })
}

impl DrawTerms {
    /// Returns the number of prizes, including those of the tiers in `rules`.
    pub fn count_prizes(&self, rules: &[DrawRule]) -> usize {
        let winner_counts = iter_tiers(rules).map(|tier| tier.winner_count as usize);
        winner_counts.fold(self.prizes.len(), usize::saturating_add)
    }

    /// Returns whether a draw with `rules` has an asset or fixed odds.
    pub fn uses_market(&self, rules: &[DrawRule]) -> bool {
        self.prizes.iter().any(|prize| matches!(prize, Prize::Asset { .. }))
            || rules.iter().any(|rule| matches!(rule, DrawRule::Asset(_) | DrawRule::FixedOdds))
    }

    /// Returns the amounts that the creator escrows for the prizes and for the tiers in `rules`,
    /// except for the first `skipped_count` prizes.
    pub fn iter_escrowed_amounts(
        &self,
        rules: &[DrawRule],
        skipped_count: usize,
    ) -> impl Iterator<Item = (AssetId, u128)> {
        let amounts = self.prizes.iter().skip(skipped_count).filter_map(|prize| prize.get_amount());
        let asset = find_asset(rules).unwrap_or(AssetId::COIN);
        let mut end_index = self.prizes.len();
        let tier_amounts = iter_tiers(rules).map(move |tier| {
            end_index += tier.winner_count as usize;
            let count = end_index.saturating_sub(skipped_count).min(tier.winner_count as usize);
            (asset, u128::from(tier.amount.0) * count as u128)
        });
        amounts.map(|(asset, amount)| (asset, amount.0.into())).chain(tier_amounts)
    }

    /// Returns the coins that the creator escrows for the prizes and for the tiers in `rules`.
    pub fn sum_coin_prizes(&self, rules: &[DrawRule]) -> u128 {
        let amounts = self.iter_escrowed_amounts(rules, 0);
        amounts.filter_map(|(asset, amount)| (asset == AssetId::COIN).then_some(amount)).sum()
    }

    /// Returns whether a draw with `rules` has an amount or a share of its revenue as a prize.
    pub(crate) fn has_amount_prize(&self, rules: &[DrawRule]) -> bool {
        self.iter_escrowed_amounts(rules, 0).any(|(_, amount)| amount > 0)
            || iter_tiers(rules).any(|tier| tier.revenue_share_ppm > 0)
    }

    /// Returns the price of `ticket_count` tickets.
    pub fn compute_ticket_cost(&self, ticket_count: u32) -> u128 {
        u128::from(self.ticket_price.0) * u128::from(ticket_count)
    }
}

impl Draw {
    /// Returns an open draw without tickets, whose heights and times are 0.
    pub fn new(creator: crate::AccountId, terms: DrawTerms, rules: Vec<DrawRule>) -> Self {
        Self {
            creator,
            terms,
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: super::DrawStatus::Open,
            ticket_list_format: super::TicketListFormat::Tree,
            status_height: crate::Height(0),
            open_time_ms: 0,
            deposit: Amount(0),
            rules,
        }
    }

    /// Returns the number of prizes, including those of the tiers.
    pub fn count_prizes(&self) -> usize {
        self.terms.count_prizes(&self.rules)
    }

    /// Returns the asset of the ticket price and of the tiers.
    pub fn get_asset(&self) -> AssetId {
        find_asset(&self.rules).unwrap_or(AssetId::COIN)
    }

    /// Returns the number of tickets among which the winners are drawn.
    pub fn count_drawn_tickets(&self) -> u32 {
        let has_fixed_odds = self.rules.contains(&DrawRule::FixedOdds);
        if has_fixed_odds { self.terms.ticket_cap } else { self.ticket_count }
    }

    /// Returns the maximum number of tickets for each account, if there is one.
    pub fn get_account_limit(&self) -> Option<u32> {
        find_account_limit(&self.rules)
    }

    /// Returns the key that must cosign each purchase, if there is one.
    pub fn get_admission_key(&self) -> Option<Ed25519PublicKey> {
        self.rules.iter().find_map(|rule| match *rule {
            DrawRule::AdmissionKey(key) => Some(key),
            _ => None,
        })
    }

    /// Returns the beacon of a previous chain that decides the draw, if there is one.
    pub fn get_previous_beacon(&self) -> Option<&PreviousBeacon> {
        match self.rules.last()? {
            DrawRule::PreviousBeacon(beacon) => Some(beacon),
            _ => None,
        }
    }

    /// Returns the rules that the creator set.
    pub fn get_creator_rules(&self) -> &[DrawRule] {
        &self.rules[..self.rules.len() - usize::from(self.get_previous_beacon().is_some())]
    }

    /// Returns the randomness that decides the draw. `block_randomness` is that of the settling block.
    pub fn select_randomness(&self, block_randomness: &Hash) -> Hash {
        self.get_previous_beacon().map_or(*block_randomness, |previous| previous.beacon.randomness)
    }

    /// Returns whether the draw is refunded if it closes with its current tickets.
    pub fn is_below_minimum(&self) -> bool {
        (self.rules.iter()).any(
            |rule| matches!(*rule, DrawRule::MinTicketCount(count) if self.ticket_count < count),
        )
    }

    /// Returns the price of all sold tickets. In a valid state it is at most the supply.
    pub fn compute_revenue(&self) -> Amount {
        Amount(self.terms.ticket_price.0.saturating_mul(self.ticket_count.into()))
    }

    /// Returns the prize of each winner, in order, if the draw settles with its current tickets.
    pub fn iter_awarded_prizes(&self) -> impl Iterator<Item = Prize> {
        let tier_prizes = self.iter_tier_awards().flat_map(|(tier, winner_count, share)| {
            let prize =
                Prize::from_amount(self.get_asset(), Amount(tier.amount.0.saturating_add(share.0)));
            std::iter::repeat_n(prize, winner_count as usize)
        });
        self.terms
            .prizes
            .iter()
            .copied()
            .take(self.count_drawn_tickets() as usize)
            .chain(tier_prizes)
    }

    /// Returns the total of `asset` among [`Self::iter_awarded_prizes`].
    pub fn sum_awarded_amounts(&self, asset: AssetId) -> Amount {
        let listed_amounts = (self.terms.prizes.iter().take(self.count_drawn_tickets() as usize))
            .filter_map(|prize| prize.get_amount())
            .filter_map(|(prize_asset, amount)| (prize_asset == asset).then_some(amount.0));
        let tier_awards = self.iter_tier_awards().filter(|_| self.get_asset() == asset);
        let tier_amounts = tier_awards.map(|(tier, winner_count, share)| {
            tier.amount.0.saturating_add(share.0).saturating_mul(winner_count.into())
        });
        Amount(listed_amounts.chain(tier_amounts).fold(0, u64::saturating_add))
    }

    /// Returns the part of [`Self::iter_awarded_prizes`] that the ticket revenue pays.
    pub fn sum_revenue_shares(&self) -> Amount {
        Amount(self.iter_tier_awards().map(|(_, count, share)| u64::from(count) * share.0).sum())
    }

    /// Returns each tier that has a winner, the number of those, and the revenue share of each.
    fn iter_tier_awards(&self) -> impl Iterator<Item = (&PrizeTier, u32, Amount)> {
        let mut remaining_count =
            self.count_drawn_tickets().saturating_sub(self.terms.prizes.len() as u32);
        iter_tiers(&self.rules).map_while(move |tier| {
            let winner_count = tier.winner_count.min(remaining_count);
            remaining_count -= winner_count;
            let total_share = self.compute_revenue().compute_share(tier.revenue_share_ppm);
            Some((tier, winner_count, Amount(total_share.0.checked_div(winner_count.into())?)))
        })
    }
}
