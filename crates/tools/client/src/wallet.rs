//! An account's key, and the file that stores it with optional password encryption.

use std::io;
use std::path::{Path, PathBuf};

use argon2::{Algorithm, Argon2, Params, Version};
use chacha20poly1305::aead::{Aead, KeyInit};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519PublicKey, serde_array};
use dervanta_types::{AccountId, ChainId, Cosigner, Transaction};
use icu_normalizer::ComposingNormalizerBorrowed;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::SigningLog;
use crate::files::{BYTE_ORDER_MARK, decode_text, read_prefix, write_json};
use crate::signer::{Signer, SigningError, add_signature};

const WALLET_VERSION: u32 = 1;
const MAX_WALLET_BYTES: usize = 4096;
/// Argon2id costs. They are fixed by [`WALLET_VERSION`], so a file cannot demand unbounded work.
const ARGON2_MEMORY_KIB: u32 = 64 * 1024;
const ARGON2_PASS_COUNT: u32 = 3;

/// Reason that a wallet cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum WalletError {
    #[error("cannot access wallet {path:?}: {error}")]
    Io { path: PathBuf, error: io::Error },
    /// It omits the parser's message, which can quote the secret.
    #[error("{path:?} is not a wallet: invalid content at line {line}, column {column}")]
    Malformed { path: PathBuf, line: usize, column: usize },
    #[error("wallet {path:?} has version {version}; expected {WALLET_VERSION}")]
    UnsupportedVersion { path: PathBuf, version: u32 },
    #[error("{0:?} exists and does not hold this key; it is left unchanged")]
    WouldOverwrite(PathBuf),
    #[error("the wallet is encrypted and needs a password")]
    PasswordRequired,
    #[error("the password is empty, so it would not protect the key")]
    EmptyPassword,
    #[error("the password is incorrect, or the ciphertext is corrupt")]
    IncorrectPassword,
    #[error("the wallet's seed does not match its public_key {0}")]
    KeyMismatch(Ed25519PublicKey),
    #[error("the wallet has no account index")]
    NoAccount,
}

/// A signing key, with the index of its account once that exists.
#[derive(Clone)]
pub struct Wallet {
    seed: Zeroizing<[u8; 32]>,
    account: Option<AccountId>,
    log: SigningLog,
}

impl Wallet {
    /// Returns the wallet of the Ed25519 `seed`.
    pub fn from_seed(seed: [u8; 32], account: Option<AccountId>) -> Self {
        Self { seed: Zeroizing::new(seed), account, log: SigningLog::default() }
    }

    /// Makes the wallet's signers record what they sign in `log`. A wallet from a file has the log
    /// beside that file, and any other one in memory.
    #[must_use]
    pub fn with_log(self, log: SigningLog) -> Self {
        Self { log, ..self }
    }

    /// Returns a wallet with a random key and no account.
    pub fn generate() -> Self {
        Self::from_seed(rand::random(), None)
    }

    /// Reads an unencrypted wallet. [`WalletFile::unlock`] opens an encrypted one.
    pub fn load(path: &Path) -> Result<Self, WalletError> {
        WalletFile::read(path)?.unlock(None)
    }

    /// Writes the wallet without encryption; see [`WalletFile::write`].
    pub fn save(&self, path: &Path) -> Result<(), WalletError> {
        self.build_file(Secret::Seed(*self.seed)).write(path)
    }

    /// Writes the wallet with its seed encrypted under `password`, which must not be empty; see
    /// [`WalletFile::write`].
    pub fn save_encrypted(&self, path: &Path, password: &str) -> Result<(), WalletError> {
        let password = normalize_password(password);
        if password.is_empty() {
            return Err(WalletError::EmptyPassword);
        }
        let salt = rand::random();
        let ciphertext = (derive_cipher(&password, &salt)
            .encrypt(&Nonce::default(), &self.seed[..]))
        .ok()
        .and_then(|ciphertext| ciphertext.try_into().ok())
        .expect("a 32-byte seed encrypts to 48 bytes");
        self.build_file(Secret::Encrypted { salt, ciphertext }).write(path)
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> Ed25519PublicKey {
        SigningKey::from_seed(&self.seed).get_public_key()
    }

    /// Returns the account's index, if it is known.
    pub fn get_account(&self) -> Option<AccountId> {
        self.account
    }

    /// Records the account's index.
    pub fn set_account(&mut self, account: AccountId) {
        self.account = Some(account);
    }

    /// Returns a signer for the wallet's account.
    pub fn create_signer(&self) -> Result<Signer, WalletError> {
        let account = self.account.ok_or(WalletError::NoAccount)?;
        Ok(Signer::new(account, SigningKey::from_seed(&self.seed)).with_log(self.log.clone()))
    }

    /// Signs as a new key, a recovery key or an admission key, and not for the wallet's account. That
    /// approves every operation that needs the key, so check another party's transaction first.
    pub fn cosign_transaction(
        &self,
        chain_id: &ChainId,
        transaction: &mut Transaction,
    ) -> Result<(), SigningError> {
        let key = SigningKey::from_seed(&self.seed);
        add_signature(chain_id, transaction, Cosigner::Key(key.get_public_key()), &key)
    }

    fn build_file(&self, secret: Secret) -> WalletFile {
        let public_key = self.get_public_key();
        let (account, log) = (self.account, self.log.clone());
        WalletFile { version: WALLET_VERSION, public_key, account, secret, log }
    }
}

#[derive(Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(rename_all = "snake_case")]
enum Secret {
    Seed(#[serde(with = "serde_array")] [u8; 32]),
    /// Each encryption has a random salt and so its own key, which makes a zero nonce safe.
    Encrypted {
        #[serde(with = "serde_array")]
        salt: [u8; 16],
        #[serde(with = "serde_array")]
        ciphertext: [u8; 48],
    },
}

/// The content of a wallet file. Its public fields need no password.
#[derive(Serialize, Deserialize)]
pub struct WalletFile {
    version: u32,
    public_key: Ed25519PublicKey,
    /// The account's index, if it is known.
    pub account: Option<AccountId>,
    secret: Secret,
    #[serde(skip)]
    log: SigningLog,
}

impl WalletFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self, WalletError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let bytes = read_prefix(path, MAX_WALLET_BYTES)
            .map_err(|error| WalletError::Io { path: path.into(), error })?;
        if bytes.is_empty() && !path.is_file() {
            let error = io::Error::other("a pipe can be read only once; expected a regular file");
            return Err(WalletError::Io { path: path.into(), error });
        }
        let text = decode_text(&bytes);
        let convert_error = |error: serde_json::Error| WalletError::Malformed {
            path: path.into(),
            line: error.line(),
            column: error.column(),
        };
        match serde_json::from_str::<Versioned>(&text).map_err(convert_error)?.version {
            WALLET_VERSION => Ok(Self {
                log: SigningLog::for_wallet(path),
                ..serde_json::from_str(&text).map_err(convert_error)?
            }),
            version => Err(WalletError::UnsupportedVersion { path: path.into(), version }),
        }
    }

    /// Writes the file atomically with mode 0600. It replaces only a wallet with the same key.
    pub fn write(&self, path: &Path) -> Result<(), WalletError> {
        let is_update = Self::read(path).is_ok_and(|old| old.public_key == self.public_key);
        write_json(path, self, is_update).map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => WalletError::WouldOverwrite(path.into()),
            _ => WalletError::Io { path: path.into(), error },
        })
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> Ed25519PublicKey {
        self.public_key
    }

    /// Returns whether [`Self::unlock`] needs a password.
    pub fn is_encrypted(&self) -> bool {
        matches!(self.secret, Secret::Encrypted { .. })
    }

    /// Returns the wallet. `password` is ignored if the file is not encrypted.
    pub fn unlock(&self, password: Option<&str>) -> Result<Wallet, WalletError> {
        let seed = match &self.secret {
            Secret::Seed(seed) => *seed,
            Secret::Encrypted { salt, ciphertext } => {
                let password = password.ok_or(WalletError::PasswordRequired)?;
                let normalized_password = normalize_password(password);
                // The first release derived the key from the password as it was given.
                let mut candidates = vec![normalized_password.as_str(), password];
                candidates.dedup();
                (candidates.into_iter().map(|candidate| derive_cipher(candidate, salt)))
                    .find_map(|cipher| cipher.decrypt(&Nonce::default(), &ciphertext[..]).ok())
                    .and_then(|seed| Zeroizing::new(seed)[..].try_into().ok())
                    .ok_or(WalletError::IncorrectPassword)?
            }
        };
        let wallet = Wallet::from_seed(seed, self.account).with_log(self.log.clone());
        if wallet.get_public_key() != self.public_key {
            return Err(WalletError::KeyMismatch(self.public_key));
        }
        Ok(wallet)
    }
}

/// Returns `password` in NFKC and without a byte order mark, which depend on the keyboard and editor.
fn normalize_password(password: &str) -> Zeroizing<String> {
    let text = password.strip_prefix(BYTE_ORDER_MARK).unwrap_or(password);
    Zeroizing::new(ComposingNormalizerBorrowed::new_nfkc().normalize(text).into_owned())
}

fn derive_cipher(password: &str, salt: &[u8; 16]) -> ChaCha20Poly1305 {
    let mut key = Zeroizing::new([0; 32]);
    Params::new(ARGON2_MEMORY_KIB, ARGON2_PASS_COUNT, 1, None)
        .map(|parameters| Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters))
        .and_then(|argon2| argon2.hash_password_into(password.as_bytes(), salt, &mut *key))
        .expect("the Argon2 parameters are constant, and a password is under 4 GiB");
    ChaCha20Poly1305::new((&*key).into())
}
