//! The command `transaction send-in-order`.

use std::path::PathBuf;

use anyhow::Result;
use dervanta_client::{ChannelPosition, ClientError, SigningLog, TransactionBuilder};
use dervanta_node::json_file::read_json_file_within;
use dervanta_types::{ChannelId, Operation, Precondition};
use serde_json::json;

use crate::exact_json::Exact;
use crate::options::GlobalOptions;
use crate::wallet::{select_account, unlock_wallet};

/// It holds about 500,000 transfers with a memo.
const MAX_FILE_BYTES: u64 = 64 * 1024 * 1024;

#[derive(clap::Args)]
pub struct OrderedSendArguments {
    /// A JSON list of transactions, each with an operation, and optionally a memo and preconditions
    file: PathBuf,
    /// A channel of the wallet's account, from 0 to 255
    #[arg(long)]
    channel: ChannelId,
    /// Channel number of the file's first transaction; repeat the command only with the same one
    #[arg(long, value_name = "NUMBER")]
    first_number: u64,
}

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct ListEntry {
    operation: Exact<Operation>,
    memo: Option<String>,
    #[serde(default)]
    preconditions: Vec<Precondition>,
}

impl OrderedSendArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { file, channel, first_number } = self;
        let entries: Vec<ListEntry> = read_json_file_within(&file, MAX_FILE_BYTES)?;
        let client = options.connect_client().await?;
        let sender = select_account(options, &client, None).await?;
        let signer = (unlock_wallet(options, &options.wallet)?.create_signer()?)
            .with_log(SigningLog::for_wallet(&options.wallet));
        let builders = Vec::from_iter(entries.into_iter().map(|entry| {
            let builder = TransactionBuilder::new(sender, entry.operation.0);
            let builder = entry.memo.into_iter().fold(builder, TransactionBuilder::with_memo);
            entry.preconditions.into_iter().fold(builder, TransactionBuilder::with_precondition)
        }));

        let (mut applied_count, mut previously_applied_count) = (0, 0);
        let count_result = |_, execution: Option<_>| match execution {
            Some(_) => applied_count += 1,
            None => previously_applied_count += 1,
        };
        let position = ChannelPosition { channel, first_number };
        let result = client.send_in_order(&signer, position, &builders, count_result).await;
        let mut fields = json!({
            "applied_count": applied_count,
            "previously_applied_count": previously_applied_count,
        });
        // After any other error, further entries may have applied, also through an earlier command.
        let is_proven = matches!(result, Ok(()) | Err(ClientError::ChannelStopped { .. }));
        fields[if is_proven { "remaining_count" } else { "unconfirmed_count" }] =
            json!(builders.len() - applied_count - previously_applied_count);
        match result {
            Err(ClientError::ChannelStopped { number, failure, .. }) => {
                (fields["number"], fields["failure"]) = (json!(number), json!(failure));
            }
            Err(
                ClientError::ListMismatch { number, .. }
                | ClientError::NumberPending { number, .. },
            ) => fields["number"] = json!(number),
            _ => {}
        }
        options.print_result(&fields)?;
        Ok(result?)
    }
}
