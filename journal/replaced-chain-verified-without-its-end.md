# `history verify` passed a replaced chain that it never compared with the relaunch

A model testing the operator's tools stopped the old nodes within two minutes of the pause, so the store lacked the last heights. `history verify --previous-chain-id` exited with 0, and reported no unverified height.

The command lowered its last height to the end of the store. No range then contained the height that the new genesis names, and the unexpired old genesis made the signatures count, although those validators have no bonds. A correctly signed fork would have passed too.

The command now verifies exactly the heights up to that of the relaunch, so the comparison cannot be skipped. A truncated store fails at its first missing height. The test is `replaced_chain_must_reach_and_match_the_height_of_its_relaunch`.
