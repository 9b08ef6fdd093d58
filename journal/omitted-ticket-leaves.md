# Omitted ticket leaves hid a loss and shrank a refund

Two models found this, one testing the clients and one the explorer. With one of four endpoints dropping `leaves` from `ticket-proof`, about a quarter of the reads told a loser "no tickets", and a refund of 1,000 coins showed as 100 under "Verified". A player's file with `leaves: []` verified too. For a winner's empty file, Rust said `won` and TypeScript said forged.

**Cause.** A Merkle path proves a leaf, but nothing proves that the other leaves lack the account. The first node's answer was taken as complete.

**Options.** Asking several nodes gives a likely answer, and the page calls it verified. Always downloading the whole list is a proof, but makes a player of a draw with 10 million purchases fetch all of them. A tree sorted by buyer would change the state root.

**Fix.** The client first reads the leaves. It then downloads the whole list, unless the leaves are the whole list, or the draw has over one page (10,000 purchases) and the leaves prove a win or a loss. `is_complete` tells which happened, and the explorer says so if it is false. Both SDKs reject a file that omits a winning ticket, or that has no ticket and lacks a leaf. Exports refuse an account without a ticket, and the TypeScript export refuses a node that lists fewer purchases than were proven.

**Cost.** One more request for a draw of 65 to 10,000 purchases. A non-player or a refunded buyer of a larger draw downloads its whole list. A file that the last release exported for a non-player no longer verifies; it never proved anything.

**Tests.** `client_completes_answers_that_omit_data`, `player_proof_shows_tickets_prizes_a_loss_and_the_closing_time`, `incomplete-answers.test.ts`, and the explorer's test of a winner and a loser. The finder's script now gets `lost` and `refunded` in 20 of 20 reads of each client. No automated test has a draw above 10,000 purchases. In one run with 12,500, both SDKs gave a loser all 125 purchases: from the leaves at a correct node, and from the whole list at one that omitted every leaf.
