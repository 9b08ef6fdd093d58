# A refused transaction waited for the block of the others in its chunk

A model testing the fixes suspected this by reading, and a test in each SDK confirmed it. A chunk had at most one attempt at each endpoint. With five endpoints or fewer, the polls of the accepted transactions took them all, so one that the nodes had refused for a moment was not submitted again before the next block. A purchase could miss its close. Since concurrent sends share chunks, that also affected single calls.

An entry without any attempt may now use a busy endpoint, with the usual backoff and within the chunk's 8 attempts. A redundant attempt still needs an idle one.

The tests are `repeats_a_refused_transaction_while_its_chunk_polls_every_node` and its TypeScript counterpart in `load.test.ts`. A chunk can now hold a second connection to a node.

The same model found that the sharing had weakened two sets of tests. Those in `resend.rs` use `send_transaction` again, and the two with many sends run both ways. The limit of 128 retries needs over 128 chunks, so its exact count is still tested only with exclusive sends. The test of 512 overdue calls checks again that a call fixes its expiry after the wait.
