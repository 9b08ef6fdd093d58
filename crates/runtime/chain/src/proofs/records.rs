//! Reads and proofs of the ledger's records.

use std::fmt::Display;

use dervanta_api::{Access, ReadError, ReadResult, RecordSource};
use dervanta_ledger::Ledger;
use dervanta_types::api::*;
use dervanta_types::*;

use super::ProofService;
use crate::head::VisibleState;

impl RecordSource for ProofService {
    fn read_certified_state(&self) -> ReadResult<StateResponse> {
        let state = self.head.get_newest_certified_state();
        let state = state.ok_or_else(|| self.create_uncertified_error())?;
        Ok(StateResponse { height: state.get_height(), state })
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

    fn read_key_history(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<KeyHistory>> {
        let prove_record = with_proof.then_some(Ledger::prove_key_history);
        self.read_record("account", id, Ledger::get_key_history, prove_record, access)
    }

    fn read_channels(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<AccountChannels>> {
        let prove_record = with_proof.then_some(Ledger::prove_channels);
        self.read_record("account", id, Ledger::get_channels, prove_record, access)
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

    fn read_tickets(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage> {
        self.load_ticket_page(id, root_height, cursor, limit, access)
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
                let state = self.head.read_visible_state()?;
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

    fn read_winners(&self, id: DrawId, access: Access) -> ReadResult<WinnersResponse> {
        let state = self.head.read_visible_state()?;
        let draw = self.load_draw(&state, id, access)?;
        let next_beacon = self.head.get_beacon_after(state.tip.height);
        let reject =
            |code, cause| Err(state.create_error(code, format!("draw {id} {cause}")).into());
        let (closing_height, winners) = match (draw.status.clone(), next_beacon) {
            (DrawStatus::Settled { closing_height, winners }, _) => (closing_height, winners),
            // The next block settles a closed draw, so its `closing_height` is the state's.
            (DrawStatus::Closed { closing_height }, Some(beacon)) => {
                let randomness = compute_randomness(&self.genesis.chain_id, Some(&beacon));
                let randomness = draw.select_randomness(&randomness);
                let purchases = state.ledger.get_purchases(id).unwrap_or_default();
                (closing_height, draw.select_winners(&randomness, id, &purchases))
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
}

impl ProofService {
    pub(super) fn read_loaded_state(&self, access: Access) -> ReadResult<VisibleState> {
        let state = self.head.read_visible_state()?;
        if access == Access::NonBlocking && !state.ledger.is_loaded() {
            return Err(ReadError::WouldBlock);
        }
        Ok(state)
    }

    pub(super) fn create_uncertified_error(&self) -> ApiError {
        let message = "the first state certificate has not arrived";
        self.head.create_error(ErrorCode::Unavailable, message.into())
    }

    /// Reads a record of the visible state, with its proof if `prove_record` is given.
    fn read_record<Id: Copy + Display, R>(
        &self,
        record_name: &str,
        id: Id,
        get_record: impl Fn(&Ledger, Id) -> Option<R>,
        prove_record: Option<impl Fn(&Ledger, Id) -> Option<RecordProof<R>>>,
        access: Access,
    ) -> ReadResult<RecordResponse<R>> {
        let state = self.read_loaded_state(access)?;
        let record = get_record(&state.ledger, id);
        let record = record.ok_or_else(|| {
            state.create_error(ErrorCode::NotFound, format!("{record_name} {id} does not exist"))
        })?;
        let proof = match (prove_record, state.certificate) {
            (Some(prove_record), Some(certificate)) => prove_record(&state.ledger, id)
                .map(|record| ProvenRecord { state: certificate, record }),
            (Some(_), None) => return Err(self.create_uncertified_error().into()),
            (None, _) => None,
        };
        Ok(RecordResponse { height: state.tip.height, record, proof })
    }
}
