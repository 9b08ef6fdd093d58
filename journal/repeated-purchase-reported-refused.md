# A repeated purchase was reported as refused, although the first had applied

A model testing the clients let `draw buy` time out, and repeated it. If the first had taken the last tickets, or the draw had closed, the command exited with 6 and `sold_out`. `item buy` and `prize-table play --min-top-prizes` did likewise. Nobody paid twice, but nothing named the first transaction.

**Cause.** Two commands refused before they looked for a stored transaction, and the earlier fix covered only `--number`. `item buy` stored nothing, because I had asked only whether a repetition pays again.

**Fix.** Both commands look for their first transaction before such a refusal, and every sale is stored. The two forms of an item's purchase count as one request, since the listing selects between them.

**Test.** `repeated_purchase_names_its_first_transaction_although_that_has_ended_the_sale`.

**Cost.** Two fsyncs for each sale on the command line.
