# An offer behind an empty page was denied

A model testing the clients made 10,000 offers that did not cover an item, and one that did. `findBestOffer` returned nothing, and the explorer said that there was no offer.

A filtered page ends after 10,000 candidates, and can be empty. Both took an empty first page for an empty list.

`findBestOffer` now follows the cursor at each node, within the read's timeout. The explorer skips up to 32 empty pages, and then says that the list continues. The Rust SDK and the command line return the cursor to their caller.

Tests: `the best offer is found behind empty pages`, and `empty-pages.test.ts`.
