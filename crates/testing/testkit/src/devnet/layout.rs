//! The paths within a devnet directory.

use std::path::PathBuf;

use dervanta_types::AccountId;

/// The files in its key directory through which `dervanta-byzantine` is controlled and observed.
pub(crate) const BEHAVIOURS_FILE_NAME: &str = "behaviours";
pub(crate) const BEHAVIOUR_COUNTS_FILE_NAME: &str = "behaviour-counts.json";

/// A devnet directory, by its absolute path.
#[derive(Debug, Clone)]
pub(crate) struct Layout(pub PathBuf);

impl Layout {
    /// Exists once creation is complete.
    pub fn get_configuration_path(&self) -> PathBuf {
        self.0.join("config.json")
    }

    /// Exists from the start of creation, and becomes the configuration file at its end.
    pub fn get_pending_configuration_path(&self) -> PathBuf {
        self.0.join("config.json.pending")
    }

    pub fn get_manifest_path(&self) -> PathBuf {
        self.0.join("devnet.json")
    }

    pub fn get_genesis_directory(&self) -> PathBuf {
        self.0.join("genesis")
    }

    pub fn get_wallets_directory(&self) -> PathBuf {
        self.0.join("wallets")
    }

    pub fn get_wallet_path(&self, account: AccountId) -> PathBuf {
        self.get_wallets_directory().join(format!("account-{account}.json"))
    }

    pub fn get_nodes_directory(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub fn get_key_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("keys")
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("data")
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("node.log")
    }

    pub fn get_partition_path(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("partition.json")
    }

    pub fn get_node_directory(&self, index: usize) -> PathBuf {
        self.get_nodes_directory().join(index.to_string())
    }
}
