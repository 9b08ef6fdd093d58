"""Checks that the audit refuses the market's values, instead of encoding them as others."""

import unittest

from audit import encoding
from audit.encoding import Encoder, Json

ITEM: Json = {
    "owner": {"account": 1},
    "issuer": 0,
    "price": None,
    "name": "",
    "version": 0,
    "edition": None,
}


class RefusalTest(unittest.TestCase):
    def test_names_each_unsupported_value(self) -> None:
        cases: dict[str, tuple[Encoder, Json]] = {
            "market": (encoding.OPERATION, {"market": {"close_table": {"table": 3}}}),
            "scoped_key": (encoding.EXTENSIONS, [{"scoped_key": {"grant": 0}}]),
            "fixed_odds": (encoding.RULE, "fixed_odds"),
            "asset": (encoding.RULE, {"asset": 1}),
            "plays": (encoding.CREATED, {"plays": {"play_index": 0}}),
            "budget_exceeded": (encoding.FAILURE, "budget_exceeded"),
            "table": (encoding.ITEM, ITEM | {"owner": {"table": 0}}),
            "listing": (encoding.ITEM, ITEM | {"listing": {"asset": 1, "price": "9"}}),
        }
        for name, (encode, value) in cases.items():
            with self.subTest(name), self.assertRaisesRegex(NotImplementedError, f"lacks '{name}'"):
                encode(value)
