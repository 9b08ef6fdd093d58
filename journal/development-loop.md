# The development loop

On 8 cores, a release build took 8 minutes and `.ci/run` about 50. The aims were 4 and 40 minutes, and a check of a change in 10.

**Each figure is one run**, unless a cell lists several. They come from a virtual EPYC machine with 32 cores, where up to four measurements ran side by side under `taskset`, on 8 cores each. They disturbed each other: the same release build took 411 s on the full machine, and 244 s beside two other jobs. I did not repeat the 8 and the 50 minutes on that machine. "Before" is `9a6365ba`, and "after" is `5b68551d` with these changes.

## CI

| Stage | Before, in turn | After | Starts at |
| --- | --- | --- | --- |
| Installing tools | 1:20 | 0:55 | 0:00 |
| Building the tests | 6:39 on 16 cores, and 81 CPU-minutes | 8:44 | 0:55 |
| rustfmt, Clippy and rustdoc | 3:32 for the last two | 4:54 | 0:55 |
| Web lints | 1:22 | 2:47 | 0:55 |
| Script lints | Not measured | 0:44 | 0:55 |
| Simulations | Part of the Rust tests | 12:00 | 9:40 |
| SDK tests | 4:35 | 4:23 | 9:46 |
| Explorer tests | Not measured | 10:32 | 14:09 |
| Other Rust tests | 18:15 with the simulations, as the sum of two halves | 10:32 | 24:41 |
| Release archive | Not measured | 0:19 | 35:13 |
| Audit scenario | Not measured | 1:21 | 35:32 |
| Total | | 36:53 | |

The run after was made in two parts on one checkout, the build with the lints and then the rest. Four tests failed in it. Three expected the output of earlier commits, and `691a7f05`, `7797baf6` and `7e094b70` correct them. The fourth, `node_with_a_stalled_disk_relays_and_follows_the_votes_but_sends_none`, runs in virtual time, and also failed at normal priority; it [depended on a race](verification-shards.md#failures-and-wrong-guesses).

A run in one piece at `33af072d`, with the shards' and floods' tests and with the tools installed, took 33:19. The build took 6:30, the web tests 15:12 and the other Rust tests 10:10.

| Option | Its own effect | Taken |
| --- | --- | --- |
| No debug information and no examples in CI | The build takes 63 CPU-minutes instead of 81. I did not separate the two. | Yes |
| Unoptimized dependencies for Clippy and rustdoc | 132 s instead of 212 s. | Yes |
| Lints beside the build | The build alone took 9:20, on a busier machine, so the lints add little or no time. | Yes |
| Simulations at idle priority beside the web tests | They use 74 of the Rust tests' 106 CPU-minutes, and the web tests left over 5 cores idle. The SDK tests became no slower. The simulations ended 3 minutes before the first fault schedule began. | Yes |
| Merging integration executables | Not tried. Most small ones compile in under 10 s, and the large ones would remain. | No |
| `opt-level = 3` for the simulator | Not tried. It lengthens the build, and the simulations are no longer on the critical path. | No |
| More real-time tests at once | Not tried, because one run cannot show that they stay reliable. | No |

I expected second builds from different feature sets, but the doc tests took 8 s, and neither they nor the archive compiled anything.

The build now keeps all cores busy. During the last 15 minutes, tests wait for blocks, and mostly use 1 to 4 cores. So new simulations add little time until they use about another hour of CPU time, while each new real-time test adds its share. The explorer's tests, with two workers, are the next gain.

## Release build

All rows build only `dervanta`, which `default-members` now selects. The last column is the CPU time of 4 loopback nodes on 8 cores, for 20 s at 6,000 tx/s with 500 ms rounds. Those three builds ran alternately, and their p99 was 625 to 641 ms.

| Profile | Build, s | Last crate, s | Nodes' CPU time, s |
| --- | --- | --- | --- |
| Thin LTO | 411, 267, 244 | 116 | 58.9, 53.8, 56.5, 59.9 |
| Thin LTO, `opt-level = 2` | 264 | 117 | 54.1, 57.6, 60.7, 57.1 |
| Thin LTO, four tool crates at `opt-level = 1` | 281 | 138 | |
| **`lto = false`** | 261, 218, 229 | 49 | 61.4, 55.6, 58.8, 57.4 |
| `lto = false`, four tool crates at `opt-level = 1` | 255 | 47 | |

I expected `lto = false` to save a third. It saves 2 to 10%, because the optimization only moves into the libraries. It is the only option that came under 4 minutes, in two runs of three. Its nodes used 2% more CPU time on average, and the ranges overlap, so a cost of a few percent is not excluded. The build needs about 25 CPU-minutes, or 3 minutes of 8 cores, so a further gain requires less generated code.

## `./dev check`

It shares its build with `./dev test`, because selecting packages would change the dependencies' features and compile them again. It runs 1,898 of about 2,230 Rust tests in 3 minutes. With the lints, it took 5:03 after a function was added to `dervanta-types`, on which nearly every crate depends. In a new checkout it took 12:13, which misses the aim.
