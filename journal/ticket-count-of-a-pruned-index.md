# The explorer showed no tickets for a buyer

**Found by** a model testing the clients.

**Symptom.** While the archive was down, an open draw's page said "0 tickets in this draw" for an account whose purchase the remaining index had pruned.

**Cause.** The page took a list without a next cursor as complete, and ignored its `first_height`.

**Fix.** The count names the block from which it holds, and says that the account may have more tickets. It needs no further request.

**Test.** "a ticket count names the first block of a pruned index" in `web/explorer/test/draws.test.ts`.
