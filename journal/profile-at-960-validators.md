# A profile at 960 validators

## Question

Which functions take a validator's CPU time after the fixes to the lanes, with groups of 400, a grid, delay on packets and five validators on each core? One machine holds too few validators for that.
