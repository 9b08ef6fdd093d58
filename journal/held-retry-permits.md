# A faulty node could hold the retry permits

A model reviewing the [limit of 128 concurrent retries](resending.md) noted that a retry keeps its permit while a node claims an outcome. A faulty node could claim one, answer the poll
with `unknown` seconds later, and suffer nothing. It computed about 25 retried chunks a second. Nobody has shown that on real nodes.

Releasing the permit after a timeout would have ended the limit exactly when it matters, in an overload in which every answer is slow. Instead, the node is recorded as failed, so later
retries prefer others. That happens if it claims outcomes and then has none, and also as soon as it has held a permit for `2D`. Waiting for its answer would let it collect permits until then.

A faulty node can still hold a permit for just under `2D` if it then proves an outcome or answers `pending`, and the retries that it already has wait for the request's timeout. In an overload,
slow correct nodes are recorded too, as they already were after a timeout. The throughput of an overload was not measured again.

`avoids_a_node_that_holds_a_retry_permit` fails without the fix. The test of the limit itself is unchanged.
