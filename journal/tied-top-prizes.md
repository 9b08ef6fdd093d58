# A play protected only one of tied top prizes

A model testing the explorer paid in full after a top prize had gone. Every item prize has the weight 1, so any series with two items has a tie.

**Cause.** `min_stock` named one outcome.

**Fix.** In version 5, an `outcome_index` of 128 + i bounds the sum over all prizes with the weight of outcome i. Counts only fall, so the sum protects each. Version 4 finds no such outcome and fails the purchase, so the new form is never silently weaker.

| Option | Verdict |
| --- | --- |
| A mask or a list of outcomes | A new encoding, which released nodes and clients cannot decode |
| Omit the amounts that a larger one exceeds, as clients do | A smaller amount would enter the sum when the larger is won, and hide that loss. |

Clients could not see a chain's version, so the summary has a root of kind 3 that states it. On version 4, the SDKs sign the old form, and the command line and the explorer name what that leaves out. My first version of that changed the hash of the request, so a repeated ordered list would have differed from its own log. The hash now omits `min_stock`.

**Tests.** `bound_over_ties_fails_once_any_of_them_is_won`, `purchase_protects_all_tied_top_prizes`, `play_among_tied_prizes_applies_in_both_versions`.

**Cost.** A purchase in a series of many items fails whenever an earlier block has won any of them. A summary has 34 bytes more. A released client still protects one prize.

**A bug of that fix.** A model testing the clients found that `transaction sign` and `inspect` refused every such play. They compute effects in an assumed table whose outcomes had no prize, which a bound over ties skips. Those outcomes now pay 0 coins. The test is `play_among_tied_prizes_has_a_known_effect`.
