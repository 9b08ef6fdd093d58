# The explorer read nothing from a restored devnet

A model testing the explorer resumed a devnet from an earlier copy. The browser's stored height was then above every node's, and the page blamed the nodes until the chain had regained it.

Letting the height expire, as the command line does, would allow an earlier state during a pause, and would block a page that loads before the expiry. The explorer stores the block's timestamp instead.
On one history, a lower block never has a later timestamp. While a page has no state, it reads one every 5 s without the minimum. If that is lower and later, it replaces the entry, and the page reloads.

The cost is that extra read while no node serves the stored height. A tab that was open during the restore still needs a reload.

`a stored height is replaced after the chain has resumed from an earlier copy` shows it, and so does the reproduction.
