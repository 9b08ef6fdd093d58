# `genesis verify` refused the previous release's ceremony

A model testing version 3 finished an honest ceremony with the previous release. This release's `verify` refused it, and blamed the coordinator's files.
The chain ID covers the first protocol version, which no public file states, and `verify` assumed its own.

It now tries each version from 2, and prints the one that gives the expected chain ID as `protocol_version`. A field in the plan would not have helped, since existing plans lack it.

A model testing that fix set `bond` in the old ceremony, and `verify` refused it again: this release derives the default `ejection_penalty` from the bond. A file without a penalty now also matches a plan with the old default,
and an error names the one field that differs. `accepts_the_default_penalty_of_version_2_in_a_plan` shows both.

A coordinator can thus start a chain with version 2, which the output shows. The previous release still refuses a ceremony of this one with the misleading error, and could not run that chain.

`verifies_a_ceremony_that_the_release_of_version_2_finished` uses files that the previous release wrote.
