//! The steps of every command that creates a transaction: build, check, sign, and send or store.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use dervanta_client::{
    Client, ClientError, SigningLog, TransactionBuilder, WalletFile, list_missing_signers,
    load_transaction, save_transaction,
};
use dervanta_types::{
    AccountId, Amount, ChainId, Cosigner, Failure, GrantId, Operation, ScopedKey, Transaction,
    TransactionBody, TransactionExtension,
};
use tokio::sync::OnceCell;

use crate::address::AccountArgument;
use crate::key_changes::{
    check_key_change_order, mark_key_change_applied, remove_key_change, select_shared_path,
    store_key_change, store_key_change_or_warn, store_recovery_or_warn,
};
use crate::options::GlobalOptions;
use crate::pending_sends::store_pending_send;
use crate::preconditions::PreconditionOptions;
use crate::send::{WaitOptions, check_repetition, report_precheck};
use crate::transaction_description::describe_transaction;
use crate::wallet::{resolve_wallet_account, select_account, unlock_wallet};

#[derive(clap::Args)]
pub struct TransactionOptions {
    /// Most coins to pay as the fee [default: 4 times the current price of space, and twice that of
    /// new state]
    #[arg(long, value_name = "COINS")]
    max_fee: Option<Amount>,
    /// Time for which the transaction can be included, up to a day [default: about a minute]
    #[arg(long, value_name = "DURATION", value_parser = dervanta_devnet::parse_duration)]
    valid_for: Option<Duration>,
    /// Text for the recipient, of at most 256 bytes
    #[arg(long)]
    memo: Option<String>,
    /// The account that pays the fee; it must sign too
    #[arg(long, value_name = "ACCOUNT")]
    sponsor: Option<AccountArgument>,
    /// Sign for this grant's account, with the grant's scoped key as --wallet
    #[arg(long, conflicts_with = "channel")]
    grant: Option<GrantId>,
    /// The account and the key of `grant`, once they are read.
    #[arg(skip)]
    grant_signer: OnceCell<(AccountId, ScopedKey)>,
    /// The wallet file of a further signer; may be repeated
    #[arg(long = "cosigner", value_name = "WALLET")]
    cosigner_paths: Vec<PathBuf>,
    /// The wallet of a key that the transaction assigns. It signs as that key, and for no account.
    #[arg(skip)]
    pub new_wallet_path: Option<PathBuf>,
    /// The content that the file at `new_wallet_path` gets once the checks have passed.
    #[arg(skip)]
    pub linked_new_wallet: Option<Box<WalletFile>>,
    #[command(flatten)]
    preconditions: PreconditionOptions,
    /// Write the transaction to this file for `dervanta transaction`, and do not send it
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Prepare the transaction for this account without --wallet, to be signed elsewhere
    #[arg(long, value_name = "ACCOUNT", requires = "output")]
    from: Option<AccountArgument>,
    /// Do not check against the current state whether the transaction would fail
    #[arg(long)]
    no_precheck: bool,
    #[command(flatten)]
    wait: WaitOptions,
}

impl TransactionOptions {
    /// Performs [`Self::execute_builder`] for one `operation`.
    pub async fn execute_operation(
        &self,
        options: &GlobalOptions,
        operation: Operation,
    ) -> Result<()> {
        self.execute_with_client(options, &options.connect_client().await?, operation).await
    }

    /// Performs [`Self::execute_operation`] with a connected `client`.
    pub async fn execute_with_client(
        &self,
        options: &GlobalOptions,
        client: &Client,
        operation: Operation,
    ) -> Result<()> {
        let builder =
            TransactionBuilder::new(self.select_sender(options, client).await?, operation);
        self.execute_builder(options, client, builder).await
    }

    /// Returns the account of --from, or of --grant, or else the wallet's. It fails if that has applied
    /// --number, since the effect of that transaction can fail any later check of the command.
    pub async fn select_sender(
        &self,
        options: &GlobalOptions,
        client: &Client,
    ) -> Result<AccountId> {
        let sender = match self.read_grant_signer(client).await? {
            Some((account, _)) if self.from.is_none() => account,
            _ => select_account(options, client, self.from.clone()).await?,
        };
        if !self.no_precheck {
            self.check_number(options, client, sender).await?;
        }
        Ok(sender)
    }

    /// Fails if an earlier run of this command has sent `operation`. Call it before a refusal that the
    /// effect of that run could explain, such as that of a sold-out draw.
    pub async fn check_earlier_run(
        &self,
        options: &GlobalOptions,
        client: &Client,
        sender: AccountId,
        operation: Operation,
    ) -> Result<()> {
        self.check_number(options, client, sender).await?;
        let extensions = Vec::from_iter(self.memo.clone().map(TransactionExtension::Memo));
        // The other fields are no part of a request.
        let (expiry, salt, max_fee) = Default::default();
        let body = TransactionBody { sender, expiry, salt, max_fee, operation, extensions };
        check_repetition(options, client, &body).await
    }

    /// Fails if `sender` has applied --number.
    async fn check_number(
        &self,
        options: &GlobalOptions,
        client: &Client,
        sender: AccountId,
    ) -> Result<()> {
        let Some(number) = self.preconditions.get_channel_number() else { return Ok(()) };
        report_precheck(options, client.check_channel_number(sender, number).await)
    }

    async fn read_grant_signer(&self, client: &Client) -> Result<Option<(AccountId, ScopedKey)>> {
        let Some(grant) = self.grant else { return Ok(None) };
        let signer = self.grant_signer.get_or_try_init(async || {
            let record = client.retry_lagging_read(|| client.get_grant(grant)).await?.value;
            anyhow::Ok((record.account, ScopedKey { grant, public_key: record.terms.public_key }))
        });
        Ok(Some(*signer.await?))
    }

    /// Checks and signs the transaction of `builder`, whose sender is [`Self::select_sender`]. It then
    /// stores the transaction, or sends it and prints its outcome.
    pub async fn execute_builder(
        &self,
        options: &GlobalOptions,
        client: &Client,
        builder: TransactionBuilder,
    ) -> Result<()> {
        let builder = self.configure_builder(options, client, builder).await?;
        // A password prompt must not consume the transaction's validity.
        let wallet =
            self.from.is_none().then(|| unlock_wallet(options, &options.wallet)).transpose()?;
        let cosigners = self.cosigner_paths.iter().map(|path| unlock_wallet(options, path));
        let cosigners = cosigners.collect::<Result<Vec<_>>>()?;
        let new_wallet =
            self.new_wallet_path.as_ref().map(|path| unlock_wallet(options, path)).transpose()?;

        let chain_id = client.get_chain_id();
        let mut transaction = build_transaction(options, client, builder).await?;
        if self.output.is_none() {
            check_repetition(options, client, &transaction.body).await?;
        }
        if let Some(mut wallet) = wallet {
            if self.grant.is_some() {
                wallet.set_account(transaction.body.sender);
            }
            wallet.create_signer()?.sign_transaction(&chain_id, &mut transaction)?;
        }
        if let Some(wallet) = new_wallet {
            wallet.cosign_transaction(&chain_id, &mut transaction)?;
        }
        for (mut wallet, path) in cosigners.into_iter().zip(&self.cosigner_paths) {
            let is_key = wallet.cosign_transaction(&chain_id, &mut transaction).is_ok();
            let account = wallet.get_account().map(Cosigner::Account);
            if !is_key
                || list_missing_signers(&transaction).iter().any(|&signer| Some(signer) == account)
            {
                wallet.set_account(resolve_wallet_account(path, client).await?);
                (wallet.create_signer()?.sign_transaction(&chain_id, &mut transaction))
                    .with_context(|| format!("--cosigner {path:?}"))?;
            }
        }

        let missing_signers = list_missing_signers(&transaction);
        let mut paths = self.list_signer_paths(options);
        // A file that no wallet signs here is checked by `transaction sign`.
        let shared_path = options.resolve_shared_path();
        paths.extend(select_shared_path(&shared_path, &chain_id).filter(|_| !paths.is_empty()));
        paths.extend(self.new_wallet_path.as_deref());
        if !self.no_precheck {
            let result = if self.output.is_none() && missing_signers.is_empty() {
                client.precheck_transaction(&transaction).await
            } else {
                match client.precheck_body(&transaction.body).await {
                    // The lower numbers can apply before the file is sent.
                    Err(ClientError::WouldFail(cause))
                        if cause.failure == Failure::ChannelNumberEarly =>
                    {
                        Ok(())
                    }
                    result => result,
                }
            };
            report_precheck(options, result)?;
            check_key_change_order(&paths, &chain_id, Some(client), &transaction.body).await?;
        }
        for path in self.list_signer_paths(options) {
            SigningLog::for_wallet(path).store_body(&chain_id, &transaction.body);
        }
        if let Some(path) = &self.output {
            self.link_new_wallet()?;
            self.store_key_changes(options, &chain_id, &transaction)?;
            if let Err(error) = save_transaction(path, &chain_id, &transaction) {
                // A failure after the file's creation leaves a change that can be sent.
                if !load_transaction(path, &chain_id)
                    .is_ok_and(|file| file.body == transaction.body)
                {
                    paths.push(&shared_path);
                    remove_key_change(&paths, &chain_id, &transaction.body);
                }
                return Err(error.into());
            }
            return options.print_with_units(describe_transaction(&chain_id, &transaction)).await;
        }
        if let Some(signer) = missing_signers.first() {
            bail!(
                "{signer} must sign too; pass its wallet as --cosigner, or pass --output to write a \
                 file for `dervanta transaction sign`"
            );
        }
        self.link_new_wallet()?;
        self.store_key_changes(options, &chain_id, &transaction)?;
        let _lock = store_pending_send(options, &chain_id, &transaction);
        self.wait.send_transaction(options, client, &transaction).await?;
        mark_key_change_applied(&paths, &chain_id, &transaction.body);
        Ok(())
    }

    /// Returns the wallets that sign, except for the new one.
    fn list_signer_paths<'a>(&'a self, options: &'a GlobalOptions) -> Vec<&'a Path> {
        let sender_path = self.from.is_none().then_some(&options.wallet);
        sender_path.into_iter().chain(&self.cosigner_paths).map(PathBuf::as_path).collect()
    }

    fn link_new_wallet(&self) -> Result<()> {
        if let (Some(path), Some(file)) = (&self.new_wallet_path, &self.linked_new_wallet) {
            file.write(path)?;
        }
        Ok(())
    }

    fn store_key_changes(
        &self,
        options: &GlobalOptions,
        chain_id: &ChainId,
        transaction: &Transaction,
    ) -> Result<()> {
        if let Some(path) = &self.new_wallet_path {
            store_key_change(path, chain_id, transaction)?;
        }
        for path in self.list_signer_paths(options) {
            store_key_change_or_warn(path, chain_id, transaction);
        }
        store_recovery_or_warn(&options.resolve_shared_path(), chain_id, transaction);
        Ok(())
    }

    async fn configure_builder(
        &self,
        options: &GlobalOptions,
        client: &Client,
        mut builder: TransactionBuilder,
    ) -> Result<TransactionBuilder> {
        if let Some(sponsor) = &self.sponsor {
            builder = builder.with_sponsor(options.resolve_account(sponsor)?);
        }
        if let Some((_, key)) = self.read_grant_signer(client).await? {
            builder = builder.with_scoped_key(key);
        }
        if let Some(memo) = &self.memo {
            builder = builder.with_memo(memo);
        }
        if let Some(max_fee) = self.max_fee {
            builder = builder.with_max_fee(max_fee);
        }
        if let Some(validity) = self.valid_for {
            builder = builder.with_validity(validity);
        }
        self.preconditions
            .add_preconditions(client, &self.list_signer_paths(options), builder)
            .await
    }
}

/// Returns the unsigned transaction of `builder`, and prints its cost.
async fn build_transaction(
    options: &GlobalOptions,
    client: &Client,
    builder: TransactionBuilder,
) -> Result<Transaction> {
    let (transaction, quote) = match client.prepare_quoted_transaction(builder).await {
        Err(ClientError::InvalidValidity { round_count, max_round_count }) => {
            bail!("--valid-for is {round_count} rounds; expected 1 to {max_round_count}")
        }
        result => result?,
    };
    if !options.json {
        let body = &transaction.body;
        let (fee, max_fee) = (quote.compute_fee(body), body.max_fee.unwrap_or_default());
        let has_purchase =
            body.iter_operations().any(|operation| operation.get_purchase().is_some());
        let qualifier = if has_purchase || body.uses_market() { "up to " } else { "" };
        eprintln!("Fee: {qualifier}{fee} at the current prices, at most {max_fee}");
    }
    Ok(transaction)
}
