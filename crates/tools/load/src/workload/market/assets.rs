//! Assets, and the draws that are priced in one.

use dervanta_types::*;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Studio;
use crate::Request;
use crate::workload::Workload;
use crate::workload::draws::DrawKind;

/// What a mint gives to a holder. It lasts for thousands of requests.
const HOLDER_FUNDING: Amount = Amount(1_000_000);
const STUDIO_FUNDING: Amount = Amount(1 << 50);

impl Workload {
    /// Returns the group that creates the currency and the collection, and funds the studio.
    pub(in crate::workload) fn create_studio(&mut self) -> Request {
        let (account, _) = self.accounts.sample_funding(&mut self.rng);
        let collection = Operation::CreateCollection(self.generate_collection(1 << 40).into());
        Request::new(account, self.generate_asset(None)).with_group(
            [],
            0,
            [create_entry(collection, 0), create_first_mint(STUDIO_FUNDING, account)],
        )
    }

    /// Returns the group that creates an asset with a cap, and mints all of it.
    pub(super) fn create_token(&mut self) -> Request {
        let (amount, recipient) =
            (self.sample_amount(), self.accounts.sample_account(&mut self.rng));
        let creation = self.generate_asset(Some(amount));
        self.add_sender(creation).with_group([], 0, [create_first_mint(amount, recipient)])
    }

    fn generate_asset(&mut self, supply_cap: Option<Amount>) -> Operation {
        let name = format!("Asset {}", self.rng.random::<u16>());
        MarketOperation::CreateAsset(AssetTerms { name, decimals: 2, supply_cap }).into()
    }

    pub(super) fn mint_currency(&mut self, studio: Studio) -> Request {
        let (asset, recipient) = (studio.currency, self.accounts.sample_account(&mut self.rng));
        let mint = MarketOperation::MintAsset { asset, amount: HOLDER_FUNDING, recipient };
        Request::new(studio.account, mint.into())
    }

    /// Returns a transfer or a burn.
    pub(super) fn move_currency(&mut self, Studio { currency: asset, .. }: Studio) -> Request {
        let (amount, recipient) =
            (self.sample_amount(), self.accounts.sample_account(&mut self.rng));
        let operation = match self.rng.random_bool(0.8) {
            true => MarketOperation::TransferAsset { asset, amount, recipient },
            false => MarketOperation::BurnAsset { asset, amount },
        };
        self.add_payer(asset, operation)
    }

    /// A draw that closes by time has either fixed odds, or a minimum that leads to its refund.
    pub(super) fn create_asset_draw(&mut self, studio: Studio, now_ms: u64) -> Request {
        let is_timed = self.rng.random_bool(0.3);
        let kind = if is_timed { DrawKind::Timed } else { DrawKind::SellOut };
        let prizes = vec![Prize::Asset { asset: studio.currency, amount: self.sample_amount() }];
        let terms = self.asset_draws.generate_terms(&mut self.rng, kind, prizes, now_ms);
        let rule = match (self.rng.random(), is_timed) {
            (true, _) => DrawRule::FixedOdds,
            (false, true) => DrawRule::MinTicketCount(terms.ticket_cap),
            (false, false) => DrawRule::PrizeTier(PrizeTier {
                winner_count: 3,
                amount: Amount(2),
                revenue_share_ppm: 500_000,
            }),
        };
        let (terms, rules) = (terms.into(), vec![rule, DrawRule::Asset(studio.currency)]);
        let creator = self.sample_payer(studio.currency);
        Request::new(creator, Operation::CreateDrawWithRules { terms, rules })
    }

    pub(super) fn buy_asset_tickets(&mut self, studio: Studio, now_ms: u64) -> Option<Request> {
        let (draw, ticket_count, total) = self.asset_draws.reserve_total(&mut self.rng, now_ms)?;
        let asset = studio.currency;
        Some(
            self.add_payer(asset, MarketOperation::BuyTickets { draw, ticket_count, asset, total }),
        )
    }

    /// Returns the coin or the currency.
    pub(super) fn sample_asset(&mut self, studio: Studio) -> AssetId {
        if self.rng.random() { studio.currency } else { AssetId::COIN }
    }

    /// Returns an account that can pay a fee, and a price in `asset`, which is the coin or the currency.
    pub(super) fn sample_payer(&mut self, asset: AssetId) -> AccountId {
        match self.market.studio.filter(|studio| studio.currency == asset) {
            Some(studio) => (self.market.holders.choose(&mut self.rng).copied())
                .filter(|&holder| self.accounts.is_funded(holder))
                .unwrap_or(studio.account),
            None => self.accounts.sample_account(&mut self.rng),
        }
    }

    pub(super) fn add_payer(&mut self, asset: AssetId, operation: MarketOperation) -> Request {
        Request::new(self.sample_payer(asset), operation.into())
    }
}

/// Returns the sender's mint of the asset that operation 0 creates.
fn create_first_mint(amount: Amount, recipient: AccountId) -> GroupOperation {
    create_entry(MarketOperation::MintAsset { asset: AssetId(0), amount, recipient }.into(), 1)
}

fn create_entry(operation: Operation, reference_mask: u32) -> GroupOperation {
    GroupOperation { signer_index: 0, operation, reference_mask }
}
