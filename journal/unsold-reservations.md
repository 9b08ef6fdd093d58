# Unsold tickets fill the state

## Problem

A model testing capacity opened 169 draws with a cap of 10 million tickets, and sold none. Their reservations filled the state, no further one opened, and a mint cost 3,670 times as much. **This is still open.**

## Why version 3 leaves it

| Option | Flaw |
| --- | --- |
| Leave reservations out of the price of state | They still use the capacity. The rest would then sell at the base price, and a full state fails every mint and key change. |
| Reserve as tickets sell | A purchase in an open draw could fail in a full state, so whoever fills the state could end a draw's sales and fix the odds. |

A sound rule needs a separate capacity for ticket lists, with its own price and a new parameter. Neither option was implemented or measured.

`known_issue_unsold_tickets_raise_the_price_of_state` fails once this is fixed.
