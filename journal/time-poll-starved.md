# A time poll starves if reports arrive in bursts

A model testing the clocks found it. Three of four validators ran as processes, and one ignored a correct step of an hour. Its poll took 2.2 s through plain proxies, and had not ended after 60 s through proxies that delivered every 3.3 s.

**Cause.** A validator counts only with reports in [two consecutive passes](stale-time-report.md), and a pass over a few validators takes 1 s.

**Open.** No fix was tried. A minimum duration of a pass should help, but slows every poll in a small network.

**Test.** `known_issue_time_poll_starves_if_reports_arrive_in_bursts`.
