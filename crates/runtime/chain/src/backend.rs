//! The chain as the data source of the HTTP API.

use std::fmt::Display;

use dervanta_api::{Access, Backend, Progress, ReadError, ReadResult, TicketProofQuery};
use dervanta_diagnosis::Demand;
use dervanta_ledger::Ledger;
use dervanta_types::api::*;
use dervanta_types::*;
use tokio::sync::watch;

use super::{Chain, views};

impl Backend for Chain {
    fn get_status(&self) -> StatusResponse {
        let (oldest_height, protocol) = (self.get_oldest_height(), self.get_protocol_status());
        let status = self.head.lock().get_status(&self.genesis, oldest_height, protocol);
        match *self.store.expired_tip.lock() {
            Some((expired_height, statement)) if expired_height < status.height => {
                let StateStatement { height, block_id, timestamp_ms, state_root } = statement;
                StatusResponse {
                    height,
                    block_id,
                    timestamp_ms,
                    state_root,
                    synced: false,
                    ..status
                }
            }
            _ => status,
        }
    }

    fn has_unverified_blocks(&self) -> bool {
        self.get_expired_height().is_some_and(|height| height < self.get_stored_height())
    }

    fn get_diagnosis(&self) -> DiagnosisResponse {
        self.diagnosis.read_diagnosis(Demand::Request)
    }

    fn get_genesis_header(&self) -> &GenesisHeader {
        &self.genesis.header
    }

    fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.head.lock().subscribe_progress()
    }

    fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.head.lock().subscribe_newest_event()
    }

    fn read_certified_state(&self) -> ReadResult<StateResponse> {
        let state = self.get_newest_certified_state();
        let state = state.ok_or_else(|| self.create_uncertified_error())?;
        Ok(StateResponse { height: state.get_height(), state })
    }

    fn read_key_path(&self, start_height: Height, group_id: GroupId) -> ReadResult<KeyPath> {
        Ok(self.find_key_path(start_height, group_id)?)
    }

    fn read_checkpoint(&self) -> ReadResult<CheckpointResponse> {
        if self.head.lock().is_unverified() {
            let message = "the node has not matched its chain with its own checkpoints yet";
            return Err(self.create_error(ErrorCode::NotSynced, message.into()).into());
        }
        Ok(CheckpointResponse::new(self.genesis.chain_id, self.read_state().create_checkpoint()))
    }

    fn read_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        self.prove_history(height, root_height, access)
    }

    fn read_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        self.prove_finished_draw(id, root_height, access)
    }

    fn read_ticket_proof(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        self.prove_account_tickets(id, root_height, query)
    }

    fn read_validators(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<ValidatorView>> {
        Ok(views::list_validators(&self.read_state().membership, cursor, limit))
    }

    fn read_groups(
        &self,
        stage: Option<GroupStage>,
        cursor: u32,
        limit: usize,
    ) -> ReadResult<ViewPage<GroupView>> {
        Ok(views::list_groups(&self.read_state().membership, stage, cursor, limit))
    }

    fn read_dkgs(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<DkgView>> {
        Ok(views::list_dkgs(&self.read_state().membership, cursor, limit))
    }

    fn read_account(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Account>> {
        self.read_record(
            "account",
            id,
            Ledger::get_account,
            with_proof.then_some(Ledger::prove_account),
            access,
        )
    }

    fn read_item(
        &self,
        id: ItemId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Item>> {
        self.read_record(
            "item",
            id,
            Ledger::get_item,
            with_proof.then_some(Ledger::prove_item),
            access,
        )
    }

    fn read_collection(
        &self,
        id: CollectionId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Collection>> {
        let prove_collection = with_proof.then_some(Ledger::prove_collection);
        self.read_record("collection", id, Ledger::get_collection, prove_collection, access)
    }

    fn read_draw(
        &self,
        id: DrawId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Draw>> {
        let prove_draw = with_proof.then_some(Ledger::prove_draw);
        match self.read_record("draw", id, Ledger::get_draw, prove_draw, access) {
            Err(ReadError::Api(error)) if error.code == ErrorCode::NotFound => {
                let state = self.read_state();
                let record = self.load_draw(&state, id, access)?;
                if state.ledger.get_draw(id).is_some() {
                    // A block has created the draw since the first read.
                    return self.read_draw(id, with_proof, access);
                }
                Ok(RecordResponse { height: state.tip.height, record, proof: None })
            }
            result => result,
        }
    }

    fn read_tickets(
        &self,
        id: DrawId,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage> {
        self.load_ticket_page(id, cursor, limit, access)
    }

    fn read_winners(&self, id: DrawId, access: Access) -> ReadResult<WinnersResponse> {
        let state = self.read_state();
        let draw = self.load_draw(&state, id, access)?;
        let next_beacon = self.head.lock().get_beacon_after(state.tip.height);
        let reject =
            |code, cause| Err(state.create_error(code, format!("draw {id} {cause}")).into());
        let prize_count = draw.count_prizes();
        let (closing_height, winners) = match (draw.status.clone(), next_beacon) {
            (DrawStatus::Settled { closing_height, winners }, _) => (closing_height, winners),
            // The next block settles a closed draw, so its `closing_height` is the tip's.
            (DrawStatus::Closed { closing_height }, Some(beacon)) => {
                let randomness = compute_randomness(&self.genesis.chain_id, Some(&beacon));
                let randomness = draw.select_randomness(&randomness);
                let purchases = state.ledger.get_purchases(id).unwrap_or_default();
                (closing_height, select_winners(&randomness, id, &purchases, prize_count))
            }
            (DrawStatus::Closed { .. }, None) => {
                return reject(ErrorCode::NotFinal, "is closed, and awaits the next beacon");
            }
            (DrawStatus::Open, _) => return reject(ErrorCode::NotFinal, "is still open"),
            (DrawStatus::Cancelled, _) => return reject(ErrorCode::NotFound, "was cancelled"),
            (DrawStatus::Refunded { .. }, _) => return reject(ErrorCode::NotFound, "was refunded"),
        };
        let previous = draw.get_previous_beacon();
        Ok(WinnersResponse {
            height: state.tip.height,
            beacon_height: previous
                .map_or(closing_height.get_next(), |previous| previous.beacon.height),
            previous_chain_id: previous.map(|previous| previous.chain_id),
            winners,
        })
    }

    fn read_beacon(&self, height: Height, access: Access) -> ReadResult<BeaconResponse> {
        self.load_beacon_response(height, access)
    }

    fn read_block(&self, height: Height, access: Access) -> ReadResult<BlockResponse> {
        self.load_block_response(height, access)
    }

    fn read_block_body(&self, height: Height, access: Access) -> ReadResult<Vec<u8>> {
        self.load_block_record(height, access, || self.read_final_block(height))
    }

    fn read_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage> {
        self.load_draw_events(height, offset, max_entry_count, access)
    }

    fn read_receipts(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        self.prove_outcomes(queries, access)
    }

    fn submit_transactions(
        &self,
        transactions: &[EncodedTransaction],
        access: Access,
    ) -> ReadResult<SubmitResponse> {
        self.admit_transactions(transactions, access)
    }
}

impl Chain {
    /// Creates an error that does not depend on a state which the caller has read.
    pub(super) fn create_error(&self, code: ErrorCode, message: String) -> ApiError {
        ApiError { code, message, height: self.get_height() }
    }

    fn create_uncertified_error(&self) -> ApiError {
        let message =
            format!("the state certificate of height {} has not arrived", self.get_height());
        self.create_error(ErrorCode::Unavailable, message)
    }

    /// Reads a record of the tip, or proves it in the newest certified state.
    fn read_record<Id: Copy + Display, R>(
        &self,
        record_name: &str,
        id: Id,
        get_record: impl Fn(&Ledger, Id) -> Option<R>,
        prove_record: Option<impl Fn(&Ledger, Id) -> Option<RecordProof<R>>>,
        access: Access,
    ) -> ReadResult<RecordResponse<R>> {
        let state = self.read_state();
        // The first access to a ledger of version 1 converts all of it.
        if access == Access::NonBlocking && state.tip.version == 1 {
            return Err(ReadError::WouldBlock);
        }
        let provable_state =
            prove_record.as_ref().and_then(|_| self.head.lock().get_provable_state());
        if let Some((prove_record, (certified_state, state))) =
            prove_record.as_ref().zip(provable_state)
            && let Some(record) = get_record(&state.ledger, id)
        {
            let proof = prove_record(&state.ledger, id)
                .map(|record| ProvenRecord { state: certified_state, record });
            return Ok(RecordResponse { height: state.tip.height, record, proof });
        }
        let record = get_record(&state.ledger, id);
        let record = record.ok_or_else(|| {
            state.create_error(ErrorCode::NotFound, format!("{record_name} {id} does not exist"))
        })?;
        if prove_record.is_some() {
            return Err(self.create_uncertified_error().into());
        }
        Ok(RecordResponse { height: state.tip.height, record, proof: None })
    }
}
