//! The files through which a test selects the behaviours, and reads how often each has acted.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_adversary::{Control, Partition, Settings};
use dervanta_node::NodeOptions;
use dervanta_types::ValidatorId;
use tracing::warn;

const BEHAVIOURS_FILE_NAME: &str = "behaviours";
const COUNTS_FILE_NAME: &str = "behaviour-counts.json";
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Reads the control files, and starts the thread that polls them.
pub fn follow_control_files(
    control: Arc<Control>,
    options: NodeOptions,
    default_settings: Settings,
) -> Result<()> {
    read_files(&control, &options, &default_settings)?;
    std::thread::Builder::new().name("control".into()).spawn(move || {
        let mut written_counts = None;
        loop {
            let result = write_counts(&control, &options.key_directory, &mut written_counts);
            if let Err(error) = result.and(read_files(&control, &options, &default_settings)) {
                warn!(%error, "cannot poll the control files");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    })?;
    Ok(())
}

fn read_files(control: &Control, options: &NodeOptions, default_settings: &Settings) -> Result<()> {
    let settings = match std::fs::read_to_string(options.key_directory.join(BEHAVIOURS_FILE_NAME)) {
        Ok(text) => text.parse()?,
        Err(error) if error.kind() == ErrorKind::NotFound => default_settings.clone(),
        Err(error) => return Err(error.into()),
    };
    control
        .set_partition(options.partition_file.as_deref().map(read_partition).unwrap_or_default());
    control.set_settings(settings);
    Ok(())
}

/// Reads `../<validator ID>/<file name>` relative to the node's own partition file, for the IDs
/// from 0 on. Validators that block the same peers are on one side.
fn read_partition(own_path: &Path) -> Partition {
    let mut partition = Partition::default();
    let nodes_directory = own_path.parent().and_then(Path::parent);
    let Some((directory, file_name)) = nodes_directory.zip(own_path.file_name()) else {
        return partition;
    };
    let mut sides = BTreeMap::new();
    for id in (0..).map(ValidatorId) {
        let Ok(bytes) = std::fs::read(directory.join(id.to_string()).join(file_name)) else {
            break;
        };
        let blocked_peers: Vec<u32> = serde_json::from_slice(&bytes).unwrap_or_default();
        if !blocked_peers.is_empty() {
            let side_count = sides.len();
            let side_index = *sides.entry(blocked_peers).or_insert(side_count);
            partition.side_indices.insert(id, side_index);
        }
    }
    partition
}

/// Replaces the counts file unless it already holds the current counts.
fn write_counts(
    control: &Control,
    directory: &Path,
    written_bytes: &mut Option<Vec<u8>>,
) -> Result<()> {
    let bytes = serde_json::to_vec(&control.get_action_counts())?;
    if written_bytes.as_ref() != Some(&bytes) {
        // The file needs no fsync, which would delay the safety logs on the same disk.
        let temporary_path = directory.join(COUNTS_FILE_NAME).with_extension("tmp");
        std::fs::write(&temporary_path, &bytes)?;
        std::fs::rename(temporary_path, directory.join(COUNTS_FILE_NAME))?;
        *written_bytes = Some(bytes);
    }
    Ok(())
}
