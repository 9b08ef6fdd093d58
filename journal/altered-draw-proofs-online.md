# Online verification accepted two altered fields of a draw proof

A model testing relaunches changed each field of a proof. Both SDKs accepted two changes with a node. Neither affected the winners.

| Change | Cause | Fix |
| --- | --- | --- |
| `beacon.group_id`, in a file without an anchor, of a draw with `previous_beacon` | The ID counted as unproven, like that of a beacon of version 1, although the proven record holds it. | It is compared with the record's. |
| `anchor.history_root.leaf_count` | A path has the same shape under several leaf counts. Only the anchor's entries were compared with the chain, and never its root. | The client proves the entry of that height under the current root. The left siblings of its path must yield the file's root. |

Asking a node for the old root was rejected, because nothing would prove the answer.

**Cost.** One more request, and an endpoint must have the height of the file's root. Otherwise the proof stays not anchored.

**Tests.** `refutes_a_false_group_in_a_beacon_of_the_previous_chain_online`, `refutes_a_false_leaf_count_of_the_history_root_online` and `left_siblings_form_the_path_in_each_prefix`. TypeScript has the two cases in `proofs.test.ts` and `incomplete-answers.test.ts`. On a relaunched chain of real processes, the command line and TypeScript now refuse both changes.
