"""Checks one subscriber's `holding` and `play` events, which it resumes on changing nodes."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from audit.chain import Block, Chain
from audit.encoding import Json
from audit.history_checks import select_answers
from audit.lists import list_plays
from audit.readers import MARKET_TOPICS, SUBSCRIBED_ISSUER
from audit.record import Exchange, Record
from audit.response_checks import parse_event_id
from audit.state import COIN

FIRST_HOLDING_EVENT = 0xC000_0000
FIRST_PLAY_EVENT = 0xE000_0000
LAST_EVENT_INDEX = 0xFFFF_FFFF


def select_market_streams(record: Record) -> list[Exchange]:
    streams = select_answers(record, "events")
    return [each for each in streams if each.query["topics"] == MARKET_TOPICS]


def check_holding_events(events: dict[int, Json], block: Block) -> Iterator[str]:
    """`events` has the rows of `block` by event index."""
    prefix = f"the holding events of height {block.response['height']}"
    totals: Counter[tuple[object, ...]] = Counter()
    for change in block.results.balance_changes:
        if change.account == SUBSCRIBED_ISSUER and change.asset != COIN:
            totals[change.asset, change.transaction_id, change.cause] -= change.amount
    for index, row in events.items():
        totals[row["asset"], row["transaction_id"], row["cause"]] += int(row["amount"])
        if index != FIRST_HOLDING_EVENT + row["index"]:
            yield f"{prefix} have the row {row} at index {index}"
    if differences := {key: amount for key, amount in totals.items() if amount}:
        yield f"{prefix} differ from the model's changes by {differences}"
    for asset_id, balance in {row["asset"]: row["balance"] for row in events.values()}.items():
        if int(balance) != block.results.get_balance(SUBSCRIBED_ISSUER, asset_id):
            yield f"{prefix} end with the false balance {balance} of asset {asset_id}"


def check_market_events(record: Record, chain: Chain) -> Iterator[str]:
    # By height and topic, the data of each event by its index.
    events: dict[tuple[int, str], dict[int, Json]] = defaultdict(dict)
    last_id = (0, 0)
    for exchange in select_market_streams(record):
        for event in exchange.response:
            height, index = event_id = parse_event_id(event["id"])
            if event["data"]:
                events[height, event["topic"]][index] = event["data"]
                if event_id <= last_id:
                    yield f"{exchange}: event {event_id} follows {last_id}"
            last_id = max(last_id, event_id)
    complete_block_count = last_id[0] + (last_id[1] == LAST_EVENT_INDEX)
    for height, block in enumerate(chain.blocks[:complete_block_count]):
        yield from check_holding_events(events[height, "holding"], block)
        plays = list_plays(block, "recipient", SUBSCRIBED_ISSUER)
        expected = {FIRST_PLAY_EVENT + play["play_index"]: play for play in plays}
        if events[height, "play"] != expected:
            yield f"the play events of height {height} are {events[height, 'play']}, expected {expected}"
