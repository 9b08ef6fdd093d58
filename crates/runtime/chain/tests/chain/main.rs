//! Tests of the chain and its HTTP API on loopback, with hand-built blocks.

mod admission;
mod archive_verification;
mod backfill;
mod certificates;
#[cfg(target_os = "linux")]
mod clock;
mod documented_errors;
mod effects;
mod events;
mod fee_recipients;
mod former_records;
mod gaps;
mod history;
mod history_leaves;
mod key_paths;
mod lag;
mod large_records;
mod late_upgrade;
mod leases;
mod limits;
mod marketplace;
mod plays;
mod published;
mod reads;
mod receipts;
mod recovery;
mod shards;
mod sharing;
mod signers;
mod slices;
mod slow_disk;
mod stored_chains;
mod support;
mod transfer;
