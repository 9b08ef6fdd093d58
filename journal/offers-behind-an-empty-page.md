# An offer behind an empty page was denied

A model testing the clients made 10,000 offers that did not cover an item, and one that did. `findBestOffer` returned nothing, and the explorer said that there was no offer.

A filtered page ends after 10,000 candidates, and can be empty. Both took an empty first page for an empty list.

`findBestOffer` now follows the cursor at each node, for up to 128 pages. Its first version had no bound, and a model testing the fixes showed that one faulty index then held every call for 30 s and 73,000 requests. A node that exceeds the bound counts as failed. The explorer skips up to 32 empty pages, and then says that the list continues. The Rust SDK and the command line return the cursor to their caller.

Tests: `the best offer is found behind empty pages`, and `empty-pages.test.ts`.
