"""Exports draw proofs with the CLI, and has it verify them and changed copies offline."""

import copy
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from audit.encoding import Json
from audit.record import DrawExport, Record

EXPORT_COUNT = 4
COMMAND_TIMEOUT_S = 60
TIMEOUT_EXIT_CODE = 4


def run_cli(executable: Path, directory: Path, *arguments: str) -> int:
    """Runs a command against the devnet in `directory`, and returns its exit code."""
    command = [str(executable), *arguments, f"--devnet={directory}/devnet/devnet.json"]
    command.append(f"--checkpoint-directory={directory}/checkpoints")
    with (directory / "cli.log").open("ab") as log:
        return subprocess.call(command, stdout=log, stderr=log, env={}, timeout=COMMAND_TIMEOUT_S)


def export_draws(executable: Path, directory: Path, record: Record) -> None:
    """Exports settled draws of all ages."""
    draw_ids = sorted(
        {
            exchange.index
            for exchange in record.exchanges
            if (exchange.route, exchange.status) == ("draws/N/winners", 200)
            and exchange.node not in record.byzantine_nodes
            and exchange.response["winners"]
        }
    )
    for draw_id in draw_ids[:: len(draw_ids) // EXPORT_COUNT + 1]:
        path = directory / f"proof-{draw_id}.json"
        arguments = ("draw", "export", str(draw_id), f"--output={path}")
        exit_code = run_cli(executable, directory, *arguments)
        if exit_code == TIMEOUT_EXIT_CODE:
            raise TimeoutError(f"`dervanta draw export {draw_id}` timed out")
        proof = json.loads(path.read_text()) if exit_code == 0 else None
        record.draw_exports.append(DrawExport(proof, {"export": exit_code}))


def create_variants(proof: Json) -> Iterator[tuple[str, Json]]:
    yield "original", proof
    changed = copy.deepcopy(proof)
    changed["winners"][0]["account"] += 1
    yield "changed winner", changed
    changed = copy.deepcopy(proof)
    changed["purchases"][0][0] += 1
    yield "changed buyer", changed
    changed = copy.deepcopy(proof)
    changed["beacon"]["signature"] = proof["beacon"]["previous_signature"]
    yield "changed beacon", changed


def verify_exports(executable: Path, directory: Path, record: Record) -> None:
    """Must run after all nodes are killed."""
    path = directory / "proof.json"
    for export in record.draw_exports:
        for name, proof in create_variants(export.proof) if export.proof else ():
            path.write_text(json.dumps(proof))
            exit_code = run_cli(executable, directory, "draw", "verify", f"--file={path}")
            export.exit_codes[name] = exit_code
