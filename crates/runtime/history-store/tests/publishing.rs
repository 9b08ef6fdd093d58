//! Publishes a chain of synthetic records, and reads it back under faults.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use axum::serve::ListenerExt;
use dervanta_history_store::*;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{DataFile, HeightSet, StoragePath};
use dervanta_types::{ChainId, DrawId, Height, ValidatorId};
use tower_http::services::ServeDir;

const CHAIN_ID: ChainId = ChainId([9; 32]);
const KINDS: [RecordKind; 3] = [RecordKind::Block, RecordKind::Results, RecordKind::HistoryRecord];
const MAX_BYTES: usize = 1000;

const DRAW_IDS: [DrawId; 3] = [DrawId(998), DrawId(999), DrawId(1000)];
const DRAW_HEIGHT: Height = Height(70);

#[derive(Clone)]
struct TestChain {
    heights: RangeInclusive<u64>,
    lost_height: Option<u64>,
    is_paused: bool,
    snapshot_height: Option<u64>,
    /// Ends each record. Like a commit certificate, it can differ between nodes.
    certificate: u8,
    content: &'static str,
    genesis: &'static [u8],
    has_readable_draws: bool,
}

const CHAIN: TestChain = TestChain {
    heights: 1..=150,
    lost_height: None,
    is_paused: false,
    snapshot_height: Some(100),
    certificate: 0,
    content: "true",
    genesis: b"header",
    has_readable_draws: true,
};

impl PublishedChain for TestChain {
    fn get_heights(&self) -> RangeInclusive<Height> {
        Height(*self.heights.start())..=Height(*self.heights.end())
    }

    fn list_stored_heights(&self, _: RecordKind) -> HeightSet {
        let mut heights = HeightSet::from([self.heights.clone()]);
        self.lost_height.inspect(|&height| heights.remove(height..=height));
        heights
    }

    fn list_awaited_heights(&self) -> HeightSet {
        HeightSet::new()
    }

    fn is_paused(&self) -> bool {
        self.is_paused
    }

    fn list_genesis_files(&self) -> Vec<StoragePath> {
        let path = MemoryFileSystem::new(0).get_path("/genesis.json");
        dervanta_storage::write_file_atomically(&path, self.genesis, 0o644).unwrap();
        vec![path]
    }

    fn find_genesis_fault(&self, directory: &StoragePath) -> Option<String> {
        let bytes = directory.join("genesis.json").read_file().unwrap();
        (bytes.as_deref() != Some(CHAIN.genesis)).then(|| "false header".into())
    }

    fn read_record(&self, height: Height, kind: RecordKind) -> Option<Vec<u8>> {
        (self.heights.contains(&height.0) && self.lost_height != Some(height.0))
            .then(|| format!("{} {kind:?} {height} {}", self.content, self.certificate).into())
    }

    fn list_indexed_ids(&self, height: Height) -> Option<(Vec<DrawId>, Vec<ValidatorId>)> {
        if height != DRAW_HEIGHT {
            return Some(Default::default());
        }
        self.has_readable_draws.then(|| (DRAW_IDS.into(), vec![ValidatorId(4)]))
    }

    fn are_records_equivalent(&self, _: RecordKind, local: &[u8], published: &[u8]) -> bool {
        local[..local.len() - 1] == published[..published.len() - 1]
    }

    fn get_snapshot_height(&self) -> Option<Height> {
        self.snapshot_height.map(Height)
    }

    fn describe_snapshot(&self, _: Height) -> Option<(Vec<u8>, usize)> {
        Some((b"descriptor".into(), 100))
    }

    fn read_snapshot_chunk(&self, _: Height, index: usize) -> Option<Vec<u8>> {
        Some(vec![index as u8; 500])
    }
}

fn publish_chain(
    directory: &StoragePath,
    name: &str,
    chain: &TestChain,
) -> Result<Vec<Publication>, HistoryStoreError> {
    let mut publisher = Publisher::new(directory.clone(), CHAIN_ID, name);
    std::iter::from_fn(|| publisher.run_step(chain).transpose()).collect()
}

fn check_records(store: &HistoryStore, last_height: u64) {
    for id in DRAW_IDS.into_iter().filter(|_| DRAW_HEIGHT.0 <= last_height) {
        assert_eq!(store.read_draw_height(id).unwrap(), Some(DRAW_HEIGHT));
        assert_eq!(store.read_bond_height(ValidatorId(4)).unwrap(), Some(DRAW_HEIGHT));
    }
    for (height, kind) in
        (1..=last_height).flat_map(|height| KINDS.map(|kind| (Height(height), kind)))
    {
        assert_eq!(
            store.read_record(height, kind, MAX_BYTES).unwrap(),
            CHAIN.read_record(height, kind)
        );
    }
}

fn check_store(store: &HistoryStore) {
    check_records(store, 128);
    assert_eq!(store.read_genesis_part("genesis.json", 0).unwrap().unwrap(), b"header");
    assert_eq!(store.read_genesis_part("genesis.json", 6).unwrap().unwrap(), b"");
    assert_eq!(store.read_record(Height(129), RecordKind::Block, MAX_BYTES).unwrap(), None);
    let expected =
        StoreManifest { last_height: Height(128), snapshot_heights: [Height(100)].into() };
    assert_eq!(store.read_manifest().unwrap(), expected);
    assert_eq!(store.read_snapshot_descriptor(Height(100)).unwrap().unwrap(), b"descriptor");
    assert_eq!(store.read_snapshot_chunk(Height(100), 99).unwrap().unwrap(), [99; 500]);
}

fn create_directory() -> StoragePath {
    MemoryFileSystem::new(0).get_path("/history")
}

fn get_first_segment(directory: &StoragePath) -> StoragePath {
    directory.join(format!("{CHAIN_ID}/segments/000000/000000000001-000000000064.segment"))
}

#[test]
fn keeps_what_counts_as_published_and_resumes_after_a_power_loss_at_each_write() {
    for write_count in 1.. {
        let disk = MemoryFileSystem::new(write_count);
        let directory = disk.get_path("/history");
        let store = HistoryStore::new(directory.clone(), CHAIN_ID);
        disk.stop_at_write(write_count);
        let mut publisher = Publisher::new(directory.clone(), CHAIN_ID, "a");
        while let Ok(Some(_)) = publisher.run_step(&CHAIN) {}
        if !disk.has_write_failed() {
            return assert!(write_count > 30, "write_count {write_count}");
        }
        disk.lose_power();
        disk.clear_write_fault();
        check_records(&store, publisher.get_unpublished_height().0 - 1);
        check_records(&store, store.read_manifest().unwrap().last_height.0);
        publish_chain(&directory, "a", &CHAIN).unwrap();
        check_store(&store);
    }
}

#[test]
fn second_publisher_accepts_equivalent_records_and_overwrites_nothing() {
    let directory = create_directory();
    publish_chain(&directory, "a", &CHAIN).unwrap();
    let publications =
        publish_chain(&directory, "b", &TestChain { certificate: 1, ..CHAIN }).unwrap();
    assert_eq!(
        publications,
        [Height(1)..=Height(64), Height(65)..=Height(128)].map(Publication::Segment)
    );
    check_store(&HistoryStore::new(directory, CHAIN_ID));
}

#[test]
fn false_segment_is_reported_until_it_is_removed() {
    let directory = create_directory();
    publish_chain(&directory, "a", &TestChain { heights: 1..=64, content: "false", ..CHAIN })
        .unwrap();
    let mut publisher = Publisher::new(directory.clone(), CHAIN_ID, "b");
    let error = publisher.run_step(&CHAIN).unwrap_err().to_string();
    assert!(error.ends_with("the Block of height 1 is not that of the chain"), "{error}");
    assert_eq!(publisher.get_unpublished_height(), Height(1));
    let expected = Publication::Segment(Height(65)..=Height(128));
    assert_eq!(publisher.run_step(&CHAIN).unwrap(), Some(expected));
    assert_eq!(publisher.run_step(&CHAIN).unwrap_err().to_string(), error);
    get_first_segment(&directory).remove_file().unwrap();
    publish_chain(&directory, "b", &CHAIN).unwrap();
    check_store(&HistoryStore::new(directory, CHAIN_ID));
}

#[test]
fn lost_height_costs_only_its_own_records_until_it_is_repaired() {
    let directory = create_directory();
    let store = HistoryStore::new(directory.clone(), CHAIN_ID);
    let publications =
        publish_chain(&directory, "a", &TestChain { lost_height: Some(7), ..CHAIN }).unwrap();
    assert_eq!(publications[0], Publication::Gap(Height(1)..=Height(64)));
    let has_block =
        |height| store.read_record(Height(height), RecordKind::Block, MAX_BYTES).unwrap().is_some();
    assert_eq!([0, 6, 7, 8].map(has_block), [false, true, false, true]);
    publish_chain(&directory, "a", &CHAIN).unwrap();
    check_store(&store);
}

#[test]
fn publishers_that_lack_different_heights_publish_every_record_together() {
    let directory = create_directory();
    let store = HistoryStore::new(directory.clone(), CHAIN_ID);
    for (name, lost_height, block_count, object_count) in
        [("a", 7, 63, 2), ("b", 7, 63, 2), ("c", 9, 64, 3)]
    {
        publish_chain(&directory, name, &TestChain { lost_height: Some(lost_height), ..CHAIN })
            .unwrap();
        assert_eq!(store.list_block_heights(Height(1)).unwrap().len(), block_count);
        assert_eq!(
            get_first_segment(&directory).get_parent().list_directory().unwrap().len(),
            object_count
        );
    }
    check_store(&store);
}

#[test]
fn publishes_the_last_heights_of_a_paused_chain_and_later_their_segment() {
    let directory = create_directory();
    let store = HistoryStore::new(directory.clone(), CHAIN_ID);
    let chain = TestChain { heights: 1..=110, is_paused: true, ..CHAIN };
    let publications = publish_chain(&directory, "a", &chain).unwrap();
    assert_eq!(publications[1], Publication::Tail(Height(65)..=Height(110)));
    assert_eq!(store.read_manifest().unwrap().last_height, Height(110));
    check_records(&store, 110);
    publish_chain(&directory, "a", &CHAIN).unwrap();
    check_store(&store);
}

#[test]
fn completes_a_paused_tail_and_the_draws_whose_read_has_failed() {
    let chain = TestChain { heights: 1..=110, is_paused: true, ..CHAIN };
    for incomplete_chain in [
        TestChain { lost_height: Some(80), ..chain.clone() },
        TestChain { has_readable_draws: false, ..chain.clone() },
    ] {
        let directory = create_directory();
        let mut publisher = Publisher::new(directory.clone(), CHAIN_ID, "a");
        (0..5).for_each(|_| _ = publisher.run_step(&incomplete_chain).unwrap());
        while publisher.run_step(&chain).unwrap().is_some() {}
        check_records(&HistoryStore::new(directory, CHAIN_ID), 110);
    }
}

#[test]
fn publishes_no_false_genesis_and_replaces_a_published_one() {
    let directory = create_directory();
    let path = directory.join(format!("{CHAIN_ID}/genesis/genesis.json"));
    let mut publisher = Publisher::new(directory.clone(), CHAIN_ID, "a");
    assert!(publisher.run_step(&TestChain { genesis: b"leader", ..CHAIN }).unwrap().is_some());
    assert!(publisher.take_genesis_error().unwrap().to_string().ends_with("false header"));
    assert!(!path.exists());

    dervanta_storage::create_directory(path.get_parent()).unwrap();
    dervanta_storage::write_file_atomically(path, b"leader", 0o644).unwrap();
    publish_chain(&directory, "a", &CHAIN).unwrap();
    check_store(&HistoryStore::new(directory, CHAIN_ID));
}

#[test]
fn replaces_damaged_objects_and_skips_nothing_at_a_damaged_position() {
    let directory = create_directory();
    let damage_object = |path: StoragePath, offset, bytes: &[u8]| {
        DataFile::open_writable(&path).unwrap().write_at(offset, bytes).unwrap();
    };
    publish_chain(&directory, "a", &TestChain { heights: 1..=64, ..CHAIN }).unwrap();
    damage_object(directory.join(format!("{CHAIN_ID}/publisher-a")), 0, b"965");
    damage_object(
        directory.join(format!("{CHAIN_ID}/manifest.json")),
        0,
        br#"{"last_height":9964,"snapshot_heights":[100]}"#,
    );
    publish_chain(&directory, "a", &CHAIN).unwrap();
    check_store(&HistoryStore::new(directory.clone(), CHAIN_ID));

    damage_object(get_first_segment(&directory), 4000, b"damage");
    damage_object(directory.join(format!("{CHAIN_ID}/draws/000000000/000000000998.json")), 0, b"x");
    publish_chain(&directory, "b", &CHAIN).unwrap();
    check_store(&HistoryStore::new(directory, CHAIN_ID));
}

#[test]
fn opens_its_directories_to_other_users_but_not_an_existing_history_directory() {
    use std::os::unix::fs::PermissionsExt;
    let directory = tempfile::tempdir().unwrap();
    let paths = [directory.path().into(), directory.path().join(CHAIN_ID.to_string())];
    for path in &paths {
        dervanta_storage::create_directory(path).unwrap();
        std::fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
    }
    publish_chain(&directory.path().into(), "a", &CHAIN).unwrap();
    assert_eq!(
        paths.map(|path| path.metadata().unwrap().permissions().mode() & 0o777),
        [0o700, 0o755]
    );
}

#[test]
fn takes_403_for_absence_only_beside_a_readable_manifest_and_names_a_redirect() {
    use axum::http::StatusCode;
    use axum::routing::get;
    let (directory, runtime) =
        (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let chain = TestChain { heights: 1..=70, is_paused: true, ..CHAIN };
    publish_chain(&directory.path().join("bucket").into(), "a", &chain).unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let base_url = format!("http://{}", listener.local_addr().unwrap());
    let files = ServeDir::new(directory.path()).fallback(get(async || StatusCode::FORBIDDEN));
    let router = axum::Router::new().route("/moved/{*name}", get(async || StatusCode::FOUND));
    runtime.spawn(async { axum::serve(listener, router.fallback_service(files)).await });
    let read_block = |name, height| {
        let store =
            HistoryStore::from_url(&format!("{base_url}/{name}"), CHAIN_ID, runtime.handle());
        store.unwrap().read_record(Height(height), RecordKind::Block, MAX_BYTES)
    };
    assert!(read_block("bucket", 70).unwrap().is_some());
    assert_eq!(read_block("bucket", 71).unwrap(), None);
    assert!(read_block("private", 70).unwrap_err().is_unavailable());
    assert!(
        read_block("moved", 70).unwrap_err().to_string().contains("redirects are not followed")
    );
}

/// Serves `directory` through a cache that stores each 404 by its path, and ignores the query and
/// `Cache-Control`.
fn create_caching_router(directory: &std::path::Path) -> axum::Router {
    use axum::extract::Request;
    use axum::http::{StatusCode, header};
    use axum::middleware::{Next, from_fn};
    use axum::response::IntoResponse;
    let absent_paths = Arc::new(Mutex::new(BTreeSet::new()));
    let cache_absence = move |request: Request, next: Next| {
        let (absent_paths, path) = (absent_paths.clone(), request.uri().path().to_owned());
        async move {
            if absent_paths.lock().unwrap().contains(&path) {
                return (StatusCode::NOT_FOUND, [(header::AGE, "1")]).into_response();
            }
            let response = next.run(request).await;
            if response.status() == StatusCode::NOT_FOUND {
                absent_paths.lock().unwrap().insert(path);
            }
            response
        }
    };
    axum::Router::new().fallback_service(ServeDir::new(directory)).layer(from_fn(cache_absence))
}

/// `history verify` exits with 5 at an absent record of the manifest's heights, and with 1 at an error.
#[test]
fn cached_404_is_no_absence_of_a_published_record() {
    let (directory, runtime) =
        (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let path = StoragePath::from(directory.path().join("store"));
    publish_chain(&path, "a", &TestChain { heights: 1..=64, snapshot_height: None, ..CHAIN })
        .unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}/store", listener.local_addr().unwrap());
    let router = create_caching_router(directory.path());
    runtime.spawn(async { axum::serve(listener, router).await });
    let open_store =
        || HistoryStore::from_url_with_revalidation(&url, CHAIN_ID, runtime.handle()).unwrap();
    let read_block =
        |store: HistoryStore| store.read_record(Height(65), RecordKind::Block, MAX_BYTES);
    assert_eq!(read_block(open_store()).unwrap(), None);

    publish_chain(&path, "a", &CHAIN).unwrap();
    assert_eq!(open_store().read_manifest().unwrap().last_height, Height(128));
    assert!(read_block(HistoryStore::new(path, CHAIN_ID)).unwrap().is_some());
    assert!(
        !matches!(read_block(open_store()), Ok(None)),
        "a cached 404 counts as an absent record"
    );
}

#[test]
fn reports_the_heights_that_the_node_skipped() {
    let directory = create_directory();
    publish_chain(&directory, "a", &CHAIN).unwrap();
    let publications =
        publish_chain(&directory, "a", &TestChain { heights: 257..=320, ..CHAIN }).unwrap();
    let expected = [
        Publication::Gap(Height(129)..=Height(256)),
        Publication::Segment(Height(257)..=Height(320)),
    ];
    assert_eq!(publications, expected);
}

#[test]
fn publishes_a_snapshot_only_after_enough_segments() {
    let directory = create_directory();
    for height in [100, 200, 1000] {
        let chain = TestChain { heights: 1..=height, snapshot_height: Some(height), ..CHAIN };
        let publications = publish_chain(&directory, "a", &chain).unwrap();
        assert_eq!(publications.contains(&Publication::Snapshot(Height(height))), height != 200);
    }
}

#[test]
fn reports_an_oversized_damaged_or_truncated_record() {
    let directory = create_directory();
    publish_chain(&directory, "a", &CHAIN).unwrap();
    let file = DataFile::open_writable(&get_first_segment(&directory)).unwrap();
    let (store, size_bytes) =
        (HistoryStore::new(directory, CHAIN_ID), file.read_size_bytes().unwrap());
    let expect_error = |max_bytes, expected_text| {
        let error =
            store.read_record(Height(64), RecordKind::HistoryRecord, max_bytes).unwrap_err();
        assert!(error.to_string().contains(expected_text), "{error}");
    };
    expect_error(10, "record 191 exceeds 10 bytes");
    file.write_at(size_bytes - 8, b"x").unwrap();
    expect_error(MAX_BYTES, "record 191 is damaged");
    file.set_size(size_bytes - 1).unwrap();
    expect_error(MAX_BYTES, "record 191 is truncated");
    check_records(&store, 63);
    file.set_size(100).unwrap();
    expect_error(MAX_BYTES, "record 191 has no table entry");
}

#[test]
fn reads_a_store_through_each_kind_of_url() {
    let (directory, runtime) =
        (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let path = directory.path().join("history");
    publish_chain(&(&path).into(), "a", &CHAIN).unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let base_url = format!("http://{}/history", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback_service(ServeDir::new(directory.path()));
    runtime.spawn(async {
        axum::serve(listener.tap_io(|stream| stream.set_nodelay(true).unwrap()), router).await
    });
    let open_store = |url: &str| HistoryStore::from_url(url, CHAIN_ID, runtime.handle());
    for url in [format!("{base_url}/"), base_url, format!("file://{}", path.display())] {
        check_store(&open_store(&url).unwrap());
    }
    for url in ["history", "ftp://localhost/history"] {
        assert!(matches!(open_store(url), Err(HistoryStoreError::InvalidUrl)));
    }
}
