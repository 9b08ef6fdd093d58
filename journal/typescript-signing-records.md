# The TypeScript SDK forgot what it had signed

Models testing the clients and the known limits showed four losses:

- After a restart, a cancellation lost to the process's own delayed listing.
- An owner signed two prepared listings, and the earlier price replaced the later.
- A signed recovery replaced a newer key.
- A stopped payout list that was reordered paid some accounts twice. Another party's transaction could also take a channel number, whose payout was then skipped.

The only record was a map of listings in memory. Now the two functions that create signatures first append rows to logs in the user's state directory, or in `localStorage`. A signer refuses a listing whose version an earlier signature accepts, a client refuses a key change beside a live recovery, and `sendInOrder` compares each number's digest. Where a number has several signatures without an outcome, receipts decide, and without a proof the list is refused.

The tests are the last three of `item-versions`, and three of `ordered-sender`. They restart the SDK by loading its modules again.

## Cost and limits

A listing or a numbered transaction costs an append, and an ordered window one fsync. An fsync for each listing would block the event loop for milliseconds, so a power loss can lose the newest. The first version kept every row for two days, which would have made each signature of a repricing program slower than the last. An item now keeps its newest 3 listings and 64 other accepted versions. Appends need no lock between processes, but a compaction can drop a row that another process adds at that moment. Unwritable storage falls back to memory, because programs on read-only systems must keep working. Another device's signatures are unknown, as are those of the command line.
