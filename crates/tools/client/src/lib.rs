//! Rust SDK and light verification.
//!
//! Nodes are untrusted: any of them may lie, stall or be dead. [`Client`] pins a chain ID, verifies
//! every answer against it and fails over between nodes. It combines [`NodeClient`], which makes
//! unverified HTTP calls to one node, with [`Verifier`], which checks proofs without I/O.
//!
//! ```no_run
//! # use dervanta_client::{Client, ClientConfig, Wallet};
//! # use dervanta_types::{AccountId, Amount, ChainId, Operation};
//! # async fn transfer_coins(chain_id: ChainId) -> Result<(), Box<dyn std::error::Error>> {
//! let endpoints = vec!["http://127.0.0.1:8000".to_owned()];
//! let client = Client::connect(ClientConfig::new(endpoints, chain_id)).await?;
//! let signer = Wallet::load("wallet.json".as_ref())?.create_signer()?;
//! let operation = Operation::Transfer { recipient: AccountId(7), amount: Amount(100) };
//! let execution = client.execute_operation(&signer, operation).await?;
//! println!("{}: {:?}", execution.id, execution.outcome);
//! # Ok(())
//! # }
//! ```

mod account_search;
mod asset_unit;
mod beacon;
mod beacon_sampler;
mod builder;
mod checkpoint;
mod client;
mod config;
mod cross_check;
mod draw;
mod effects;
mod endpoint_url;
mod endpoints;
mod error;
mod events;
mod execution;
mod files;
mod height_cache;
mod height_store;
mod history;
mod item_versions;
mod keys;
mod known_tables;
mod later_names;
mod market;
mod marketplace;
mod node;
mod ordered_sender;
mod own_listings;
mod pacing;
mod past_accounts;
mod precheck;
mod previous_chain;
mod read;
mod read_permits;
mod region_probe;
mod send;
mod send_event;
mod send_queue;
mod shared_reads;
mod signer;
mod signing_log;
mod statement;
mod steps;
mod transaction_file;
mod trusted_keys;
mod verified_beacon;
mod verifier;
mod wallet;

pub use dervanta_http_client::create_http_client_builder;

pub use asset_unit::{AmountError, AssetUnit};
pub use beacon::get_beacon_key_height;
pub use beacon_sampler::BeaconSampler;
pub use builder::TransactionBuilder;
pub use checkpoint::{
    CheckpointStore, MAX_CHECKPOINT_BYTES, fetch_checkpoint, get_default_checkpoint_directory,
    parse_checkpoint,
};
pub use client::{CLOCK_SKEW, Client, Verified};
pub use config::ClientConfig;
pub use dervanta_ledger::Records;
pub use draw::{
    ClosedDrawAnchor, DrawAnchor, DrawProgress, DrawProof, DrawStage, LowestOdds, Odds,
    PlayerProof, ProgressObserver, RootOfTrust, VerifiedDraw, VerifiedTickets, Version1Draw,
    WonPrize, compute_lowest_mean, compute_lowest_odds, compute_odds_at_cap,
};
pub use effects::{AccountChange, AccountEffect, EffectRecord, ListingEffect, compute_effects};
pub use endpoint_url::{EndpointError, EndpointUrl};
pub use error::{ClientError, NodeError, PredictedFailure, VerificationError};
pub use events::{Event, EventFilter, EventSubscription};
pub use execution::Execution;
pub use files::{lock_file, write_public_file};
pub use known_tables::KnownTables;
pub use later_names::ExecutedTransaction;
pub use market::{
    PlayExecution, PlayProofFile, PlayStage, VerifiedPlay, compute_table_odds, create_play_request,
    find_top_prize, list_plays, require_top_prizes,
};
pub use marketplace::{List, PastEvent};
pub use node::{Exchange, NodeClient, Observer};
pub use ordered_sender::ChannelPosition;
pub use own_listings::iter_listed_items;
pub use previous_chain::PreviousChainClient;
pub use send::SendOptions;
pub use send_event::{SendEvent, SendOutcome};
pub use signer::{Quote, Signer, SigningError, list_missing_signers};
pub use signing_log::{
    SigningLog, compute_request_hash, create_state_directory, get_state_directory,
};
pub use statement::{MAX_STATEMENT_ROW_COUNT, Statement};
pub use steps::iter_steps;
pub use transaction_file::{
    TransactionFileError, format_transaction, load_transaction, parse_transaction,
    replace_signatures, save_transaction,
};
pub use verified_beacon::VerifiedBeacon;
pub use verifier::{VerifiedState, Verifier};
pub use wallet::{Wallet, WalletError, WalletFile};
