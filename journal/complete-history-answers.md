# A history request is answered completely or fails

## Problem

An index answered a history request with whatever heights it had, as a success. Nodes with different data also shared one URL. Clients had to find the complete answer by repetition, and nine earlier entries, from [unequal nodes](unequal-nodes-behind-a-proxy.md) to [an old transaction](old-transaction-behind-a-proxy.md), each added a case to that search. Four faults remained:

- A list ended early, without an error, while the only longer index was down.
- Any endpoint could append invented entries to a correct node's last page.
- A last page failed beside an unavailable or unresponsive index.
- A stream could not tell a proxy whose archive was down from one without an archive, and gave up after 30 s.

All four come from a client that infers what the other nodes behind a URL hold, which no answer states.

## Decision

The request states its range, with `from_height`. An index that lacks any of it answers 410 with its `first_height`, on the first page already. The operator states which nodes are archives, and the proxy routes by path. A 410 is then final for its URL, and a 503 is temporary.

This deletes the node count header, the merging of last pages, the probe with `expiry=1`, and the repetition of 410 and 501 in both SDKs. Behind a proxy for five nodes, data that none has costs one request instead of 65.

## Options

| Option | Result |
| --- | --- |
| Fail only at the last page | A caller that reads one page of recent entries would need no `from_height`. But the same request would succeed or fail depending on how many entries the account has. Rejected. |
| Send every route of blocks, draws and events only to archives | A ticket purchase reads its draw, so an archive's outage would stop sales. Rejected: the other nodes serve what they have, and the proxy turns their 410 into 503. |
| The same rule in both proxies | HAProxy cannot retry after a 410, so it prefers a ready archive. nginx has no health check, so with that rule an archive that catches up would hide every new block. It asks any node first, and the archives after a 410. |
| Delete every repetition | A read of k requests succeeds with probability 2^-k beside one [lagging node](lagging-node-behind-a-proxy.md) of two, and `/ready` notices a partition only after 15 s. An error below a height that the same URL has served is provably outdated, so clients still discard it. That needs no node count. |

## Consequences

- No node has trades or statements for protocol version 1. Their default start is therefore the first height of version 2, and an index checks that the state before its first height has version 1.
- A partial index cannot deny a transaction without its expiry, so it answers `pruned`.
- The TypeScript SDK reads a node's status before its first index request, because browsers log a 501. A proxy's status can come from a node without an index, so a denial now only moves that endpoint to the end of the read.
- A caller whose endpoints all prune must now pass `from_height`. The explorer does that by itself, and shows the first block.

## Tests

`answers_a_history_request_completely_or_states_its_first_height`, both SDKs' load balancer tests, and `nginx_passes_history_requests_to_a_usable_archive` with its HAProxy twin. The last two run the shipped configurations in front of mock nodes, with 25 routes and archives that rebuild, crash or hang.
