//! The stored settings of a devnet: their defaults, their limits and conflicts with flags.

use std::fmt::Debug;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use dervanta_crypto::Hash;
use dervanta_membership::{MAX_DEALER_COUNT, validate_parameters};
use dervanta_network::LinkConditions;
use dervanta_types::{ExtensionParameter, ParameterExtension, Parameters};
use serde::{Deserialize, Serialize};

use super::ChainFlags;
use super::ports::{PORTS_PER_NODE, Service};
use crate::files::{check_version, read_json_file};

const CONFIGURATION_VERSION: u32 = 1;
/// With this many accounts and an owner account for each node, the coin supply fits in 64 bits.
const MAX_ACCOUNT_COUNT: u32 = 32_000_000;
/// With [`MAX_ACCOUNT_COUNT`] accounts, these fill three quarters of the default `max_state_bytes`.
const MAX_ITEM_COUNT: u32 = 250_000_000;
/// The default group count gives each validator this many memberships on average.
const MEMBERSHIPS_PER_VALIDATOR: u32 = 8;
/// Draws close late for this long after a devnet resumes. The default of a chain is an hour.
const DEFAULT_JUMP_HOLD_MS: u64 = 120_000;

/// The content of `config.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Version of this format.
    pub version: u32,
    /// Number of genesis validators.
    pub node_count: u32,
    /// The hosts of a testnet, which run equal, consecutive ranges of nodes. A devnet has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<String>,
    /// A testnet's spares follow its genesis validators, and are assigned to the hosts in turn.
    #[serde(default)]
    pub spares_per_host: u16,
    /// First port on each host.
    pub base_port: u16,
    /// Number of genesis accounts, without the validators' owners.
    pub account_count: u32,
    /// Number of genesis items.
    pub item_count: u32,
    /// Number of genesis items that have another owner than their issuer, and a version.
    #[serde(default)]
    pub traded_item_count: u32,
    /// Determines the key of every genesis account.
    pub account_seed: Hash,
    /// Maximum number of dealers in a genesis group.
    pub dealer_count: u16,
    /// Whether the nodes inject wide-area delays.
    pub is_wan: bool,
    /// The region of each of this many equal, consecutive ranges of nodes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub regions: Vec<u8>,
    /// The chain parameters in genesis.
    pub parameters: Parameters,
}

impl Configuration {
    /// Applies the defaults to `flags`, checks the result and draws the account seed.
    pub fn resolve_flags(flags: &ChainFlags, hosts: Vec<String>) -> Result<Self> {
        let node_count = flags.nodes.unwrap_or(4);
        ensure!(node_count > 0, "--nodes is 0; expected at least 1");
        let round_interval_ms = flags.round_interval.map(convert_to_milliseconds);
        let defaults = round_interval_ms.map(Parameters::create_defaults).unwrap_or_default();
        let default_delay_ms = if flags.wan {
            defaults.network_delay_ms
        } else {
            (defaults.round_interval_ms / 5).clamp(1, defaults.network_delay_ms)
        };
        let group_size = flags.group_size.unwrap_or(defaults.group_size);
        let member_count = u32::from(group_size).clamp(1, node_count);
        let default_group_count =
            node_count.saturating_mul(MEMBERSHIPS_PER_VALIDATOR) / member_count;
        let jump_hold_length =
            flags.jump_hold_length.unwrap_or(defaults.count_rounds(DEFAULT_JUMP_HOLD_MS));
        let mut extension = ParameterExtension::default()
            .with_value(&ExtensionParameter::JUMP_HOLD_LENGTH, jump_hold_length);
        if let Some(min_shard_size) = flags.min_shard_size {
            extension = extension.with_value(&ExtensionParameter::MIN_SHARD_SIZE, min_shard_size);
        }
        let bond = flags.bond.unwrap_or(defaults.bond);
        let configuration = Self {
            version: CONFIGURATION_VERSION,
            node_count,
            hosts,
            spares_per_host: 0,
            base_port: flags.base_port.unwrap_or(7000),
            account_count: flags.accounts.unwrap_or(10_000),
            item_count: flags.items.unwrap_or(20_000),
            traded_item_count: flags.traded_items.unwrap_or(0),
            account_seed: Hash(rand::random()),
            dealer_count: flags.genesis_dealers.unwrap_or(MAX_DEALER_COUNT),
            is_wan: flags.wan,
            regions: flags.regions.clone(),
            parameters: Parameters {
                network_delay_ms: (flags.network_delay)
                    .map_or(default_delay_ms, convert_to_milliseconds),
                group_size,
                group_count: flags.group_count.unwrap_or(default_group_count),
                epoch_length: flags.epoch_length.unwrap_or(defaults.epoch_length),
                group_lifetime: flags.group_lifetime.unwrap_or(defaults.group_lifetime),
                activation_delay: flags.activation_delay.unwrap_or(defaults.activation_delay),
                dkg_phase_length: flags.dkg_phase_length.unwrap_or(defaults.dkg_phase_length),
                max_key_setup_bytes: flags
                    .max_key_setup_bytes
                    .unwrap_or(defaults.max_key_setup_bytes),
                bond,
                evidence_period: flags.evidence_period.unwrap_or(defaults.evidence_period),
                ejection_timeout: flags.ejection_timeout.unwrap_or(defaults.ejection_timeout),
                upgrade_notice_period: flags
                    .upgrade_notice_period
                    .unwrap_or(defaults.upgrade_notice_period),
                ejection_penalty: Parameters::compute_default_ejection_penalty(bond),
                recent_draw_bytes: flags.recent_draw_bytes.unwrap_or(defaults.recent_draw_bytes),
                extension,
                ..defaults
            },
        };
        configuration.check_limits()?;
        if let Err(warning) = configuration.parameters.check_round_interval() {
            eprintln!("warning: {warning}");
        }
        Ok(configuration)
    }

    /// Reads and checks the `config.json` at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let configuration: Self = read_json_file(path)?;
        check_version(path, configuration.version, CONFIGURATION_VERSION)?;
        configuration.check_limits()?;
        Ok(configuration)
    }

    /// Checks each value against its range.
    pub fn check_limits(&self) -> Result<()> {
        let base_port = self.base_port;
        let node_count = self.get_nodes_per_host() + usize::from(self.spares_per_host);
        let end_port = usize::from(base_port) + usize::from(PORTS_PER_NODE) * node_count;
        ensure!(
            base_port > 0 && self.node_count > 0 && end_port <= 1 << 16,
            "--base-port {base_port} with {node_count} nodes on a host needs ports outside 1 to 65535"
        );
        for (flag, value, range) in [
            ("--accounts", self.account_count, 1..=MAX_ACCOUNT_COUNT),
            ("--items", self.item_count, 0..=MAX_ITEM_COUNT),
            ("--traded-items", self.traded_item_count, 0..=self.item_count),
            ("--genesis-dealers", self.dealer_count.into(), 1..=MAX_DEALER_COUNT.into()),
        ] {
            let (minimum, maximum) = (range.start(), range.end());
            ensure!(range.contains(&value), "{flag} is {value}; expected {minimum} to {maximum}");
        }
        ensure!(
            self.regions.is_empty() || !self.is_wan,
            "--regions conflicts with --wan, under which a node's index determines its region"
        );
        Ok(validate_parameters(&self.parameters)?)
    }

    /// Fails if one of `flags` is present and differs from the stored value.
    pub fn check_flags(&self, flags: &ChainFlags) -> Result<()> {
        let parameters = &self.parameters;
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        check_flag("--nodes", flags.nodes, self.node_count)?;
        check_flag("--base-port", flags.base_port, self.base_port)?;
        check_flag("--accounts", flags.accounts, self.account_count)?;
        check_flag("--items", flags.items, self.item_count)?;
        check_flag("--traded-items", flags.traded_items, self.traded_item_count)?;
        check_flag("--round-interval", flags.round_interval, round_interval)?;
        check_flag("--network-delay", flags.network_delay, network_delay)?;
        check_flag("--group-size", flags.group_size, parameters.group_size)?;
        check_flag("--group-count", flags.group_count, parameters.group_count)?;
        check_flag("--genesis-dealers", flags.genesis_dealers, self.dealer_count)?;
        check_flag("--epoch-length", flags.epoch_length, parameters.epoch_length)?;
        check_flag("--group-lifetime", flags.group_lifetime, parameters.group_lifetime)?;
        check_flag("--activation-delay", flags.activation_delay, parameters.activation_delay)?;
        check_flag("--dkg-phase-length", flags.dkg_phase_length, parameters.dkg_phase_length)?;
        check_flag(
            "--max-key-setup-bytes",
            flags.max_key_setup_bytes,
            parameters.max_key_setup_bytes,
        )?;
        check_flag("--recent-draw-bytes", flags.recent_draw_bytes, parameters.recent_draw_bytes)?;
        check_flag("--bond", flags.bond, parameters.bond)?;
        check_flag("--evidence-period", flags.evidence_period, parameters.evidence_period)?;
        check_flag(
            "--upgrade-notice-period",
            flags.upgrade_notice_period,
            parameters.upgrade_notice_period,
        )?;
        check_flag(
            "--jump-hold-length",
            flags.jump_hold_length,
            parameters.get_jump_hold_length(),
        )?;
        check_flag("--min-shard-size", flags.min_shard_size, parameters.get_min_shard_size())?;
        check_flag("--ejection-timeout", flags.ejection_timeout, parameters.ejection_timeout)?;
        check_flag(
            "--regions",
            Some(&flags.regions).filter(|regions| !regions.is_empty()),
            &self.regions,
        )?;
        check_flag("--wan", flags.wan.then_some(true), self.is_wan)
    }

    /// Returns the number of genesis validators.
    pub fn get_node_count(&self) -> usize {
        self.node_count as usize
    }

    /// Returns the region of node `index`, if the configuration has regions.
    pub fn get_region(&self, index: usize) -> Option<u8> {
        let range_length = self.get_node_count().div_ceil(self.regions.len().max(1));
        let wan_region = self.is_wan.then_some((index % LinkConditions::REGION_COUNT) as u8);
        wan_region.or(self.regions.get(index / range_length).copied())
    }

    /// Returns the number of genesis validators on each host.
    pub fn get_nodes_per_host(&self) -> usize {
        self.get_node_count().div_ceil(self.hosts.len().max(1))
    }

    /// Returns the `host:port` at which others reach `service` of node `index`.
    pub fn get_address(&self, index: usize, service: Service) -> String {
        format!("{}:{}", self.get_host(index), self.get_port(index, service))
    }

    /// Returns the address that node `index` binds for `service`: that of its host if it is a
    /// loopback address, so that such hosts can share a machine, and 0.0.0.0 otherwise.
    pub fn get_listen_address(&self, index: usize, service: Service) -> SocketAddr {
        let loopback_address = self.get_host(index).parse().ok().filter(IpAddr::is_loopback);
        let address = loopback_address.unwrap_or(Ipv4Addr::UNSPECIFIED.into());
        SocketAddr::new(address, self.get_port(index, service))
    }

    /// Returns the base URL of the API of node `index`.
    pub fn get_api_url(&self, index: usize) -> String {
        format!("http://{}", self.get_address(index, Service::Api))
    }

    /// Returns the address at which a program on the same host reaches `service` of node `index`.
    pub fn get_local_address(&self, index: usize, service: Service) -> SocketAddr {
        let mut address = self.get_listen_address(index, service);
        if address.ip().is_unspecified() {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        address
    }

    /// Returns the address at which the first host of a testnet serves the schedule of victims, and
    /// the one that it binds for that. The port follows those of its nodes.
    pub fn get_schedule_addresses(&self) -> Result<(String, SocketAddr)> {
        let node_count = self.get_nodes_per_host() + usize::from(self.spares_per_host);
        let port = usize::from(self.base_port) + usize::from(PORTS_PER_NODE) * node_count;
        let Ok(port) = u16::try_from(port) else {
            bail!("pause_roles needs port {port}; expected a lower --base-port");
        };
        let listen_address = SocketAddr::new(self.get_listen_address(0, Service::Api).ip(), port);
        Ok((format!("{}:{port}", self.get_host(0)), listen_address))
    }

    /// Returns the index of the host of node `index`.
    pub fn get_host_index(&self, index: usize) -> usize {
        self.locate_node(index).0
    }

    fn get_host(&self, index: usize) -> &str {
        self.hosts.get(self.get_host_index(index)).map_or("127.0.0.1", String::as_str)
    }

    fn get_port(&self, index: usize, service: Service) -> u16 {
        self.base_port + PORTS_PER_NODE * self.locate_node(index).1 as u16 + service as u16
    }

    /// Returns the index of the host of node `index`, and the node's index on that host.
    fn locate_node(&self, index: usize) -> (usize, usize) {
        let (host_count, nodes_per_host) = (self.hosts.len(), self.get_nodes_per_host());
        match index.checked_sub(self.get_node_count()) {
            _ if host_count == 0 => (0, index),
            Some(spare) => (spare % host_count, nodes_per_host + spare / host_count),
            None => (index / nodes_per_host, index % nodes_per_host),
        }
    }
}

fn convert_to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

fn check_flag<T: PartialEq + Debug>(flag: &str, requested: Option<T>, stored: T) -> Result<()> {
    match requested {
        Some(requested) if requested != stored => bail!(
            "{flag} is {requested:?}, but the existing devnet has {stored:?}; \
             omit the flag or choose another --directory"
        ),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_parameters(flags: ChainFlags) -> Parameters {
        Configuration::resolve_flags(&flags, Vec::new()).unwrap().parameters
    }

    #[test]
    fn default_group_count_gives_eight_memberships_per_validator() {
        for (node_count, group_size, expected_count) in
            [(4, None, 8), (600, None, 12), (1000, None, 20), (16, Some(8), 16)]
        {
            let flags = ChainFlags { nodes: Some(node_count), group_size, ..Default::default() };
            assert_eq!(resolve_parameters(flags).group_count, expected_count);
        }
    }

    #[test]
    fn default_network_delay_follows_round_interval_except_with_wan() {
        for (seconds, wan, expected_ms) in [(1, false, 200), (5, false, 500), (1, true, 500)] {
            let round_interval = Some(Duration::from_secs(seconds));
            let flags = ChainFlags { round_interval, wan, ..Default::default() };
            assert_eq!(resolve_parameters(flags).network_delay_ms, expected_ms);
        }
    }

    #[test]
    fn scales_default_periods_and_keeps_explicit_heights() {
        let round_interval = Some(Duration::from_millis(500));
        let flags = ChainFlags { round_interval, epoch_length: Some(4), ..Default::default() };
        let parameters = resolve_parameters(flags);
        assert_eq!((parameters.epoch_length, parameters.dkg_phase_length), (4, 300));
    }

    #[test]
    fn min_shard_size_selects_the_shard_count_and_stays_fixed() {
        for (min_shard_size, expected_count) in
            [(None, 1), (Some(5), 8), (Some(20), 2), (Some(21), 1)]
        {
            let flags = ChainFlags { nodes: Some(40), min_shard_size, ..Default::default() };
            let configuration = Configuration::resolve_flags(&flags, Vec::new()).unwrap();
            assert_eq!(configuration.parameters.compute_shard_count(40), expected_count);
            configuration.check_flags(&flags).unwrap();
            let other_flags = ChainFlags { min_shard_size: Some(7), ..flags };
            let message = configuration.check_flags(&other_flags).unwrap_err().to_string();
            assert!(message.contains("--min-shard-size"), "{message}");
        }
    }

    #[test]
    fn rejects_out_of_range_flags_by_name() {
        let defaults = ChainFlags::default;
        for (flags, expected_name) in [
            (ChainFlags { nodes: Some(0), ..defaults() }, "--nodes"),
            (ChainFlags { base_port: Some(65_529), ..defaults() }, "--base-port"),
            (ChainFlags { accounts: Some(0), ..defaults() }, "--accounts"),
            (ChainFlags { genesis_dealers: Some(129), ..defaults() }, "--genesis-dealers"),
            (ChainFlags { group_size: Some(0), ..defaults() }, "group_size"),
            (ChainFlags { min_shard_size: Some(0), ..defaults() }, "min_shard_size"),
            (ChainFlags { round_interval: Some(Duration::ZERO), ..defaults() }, "round_interval"),
        ] {
            let message = Configuration::resolve_flags(&flags, Vec::new()).unwrap_err().to_string();
            assert!(message.contains(expected_name), "{message}");
        }
    }
}
