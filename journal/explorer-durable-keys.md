# A browser crash lost the explorer's new key

A model that reviewed the code killed Chromium 1 s after the confirmation of a key change. The change was final and the new key was gone, so the account was lost.

## Cause

`localStorage.setItem` returns before the browser writes the value. The outbox relied on it too.

## Fix

Wallets and the outbox are in IndexedDB, and each write waits for a transaction with `durability: "strict"`. The explorer also calls `navigator.storage.persist()`, without waiting, since a browser may ask the visitor.

The check for a repeat relied on synchronous storage. It now runs inside the transaction that stores the submission, which also makes it atomic between tabs. A `BroadcastChannel` replaces the `storage` event.

At the first start, the old entries are copied, and removed from `localStorage` only after the commit. An unreadable wallet stays where it is. A stored `refused` notice is hidden and not resent, because its owner may have paid again by now.

Activating a key became slower, and an existing test then failed once: the wallet page reloaded its account on each activation, which discarded an open form. The page now keeps its content, and only the notice about a replaced key reads again.

## Cost

One flush for each submission and outcome. The previous release does not see the moved wallets, so its open tabs need a reload.

## Tests

`web/explorer/test/storage.test.ts` checks the order of the two strict commits and the send, an aborted write, and the migration. The original kill of Chromium was run again, with its inspection of `localStorage` extended to IndexedDB: the key had changed, and was stored. No power loss, Firefox or Safari was tested.
