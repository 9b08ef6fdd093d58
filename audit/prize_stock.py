"""What a prize table holds in escrow and reserves, and the sampling of its outcomes."""

from bisect import bisect_right
from collections import Counter
from itertools import accumulate
from typing import TypeAlias

from audit.crypto import Sampler, hash_bytes, hash_parts
from audit.encoding import Json, encode_integer, split_variant

# "asset" or "edition", and the ID of the asset or the collection.
Stock: TypeAlias = tuple[str, int]
SHUFFLE_ROUND_COUNT = 32


def measure_prize(prize: Json) -> tuple[Stock, int] | None:
    """Returns the stock and the quantity of an `amount` or `edition` prize."""
    name, fields = split_variant(prize)
    if name == "amount":
        return ("asset", fields["asset"]), int(fields["amount"])
    return (("edition", fields), 1) if name == "edition" else None


def sum_series_stock(terms: Json, counts: list[int]) -> Counter[Stock]:
    totals: Counter[Stock] = Counter()
    for outcome, count in zip(terms["outcomes"], counts, strict=False):
        if measure := measure_prize(outcome["prize"]):
            totals[measure[0]] += count * measure[1]
    return totals


def find_largest_prizes(terms: Json) -> Counter[Stock]:
    """The keys are in the order of the outcomes."""
    largest: Counter[Stock] = Counter()
    for stock, quantity in filter(None, (measure_prize(o["prize"]) for o in terms["outcomes"])):
        largest[stock] = max(largest[stock], quantity)
    return largest


def count_reserved(tables: list[Json], stock: Stock) -> int:
    total = 0
    for table in tables:
        if table["terms"]["kind"] == "fixed_odds" and table["pending_count"]:
            total += table["pending_count"] * find_largest_prizes(table["terms"])[stock]
        elif stock[0] == "edition" and table["remaining_counts"]:
            total += sum_series_stock(table["terms"], table["remaining_counts"])[stock]
    return total


def sample_outcome(
    randomness: bytes, table_id: int, kind: str, counts: list[int], position: int
) -> int:
    """Returns the index of the outcome. `counts` are the weights, or a series' remaining counts."""
    seed, total = hash_parts("dervanta/table", randomness, encode_integer(table_id)), sum(counts)
    if kind == "fixed_odds":
        play_seed = hash_parts("dervanta/play", seed, encode_integer(position))
        value = Sampler(play_seed).sample_below(total)
    else:
        sampler = Sampler(seed)
        offset, value = sampler.sample_below(total), position
        for round_index in range(SHUFFLE_ROUND_COUNT):
            partner = (sampler.sample_below(total) - value) % total
            preimage = seed + bytes([round_index]) + max(value, partner).to_bytes(8, "big")
            if hash_bytes(preimage)[0] % 2:
                value = partner
        value = (value + offset) % total
    return bisect_right(list(accumulate(counts)), value)


def sample_play(randomness: bytes, play: Json, table: Json) -> list[int]:
    """Returns the outcome indices of a pending play. `table` is from the same state."""
    terms = table["terms"]
    counts = table["remaining_counts"] or [outcome["weight"] for outcome in terms["outcomes"]]
    return [
        sample_outcome(randomness, play["table"], terms["kind"], counts, position)
        for position in range(play["first_position"], play["first_position"] + play["count"])
    ]
