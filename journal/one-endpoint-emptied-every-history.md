# One endpoint emptied every history

A model testing proofs ran three pruning indexes and one endpoint that answered with no entries and `first_height` 1. All 20 reads of a history were empty, in the command line and in TypeScript. The previous release lost 5 of 20.

**Cause.** The [fix of short histories](history-ended-at-a-shorter-index.md) asked every index for the same page, and returned the one with the lowest `first_height`. That number has no proof, so a liar always won.

**Fix.** The client keeps the first node's entries. It asks the others only for the heights below that node's `first_height`, and appends the longest answer whose entries and cursor are all below it. An answer without entries changes nothing, so it cannot make a page look complete.

Two designs were rejected before any code. Preferring the longest page lets a liar win with invented entries. Comparing the overlap of two pages fails for correct nodes at different heights, since a ticket's result changes and new entries shift the page.

**Cost.** The SDKs now build a cursor, so they depend on its layout. The lists remain unverified: a liar that is asked first still chooses its page, and one that is asked later can invent entries below `first_height`, since it looks like the only archive.

**Tests.** `history-list.test.ts` and `client_completes_answers_that_omit_data`.
The finder's script now loses 5 of 20 reads in the command line and 4 of 20 in TypeScript, which is the liar's share of first requests.

**Measured cost.** One node's claim that nothing older exists no longer ends the search. With one archive and one stopped endpoint, a model testing histories saw 10 of 24 TypeScript reads
take over 3.5 s, against 2 of 24 before. With a read timeout of 4 s, about half failed with `timeout`.
