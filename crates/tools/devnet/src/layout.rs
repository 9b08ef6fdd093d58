//! The paths within a devnet directory.

use std::path::PathBuf;

use dervanta_types::AccountId;

/// The file in its key directory in which `dervanta-byzantine` counts its actions.
pub const BEHAVIOUR_COUNTS_FILE_NAME: &str = "behaviour-counts.json";

/// A devnet directory, by its absolute path.
#[derive(Debug, Clone)]
pub struct Layout(pub PathBuf);

impl Layout {
    /// Exists once creation is complete.
    pub fn get_configuration_path(&self) -> PathBuf {
        self.0.join("config.json")
    }

    /// Exists from the start of creation, and becomes the configuration file at its end.
    pub fn get_pending_configuration_path(&self) -> PathBuf {
        self.0.join("config.json.pending")
    }

    /// Returns the path of `devnet.json`.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.0.join("devnet.json")
    }

    /// Returns the genesis directory that all nodes share.
    pub fn get_genesis_directory(&self) -> PathBuf {
        self.0.join("genesis")
    }

    /// Returns the directory to which the archives publish.
    pub fn get_history_directory(&self) -> PathBuf {
        self.0.join("history")
    }

    /// Returns the directory of the wallet files.
    pub fn get_wallets_directory(&self) -> PathBuf {
        self.0.join("wallets")
    }

    /// Returns the path of the wallet file of `account`.
    pub fn get_wallet_path(&self, account: AccountId) -> PathBuf {
        self.get_wallets_directory().join(format!("account-{account}.json"))
    }

    /// Returns the parent of the nodes' directories.
    pub fn get_nodes_directory(&self) -> PathBuf {
        self.0.join("nodes")
    }

    /// Returns the key directory of node `index`.
    pub fn get_key_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("keys")
    }

    /// Returns the data directory of node `index`.
    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("data")
    }

    /// Returns the path of the log of node `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("node.log")
    }

    /// Returns the path of the partition file of node `index`.
    pub fn get_partition_path(&self, index: usize) -> PathBuf {
        self.get_node_directory(index).join("partition.json")
    }

    /// Returns the path of the file that selects the behaviours of the Byzantine node `index`.
    pub fn get_behaviours_path(&self, index: usize) -> PathBuf {
        self.get_key_directory(index).join("behaviours")
    }

    /// Returns the directory that holds all files of node `index`.
    pub fn get_node_directory(&self, index: usize) -> PathBuf {
        self.get_nodes_directory().join(index.to_string())
    }
}
