# A long statement restarted after each refusal

A model acting as a game studio, and one that replayed outage reports, found it. With one 429 in 100 requests, no SDK read 30,000
rows. At a round trip of 250 ms, 102,401 rows timed out.

**Cause.** All pages were one attempt with one timeout.

**Fix.** Both SDKs repeat a later page at the same node, and have no total timeout. One node still serves all pages, so that a
false sum names it. Another node starts beside a slow one, as before. TypeScript gains Rust's limit of a million rows, which now
bounds the read.

**Tests.** `continues_at_the_page_that_a_node_has_refused`, `read_of_pages_has_no_total_timeout`, and their counterparts in
`load.test.ts` and `hedging.test.ts`.

**Cost.** If every endpoint is faulty and slow, only the caller ends the read early.

**Ticket lists** and ticket proofs had the same fault, and now repeat a later page in the same way
(`continues_a_ticket_list_at_the_refused_page`, `ticket-pages.test.ts`). No test covers the pages of a ticket proof.
