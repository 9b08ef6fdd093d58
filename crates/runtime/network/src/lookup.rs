//! Name lookups that cannot delay each other.
//!
//! `getaddrinfo` blocks and cannot be cancelled, so in a thread pool a few names that time out would
//! delay all others. Each lookup therefore has its own thread, and concurrent callers share it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tracing::debug;

/// Time after which a caller uses the previous result of a name, if there is one.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for which [`NameLookups::resolve_cached_name`] starts no further lookup of a name.
const RESULT_LIFETIME: Duration = Duration::from_secs(300);
const THREAD_STACK_BYTES: usize = 512 << 10;

/// Resolves `HOST:PORT`, and blocks meanwhile.
pub(crate) type LookupFunction = fn(&str) -> io::Result<Vec<SocketAddr>>;

pub(crate) fn query_system_resolver(name: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(name.to_socket_addrs()?.collect())
}

/// The newest lookup of one name.
struct Lookup {
    start_time: Instant,
    /// The last successful result. The channel is open while the lookup is in progress.
    receiver: watch::Receiver<Vec<SocketAddr>>,
}

pub(crate) struct NameLookups {
    lookup_function: LookupFunction,
    results: Mutex<HashMap<String, Lookup>>,
}

impl NameLookups {
    pub fn new(lookup_function: LookupFunction) -> Self {
        Self { lookup_function, results: Mutex::default() }
    }

    /// Returns the addresses of `name`, or its previous ones if the lookup fails or is slow. The
    /// result is empty if no lookup of `name` has succeeded.
    pub async fn resolve_name(&self, name: &str) -> Vec<SocketAddr> {
        if let Ok(address) = name.parse() {
            return vec![address];
        }
        let mut receiver = self.join_lookup(name);
        let timeout = if receiver.borrow().is_empty() { Duration::MAX } else { REFRESH_TIMEOUT };
        _ = tokio::time::timeout(timeout, async { while receiver.changed().await.is_ok() {} })
            .await;
        receiver.borrow().clone()
    }

    /// Like [`Self::resolve_name`], but returns the previous addresses at once if there are any. It
    /// refreshes old ones in the background.
    pub async fn resolve_cached_name(&self, name: &str) -> Vec<SocketAddr> {
        let read_lookup = |lookup: &Lookup| (lookup.start_time, lookup.receiver.borrow().clone());
        let result = self.results.lock().get(name).map(read_lookup);
        let Some((start_time, addresses)) = result.filter(|(_, addresses)| !addresses.is_empty())
        else {
            return self.resolve_name(name).await;
        };
        if start_time.elapsed() >= RESULT_LIFETIME {
            self.join_lookup(name);
        }
        addresses
    }

    /// Removes the results of all names except `names`.
    pub fn retain_names(&self, names: &HashSet<&str>) {
        self.results.lock().retain(|name, _| names.contains(name.as_str()));
    }

    /// Returns the channel of the lookup of `name`, which it starts unless one is in progress.
    fn join_lookup(&self, name: &str) -> watch::Receiver<Vec<SocketAddr>> {
        let mut results = self.results.lock();
        let previous_addresses = match results.get(name).map(|lookup| &lookup.receiver) {
            Some(receiver) if receiver.has_changed().is_ok() => return receiver.clone(),
            Some(receiver) => receiver.borrow().clone(),
            None => Vec::new(),
        };
        let (sender, receiver) = watch::channel(previous_addresses);
        let lookup = Lookup { start_time: Instant::now(), receiver: receiver.clone() };
        results.insert(name.to_owned(), lookup);
        drop(results);

        let (lookup_function, owned_name) = (self.lookup_function, name.to_owned());
        let run_lookup = move || match lookup_function(&owned_name) {
            Ok(addresses) => _ = sender.send(addresses),
            Err(error) => debug!(name = owned_name, %error, "name lookup failed"),
        };
        let builder = thread::Builder::new().name("lookup".into()).stack_size(THREAD_STACK_BYTES);
        if let Err(error) = builder.spawn(run_lookup) {
            debug!(name, %error, "cannot start the thread of a name lookup");
        }
        receiver
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    pub const TEST_TIMEOUT: Duration = Duration::from_secs(30);

    /// Never returns for a `name` that starts with `timeout`, and resolves any other to loopback.
    pub fn query_mock_resolver(name: &str) -> io::Result<Vec<SocketAddr>> {
        if name.starts_with("timeout") {
            loop {
                thread::park();
            }
        }
        Ok(vec![SocketAddr::from(([127, 0, 0, 1], 1))])
    }

    #[test]
    fn resolves_a_name_while_repeated_lookups_of_20_others_block() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let lookups = NameLookups::new(|name| {
            LOOKUP_COUNT.fetch_add(1, SeqCst);
            query_mock_resolver(name)
        });
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(2).enable_time().build().unwrap();
        let addresses = runtime.block_on(async {
            for index in 0..100 {
                let name = format!("timeout{}:1", index % 20);
                let lookup = tokio::time::timeout(Duration::ZERO, lookups.resolve_name(&name));
                assert!(lookup.await.is_err());
            }
            tokio::time::timeout(TEST_TIMEOUT, lookups.resolve_name("correct:1")).await
        });
        runtime.shutdown_background();
        assert_eq!(addresses, Ok(query_mock_resolver("correct:1").unwrap()));
        assert!(LOOKUP_COUNT.load(SeqCst) <= 21);
    }

    #[tokio::test]
    async fn repeats_a_recent_lookup_only_for_a_caller_that_refuses_the_cache() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let lookups = NameLookups::new(|_| {
            Ok(vec![SocketAddr::from(([127, 0, 0, 1], LOOKUP_COUNT.fetch_add(1, SeqCst) as u16))])
        });
        for _ in 0..3 {
            assert_eq!(lookups.resolve_cached_name("a:1").await[0].port(), 0);
        }
        assert_eq!(LOOKUP_COUNT.load(SeqCst), 1);
        while lookups.resolve_name("a:1").await[0].port() == 0 {}
        assert_ne!(lookups.resolve_cached_name("a:1").await[0].port(), 0);
    }

    #[tokio::test]
    async fn returns_the_previous_addresses_if_a_lookup_fails_or_blocks() {
        static LOOKUP_COUNT: AtomicUsize = AtomicUsize::new(0);
        let lookups = NameLookups::new(|name| match LOOKUP_COUNT.fetch_add(1, SeqCst) {
            0 => query_mock_resolver(name),
            1 => Err(io::ErrorKind::NotFound.into()),
            _ => query_mock_resolver("timeout"),
        });
        for _ in 0..3 {
            let addresses = tokio::time::timeout(TEST_TIMEOUT, lookups.resolve_name("a:1")).await;
            assert_eq!(addresses, Ok(query_mock_resolver("a:1").unwrap()));
        }
        lookups.retain_names(&HashSet::new());
        assert!(lookups.results.lock().is_empty());
    }
}
