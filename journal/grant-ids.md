# Grant IDs ran out

A model testing large data computed that one daily grant for each of 2 million players uses all 2^31 IDs in 2.9 years. No grant could be created after that.

**Fix.** Version 5 assigns all 2^32 IDs, and then reuses the free ones of the upper half. `min_grant` stays at most 2^31, so its comparison still holds for every client. The end of all grants instead removes an account's upper ones, which are at most 32.

| Option | Verdict |
| --- | --- |
| IDs of 64 bits | The first plan, since integers have a variable length. But nodes relay a batch before they verify it, so a faulty producer could make new nodes send old ones what those cannot decode. |
| The lowest free ID | It would reuse a revoked ID at once. |
| A random ID for each grant | Nearly every grant would need its own tree node. |
| A stored position | It changes the snapshot's format. |

**Tests.** `grant_ids_never_run_out`, `only_version_5_assigns_the_upper_ids` and `end_of_all_grants_covers_both_halves_and_spares_later_ones` start from a tree with that many empty leaves. The replay and the audit hold every ID that was assigned, so they cannot reach this rule, and lack it.

**Cost.** Once IDs are reused, a stored one can name another account's grant, and lists by ID are no longer by age.
