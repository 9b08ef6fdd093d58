# No result for a player of a version 1 draw

A model testing upgrades ran `draw tickets` for a draw that had settled under protocol version 1, and got 404. The client asked for the account's leaves first, and such a ticket list is a hash chain without leaves.

It now downloads the whole list of such a draw at once. The test of the upgrade from version 1 checks a winner's result. The cost is that of `draw verify`.
