# A statement waited for a slow node while a correct one was available

**Found by** a model testing the fixes of the SDKs' statements, before their release.

**Symptom.** One of two endpoints sent a full page of invented rows every 3 s, and the other answered one request with 429. Both SDKs
kept reading from the first, which could last four hours, until the limit of a million rows.

**Cause.** A read started a concurrent attempt only at a node that it had not tried. The total timeout ended that wait, until
statements lost it.

**Fix.** A read of pages also repeats a failed node beside the running ones, once in each hedge interval. At first the limit on a
read's attempts stayed, so the slow node held the read once the correct ones had failed that often. Attempts beyond the limit are now
allowed, but only beside one within it, and they end with the last such one. Two nodes that fail late would otherwise restart each
other forever.

**Tests.** `read_of_pages_repeats_a_failed_node_beside_a_slow_one`, `read_of_pages_ends_although_two_nodes_fail_late`, and their
counterparts in `hedging.test.ts`.

**Cost.** A long statement asks failed nodes again. A faulty node can end its attempt just before a late correct one would
succeed. The read then fails, as it would have without that node.
