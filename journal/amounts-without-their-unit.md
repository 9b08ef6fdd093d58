# Amounts of assets lacked their decimals

Models testing the explorer and public bug reports saw 12.50 of an asset as 1250: in a draw's terms, tiers and winners, in an asset's cap, and in the errors of prechecks. `draw buy` promised 0.00 coins on average for a certain win.

The command line converted an amount only if its own object named the asset, and a draw names it in a rule. The proofs' results skipped the conversion, and the mean counted only coins. Those are converted now, a precheck reads the assets that its records name, and `compute_lowest_mean` takes any asset.

The tests are `shows_the_decimals_of_a_draw_in_an_asset` and `precheck_states_amounts_in_the_units_of_their_assets`. A precheck costs one more read for each such asset. A proof file's result asks a node for the decimals if one is configured, and warns if that fails.
