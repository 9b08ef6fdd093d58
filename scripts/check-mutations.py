#!/usr/bin/env python3
"""Shows that the simulator tests detect broken consensus rules and earlier storage bugs.

Each mutation is applied to a temporary copy of the repository. The exit status is 1 if the tests
pass with one. Arguments select mutations by name; the default is all.
"""

import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
# The slowest scenarios take most of the time, and no mutation needs them.
TEST_COMMAND = shlex.split(
    "cargo test -p dervanta-simulator --test simulator -- --skip long_pause --skip group_of_400"
    " --skip studies --skip receipts_arrive"
)

# Name: (file in crates, original text, replacement).
MUTATIONS = {
    "commit-after-skip": (
        "protocol/consensus/src/finality.rs",
        "(!self.has_committed_or_skipped(view)).then_some((view, VoteKind::Commit(block_id)))",
        "Some((view, VoteKind::Commit(block_id))).filter(|vote| !self.own_votes.contains(vote))",
    ),
    "skip-after-commit-and-restart": (
        "protocol/consensus/src/safety.rs",
        "records.into_iter().for_each(",
        """records.into_iter().filter(|record| !matches!(record,
            SafetyRecord::Vote(Vote { kind: VoteKind::Commit(_), .. })
            | SafetyRecord::Certificate(Certificate {
                vote: Vote { kind: VoteKind::Prepare(_), .. }, ..
            })
        )).for_each(""",
    ),
    "commit-without-prepare-certificate": (
        "protocol/consensus/src/replica/voting.rs",
        "self.append_record(SafetyRecord::from_certificate(certificate, notarization));",
        """let is_prepare = matches!(certificate.vote.kind, VoteKind::Prepare(_));
        let record = SafetyRecord::from_certificate(certificate, notarization);
        if is_prepare { self.safety.apply_record(record) } else { self.append_record(record) }""",
    ),
    "no-shard-condition": (
        "protocol/types/src/shards.rs",
        "self.iter_shortfalls(vote, signer_counts).next().is_none()",
        "true",
    ),
    "no-record-of-slices": (
        "protocol/consensus/src/replica/verifying.rs",
        "self.lanes.list_due_batches(&block.lane_batches, slices)",
        "Some(Vec::new())",
    ),
    "commit-without-notarization": (
        "protocol/consensus/src/context.rs",
        "VoteKind::Prepare(block_id) if self.permits_early_prepare(vote.view) =>",
        "VoteKind::Prepare(block_id) if false =>",
    ),
    "compaction-drops-notarization": (
        "protocol/consensus/src/safety.rs",
        "records.push(SafetyRecord::from_certificate(certificate, notarization));",
        "records.push(SafetyRecord::from_certificate(certificate, notarization.and(None)));",
    ),
    "second-prepare-on-notarization": (
        "protocol/consensus/src/finality.rs",
        "|kind| matches!(kind, VoteKind::Prepare(_))",
        """|kind| matches!(kind, VoteKind::Prepare(id) if id == block_id || self.view > View(0))""",
    ),
    "no-justification": (
        "protocol/consensus/src/finality.rs",
        "(self.skip_floor == View(0)).then_some(Justification::Fresh)",
        "Some(Justification::Fresh)",
    ),
    "timer-needs-notarization": (
        "protocol/consensus/src/replica/voting.rs",
        "if is_view_outdated || self.env.clock.has_reached(skip_deadline) {",
        """if self.round.get_slots().is_some_and(|slots| !slots.notarizations.is_empty())
            && self.env.clock.has_reached(skip_deadline) {""",
    ),
    "majority-quorum": (
        "protocol/consensus/src/context.rs",
        "compute_quorum(self.ids.len())",
        "compute_quorum(self.ids.len()).min(self.ids.len() / 2 + 1)",
    ),
    "beacon-share-before-finality": (
        "protocol/consensus/src/replica/signing.rs",
        "if self.is_decided() {",
        """if self.get_height_safety().finality.get_block_to_repeat().is_some() {
            subjects.push(Subject::Beacon(height.get_next()));
        }
        if self.is_decided() {""",
    ),
    "fallback-on-lost-log": (
        "protocol/consensus/src/fence.rs",
        "&& !safety.is_incomplete()",
        "",
    ),
    "vote-before-sync": (
        "protocol/consensus/src/replica/voting.rs",
        "self.persist_record(SafetyRecord::Vote(",
        "self.append_record(SafetyRecord::Vote(",
    ),
    "certificate-before-sync": (
        "runtime/node-core/src/consensus/held_actions.rs",
        "Artifact::Notarization(_) | Artifact::State(..)",
        "Artifact::Notarization(_) | Artifact::State(..) | Artifact::Certificate(_)",
    ),
    # Each of the following has the name of the journal entry about its bug.
    "archive-gaps": (
        "runtime/chain/src/recovery.rs",
        "store.extend_logs(height, &state.history)?;",
        "store.logs.blocks.truncate_after(height.0)?; store.extend_logs(height, &state.history)?;",
    ),
    "expired-tip": (
        "runtime/chain/src/head/tip_tracker.rs",
        "|| Some(now_ms) <= self.pause_expiry_ms",
        "|| Some(now_ms) <= self.pause_expiry_ms || self.get_height() > Height(0)",
    ),
    "stored-state-certificates": (
        "runtime/chain/src/head/certificate_file.rs",
        "read_slot(&file, &chain_id, index).unwrap",
        "read_slot(&file, &chain_id, index).filter(|_| false).unwrap",
    ),
    "storage-scrub": (
        "runtime/node-core/src/sync/scrub.rs",
        "self.position = Position::PassStart;",
        "",
    ),
    "unreadable-snapshot": (
        "runtime/chain/src/recovery.rs",
        "Err(ChainError::Storage(error)) if error.is_corruption() || error.is_unreadable()",
        "Err(ChainError::Storage(error)) if error.is_corruption()",
    ),
    "dealings-lost-in-a-power-loss": (
        "runtime/node-core/src/key_setup/store.rs",
        "write_file_atomically(&path, &encode_with_version(FORMAT_VERSION, value), 0o644)",
        """dervanta_storage::DataFile::open_or_create(&path)?
            .write_at(0, &encode_with_version(FORMAT_VERSION, value))""",
    ),
}


def find_failures(source_directory: Path) -> list[tuple[str, str]]:
    """Runs the tests, and returns the name and first error line of each that fails."""
    target_directory = os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target" / "mutations")
    environment = {**os.environ, "CARGO_TARGET_DIR": str(Path(target_directory).resolve())}
    result = subprocess.run(
        TEST_COMMAND,
        cwd=source_directory,
        env=environment,
        capture_output=True,
        text=True,
        check=False,
    )
    if "test result:" not in result.stdout:
        sys.exit(f"the tests did not run:\n{result.stderr}")
    return re.findall(r"---- (\S+) stdout ----\s+(.*)", result.stdout)


def check_mutation(source_directory: Path, name: str) -> bool:
    """Returns whether some test fails with the mutation `name`."""
    file_name, original, replacement = MUTATIONS[name]
    path = source_directory / "crates" / file_name
    text = path.read_text()
    if text.count(original) != 1:
        sys.exit(f"{name}: {file_name} holds {text.count(original)} of {original!r}; expected 1")
    path.write_text(text.replace(original, replacement))
    failures = find_failures(source_directory)
    path.write_text(text)
    print(f"{name}: {'detected' if failures else 'NOT DETECTED'}")
    for test_name, message in failures:
        print(f"  {test_name}: {re.sub(r'[0-9a-f]{64}', '..', message)[:200]}")
    sys.stdout.flush()
    return bool(failures)


def main() -> None:
    names = sys.argv[1:] or list(MUTATIONS)
    if unknown_names := [name for name in names if name not in MUTATIONS]:
        sys.exit(f"unknown mutations {unknown_names}; expected some of {list(MUTATIONS)}")
    with tempfile.TemporaryDirectory(prefix="dervanta-mutations-") as directory:
        source_directory = Path(directory) / "source"
        ignore = shutil.ignore_patterns(".git", "target", "node_modules")
        # New modification times keep Cargo from reusing the build of an earlier mutation.
        shutil.copytree(REPOSITORY, source_directory, ignore=ignore, copy_function=shutil.copy)
        if failures := find_failures(source_directory):
            sys.exit(f"tests fail without a mutation: {failures}")
        results = [check_mutation(source_directory, name) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
