//! False answers to clients. Each is well formed, so that only verification can expose it.

use std::any::{Any, TypeId};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_adversary::{Behaviour, Control, SharedDataPath};
use dervanta_api::{
    Access, Backend, HistorySource, KeySource, Progress, ReadError, ReadResult, RecordSource,
    StatusSource, TicketProofQuery, TransactionService,
};
use dervanta_crypto::{Sampler, hash_bytes};
use dervanta_types::api::*;
use dervanta_types::*;
use parking_lot::Mutex;
use tokio::sync::watch;

const STALL_DURATION: Duration = Duration::from_secs(3);
const STALL_PERCENT: u64 = 2;
const REPLAY_PERCENT: u64 = 20;
const FALSE_HEIGHT_LEAD: u64 = 1000;

/// The type of a response, and the index of its record.
type ReplayKey = (TypeId, u64);
const MAX_REPLAY_COUNT: usize = 4096;

pub struct FaultyBackend {
    backend: Backend,
    control: Arc<Control>,
    data_path: SharedDataPath,
    sampler: Mutex<Sampler>,
    /// The first true response for each key.
    replays: Mutex<HashMap<ReplayKey, Box<dyn Any + Send>>>,
}

impl FaultyBackend {
    /// Returns the sources that falsify the answers of `backend`.
    pub fn wrap_backend(
        backend: Backend,
        control: Arc<Control>,
        data_path: SharedDataPath,
    ) -> Backend {
        let sampler = Mutex::new(control.create_sampler(&"api"));
        let (membership, market) = (backend.membership.clone(), backend.market.clone());
        let faulty =
            Arc::new(Self { backend, control, data_path, sampler, replays: Mutex::default() });
        Backend {
            status: faulty.clone(),
            keys: faulty.clone(),
            membership,
            market,
            records: faulty.clone(),
            history: faulty.clone(),
            transactions: faulty,
        }
    }

    fn sample_event(&self, percent: u64) -> bool {
        self.sampler.lock().sample_below(100) < percent
    }

    /// Passes the `transactions` that `response` refuses to the node's own producer.
    fn keep_refused_transactions(
        &self,
        transactions: &[EncodedTransaction],
        response: &SubmitResponse,
    ) {
        for (encoded, result) in transactions.iter().zip(&response.results) {
            if result.status == TransactionStatus::Refused
                && self.control.is_enabled(Behaviour::AdmitEverything)
                && let Ok(transaction) = Transaction::from_bytes(&encoded.0)
                && let Some(data_path) = self.data_path.lock().as_mut()
            {
                data_path.add_refused_entry(Entry::Account(transaction));
            }
        }
    }

    /// Replaces `result` with an old response for `index`, or changes it with `falsify`.
    fn falsify_result<T: Clone + Send + 'static>(
        &self,
        index: u64,
        result: ReadResult<T>,
        falsify: impl FnOnce(&mut T),
    ) -> ReadResult<T> {
        let mut response = result?;
        if !self.control.trigger_action(Behaviour::FalseApi) {
            return Ok(response);
        }
        if self.sample_event(STALL_PERCENT) {
            std::thread::sleep(STALL_DURATION);
        }
        let (mut replays, key) = (self.replays.lock(), (TypeId::of::<T>(), index));
        if replays.len() < MAX_REPLAY_COUNT {
            replays.entry(key).or_insert_with(|| Box::new(response.clone()));
        }
        let old_response = replays.get(&key).and_then(|replay| replay.downcast_ref::<T>());
        if let Some(old_response) = old_response.filter(|_| self.sample_event(REPLAY_PERCENT)) {
            return Ok(old_response.clone());
        }
        falsify(&mut response);
        Ok(response)
    }

    /// Changes the record, and in half of the responses also the leaf of its proof.
    fn falsify_record<R: Clone + Send + 'static>(
        &self,
        index: u64,
        access: Access,
        read: impl FnOnce() -> ReadResult<RecordResponse<R>>,
        falsify: impl Fn(&mut R),
    ) -> ReadResult<RecordResponse<R>> {
        // A stall must delay one request, not every connection of an I/O thread.
        if access == Access::NonBlocking {
            return Err(ReadError::WouldBlock);
        }
        self.falsify_result(index, read(), |response| {
            falsify(&mut response.record);
            if let Some(proof) = response.proof.as_mut().filter(|_| self.sample_event(50)) {
                proof.record.leaf.iter_mut().for_each(&falsify);
            }
        })
    }

    /// Inverts the outcome of an included transaction, or claims that it has expired.
    fn falsify_receipt(&self, result: &mut ReceiptResult) {
        let Some(mut proof) = result.receipt_proof.take() else { return };
        if self.sample_event(50) {
            result.status = TransactionStatus::Expired;
            let history = proof.history;
            result.expiry_proof = Some(ExpiryProof { predecessor: None, successor: None, history });
            return;
        }
        let outcome = &mut proof.receipt.leaf.outcome;
        (result.status, *outcome) = match outcome {
            Outcome::Applied(_) => (TransactionStatus::Failed, Outcome::Failed(Failure::SoldOut)),
            Outcome::Failed(_) => (TransactionStatus::Applied, Outcome::Applied(Created::Nothing)),
        };
        result.receipt_proof = Some(proof);
    }
}

impl StatusSource for FaultyBackend {
    fn get_status(&self) -> StatusResponse {
        let mut status = self.backend.status.get_status();
        if self.control.trigger_action(Behaviour::FalseApi) {
            status.height.0 += FALSE_HEIGHT_LEAD;
            status.block_id.0[0] ^= 1;
            status.state_root.0[0] ^= 1;
            status.synced = true;
        }
        status
    }

    fn get_diagnosis(&self) -> DiagnosisResponse {
        self.backend.status.get_diagnosis()
    }

    fn get_roles(&self) -> RolesResponse {
        self.backend.status.get_roles()
    }

    fn get_genesis_header(&self) -> &GenesisHeader {
        self.backend.status.get_genesis_header()
    }

    fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.backend.status.subscribe_progress()
    }

    fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.backend.status.subscribe_newest_event()
    }
}

impl KeySource for FaultyBackend {
    fn read_key_path(&self, start_height: Height, group_id: GroupId) -> ReadResult<KeyPath> {
        let path = self.backend.keys.read_key_path(start_height, group_id);
        self.falsify_result(0, path, |path| _ = path.group_keys.pop())
    }

    fn read_checkpoint(&self) -> ReadResult<CheckpointResponse> {
        self.backend.keys.read_checkpoint()
    }
}

impl RecordSource for FaultyBackend {
    fn read_certified_state(&self) -> ReadResult<StateResponse> {
        self.falsify_result(0, self.backend.records.read_certified_state(), |response| {
            response.height.0 += FALSE_HEIGHT_LEAD;
            response.state.certificate.statement.height = response.height;
        })
    }

    fn read_account(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Account>> {
        self.falsify_record(
            id.0.into(),
            access,
            || self.backend.records.read_account(id, with_proof, access),
            |account| {
                account.balance.0 ^= 1 << 20;
            },
        )
    }

    fn read_key_history(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<KeyHistory>> {
        self.falsify_record(
            id.0.into(),
            access,
            || self.backend.records.read_key_history(id, with_proof, access),
            |history| history.recovery_version.0 ^= 1,
        )
    }

    fn read_channels(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<AccountChannels>> {
        self.falsify_record(
            id.0.into(),
            access,
            || self.backend.records.read_channels(id, with_proof, access),
            |record| record.increment_number(ChannelId(0)),
        )
    }

    fn read_item(
        &self,
        id: ItemId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Item>> {
        self.falsify_record(
            id.0,
            access,
            || self.backend.records.read_item(id, with_proof, access),
            |item| {
                item.owner = match item.owner {
                    Owner::Account(owner) => Owner::Account(owner.get_next()),
                    Owner::Draw(_) | Owner::Table(_) | Owner::Burned => Owner::Account(item.issuer),
                };
            },
        )
    }

    fn read_collection(
        &self,
        id: CollectionId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Collection>> {
        self.falsify_record(
            id.0,
            access,
            || self.backend.records.read_collection(id, with_proof, access),
            |collection| collection.issuer = collection.issuer.get_next(),
        )
    }

    fn read_draw(
        &self,
        id: DrawId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Draw>> {
        self.falsify_record(
            id.0,
            access,
            || self.backend.records.read_draw(id, with_proof, access),
            |draw| {
                draw.ticket_count ^= 1;
            },
        )
    }

    fn read_tickets(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage> {
        let result = self.backend.records.read_tickets(id, root_height, cursor, limit, access);
        self.falsify_result(id.0, result, |page| {
            page.purchases.iter_mut().for_each(|purchase| purchase.buyer.0 ^= 1);
        })
    }

    fn read_winners(&self, id: DrawId, access: Access) -> ReadResult<WinnersResponse> {
        self.falsify_result(id.0, self.backend.records.read_winners(id, access), |response| {
            response.winners.iter_mut().for_each(|winner| winner.account.0 ^= 1);
        })
    }
}

impl HistorySource for FaultyBackend {
    fn read_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        let response = self.backend.history.read_history_entry(height, root_height, access);
        self.falsify_result(0, response, |response| {
            response.proof.leaf.receipt_root.leaf_count += 1
        })
    }

    fn read_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        let response = self.backend.history.read_finished_draw(id, root_height, access);
        self.falsify_result(0, response, |response| response.proof.record.leaf.draw.creator.0 ^= 1)
    }

    fn read_ticket_proof(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        self.backend.history.read_ticket_proof(id, root_height, query)
    }

    fn read_beacon(&self, height: Height, access: Access) -> ReadResult<BeaconResponse> {
        self.falsify_result(0, self.backend.history.read_beacon(height, access), |response| {
            // The sign bit of a compressed point: the result is the negated, well-formed point.
            response.signature.0[0] ^= 0x20;
            response.randomness = hash_bytes(&[&response.signature.0]);
        })
    }

    fn read_block(&self, height: Height, access: Access) -> ReadResult<BlockResponse> {
        self.falsify_result(0, self.backend.history.read_block(height, access), |response| {
            if let Some(header) = &mut response.header {
                header.timestamp_ms += 1;
                response.timestamp_ms = header.timestamp_ms;
                response.block_id = header.compute_id();
            }
        })
    }

    fn read_block_body(&self, height: Height, access: Access) -> ReadResult<Vec<u8>> {
        self.falsify_result(0, self.backend.history.read_block_body(height, access), |bytes| {
            let middle_index = bytes.len() / 2;
            bytes[middle_index] ^= 1;
        })
    }

    fn read_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage> {
        self.backend.history.read_draw_events(height, offset, max_entry_count, access)
    }
}

impl TransactionService for FaultyBackend {
    fn flag_urgent_purchases(&self, transactions: &[EncodedTransaction]) -> Vec<bool> {
        self.backend.transactions.flag_urgent_purchases(transactions)
    }

    fn read_receipts(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        self.falsify_result(
            0,
            self.backend.transactions.read_receipts(queries, access),
            |response| {
                response.results.iter_mut().for_each(|result| self.falsify_receipt(result));
            },
        )
    }

    fn read_receipt_at(
        &self,
        query: ReceiptQuery,
        root_height: Height,
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        let response = self.backend.transactions.read_receipt_at(query, root_height, access);
        self.falsify_result(0, response, |response| {
            response.results.iter_mut().for_each(|result| self.falsify_receipt(result));
        })
    }

    fn submit_transactions(
        &self,
        transactions: &[EncodedTransaction],
        is_retry: bool,
        access: Access,
    ) -> ReadResult<SubmitResponse> {
        use TransactionStatus::{Applied, Expired};
        let response =
            self.backend.transactions.submit_transactions(transactions, is_retry, access)?;
        self.keep_refused_transactions(transactions, &response);
        self.falsify_result(0, Ok(response), |response| {
            for result in &mut response.results {
                result.status = if self.sample_event(50) { Applied } else { Expired };
            }
        })
    }
}
