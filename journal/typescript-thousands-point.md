# `parseUnits` read 250.000 as 250

A model that read public bug reports of other ledgers found it. `parseUnits` ignored surplus zeros, so an amount with a thousands point lost a factor of 1,000. The explorer shared that for assets with one or two decimals.

It now refuses more decimals than the asset has, and a point without digits on both sides, as the Rust SDK does. `converts amounts exactly` and the browser's asset test show it. The former had asserted that `1.500` is 1.50.

With three or more decimals, `1.000` remains one unit. A confirmation shows the amount as it was read.
