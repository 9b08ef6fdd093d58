//! What `testnet load` records on one machine, and its file format.
//!
//! A file is [`MAGIC`], a version byte, and a gzip stream of the record's binary encoding. Times are
//! in milliseconds since the Unix epoch.

use std::collections::BTreeMap;
use std::io::{Read, Write};

use anyhow::{Context, Result, bail, ensure};
use dervanta_history::{
    BlockStatistics, OutcomeKind, ReceiptTiming, Rejections, TransactionSummary, TransactionTags,
    Violation,
};
use dervanta_load::{BlockUsage, Shard};
use dervanta_types::{ChainId, Failure, Height, encoding};
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Plan;

const MAGIC: &[u8] = b"dervanta-load";
const VERSION: u8 = 2;
/// Maximum size after decompression, which is enough for 100 million transactions.
const MAX_RECORD_BYTES: u64 = 1 << 31;

/// How far a load has progressed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LoadStep {
    /// It waits for the network, or for the start time.
    #[default]
    Waiting,
    /// It sends transactions.
    Sending,
    /// It waits for the last outcomes.
    Draining,
    /// The latencies are final, and the final check is not complete.
    Checking,
    /// The final check is complete.
    Complete,
}

/// The resource use of the load generator's process up to one time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct GeneratorSample {
    /// Time of the sample.
    pub time_ms: u64,
    /// CPU time since the start of the process.
    pub cpu_ms: u64,
    /// Highest resident memory since the start of the process.
    pub peak_resident_mib: u64,
    /// Number of open file descriptors.
    pub descriptor_count: usize,
}

/// The transactions of a flood.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloodCounts {
    /// Those whose request has ended.
    pub submitted: u64,
    /// Those that a node claimed to accept.
    pub accepted: u64,
}

impl FloodCounts {
    /// Returns the sum with `other`.
    #[must_use]
    pub fn add_counts(self, other: Self) -> Self {
        Self {
            submitted: self.submitted.saturating_add(other.submitted),
            accepted: self.accepted.saturating_add(other.accepted),
        }
    }
}

/// The content of the output file of `testnet load`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LoadRecord {
    /// The chain.
    pub chain_id: ChainId,
    /// The plan.
    #[serde(serialize_with = "serialize_plan", deserialize_with = "deserialize_plan")]
    pub plan: Plan,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    /// The part of the load.
    pub shard: Shard,
    /// Number of the machine's cores.
    pub core_count: usize,
    /// The step in progress, or the one in which the command ended.
    pub step: LoadStep,
    /// Why the command ended before [`LoadStep::Complete`].
    pub error: Option<String>,
    /// One sample for each write of the file, so the last has the time of this record.
    pub samples: Vec<GeneratorSample>,
    /// Number of raw and verified answers that were checked.
    pub checked_answer_count: u64,
    /// Number of violations.
    pub violation_count: u64,
    /// The first violations.
    pub violations: Vec<Violation>,
    /// The floods, by phase index.
    pub floods: BTreeMap<usize, FloodCounts>,
    /// The replayed blocks, from height 1.
    pub blocks: Vec<BlockStatistics>,
    /// Their receipts and prices, from height 1.
    pub block_usages: Vec<BlockUsage>,
    /// The offered transactions, in order of scheduled send time. A pending one is `Unknown`.
    #[serde(serialize_with = "serialize_rows", deserialize_with = "deserialize_rows")]
    pub transactions: Vec<TransactionSummary>,
}

impl LoadRecord {
    /// Returns whether `bytes` start like a load record of any version.
    pub fn has_magic(bytes: &[u8]) -> bool {
        bytes.starts_with(MAGIC)
    }

    /// Returns the content of the file.
    pub fn encode_record(&self) -> Vec<u8> {
        let mut encoder = GzEncoder::new([MAGIC, &[VERSION]].concat(), Compression::new(3));
        (encoder.write_all(&encoding::encode(self)).and_then(|()| encoder.finish()))
            .expect("a write to a vector cannot fail")
    }

    /// Parses the content of a file.
    pub fn decode_record(bytes: &[u8]) -> Result<Self> {
        let Some([version, stream @ ..]) = bytes.strip_prefix(MAGIC) else {
            bail!("the file is not a load record");
        };
        ensure!(*version == VERSION, "the load record has version {version}; expected {VERSION}");
        let mut encoded = Vec::new();
        (GzDecoder::new(stream).take(MAX_RECORD_BYTES + 1).read_to_end(&mut encoded))
            .context("the load record is truncated or damaged")?;
        ensure!(
            encoded.len() as u64 <= MAX_RECORD_BYTES,
            "the load record exceeds {MAX_RECORD_BYTES} bytes"
        );
        let record: Self = encoding::decode(&encoded)?;
        Shard::new(record.shard.get_index(), record.shard.get_count())?;
        Ok(record)
    }

    /// Returns the time at which the record was written.
    pub fn get_time_ms(&self) -> u64 {
        self.samples.last().map_or(0, |sample| sample.time_ms)
    }
}

/// The plan is stored as its text, so that a reader checks it like any other plan.
fn serialize_plan<S: Serializer>(plan: &Plan, serializer: S) -> Result<S::Ok, S::Error> {
    toml::to_string(plan).map_err(serde::ser::Error::custom)?.serialize(serializer)
}

fn deserialize_plan<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Plan, D::Error> {
    Plan::parse_text(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
}

/// One transaction, as differences from the previous one. The transactions of a batch have nearly
/// the same times, so most differences are 0 or 1.
#[derive(Serialize, Deserialize)]
struct Row {
    scheduled_ms: i64,
    sent_ms: i64,
    outcome: OutcomeKind,
    /// The time of the receipt and its height.
    receipt: Option<(i64, i64)>,
    tags: TransactionTags,
    failure: Option<Failure>,
    rejections: Rejections,
}

/// The latest value of one column.
#[derive(Default)]
struct DeltaCoder(u64);

impl DeltaCoder {
    fn encode_value(&mut self, value: u64) -> i64 {
        value.wrapping_sub(std::mem::replace(&mut self.0, value)).cast_signed()
    }

    fn decode_value(&mut self, difference: i64) -> u64 {
        self.0 = self.0.wrapping_add_signed(difference);
        self.0
    }
}

fn serialize_rows<S: Serializer>(
    transactions: &[TransactionSummary],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let [mut scheduled, mut sent, mut received, mut heights] = <[DeltaCoder; 4]>::default();
    serializer.collect_seq(transactions.iter().map(|transaction| {
        let add_time = |delay_ms: u32| transaction.scheduled_ms.wrapping_add(delay_ms.into());
        Row {
            scheduled_ms: scheduled.encode_value(transaction.scheduled_ms),
            sent_ms: sent.encode_value(add_time(transaction.send_lag_ms)),
            outcome: transaction.outcome,
            tags: transaction.tags,
            failure: transaction.failure,
            rejections: transaction.rejections,
            receipt: transaction.receipt.map(|ReceiptTiming { height, latency_ms }| {
                (received.encode_value(add_time(latency_ms)), heights.encode_value(height.0))
            }),
        }
    }))
}

fn deserialize_rows<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<TransactionSummary>, D::Error> {
    let [mut scheduled, mut sent, mut received, mut heights] = <[DeltaCoder; 4]>::default();
    let decode_row = |row: Row| {
        let scheduled_ms = scheduled.decode_value(row.scheduled_ms);
        let get_delay = |time_ms: u64| time_ms.wrapping_sub(scheduled_ms) as u32;
        TransactionSummary {
            scheduled_ms,
            send_lag_ms: get_delay(sent.decode_value(row.sent_ms)),
            outcome: row.outcome,
            tags: row.tags,
            failure: row.failure,
            rejections: row.rejections,
            receipt: row.receipt.map(|(time_ms, height)| ReceiptTiming {
                height: Height(heights.decode_value(height)),
                latency_ms: get_delay(received.decode_value(time_ms)),
            }),
        }
    };
    Ok(Vec::<Row>::deserialize(deserializer)?.into_iter().map(decode_row).collect())
}
