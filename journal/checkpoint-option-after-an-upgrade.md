# A checkpoint option after an upgrade

## Problem

A model testing checkpoints upgraded pruning validators whose `checkpoint_file` the previous release had verified and pruned. That release wrote neither `pruned-roots` nor `verified-checkpoints`,
so [the new rule](checkpoints-at-pruned-heights.md) could not compare it. A node without a URL exited at each start. Nodes that named each other as URLs, and were upgraded together, each waited for another, and the error advised adding a URL.

## Fix

An unexpired checkpoint needs no history root. The node follows its own key log from the checkpoint's groups to the state signature in one of its newest headers, and verifies each signature as a client does.
The signed statement names a local block, whose ID commits to the earlier ones. The same proof admits a snapshot, so it adds no assumption. The rejected comparison of group keys checked no signature: a forged chain can hold the true keys, but bonded groups do not sign its states.

My first version used the node's newest certified state, and passed its unit test but not the tester's script. A start finds such a state in an old directory only by replaying blocks, and the script had stopped all four nodes at a snapshot's height.

For an expired checkpoint or a pinned block no local proof exists: the key log covers one evidence period, and old groups can sign anything.

| Option | Why not |
| --- | --- |
| Accept the option at the first start on an old directory | The previous release also ignored a checkpoint that contradicted a pruned height, and left no record that tells the two cases apart. |
| Let a waiting node serve its checkpoint | Nodes on a forged chain would verify each other, and a node that names its own URL would verify itself. |

## Cost and limits

One pairing for each step of the path, once. An expired option at a pruned height still stops a node without a URL, and a set of nodes that name only each other and are upgraded together. Removing it is therefore the first step of the upgrade,
and the error now names that remedy and the mutual wait. `node --check` does not find the case, because it does not open the data directory.

## Evidence

`verifies_an_unexpired_checkpoint_without_its_history_root_by_a_state_certificate`.
In the tester's script the upgraded validator voted again, without URLs and with mutual ones (one run each). No run had a key path of several parts.
