# Lagging nodes held a send, and ended a list early

A model testing clients found three faults in the TypeScript SDK or the command line, and read the same causes in the Rust SDK.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| With the nearest region cut off, applied payments ended as `unknown`. | Only a submission's height was compared with the verified one, so the polls stayed at stale nodes. | A poll without an outcome fails at a lag of 2 blocks. | `leaves_a_node_whose_poll_lags_at_once` |
| A traversal of a list ended early while one archive lagged. | A page raised no minimum height, and a cursor holds none. | Before it returns a page with a successor, the client verifies a state of that height. The command line stores it. | `page_with_a_successor_raises_the_height_of_later_reads` |
| A valid group of prize tables exceeded the size limit of an entry. | The limit dated from before the market. | It follows from the size of a transaction. | `reads_the_transaction_with_the_longest_json` |

Taking a page's own height as the minimum would cost no request, but one faulty node could then block every later page. Always polling a node outside the region was not built, since it would use the permits that are reserved for submissions.

A page costs one more request if the chain has advanced, and a page of 200 entries may take 18 MB.
