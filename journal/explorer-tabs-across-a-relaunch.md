# Explorer tabs across a relaunch

A model testing the clients kept browser tabs open while it relaunched a chain at the same URLs. A reload cured the first two bugs. Other models found the rest when they tested the fixes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A tab that was opened before the new chain's block 1 offered "Get free coins", and never found the previous chain's wallet. | The adoption ran once, and ignored a failed read of the account. | It repeats every 5 s until each account is proven present or absent. |
| A tab that stayed open said "The node is behind" without end, and showed the old chain's address. | It read `config.json` once, and the new chain's low heights look like a lag. | While no current state arrives, it reads that file every 5 s, and reports another chain ID. The startup page reloads itself. |
| Such an early tab activated another of the visitor's accounts, or a new key after "Get free coins". | The adoption continued after the active wallet's read had failed, and the faucet did not wait for it. | An attempt ends at its first failed read, and the faucet creates no key until one has succeeded. |
| After a second relaunch, the account that had been active on the first chain became active again. | The earlier chains were in the order of their IDs. | They are ordered by the newest block that the browser has verified on each. |
| Another account became active if a key change had become final after the visitor left. | The active wallet had the old key, and the next match was any account's. | All keys of the active account come first. |

A node's claim of another chain ID was rejected as the trigger, because only the site is trusted to name its chain. An automatic reload of a running page was rejected,
because it would discard the visitor's input. Until the host updates `config.json`, the notice still says that the node is behind.

The cost is one small request every 5 s during a stall, and the page's content security policy now permits its own origin.

The tests are `a wallet of the previous chain is adopted once a node proves its account`, `no other wallet becomes active while the previous one is unproven`, `the active wallet of the newest earlier chain stays active`, `the active account stays active if its key changed just before the relaunch` and `an open tab reports that the site now serves another chain`.
