# A pruning node ignored the loss of its first history segment

A model testing storage damaged a pruning node's files at random. After the removal of the first segment of `history/`, the node answered `unavailable` for the receipts of those heights until it pruned them, although its `oldest_height` included them.

The loss shortens the log's range, and only an archive counted the heights below a range as missing. Every node now counts those from its `oldest_height`, in every log, and repairs them like any other gap. `pruning_node_repairs_its_first_history_segment` tests it.

The tester first suspected the import of lost results, because the same run had damaged those too.
