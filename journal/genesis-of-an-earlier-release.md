# `genesis verify` refused the previous release's ceremony

A model testing version 3 finished an honest ceremony with the previous release. This release's `verify` refused it, and blamed the coordinator's files.
The chain ID covers the first protocol version, which no public file states, and `verify` assumed its own.

It now tries each version from 2, and prints the one that gives the expected chain ID as `protocol_version`. A field in the plan would not have helped, since existing plans lack it.

A coordinator can thus start a chain with version 2, which the output shows. The previous release still refuses a ceremony of this one with the misleading error, and could not run that chain.

`verifies_a_ceremony_that_the_release_of_version_2_finished` uses files that the previous release wrote.
