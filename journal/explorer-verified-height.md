# The explorer went back in history after a reload

A model that tested the explorer partitioned one node. In 9 of 18 reloads, the page then showed the balance from before a purchase as verified.

Each load created a client at height 0, which accepts any state of up to 25 s. The explorer now keeps the highest verified height in `localStorage`, and passes it as the SDK's new option `minHeight`. A browser crash can lose the last seconds of that value, which is not worth a flush for each block.

The cost is that a browser shows no state while all nodes of the site are below its height. At first that [blocked a test chain that was restored to an earlier height](explorer-on-a-restored-chain.md).

`a reload rejects a true state from before the last receipt` in `web/explorer/test/storage.test.ts` and `web/sdk/test/lagging-node.test.ts` show it with a replayed answer. The partition was not run again.
