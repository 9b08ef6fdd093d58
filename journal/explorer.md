# The explorer

Figures are from headless Chromium 156 and dev-profile nodes on a shared 32-core AMD EPYC guest, at load averages of
24 to 49.

## A million purchases without a worker

The page must stay responsive while it hashes the ticket list. The draw is `bench-draw` on a one-node devnet with
500 ms rounds. A long task takes over 50 ms; the counts cover the whole visit, with start-up and the live feed. The
two versions ran alternately, three times each. "Slowed" is Chromium's CPU throttling by 4.

| Purchases hashed in one task | Time, 9 runs | Long tasks | Slowed: time, 3 runs | Slowed: long tasks |
| --- | --- | --- | --- | --- |
| 10,000, a whole page | 2.2 to 4.1 s | 2 to 9 | 14.1 to 20.6 s | 96 to 142 |
| 2,500 (chosen) | 2.9 to 3.6 s | 2 to 4 | 20.3 to 23.1 s | 63 to 66 |

The longest task took 111 to 317 ms, and 431 to 694 ms slowed. The smaller tasks halve the long ones on a slow device,
and cost it about a quarter more time. By reasoning, those that remain are the feed's two pairing checks in each
round, which 5 s rounds make ten times rarer.

A Web Worker was not built. By reasoning it would remove the hashing from the main thread but not the pairings, and it
would need its own trusted keys and an exception in the Trusted Types policy.

## Old state

A paused chain must stay readable, but a node must not pass off an old state as current.

| Option | Assessment, by reasoning |
| --- | --- |
| Never allow stale reads | Every page fails during a pause. |
| Always allow them | The first read can come from a lagging or lying node, marked as verified and with no notice. |
| Allow them while a notice is shown (chosen) | `allowStale` is a function, so a read in progress succeeds once the notice appears. |

The notice follows the verified state, and a diagnosis only words it. A false diagnosis can therefore neither raise nor
hide one. With the browser's clock 2 minutes ahead, pages loaded under the notice that mentions the clock.

## What can be verified

In the first version a block's header and a transaction's operation were only reported.

- The index omitted the salt, so a client could not recompute a transaction's ID. It now stores it.
- The next header carries the state signature that names a block, and the next beacon names the signer's key. That
  verified a header with two pairing checks. A retired group could forge both, so protocol version 2 uses the history.

Live queries reload when the certified roots of the three tables change. A block's transaction count would save one
pairing check in each round, but a node could then freeze a page by reporting 0.

## Failures

| Found by | Failure | Fix |
| --- | --- | --- |
| The console check | Lists tried unindexed nodes, and Chromium logs each 501 as an error. | The SDK reads `indexed` from a node's status first. |
| A screenshot | "Nobody has bought a ticket" stood beside "1 of 3 sold": a live query had kept its first `purchaseCount`. | The list no longer depends on that count. |
| Screenshots | At 360 pixels the balance displaced the logo, table columns touched, and quotes broke away from names. | Layout changes. The overflow and axe checks had passed. |
| Typing addresses | A bad cursor was still being retried after 7 s, and `/item/%E0` stopped the start-up. | A node that calls a request invalid is asked once; the path is checked before routing. |

On 8 nodes at 300 transactions a second, the home page followed the chain without a notice while six groups retired,
and a draw from before the turnover still verified.

## Payments that the visitor did not intend

The first release signed each transaction once, and its notice said "you cannot pay twice". That was true of one
signature, not of a person: after a closed tab or a double click, a second signature executed too. A buyer also signed
whatever price the live page held when the mouse button came up, 30,000 coins instead of 100.

| Problem | Option | Assessment, by reasoning |
| --- | --- | --- |
| A changed price | Disable the button for a second after a change | A slower visitor still pays. |
| | Confirm every purchase | The confirmation has the same race, unless it fixes the price. |
| | Keep the first price shown, until the visitor accepts another (chosen) | The page holds it, not the form: a cancellation and a new listing recreate the form. |
| A repeat | Derive the salt from the form | A deliberate second payment would merge with the first, and a new expiry makes a new ID anyway. |
| | Ask within a time window | It needs a correct clock, and a pause outlasts any window. |
| | Ask if the operation equals a pending or the last applied one (chosen) | Submissions moved from `sessionStorage` to one `localStorage` key each. Web Locks would need HTTPS, which testnets lack. |
| Two faucet accounts | A lock in the browser | A lost response still creates a second account. |
| | The faucet joins equal requests (chosen) | It forgets them at a restart, so the wallet also never replaces a linked account. |

## Negative answers

A failed read reported the error that seemed most informative, and "pruned" outranked "cannot connect". With both
archives down, the page said that a block was gone for good. Requiring every node to agree would make "Unknown"
unreachable with one crashed endpoint. So the rule depends on what the answer is about: `pruned` and `not_indexed`
describe one node, and count only if no node failed; `not_found` describes the chain, and needs as many nodes as a
refusal. An empty list is a success and gets no failover, so the search by key merges several nodes and proves each account.

## A slow stream

Each beacon restarted the stream's timeout, so a node that sent one just within it kept the feed, which fell 33 blocks
behind. Polling a second node would detect that, for one request and one pairing each time. Instead, a beacon now adds
only one round interval to the remaining time, so delays add up. The cost is a needless reconnection when the chain
itself is slow.

All 15 browser tests first written for these faults failed on the code of the first release.

## A marketplace for players

A trial as a player found that nothing reported a loss, that a form debited 25,001 coins without showing a total, and that
a second "Dragons #7" looked like the first. The options below were judged by reasoning, unless a number is given.

| Problem | Option | Assessment |
| --- | --- | --- |
| Confirmation | Only above a threshold, as before | The threshold was on the fee, and the large amounts are prizes and tickets. |
| | One confirmation for every transaction (chosen) | It replaces three successive questions. The precheck costs a read of each named record. |
| A copied collection | Warn about similar names | It needs every collection and a table of confusable letters, and a squatter can be first. |
| | A badge and an emblem from the ID, and a list of official IDs in `config.json` (chosen) | Visitors already trust the host. Without that list they must compare a number. |
| Another party's request | Describe all 20 operations, and sign any | "Set the recovery key" beside a gift reads as harmless, and hands over the account. |
| | Sign only trades and fees (chosen) | Other requests need the SDK. |
| A key change | Replace the stored key on the receipt | A closed tab loses the account. |
| | Store the new key first, and activate whichever key the verified account has (chosen) | The test cuts the receipt off and reloads. |
| A recovery key | Generate, download and register it in one step | A blocked download leaves a key that nobody has, and that only itself can replace. |
| | Register it from the downloaded file (chosen) | One more step. |
| 10,000 winners | Pages of 10, and a number field for the explained prize (chosen) | 306 elements. Both proofs were shown 2.1 s after navigation, in one run at a load average near 100 on 32 cores. |

The first name search matched "Dragons #7" against item names. An item of a collection stores none, so the search found only
the imitation. It now also matches collections without the serial number, and never opens a result by itself.

The first screenshots showed the previous receipt's notice covering content on a phone, where it could hide the
confirmation's buttons. A confirmation now dismisses the notices of applied transactions.

A player's proof file repeats the node's JSON, since the SDK's codecs do not write JSON, and it is verified as a whole before
it is saved. On a chain older than its evidence period, a site with only `checkpoint_url` has no root that another verifier
shares. The file then has no certification, so `Client.verifyPlayerProof` and `/proof` check it against a node.
