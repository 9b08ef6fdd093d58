# Another chain's checkpoint

## Problem

A model testing safety confirmed the checkpoint file of another chain. `confirm-checkpoint` and `node --check` accepted it. The node then exited at every start with a report of a fork, and the manual said to delete
its data, which did not help. The parser dropped the file's `chain_id`, and no message named `confirmed-checkpoint.json`.

## Fix

Every source that has a `chain_id` is compared: `--checkpoint-file` and a URL's response with the genesis, and a confirmation with the key directory's `chain.json`. A key directory that no node has used yet has no such file,
so the confirmation stores the ID, and the node ignores a foreign one.

The text form names no chain, and its hashes look like those of a fork. For it, the error now names the source of the checkpoint, and says to check that before deleting any data.

## Cost

None at run time.

## Evidence

`refuses_the_checkpoint_file_of_another_chain`. In the tester's script the node keeps running.
