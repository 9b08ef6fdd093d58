# An index on its own file system

A model testing storage mounted an empty file system at `index/`. The node took the empty directory for a damaged store, and failed to rename it every 30 s. It removed a link in that place. A review found that one `.DS_Store` in `index/keyspaces` failed every open.

The cause was that the store treated the directory itself as its own. The node now moves only fjall's entries, `keyspaces` first, so a crash leaves a whole store or none. It moves stray entries among fjall's files to `index/quarantine/`, and ignores others such as `lost+found`. A subdirectory for the store was rejected, since it would need a migration.

The cost is one listing of each partition's tables at a start. The tests are `builds_and_rebuilds_the_history_behind_a_link` and `ignores_stray_files_and_directories`. A real node built its index on a tmpfs mount (one run).
