//! The requests that the extended mix adds: groups, sponsors, keys, collections and draw rules.

use dervanta_crypto::Hash;
use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::*;
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Workload;
use super::draws::DrawKind;
use crate::Request;

/// Initial balance of a player. It pays for tickets, and a sponsor pays every fee.
const PLAYER_FUNDING: Amount = Amount(200);
/// Some collections reach it, so that a mint fails.
const SUPPLY_CAP: u64 = 100;
const MAX_EDITION_COUNT: u32 = 10;
const MAX_TIER_WINNER_COUNT: u32 = 20;
/// The busiest buyers reach it.
const ACCOUNT_LIMIT: u32 = 20;

impl Workload {
    /// Returns `None` if a pool has nothing for the sampled kind of request.
    pub(super) fn generate_extended_request(&mut self, now_ms: u64) -> Option<Request> {
        match self.rng.random_range(0..100) {
            0..40 => self.sponsor_purchase(now_ms),
            40..55 => Some(self.change_key()),
            55..75 => self.swap_items(),
            75..92 => self.sell_item_privately(),
            92..96 => Some(self.mint_editions()),
            _ => Some(self.create_draw_with_rules(now_ms)),
        }
    }

    pub(super) fn observe_extended_requests(&mut self, model: &Model, block: &ReplayedBlock<'_>) {
        self.players.observe_block(model, block);
        for (body, receipt) in &block.executions {
            if let Outcome::Applied(Created::Collection(collection)) = receipt.outcome
                && self.keyring.has_account(model, body.sender)
            {
                self.collections.push((collection, body.sender));
            }
        }
    }

    fn sponsor_purchase(&mut self, now_ms: u64) -> Option<Request> {
        let (draw, ticket_count, total) = self.draws.reserve_total(&mut self.rng, now_ms)?;
        let operation = Operation::BuyTicketsWithTotal { draw, ticket_count, total };
        Some(match self.players.take_player(&mut self.rng) {
            Some((player, ..)) => self.add_sponsor(Request::new(player, operation), None),
            None => self.create_player(Some(operation)),
        })
    }

    fn change_key(&mut self) -> Request {
        let Some((account, record, recovery_version)) = self.players.take_player(&mut self.rng)
        else {
            return self.create_player(None);
        };
        let public_key = self.players.get_next_key(record.public_key);
        let recovery_key = record.key_change.and_then(|keys| keys.recovery_key);
        match recovery_key.filter(|&key| key != public_key && self.rng.random_bool(0.3)) {
            Some(recovery_key) => (self
                .add_sender(Operation::RecoverAccount { account, public_key }))
            .with_precondition(PreconditionKey::Recovery(account), recovery_version)
            .with_group([public_key, recovery_key].map(Cosigner::Key), 0, []),
            None => {
                let request = Request::new(account, Operation::ChangeKey { public_key });
                self.add_sponsor(request, Some(Cosigner::Key(public_key)))
            }
        }
    }

    /// Creates an account that sets its recovery key and requests `operation` in the same group.
    fn create_player(&mut self, operation: Option<Operation>) -> Request {
        let public_key = self.players.sample_key(&mut self.rng);
        let recovery_key = Some(self.players.sample_key(&mut self.rng));
        let operations =
            std::iter::once(Operation::SetRecoveryKey { recovery_key }).chain(operation);
        let entries = operations.map(|operation| GroupOperation {
            signer_index: 1,
            operation,
            reference_mask: 0,
        });
        let (sender, _) = self.accounts.sample_funding(&mut self.rng);
        Request::new(sender, Operation::CreateAccount { public_key, amount: PLAYER_FUNDING })
            .with_group([Cosigner::Key(public_key)], 0, entries)
    }

    fn add_sponsor(&mut self, request: Request, key: Option<Cosigner>) -> Request {
        let sponsor = Cosigner::Account(self.accounts.sample_account(&mut self.rng));
        request.with_group(std::iter::once(sponsor).chain(key), 1, [])
    }

    fn swap_items(&mut self) -> Option<Request> {
        if self.items.get_unlisted_count() < 2 {
            return None;
        }
        let first = self.items.take_unlisted(&mut self.rng)?;
        let second = self.items.take_unlisted(&mut self.rng)?;
        let [first_request, second_request] =
            [(first, second), (second, first)].map(|(item, other)| {
                item.create_request(Operation::TransferItem {
                    item: item.id,
                    recipient: other.owner,
                })
            });
        Some(join_requests(first_request, second_request))
    }

    fn sell_item_privately(&mut self) -> Option<Request> {
        let (item, price) = (self.items.take_unlisted(&mut self.rng)?, self.sample_amount());
        let listing = item.create_request(Operation::ListItem { item: item.id, price });
        Some(join_requests(listing, self.add_sender(Operation::BuyItem { item: item.id, price })))
    }

    /// The editions enter the item pools, so every kind of sale pays royalties.
    fn mint_editions(&mut self) -> Request {
        let count = self.rng.random_range(1..=MAX_EDITION_COUNT);
        let recipient = self.accounts.sample_account(&mut self.rng);
        let create_mint = |collection| Operation::MintEditions { collection, count, recipient };
        if let Some(&(collection, issuer)) = self.collections.choose(&mut self.rng)
            && self.rng.random_bool(0.8)
        {
            return Request::new(issuer, create_mint(collection));
        }
        let terms = self.generate_collection(SUPPLY_CAP);
        let mint = GroupOperation {
            signer_index: 0,
            operation: create_mint(CollectionId(0)),
            reference_mask: 1,
        };
        self.add_sender(Operation::CreateCollection(terms.into())).with_group([], 0, [mint])
    }

    pub(super) fn generate_collection(&mut self, supply_cap: u64) -> CollectionTerms {
        CollectionTerms {
            name: format!("Collection {}", self.rng.random::<u16>()),
            supply_cap,
            metadata: Document {
                uri: "urn:example:collection".into(),
                hash: Hash(self.rng.random()),
            },
            royalty_ppm: self.rng.random_range(10_000..=200_000),
        }
    }

    /// A draw that closes by time needs its whole cap, so it is nearly always refunded.
    fn create_draw_with_rules(&mut self, now_ms: u64) -> Request {
        let is_timed = self.rng.random_bool(0.3);
        let kind = if is_timed { DrawKind::Timed } else { DrawKind::SellOut };
        let (sender, terms, preconditions) = self.generate_draw(kind, now_ms);
        let winner_count =
            (terms.ticket_cap - terms.prizes.len() as u32).min(MAX_TIER_WINNER_COUNT);
        let revenue_share_ppm = self.rng.random_range(0..=MAX_SHARE_PPM);
        let mut rules = vec![DrawRule::PrizeTier(PrizeTier {
            winner_count,
            amount: Amount(2),
            revenue_share_ppm,
        })];
        rules.extend(is_timed.then_some(DrawRule::MinTicketCount(terms.ticket_cap)));
        rules.extend((!is_timed).then_some(DrawRule::AccountLimit(ACCOUNT_LIMIT)));
        rules.extend(self.rng.random_bool(0.2).then_some(DrawRule::FixedDate));
        let operation = Operation::CreateDrawWithRules { terms, rules };
        Request { preconditions, ..Request::new(sender, operation) }
    }
}

/// Returns the group of two requests that have none.
fn join_requests(mut first: Request, second: Request) -> Request {
    let Request { sender, operation, preconditions, .. } = second;
    first.preconditions.extend(preconditions);
    let cosigner = (sender != first.sender).then_some(Cosigner::Account(sender));
    let entry =
        GroupOperation { signer_index: cosigner.is_some().into(), operation, reference_mask: 0 };
    first.with_group(cosigner, 0, [entry])
}
