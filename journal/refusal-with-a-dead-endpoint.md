# One refusal never led to a poll

A model testing the clients sent a copy of a swap that lacked a signature, with one of two endpoints down. `transaction send` exited 4, both for an applied swap and for an expired one.

The Rust client asked a refusing node for the outcome only after two endpoints had refused. That count was left from the time when refusals were a verdict. An outcome has a proof, so one node
suffices, as it did in the TypeScript SDK.

From `2D` on, each refused submission is now followed by one poll. Until enough nodes have refused, that poll is immediate and does not wait, so it does not keep the transaction from a node that would
accept it. The cost is one more request for each such submission.

`finds_the_receipt_of_a_copy_that_lacks_a_signature` now also runs with a dead endpoint. On real nodes the two sends exit 0 and 7.
