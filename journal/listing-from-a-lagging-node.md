# A lagging node let a delayed listing replace a later price

A model testing the clients signed a listing at 5 with the command line. TypeScript then listed the item at 90,000 through a node that lagged by three blocks. The first listing arrived afterwards, applied, and sold the item.

**Cause.** A listing's number follows the height that its signer has read. Each tool stores its own last number, so nothing ordered the two.

**Fix.** Both SDKs and the command line sign a listing only from a state whose successor cannot have been final at the start of the call. Timestamps prove that, so it needs no shared file, and holds under version 2 and between machines. The number [states the start of the call](waiting-listing-outranked-later-calls.md).

**Rejected.** An applied listing could revoke all that were signed before its block, as a cancellation does. But of two prices that are pending at once, the earlier one would then often win, without any fault.

**Cost.** A listing waits for the next state if the newest is older than a round interval. None is signed from the start of a pause, unless the client allows stale states.

**Wrong clocks.** A model testing the order of listings found that a clock 40 s ahead blocked every listing. A node that has advanced by the timeout now serves (`fast_clock_does_not_block_a_listing`), at the risk that it really lags that far. The delay remains, because a shorter wait would accept a node that is catching up. A slow clock conceals a lag up to its error: the client gets the same answers at the same local time as from a current node. `known_issue_slow_clock_conceals_a_lagging_node` records that.

**No read detects a slow clock.** Take a run with a true clock and a current node. In a second run, start the call D later, with a clock that is D slow and a node that receives every message D late. Both clients see the same answers, wall time and monotonic intervals, so they sign the same number, however long they wait. Another program's listing between the two starts must win in the first run and lose in the second, so every rule fails one of them. Only another time source separates the runs. A node's `Date` header has no proof, so a faulty node could use it to delay or raise a number. A preliminary transaction proves a current height, but costs a fee, and that height follows the call's start, so it [outranks later calls](waiting-listing-outranked-later-calls.md). Neither was built.

**Tests.** `signs_no_listing_from_a_lagging_state` and `a listing waits until its lagging node has every final block`. On real nodes, the delayed listing now fails with `stale_listing`.
