"""Records devnets under faults, and checks each record against the promises."""

import argparse
import asyncio
import gc
import logging
import multiprocessing
import random
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from audit.recorder import RECORD_FILE, record_scenario
from audit.report import Verdict, check_record_file
from audit.scenarios import SCENARIOS

# A record has millions of live objects, and each full collection stops the clients for seconds.
GC_THRESHOLDS = (100_000, 100, 100)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="./dev audit", description=__doc__, allow_abbrev=False)
    source = parser.add_mutually_exclusive_group(required=True)
    source.add_argument(
        "--executable-directory", type=Path, help="holds dervanta and dervanta-byzantine"
    )
    source.add_argument("--record", type=Path, help="check this record.json.gz, and run no node")
    parser.add_argument("--scenario", choices=SCENARIOS, help="default: each in turn")
    parser.add_argument(
        "--output-directory",
        type=Path,
        default=Path("target/audit"),
        help="gets a new directory for each scenario; default: %(default)s",
    )
    parser.add_argument(
        "--seed", type=int, default=random.randrange(2**32), help="of the workload and the faults"
    )
    parser.add_argument(
        "--liveness-timeout", type=float, default=60, help="seconds for each wait; default: 60"
    )
    arguments = parser.parse_args()
    if arguments.record:
        paths = [arguments.record]
    else:
        names = ("dervanta", "dervanta-byzantine")
        paths = [arguments.executable_directory / name for name in names]
    for path in paths:
        if not path.is_file():
            parser.error(f"{path} is not a file")
    return arguments


def run_scenario(name: str, arguments: argparse.Namespace) -> Path | None:
    """Returns the directory that holds the record, or None if the recording failed."""
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    directory = Path(tempfile.mkdtemp(prefix=f"{name}-", dir=arguments.output_directory)).resolve()
    print(f"Scenario {name}, seed {arguments.seed}, in {directory}", flush=True)
    recording = record_scenario(
        SCENARIOS[name],
        arguments.executable_directory.resolve(),
        directory,
        arguments.seed,
        arguments.liveness_timeout,
    )
    try:
        asyncio.run(recording)
    except Exception:
        logging.getLogger(__name__).exception("Scenario %s failed; see %s", name, directory)
        return None
    return directory


def audit_scenarios(names: list[str], arguments: argparse.Namespace) -> Iterator[Verdict]:
    """Checks each record in a second process, while the next scenario runs."""
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, gc.set_threshold, GC_THRESHOLDS) as pool:
        checks = {}
        for name in names:
            if directory := run_scenario(name, arguments):
                checks[directory] = pool.submit(check_record_file, directory / RECORD_FILE)
            else:
                yield Verdict.INCOMPLETE
        for directory, check in checks.items():
            verdict, report = check.result()
            print(report, end="", flush=True)
            if verdict == Verdict.PASSED:
                shutil.rmtree(directory / "devnet")
            yield verdict


def main() -> Verdict:
    arguments = parse_arguments()
    gc.set_threshold(*GC_THRESHOLDS)
    # SIGTERM unwinds the stack as SIGINT does, so that the nodes are killed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.record:
        verdict, report = check_record_file(arguments.record)
        print(report, end="")
        verdicts = [verdict]
    else:
        names = [arguments.scenario] if arguments.scenario else list(SCENARIOS)
        verdicts = list(audit_scenarios(names, arguments))
    verdict = next(verdict for verdict in Verdict if verdict in verdicts)
    print(f"Verdict: {verdict.name}")
    return verdict


if __name__ == "__main__":
    sys.exit(main())
