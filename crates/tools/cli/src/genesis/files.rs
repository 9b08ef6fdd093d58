//! The public directory of a ceremony, and the signed form of its files.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use dervanta_crypto::ed25519::verify_signature;
use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature, Hash};
use dervanta_membership::Identity;
use dervanta_storage::write_file_atomically;
use dervanta_types::encoding::encode;
use dervanta_types::{GroupId, ValidatorId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FILE_VERSION: u32 = 1;

/// The directory of public files, of which each operator has a copy.
#[derive(Clone, clap::Args)]
pub struct PublicDirectory {
    /// Directory of the ceremony's public files
    #[arg(long, value_name = "DIRECTORY", default_value = "ceremony")]
    directory: PathBuf,
}

impl PublicDirectory {
    pub fn get_registrations_directory(&self) -> PathBuf {
        self.directory.join("registrations")
    }

    pub fn get_registration_path(&self, identity_key: &Ed25519PublicKey) -> PathBuf {
        self.get_registrations_directory().join(format!("{identity_key}.json"))
    }

    pub fn get_plan_path(&self) -> PathBuf {
        self.directory.join("plan.json")
    }

    pub fn get_dealing_path(&self, group_id: GroupId, dealer: ValidatorId) -> PathBuf {
        self.directory.join(format!("dealings/validator-{dealer}-group-{group_id}.json"))
    }

    pub fn get_report_path(&self, group_id: GroupId, member: ValidatorId) -> PathBuf {
        self.directory.join(format!("reports/validator-{member}-group-{group_id}.json"))
    }
}

/// A contribution that is missing, invalid or proven false.
#[derive(Serialize)]
pub struct Problem {
    path: String,
    /// The registered address of the operator who is responsible, if there is one.
    address: Option<String>,
    cause: String,
}

impl Problem {
    pub fn new(path: &Path, address: Option<&str>, cause: &anyhow::Error) -> Self {
        let (path, cause) = (path.display().to_string(), format!("{cause:#}"));
        Self { path, address: address.map(str::to_owned), cause }
    }
}

/// The content of one kind of file.
pub trait Content: Serialize + DeserializeOwned {
    /// The signature namespace, which differs for each kind.
    const NAMESPACE: &[u8];
    /// What [`SignedFile::scope`] is a hash of, for error messages.
    const SCOPE_NAME: &str;
    const MAX_FILE_BYTES: u64;
}

/// `content` with the signature of an identity key on all of it.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedFile<T> {
    version: u32,
    pub author: Ed25519PublicKey,
    /// Binds the file to its inputs, so that it cannot be replayed with others.
    scope: Hash,
    pub content: T,
    signature: Ed25519Signature,
}

impl<T: Content> SignedFile<T> {
    /// Signs `content`, and atomically writes the file at `path`.
    pub fn write(path: &Path, identity: &Identity, scope: Hash, content: T) -> Result<()> {
        let payload = encode(&(FILE_VERSION, scope, &content));
        let signature = identity.signing_key.sign(T::NAMESPACE, &payload);
        let author = identity.signing_key.get_public_key();
        let file = Self { version: FILE_VERSION, author, scope, content, signature };
        dervanta_storage::create_directory(path.with_file_name(""))?;
        Ok(write_file_atomically(path, &serde_json::to_vec_pretty(&file)?, 0o644)?)
    }

    /// Parses the file at `path`, without [`Self::verify`].
    pub fn read_unverified(path: &Path) -> Result<Self> {
        /// Parsed first, because another version may have other fields.
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let text = read_text_file(path, T::MAX_FILE_BYTES)?;
        let Versioned { version } = serde_json::from_str(&text)?;
        ensure!(version == FILE_VERSION, "version is {version}; expected {FILE_VERSION}");
        Ok(serde_json::from_str(&text)?)
    }

    /// Returns the content of the file at `path`, which `author` must have signed for `scope`.
    pub fn read_content(path: &Path, author: &Ed25519PublicKey, scope: Hash) -> Result<T> {
        let file = Self::read_unverified(path)?;
        ensure!(file.author == *author, "author is {}; expected {author}", file.author);
        file.verify(scope)?;
        Ok(file.content)
    }

    /// Checks that the file's author signed it for `scope`.
    pub fn verify(&self, scope: Hash) -> Result<()> {
        let payload = encode(&(self.version, self.scope, &self.content));
        ensure!(
            verify_signature(&self.author, T::NAMESPACE, &payload, &self.signature),
            "signature does not verify under author {}",
            self.author
        );
        ensure!(self.scope == scope, "the file is signed for another {}", T::SCOPE_NAME);
        Ok(())
    }
}

/// Reads a regular UTF-8 file of at most `max_bytes`, without its byte order mark.
pub fn read_text_file(path: &Path, max_bytes: u64) -> Result<String> {
    ensure!(path.is_file(), "the file is missing");
    let mut bytes = Vec::new();
    File::open(path)?.take(max_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_bytes, "the file is larger than {max_bytes} bytes");
    let mut text = String::from_utf8(bytes).map_err(|error| {
        let valid_bytes = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        anyhow::anyhow!("line {}: the text is not UTF-8", 1 + count_newlines(valid_bytes))
    })?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

pub fn count_newlines(bytes: &[u8]) -> usize {
    bytes.iter().filter(|&&byte| byte == b'\n').count()
}
