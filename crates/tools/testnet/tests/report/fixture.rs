//! The records of a run of 60 s, whose chain pauses during the second of three phases.

use std::fs;
use std::path::PathBuf;

use clap::Parser;
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_history::{BlockStatistics, OutcomeKind, ReceiptTiming, TransactionSummary};
use dervanta_load::{BlockUsage, Shard};
use dervanta_testnet::*;
use dervanta_types::{Amount, BlockId, ChainId, GroupId, Height, Prices, View};
use serde_json::Value;
use tempfile::TempDir;

pub const START_TIME: u64 = 1_800_000_000;
pub const START_MS: u64 = START_TIME * 1000;
pub const PLAN: &str = r#"
version = 1
rate = 10
phases = [
    { name = "healthy", duration = "20s", churn_per_hour = 180 },
    { name = "partition", duration = "20s", action = { partition = { fraction = 0.5 } } },
    { name = "heal", duration = "20s", action = "heal" },
]
"#;
/// The time at which each block from height 1 is final. Its timestamp is 1 s earlier.
const FINAL_OFFSETS_MS: [u64; 9] =
    [4000, 9000, 14_000, 19_000, 43_000, 48_000, 53_000, 58_000, 63_000];

#[derive(Parser)]
struct PrepareArguments {
    #[command(flatten)]
    options: PrepareOptions,
}

pub struct TestRun {
    directory: TempDir,
    pub loads: Vec<LoadRecord>,
    pub hosts: Vec<HostRecord>,
    pub churn: Option<ChurnRecord>,
    pub options: ReportOptions,
}

impl TestRun {
    /// Returns the complete and consistent records of two load machines and four hosts.
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let get_path = |name| directory.path().join(name);
        let flags = "prepare --hosts a,b,c,d --nodes-per-host 1 --accounts 4 --items 0 --group-count 1 --seed s --directory";
        let arguments = flags.split(' ').map(PathBuf::from).chain([get_path("net")]);
        let chain_id =
            prepare_testnet(&PrepareArguments::parse_from(arguments).options).unwrap().chain_id;
        let plan = Plan::parse_text(PLAN).unwrap();
        Self {
            loads: (0..2).map(|index| create_load(chain_id, &plan, index)).collect(),
            hosts: (0..4).map(|index| create_host(chain_id, &plan, index)).collect(),
            churn: Some(ChurnRecord {
                version: ChurnRecord::VERSION,
                chain_id,
                plan_hash: plan.compute_hash(),
                start_time: START_TIME,
                is_complete: true,
                requests: Vec::new(),
                samples: Vec::new(),
            }),
            options: ReportOptions {
                directory: get_path("net"),
                output_directory: get_path("report"),
                plan: None,
                inputs: vec![get_path("inputs")],
            },
            directory,
        }
    }

    /// Writes a file below the input directory, and returns its path.
    pub fn write_input(&self, relative_path: &str, content: impl AsRef<[u8]>) -> PathBuf {
        let path = self.directory.path().join("inputs").join(relative_path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, content).unwrap();
        path
    }

    pub fn read_output(&self, file_name: &str) -> String {
        fs::read_to_string(self.options.output_directory.join(file_name)).unwrap()
    }

    /// Writes each record to its own directory, and returns the content of `report.json`.
    pub fn merge_records(&self) -> anyhow::Result<Value> {
        for (index, load) in self.loads.iter().enumerate() {
            self.write_input(&format!("load{index}/out/load.bin"), load.encode_record());
        }
        for (index, host) in self.hosts.iter().enumerate() {
            self.write_input(&format!("host{index}/host.json"), serde_json::to_vec(host)?);
        }
        if let Some(churn) = &self.churn {
            self.write_input("churn.json", serde_json::to_vec(churn)?);
        }
        write_report(&self.options)?;
        Ok(serde_json::from_str(&self.read_output("report.json"))?)
    }
}

fn create_block(height: u8) -> BlockStatistics {
    let first_seen_ms = START_MS + FINAL_OFFSETS_MS[usize::from(height) - 1];
    BlockStatistics {
        height: Height(height.into()),
        block_id: BlockId([height; 32]),
        beacon: BlsSignature([height; _]),
        state_root: Some(Hash([height; 32])),
        timestamp_ms: first_seen_ms - 1000,
        first_seen_ms,
        size_bytes: 1000,
        view: View(if height == 5 { 3 } else { 0 }),
        key_setup_bytes: 0,
        signer: Some(GroupId((height / 7).into())),
        is_signer_on_chain: height >= 7,
        validator_count: 4 + u32::from(height >= 3),
        added_validator_count: (height == 3).into(),
        removed_validator_count: 0,
        active_group_count: 1 + u32::from(height >= 6),
        activated_group_count: (height == 6).into(),
    }
}

fn create_usage(height: u64) -> BlockUsage {
    BlockUsage {
        prices: Prices { space_unit: Amount(10 * height), state_byte: Amount(1) },
        applied_count: 390,
        player_fees: 100 * height,
        flood_count: (height == 6).into(),
        flood_fees: if height == 6 { 7000 } else { 0 },
    }
}

/// The two machines alternate every 100 ms. A transaction is in the next block that is sealed.
fn create_load(chain_id: ChainId, plan: &Plan, index: u32) -> LoadRecord {
    let blocks: Vec<_> = (1..=9).map(create_block).collect();
    let create_transaction = |scheduled_ms: u64| {
        let block = blocks.iter().find(|block| block.timestamp_ms > scheduled_ms).unwrap();
        let latency_ms = (block.first_seen_ms - scheduled_ms) as u32;
        let receipt = Some(ReceiptTiming { height: block.height, latency_ms });
        TransactionSummary {
            failure: None,
            rejections: Default::default(),
            tags: Default::default(),
            scheduled_ms,
            send_lag_ms: 5,
            outcome: OutcomeKind::Applied,
            receipt,
        }
    };
    let times_ms = (START_MS + 100 * u64::from(index)..START_MS + 60_000).step_by(200);
    let create_sample = |seconds: u64| GeneratorSample {
        time_ms: START_MS + 1000 * seconds,
        cpu_ms: 250 * seconds,
        peak_resident_mib: 100,
        descriptor_count: 10 * seconds as usize,
    };
    LoadRecord {
        chain_id,
        plan: plan.clone(),
        start_time: START_TIME,
        shard: Shard::new(index, 2).unwrap(),
        core_count: 4,
        step: LoadStep::Complete,
        error: None,
        samples: [0, 30, 70].map(create_sample).into(),
        floods: Default::default(),
        checked_answer_count: 1000,
        violation_count: 0,
        violations: Vec::new(),
        transactions: times_ms.map(create_transaction).collect(),
        blocks,
        block_usages: (1..=9).map(create_usage).collect(),
    }
}

/// The figures of node `index` are proportional to `index + 1`.
fn create_host(chain_id: ChainId, plan: &Plan, index: usize) -> HostRecord {
    let scale = index as u64 + 1;
    let create_phase = |phase: &Phase| {
        let node = NodePhase {
            node: index,
            elapsed_ms: 20_000,
            block_count: if phase.name == "partition" { 0 } else { 4 },
            cpu_ms: 5000 * scale,
            snapshot_count: scale,
            resident_mib: 100 * scale,
            sent_bytes: 4000 * scale,
            peak_upload_kbit_per_second: 10_000 * scale,
            ..NodePhase::default()
        };
        HostPhase { name: phase.name.clone(), nodes: vec![node], ..HostPhase::default() }
    };
    let create_sample = |sample_index: i64| HostSample {
        offset_ms: 10_000 * sample_index + 2000 * index as i64,
        running_count: 1,
        voting_count: 1,
        ..HostSample::default()
    };
    let create_observation = |block: BlockStatistics| Observation {
        height: block.height,
        block_id: block.block_id,
        state_root: block.state_root.unwrap(),
        node_count: 1,
    };
    HostRecord {
        version: HostRecord::VERSION,
        chain_id,
        plan_hash: plan.compute_hash(),
        host_index: index,
        start_time: START_TIME,
        core_count: 4,
        memory_mib: 16_000,
        is_complete: true,
        phases: plan.phases.iter().map(create_phase).collect(),
        samples: (0..8).map(create_sample).collect(),
        starts: Vec::new(),
        unexpected_exit_count: 0,
        unexpected_exits: Vec::new(),
        log_messages: Vec::new(),
        errors: Vec::new(),
        observations: (1..=9).map(create_block).map(create_observation).collect(),
        time: TimeRecord::default(),
    }
}
