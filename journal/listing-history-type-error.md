# A listing that read the history threw a TypeError

A model testing the order of listings delayed one request of a burst by three rounds. 119 of 120 TypeScript listings threw a `TypeError`.

**Cause.** One change made `fetchHistoryEntry` return a leaf proof, while a concurrent one added a caller that expected the entry. `tsc` reported it but still emitted the package, and no test forced that branch.

**Fix.** The caller reads the block from the leaf.

**A second bug.** The burst then signed only 37 listings in 40 s. Each listing read the same history entries while it held the client's mutex, and the chain grew meanwhile. Both SDKs now cache those timestamps.

**Test.** `a listing finds the block of its start in the history` blocks the first response until the client has verified five more blocks, and expects no entry to be read twice.
