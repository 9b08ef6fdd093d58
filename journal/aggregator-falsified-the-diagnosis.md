# One aggregator falsified the diagnosis

A model testing the core stopped 6 of 13 validators, and had one send an invalid row sum just below the quorum. Every node reported a `missing_count` of 7 instead of 2, and named five voting validators as absent.

**Cause.** A collector verifies aggregates only once they reach the quorum, and reported the largest of each row.

**Fix.** In a stall it verifies those too, and bans their senders as before. Reporting only what was already verified would have reported nothing.

**Cost.** One pairing for each new largest aggregate and each faulty sender, only while a collector is stalled.

**Test.** `stalled_collector_reports_no_signer_of_an_invalid_aggregate_below_the_quorum`. The finder's script shows true counts.

The finder also read that a lying collector with the true count could be the median answer, and so name any validators as absent. Each signer now needs half of the answers.
`false_report_with_the_true_count_names_no_absent_validator` shows that; it did not run on real processes.
