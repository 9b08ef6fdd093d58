# CI failed without naming a test

CI refused `21b31420` in `test_web_and_release`, after it had passed for its authors. The output ended with the log of another job, so the failing test is unknown, and stays so. A model testing CI then saw more than twenty tests fail on an overloaded machine, and none in four runs on a quiet one.

## Causes

- **The output.** Logs were printed in job order, and only the last lines are kept.
- **Devnets ran beside two compilers.** After the build, eight devnets paused together for over 30 s, probably because its 20 GB of writes delayed their fsyncs. The web tests started their devnets while the Rust tests and Clippy took every core.
- **`devnet.json` appeared before a devnet's behaviours were set,** although it signals readiness.
- **Tests assumed a fast machine.** One took a lagging index's `height_not_reached` as final. One used a draw export that was made after the genesis keys had expired. One counted a starting node's diagnosis queries.

## Fix

A failed run ends with the lines that name its failed tests and command. The build and the static checks finish first, and the Rust tests, the web tests and the audit then run in turn. The build is not incremental, it is synced before any test starts, and the devnets use a RAM disk where one has room. The manifest is written last, and the three tests wait for their conditions. The clock test on real processes is no longer ignored.

The cost is a longer run, and that CI's devnets no longer exercise a disk's file system. The simulator and the storage tests cover lost writes.

No failure was repeated in a controlled comparison, so these are the likely causes and not proven ones. The manifest's order has no test of its own: the test that failed once depends on it.

## An unseeded choice

CI then refused `76fad4af` for one test of 2,032, `prefers_archives_only_for_pruned_block`. It expects no request to the second archive, while the replay polls about eight of 200,000 nodes at random. That should fail once in 25,000 runs, which is so rare that I looked for another cause in the client's retries and error codes. I found none, and 120 runs passed on a busy machine. The polls now follow a seed, and the assertions are unchanged.

That failure also hid the results of the web tests and the audit. Each suite now runs even if an earlier one has failed.
