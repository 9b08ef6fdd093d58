# A lagging node denied an account's statement

A model testing the API cut a node off, created an account elsewhere, and asked that node for its statement with `to_height`. The answer was `not_found`, where the manual promises `not_final`.

A request with `to_height` needs no synced node, and the index checked the account before the height. It now checks the height first, at no cost. The test is `lagging_node_does_not_deny_an_account_of_a_later_height`, and a real lagging node no longer denied the account (one run).
