# The search for a longer index timed out silently

A model testing proofs configured 100 endpoints: one archive, 69 pruning indexes and 30 that never answered. The command line returned 0 of 3 entries without an error in 19 of 24 reads, and TypeScript in 15 of 24.

**Cause.** The search had five slots, and an unresponsive node held one for the request timeout. When the read timeout ended, the search returned what it had.

**Fix.** An attempt frees its slot after the hedge delay, and the number of slots grows with the number of endpoints. A history read whose search reaches the read timeout fails.

**Cost.** A search starts more requests while one hangs. With a read timeout below the request timeout, one unresponsive endpoint fails the last page unless an archive answers. In TypeScript, the overlapping attempts made Node.js warn about the listeners of one signal, so each has its own.

**Tests.** `survey_continues_past_unresponsive_nodes_and_reports_a_timeout` and `history-list.test.ts`.
The finder's script shows no bug.
