# A lagging node let a delayed listing replace a later price

A model testing the clients signed a listing at 5 with the command line. TypeScript then listed the item at 90,000 through a node that lagged by three blocks. The first listing arrived afterwards, applied, and sold the item.

**Cause.** A listing's number follows the height that its signer has read. Each tool stores its own last number, so nothing ordered the two.

**Fix.** Both SDKs and the command line sign a listing only from a state whose successor cannot have been final at the start of the call. Timestamps prove that, so it needs no shared file, and holds under version 2 and between machines.

**Rejected.** An applied listing could revoke all that were signed before its block, as a cancellation does. But of two prices that are pending at once, the earlier one would then often win, without any fault.

**Cost.** A listing waits for the next state if the newest is older than `R - 2D`, which can cost it a round. None is signed from the start of a pause, unless the client allows stale states. A slow local clock still conceals a lag up to its error.

**Tests.** `signs_no_listing_from_a_lagging_state` and `a listing waits until its lagging node has every final block`. On real nodes, the delayed listing now fails with `stale_listing`.
