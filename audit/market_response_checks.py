"""Checks of single responses on the market's routes against the verified chain."""

from audit import encoding, proofs
from audit.chain import require_equal, require_fields, require_true
from audit.crypto import ProofError, hash_parts, verify_leaf
from audit.encoding import GRANT_STATUS_TREE, MARKET_TREES, Json
from audit.prize_stock import sample_play
from audit.record import Exchange
from audit.response_checks import ResponseChecks
from audit.state import BlockResults


def get_holding_key(exchange: Exchange) -> Json:
    return dict(zip(("account", "asset"), exchange.indices, strict=True))


def find_market_record(exchange: Exchange, results: BlockResults) -> Json:
    if exchange.route == "accounts/N/grant-status":
        return results.grant_statuses.get(exchange.index)
    if exchange.route == "accounts/N/holdings/N":
        key = get_holding_key(exchange)
        return next((each for each in results.market["holdings"] if each["key"] == key), None)
    name = exchange.route.split("/")[0]
    return dict(enumerate(results.market[name], int(name == "assets"))).get(exchange.index)


def covers_key(holding: Json, key: Json) -> bool:
    """Whether `holding` has `key`, or proves it absent."""
    lower, upper, value = (
        (each["account"], each["asset"]) for each in (holding["key"], holding["next_key"], key)
    )
    return lower <= value < upper if lower < upper else value >= lower or value < upper


def verify_market_leaf(proof: Json, summary: Json, name: str, leaf_index: int) -> list[Json]:
    """Returns the proven leaf. `proof` is None if `leaf_index` is outside the tree."""
    tree = GRANT_STATUS_TREE if name == "grant-status" else MARKET_TREES[name]
    root = proofs.index_roots(summary).get(tree.root_kind, {"leaf_count": 0})
    if proof is None and leaf_index >= root["leaf_count"]:
        return []
    if proof is None or verify_leaf(proof, tree.encode_leaf, root) != leaf_index:
        raise ProofError(f"the proof is not that of leaf {leaf_index} of {name}")
    return list(proof["leaf"])


def verify_market_record(exchange: Exchange, summary: Json) -> Json:
    """Returns the proven record, or None if it is proven absent."""
    proof, segments = exchange.response["proof"]["record"], exchange.route.split("/")
    if exchange.route == "accounts/N/holdings/N":
        leaf_index, key = proof["path"]["leaf_index"] if proof else 0, get_holding_key(exchange)
        leaf = verify_market_leaf(proof, summary, "holdings", leaf_index)
        if proof and not any(covers_key(holding, key) for holding in leaf):
            raise ProofError(f"no holding of leaf {leaf_index} covers {key}")
        return next((holding for holding in leaf if holding["key"] == key), None)
    name = segments[2] if segments[0] == "accounts" else segments[0]
    leaf = verify_market_leaf(proof, summary, name, exchange.index - (name == "assets"))
    return leaf[0] if leaf else None


class MarketResponseChecks(ResponseChecks):
    def check_market_record(self, exchange: Exchange) -> None:
        response = exchange.response

        def get_record() -> Json:
            return find_market_record(exchange, self._chain.get_block(response["height"]).results)

        if proof := response.get("proof"):
            proven = verify_market_record(exchange, self._check_read_state(exchange, proof))
            require_equal("the proven record", proven, get_record())
        if self._is_correct(exchange):
            require_equal("the record", response["record"], get_record())
            require_true(proof or "proof" not in exchange.query, "proof is missing")

    def check_play(self, exchange: Exchange) -> None:
        """Verifies a play as a light client does, and compares it with its later settlement."""
        (height, play_index), proof = exchange.indices, exchange.response["proof"]
        summary = self._check_state(exchange.response["state"])
        if "pending" in proof:
            if exchange.query.get("settled") == "true":
                raise ProofError("the proof is pending, although settled=true")
            play, outcome_indices = self._verify_pending_play(exchange, summary)
        else:
            settled = self._verify_settled_play(exchange, summary)
            play = settled["play"]
            outcome_indices = [result["outcome_index"] for result in settled["results"]]
        plays = self._chain.get_block(height + 1).results.market["settled-plays"]
        require_true(play_index < len(plays), f"block {height + 1} did not settle the proven play")
        require_fields("the settled play", plays[play_index], {"play": play})
        expected = [result["outcome_index"] for result in plays[play_index]["results"]]
        require_equal("the list of proven outcomes", outcome_indices, expected)

    def check_play_absence(self, exchange: Exchange) -> None:
        height, play_index = exchange.indices
        if exchange.response["code"] == "not_found":
            plays = self._chain.get_block(height).results.market["pending-plays"]
            require_true(play_index >= len(plays), "not_found for a play that exists")

    def _verify_pending_play(self, exchange: Exchange, summary: Json) -> tuple[Json, list[int]]:
        (height, play_index), proof = exchange.indices, exchange.response["proof"]["pending"]
        entry_height = proofs.verify_history_entry(proof["history"], summary["history"])
        if {entry_height, summary["ledger"]["height"]} != {height}:
            raise ProofError(f"the state or the history entry is not of height {height}")
        (play,) = verify_market_leaf(proof["play"], summary, "pending-plays", play_index)
        (table,) = verify_market_leaf(proof["table"], summary, "prize-tables", play["table"])
        entry = proof["history"]["leaf"]["block"]["recorded"]
        randomness = proofs.verify_beacon(
            self._chain.id, height + 1, entry["group"], entry["beacon"], proof["beacon"]
        )
        return play, sample_play(randomness, play, table)

    def _verify_settled_play(self, exchange: Exchange, summary: Json) -> Json:
        (height, play_index), proof = exchange.indices, exchange.response["proof"]["settled"]
        if ancestor := proof["ancestor"]:
            proofs.verify_history_entry(ancestor["history"], summary["history"])
            block_id = hash_parts("dervanta/header", encoding.HEADER(ancestor["header"])).hex()
            if block_id != ancestor["history"]["leaf"]["block"]["recorded"]["block_id"]:
                raise ProofError(f"the history entry is not that of header {block_id}")
            summary = ancestor["summary"]
            proofs.verify_summary(summary, ancestor["header"]["parent_state_root"])
        if summary["ledger"]["height"] != height + 1:
            raise ProofError(
                f"the state is of height {summary['ledger']['height']}, not {height + 1}"
            )
        (settled,) = verify_market_leaf(proof["play"], summary, "settled-plays", play_index)
        return settled
