//! Wallet files and salts.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use dervanta_client::{Wallet, WalletError, WalletFile};
use dervanta_types::{AccountId, ChainId, Height};

use crate::mock::create_signer;
use crate::send::TRANSFER;

#[test]
fn saves_private_file_and_updates_only_its_own_key() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet.json");
    let mut wallet = Wallet::from_seed([1; 32], None);
    wallet.save(&path).unwrap();
    wallet.set_account(AccountId(7));
    wallet.save(&path).unwrap();
    assert!(matches!(Wallet::generate().save(&path), Err(WalletError::WouldOverwrite(_))));

    let loaded = Wallet::load(&path).unwrap();
    assert_eq!(loaded.get_public_key(), wallet.get_public_key());
    assert_eq!(loaded.get_account(), Some(AccountId(7)));
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn rejects_and_preserves_other_files() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet.json");
    fs::write(&path, r#"{"version": "secret"}"#).unwrap();
    let error = Wallet::load(&path).err().unwrap();
    assert!(
        matches!(error, WalletError::Malformed { .. }) && !error.to_string().contains("secret")
    );
    fs::write(&path, r#"{"version": 2}"#).unwrap();
    assert!(matches!(Wallet::load(&path), Err(WalletError::UnsupportedVersion { version: 2, .. })));
    assert!(matches!(Wallet::generate().save(&path), Err(WalletError::WouldOverwrite(_))));
    assert_eq!(fs::read_to_string(&path).unwrap(), r#"{"version": 2}"#);
}

#[test]
fn unlocks_encrypted_wallet_only_with_its_password() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet.json");
    let wallet = Wallet::from_seed([0xab; 32], None);
    wallet.save_encrypted(&path, "correct").unwrap();
    assert!(!fs::read_to_string(&path).unwrap().contains(&"ab".repeat(32)));
    assert!(matches!(Wallet::load(&path), Err(WalletError::PasswordRequired)));
    let file = WalletFile::read(&path).unwrap();
    assert!(matches!(file.unlock(Some("incorrect")), Err(WalletError::IncorrectPassword)));
    assert_eq!(file.unlock(Some("correct")).unwrap().get_public_key(), wallet.get_public_key());
}

#[test]
fn unlocks_wallet_with_any_unicode_form_and_byte_order_mark() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet.json");
    Wallet::generate().save_encrypted(&path, "\u{feff}contrasen\u{303}a\u{ff11}").unwrap();
    fs::write(&path, format!("\u{feff}{}", fs::read_to_string(&path).unwrap())).unwrap();
    assert!(WalletFile::read(&path).unwrap().unlock(Some("contrase\u{f1}a1")).is_ok());
}

#[test]
fn unlocks_released_wallet_with_unnormalized_password() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../fixtures/version-1");
    let password = fs::read_to_string(directory.join("unnormalized-password.txt")).unwrap();
    let file = WalletFile::read(&directory.join("unnormalized-wallet.json")).unwrap();
    assert!(file.unlock(password.lines().next()).is_ok());
}

#[test]
fn refuses_to_encrypt_with_empty_password() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wallet.json");
    for password in ["", "\u{feff}"] {
        let result = Wallet::generate().save_encrypted(&path, password);
        assert!(matches!(result, Err(WalletError::EmptyPassword)) && !path.exists());
    }
}

#[test]
fn equal_payments_of_separate_signers_have_distinct_ids() {
    let chain_id = ChainId([0; 32]);
    let sign_transfer = |_| create_signer(1).sign_operation(&chain_id, Height(1), TRANSFER).body;
    let bodies: Vec<_> = (0..10_000).map(sign_transfer).collect();
    let ids: HashSet<_> = bodies.iter().map(|body| body.compute_id(&chain_id)).collect();
    assert_eq!(ids.len(), bodies.len());
    assert!(bodies.iter().all(|body| body.check_form().is_ok()));
}
