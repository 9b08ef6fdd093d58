# A second tab exported the replaced key

A model testing the clients changed the key in one tab, and exported the wallet in another whose node was partitioned. 9 of 16 files held the old key. `refreshAccount` accepted the lagging state, and activated the old wallet again for all tabs.

An export, and every read that finds another key than the active one, now waits for a current state through `getWalletAccount`. That alone is not enough, because the explorer accepts stale states during a stall. The state must therefore also reach the height that any tab has verified.

An export can wait for a block, and fails if no node has that state.

A model testing the explorer then found that an export in the first seconds of a pause failed: nodes refused its read before the explorer had detected the stall. The read is now repeated, so that export ends once the pause is shown. `an export that starts in the first seconds of a pause succeeds` tests it.

The test is `a tab whose node lags behind a key change exports the new key` in `web/explorer/test/storage.test.ts`.
