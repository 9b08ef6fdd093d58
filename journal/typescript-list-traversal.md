# A TypeScript list ended early while one index lagged

A model testing the clients iterated over 150 items, and got 50 or 100 without an error. Each page went to a random index with the client's verified height as its minimum, which no list raises, so a lagging node answered an empty last page.

An iteration now passes the highest height of its pages as `min_height`. `each page of a traversal asks for at least the height of the previous one` shows it. That height is not verified, so a faulty node can make the next page fail, which is no worse than the entries that it could omit. A caller of `getPage` must pass the height itself.
