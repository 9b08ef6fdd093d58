//! Creation of a devnet directory: keys, the genesis ceremony, the ledger and wallets.

use std::fs::{self, File};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_client::Wallet;
use dervanta_ledger::{Ledger, LedgerBuilder};
use dervanta_membership::Identity;
use dervanta_membership::ceremony::{Ceremony, CeremonyOutput};
use dervanta_membership::local_ceremony::{CeremonyProgress, run_local_ceremony};
use dervanta_node::keys::KeyDirectory;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Account, AccountId, Amount, Item, Owner, RecordVersion, Region};
use rayon::prelude::*;

use super::account_keys::{derive_account_seed, derive_public_keys};
use super::configuration::Configuration;
use super::layout::Layout;
use super::ports::Service;
use crate::files::{ignore_missing, write_json_file};

const ACCOUNT_BALANCE: Amount = Amount(500_000_000_000);
/// Genesis items come from a catalogue of this many names, as a game's do.
const ITEM_NAME_COUNT: u32 = 1000;
/// The multiplier of Fibonacci hashing: 2^64 divided by the golden ratio.
const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
/// The first accounts, up to this number, get wallet files.
const WALLET_COUNT: u32 = 4;
/// A ceremony with fewer steps ends too soon for progress messages to be useful.
const MIN_REPORTED_STEP_COUNT: usize = 1000;

/// Creates a chain of random identities that starts now; see [`create_chain`].
pub fn create_devnet(layout: &Layout, configuration: &Configuration) -> Result<()> {
    create_chain(layout, configuration, get_unix_time_ms(), |index| {
        Ok(KeyDirectory::create(&layout.get_key_directory(index))?.get_identity().clone())
    })
}

/// Fills a locked directory that has no configuration file.
///
/// That file appears last, and no node starts before it does. So the keys of an interrupted
/// creation have never signed anything, and the next call deletes them.
pub fn create_chain(
    layout: &Layout,
    configuration: &Configuration,
    timestamp_ms: u64,
    create_identity: impl Fn(usize) -> Result<Identity> + Sync,
) -> Result<()> {
    let pending_path = layout.get_pending_configuration_path();
    for directory in [
        layout.get_genesis_directory(),
        layout.get_nodes_directory(),
        layout.get_wallets_directory(),
    ] {
        ensure!(
            !directory.exists() || pending_path.exists(),
            "{} exists, but is not part of a devnet; choose another --directory",
            directory.display()
        );
        ignore_missing(&directory, fs::remove_dir_all(&directory))?;
    }
    write_json_file(&pending_path, configuration)?;

    let ceremony = run_ceremony(configuration, create_identity)?;
    let ledger = build_ledger(configuration)?;
    Genesis::write(layout.get_genesis_directory(), &ceremony, &ledger, timestamp_ms)?;
    write_wallets(layout, configuration)?;

    write_json_file(&layout.get_configuration_path(), configuration)?;
    ignore_missing(&pending_path, fs::remove_file(&pending_path))
}

fn run_ceremony(
    configuration: &Configuration,
    create_identity: impl Fn(usize) -> Result<Identity> + Sync,
) -> Result<CeremonyOutput> {
    let Configuration { node_count, account_count, dealer_count, parameters, .. } = configuration;
    let start_time = Instant::now();
    eprintln!("Genesis ceremony: {node_count} validators, {} groups", parameters.group_count);
    let (identities, registrations): (Vec<_>, _) = (0..configuration.get_node_count())
        .into_par_iter()
        .map(|index| {
            let identity = create_identity(index)?;
            let address = configuration.get_address(index, Service::Peers);
            let owner = AccountId(account_count + index as u32);
            Ok((identity.clone(), identity.create_registration(address, owner)))
        })
        .collect::<Result<_>>()?;
    let regions = (0..identities.len()).map_while(|index| configuration.get_region(index));
    let ceremony = Ceremony::new(parameters.clone(), registrations, *dealer_count)?
        .with_regions(regions.map(Region).collect());
    let output = run_local_ceremony(ceremony, &identities, print_progress)?;
    eprintln!("Genesis ceremony: done in {:.1?}", start_time.elapsed());
    Ok(output)
}

/// Prints one line for each tenth of a long ceremony.
fn print_progress(CeremonyProgress { completed_step_count, total_step_count }: CeremonyProgress) {
    let count_tenths = |step_count| 10 * step_count / total_step_count;
    if total_step_count >= MIN_REPORTED_STEP_COUNT
        && count_tenths(completed_step_count) > count_tenths(completed_step_count - 1)
    {
        eprintln!(
            "Genesis ceremony: {completed_step_count} of {total_step_count} dealings and reports"
        );
    }
}

/// Opens the genesis of a devnet or testnet directory, and rebuilds its ledger file if it is absent.
pub fn open_genesis(genesis_directory: &Path) -> Result<Genesis> {
    let genesis = Genesis::open(genesis_directory)?;
    // Of several commands that share the directory, one rebuilds the ledger and the others wait.
    let lock_file = File::open(genesis_directory)?;
    lock_file.lock().with_context(|| format!("cannot lock {}", genesis_directory.display()))?;
    if !genesis.get_ledger_path().exists() {
        let layout = Layout(genesis_directory.with_file_name(""));
        let configuration = Configuration::read(&layout.get_configuration_path())?;
        genesis.restore_ledger(&build_ledger(&configuration)?)?;
    }
    lock_file.unlock()?;
    Ok(genesis)
}

/// Builds the genesis ledger, which `configuration` determines.
fn build_ledger(configuration: &Configuration) -> Result<Ledger> {
    let Configuration { node_count, account_count, item_count, account_seed, .. } = configuration;
    eprintln!("Genesis ledger: {account_count} accounts, {item_count} items");
    let public_keys = derive_public_keys(account_seed, account_count + node_count);
    let mut builder = LedgerBuilder::new();
    builder.set_bonded_coins(Amount(configuration.parameters.bond.0 * u64::from(*node_count)));
    for public_key in public_keys {
        builder.add_account(Account::new(public_key, ACCOUNT_BALANCE));
    }
    let names: Vec<_> = (0..ITEM_NAME_COUNT).map(|index| format!("Item type {index}")).collect();
    let count_traded_items = |end_index: u32| {
        u64::from(end_index) * u64::from(configuration.traded_item_count) / u64::from(*item_count)
    };
    for index in 0..*item_count {
        let issuer = AccountId(index % account_count);
        let name = names[(index % ITEM_NAME_COUNT) as usize].clone();
        let mut item = Item::new(issuer, name);
        // The traded items are spread evenly, and their fields are pseudorandom.
        if count_traded_items(index + 1) > count_traded_items(index) {
            item.version = RecordVersion(u64::from(index + 1).wrapping_mul(HASH_MULTIPLIER));
            item.owner = Owner::Account(AccountId((item.version.0 >> 32) as u32 % account_count));
        }
        builder.add_item(item);
    }
    Ok(builder.build(&configuration.parameters)?)
}

fn write_wallets(layout: &Layout, configuration: &Configuration) -> Result<()> {
    let directory = layout.get_wallets_directory();
    fs::create_dir(&directory).with_context(|| format!("cannot create {}", directory.display()))?;
    for account in (0..configuration.account_count.min(WALLET_COUNT)).map(AccountId) {
        let seed = derive_account_seed(&configuration.account_seed, account);
        Wallet::from_seed(seed, Some(account)).save(&layout.get_wallet_path(account))?;
    }
    Ok(())
}
