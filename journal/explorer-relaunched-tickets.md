# The explorer showed 0 tickets after a relaunch

A model testing the clients bought 5 tickets, relaunched the chain, and read "0 tickets in this draw". The page took them from the index, which starts at the new genesis and reports itself complete.

For a draw that the genesis includes, the page and the check of the account limit now scan the draw's ticket list. The wallet's list says that it omits earlier purchases. The scan costs one request for each 10,000 purchases after a page load, and then reads only new ones.

The test is `the tickets of a draw in the genesis are found without the index` in `web/explorer/test/relaunch.test.ts`.
