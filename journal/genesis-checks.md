# Checks passed a genesis with which no node starts

A model testing the operator's tools truncated `ledger.bin` in an existing genesis directory. `genesis verify` and `node --check` succeeded, and the node then exited. `--check` also accepted a `signal_version` that the start refuses.

Both only opened the directory, which reads the header and the membership. They now load the ledger and every polynomial, and `--check` shares the start's check of `signal_version`.

`--check` therefore takes the time and the memory of the genesis state, also beside a running node.

The test is `verification_and_node_check_refuse_a_damaged_genesis_directory`. The original case no longer shows.
