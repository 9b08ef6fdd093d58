# A key path from the key log's pruned height did not verify

A model testing the core found it in a recorded history. Block 31 retired a group. Once its update was pruned, `/v1/key-path?from=31` answered 200 with 4 start keys instead of 5.

## Cause

The signer keys of a height include those that its block retired, and only that height's change lists them. The node accepted a start at the newest pruned update, whose change it no longer had.

## Fix

`KeyLog::has_signer_keys` excludes that height, so the node answers 410. Height 0 and the heights of protocol version 1 list no retired keys, and remain valid.

## Cost

None: that height is older than the evidence period.

## Test

`pruning_changes_the_start_keys_of_no_height` fails without the fix. The original case now gets 410.
