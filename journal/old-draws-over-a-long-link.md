# Old draws could not be verified over a long link

A model testing as an operator upgraded a chain of protocol version 1 with 36,000 blocks after a draw. At a round trip of 300 ms, `draw verify` failed after 600 s against a correct archive.

**Cause.** The history records only the last block of version 1, so an earlier beacon needs every later header. That download had a fixed timeout, although its length has no bound.

**Fix.** Such a read has no total timeout in either SDK. Each request keeps its own and must yield a verified header, and the number of attempts stays limited. Trusting the settled winners instead would leave the beacon unverified. A route for ranges of headers would be faster, but released archives lack it.

**Cost.** A node that answers each request just in time can make the read slow, and only the caller ends it. After a failed request, Rust starts the download again; TypeScript continues from its cached IDs. An exported proof still grows by about 870 bytes for each later block of version 1. Beyond 512 MiB no verifier reads it, so such a draw can be verified only with a node.

**Tests.** `endpoints.test.ts` lets such a read take an hour of simulated time. The Rust change has no automated test. I ran the finder's script with 2,800 blocks at a round trip of 4 s: `draw verify` succeeded after 766 s (one run).
