//! The verified records on which the effects of a transaction depend.

use std::collections::HashMap;

use anyhow::Result;
use dervanta_client::{Client, ClientError, iter_steps};
use dervanta_types::*;

use crate::transaction_description::list_literal_ids;

/// What the effects depend on besides the transaction. Only `owners` can change.
#[derive(Default)]
pub struct KnownRecords {
    pub owners: HashMap<ItemId, AccountId>,
    /// The issuer of each item, and its collection if it has one.
    pub origins: HashMap<ItemId, (AccountId, Option<CollectionId>)>,
    pub royalty_ppms: HashMap<CollectionId, u32>,
    pub ticket_prices: HashMap<DrawId, Amount>,
}

impl KnownRecords {
    /// Reads the records that `body` names. It omits those that do not exist.
    pub async fn read_records(client: &Client, body: &TransactionBody) -> Result<Self> {
        let mut records = Self::default();
        for id in iter_steps(body).flat_map(|step| list_literal_ids(&step)) {
            match client.retry_lagging_read(|| read_record(client, id)).await {
                Ok(record) => records.insert_records(record),
                Err(ClientError::NotFound { .. }) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(records)
    }

    fn insert_records(&mut self, other: Self) {
        self.owners.extend(other.owners);
        self.origins.extend(other.origins);
        self.royalty_ppms.extend(other.royalty_ppms);
        self.ticket_prices.extend(other.ticket_prices);
    }

    /// Returns the issuer of `item` and its share of a sale by `seller` at `price`.
    pub fn compute_royalty(
        &self,
        item: ItemId,
        seller: AccountId,
        price: Amount,
    ) -> Option<(AccountId, Amount)> {
        let &(issuer, collection) = self.origins.get(&item)?;
        let royalty_ppm = match collection.filter(|_| issuer != seller) {
            Some(collection) => *self.royalty_ppms.get(&collection)?,
            None => 0,
        };
        Some((issuer, price.compute_share(royalty_ppm)))
    }
}

async fn read_record(client: &Client, id: RecordId) -> Result<KnownRecords, ClientError> {
    let mut records = KnownRecords::default();
    let collection = match id {
        RecordId::Item(id) => {
            let item = client.get_item(id).await?.value;
            let collection = item.edition.map(|edition| edition.collection);
            records.owners.extend(item.owner.get_account().map(|owner| (id, owner)));
            records.origins.insert(id, (item.issuer, collection));
            collection
        }
        RecordId::Draw(id) => {
            records.ticket_prices.insert(id, client.get_draw(id).await?.value.terms.ticket_price);
            None
        }
        RecordId::Collection(id) => Some(id),
        RecordId::Account(_) => None,
    };
    if let Some(id) = collection {
        records.royalty_ppms.insert(id, client.get_collection(id).await?.value.terms.royalty_ppm);
    }
    Ok(records)
}
