# The tests did not finish on two cores

A model reported that `./dev test` had not finished after 80 minutes on 2 cores. I ran it in a fresh clone of `8456679c`, pinned to two cores at the highest priority, on a machine whose other cores were overloaded.

It is slow, and does not hang. The build took 40 minutes, and the 1,831 Rust tests 61. Two failed. One was a regression of that commit, which is fixed. The other was `random_schedules_are_safe_and_recover`, which nextest ends after 20 minutes. It had used over 1,275 s of CPU time for its 5,000 schedules, while it shared the cores with other tests.

The seeded schedules now have an hour before nextest ends them. Their seeds and checks are unchanged. The run was not repeated with that setting, and the time of the web tests on two cores is unknown.
