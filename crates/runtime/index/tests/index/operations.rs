//! Derives the applied operations from blocks, receipts and states, without the ledger's trace.

use std::collections::{BTreeMap, HashMap};

use dervanta_api::IndexBackend;
use dervanta_index::ChainSource;
use dervanta_types::marketplace::*;
use dervanta_types::*;

use crate::chain::TestChain;
use crate::fixture::{CHAIN_ID, ROUND_INTERVAL_MS};
use crate::support::Node;

pub struct ScannedTransaction {
    pub entry: TransactionEntry,
    /// The signers.
    pub accounts: Vec<AccountId>,
    pub operations: Vec<AppliedOperation>,
}

pub struct AppliedOperation {
    pub signer: AccountId,
    pub operation: Operation,
    pub created: Created,
    pub sale: Option<Sale>,
}

pub struct Sale {
    pub seller: AccountId,
    pub royalty: Amount,
    pub royalty_recipient: Option<AccountId>,
}

pub fn scan_transactions(chain: &TestChain, height: Height) -> Vec<ScannedTransaction> {
    let (transactions, results) = chain.blocks.lock()[height.to_index() - 1].clone();
    let scan_transaction = |Receipt { transaction_id: id, outcome, fee, group }| {
        let index = transactions
            .iter()
            .position(|transaction| transaction.body.compute_id(&CHAIN_ID) == id)
            .unwrap();
        let created = match (outcome, group.as_deref()) {
            (_, Some(GroupOutcome::Applied(created))) => created.to_vec(),
            (Outcome::Applied(created), _) => vec![created],
            (Outcome::Failed(_), _) => Vec::new(),
        };
        let body = &transactions[index].body;
        let TransactionBody { sender, expiry, salt, max_fee, operation, extensions } = body.clone();
        ScannedTransaction {
            entry: TransactionEntry {
                id,
                height,
                sender,
                expiry,
                salt,
                operation,
                outcome,
                max_fee,
                extensions,
                fee,
                group,
            },
            accounts: body.iter_signers().filter_map(Cosigner::get_account).collect(),
            operations: resolve_operations(chain, height, &transactions[..=index], &created),
        }
    };
    results.receipts.iter().cloned().map(scan_transaction).collect()
}

/// Returns the operations of the last of `transactions`, which created `results`.
fn resolve_operations(
    chain: &TestChain,
    height: Height,
    transactions: &[Transaction],
    results: &[Created],
) -> Vec<AppliedOperation> {
    let body = &transactions.last().unwrap().body;
    let first_entry =
        GroupOperation { signer_index: 0, operation: body.operation.clone(), reference_mask: 0 };
    let (mut operations, mut accounts_by_key) = (Vec::new(), HashMap::new());
    for (entry, &created) in
        [&first_entry].into_iter().chain(body.get_group_operations()).zip(results)
    {
        let operation =
            entry.resolve_references(|index| Some(results[index])).unwrap().into_owned();
        let signer = match body.get_signer(entry.signer_index).unwrap() {
            Cosigner::Account(account) => account,
            Cosigner::Key(key) => accounts_by_key[&key],
        };
        let subject = match (&operation, created) {
            (_, Created::Account(account)) | (&Operation::RecoverAccount { account, .. }, _) => {
                account
            }
            _ => signer,
        };
        accounts_by_key.extend(operation.get_assigned_key().map(|key| (key, subject)));
        let sale = describe_sale(chain, height, transactions, operations.len(), &operation);
        operations.push(AppliedOperation { signer, operation, created, sale });
    }
    operations
}

/// Finds the seller by executing the block up to the operation at `operation_index`.
fn describe_sale(
    chain: &TestChain,
    height: Height,
    transactions: &[Transaction],
    operation_index: usize,
    operation: &Operation,
) -> Option<Sale> {
    let &Operation::BuyItem { item, price } = operation else { return None };
    let mut prefix = transactions.to_vec();
    match (operation_index, prefix.last_mut()?.body.extensions.last_mut()) {
        (1.., Some(TransactionExtension::Group(group))) => {
            group.operations.truncate(operation_index - 1)
        }
        _ => drop(prefix.pop()),
    }
    let mut state = chain.states.read()[height.to_index() - 1].clone();
    state.execute_block(&prefix);
    let Item { owner, issuer, edition, .. } = state.get_item(item.0);
    let seller = owner.get_account().unwrap();
    let collection = edition
        .filter(|_| issuer != seller)
        .and_then(|edition| state.ledger.get_collection(edition.collection));
    let royalty = Amount(
        collection
            .map_or(0, |collection| price.0 * u64::from(collection.terms.royalty_ppm) / 1_000_000),
    );
    Some(Sale { seller, royalty, royalty_recipient: (royalty > Amount(0)).then_some(issuer) })
}

fn describe_tickets(mut entry: TicketEntry, draw: Option<&Draw>) -> TicketEntry {
    let Some(draw) = draw else { return entry };
    let DrawStatus::Settled { winners, .. } = &draw.status else {
        return TicketEntry { result: TicketResult::Refunded, ..entry };
    };
    for (winner, prize) in winners.iter().zip(draw.iter_awarded_prizes()) {
        if winner.ticket.wrapping_sub(entry.first_ticket) < entry.ticket_count {
            entry.prize_count += 1;
            match prize {
                Prize::Coins(amount) => entry.won_coins.0 += amount.0,
                Prize::Item(item) => entry.won_items.push(item),
                Prize::Asset { asset, amount } => {
                    entry.won_assets.push(AssetAmount { asset, amount })
                }
            }
        }
    }
    TicketEntry {
        result: if entry.prize_count > 0 { TicketResult::Won } else { TicketResult::Lost },
        ..entry
    }
}

impl Node {
    pub fn check_tickets_and_trades(&self, first_height: Height) {
        let blocks = self.chain.blocks.lock()[first_height.to_index() - 1..].to_vec();
        let records = blocks.iter().flat_map(|(_, results)| &results.finished_draws);
        let finished_draws =
            BTreeMap::from_iter(records.map(|record| (record.draw_id, &record.draw)));
        let (mut tickets, mut trades) = (Vec::new(), Vec::new());
        for (_, results) in &blocks {
            let height = results.height;
            let create_trade = |kind, previous_owner, owner, transaction_id| {
                let (timestamp_ms, (price, royalty, draw)) =
                    (height.0 * ROUND_INTERVAL_MS, Default::default());
                TradeEntry {
                    height,
                    payment: None,
                    timestamp_ms,
                    kind,
                    previous_owner,
                    owner,
                    price,
                    royalty,
                    draw,
                    transaction_id,
                }
            };
            for DrawRecord { draw_id, draw } in &results.finished_draws {
                let DrawStatus::Settled { winners, .. } = &draw.status else { continue };
                for (winner, prize) in winners.iter().zip(&draw.terms.prizes) {
                    let &Prize::Item(item) = prize else { continue };
                    let trade = create_trade(TradeKind::Prize, draw.creator, winner.account, None);
                    trades.push((item, TradeEntry { draw: Some(*draw_id), ..trade }));
                }
            }
            for ScannedTransaction { entry, operations, .. } in
                scan_transactions(&self.chain, height)
            {
                for AppliedOperation { signer, operation, created, sale } in operations {
                    match (&operation, created, sale) {
                        (&Operation::TransferItem { item, recipient }, ..) => {
                            trades.push((
                                item,
                                create_trade(
                                    TradeKind::Transfer,
                                    signer,
                                    recipient,
                                    Some(entry.id),
                                ),
                            ));
                        }
                        (
                            &Operation::BuyItem { item, price },
                            _,
                            Some(Sale { seller, royalty, .. }),
                        ) => {
                            let trade =
                                create_trade(TradeKind::Sale, seller, signer, Some(entry.id));
                            trades.push((
                                item,
                                TradeEntry { price: Some(price), royalty: Some(royalty), ..trade },
                            ));
                        }
                        (_, Created::Tickets { first_ticket }, _) => {
                            let (draw, ticket_count) = operation.get_purchase().unwrap();
                            let (transaction_id, result) = (entry.id, TicketResult::Open);
                            let (prize_count, won_coins, won_items) = Default::default();
                            let entry = TicketEntry {
                                won_assets: Vec::new(),
                                draw,
                                first_ticket,
                                ticket_count,
                                height,
                                transaction_id,
                                result,
                                prize_count,
                                won_coins,
                                won_items,
                            };
                            tickets.push((
                                signer,
                                describe_tickets(entry, finished_draws.get(&draw).copied()),
                            ));
                        }
                        _ => {}
                    }
                }
            }
        }
        for account in self.list_accounts() {
            let actual =
                self.read_list(Some(first_height), |index, page| index.read_tickets(account, page));
            assert_eq!(actual, select_newest_first(&tickets, account));
        }
        for item in (0..self.chain.read_ledger().get_summary().item_count).map(ItemId) {
            let actual =
                self.read_list(Some(first_height), |index, page| index.read_trades(item, page));
            assert_eq!(actual, select_newest_first(&trades, item));
        }
    }
}

fn select_newest_first<K: PartialEq, T: Clone>(entries: &[(K, T)], key: K) -> Vec<T> {
    entries.iter().rev().filter(|entry| entry.0 == key).map(|entry| entry.1.clone()).collect()
}
