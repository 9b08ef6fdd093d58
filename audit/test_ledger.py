"""Checks the rules of the audit's ledger that only an overloaded scenario reaches."""

import unittest

from audit.ledger import count_rewarded_units


class LedgerTest(unittest.TestCase):
    def test_rewards_only_the_first_quarter_of_a_full_block(self) -> None:
        for paid_sizes, expected in [([100, 0, 156], 3), ([100, 157, 10], 1), ([257], 0)]:
            with self.subTest(paid_sizes):
                self.assertEqual(count_rewarded_units(paid_sizes, 1024), expected)
