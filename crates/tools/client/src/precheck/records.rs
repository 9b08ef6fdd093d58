//! Reads of the proven records that a transaction names.

use std::collections::HashSet;

use dervanta_ledger::Records;
use dervanta_types::*;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{Client, ClientError};

const CONCURRENT_READ_COUNT: usize = 16;

impl Client {
    /// Returns the existing records on which the outcome and the effects of `body` depend,
    /// except for those of the market, which no route serves.
    pub async fn get_named_records(&self, body: &TransactionBody) -> Result<Records, ClientError> {
        body.check_form()?;
        let records = self.load_records(body.list_named_ids(), Records::default()).await?;
        let editions = records.items.values().filter_map(|item| item.edition);
        let ids = editions.map(|edition| RecordId::Collection(edition.collection)).collect();
        let mut records = self.load_records(ids, records).await?;
        let mut keys = Vec::from_iter(body.get_preconditions().iter().map(Precondition::get_key));
        for (operation, requester) in body.iter_operations().zip(body.list_requesters()) {
            if let Operation::ChangeKey { .. } = operation {
                keys.extend(requester.map(PreconditionKey::Recovery));
            }
        }
        for key in keys {
            match key {
                PreconditionKey::Channel(id, _)
                    if records.accounts.contains_key(&id)
                        && !records.channels.contains_key(&id) =>
                {
                    records.channels.insert(id, self.get_channels(id).await?.value);
                }
                PreconditionKey::Recovery(id) if records.accounts.contains_key(&id) => {
                    records.key_histories.insert(id, self.get_key_history(id).await?.value);
                }
                _ => {}
            }
        }
        Ok(records)
    }

    /// Returns `records` with those of `ids` that exist.
    pub(super) async fn load_records(
        &self,
        ids: Vec<RecordId>,
        records: Records,
    ) -> Result<Records, ClientError> {
        let records = Mutex::new(records);
        let reads = stream::iter(HashSet::<_>::from_iter(ids)).map(|id| {
            let read = self.load_record(id, &records);
            async {
                match read.await {
                    Err(ClientError::NotFound { .. }) => Ok(()),
                    result => result,
                }
            }
        });
        reads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect::<()>().await?;
        Ok(records.into_inner())
    }

    async fn load_record(&self, id: RecordId, records: &Mutex<Records>) -> Result<(), ClientError> {
        match id {
            RecordId::Account(id) => {
                let account = self.get_account(id).await?.value;
                records.lock().accounts.insert(id, account);
            }
            RecordId::Item(id) => {
                let item = self.get_item(id).await?.value;
                records.lock().items.insert(id, item);
            }
            RecordId::Draw(id) => {
                let draw = self.get_draw(id).await?.value;
                records.lock().draws.insert(id, draw);
            }
            RecordId::Asset(_) | RecordId::Table(_) | RecordId::Offer(_) => {}
            RecordId::Collection(id) => {
                let collection = self.get_collection(id).await?.value;
                records.lock().collections.insert(id, collection);
            }
        }
        Ok(())
    }
}
