# A salted TypeScript call executed twice across an upgrade

A model testing the clients repeated a ticket purchase with an explicit salt and expiry after the upgrade from version 3 to 4, and paid twice. The default `maxFee` is part of the ID, and version 4 had added the tickets' state to it.

The two released formulas cannot both be matched, so that upgrade has a step: let such purchases expire first, or pass the old `maxFee`. From version 4 on, the formula for salted calls is frozen, and `salted-bodies` pins the IDs that its release gives to 18 operations, online and offline.

The same mistake had just been made again. The tighter maximum fee for plays exempted salted calls, but that for purchases and acceptances in coins did not. The tester's report came before any release had it.

Requiring `maxFee` with a salt would also be safe, but would break every program that follows the manual.
