//! The configuration of a transport that has a validator's key, but no node behind it.

use anyhow::Result;
use dervanta_chain::genesis::Genesis;
use dervanta_network::Config;
use dervanta_node::keys::KeyDirectory;
use dervanta_node::{NodeOptions, WIRE_VERSION, list_peers};

/// Returns the key and the address of the node of `options`, with the validators of `genesis`.
pub fn create_transport_config(options: &NodeOptions, genesis: &Genesis) -> Result<Config> {
    Ok(Config {
        secret_key: KeyDirectory::open(&options.key_directory)?.get_identity().network_secret,
        network_id: genesis.chain_id.0,
        wire_version: WIRE_VERSION,
        listen_address: options.listen,
        peers: list_peers(&genesis.load_membership()?),
        seeds: Vec::new(),
        conditions: Default::default(),
    })
}
