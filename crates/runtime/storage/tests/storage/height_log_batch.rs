//! Batches of records that fill a gap while the log grows.

use dervanta_storage::{HeightLog, HeightSet};

#[test]
fn descending_batches_fill_a_gap_beside_concurrent_appends() {
    let directory = tempfile::tempdir().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    let payloads = Vec::from_iter((0..=300).map(u64::to_le_bytes));
    let records = Vec::from_iter((0..).zip(payloads.iter().map(|payload| &payload[..])));
    for &(height, record) in records[20..=45].iter().chain([&records[200]]) {
        log.write(height, record).unwrap();
    }
    std::thread::scope(|scope| {
        scope.spawn(|| {
            records[201..].iter().for_each(|&(height, record)| log.write(height, record).unwrap())
        });
        for batch in records[46..200].rchunks(15).chain([&records[1..20]]) {
            log.write_batch(batch).unwrap();
        }
    });
    assert_eq!(log.get_damaged_heights(), HeightSet::new());
    log.sync().unwrap();
    let log = HeightLog::open(directory.path()).unwrap();
    for &(height, record) in &records[1..] {
        assert_eq!(log.read(height).unwrap().as_deref(), Some(record), "height {height}");
    }
}
