# Node.js 20 could not reach a distant host with two addresses

## Problem

With A and AAAA records, no IPv6 route and a round trip of 280 ms, every read failed with an empty cause. Node.js 20 abandons an address after 250 ms instead of racing it against the next. The IPv6 attempt then fails at once, and `fetch` throws an `AggregateError` without a message.

## Options

| Option | Why not |
| --- | --- |
| An `undici` agent with its own timeout | It adds a dependency that browsers must not bundle, and replaces an application's global dispatcher, such as its proxy. |
| Raise the process's timeout at import | It delays every connection of the application to a host whose first address drops packets. |
| **Double that timeout after it has made a connection fail, up to 2 s** | Chosen |

No request was sent on such a connection, so the retry is safe for a submission too. The first request costs 250 ms more at that distance. A host that is down also raises the timeout, for the whole process. The error now names each address's failure.

`dual-stack.test.ts` uses a model of Node.js. The original case, with real packets delayed in a network namespace, now succeeds. The Rust SDK was not affected.
