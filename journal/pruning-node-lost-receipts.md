# A pruning node never repaired a receipt

The manual accepted this limit, and a model reviewing the accepted limits listed it: after damage to a results record, a pruning node answered `unknown` for an applied transaction within its retention, until it pruned that height.

Only an archive keeps digests of its results, and only an archive's scrub read them. The import of results that an archive cannot recompute needs no digest, since the history record verifies them. A pruning node now uses that import for each retained height without results, its scrub reads the results, and it prunes the imported ones with the others.

Digests on every node would also restore the draw events, which no hash covers. They were not added, because their file grows with the chain's age and marks a directory as an archive's. The draw events of such a height therefore stay `unavailable`. The scrub's pass is longer by the size of the results.

The test is `pruning_node_imports_the_results_that_it_has_lost`.
