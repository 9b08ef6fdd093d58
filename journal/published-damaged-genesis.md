# A publisher published a damaged genesis

A model testing storage flipped one bit of `ledger.bin` on a node that started from a snapshot. The node published that file, and a second publisher with an intact copy noticed nothing, because it skipped every object that existed.

Each process now compares the store's files with its own once. Before it writes any, it loads the state from its own files, and afterwards from the store's. It replaces a copy that differs and does not verify. A failure is logged and delays no segment.

A verification holds a second ledger in memory, so it runs only if a file is absent or differs, and failures double the number of segments until the next attempt. A publisher whose damaged file equals the published one therefore notices nothing.

`publishes_no_false_genesis_and_replaces_a_published_one` tests it.
