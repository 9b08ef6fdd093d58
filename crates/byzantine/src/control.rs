//! The interface to a test: which behaviours are enabled, and how often each has acted.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_crypto::Sampler;
use dervanta_node::NodeOptions;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Height, ValidatorId};
use parking_lot::Mutex;
use serde::Serialize;
use tracing::{info, warn};

use crate::behaviour::{Behaviour, parse_behaviours, sample_behaviours};
use crate::partition::Partition;

const BEHAVIOURS_FILE_NAME: &str = "behaviours";
const COUNTS_FILE_NAME: &str = "behaviour-counts.json";
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
struct State {
    behaviours: BTreeSet<Behaviour>,
    random_mix: BTreeSet<Behaviour>,
    counts: BTreeMap<Behaviour, u64>,
    partition: Arc<Partition>,
}

/// State that the consensus thread, the API threads and the polling thread share.
pub struct Control {
    seed: u64,
    default_behaviours: BTreeSet<Behaviour>,
    state: Mutex<State>,
}

impl Control {
    /// Reads the control files, and starts the thread that polls them.
    pub fn start(
        options: &NodeOptions,
        default_behaviours: BTreeSet<Behaviour>,
        seed: u64,
    ) -> Result<Arc<Self>> {
        let control = Arc::new(Self { seed, default_behaviours, state: Mutex::default() });
        control.read_files(options)?;
        let (shared, options) = (control.clone(), options.clone());
        std::thread::Builder::new().name("control".into()).spawn(move || {
            let mut written_counts = None;
            loop {
                let result = shared.write_counts(&options.key_directory, &mut written_counts);
                if let Err(error) = result.and(shared.read_files(&options)) {
                    warn!(%error, "cannot poll the control files");
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        })?;
        Ok(control)
    }

    pub fn is_enabled(&self, behaviour: Behaviour) -> bool {
        let State { behaviours, random_mix, .. } = &*self.state.lock();
        behaviours.contains(&behaviour)
            || (behaviours.contains(&Behaviour::Random) && random_mix.contains(&behaviour))
    }

    /// Counts one action of `behaviour`, and logs each count that is a power of two.
    pub fn record_action(&self, behaviour: Behaviour) {
        let State { behaviours, counts, .. } = &mut *self.state.lock();
        let cause = (!behaviours.contains(&behaviour)).then_some(Behaviour::Random);
        for behaviour in cause.into_iter().chain([behaviour]) {
            let count = counts.entry(behaviour).or_default();
            *count += 1;
            if count.is_power_of_two() {
                info!(behaviour = %behaviour.get_name(), count, "a faulty behaviour acted");
            }
        }
    }

    /// Returns whether `behaviour` is enabled, and counts an action if it is.
    pub fn trigger_action(&self, behaviour: Behaviour) -> bool {
        let is_enabled = self.is_enabled(behaviour);
        if is_enabled {
            self.record_action(behaviour);
        }
        is_enabled
    }

    /// Samples the mix that [`Behaviour::Random`] uses at `height`.
    pub fn start_height(&self, local_id: ValidatorId, height: Height) {
        let mix = sample_behaviours(&mut self.create_sampler(&("mix", local_id, height)));
        self.state.lock().random_mix = mix;
    }

    /// Returns a sampler that depends only on the seed and on `key`.
    pub fn create_sampler(&self, key: &impl Serialize) -> Sampler {
        Sampler::new(hash_value("dervanta/byzantine", &(self.seed, key)))
    }

    pub fn get_partition(&self) -> Arc<Partition> {
        self.state.lock().partition.clone()
    }

    fn read_files(&self, options: &NodeOptions) -> Result<()> {
        let path = options.key_directory.join(BEHAVIOURS_FILE_NAME);
        let behaviours = match std::fs::read_to_string(path) {
            Ok(text) => parse_behaviours(&text)?,
            Err(error) if error.kind() == ErrorKind::NotFound => self.default_behaviours.clone(),
            Err(error) => return Err(error.into()),
        };
        let partition = options.partition_file.as_deref().map(Partition::read_devnet_files);
        let mut state = self.state.lock();
        state.partition = Arc::new(partition.unwrap_or_default());
        if state.behaviours != behaviours {
            info!(?behaviours, "the behaviours changed");
            state.behaviours = behaviours;
        }
        Ok(())
    }

    /// Replaces the counts file unless it already holds the current counts.
    fn write_counts(&self, directory: &Path, written_bytes: &mut Option<Vec<u8>>) -> Result<()> {
        let bytes = serde_json::to_vec(&self.state.lock().counts)?;
        if written_bytes.as_ref() != Some(&bytes) {
            // The file needs no fsync, which would delay the safety logs on the same disk.
            let temporary_path = directory.join(COUNTS_FILE_NAME).with_extension("tmp");
            std::fs::write(&temporary_path, &bytes)?;
            std::fs::rename(temporary_path, directory.join(COUNTS_FILE_NAME))?;
            *written_bytes = Some(bytes);
        }
        Ok(())
    }
}
