"""Checks the audit's sampling against the specification, and its refusal of unknown values."""

import unittest

from audit import encoding
from audit.encoding import Encoder, Json
from audit.prize_stock import sample_outcome


class EncodingTest(unittest.TestCase):
    def test_names_each_unsupported_value(self) -> None:
        cases: dict[str, tuple[Encoder, Json]] = {
            "withdraw_income": (encoding.OPERATION, {"withdraw_income": {"validator": 3}}),
            "lend_item": (encoding.OPERATION, {"market": {"lend_item": {"item": 3}}}),
            "other": (encoding.FAILURE, "other"),
        }
        for name, (encode, value) in cases.items():
            with self.subTest(name), self.assertRaisesRegex(NotImplementedError, f"lacks '{name}'"):
                encode(value)

    def test_samples_the_outcomes_of_the_specification(self) -> None:
        for kind, expected in {"fixed_odds": "2112221122", "series": "2112120222"}.items():
            outcomes = (sample_outcome(b"\1" * 32, 7, kind, [1, 3, 6], each) for each in range(10))
            self.assertEqual("".join(map(str, outcomes)), expected)
