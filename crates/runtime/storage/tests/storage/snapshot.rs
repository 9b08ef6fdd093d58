use std::io::{Read, Write};
use std::{fs, mem, thread};

use dervanta_storage::{
    MAX_SNAPSHOT_BYTES, Result, SNAPSHOT_CHUNK_BYTES, SnapshotManifest, SnapshotReader,
    SnapshotStore, StorageError,
};
use sha2::{Digest, Sha256};
use tempfile::{TempDir, tempdir};

use crate::support::*;

fn create_store() -> (TempDir, SnapshotStore) {
    let directory = tempdir().unwrap();
    let store = SnapshotStore::open(directory.path()).unwrap();
    (directory, store)
}

fn write_snapshot(store: &SnapshotStore, height: u64, payload: &[u8]) {
    let mut writer = store.begin_snapshot(height).unwrap();
    payload.chunks(100_000).for_each(|bytes| writer.write_all(bytes).unwrap());
    thread::spawn(|| writer.finish()).join().unwrap().unwrap();
}

fn read_payload(mut reader: SnapshotReader) -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    reader.read_to_end(&mut payload).map_err(|error| error.downcast::<StorageError>().unwrap())?;
    Ok(payload)
}

fn compute_manifest(payload: &[u8]) -> SnapshotManifest {
    let chunks = payload.chunks(SNAPSHOT_CHUNK_BYTES);
    let chunk_hashes = chunks.map(|chunk| Sha256::digest(chunk).into()).collect();
    SnapshotManifest { size_bytes: payload.len() as u64, chunk_hashes }
}

#[test]
fn preserves_payloads_around_chunk_boundaries() {
    const CHUNK: usize = SNAPSHOT_CHUNK_BYTES;
    let (_directory, store) = create_store();
    for size_bytes in [0, 1, CHUNK - 1, CHUNK, CHUNK + 1, 2 * CHUNK] {
        let payload = generate_bytes(1, size_bytes);
        write_snapshot(&store, 7, &payload);
        assert!(store.open_snapshot(7).and_then(read_payload).unwrap() == payload);
        assert_eq!(store.read_manifest(7).unwrap(), compute_manifest(&payload));
        for (index, chunk) in payload.chunks(CHUNK).enumerate() {
            assert!(store.read_chunk(7, index).unwrap() == chunk);
        }
        for index in [size_bytes.div_ceil(CHUNK), usize::MAX] {
            assert!(matches!(store.read_chunk(7, index), Err(StorageError::InvalidInput { .. })));
        }
    }
}

#[test]
fn retains_the_newest_snapshots_without_affecting_open_readers() {
    let (directory, store) = create_store();
    [100, 9, 1000, 20].into_iter().for_each(|height| write_snapshot(&store, height, b"state"));
    let reader = store.open_snapshot(9).unwrap();
    store.retain_newest(5).unwrap();
    assert_eq!(store.list_heights(), [9, 20, 100, 1000]);

    store.retain_newest(2).unwrap();
    assert_eq!(store.list_heights(), [100, 1000]);
    store.remove_snapshot(1000).unwrap();
    assert_eq!(SnapshotStore::open(directory.path()).unwrap().list_heights(), [100]);
    assert!(matches!(store.read_manifest(9), Err(StorageError::SnapshotMissing { height: 9, .. })));
    assert_eq!(read_payload(reader).unwrap(), b"state");
}

#[test]
fn discards_unfinished_snapshots_on_drop_and_after_a_crash() {
    let (directory, store) = create_store();
    write_snapshot(&store, 1, b"finished");
    let dropped_writer = store.begin_snapshot(1).unwrap();
    mem::forget(store.begin_snapshot(1).unwrap());
    drop(dropped_writer);
    assert_eq!(list_files(directory.path()).len(), 2);

    let store = SnapshotStore::open(directory.path()).unwrap();
    assert_eq!(list_files(directory.path()).len(), 1);
    assert_eq!(store.open_snapshot(1).and_then(read_payload).unwrap(), b"finished");
}

#[test]
fn detects_every_truncation_and_bit_flip() {
    const HEADER_BYTES: usize = 44;
    let (directory, store) = create_store();
    write_snapshot(&store, 1, &generate_bytes(1, 100));
    let path = &list_files(directory.path())[0];
    let bytes = fs::read(path).unwrap();
    let truncated_images = (0..bytes.len()).map(|size_bytes| bytes[..size_bytes].to_vec());
    let flipped_images =
        (0..HEADER_BYTES).chain(BLOCK_BYTES..bytes.len()).map(|offset| flip_bit(&bytes, offset));
    for image in truncated_images.chain(flipped_images) {
        fs::write(path, image).unwrap();
        assert!(store.open_snapshot(1).and_then(read_payload).unwrap_err().is_corruption());
        assert!(store.read_chunk(1, 0).unwrap_err().is_corruption());
    }
}

#[test]
fn reader_returns_no_byte_of_a_damaged_chunk() {
    let (directory, store) = create_store();
    let payload = generate_bytes(1, 3 * SNAPSHOT_CHUNK_BYTES);
    write_snapshot(&store, 1, &payload);
    modify_file(&list_files(directory.path())[0], |bytes| {
        bytes[2 * SNAPSHOT_CHUNK_BYTES..][..BLOCK_BYTES].fill(0);
    });

    let mut reader = store.open_snapshot(1).unwrap();
    let mut returned_bytes = Vec::new();
    reader.read_to_end(&mut returned_bytes).unwrap_err();
    assert!(returned_bytes == payload[..SNAPSHOT_CHUNK_BYTES]);
    assert!(read_payload(reader).unwrap_err().is_corruption());
    assert!(store.read_chunk(1, 2).unwrap() == payload[2 * SNAPSHOT_CHUNK_BYTES..]);
}

#[test]
fn rejects_a_snapshot_of_another_height_or_version() {
    let (directory, store) = create_store();
    write_snapshot(&store, 1, b"first");
    write_snapshot(&store, 2, b"second");
    let paths = list_files(directory.path());
    fs::copy(&paths[0], &paths[1]).unwrap();
    assert!(store.read_manifest(2).unwrap_err().is_corruption());

    set_format_version(&paths[0], 2);
    let result = store.read_manifest(1);
    assert!(matches!(result, Err(StorageError::UnsupportedVersion { version: 2, .. })));
}

#[test]
fn download_accepts_only_matching_chunks_in_any_order() {
    let (_directory, store) = create_store();
    let payload = generate_bytes(1, 2 * SNAPSHOT_CHUNK_BYTES + 5);
    let chunks: Vec<_> = payload.chunks(SNAPSHOT_CHUNK_BYTES).collect();
    let mut download = store.begin_download(4, compute_manifest(&payload)).unwrap();
    for index in [2, 0, 2] {
        assert!(download.write_chunk(index, chunks[index]).unwrap());
    }
    for (index, chunk) in [(0, chunks[1]), (1, chunks[2]), (3, &[]), (usize::MAX, chunks[0])] {
        assert!(!download.write_chunk(index, chunk).unwrap());
    }
    assert_eq!(download.list_missing_chunks(), [1]);
    assert!(matches!(download.open_reader(), Err(StorageError::InvalidInput { .. })));

    assert!(download.write_chunk(1, chunks[1]).unwrap());
    assert!(download.open_reader().and_then(read_payload).unwrap() == payload);
    assert!(store.list_heights().is_empty());
    download.finish().unwrap();
    assert_eq!(store.list_heights(), [4]);
    assert!(store.open_snapshot(4).and_then(read_payload).unwrap() == payload);
}

#[test]
fn download_rejects_inconsistent_manifests() {
    let (directory, store) = create_store();
    let excessive_chunk_count = MAX_SNAPSHOT_BYTES as usize / SNAPSHOT_CHUNK_BYTES + 1;
    for (size_bytes, chunk_count) in
        [(0, 1), (1, 0), (u64::MAX, 1), (MAX_SNAPSHOT_BYTES + 1, excessive_chunk_count)]
    {
        let manifest = SnapshotManifest { size_bytes, chunk_hashes: vec![[0; 32]; chunk_count] };
        let result = store.begin_download(1, manifest);
        assert!(matches!(result, Err(StorageError::InvalidInput { .. })));
    }

    let manifest = SnapshotManifest { size_bytes: 2, ..compute_manifest(b"three") };
    let mut download = store.begin_download(1, manifest).unwrap();
    assert!(!download.write_chunk(0, b"three").unwrap());
    assert!(matches!(download.finish(), Err(StorageError::InvalidInput { .. })));
    assert!(list_files(directory.path()).is_empty());
}
