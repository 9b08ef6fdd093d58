# False statements of the explorer

A model used the explorer as a new player, studio and grantor would. Every balance was exact, but these texts and forms were not. Each fix has assertions in a real browser, in the named test file.

| Fault | Cause and fix | Test |
| --- | --- | --- |
| "Nobody can send" a withdrawn swap, which then cost its author a fee without a notice. A completed swap looked withdrawn. | Requests were looked up only after their expiry. They are now looked up every few seconds, their outcome names the payer, and the texts state the fee. | `versions`, `draws` |
| Another wallet's requests were listed, and one's own could not be withdrawn in a second browser. | Both followed the browser's store. They now follow the signatures. | `versions` |
| A grant's counterparties were said to limit mints and sales. A useless grant cost 282 coins. | The form states what each permission can do, and refuses one that allows nothing. | `prize-tables` |
| A new price dropped the listing's asset, expiry and commission. | The form starts from the listing. | `prize-tables` |
| An expired listing had a Buy button. | No block changes its record, so the page now compares the time. | `prize-tables` |
| Reserved or exhausted supply was offered to mints and boxes. | The pages read the mintable count. | `prize-tables` |
| Listings and offers in assets were hidden, and the filter counted smallest units. | Nodes list one asset at a time, so the pages search the 12 newest, and offer 200 by name. | `prize-tables` |
| `/sign` had two totals, and took consent while items were loading. | The total follows from the net result, which waits for its items. | `requests` |
| A node without peers was "behind". | It has its own notice. | `notices` |
| A cancelled recovery left the faucet's account active. Recovery was unreachable without an account. | A form can sign with a wallet that is not active. | `versions`, `market` |
| Odds were rounded to the nearest value, and froze in a confirmation. | They are rounded down, and follow the record. | `text`, `draws` |
| The wallet claimed a replaced key. | It reads the account first. | `market` |
| A checked statement stopped updating. | A changed balance checks it again. | `market` |
| Parameter names in errors, unlabelled refunds and fees, a warning at each second play, a dead confirmation, gaps in the search, and `/proof` calling a draw's proof damaged | Each has its own text or check. | `prize-tables`, `draws`, `play`, `market` |

A withdrawn swap still costs its payer the fee if the other party sends it, because the ledger charges every failure. An open request costs a receipt lookup every 3 s or block, and a statement one request for each row of a bare fee.
