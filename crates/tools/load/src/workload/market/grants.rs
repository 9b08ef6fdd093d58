//! Grants, and the requests that their scoped keys sign.
//!
//! A request under an ended grant gets no receipt. So an account has one grant in use at a time, and
//! that has one request in flight.

use std::collections::{HashMap, HashSet, VecDeque};

use dervanta_history::replay::Model;
use dervanta_types::*;
use rand::RngExt;

use super::Studio;
use crate::Request;
use crate::workload::Workload;

/// Lifetime of a grant that signs. It outlasts any run.
const LIFETIME_MS: u64 = 365 * 86_400_000;
/// Some grants exceed it before their revocation.
const CURRENCY_BUDGET: Amount = Amount(300);
const REVOCATION_PROBABILITY: f64 = 0.15;

#[derive(Default)]
pub(super) struct GrantPool {
    /// The accounts from the request of a grant until the receipt that ends its use.
    grantors: HashSet<AccountId>,
    idle_keys: VecDeque<(AccountId, ScopedKey)>,
    /// An account of an earlier run gets its entry with its first `VersionConflict`.
    versions: HashMap<AccountId, RecordVersion>,
}

impl GrantPool {
    /// Takes an included transaction of the shard. `model` is the state after its block.
    pub fn observe_transaction(&mut self, model: &Model, body: &TransactionBody, outcome: Outcome) {
        use MarketOperation::{CreateGrant, RevokeAllGrants, RevokeGrant};

        let account = body.sender;
        match (body.operation.get_market_operation(), outcome) {
            (Some(CreateGrant { terms, .. }), Outcome::Applied(Created::Grant(grant)))
                if !terms.counterparties.is_empty() =>
            {
                let key = ScopedKey { grant, public_key: terms.public_key };
                self.idle_keys.push_back((account, key));
            }
            (Some(CreateGrant { .. } | RevokeGrant { .. } | RevokeAllGrants), _) => {
                self.versions.insert(account, model.market.get_account_grants(account).version);
                self.grantors.remove(&account);
            }
            _ => self.idle_keys.extend(body.get_scoped_key().map(|&key| (account, key))),
        }
    }
}

impl Workload {
    /// One grant in four has no counterparty, signs nothing and soon expires.
    pub(super) fn create_grant(&mut self, studio: Studio, now_ms: u64) -> Option<Request> {
        let account = self.sample_payer(studio.currency);
        self.market.grants.grantors.insert(account).then_some(())?;
        let is_used = self.rng.random_bool(0.75);
        let terms = GrantTerms {
            public_key: self.players.sample_key(&mut self.rng),
            expiry_time_ms: if is_used {
                now_ms + LIFETIME_MS
            } else {
                self.sample_expiry_ms(now_ms)
            },
            permissions: vec![Permission::Transfer, Permission::Play],
            budgets: vec![
                Budget { kind: BudgetKind::COINS, amount: Amount(u64::MAX) },
                Budget { kind: BudgetKind::Spending(studio.currency), amount: CURRENCY_BUDGET },
            ],
            counterparties: Vec::from_iter(is_used.then_some(studio.account)),
        };
        let version = self.market.grants.versions.get(&account).copied().unwrap_or_default();
        Some(Request::new(account, MarketOperation::CreateGrant { terms, version }.into()))
    }

    /// Returns a play or a transfer that a scoped key signs, or the revocation of its grant.
    pub(super) fn use_grant(&mut self, studio: Studio) -> Option<Request> {
        let (account, key) = self.market.grants.idle_keys.pop_front()?;
        if self.rng.random_bool(REVOCATION_PROBABILITY) {
            let revocation = match self.rng.random() {
                true => MarketOperation::RevokeGrant { grant: key.grant },
                false => MarketOperation::RevokeAllGrants,
            };
            return Some(Request::new(account, revocation.into()));
        }
        let Studio { account: recipient, currency: asset, .. } = studio;
        let operation =
            match self.market.tables.reserve_plays(&mut self.rng, Some(recipient), account) {
                Some(plays) => MarketOperation::Play(plays),
                None => MarketOperation::TransferAsset {
                    asset,
                    amount: self.sample_amount(),
                    recipient,
                },
            };
        Some(Request { scoped_key: Some(key), ..Request::new(account, operation.into()) })
    }
}
