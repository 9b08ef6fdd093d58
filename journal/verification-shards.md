# Verification shards

## Question for 960 validators

The [prototype](where-the-time-goes-at-version-5.md) skipped whole batches, and had no certificate rule. How much of its gain remains when every node still decodes every entry and row sums have eight signatures? And what is the goodput while liars keep every proposer cautious? One machine has too few cores for 40 validators on each of eight shards' hosts, and no packet delays between regions at that load.
