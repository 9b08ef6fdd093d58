"""A model of docs/spec/time.md."""

from dataclasses import dataclass

from audit.encoding import Json


@dataclass(frozen=True)
class BlockTime:
    timestamp_ms: int
    closing_time_ms: int
    version: int = 0
    # The height and the duration of each held jump, the newest first.
    held_jumps: tuple[tuple[int, int], ...] = ()
    grace_end_ms: int = 0
    congestion_end_ms: int = 0

    @property
    def confirmed_time_ms(self) -> int:
        return self.timestamp_ms - sum(duration_ms for _, duration_ms in self.held_jumps)

    def has_expired(self, terms: Json) -> bool:
        """Whether a listing, an offer or a grant with `terms` has expired in this block."""
        time_ms = max(self.timestamp_ms, self.closing_time_ms)
        return terms["expiry_time_ms"] is not None and terms["expiry_time_ms"] <= time_ms


def limit_jumps(jumps: list[tuple[int, int]], max_sum_ms: int) -> list[tuple[int, int]]:
    """Returns the first `max_sum_ms` of `jumps`."""
    held_jumps = []
    for height, duration_ms in jumps:
        if max_sum_ms > 0:
            held_jumps.append((height, min(duration_ms, max_sum_ms)))
        max_sum_ms -= duration_ms
    return held_jumps


class TimeRules:
    def __init__(self, parameters: Json) -> None:
        delay_ms: int = parameters["network_delay_ms"]
        self.interval_ms: int = parameters["round_interval_ms"]
        self.close_tolerance_ms = min(6 * delay_ms, 30_000)
        self._threshold_ms = max(30_000, 60 * delay_ms, self.interval_ms + 30 * delay_ms)
        self._short_fall_threshold_ms = self.interval_ms + 8 * delay_ms
        default_length = min(-(-3_600_000 // self.interval_ms), 1_000_000)
        self._hold_length = parameters.get("extension", {}).get("jump_hold_length", default_length)
        self._max_block_bytes: int = parameters["max_block_bytes"]
        period_ms = parameters["evidence_period"] * self.interval_ms
        self._max_key_age_ms = period_ms - period_ms // 32

    def is_timestamp_valid(self, parent: BlockTime, time: BlockTime) -> bool:
        timestamp_ms = time.timestamp_ms
        threshold_ms = self._short_fall_threshold_ms if time.version >= 5 else self._threshold_ms
        shortfall_ms = parent.timestamp_ms + self.interval_ms - timestamp_ms
        is_above_minimum = timestamp_ms >= parent.confirmed_time_ms + self.interval_ms
        return is_above_minimum and not 0 < shortfall_ms <= threshold_ms

    def compute_block_time(
        self, parent: BlockTime, header: Json, has_backlog: bool, attested_time_ms: int
    ) -> BlockTime:
        height, timestamp_ms, version = header["height"], header["timestamp_ms"], header["version"]
        if version < 4:
            return BlockTime(timestamp_ms, timestamp_ms, version)
        excess_ms = timestamp_ms - parent.timestamp_ms - self.interval_ms
        jumps = [(height, excess_ms)] if excess_ms > self._threshold_ms else []
        shortfall_ms = max(0, -excess_ms)
        for jump_height, duration_ms in parent.held_jumps:
            if duration_ms > shortfall_ms and height < jump_height + self._hold_length:
                jumps.append((jump_height, duration_ms - shortfall_ms))
            shortfall_ms = max(0, shortfall_ms - duration_ms)
        is_expired = timestamp_ms > parent.confirmed_time_ms + self._max_key_age_ms
        if is_expired and (version == 4 or height == 1):
            unconfirmed_ms = excess_ms + parent.timestamp_ms - parent.confirmed_time_ms
            held_ms = min(unconfirmed_ms, self._max_key_age_ms // 2)
            jumps = [(height, held_ms)] if height > 1 and held_ms > self._threshold_ms else []
        jumps = limit_jumps(jumps, timestamp_ms - attested_time_ms)
        is_gap = not 0 <= excess_ms <= self.close_tolerance_ms
        is_congested = has_backlog or any(
            segment["term"]["lane"] >= 8 or 32 * segment["size_bytes"] > 3 * self._max_block_bytes
            for segment in header["lanes"]
        )
        end_ms = timestamp_ms + 10_000
        is_draining = is_congested and timestamp_ms < parent.grace_end_ms
        grace_end_ms = end_ms if is_gap or is_draining else parent.grace_end_ms
        congestion_end_ms = end_ms if is_congested else min(end_ms, parent.congestion_end_ms)
        closing_time_ms = timestamp_ms - sum(duration_ms for _, duration_ms in jumps)
        if timestamp_ms < grace_end_ms:
            sale_end_ms = timestamp_ms + self.close_tolerance_ms - 60_001
            closing_time_ms = max(parent.closing_time_ms, min(closing_time_ms, sale_end_ms))
        elif timestamp_ms < congestion_end_ms:
            delayed_time_ms = min(closing_time_ms, timestamp_ms - 10_000)
            closing_time_ms = max(parent.closing_time_ms, delayed_time_ms)
        return BlockTime(
            timestamp_ms, closing_time_ms, version, tuple(jumps), grace_end_ms, congestion_end_ms
        )
