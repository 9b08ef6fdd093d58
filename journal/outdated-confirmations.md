# What a confirmation in the explorer is bound to

## Problem

A confirmation was checked once, when it opened. After a price change it stayed active, and confirming cost a fee. When another player took the last ticket, the page removed the form
together with its confirmation, and gave no reason. A swap offer could not be withdrawn, and became signable again when its item returned.

## Decisions

**The confirmation repeats its precheck after each change of the ledger.** A condition in each form, such as the comparison of prices on the item page, had covered only the submit
button of that form. A check after the click would also work, but would add a read to every submission. A change between the last verified state and the block still costs the fee.

**A confirmation that loses its form leaves a notice,** with the failure that the precheck then predicts. Keeping every form mounted was the alternative, but each page would have
needed its own rule.

**Versions are read before the confirmation opens, and never again.** The click follows the read, so everything that the version includes was signed before the visitor's decision. The
confirmation shows the listing of that record. Item pickers cannot supply the version, because their lists have no proof.

**Unresolved listings come from the outbox,** and not from the SDK's record in memory. The outbox is on disk before a signature leaves, and all tabs share it. A transaction accepts
at most four versions, so a fourth unresolved listing of one item is refused: no cancellation could cover all of them.

**An offer is withdrawn by a cancellation of one of its items.** That gives the item a version for which nobody can have signed. A request without an item, such as a sponsored ticket
purchase, still only expires. A channel could revoke it, but would cost 128 bytes of state and allow only one open request.

**Operations on an item never warn of a repeat.** A second listing, transfer or purchase of one item cannot add to the first, so the warning was false.

## A wrong guess

The first version of the net result said "nothing else" to every signer without a step. But other parties' steps can buy a sponsor's listing, pay it a royalty, or recover its account.
Every role now gets the same computation.
