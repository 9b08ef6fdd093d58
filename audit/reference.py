"""Downloads the reference chain from an archive. chain.py verifies it before any comparison."""

import asyncio

from audit.client import Client
from audit.encoding import Json

ARCHIVE_NODE = 0
ATTEMPT_COUNT = 20


async def fetch_from_archive(client: Client, target: str, request: Json = None) -> Json:
    for _ in range(ATTEMPT_COUNT):
        exchange = await client.send_request(ARCHIVE_NODE, target, request)
        if exchange.status == 200:
            return exchange.response
        await asyncio.sleep(0.5)
    raise RuntimeError(f"{exchange} failed {ATTEMPT_COUNT} times, last with {exchange.response}")


async def download_genesis(client: Client) -> None:
    """Must run before the first transaction, while the tables are those of genesis."""
    reference = client.record.reference
    reference["genesis"] = await fetch_from_archive(client, "genesis")
    ledger = reference["genesis"]["state"]["ledger"]
    for table, count in (("accounts", ledger["account_count"]), ("items", ledger["item_count"])):
        reference[table] = []
        for index in range(count):
            response = await fetch_from_archive(client, f"{table}/{index}?allow_stale=true")
            reference[table].append({name: response[name] for name in response.keys() - {"height"}})


async def download_chain(client: Client) -> None:
    reference = client.record.reference
    # The reference must include every executed tip that a status has reported.
    height = (await fetch_from_archive(client, "status"))["executed_tip"]["height"]
    await fetch_from_archive(client, f"state?min_height={height + 1}")
    reference["state"] = (await fetch_from_archive(client, "history/blocks/1"))["state"]
    certificate = reference["state"]["certificate"]
    tip_height = certificate["statement"]["height"]
    key_path_target = f"key-path?from=0&group={certificate['group_id']}"
    reference["key_path"] = await fetch_from_archive(client, key_path_target)
    validators = await fetch_from_archive(client, f"validators?min_height={tip_height}")
    reference["validators"] = validators["entries"]
    for name, target in {
        "blocks": "blocks/{}",
        "bodies": "blocks/{}/body",
        "history": f"history/blocks/{{}}?root_height={tip_height}",
    }.items():
        reference[name] = [
            await fetch_from_archive(client, target.format(height))
            for height in range(1, tip_height + 1)
        ]
    reference["summaries"] = [
        (await fetch_from_archive(client, "balances", {"height": height, "accounts": [0]}))[
            "summary"
        ]
        for height in range(1, tip_height + 1)
    ]
