//! The `account` commands that change keys. None of them overwrites or deletes a key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dervanta_client::{Client, TransactionBuilder, WalletFile};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::{AccountId, Cosigner, Operation};

use crate::address::AccountArgument;
use crate::options::GlobalOptions;
use crate::output::print_warning;
use crate::signing::TransactionOptions;

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Replace the key of the wallet's account
    ChangeKey {
        /// The new key's wallet file, from `dervanta wallet new`; with --output, also a public key
        new_wallet: PathBuf,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Name a key that may replace the account's key; an existing one must sign too
    SetRecoveryKey {
        /// The public key; it outranks the account's own, so keep its wallet offline
        #[arg(required_unless_present = "remove")]
        recovery_key: Option<Ed25519PublicKey>,
        /// Remove the recovery key
        #[arg(long, conflicts_with = "recovery_key")]
        remove: bool,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
    /// Replace an account's lost key; the wallet pays, and the recovery key must sign too
    Recover {
        /// Index or address of the account
        account: AccountArgument,
        /// The new key's wallet file, from `dervanta wallet new`; with --output, also a public key
        new_wallet: PathBuf,
        /// Replace the recovery key too, which revokes every other recovery that it has signed
        #[arg(long, value_name = "KEY")]
        new_recovery_key: Option<Ed25519PublicKey>,
        #[command(flatten)]
        transaction: TransactionOptions,
    },
}

impl KeyCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let (Self::ChangeKey { transaction, .. }
        | Self::SetRecoveryKey { transaction, .. }
        | Self::Recover { transaction, .. }) = &self;
        let client = options.connect_client().await?;
        let sender = transaction.select_sender(options, &client).await?;
        let mut second_step = None;
        let (transaction, operation, cosigning_key) = match self {
            Self::ChangeKey { new_wallet, mut transaction } => {
                let public_key = prepare_new_key(&new_wallet, sender, &mut transaction)?;
                if !options.json
                    && let Ok(account) = client.get_account(sender).await
                    && let Some(key) = account.value.key_change.and_then(|keys| keys.recovery_key)
                {
                    print_warning(format!(
                        "an unexpired recovery that key {key} has signed on another machine would \
                         replace the new key; `dervanta account set-recovery-key` revokes it"
                    ));
                }
                (transaction, Operation::ChangeKey { public_key }, None)
            }
            Self::SetRecoveryKey { recovery_key, transaction, .. } => {
                let old_key = read_recovery_key(&client, sender).await?;
                (transaction, Operation::SetRecoveryKey { recovery_key }, old_key)
            }
            Self::Recover { account, new_wallet, new_recovery_key, mut transaction } => {
                let account = options.resolve_account(&account)?;
                let recovery_key = (read_recovery_key(&client, account).await?)
                    .with_context(|| format!("account {account} has no recovery key"))?;
                let public_key = prepare_new_key(&new_wallet, account, &mut transaction)?;
                ensure!(
                    new_recovery_key != Some(recovery_key),
                    "--new-recovery-key is the current recovery key"
                );
                second_step = new_recovery_key.map(|key| {
                    (
                        Cosigner::Key(public_key),
                        Operation::SetRecoveryKey { recovery_key: Some(key) },
                    )
                });
                (transaction, Operation::RecoverAccount { account, public_key }, Some(recovery_key))
            }
        };
        let mut builder = (cosigning_key.into_iter()).fold(
            TransactionBuilder::new(sender, operation),
            TransactionBuilder::add_cosigning_key,
        );
        if let Some((signer, operation)) = second_step {
            builder = builder.add_dependent_operation(signer, operation, 0);
        }
        transaction.execute_builder(options, &client, builder).await
    }
}

/// Returns the key of `new_wallet`. A file becomes a cosigner, and records `account` before the
/// change is sent, so that one of the two wallets works after a crash at any point.
fn prepare_new_key(
    new_wallet: &Path,
    account: AccountId,
    transaction: &mut TransactionOptions,
) -> Result<Ed25519PublicKey> {
    if let Some(public_key) = new_wallet.to_str().and_then(|text| text.parse().ok()) {
        return Ok(public_key);
    }
    let mut file = WalletFile::read(new_wallet)?;
    let linked_account = *file.account.get_or_insert(account);
    ensure!(
        linked_account == account,
        "{new_wallet:?} is the wallet of account {linked_account}; create another with \
         `dervanta wallet new --wallet FILE`"
    );
    transaction.new_wallet_path = Some(new_wallet.into());
    Ok(transaction.linked_new_wallet.insert(Box::new(file)).get_public_key())
}

async fn read_recovery_key(
    client: &Client,
    account: AccountId,
) -> Result<Option<Ed25519PublicKey>> {
    client.wait_for_current_state().await?;
    Ok(client.get_account(account).await?.value.key_change.and_then(|keys| keys.recovery_key))
}
