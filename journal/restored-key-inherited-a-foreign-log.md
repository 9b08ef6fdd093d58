# A restored key inherited the safety log of another identity

A model testing backups ran `dervanta init` on three new machines, and then restored three validators' `identity.key` over the new keys, as the manual's command does silently. The empty logs of the discarded identities passed as complete. With the fourth validator down, the three finalized a second block 2.

## Cause

A log was bound to its file, and its directory to a chain. Nothing bound it to the key whose votes it records.

## Fix

`safety-log-owner.json` names the log's public key. It is written before the log, and a node, `recover`, `upgrade` and `node --check` refuse a log of another key. A relaunch gives such a directory's successor no log. `restored_identity_never_inherits_the_log_of_another` shows it. The manual's move now deletes the whole old key directory, because a log that stayed there passed as current when the key returned.

These alternatives were compared by reasoning:

| Option | Drawback |
| --- | --- |
| Mark the log incomplete and keep its records | The replica would take another validator's votes for its own. |
| Replace the log | A key that was copied by mistake would destroy the right log. |
| Bind the log to the inode of `identity.key` | `cp` keeps the inode, and a secret that is mounted anew at each start would never have a complete log. |

## Directories of earlier releases

Those have no owner until this release first starts on them, so a key that was replaced before then went undetected. Treating every such log as incomplete would stop each chain whose validators upgrade during a pause. The first start therefore marks only a log whose last write precedes the last change of `identity.key`. `init` writes the log after the key, and a validator writes it until its upgrade. The mark keeps the records, since the key may only have been written again.

The times can only add a mark. They miss a key that keeps its old modification time and its inode's creation time, if the log's metadata was changed too, and a key with which an earlier release has already started.

`unused_log_without_an_owner_is_incomplete_for_a_restored_identity` and `used_log_without_an_owner_is_incomplete_only_for_a_newer_identity` show it.

The cost is one restart fence for a node whose key file is written anew at each start. If over a third of the validators do that and upgrade together, they need `dervanta recover`.

A first version also marked every unused log. A model testing this fix then could not launch a chain with keys that the previous release had registered. `restored_identity_never_inherits_the_log_of_another` requires such a log to be complete.

That correction reopened the fork, as a further model testing it showed with `init`, `cp -p` and `chown -R`. An unused log is now also marked beside a key whose modification time precedes the creation of its file, which no `init` leaves. The test is `unused_log_without_an_owner_is_incomplete_for_an_identity_with_restored_times`.

A key that `mv` has put in place keeps its creation time too. `init` writes the log right after the key, so an unused log is also marked if it is over 30 s younger than the key: `unused_log_without_an_owner_is_incomplete_for_a_much_older_identity`. A wrong mark costs one restart fence. A model testing that rule still forked a chain with keys from under 30 s before the log, which no time can tell from a slow `init`.

File times are a guess in both directions. A used log still passes after a recursive `chown`: `known_issue_used_log_without_an_owner_passes_for_an_identity_with_restored_times`. And the same tester paused a chain by running `chmod` on every key between the stop and the upgrade, which the changelog now names. The logs of earlier releases store no owner that could tell these cases apart.
