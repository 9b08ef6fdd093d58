//! The chain as the data source of the HTTP API.

use dervanta_api::{Access, Backend, Progress, ReadResult, TicketProofQuery};
use dervanta_diagnosis::Demand;
use dervanta_ledger::Ledger;
use dervanta_types::api::*;
use dervanta_types::*;
use tokio::sync::watch;

use crate::Chain;
use crate::proofs::views;

impl Backend for Chain {
    fn get_status(&self) -> StatusResponse {
        let status = self.head.get_status(self.stored.get_oldest_height());
        match *self.stored.store.expired_tip.lock() {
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
        self.stored.has_unverified_blocks()
    }

    fn get_diagnosis(&self) -> DiagnosisResponse {
        self.diagnosis.read_diagnosis(Demand::Request)
    }

    fn get_genesis_header(&self) -> &GenesisHeader {
        &self.head.get_genesis().header
    }

    fn subscribe_progress(&self) -> watch::Receiver<Progress> {
        self.head.subscribe_progress()
    }

    fn subscribe_newest_event(&self) -> watch::Receiver<EventId> {
        self.head.subscribe_newest_event()
    }

    fn read_certified_state(&self) -> ReadResult<StateResponse> {
        let state = self.head.get_newest_certified_state();
        let state = state.ok_or_else(|| self.proofs.create_uncertified_error())?;
        Ok(StateResponse { height: state.get_height(), state })
    }

    fn read_key_path(&self, start_height: Height, group_id: GroupId) -> ReadResult<KeyPath> {
        Ok(self.head.find_key_path(start_height, group_id)?)
    }

    fn read_checkpoint(&self) -> ReadResult<CheckpointResponse> {
        if self.head.is_unverified() {
            let message = "the node has not matched its chain with its own checkpoints yet";
            return Err(self.head.create_error(ErrorCode::NotSynced, message.into()).into());
        }
        Ok(CheckpointResponse::new(
            self.head.get_genesis().chain_id,
            self.head.read_state().create_checkpoint(),
        ))
    }

    fn read_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        self.proofs.prove_history(height, root_height, access)
    }

    fn read_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        self.proofs.prove_finished_draw(id, root_height, access)
    }

    fn read_ticket_proof(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        self.proofs.prove_account_tickets(id, root_height, query)
    }

    fn read_validators(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<ValidatorView>> {
        Ok(views::list_validators(&self.head.read_state().membership, cursor, limit))
    }

    fn read_groups(
        &self,
        stage: Option<GroupStage>,
        cursor: u32,
        limit: usize,
    ) -> ReadResult<ViewPage<GroupView>> {
        Ok(views::list_groups(&self.head.read_state().membership, stage, cursor, limit))
    }

    fn read_dkgs(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<DkgView>> {
        Ok(views::list_dkgs(&self.head.read_state().membership, cursor, limit))
    }

    fn read_account(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Account>> {
        self.proofs.read_record(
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
        self.proofs.read_record(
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
        self.proofs.read_record("collection", id, Ledger::get_collection, prove_collection, access)
    }

    fn read_draw(
        &self,
        id: DrawId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Draw>> {
        self.proofs.read_draw(id, with_proof, access)
    }

    fn read_tickets(
        &self,
        id: DrawId,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage> {
        self.proofs.load_ticket_page(id, cursor, limit, access)
    }

    fn read_winners(&self, id: DrawId, access: Access) -> ReadResult<WinnersResponse> {
        self.proofs.read_winners(id, access)
    }

    fn read_beacon(&self, height: Height, access: Access) -> ReadResult<BeaconResponse> {
        self.proofs.load_beacon_response(height, access)
    }

    fn read_block(&self, height: Height, access: Access) -> ReadResult<BlockResponse> {
        self.proofs.load_block_response(height, access)
    }

    fn read_block_body(&self, height: Height, access: Access) -> ReadResult<Vec<u8>> {
        self.stored.load_block_record(height, access, || self.stored.read_final_block(height))
    }

    fn read_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage> {
        self.proofs.load_draw_events(height, offset, max_entry_count, access)
    }

    fn read_receipts(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse> {
        self.proofs.prove_outcomes(queries, access)
    }

    fn submit_transactions(
        &self,
        transactions: &[EncodedTransaction],
        access: Access,
    ) -> ReadResult<SubmitResponse> {
        let find_statuses = |queries: &[ReceiptQuery]| self.proofs.find_statuses(queries, access);
        self.mempool.admit_transactions(transactions, access, find_statuses)
    }
}
