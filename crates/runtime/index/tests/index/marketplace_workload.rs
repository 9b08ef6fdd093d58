//! Seeded groups, key changes, collections and draws with rules.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_ledger::Ledger;
use dervanta_types::Operation::*;
use dervanta_types::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::{ROUND_INTERVAL_MS, build_ticket_purchase, build_transaction};

pub struct MarketplaceWorkload(ChaCha8Rng);

impl MarketplaceWorkload {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(!seed))
    }

    pub fn generate_block(&mut self, ledger: &Ledger) -> Vec<Transaction> {
        (0..self.0.random_range(0..8)).map(|_| self.generate_transaction(ledger)).collect()
    }

    fn generate_key(&mut self, first_seed: u8) -> Ed25519PublicKey {
        SigningKey::from_seed(&[first_seed + self.0.random_range(0..2); 32]).get_public_key()
    }

    /// Signer 1 is another account, signer 2 a new key, and signer 3 a recovery key.
    fn generate_transaction(&mut self, ledger: &Ledger) -> Transaction {
        let (public_key, recovery_key) = (self.generate_key(2), self.generate_key(4));
        let (rng, summary) = (&mut self.0, ledger.get_summary());
        let item = ItemId(summary.item_count - rng.random_range(1..20));
        let collection = CollectionId(rng.random_range(0..=summary.collections.leaf_count));
        let mut sender = ledger.get_item(item).unwrap().owner.get_account().unwrap_or_default();
        let other = AccountId(rng.random_range(0..summary.account_count));
        let (price, amount) = (Amount(7), Amount(rng.random_range(0..2) * 50));
        let (operation, entries) = match rng.random_range(0..10) {
            0 => {
                let metadata = Document { uri: String::new(), hash: Hash::ZERO };
                let royalty_ppm = rng.random_range(0..500_000);
                let terms =
                    CollectionTerms { name: "set".into(), supply_cap: 80, metadata, royalty_ppm };
                let mint = MintEditions { collection: CollectionId(0), count: 9, recipient: other };
                (CreateCollection(terms.into()), vec![(0, mint, 1)])
            }
            1 => {
                sender = ledger.get_collection(collection).map_or(sender, |record| record.issuer);
                (
                    MintEditions { collection, count: rng.random_range(1..9), recipient: other },
                    vec![],
                )
            }
            2 | 3 => (ListItem { item, price }, vec![(1, BuyItem { item, price }, 0)]),
            4 => (TransferItem { item, recipient: other }, vec![(1, ListItem { item, price }, 0)]),
            5 => (
                CreateAccount { public_key, amount },
                vec![(2, Transfer { recipient: other, amount }, 0)],
            ),
            6 => (
                SetRecoveryKey { recovery_key: rng.random_bool(0.8).then_some(recovery_key) },
                vec![],
            ),
            7 if rng.random_bool(0.5) => (ChangeKey { public_key }, vec![]),
            7 => (
                RecoverAccount {
                    account: AccountId(rng.random_range(0..summary.account_count)),
                    public_key,
                },
                vec![],
            ),
            _ => {
                let close_time_ms = (summary.height.0 + 3) * ROUND_INTERVAL_MS;
                let terms = DrawTerms {
                    name: "tiers".into(),
                    ticket_price: price,
                    ticket_cap: 30,
                    close_time_ms,
                    prizes: vec![],
                };
                let rules = vec![
                    DrawRule::PrizeTier(PrizeTier {
                        winner_count: 3,
                        amount: Amount(1),
                        revenue_share_ppm: 400_000,
                    }),
                    DrawRule::MinTicketCount(rng.random_range(1..12)),
                ];
                let purchases = [1, 2].map(|count| (1, build_ticket_purchase(0, count), 1));
                (CreateDrawWithRules { terms: terms.into(), rules }, purchases.into())
            }
        };
        let operations = entries.into_iter().map(|(signer_index, operation, reference_mask)| {
            GroupOperation { signer_index, operation, reference_mask }
        });
        let group = AtomicGroup {
            cosigners: vec![
                Cosigner::Account(other),
                Cosigner::Key(public_key),
                Cosigner::Key(recovery_key),
            ],
            payer_index: rng.random_range(0..2),
            operations: operations.collect(),
        };
        let mut transaction = build_transaction(
            sender.0,
            summary.height.0 + 60,
            rng.random::<u32>().into(),
            operation,
        );
        transaction.body = ledger.add_current_versions(transaction.body.with_group(group));
        transaction
    }
}
