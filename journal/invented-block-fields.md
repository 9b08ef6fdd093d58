# A node invented a certificate and a fee recipient

A model testing storage made a store answer 503 for a block's child. The pruning node served that block as immutable, with a certificate without signers. Another model saw a new node answer `null` for a fee recipient that an archive named. Both reads replaced a value that they had failed to get with a placeholder.

A request for a body now gets 503 if the node has no certificate, also for a stored block below a lost one. That costs clients the body of such a block until its child arrives. Peers and stores still get it.

Only returning an error for the fee recipient would have made most old blocks unreadable at a new node. Publishers therefore write the height of each bond, and the node verifies the owner in that block. Without such an object it searches the store downward for 1 s in each request, which can take very many requests on a long chain. A publisher now decodes the results of every block that has a receipt.

The tests are `failed_read_of_a_store_yields_neither_410_nor_a_placeholder_certificate` and `new_node_finds_the_fee_recipient_in_a_store_that_names_the_bond_truly_falsely_or_not`.
