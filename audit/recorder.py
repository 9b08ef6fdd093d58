"""Runs one scenario on a new devnet, and saves its record."""

import asyncio
import json
from contextlib import suppress
from pathlib import Path
from random import Random

import aiohttp
from nacl.signing import SigningKey

from audit.client import Client
from audit.cluster import Cluster, create_devnet
from audit.driver import NODE_COUNT, Driver, LivenessTimeoutError
from audit.exports import export_draws, verify_exports
from audit.grant_workload import GrantWorkload
from audit.market_client import MarketClient
from audit.market_readers import MarketReaders
from audit.marketplace_workload import MarketplaceWorkload
from audit.prize_workload import PrizeWorkload
from audit.readers import Readers
from audit.record import COUNTED_LOG_MESSAGES, Record, save_record
from audit.reference import ARCHIVE_NODE, download_chain, download_genesis
from audit.sales_workload import SalesWorkload
from audit.scenarios import Scenario
from audit.workload import GENESIS_ACCOUNT_COUNT, GENESIS_ITEM_COUNT, Workload

RECORD_FILE = "record.json.gz"
DEVNET_FLAGS = [
    f"--accounts={GENESIS_ACCOUNT_COUNT}",
    f"--items={GENESIS_ITEM_COUNT}",
    "--group-count=4",
    "--epoch-length=15",
    "--group-lifetime=60",
    "--activation-delay=6",
    "--dkg-phase-length=8",
    "--recent-draw-bytes=20000",
    "--snapshot-interval=10",
    "--retained-blocks=32",
]


def load_wallet_keys(devnet_directory: Path) -> dict[int, SigningKey]:
    wallets = [json.loads(path.read_text()) for path in sorted(devnet_directory.glob("wallets/*"))]
    return {each["account"]: SigningKey(bytes.fromhex(each["secret"]["seed"])) for each in wallets}


async def run_clients(
    scenario: Scenario, client: Client, keys: dict[int, SigningKey], seed: int, timeout_s: float
) -> None:
    await download_genesis(client)
    async with asyncio.TaskGroup() as tasks:
        workload = Workload(client, keys, Random(seed), tasks)
        marketplace, driver = MarketplaceWorkload(workload), Driver(workload, timeout_s)
        with suppress(LivenessTimeoutError):
            creations = asyncio.gather(workload.create_accounts(), marketplace.create_accounts())
            await driver.measure_wait("Start, until accounts exist", creations)
            market = MarketClient(workload)
            await driver.measure_wait("Then until assets exist", market.create_shared_records())
            Readers(workload).start_readers(tasks)
            MarketReaders(market).start_readers()
            workload.start_writers()
            marketplace.start_writers()
            for create_writers in (PrizeWorkload, SalesWorkload, GrantWorkload):
                create_writers(market).start_writers()
            await scenario.run_schedule(driver)
            await driver.wait_for_cases()
            # Evidence against a correct validator needs a few blocks to become final.
            await driver.wait_for_height(workload.height + 5)
        workload.is_running = False
    client.cluster.set_behaviours("none")
    with suppress(LivenessTimeoutError):
        await driver.recover_nodes("End of the load")
        await driver.read_all_statements()
        await driver.wait_for_receipt("At the reference archive", [ARCHIVE_NODE])
    await download_chain(client)


async def record_scenario(
    scenario: Scenario, executable_directory: Path, directory: Path, seed: int, timeout_s: float
) -> None:
    executable, devnet_directory = executable_directory / "dervanta", directory / "devnet"
    flags = DEVNET_FLAGS + scenario.devnet_flags
    manifest = create_devnet(executable, devnet_directory, NODE_COUNT, flags)
    record = Record(manifest["chain_id"], NODE_COUNT, scenario.byzantine_nodes)
    cluster = Cluster(manifest, executable_directory / "dervanta-byzantine", record)
    try:
        cluster.restore_nodes()
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            keys = load_wallet_keys(devnet_directory)
            await run_clients(scenario, Client(session, cluster, record), keys, seed, timeout_s)
        if not record.has_timeout:
            export_draws(executable, directory, record)
        cluster.kill_nodes(cluster.all_nodes)
        verify_exports(executable, directory, record)
    finally:
        cluster.kill_nodes(cluster.all_nodes)
        record.log_counts = {
            each: cluster.count_log_messages(each) for each in COUNTED_LOG_MESSAGES
        }
        save_record(record, directory / RECORD_FILE)
