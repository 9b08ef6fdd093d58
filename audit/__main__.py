"""Records devnets under faults, and checks each record against the promises."""

import argparse
import asyncio
import logging
import random
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from audit.record import load_record
from audit.recorder import record_scenario
from audit.report import Verdict, check_record
from audit.scenarios import SCENARIOS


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


def audit_scenario(name: str, arguments: argparse.Namespace) -> Verdict:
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
        verdict = check_record(asyncio.run(recording))
    except Exception:
        # Python's own exit code, 1, would mean a safety violation.
        logging.getLogger(__name__).exception("Scenario %s failed; see %s", name, directory)
        return Verdict.INCOMPLETE
    if verdict == Verdict.PASSED:
        shutil.rmtree(directory / "devnet")
    return verdict


def main() -> Verdict:
    arguments = parse_arguments()
    # SIGTERM unwinds the stack as SIGINT does, so that the nodes are killed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.record:
        verdicts = [check_record(load_record(arguments.record))]
    else:
        names = [arguments.scenario] if arguments.scenario else list(SCENARIOS)
        verdicts = [audit_scenario(name, arguments) for name in names]
    verdict = next(verdict for verdict in Verdict if verdict in verdicts)
    print(f"Verdict: {verdict.name}")
    return verdict


if __name__ == "__main__":
    sys.exit(main())
