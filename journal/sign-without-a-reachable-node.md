# `sign --no-precheck` needed the configured node

A model testing the clients found that the command exited 1 if `DERVANTA_ENDPOINT` named an unreachable node. The display of the net effect read records before the option was considered.

With that option, a failed read is now a warning, and the effect is shown as unknown. Skipping the read would be faster, but would hide an effect that a reachable node can supply.

`signs_without_a_precheck_although_no_node_answers` shows it.
