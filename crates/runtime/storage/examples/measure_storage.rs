//! Measures the stores, and a plain append with fdatasync, in the temporary directory.

use std::error::Error;
use std::fs::File;
use std::io::{self, Write};
use std::time::Instant;

use dervanta_storage::{HeightLog, SafetyLog, SnapshotStore};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

fn measure_operation(name: &str, count: u64, mut operation: impl FnMut(u64) -> Result) -> Result {
    let start_time = Instant::now();
    (0..count).try_for_each(&mut operation)?;
    let mean_ms = start_time.elapsed().as_secs_f64() * 1000.0 / count as f64;
    println!("{name:<48}{mean_ms:>10.3} ms (mean of {count})");
    Ok(())
}

fn main() -> Result {
    let temporary_directory = tempfile::tempdir()?;
    let directory = temporary_directory.path();
    let (vote, block) = (vec![1; 200], vec![2; 1 << 20]);

    for (payload, count) in [(&vote, 2000), (&block, 320)] {
        let mut file = File::create_new(directory.join(format!("plain-{count}")))?;
        let name = format!("plain file: append {} bytes, fdatasync", payload.len());
        measure_operation(&name, count, |_| {
            file.write_all(payload)?;
            Ok(file.sync_data()?)
        })?;
    }

    let mut safety_log = SafetyLog::create(directory.join("safety.log"), &[])?;
    measure_operation("safety log: append 200 bytes, sync", 2000, |_| {
        safety_log.append(&vote)?;
        Ok(safety_log.sync()?)
    })?;

    let height_log = HeightLog::open(directory.join("blocks"))?;
    measure_operation("height log: append 1 MiB, sync", 320, |height| {
        height_log.append(height, &block)?;
        Ok(height_log.sync()?)
    })?;
    measure_operation("height log: read 1 MiB", 320, |height| {
        Ok(height_log.read(height).map(drop)?)
    })?;

    let store = SnapshotStore::open(directory.join("snapshots"))?;
    measure_operation("snapshot: write 250 MiB, finish", 3, |height| {
        let mut writer = store.begin_snapshot(height)?;
        (0..250).try_for_each(|_| writer.write_all(&block))?;
        Ok(writer.finish()?)
    })?;
    measure_operation("snapshot: read 250 MiB", 3, |height| {
        Ok(io::copy(&mut store.open_snapshot(height)?, &mut io::sink()).map(drop)?)
    })
}
