//! Finds and reads the records of one run.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use dervanta_crypto::Hash;
use dervanta_devnet::files::check_version;
use dervanta_types::ChainId;
use serde::de::DeserializeOwned;
use serde_json::Value;
use walkdir::WalkDir;

use crate::timeline::Timeline;
use crate::{ChurnRecord, HostRecord, LoadRecord, NetworkRecord, Plan};

const MAX_DIRECTORY_DEPTH: usize = 16;
const MAX_FILE_BYTES: u64 = 1 << 30;

enum Record {
    Load(LoadRecord),
    Host(HostRecord),
    Churn(ChurnRecord),
    Network(NetworkRecord),
}

/// The newest record of each machine.
pub(super) struct Records {
    pub plan: Plan,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    pub loads: BTreeMap<u32, LoadRecord>,
    pub hosts: BTreeMap<usize, HostRecord>,
    pub churn: Option<ChurnRecord>,
    pub network: Option<NetworkRecord>,
    /// Why each unreadable file or directory was skipped.
    pub read_errors: Vec<String>,
}

impl Records {
    /// Reads the files in or below `paths`. Fails if a record is of another chain, plan or start
    /// time. Without a `plan`, that of the load records applies.
    pub fn read_paths(paths: &[PathBuf], chain_id: ChainId, plan: Option<Plan>) -> Result<Self> {
        let (files, read_errors) = read_files(paths)?;
        let Some((first_path, first_record)) = files.first() else {
            bail!("the inputs hold no readable load, host or churn record: {read_errors:?}");
        };
        let (first_path, start_time) = (first_path.clone(), first_record.get_run().start_time);
        ensure!(start_time <= u32::MAX.into(), "the start time {start_time} is out of range");
        let recorded_plan = files.iter().find_map(|(_, record)| match record {
            Record::Load(load) => Some(load.plan.clone()),
            Record::Host(_) | Record::Churn(_) | Record::Network(_) => None,
        });
        let plan = plan.or(recorded_plan).context("without a load record, --plan is required")?;
        let (loads, hosts) = Default::default();
        let mut records =
            Self { plan, start_time, loads, hosts, churn: None, network: None, read_errors };
        let expected = RunId { chain_id, plan_hash: records.plan.compute_hash(), start_time };
        for (path, record) in files {
            (record.get_run().check_equal(&expected).and_then(|()| records.add_record(record)))
                .with_context(|| {
                    format!(
                        "{} is of another run (first record: {})",
                        path.display(),
                        first_path.display()
                    )
                })?;
        }
        Ok(records)
    }

    /// Returns the Unix time of the start of the first phase.
    pub fn get_start_ms(&self) -> u64 {
        self.start_time * 1000
    }

    /// Returns the Unix times of each phase.
    pub fn list_periods_ms(&self) -> Vec<Range<u64>> {
        Timeline { start_time: self.start_time }.list_periods_ms(&self.plan)
    }

    /// Returns the Unix time of `offset_ms` in a host's or the churn record.
    pub fn convert_offset(&self, offset_ms: i64) -> u64 {
        self.get_start_ms().saturating_add_signed(offset_ms)
    }

    /// Keeps the newer of two copies of one machine's record.
    fn add_record(&mut self, record: Record) -> Result<()> {
        match record {
            Record::Load(load) => {
                let (index, count) = (load.shard.get_index(), load.shard.get_count());
                let expected =
                    self.loads.values().next().map_or(count, |other| other.shard.get_count());
                ensure!(count == expected, "its load count is {count}; expected {expected}");
                if self.loads.get(&index).is_none_or(|old| old.get_time_ms() < load.get_time_ms()) {
                    self.loads.insert(index, load);
                }
            }
            Record::Host(host) => {
                let get_progress =
                    |host: &HostRecord| (host.is_complete, host.samples.len(), host.phases.len());
                let old_progress = self.hosts.get(&host.host_index).map(get_progress);
                if old_progress < Some(get_progress(&host)) {
                    self.hosts.insert(host.host_index, host);
                }
            }
            Record::Churn(churn) => {
                let get_progress = |churn: &ChurnRecord| (churn.is_complete, churn.samples.len());
                if self.churn.as_ref().map(get_progress) < Some(get_progress(&churn)) {
                    self.churn = Some(churn);
                }
            }
            Record::Network(network) => self.network = Some(network),
        }
        Ok(())
    }
}

/// What all records of one run share.
struct RunId {
    chain_id: ChainId,
    plan_hash: Hash,
    start_time: u64,
}

impl RunId {
    fn check_equal(&self, expected: &Self) -> Result<()> {
        let Self { chain_id, plan_hash, start_time } = *self;
        ensure!(
            chain_id == expected.chain_id,
            "its chain is {chain_id}; --directory has {}",
            expected.chain_id
        );
        ensure!(
            plan_hash == expected.plan_hash,
            "its plan hash is {plan_hash}; expected {}",
            expected.plan_hash
        );
        ensure!(
            start_time == expected.start_time,
            "its start time is {start_time}; expected {}",
            expected.start_time
        );
        Ok(())
    }
}

impl Record {
    fn get_run(&self) -> RunId {
        let (chain_id, plan_hash, start_time) = match self {
            Self::Load(record) => (record.chain_id, record.plan.compute_hash(), record.start_time),
            Self::Host(record) => (record.chain_id, record.plan_hash, record.start_time),
            Self::Network(record) => (record.chain_id, record.plan_hash, record.start_time),
            Self::Churn(record) => (record.chain_id, record.plan_hash, record.start_time),
        };
        RunId { chain_id, plan_hash, start_time }
    }
}

type Files = Vec<(PathBuf, Record)>;

/// Returns the records, and the errors of the files that cannot be read. Within a directory, other
/// files such as logs are ignored.
fn read_files(paths: &[PathBuf]) -> Result<(Files, Vec<String>)> {
    let (mut files, mut errors) = (Vec::new(), Vec::new());
    for root in paths {
        root.metadata().with_context(|| format!("cannot read input {}", root.display()))?;
        for entry in WalkDir::new(root).max_depth(MAX_DIRECTORY_DEPTH).sort_by_file_name() {
            let path = match entry {
                Ok(entry) if entry.path().is_file() => entry.into_path(),
                Ok(_) => continue,
                Err(error) => {
                    errors.push(error.to_string());
                    continue;
                }
            };
            match read_record(&path) {
                Ok(Some(record)) => files.push((path, record)),
                Ok(None) => ensure!(path != *root, "input {} is not a record", path.display()),
                Err(error) => errors.push(format!("cannot read {}: {error:#}", path.display())),
            }
        }
    }
    Ok((files, errors))
}

/// Recognizes a record by its content, so its file may have any name.
fn read_record(path: &Path) -> Result<Option<Record>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?;
    if LoadRecord::has_magic(&bytes) {
        return Ok(Some(Record::Load(LoadRecord::decode_record(&bytes)?)));
    }
    let value: Value = match serde_json::from_slice(&bytes) {
        Ok(value) => value,
        Err(error) if path.extension().is_some_and(|text| text == "json") => bail!(error),
        Err(_) => return Ok(None),
    };
    Ok(if value.get("host_index").is_some() {
        Some(Record::Host(parse_json(path, value, HostRecord::VERSION)?))
    } else if value.get("requests").is_some() {
        Some(Record::Churn(parse_json(path, value, ChurnRecord::VERSION)?))
    } else if value.get("network_phases").is_some() {
        Some(Record::Network(parse_json(path, value, NetworkRecord::VERSION)?))
    } else {
        None
    })
}

fn parse_json<T: DeserializeOwned>(path: &Path, value: Value, expected_version: u32) -> Result<T> {
    check_version(path, serde_json::from_value(value["version"].clone())?, expected_version)?;
    Ok(serde_json::from_value(value)?)
}
