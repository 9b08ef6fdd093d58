# Automatic regions

## Problem

The speed figures needed each operator to choose a `region`, whose default was 0. The choice has to converge from a genesis without regions, at 10,000 validators, while 30% delay their replies and declare anything.

## Options

| Option | Result |
| --- | --- |
| Sample each declared region, and join the nearest | Rejected on paper. 3,000 liars can put 200 members into each number, which outnumbers the 140 correct nodes of a 2% site, so a sample of a region says nothing about its correct members. Distant members can always be liars, so they must never make a node move. |
| A lottery for founders, whose probability doubles | Rejected on paper. It takes 6 to 13 steps of several blocks each, and gives a site more than one founder. |
| Each node follows the majority of its own random near peers | Rejected on paper. Liars that declare first split a site over all numbers. |
| All measure the same landmarks, and follow the first near one's declaration | Built. It failed the seeded test: where that landmark lied, one site spread over 14 numbers, and joint liars put 4 of 7 sites into one number. |
| **The same, but a single landmark is followed only if the chain assigned its number** | Kept. |

The chain assigns the numbers also because seven founders start within one block. Choosing among 15 numbers themselves, two would collide with probability 81%.

## Numbers

The seeded test has 10,000 finders at the mixed fleet's sites, of which a tenth are not dialable. The two European sites are 25 ms apart, so 7 regions are right.

| Faulty | Numbers in use by the 7 sites | Declarations of a correct node, over all surveys |
| --- | --- | --- |
| 20% crashed | 7, within 30 simulated seconds | 1 |
| 30% change their number together | 7 | 1 |
| 30% declare random numbers, and delay half of their replies (two seeds) | 7; 5 | 1 |
| 30% start regions, and delay half of their replies | 8; two sites stay split, over 2 and 3 numbers | 1, and 2 for 2% |

On the emulator, 32 nodes of the mixed fleet reached 7 regions with one declaration each, within 12 s of the first one with 500 ms rounds and 15 s with 5 s rounds. One site waited 10 s for a first reference that was connected but not dialable, and therefore started no region. A reference that has declared the capacity 0 is now skipped.

## Limits

- Liars that occupy every number cannot be told from distant sites, so small sites can share a number. A new region takes a pseudorandom small number and not the smallest, which liars could choose.
- The grid's rows are sorted only at the end of an epoch, by its beacon. The lanes follow declarations at once only while most of the set has none, because a validator that knows its position could otherwise choose where to be a gateway.
- A node with no near landmark keeps an old region after a move.
