"""The ticket list commitment and the selection of winners, from docs/spec/encoding.md."""

from audit.crypto import Sampler, compute_root, hash_parts
from audit.encoding import TICKET_LEAF, Json, encode_integer

PURCHASES_PER_LEAF = 64


def split_ticket_list(purchases: list[Json]) -> list[Json]:
    leaves = []
    ticket_count = 0
    for start in range(0, len(purchases), PURCHASES_PER_LEAF):
        chunk = purchases[start : start + PURCHASES_PER_LEAF]
        leaves.append({"first_ticket": ticket_count, "purchases": chunk})
        ticket_count += sum(purchase["ticket_count"] for purchase in chunk)
    return leaves


def hash_ticket_list(purchases: list[Json]) -> str:
    return str(compute_root(map(TICKET_LEAF, split_ticket_list(purchases)))["hash"])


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
