# A TypeScript stream hung at a silent node

A model testing the proxies ran 16 streams on four endpoints in Node.js 20, and stopped one node with SIGSTOP. In two runs, 2 and 5 streams stayed at their height without an error, and an abort did not end them. The released SDK has the same code.

**Cause.** The SDK relied on `fetch` to end a body when its signal aborts. With `redirect: 'error'` that sometimes did not happen. The finder inferred that a garbage collection drops the link between them; nobody confirmed that in Node.js's source.

**Fix.** The one function that reads bodies cancels its reader at the abort, which also covers reads and checkpoint downloads. Changing the `redirect` option was rejected, because it would still depend on that link.

**Cost.** One event listener for each response.

**Test.** `stalled-body.test.ts` uses a body that ignores the signal. On real processes no stream hung after a SIGSTOP or a partition (one run each).
