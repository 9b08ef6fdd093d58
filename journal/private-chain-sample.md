# Bonds outside the set made a private chain public

A model testing consensus found it. On 4 validators on loopback, one account bonded 5 identities with a public address, and exited them before they joined. After a restart, no validator dialed another, for ever.

## Cause

A node dials internal addresses only if half of a sample of its peers have one. It sampled the whole address book, which holds every bond until its withdrawal, and the 30% assumption does not cover those.
The same number of bonds with internal addresses would have made a public chain's nodes dial their own networks.

## Fix

The sample is of the current validator set. Fixing the choice in genesis would not help existing chains. It costs one comparison of the set for each block.

## Evidence

In the tester's script the chain resumes (one run). `dials_internal_addresses_if_only_peers_outside_the_validator_set_are_public` fails without the fix.
