# The TypeScript SDK did not limit its retries

The Rust client once left 985,635 of 1,080,000 transactions without an outcome, because all its retries timed out together ([resending](resending.md#a-client-that-never-caught-up)). The TypeScript SDK had the same design, and its manual listed that as a limitation. A model that collected the known defects reported it.

A client now runs at most 128 retries at once, in order. A retry holds its permit until its node answers `pending`, or else until the first poll returns. It holds none during its backoff, and its chunk starts no further attempt while it waits. A node that claims an outcome in a retry and proves none is avoided, so it cannot hold permits without a penalty. Prechecks have the same limit, since every first send now reads.

128 is the Rust client's value, and no other was tried.

`limits the concurrent retries of a client, and completes all of them` and `avoids a node that claims an outcome in a retry and does not prove it` in `web/sdk/test/resend.test.ts` use simulated time and nodes. No collapse of this SDK was reproduced on real processes, before or after the change.
