# A time poll starves if reports arrive in bursts

A model testing the clocks found it. Three of four validators ran as processes, and one ignored a correct step of an hour. Its poll took 2.2 s through plain proxies, and had not ended after 60 s through proxies that delivered every 3.3 s.

**Cause.** A validator counts only with reports in [two consecutive passes](stale-time-report.md), and a pass over a few validators took 1 s.

**Fix.** A pass lasts at least a tenth of the poll's age, up to 10 s. All validators that count were still ahead both before and after one moment.

A fixed minimum would slow every poll. Skipping only empty passes would fail if the links deliver at different moments. Neither was built.

**Cost.** A poll that has run for 100 s confirms up to 10 s later. Deliveries over 10 s apart can still miss a pass.

**Test.** `time_poll_ends_if_reports_arrive_in_bursts`.
