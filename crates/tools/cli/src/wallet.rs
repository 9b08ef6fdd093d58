//! The `wallet` commands, and access to the wallet's key.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{Client, ClientError, Wallet, WalletError, WalletFile};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_devnet::derive_account_seed;
use dervanta_types::AccountId;
use encoding_rs::{Encoding, UTF_8};
use serde_json::json;
use zeroize::Zeroizing;

use crate::address::AccountArgument;
use crate::options::GlobalOptions;
use crate::runtime::run_async;

/// Number of newest accounts that are searched for the wallet's key if no index lists it.
const MAX_SEARCHED_ACCOUNT_COUNT: u32 = 4096;
const MAX_PASSWORD_BYTES: usize = 1024;

#[derive(clap::Subcommand)]
pub enum WalletCommand {
    /// Create the wallet file with a new key, encrypted with a password
    New {
        /// Store the key unencrypted
        #[arg(long)]
        no_password: bool,
        /// Use the key of this funded genesis account of --devnet, unencrypted
        #[arg(long, value_name = "INDEX")]
        devnet_account: Option<AccountId>,
    },
    /// Show the wallet's public key, account index and address
    Show,
    /// Record the index of the account that has the wallet's key
    Link {
        /// Index or address of the account; the default is to search an index, then the newest 4096
        /// accounts
        account: Option<AccountArgument>,
    },
}

impl WalletCommand {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::New { no_password, devnet_account } => {
                create_wallet(options, no_password, devnet_account)?;
            }
            Self::Show => {}
            Self::Link { account } => {
                let file = WalletFile::read(&options.wallet)?;
                let account =
                    account.map(|account| options.resolve_account(&account)).transpose()?;
                run_async(async {
                    link_account(&options.wallet, &options.connect_client().await?, file, account)
                        .await
                })?;
            }
        }
        let file = WalletFile::read(&options.wallet)?;
        // The devnet of an exported DERVANTA_DEVNET may not exist yet.
        let chain_id = options.resolve_chain_id().ok().flatten();
        options.print_result(&json!({
            "path": options.wallet.to_string_lossy(),
            "public_key": file.get_public_key(),
            "account": file.account,
            "address": file.account.zip(chain_id).map(|(id, chain_id)| id.format_address(&chain_id)),
            "encrypted": file.is_encrypted(),
        }))
    }
}

/// Returns the account that has the wallet's key on this chain. It searches for one and records it
/// if the file has none.
pub async fn resolve_wallet_account(path: &Path, client: &Client) -> Result<AccountId> {
    let file = WalletFile::read(path)?;
    match file.account {
        Some(account) => check_account_key(client, &file, account).await.map(|()| account),
        None => link_account(path, client, file, None).await,
    }
}

/// Its signers log nothing beside the file, since a command can still discard a signature.
pub fn unlock_wallet(options: &GlobalOptions, path: &Path) -> Result<Wallet> {
    let (file, prompt) = (WalletFile::read(path)?, format!("Password of {path:?}: "));
    let password = file.is_encrypted().then(|| read_password(options, &prompt)).transpose()?;
    (file.unlock(password.as_ref().map(|password| password.as_str())))
        .map(|wallet| wallet.with_log(dervanta_client::SigningLog::default()))
        .with_context(|| format!("cannot unlock {path:?}"))
}

fn create_wallet(
    options: &GlobalOptions,
    is_unencrypted: bool,
    devnet_account: Option<AccountId>,
) -> Result<()> {
    let path = &options.wallet;
    ensure!(!path.exists(), "{path:?} exists; pass another path as --wallet");
    if let Some(account) = devnet_account {
        let manifest = options.read_manifest()?.context("--devnet-account needs --devnet")?;
        // The owners of the genesis validators follow the other accounts.
        let account_count = manifest.account_count.saturating_add(manifest.nodes.len() as u32);
        ensure!(
            account.0 < account_count,
            "--devnet-account is {account}; expected an index below {account_count}"
        );
        let seed = derive_account_seed(&manifest.account_seed, account);
        return Ok(Wallet::from_seed(seed, Some(account)).save(path)?);
    }
    if is_unencrypted {
        return Ok(Wallet::generate().save(path)?);
    }
    let password = read_password(options, "New password: ")?;
    if options.password_file.is_none() {
        ensure!(password == read_password(options, "Repeat password: ")?, "the passwords differ");
    }
    match Wallet::generate().save_encrypted(path, &password) {
        Err(error @ WalletError::EmptyPassword) => {
            bail!("{error}; pass --no-password for no encryption")
        }
        result => Ok(result?),
    }
}

async fn link_account(
    path: &Path,
    client: &Client,
    mut file: WalletFile,
    account: Option<AccountId>,
) -> Result<AccountId> {
    let key = file.get_public_key();
    let account = match account {
        Some(account) => check_account_key(client, &file, account).await.map(|()| account)?,
        None => find_account(client, &key).await?.with_context(|| {
            format!(
                "none of the newest {MAX_SEARCHED_ACCOUNT_COUNT} accounts has the wallet's key. \
                 Have a funded account run `dervanta account create {key}`, or run \
                 `dervanta wallet link INDEX` for an older account"
            )
        })?,
    };
    file.account = Some(account);
    file.write(path)?;
    Ok(account)
}

/// Indexes may be absent or may omit an account, so the newest accounts are searched in any case.
async fn find_account(client: &Client, key: &Ed25519PublicKey) -> Result<Option<AccountId>> {
    let result = match client.find_indexed_account(key).await {
        result @ Err(ClientError::AmbiguousKey(..)) => result,
        indexed => {
            match (
                indexed.unwrap_or(None),
                client.find_account(key, MAX_SEARCHED_ACCOUNT_COUNT).await,
            ) {
                (Some(first), Ok(Some(second))) if first != second => {
                    Err(ClientError::AmbiguousKey(first, second))
                }
                (first, second) => second.map(|second| first.or(second)),
            }
        }
    };
    if let Err(error @ ClientError::AmbiguousKey(..)) = result {
        bail!(
            "{error} of the wallet, and a stranger can create such an account. Compare them with \
             `dervanta account show INDEX`, and choose one with `dervanta wallet link INDEX`"
        );
    }
    Ok(result?)
}

async fn check_account_key(client: &Client, file: &WalletFile, account: AccountId) -> Result<()> {
    match client.check_account_key(account, file.get_public_key()).await {
        Err(error @ ClientError::WrongAccount { .. }) => bail!(
            "{error}. After an interrupted key change, keep the wallet and run `dervanta account \
             show`. If it is from another chain, pass another --wallet, or run `dervanta wallet link`"
        ),
        Err(error @ ClientError::KeyReplaced { .. }) => {
            bail!("{error}. Pass the wallet of the current key")
        }
        result => Ok(result?),
    }
}

fn read_password(options: &GlobalOptions, prompt: &str) -> Result<Zeroizing<String>> {
    let Some(path) = &options.password_file else {
        return (rpassword::prompt_password(prompt).map(Zeroizing::new))
            .context("cannot prompt for the wallet's password; pass --password-file");
    };
    if let Some(password) = options.cached_password.get() {
        return Ok(password.clone());
    }
    let password = read_password_file(path)?;
    Ok(options.cached_password.get_or_init(|| password).clone())
}

/// Returns the first line of `path`, with its byte order mark, which selects UTF-8 or UTF-16.
fn read_password_file(path: &Path) -> Result<Zeroizing<String>> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(MAX_PASSWORD_BYTES + 1));
    File::open(path)
        .and_then(|file| file.take(MAX_PASSWORD_BYTES as u64 + 1).read_to_end(&mut bytes))
        .with_context(|| format!("cannot read --password-file {path:?}"))?;
    ensure!(bytes.len() <= MAX_PASSWORD_BYTES, "{path:?} exceeds {MAX_PASSWORD_BYTES} bytes");
    let encoding = Encoding::for_bom(&bytes).map_or(UTF_8, |(encoding, _)| encoding);
    let text = (encoding.decode_without_bom_handling_and_without_replacement(&bytes))
        .map(|text| Zeroizing::new(text.into_owned()))
        .with_context(|| format!("--password-file {path:?} is not valid {}", encoding.name()))?;
    Ok(Zeroizing::new(text.lines().next().unwrap_or_default().to_owned()))
}

/// Returns `account`, or else the wallet's.
pub async fn select_account(
    options: &GlobalOptions,
    client: &Client,
    account: Option<AccountArgument>,
) -> Result<AccountId> {
    match account {
        Some(account) => options.resolve_account(&account),
        None => resolve_wallet_account(&options.wallet, client).await,
    }
}
