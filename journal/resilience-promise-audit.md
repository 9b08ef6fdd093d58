# Promises after overload control, private roles and pay

## Problem

Overload control, standby lanes, private ranks, participation and the market changed most of the node. A model that had written none of that code repeated the [check of version 4's promises](version-4-promise-audit.md#promises), and ran all 69 fault schedules.

## Method

Every run used seed 1 and the dev profile, with up to 19 devnets on 28 shared cores at a load average of about 40 to 160. Build A is `a27c3f64`, B is `d5825059`, and C is `3d077ab2`.

## Results

No schedule reported a violation in its clients' history. Each passed audit run on B detected all 108 planted violations.

| Audit scenario | Heights on B | Requests | Restarts | Verdict on B | Verdict on C |
| --- | --- | --- | --- | --- | --- |
| `crash` | 197 | 54,831 | 81 | Passed | Not run |
| `byzantine` | 162 | 48,441 | 13 | Passed | Not run |
| `slashing` | 61 | 9,584 | 0 | Passed | Passed |
| `split-view` | 77 | 11,630 | 0 | Passed | Passed |
| `double-notarization` | 72 | 12,294 | 0 | Passed | Incomplete |

| Build | Schedules | Passed | Failed |
| --- | --- | --- | --- |
| A | `pause`, `group-at-threshold`, `old-safety-log`, `old-data` | 3 | `old-data` |
| B | All others except `turnover` | 50 | 14 |
| C | Those 15 failures, and `turnover` | 16 | 0 |

## Findings

- **Nodes shed a low load on a busy machine.** In 14 schedules, 1 to 646 transactions expired with the last rejection `overloaded`. Build C always admits 250 transactions a second (`d1ab8335`).
- **Open: expiries with the last rejection `not_synced`,** 1 in `kill-minority` and 32 in `lost-archives`. A lagging node gives that answer in place of `draw_closed`, so these may be purchases of closed draws. The histories were not kept, so that is unconfirmed. The generator now keeps `draw_closed` when `not_synced` follows it, since the cause depended on which node answered last. A transaction that only got `not_synced` still fails the check.
- **Open: an incomplete audit run.** It had no violation, but ended with 66 open draws and no refund. The probable cause is the [grace period](../docs/spec/time.md#closing-time), which congested blocks now extend. The scenario does not wait for a refund.
- **The audit lacked two documented fields,** `payment` and `won_assets`. All five scenarios failed on A, in the check of history pages only. The model now expects both to be empty.

## Not covered

The audit's workload has no market operation, scoped key or withdrawal of income. Its coin conservation takes the validators' pool from its own model, and does not model the burning of unearned pay. No run had overload, an upgrade or wrong clocks.
