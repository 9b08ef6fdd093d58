# A key change disabled a draw's admission key

A model testing the clients used its wallet's key as an admission key, as the form suggests, and then changed the key. `/sign` approved no further purchase, because it compared the missing signer only with the active key.

It now approves purchases with any stored key. After a relaunch, the explorer adopts an account's earlier keys as well as its current one. An export still holds only the current key.

The test is `a key that was replaced on the previous chain still approves purchases` in `web/explorer/test/relaunch.test.ts`.
