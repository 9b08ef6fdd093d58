# Delayed recoveries on a version 2 chain

## Problem

A model testing the ledger delayed a recovery to one key until a recovery to another was final. The first then reinstated its key, which spent. A model reviewing
the code did the same with `SetRecoveryKey`. Nothing in the ledger orders these operations, and a rule that does needs a new protocol version. [Version 3](delayed-key-operations.md) has that rule.

## What the command line does

Replacing the recovery key in the same group revokes every earlier recovery. That cannot be the default: it needs a second offline wallet, and removing the key instead
would leave the account without one. It is the option `--new-recovery-key`.

The default uses the [stored key changes](interrupted-key-changes.md). A command refuses a change that an unresolved one could undo, and names the ways out: send the earlier
one, wait for its expiry, or revoke it. It also refuses a change back to a wallet that was replaced within the longest validity, which would revive its signatures.

The first version [missed `transaction sign`, a key that a recovery had replaced, and symbolic links](gaps-in-the-key-change-check.md).

A thief cannot use the check to block a recovery, since it reads only local files. `--no-precheck` skips it.

## Limits

The check knows nothing of a change that a copy of the wallet signed elsewhere, or that an application signed with an SDK. At first, an applied change
[counted as unresolved](applied-recovery-blocked-the-next.md) once its receipt was pruned.

## Evidence

`signs_no_recovery_that_a_delayed_one_would_undo` and `changes_no_recovery_key_while_an_earlier_change_may_execute` fail with the previous release. Both reproductions on real
nodes now stop at the refused command. In copies that go on as the error advises, the account kept its last key, and the removed recovery key stayed removed.
