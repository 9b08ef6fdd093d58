# CI on eight cores

The tests were written on 32 cores. My first run on 8 shared them with three builds and three other networks, at a load average of 250. Its first fault schedules took up to 20 times as long as usual, and five failed, those that I read because transactions expired. I stopped that run, and did not analyse it further. It shows only that those schedules fail without CPU time.

Before the next run, I gave each fault schedule two of nextest's threads, so that four run at once. No limit, seed or workload changed, but a model that reviewed this noted rightly that each now gets more CPU time. All of them then passed, and the Rust tests took 23 minutes. Whether eight at once would pass on an otherwise idle machine is untested.
