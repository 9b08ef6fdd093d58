# Tests that had been loosened, and an audit that could pass without its fault

A model reviewed every test whose limits had changed. These are the ones that it judged weaker.

| Test | Weakness | Now |
| --- | --- | --- |
| The set-up of the checkpoint test | Any error after 19 s started another chain. | Only `checkpoint_required` does. |
| The fault schedules | Any number of transactions could expire or be refused. | Any last rejection other than `draw_closed` fails the schedule. |
| The replay set's hash | Deleted with its old format | Computed from the specification again |
| The snapshot's bytes | Deleted with its old format | An execution of the stored devnet of version 2 must give the stored snapshots, byte for byte. |
| Three 410 statuses | Never compared with the OpenAPI document | The chain's tests compare them. No chain test had provoked the key path's. |
| The audit | Passed although a behaviour never acted, and CI did not run it | It waits for each enabled behaviour, and is `INCOMPLETE` otherwise. CI runs `split-view`. |

The schedules that CI runs pass with the stricter rule, and so did one run each of `liars`, `partition-liars`, `censors`, `faulty-producers`, `faulty-relays` and `late-purchases`.
In `restart-all` with 10 nodes and 300 transactions a second, 1,632 of 13,487 expired, all as `draw_closed`.

## What the stricter audit found

- `dkg-padded-report` did not act, because it was enabled together with `dkg-silent-report`. It has its own step now.
- `dkg-bad-shares` did not act in `byzantine`, where it was enabled only during the last partition. It now acts before that.
- `late-shares` did not act in one run of `split-view`, which waited only for the behaviour beside it.
  Beside `late-body` it counted no action in 166 proposals, because the view ended before the withheld share was due. Withholding now counts.
- One run reported 30 decreasing heights. During a partition, a node had served `allow_stale` proofs of its newest certified state, one below its tip.
  That is the documented answer since certificates are stored; before, it was 503. The check now bounds such a proof by all earlier proofs, and every other
  read by all earlier reads. The same record then passed, with 89 of 89 planted violations detected.

One run of the audit on a loaded machine ended as incomplete, because its random writers had caused no refund of a paid ticket. A run of CI's length has about 8 refunded draws and 12 royalties.
A further writer now causes both every few seconds. No existing writer, check or required case has changed.

## Why `byzantine` was sometimes incomplete

Of two runs on one build, one passed in 6 minutes, and the other took over 20 and was incomplete.

- Once one behaviour had missed its step, every later step waited 60 s for it, although it was disabled. The faulty nodes then had time to be slashed for bad shares before they could equivocate. A step now waits only for the enabled behaviours. The verdict still requires all of them.
- By reading, `drop-relay` discards most dealings before `dkg-censor` sees them. It now also has a step of its own, in which it acted within 6 s.
- After the load had ended, the client's height stood still. If the statements took over 40 blocks, it signed only expired transactions, and reported a liveness timeout of a running chain.

`invalid-shares` needs a connected member of the selected group, so it can still miss its step.

## A later review

A model that read the tests' history found further checks that had been weakened after a failure. None of the stricter ones has failed so far.

| Check | Weakness | Now |
| --- | --- | --- |
| Expiries in fault schedules | One `draw_closed` excused any transaction. | Only a purchase is excused, and only if the chain ran for less than the longest block gap between its send and the close time. Before the first fault and without an overload, the limit is one round, times the timeout factor. |
| The simulator's recovery | It excused all evidence, and every purchase after its close time. | Evidence needs a receipt while its offender is a validator. Without faulty validators, so does a purchase whose draw is open for four rounds and ten network delays after the faults. |
| The close in `late-purchases` | The ledger's own code computed the expected time. | A second rule permits one grace period after a gap or congestion, and the settlement has a deadline on the wall clock. |
| Latency under an attacker | A client avoided every node that the attacker had chosen, at no cost. | It picks any correct node, and loses a hedge delay at each paused one. The bounds are the same. |
| The diagnosis of empty blocks | It was read once, 2 s after height 5 instead of at height 7. | It must start by then, and last at every event until a block has entries. |

Height 7 cannot return: standby terms fill block 6, so the chain really runs then. The diagnosis starts after block 4, so the test still covers a further empty block.

The review proposed to excuse only a purchase that was sent after the close. The load sends none, and a purchase that meets a stopped chain or a lost producer may miss its draw, so that rule would fail correct runs. After a fault, a purchase of the last seconds is thus still excused, which includes nearly all of the load's short draws.

With 7 nodes and the default rate, at a load average of 160 to 220 on 32 cores, `kill-minority` passed. `lost-archives` and `restart-all` failed the older rule, with 31 and 3 expiries after `overloaded` (one run each, seed 1). In `lost-archives`, 1,474 further purchases expired as `draw_closed` while every block was final in view 0, and the new rule excused them all.

The study still takes the first receipt of five nodes, since an SDK polls that many after a second. The adversary's random mixes still omit the behaviours that earn a ban or take many heights, and `liars:all` runs each by itself. Nothing ran the two long tests, so `./dev test long` does.
