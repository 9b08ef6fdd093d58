# `predictEffect` counted credits that no signature binds

A model testing the clients was shown a cost of 100 coins and paid 1,000,000. The seller had listed with a commission for the buyer, and listed again without it after the signature. A cancelled offer's refund could shrink in the same way.

The simulation now notes each such credit, and the effect subtracts it: the whole commission of a public listing, and all but one item of an existing offer. Omitting the credit from the simulation instead would have made valid later steps fail.

`an effect counts no credit that another party can remove` relists and fills the offer between signing and execution. The comparison with the ledger's vectors stays exact: it derives the same deductions from the records. That comparison showed a mistake of the first version, which also reduced the refund of an offer that the same group creates.
