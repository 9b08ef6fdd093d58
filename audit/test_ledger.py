"""Checks the rules of the audit's ledger that a short scenario does not reach."""

import unittest

from nacl.signing import SigningKey

from audit.attestations import SIGNATURE_NAMESPACE, Attestations
from audit.chain_time import BlockTime
from audit.crypto import hash_parts
from audit.grants import create_grant
from audit.ledger import count_rewarded_units
from audit.prize_tables import sum_stock
from audit.state import OperationError, State


def create_state(version: int) -> State:
    """Returns a block with the timestamp 20 and the confirmed time 10."""
    names = "transaction_fee state_byte_price recent_draw_bytes network_delay_ms round_interval_ms"
    parameters = dict.fromkeys([*names.split(), "max_block_bytes", "evidence_period"], 1)
    state = State(parameters, [], [])
    state.version, state.timestamp_ms, state.confirmed_time_ms = version, 20, 10
    return state


CHAIN_ID = bytes(32)
KEYS = [SigningKey(bytes([index]) * 32) for index in range(7)]
HELD_TIME = BlockTime(1000, 0, 5, held_jumps=((1, 900),))


def encode_attestation(sender: int, signed_height: int, time_ms: int, signer: int | None) -> bytes:
    body = bytes([sender, signed_height, 0]) + b"min-time" + time_ms.to_bytes(8)
    message = SIGNATURE_NAMESPACE + hash_parts("dervanta/validator-transaction-id", CHAIN_ID, body)
    return b"\1" + body + KEYS[sender if signer is None else signer].sign(message).signature


class AttestationTest(unittest.TestCase):
    def test_needs_valid_attestations_of_over_a_third_of_the_set(self) -> None:
        # Validator 6 leaves at height 71, where two of the remaining six suffice.
        validators = [
            {"validator": index, "join_height": 0, "exit_height": 71 if index == 6 else None}
            | {"identity_key": bytes(key.verify_key).hex()}
            for index, key in enumerate(KEYS)
        ]
        for name, height, time, third, expected_ms in [
            ("three senders", 70, HELD_TIME, (2, 70, 500, None), 500),
            ("two senders", 70, HELD_TIME, (1, 70, 500, None), 0),
            ("false signature", 70, HELD_TIME, (2, 70, 500, 3), 0),
            ("expired", 70, HELD_TIME, (2, 9, 500, None), 0),
            ("already confirmed", 70, HELD_TIME, (2, 70, 100, None), 0),
            ("no held jump", 70, BlockTime(100, 0, 5), (2, 70, 500, None), 0),
            ("former validator", 71, HELD_TIME, (6, 70, 900, None), 600),
            ("lower signed height", 71, HELD_TIME, (1, 68, 900, None), 600),
        ]:
            with self.subTest(name):
                attestations = Attestations(CHAIN_ID, validators)
                fields = [(0, 69, 700, None), (1, 69, 600, None), third]
                entries = b"".join(encode_attestation(*each) for each in fields)
                attestations.record_block(height, time, [entries])
                self.assertEqual(attestations.attested_time_ms, expected_ms)


class LedgerTest(unittest.TestCase):
    def test_rewards_only_the_first_quarter_of_a_full_block(self) -> None:
        for paid_sizes, expected in [([100, 0, 156], 3), ([100, 157, 10], 1), ([257], 0)]:
            with self.subTest(paid_sizes):
                self.assertEqual(count_rewarded_units(paid_sizes, 1024), expected)

    def test_ties_count_together_from_version_5(self) -> None:
        prizes = [(1, {"item": 7}), (1, "nothing"), (2, {"edition": 0}), (1, {"item": 8})]
        outcomes = [{"weight": weight, "prize": prize} for weight, prize in prizes]
        table = {"terms": {"outcomes": outcomes}, "remaining_counts": [1, 1, 2, 1]}
        for outcome_index, version, expected in [(0, 5, 1), (128, 5, 2), (128, 4, 0), (132, 5, 0)]:
            with self.subTest((outcome_index, version)):
                self.assertEqual(sum_stock(table, outcome_index, version), expected)

    def test_expiry_is_final_once_it_is_confirmed(self) -> None:
        for version, expiry_time_ms, expected in [
            (4, 11, "expiry_time_passed"),
            (5, 11, "sales_suspended"),
            (5, 10, "expiry_time_passed"),
        ]:
            with self.subTest(expected), self.assertRaisesRegex(OperationError, expected):
                create_state(version).check_expiry({"expiry_time_ms": expiry_time_ms})

    def test_new_grant_replaces_an_expired_one_from_version_5(self) -> None:
        def add_grant(state: State, expiry_time_ms: int) -> None:
            terms = {"expiry_time_ms": expiry_time_ms, "counterparties": []}
            create_grant(state, 0, {"version": "0", "terms": terms})

        for version, expected_ids in [(4, []), (5, [3])]:
            state = create_state(version)
            for grant_id in range(32):
                add_grant(state, 30 if grant_id == 3 else 99)
            state.timestamp_ms = 30
            with self.assertRaisesRegex(OperationError, "grant_limit_exceeded"):
                for _ in range(2):
                    add_grant(state, 99)
            removed_ids = [grant_id for grant_id, grant in enumerate(state.grants) if not grant]
            self.assertEqual(removed_ids, expected_ids)
