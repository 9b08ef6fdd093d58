//! Finds the account of a public key.

use std::collections::BTreeSet;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::marketplace::ListOptions;
use dervanta_types::{Account, AccountId, Record};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{Client, ClientError, List};

const CONCURRENT_LEAF_COUNT: usize = 16;

impl Client {
    /// Returns the account with `public_key` among the newest `max_account_count` accounts, or
    /// [`ClientError::AmbiguousKey`]. It makes one request for each leaf of 8 accounts.
    pub async fn find_account(
        &self,
        public_key: &Ed25519PublicKey,
        max_account_count: u32,
    ) -> Result<Option<AccountId>, ClientError> {
        let end_index = self.get_state().await?.value.get_ledger().account_count;
        let min_index = end_index.saturating_sub(max_account_count);
        let start_index = min_index - min_index % Account::RECORDS_PER_LEAF as u32;
        let first_indices = (start_index..end_index).step_by(Account::RECORDS_PER_LEAF);
        let searches = stream::iter(first_indices).map(|first_index| async move {
            let accounts = self.get_leaf::<Account>(first_index.into()).await?.record.leaf;
            let matches = (first_index..).zip(accounts).filter_map(|(index, account)| {
                (account.public_key == *public_key).then_some(AccountId(index))
            });
            Ok::<_, ClientError>(Vec::from_iter(matches))
        });
        select_only_account(&searches.buffered(CONCURRENT_LEAF_COUNT).try_concat().await?)
    }

    /// Returns the account that indexes list for `public_key` if a proof confirms its key, or
    /// [`ClientError::AmbiguousKey`]. An index can omit accounts, so the call combines the answers
    /// of several, and `None` proves nothing.
    pub async fn find_indexed_account(
        &self,
        public_key: &Ed25519PublicKey,
    ) -> Result<Option<AccountId>, ClientError> {
        let (list, options) =
            (List::for_public_key(public_key), ListOptions { cursor: None, limit: 2 });
        let first_page = self.get_unverified_list(&list, options).await?;
        let pages = (self.endpoints)
            .survey_indexes(
                |node| node.get_list_page(&list, options, self.get_read_options()),
                |pages| pages.len() >= self.endpoints.get_confirmation_count(),
            )
            .await;
        let candidates: BTreeSet<_> = (pages.iter().chain([&first_page]))
            .flat_map(|page| page.entries.iter().take(options.limit))
            .filter_map(|entry| entry.id.try_into().ok().map(AccountId))
            .collect();
        let mut accounts = Vec::new();
        for id in candidates {
            match self.get_account(id).await {
                Ok(account) if account.value.public_key == *public_key => accounts.push(id),
                Ok(_) | Err(ClientError::NotFound { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        select_only_account(&accounts)
    }
}

fn select_only_account(accounts: &[AccountId]) -> Result<Option<AccountId>, ClientError> {
    match *accounts {
        [first, second, ..] => Err(ClientError::AmbiguousKey(first, second)),
        _ => Ok(accounts.first().copied()),
    }
}
