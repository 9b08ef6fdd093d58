# One language for process faults

## Problem

The fault runner built its schedules in Rust, and the testnet read plans in TOML. Each had its own seeded node order and its own code to kill, start, partition and make nodes lie. Only the runner could pause a node or roll back a store, only the testnet could run on many machines, and neither could cut off a region or choose faults at random.

## Options

| Option | Result |
| --- | --- |
| Give every schedule fixed times | It loses the checks. "Kill once the peers have pruned" has no fixed time on a loaded machine. |
| Let a coordinator drive the hosts step by step | It needs a control channel to hundreds of machines, which must survive the faults that it injects. |
| One list of steps and one executor, with two clocks | Chosen. A host starts a phase by the wall clock, and the runner when the previous steps are done. |

A fault is a step of which each machine can execute its part alone. A check needs to see all nodes, so a testnet refuses a plan that has one. A pure fold gives the faults in force after any step, from which the emulator, the load machines and the churn derive the same node sets without executing anything.

## Details that took thought

- The released form `{ kill = { fraction = 0.3 } }` is already a step with a node set, so old plans parse unchanged.
- Both tools now use the testnet's order, whose sets therefore stay the same. A given `faults --seed` selects other nodes than before; its keys and timing were never repeatable.
- Three schedules were computed. `rolling-kill` needed one construct, the rolling phase. `liars:NAME` replaces the first step of a file. The wait for a lane term moved into the runner's `lie` step.
- Random faults expand into ordinary phases when the plan is parsed. Events inside one long phase would have needed a second timeline in the host, the emulator and the load. The expansion also gives each fault its own row in the report.
- A restart resets a node's memory and would hide a leak, so random crashes spare 40% of the nodes, and the report plots the largest node.

## Logs

The checks matched English text, and skipped a line whose field was missing. A reworded message would have turned "no correct node is banned" into a check of nothing. They now match the `event` field of JSON lines, and a missing field is an error. One test had relied on a sentence inside the diagnosis; the event's `reason` looked like its equivalent and was not, so the event gained `shortfalls`.
