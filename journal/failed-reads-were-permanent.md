# One failed read ended a sync, a replay or a search

Models testing storage and public bug reports found four cases. One 503 for a snapshot rejected it until a restart. A replay whose `ledger.bin` was unreadable for a moment was never repeated. One failing segment ended each search of a gap, so the blocks below it were never requested. A silent second store cost a timeout of 74 s before every block.

Each took a failed read for a false or absent object, or repeated it without a delay. Now:

- Only false content rejects a snapshot. Any other failure has a backoff, and the download keeps its chunks.
- The bases of failed replays are tried again, with a backoff of up to an hour.
- A search continues below a failing segment, and a gap that a store has not supplied has a backoff too.
- A failed read makes the node read the store's manifest, and it leaves the store out until that succeeds. Suspending a store after any failed read would have let one bad object starve all others. A response must start within 10 s.
- A 403 counts as absence if the manifest is readable at that moment, which costs a second request.
- An unreadable `manifest` or `validator-owners` in the data directory is read again before it is replaced. I found those by reading. The second has no test.

The tests are in `history_stores.rs`, from `takes_a_snapshot_after_its_reads_have_failed` on. One existing test counts reads exactly, and now includes one manifest for each store. A silent store still blocks the downloader's thread for 10 s in every minute or two.
