//! The preconditions of a command's transaction: its channel number, and the versions that it reads.

use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{Client, ClientError, SigningLog, TransactionBuilder};
use dervanta_types::*;

#[derive(clap::Args)]
pub struct PreconditionOptions {
    /// Fail unless the item, or the account's recovery version, has this version; with several
    /// items, repeat it as ITEM=VERSION [default: the version that the command reads]
    #[arg(long = "expected-version", value_name = "[ITEM=]VERSION")]
    expected_versions: Vec<ExpectedVersion>,
    /// The sender's channel for --number, from 0 to 255
    #[arg(long, requires = "number")]
    channel: Option<ChannelId>,
    /// Apply only as this number of the channel, so that repeating the command has no second effect
    #[arg(long, requires = "channel")]
    number: Option<u64>,
}

#[derive(Clone, Copy)]
struct ExpectedVersion {
    item: Option<ItemId>,
    version: RecordVersion,
}

impl FromStr for ExpectedVersion {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (item, version) =
            text.split_once('=').map_or((None, text), |(item, version)| (Some(item), version));
        Ok(Self { item: item.map(str::parse).transpose()?, version: version.parse()? })
    }
}

impl PreconditionOptions {
    pub fn get_channel_number(&self) -> Option<(ChannelId, u64)> {
        self.channel.zip(self.number)
    }

    /// Adds the preconditions to `builder`. A version that is read orders the command at that read, and
    /// after the listings that `wallet_paths` have signed before it.
    pub async fn add_preconditions(
        &self,
        client: &Client,
        wallet_paths: &[&Path],
        mut builder: TransactionBuilder,
    ) -> Result<TransactionBuilder> {
        if let Some((channel, number)) = self.get_channel_number() {
            builder = builder.with_channel_number(channel, number);
        }
        let keys = builder.list_versioned_records();
        let expected_versions = self.assign_versions(&keys)?;
        for key in keys {
            let expected_version =
                expected_versions.iter().find(|entry| entry.0 == key).map(|entry| entry.1);
            builder = match (key, expected_version) {
                (PreconditionKey::Item(item), Some(version)) => {
                    builder.with_item_version(item, version)
                }
                (PreconditionKey::Item(item), None) => {
                    add_item_versions(client, wallet_paths, item, builder).await?
                }
                (PreconditionKey::Recovery(account), Some(version)) => {
                    builder.with_recovery_version(account, version)
                }
                (PreconditionKey::Recovery(account), None) => {
                    let history = find_record(client.get_key_history(account).await)?;
                    builder.with_recovery_version(
                        account,
                        history.unwrap_or_default().recovery_version,
                    )
                }
                (PreconditionKey::Channel(..), _) => builder,
            };
        }
        Ok(builder)
    }

    /// Returns the record among `keys` of each --expected-version.
    fn assign_versions(
        &self,
        keys: &[PreconditionKey],
    ) -> Result<Vec<(PreconditionKey, RecordVersion)>> {
        let mut versions = Vec::new();
        for &ExpectedVersion { item, version } in &self.expected_versions {
            let key = match (item.map(PreconditionKey::Item), keys) {
                (Some(key), _) => keys.contains(&key).then_some(key).with_context(|| {
                    format!("--expected-version states {key}, which the transaction does not need")
                })?,
                (None, &[key]) => key,
                (None, _) => bail!(
                    "--expected-version {version} names no item, and the transaction needs the \
                     versions of {} records; expected 1",
                    keys.len()
                ),
            };
            ensure!(
                versions.iter().all(|&(other, _)| other != key),
                "--expected-version states {key} twice"
            );
            versions.push((key, version));
        }
        Ok(versions)
    }
}

async fn add_item_versions(
    client: &Client,
    wallet_paths: &[&Path],
    item: ItemId,
    builder: TransactionBuilder,
) -> Result<TransactionBuilder> {
    let (chain_id, height) = (client.get_chain_id(), client.get_quote().await?.height);
    let listings = (wallet_paths.iter())
        .flat_map(|path| SigningLog::for_wallet(path).load_listings(&chain_id, item, height));
    let own_versions = Vec::from_iter(listings.map(|(version, _)| version));
    let mut record = find_record(client.get_item(item).await)?;
    let owner = record.as_ref().and_then(|record| record.owner.get_account());
    // The node may lack the block in which a signer received the item.
    if !owner.is_some_and(|owner| builder.has_signer(Cosigner::Account(owner))) {
        client.wait_for_current_state().await?;
        record = find_record(client.get_item(item).await)?;
    }
    let versions = std::iter::once(record.map(|record| record.version).unwrap_or_default());
    Ok(versions
        .chain(own_versions)
        .fold(builder, |builder, version| builder.with_item_version(item, version)))
}

/// Returns `None` for a record that does not exist, which the precheck reports.
fn find_record<R>(result: Result<dervanta_client::Verified<R>, ClientError>) -> Result<Option<R>> {
    match result {
        Err(ClientError::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?.value)),
    }
}
