# One weight for atomic groups

## Problem

Lanes admitted bytes, but a block limited the operations of atomic groups, and skipped groups that were already final. A second overload controller tried to predict that. After three rounds of special cases ([groups-in-an-overload](groups-in-an-overload.md)), accepted groups still expired after a burst.

## Decision

Queues, backlogs, windows and blocks count the `size` of the fee. Each further operation weighs 128, so a block within `max_block_bytes` cannot reach the operation budget. The second controller and the rerouting of skipped groups are deleted.

| Where a batch states its weight | Result |
| --- | --- |
| In place of its size | Rejected. Block transfer and the audit split a body by those sizes. |
| In a new field | Rejected. Stored blocks, safety logs and evidence inside old transactions all hold batch headers, so each would need a second decoder. |
| In the upper 32 bits of the size's varint | Chosen. A batch without groups has the same bytes as before, and old data decodes with a surcharge of 0. |

A block that was prepared under version 3 can hold groups and state no surcharge. Terms that began before version 4 are therefore exempt from the check, and the ledger's budget, which replay needs anyway, bounds their work. A wrong surcharge is ignored and not banned: a correct relay whose tip is one block behind still applies the exemption.

## What that exposed

The guess was that the general controller would now pass the groups' overload tests. It failed seven of eleven: three lost accepted groups, and four only missed the goodput. Simulated, with 8 nodes, blocks of 5 MiB, groups of 16 operations and 16 blocks of overload, these accepted groups expired:

| Load | Weights alone | And a burst's excess is heavy | And a limit from two windows |
| --- | --- | --- | --- |
| 2.5 times the capacity, new payers with bursts of 40 | 27,623 | 0 | 0 |
| The same, bursts of 160 through all nodes | 1,405 | 0 | 0 |
| 5 times the capacity, one new payer in each block | 5,130 | 5,355 | 0 |

1. A new payer's whole burst was charged to the light class. At the next update the payer was heavy, its entries counted there, and the light class was free again, ten times a second. Now everything beyond a payer's first 4 KiB is charged to the heavy class at once.
2. One payer's entries share a lane. Most lanes stayed idle, so no node set a limit. Now a backlog of over two windows sets one too. Plain transactions had the same fault: 5,510 of them expired in the middle column's run.

## Cost

Groups now take lane capacity by weight, so few payers reach less goodput than under the old budget, where each case had at least 13 or 14 blocks. Each test now runs its load twice, and requires no expiry and the counts of plain transactions of equal size within 5%. The goodput in full blocks, of 16:

| Payers | Groups | Plain |
| --- | --- | --- |
| All new, 15 times the capacity (small groups, 1 MiB) | 15.3 | 15.1 |
| 30,000, 5 times | 14.3 | 14.1 |
| 40, 2.5 times | 13.1 | 13.1 |
| Bursts of 400, 2.5 times | 9.4 | 9.5 |
| One at a time, 5 times | 8.4 | 8.3 |

All rows but the last were measured before the limit from two windows. The tests keep the floor of 14 blocks only where payers spread evenly. Raising the last rows means spreading one payer over the lanes sooner, for plain transactions too.

A mechanical rename of `size_bytes` to `weight` shadowed the decay factor of the lanes' usage, which was also named `weight`. Three existing overload tests caught it.
