//! Seeded transactions of a few accounts, with every operation of a player in every role.

mod market;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_ledger::Ledger;
use dervanta_types::*;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{GroupBuilder, derive_key};

/// The accounts below this sign and receive.
pub const PARTY_COUNT: u32 = 3;
/// An ID that no record has or gets.
const UNKNOWN_ID: u64 = 1 << 20;

pub struct BodyGenerator {
    rng: ChaCha8Rng,
    has_market: bool,
}

/// A group while its steps are sampled.
struct Draft<'a> {
    rng: &'a mut ChaCha8Rng,
    ledger: &'a Ledger,
    steps: Vec<(Cosigner, Operation, u32)>,
    /// The references of the step that is being sampled, and the bit of its next ID.
    reference_mask: u32,
    next_bit: u32,
    /// Keys that the steps need as cosigners.
    keys: Vec<Ed25519PublicKey>,
}

impl BodyGenerator {
    pub fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), has_market: false }
    }

    /// Returns a generator in which half of the steps are market operations, and scoped keys sign.
    pub fn with_market(seed: u64) -> Self {
        Self { has_market: true, ..Self::new(seed) }
    }

    /// Returns a well-formed body for the next block of `ledger`. About half of them apply.
    pub fn generate_body(&mut self, ledger: &Ledger) -> TransactionBody {
        loop {
            let (rng, steps, keys) = (&mut self.rng, Vec::new(), Vec::new());
            let mut draft = Draft { rng, ledger, steps, reference_mask: 0, next_bit: 0, keys };
            for _ in 0..draft.choose_value(&[1, 1, 2, 2, 3, 4]) {
                draft.add_step(self.has_market);
            }
            let scoped_key = self.has_market.then(|| draft.sample_scoped_key()).flatten();
            let mut body = draft.build_body();
            if let Some(key) = scoped_key {
                body.set_extension(TransactionExtension::ScopedKey(key.into()));
            }
            if body.check_form().is_ok() {
                return body;
            }
        }
    }
}

impl Draft<'_> {
    fn build_body(mut self) -> TransactionBody {
        let (sender, operation, _) = self.steps.remove(0);
        let sender = sender.get_account().expect("no earlier step assigns a key");
        let mut group = GroupBuilder::new(sender.0, operation);
        for (signer, operation, reference_mask) in std::mem::take(&mut self.steps) {
            group = group.add_entry(signer, operation, reference_mask);
        }
        for key in self.keys.drain(..).filter(|_| self.rng.random_bool(0.9)) {
            group = group.add_key(key);
        }
        let payer = if self.rng.random_bool(0.5) { self.sample_party() } else { sender };
        let mut body = group.set_payer(payer.0).build().body;
        if body.iter_signers().count() == 1 && body.get_group_operations().is_empty() {
            body.extensions = Default::default();
        }
        body.expiry = self.ledger.get_height().get_next();
        let mut keys = match self.rng.random_bool(0.5) {
            true => body.list_versioned_records(),
            false => body.list_required_preconditions(),
        };
        keys.extend(
            self.rng.random_bool(0.1).then_some(PreconditionKey::Channel(payer, ChannelId(1))),
        );
        keys.sort();
        keys.dedup();
        keys.retain(|_| self.rng.random_bool(0.99));
        let preconditions =
            Vec::from_iter(keys.into_iter().map(|key| self.sample_precondition(key)));
        if preconditions.is_empty() { body } else { body.with_preconditions(preconditions) }
    }

    fn sample_precondition(&mut self, key: PreconditionKey) -> Precondition {
        let (value, error_probability) = match key {
            PreconditionKey::Channel(account, channel) => (
                self.ledger.get_channels(account).map(|record| record.get_next_number(channel)),
                0.2,
            ),
            PreconditionKey::Item(item) => {
                (self.ledger.get_item(item).map(|item| item.version.0), 0.03)
            }
            PreconditionKey::Recovery(account) => {
                (self.ledger.get_key_history(account).map(|record| record.recovery_version.0), 0.03)
            }
        };
        Precondition::new(
            key,
            value.unwrap_or(0) ^ u64::from(self.rng.random_bool(error_probability)),
        )
    }

    fn add_step(&mut self, has_market: bool) {
        (self.reference_mask, self.next_bit) = (0, 0);
        let (entitled_account, operation) = match has_market && self.rng.random_bool(0.5) {
            true => self.sample_market_operation(),
            false => self.sample_operation(),
        };
        let assigned_keys =
            self.steps.iter().filter_map(|(_, earlier, _)| earlier.get_assigned_key());
        let signer = match (assigned_keys.choose(self.rng), entitled_account) {
            (Some(key), _) if self.rng.random_bool(0.5) => Cosigner::Key(key),
            (_, Some(account)) if account.0 < PARTY_COUNT && self.rng.random_bool(0.95) => {
                Cosigner::Account(account)
            }
            _ => Cosigner::Account(self.sample_party()),
        };
        self.steps.push((signer, operation, self.reference_mask));
    }

    /// Returns an operation, and the only account that may request it, if there is one.
    fn sample_operation(&mut self) -> (Option<AccountId>, Operation) {
        use Operation::*;

        let amount = Amount(self.choose_value(&[0, 7, 7, 40, 40, 40, 999, 999, 999, 1 << 60]));
        let public_key = derive_key(self.rng.random_range(2..40));
        match self.rng.random_range(0..30) {
            0 => (None, CreateAccount { public_key, amount }),
            1..3 => (None, Transfer { recipient: self.sample_account(), amount }),
            3..5 => (None, MintItem { name: "a".to_owned() }),
            5..16 => self.sample_item_operation(amount),
            16..18 => self.sample_draw_creation(amount),
            18..22 => self.sample_draw_operation(),
            22 => {
                self.keys.push(public_key);
                (None, ChangeKey { public_key })
            }
            23 | 24 => {
                let account = self.sample_party();
                let keys = self.ledger.get_account(account).and_then(|account| account.key_change);
                self.keys.extend(keys.and_then(|keys| keys.recovery_key));
                if self.rng.random_bool(0.5) {
                    self.keys.push(public_key);
                    return (None, RecoverAccount { account, public_key });
                }
                let recovery_key = self.rng.random_bool(0.8).then_some(public_key);
                (Some(account), SetRecoveryKey { recovery_key })
            }
            25 => {
                let (name, metadata) =
                    (String::new(), Document { uri: String::new(), hash: Hash::ZERO });
                let royalty_ppm = self.choose_value(&[0, 125_000, 900_000]);
                (
                    None,
                    CreateCollection(
                        CollectionTerms { name, supply_cap: 8, metadata, royalty_ppm }.into(),
                    ),
                )
            }
            _ => {
                let (collection, issuer) = self.sample_collection();
                let (recipient, count) = (self.sample_account(), self.choose_value(&[1, 1, 2]));
                (issuer, MintEditions { collection, count, recipient })
            }
        }
    }

    /// Returns a collection, and its probable issuer.
    fn sample_collection(&mut self) -> (CollectionId, Option<AccountId>) {
        let count = Collection::get_record_count(&self.ledger.get_summary());
        let (index, creator) =
            self.sample_id(count, 2, |step| matches!(step, Operation::CreateCollection(_)));
        let issuer = self.ledger.get_collection(CollectionId(index)).map(|record| record.issuer);
        (CollectionId(index), creator.or(issuer))
    }

    fn sample_item_operation(&mut self, amount: Amount) -> (Option<AccountId>, Operation) {
        use Operation::*;

        if let Some(&(_, ListItem { item, price }, reference_mask)) = self.steps.last()
            && self.rng.random_bool(0.6)
        {
            self.reference_mask = reference_mask;
            return (None, BuyItem { item, price });
        }
        let (item, owner) = self.sample_item();
        match self.rng.random_range(0..12) {
            0..3 => (owner, TransferItem { item, recipient: self.sample_account() }),
            3..7 => (owner, ListItem { item, price: amount }),
            7 => (owner, CancelListing { item }),
            8 => (owner, BurnItem { item }),
            _ => {
                let price = self.ledger.get_item(item).and_then(|item| item.price);
                let price = price.filter(|_| self.rng.random_bool(0.9)).unwrap_or(amount);
                (None, BuyItem { item, price })
            }
        }
    }

    fn sample_draw_creation(&mut self, amount: Amount) -> (Option<AccountId>, Operation) {
        let (mut prizes, mut owner) = (vec![Prize::Coins(amount)], None);
        if self.rng.random_bool(0.4) {
            let item;
            (item, owner) = self.sample_item();
            prizes.push(Prize::Item(item));
        }
        let close_time_ms = u64::from(self.rng.random_bool(0.95)) << 50;
        let terms = DrawTerms {
            name: String::new(),
            ticket_price: Amount(3),
            ticket_cap: 5,
            close_time_ms,
            prizes,
        };
        let rules = [
            DrawRule::AdmissionKey(derive_key(2)),
            DrawRule::AccountLimit(2),
            DrawRule::FixedDate,
            DrawRule::PrizeTier(PrizeTier { winner_count: 2, amount, revenue_share_ppm: 1_000 }),
        ];
        match Vec::from_iter(rules.into_iter().filter(|_| self.rng.random_bool(0.25))) {
            rules if rules.is_empty() => (owner, Operation::CreateDraw(terms.into())),
            rules => (owner, Operation::CreateDrawWithRules { terms: terms.into(), rules }),
        }
    }

    fn sample_draw_operation(&mut self) -> (Option<AccountId>, Operation) {
        let count = self.ledger.get_summary().draw_count;
        let (index, creator) = self.sample_id(count, 2, |step| step.get_draw_terms().is_some());
        let (draw, ticket_count) = (DrawId(index), self.rng.random_range(1..=3));
        let record = self.ledger.get_draw(draw).filter(|_| self.reference_mask == 0);
        self.keys.extend(record.as_ref().and_then(Draw::get_admission_key));
        let total = Amount(3 * u64::from(ticket_count) + u64::from(self.rng.random_bool(0.1)));
        match self.rng.random_range(0..3) {
            0 => (None, Operation::BuyTickets { draw, ticket_count }),
            1 => (None, Operation::BuyTicketsWithTotal { draw, ticket_count, total }),
            _ => (creator.or(record.map(|record| record.creator)), Operation::CancelDraw { draw }),
        }
    }

    /// Returns an item, and its probable owner.
    fn sample_item(&mut self) -> (ItemId, Option<AccountId>) {
        use Operation::{MintEditions, MintItem};

        let count = self.ledger.get_summary().item_count;
        let (index, creator) =
            self.sample_id(count, 4, |step| matches!(step, MintItem { .. } | MintEditions { .. }));
        let owner = self.ledger.get_item(ItemId(index)).and_then(|item| item.owner.get_account());
        (ItemId(index), creator.or(owner))
    }

    fn sample_account(&mut self) -> AccountId {
        let is_creation = |step: &Operation| matches!(step, Operation::CreateAccount { .. });
        AccountId(self.sample_id(PARTY_COUNT.into(), PARTY_COUNT.into(), is_creation).0 as u32)
    }

    /// Returns one of the last `window_length` of `count` IDs, an unknown one, or a reference to a step
    /// that `is_creation`, with the account that requests that step.
    fn sample_id(
        &mut self,
        count: u64,
        window_length: u64,
        is_creation: impl Fn(&Operation) -> bool,
    ) -> (u64, Option<AccountId>) {
        self.next_bit += 1;
        if let Some(index) = self.steps.iter().rposition(|(_, step, _)| is_creation(step))
            && self.rng.random_bool(0.7)
        {
            self.reference_mask |= 1 << (self.next_bit - 1);
            return (index as u64, self.steps[index].0.get_account());
        }
        let index = count.checked_sub(self.rng.random_range(1..=window_length));
        (index.filter(|_| self.rng.random_bool(0.98)).unwrap_or(UNKNOWN_ID), None)
    }

    fn sample_party(&mut self) -> AccountId {
        AccountId(self.rng.random_range(0..PARTY_COUNT))
    }

    fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(self.rng).expect("values is not empty")
    }
}
