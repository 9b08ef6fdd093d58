# One bit in the index's journal aborted every start

## Problem

A model testing the API flipped the top bit of a batch's sequence number. No checksum of fjall covers that field, and its storage engine then asserts. A panic aborts the process, so the validator never started again. A review added that fjall allocates any length that a journal states, and panics at a stray directory.

## Fix

The node scans the journals before fjall does. It checks each batch's lengths, checksum and trailer, and that sequence numbers are below 2^48 and ascend within a keyspace. It truncates at the first invalid batch, and [executes the lost blocks again](index-errors-and-damage.md).

For panics that nobody has found yet, a panic hook writes `index/panicked` if the thread belongs to the history. The next run removes the file, logs `history_disabled`, runs without the history, and deletes nothing.

The report suggested a marker that is written before each open, and a rebuild when it is found twice. Two kills in quick succession would then have deleted an intact history.

## Cost and limits

Each start reads the journals twice. The scanner knows fjall 3's journal format, so an upgrade of fjall must check it; a mismatch fails `keeps_history_whose_blocks_are_pruned`. A failed allocation runs no hook.

## Tests

`damaged_journal_header_costs_a_pruning_node_nothing` and `panic_disables_the_history_for_one_run`. A real validator with the flipped bit started and indexed again (one run). The hook was tested only with unwinding, and not in a release build.
