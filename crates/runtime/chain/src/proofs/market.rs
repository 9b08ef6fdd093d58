//! Reads and proofs of the market's records, and of the results of plays.

use dervanta_api::{Access, MarketResult, MarketSource, ReadResult, RecordRead, Settlement};
use dervanta_ledger::Ledger;
use dervanta_types::api::{ErrorCode, HistoryResponse};
use dervanta_types::market_api::*;
use dervanta_types::*;

use super::ProofService;
use crate::head::{VisibleState, check_finality};

impl MarketSource for ProofService {
    fn read_asset(&self, id: AssetId, read: RecordRead) -> MarketResult<Asset> {
        self.read_optional_record(id, read, Ledger::get_asset, Ledger::prove_asset)
    }

    fn read_holding(&self, key: HoldingKey, read: RecordRead) -> MarketResult<Holding> {
        let get_holding = |ledger: &Ledger, key: HoldingKey| {
            ledger.iter_holdings(key.account, key.asset).next().filter(|holding| holding.key == key)
        };
        self.read_optional_record(key, read, get_holding, Ledger::prove_holding)
    }

    fn read_table(&self, id: TableId, read: RecordRead) -> MarketResult<PrizeTable> {
        self.read_optional_record(id, read, Ledger::get_table, Ledger::prove_table)
    }

    fn read_reserving_tables(
        &self,
        source: PrizeSource,
        access: Access,
    ) -> ReadResult<ReservingTables> {
        let state = self.read_loaded_state(access)?;
        let tables = state.ledger.iter_reserving_tables(source).take(MAX_RESERVING_TABLE_COUNT);
        Ok(ReservingTables { height: state.tip.height, tables: tables.collect() })
    }

    fn read_offer(&self, id: OfferId, read: RecordRead) -> MarketResult<Offer> {
        self.read_optional_record(id, read, Ledger::get_offer, Ledger::prove_offer)
    }

    fn read_grant(&self, id: GrantId, read: RecordRead) -> MarketResult<Grant> {
        self.read_optional_record(id, read, Ledger::get_grant, Ledger::prove_grant)
    }

    fn read_grant_status(&self, id: AccountId, read: RecordRead) -> MarketResult<AccountGrants> {
        let get_status = |ledger: &Ledger, id| {
            Some(ledger.get_account_grants(id)).filter(|status| *status != AccountGrants::default())
        };
        self.read_optional_record(id, read, get_status, Ledger::prove_account_grants)
    }

    fn read_play(&self, id: PlayId, is_settled: bool, access: Access) -> ReadResult<PlayResponse> {
        let state = self.read_loaded_state(access)?;
        check_finality(id.height, state.tip.height)?;
        if id.height == state.tip.height {
            return self.prove_pending_play(&state, id, is_settled, access);
        }
        let settling_height = id.height.get_next();
        let (summary, play) = match state.summary {
            Some(summary) if state.tip.height == settling_height => {
                (summary, state.ledger.prove_settled_play(id.index))
            }
            _ => {
                let block =
                    self.head.recent_plays.find_block(settling_height).ok_or_else(|| {
                        let message = format!(
                            "this node holds no play of block {}; use one that runs with --index",
                            id.height
                        );
                        state.create_error(ErrorCode::Pruned, message)
                    })?;
                (block.summary, block.plays.prove_play(id.index))
            }
        };
        let play = play.ok_or_else(|| id.create_absence_error(state.tip.height))?;
        self.prove_settlement(Settlement { summary, play, next_header: None }, access)
    }

    fn prove_settlement(&self, settlement: Settlement, access: Access) -> ReadResult<PlayResponse> {
        let Settlement { summary, play, next_header } = settlement;
        let certified_state = self.head.get_newest_certified_state();
        let (state, ancestor) = match certified_state.filter(|state| state.summary == summary) {
            Some(state) => (state, None),
            None => {
                let height = summary.ledger.height.get_next();
                let HistoryResponse { state, proof: history, .. } =
                    self.prove_history(height, None, access)?;
                let header = match next_header {
                    None => self.load_header(height, access)?,
                    header => header,
                };
                let (state, header) =
                    state.zip(header).ok_or_else(|| self.create_uncertified_error())?;
                (state, Some(AncestorState { summary, header, history }))
            }
        };
        let proof = PlayResultProof::Settled(Box::new(SettledPlayProof { play, ancestor }));
        Ok(PlayResponse { height: state.get_height(), state, proof })
    }
}

impl ProofService {
    fn prove_pending_play(
        &self,
        state: &VisibleState,
        id: PlayId,
        is_settled: bool,
        access: Access,
    ) -> ReadResult<PlayResponse> {
        let PlayId { height, index } = id;
        let roots = state.summary.map(|summary| summary.get_root(RootKind::PENDING_PLAYS));
        if roots.is_none_or(|root| u64::from(index) >= root.leaf_count) {
            return Err(id.create_absence_error(height).into());
        }
        let beacon = self.head.get_beacon_after(height).filter(|_| !is_settled);
        let (beacon, certified_state) = beacon.zip(state.certificate).ok_or_else(|| {
            let message = format!("play {index} of block {height} awaits the next height");
            state.create_error(ErrorCode::NotFinal, message)
        })?;
        let PlayProof { play, table } =
            state.ledger.prove_pending_play(index).expect("index is below the leaf count");
        let history = self.stored.open_history(access).prove_entry(height, height)?;
        let proof = Box::new(PendingPlayProof { play, table, history, beacon });
        Ok(PlayResponse { height, state: certified_state, proof: PlayResultProof::Pending(proof) })
    }

    fn read_optional_record<Id: Copy, R>(
        &self,
        id: Id,
        RecordRead { with_proof, access }: RecordRead,
        get_record: impl Fn(&Ledger, Id) -> Option<R>,
        prove_record: impl Fn(&Ledger, Id) -> Option<RecordProof<R>>,
    ) -> MarketResult<R> {
        let state = self.read_loaded_state(access)?;
        let certificate =
            with_proof.then(|| state.certificate.ok_or_else(|| self.create_uncertified_error()));
        let proof = (certificate.transpose()?).map(|certified| MarketRecordProof {
            state: certified,
            record: prove_record(&state.ledger, id),
        });
        let record = get_record(&state.ledger, id);
        Ok(MarketRecordResponse { height: state.tip.height, record, proof })
    }
}
