"""A model of the step of the block order that restores the order of each channel."""

from collections import defaultdict

from audit.preconditions import list_channel_numbers
from audit.transactions import Transaction

# A transaction and the check height of its batch.
BlockEntry = tuple[Transaction, int]


def defer_early_entries(entries: list[BlockEntry]) -> list[BlockEntry]:
    channels: defaultdict[tuple[int, int, int], dict[int, int]] = defaultdict(dict)
    numbered_entries = []
    for position, (transaction, _) in enumerate(entries):
        for fields in list_channel_numbers(transaction)[:1]:
            first_positions = channels[transaction.sender, fields["account"], fields["channel"]]
            first_positions.setdefault(fields["number"], position)
            numbered_entries.append((position, fields["number"], first_positions))
    keys = [(position, 0) for position in range(len(entries))]
    for position, number, first_positions in numbered_entries:
        for other_number, other_position in first_positions.items():
            if other_number < number:
                keys[position] = max(keys[position], (other_position, number))
    return [entries[position] for position in sorted(range(len(entries)), key=keys.__getitem__)]
