"""The ticket list commitment and the selection of winners, from docs/spec/encoding.md."""

from audit.crypto import Sampler, compute_root, hash_parts
from audit.encoding import PURCHASES, Json, encode_integer

PURCHASES_PER_LEAF = 64


def hash_ticket_list(purchases: list[Json]) -> str:
    leaves = []
    ticket_count = 0
    for start in range(0, len(purchases), PURCHASES_PER_LEAF):
        chunk = purchases[start : start + PURCHASES_PER_LEAF]
        leaves.append(encode_integer(ticket_count) + PURCHASES(chunk))
        ticket_count += sum(purchase["ticket_count"] for purchase in chunk)
    return str(compute_root(leaves)["hash"])


def select_winners(
    randomness: bytes, draw_id: int, purchases: list[Json], prize_count: int
) -> list[Json]:
    buyers = [purchase["buyer"] for purchase in purchases for _ in range(purchase["ticket_count"])]
    tickets = list(range(len(buyers)))
    sampler = Sampler(hash_parts("dervanta/draw", randomness, encode_integer(draw_id)))
    for index in range(min(len(tickets), prize_count)):
        other_index = index + sampler.sample_below(len(tickets) - index)
        tickets[index], tickets[other_index] = tickets[other_index], tickets[index]
    return [{"ticket": ticket, "account": buyers[ticket]} for ticket in tickets[:prize_count]]
