//! The dervanta command.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod account;
mod account_keys;
mod address;
mod amounts;
mod bench;
mod chain;
mod checkpoint;
mod collection;
mod confirmation;
mod draw;
mod draw_creation;
mod draw_proof;
mod draw_purchase;
mod endpoint_list;
mod events;
mod exact_json;
mod exit;
mod genesis;
mod history;
mod init;
mod item;
mod key_changes;
mod lists;
mod market;
mod market_arguments;
mod membership;
mod node;
mod options;
mod ordered_send;
mod output;
mod output_file;
mod pending_sends;
mod play_results;
mod preconditions;
mod recover;
mod runtime;
mod send;
mod signing;
mod statement;
mod status;
mod testnet;
mod thread_limit;
mod timestamps;
mod transaction;
mod transaction_description;
mod transaction_effects;
mod transaction_review;
mod upgrade;
mod wallet;

use std::process::ExitCode;

use anyhow::Result;
use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use dervanta_devnet::{DevnetOptions, run_devnet};
use dervanta_faults::FaultOptions;
use dervanta_load::{
    BenchOptions, LargeDrawOptions, ReadBenchOptions, create_large_draw, run_read_bench,
};
use dervanta_node::{LogFormat, start_logging};

use crate::options::GlobalOptions;
use crate::runtime::{run_async, run_parallel};

/// A public ledger for prize draws and game items
#[derive(Parser)]
#[command(name = "dervanta", version, after_help = exit::HELP_TEXT)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: GlobalOptions,
}

#[derive(Subcommand)]
enum Command {
    /// Show a node's own, unverified report of its status, and why it does not advance
    Status,
    /// Print the endpoints with their regions, so that clients of that list use the nearest nodes
    Endpoints,
    /// Create and inspect wallet files
    #[command(subcommand)]
    Wallet(wallet::WalletCommand),
    /// Create and inspect accounts
    #[command(subcommand)]
    Account(account::AccountCommand),
    /// Send coins to an account
    Transfer(account::TransferOptions),
    /// Mint, trade and inspect items
    #[command(subcommand)]
    Item(item::ItemCommand),
    /// Create, mint and inspect collections of items
    #[command(subcommand)]
    Collection(collection::CollectionCommand),
    /// Run, enter and verify prize draws
    #[command(subcommand)]
    Draw(draw::DrawCommand),
    /// Issue, send and inspect fungible assets
    #[command(subcommand)]
    Asset(market::AssetCommand),
    /// Make, accept and inspect escrowed offers for items
    #[command(subcommand)]
    Offer(market::OfferCommand),
    /// Run, play and verify scratch cards and loot boxes
    #[command(subcommand)]
    PrizeTable(market::PrizeTableCommand),
    /// Let scoped keys sign for an account within a budget
    #[command(subcommand)]
    Grant(market::GrantCommand),
    /// Execute atomic groups; inspect, sign and send transaction files
    #[command(subcommand)]
    Transaction(transaction::TransactionCommand),
    /// Show and verify random beacons
    #[command(subcommand)]
    Beacon(chain::BeaconCommand),
    /// Inspect final blocks
    #[command(subcommand)]
    Block(chain::BlockCommand),
    /// Verify a published history
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Print events as they happen, one line of JSON for each
    Events(events::EventArguments),
    /// Bond, exit and inspect validators
    #[command(subcommand)]
    Validator(membership::ValidatorCommand),
    /// Report a validator's offence
    #[command(subcommand)]
    Evidence(membership::EvidenceCommand),
    /// Inspect threshold groups
    #[command(subcommand)]
    Group(membership::GroupCommand),
    /// Inspect distributed key generations
    #[command(subcommand)]
    Dkg(membership::DkgCommand),
    /// Print a current checkpoint; with --json, the output is a --checkpoint-file
    Checkpoint(checkpoint::CheckpointOptions),
    /// Let a node sync from an expired checkpoint, after a pause longer than the evidence period
    ConfirmCheckpoint(checkpoint::ConfirmOptions),
    /// Show the proven outcome of an included transaction
    Receipt(send::ReceiptOptions),
    /// Send a signed transaction again after a timeout; it executes at most once
    Resend(send::ResendOptions),
    /// Create a node's keys, and print its public keys and seed string
    Init(init::InitOptions),
    /// Run a node: a validator if its identity is bonded, and otherwise an observer
    Node(node::NodeCommand),
    /// Verify and convert a stopped node's files from any earlier release
    ///
    /// It takes the options of the node, and can be repeated after an interruption. Running it
    /// confirms that safety.log is the file which the node last used, so delete a restored one first.
    Upgrade(upgrade::UpgradeCommand),
    /// Let a stopped validator whose safety log is lost vote without a restart fence
    Recover(recover::RecoverOptions),
    /// Create the genesis of a new chain together with other operators
    #[command(subcommand)]
    Genesis(genesis::GenesisCommand),
    /// Run a local network of validators in the foreground
    Devnet(DevnetOptions),
    /// Prepare, start and inspect a test network over several machines
    #[command(subcommand)]
    Testnet(testnet::TestnetCommand),
    /// Offer marketplace load to a devnet and check every answer
    #[command(mut_arg("devnet", |argument| argument.env("DERVANTA_DEVNET")))]
    Bench(BenchOptions),
    /// Measure the cost of account reads at one node of a devnet
    #[command(mut_arg("devnet", |argument| argument.env("DERVANTA_DEVNET")))]
    BenchReads(ReadBenchOptions),
    /// Create a draw with many tickets on a devnet, and sell it out
    #[command(mut_arg("devnet", |argument| argument.env("DERVANTA_DEVNET")))]
    BenchDraw(LargeDrawOptions),
    /// Run fault schedules on a new devnet under load, and check every promise
    Faults(FaultOptions),
    /// Print a shell completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    let Arguments { command, mut options } = parse_arguments();
    options.remove_blank_endpoints();
    thread_limit::explain_panics();
    if !matches!(command, Command::Node(_)) {
        start_logging(LogFormat::Text);
    }
    match run_command(command, &options).map_err(thread_limit::explain_error) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // A node's threads log until the process exits. The lock is reentrant and is never
            // released, so the error is the last line.
            std::mem::forget(std::io::stderr().lock());
            exit::report_error(&error, options.json)
        }
    }
}

/// Exits after a usage error. A terminal does not show a carriage return in the refused value.
fn parse_arguments() -> Arguments {
    let matches = ignore_blank_variables(Arguments::command()).try_get_matches();
    matches.and_then(|matches| Arguments::from_arg_matches(&matches)).unwrap_or_else(|error| {
        if let Some(ContextValue::String(value)) = error.get(ContextKind::InvalidValue)
            && value.contains('\r')
        {
            eprintln!(
                "note: {value:?} contains a carriage return, as from a file with CRLF line ends"
            );
        }
        error.exit()
    })
}

/// Containers and service files set the variable of an unused option to an empty value.
fn ignore_blank_variables(command: clap::Command) -> clap::Command {
    let is_blank = |name| std::env::var(name).is_ok_and(|value| value.trim().is_empty());
    command.mut_subcommands(ignore_blank_variables).mut_args(|argument| {
        match argument.get_env().map(ToOwned::to_owned).is_some_and(is_blank) {
            true => argument.env(None),
            false => argument,
        }
    })
}

fn run_command(command: Command, options: &GlobalOptions) -> Result<()> {
    match command {
        Command::Endpoints => run_async(endpoint_list::print_endpoints(options)),
        Command::Status => run_async(status::show_status(options)),
        Command::Wallet(command) => command.run_command(options),
        Command::Account(command) => run_async(command.run_command(options)),
        Command::Transfer(transfer) => run_async(transfer.run_command(options)),
        Command::Item(command) => run_async(command.run_command(options)),
        Command::Collection(command) => run_async(command.run_command(options)),
        Command::Draw(command) => run_async(command.run_command(options)),
        Command::Asset(command) => run_async(command.run_command(options)),
        Command::Offer(command) => run_async(command.run_command(options)),
        Command::PrizeTable(command) => run_async(command.run_command(options)),
        Command::Grant(command) => run_async(command.run_command(options)),
        Command::Transaction(command) => run_async(command.run_command(options)),
        Command::Beacon(command) => run_async(command.run_command(options)),
        Command::Block(command) => run_async(command.run_command(options)),
        Command::History(command) => command.run_command(options),
        Command::Events(arguments) => run_async(arguments.run_command(options)),
        Command::Validator(command) => run_async(command.run_command(options)),
        Command::Evidence(command) => run_async(command.run_command(options)),
        Command::Group(command) => run_async(command.run_command(options)),
        Command::Dkg(command) => run_async(command.run_command(options)),
        Command::Checkpoint(checkpoint) => run_async(checkpoint.run_command(options)),
        Command::ConfirmCheckpoint(confirm) => confirm.run_command(options),
        Command::Receipt(receipt) => run_async(receipt.run_command(options)),
        Command::Resend(resend) => run_async(resend.run_command(options)),
        Command::Init(init) => init.run_command(options),
        Command::Node(node) => node.run_command(options),
        Command::Upgrade(command) => command.run_command(options),
        Command::Recover(recover) => recover.run_command(options),
        Command::Genesis(command) => command.run_command(options),
        Command::Devnet(devnet) => run_parallel(run_devnet(devnet)),
        Command::Testnet(command) => command.run_command(options),
        Command::Bench(bench) => bench::report_bench(bench, options),
        Command::BenchReads(bench) => options.print_report(&run_parallel(run_read_bench(bench))?),
        Command::BenchDraw(draw) => options.print_report(&run_parallel(create_large_draw(draw))?),
        Command::Faults(faults) => bench::report_faults(&faults, options),
        Command::Completions { shell } => {
            // The generator panics on a write error, such as a closed pipe.
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Arguments::command(), "dervanta", &mut script);
            output::print_bytes(&script)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Global options must not collide with those of `devnet`, `bench` or `node`.
    #[test]
    fn defines_consistent_arguments() {
        Arguments::command().debug_assert();
    }
}
