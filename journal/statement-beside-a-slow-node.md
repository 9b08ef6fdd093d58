# A statement waited for a slow node while a correct one was available

**Found by** a model testing the fixes of the SDKs' statements, before their release.

**Symptom.** One of two endpoints sent a full page of invented rows every 3 s, and the other answered one request with 429. Both SDKs
kept reading from the first, which could last four hours, until the limit of a million rows.

**Cause.** A read started a concurrent attempt only at a node that it had not tried. The total timeout ended that wait, until
statements lost it.

**Fix.** A read of pages also repeats a failed node beside the running ones, once in each hedge interval. The limit on a read's
attempts stays, because two nodes that fail late would otherwise restart each other forever.

**Tests.** `read_of_pages_repeats_a_failed_node_beside_a_slow_one`, and its counterpart in `hedging.test.ts`.

**Cost.** A long statement asks failed nodes again. If the correct nodes fail until the attempts are used up, the slow one still
holds the read until the caller ends it.
