"""Checks of single responses against the verified chain.

A correct node's response must equal the model's in every field. A Byzantine node's response must
either fail verification, or prove only what the model has.
"""

from collections.abc import Iterator

from audit import encoding, proofs
from audit.chain import Chain, get_leaf, require_equal, require_fields, require_true
from audit.crypto import ProofError, verify_leaf
from audit.encoding import Json, split_variant
from audit.items import BURNED_ITEM
from audit.lists import LIST_ROUTES, compute_list, is_index_refusal
from audit.readers import MALFORMED_REQUESTS
from audit.record import Exchange, Record
from audit.winners import split_ticket_list

RECORD_ROUTES = ("accounts/N", "items/N", "collections/N", "draws/N")
ACCOUNT_TREE_ROUTES = tuple(f"accounts/N/{name}" for name in encoding.ACCOUNT_TREES)
MARKET_RECORD_ROUTES = (
    *("assets/N", "prize-tables/N", "offers/N", "grants/N"),
    *("accounts/N/grant-status", "accounts/N/holdings/N"),
)
STATE_ROUTES = (
    *MARKET_RECORD_ROUTES,
    *RECORD_ROUTES,
    *ACCOUNT_TREE_ROUTES,
    *LIST_ROUTES,
    "state",
    "draws/N/tickets",
    "validators",
    "groups",
)
DEFAULT_PAGE_SIZE = 50
CLOCK_ERROR_MS = 20  # Between the recorder's system clock and a node's own time.


def parse_event_id(event_id: str) -> tuple[int, int]:
    height, index = event_id.split("-")
    return int(height), int(index)


def is_current_read(exchange: Exchange) -> bool:
    """Whether a successful response claims that the node is synced."""
    if exchange.route == "status":
        return bool(exchange.response["synced"])
    return exchange.route in STATE_ROUTES and exchange.query.get("allow_stale") != "true"


class ResponseChecks:
    def __init__(self, record: Record, chain: Chain) -> None:
        self._record, self._chain = record, chain
        self._transactions = {each.encoded: each for each in record.transactions}

    def _is_correct(self, exchange: Exchange) -> bool:
        return exchange.node not in self._record.byzantine_nodes

    def _check_state(self, state: Json) -> Json:
        """Returns the verified summary."""
        proofs.verify_state(self._chain.id, self._chain.group_keys, state)
        statement = state["certificate"]["statement"]
        block = self._chain.get_block(statement["height"])
        name = f"certified state {statement['height']}"
        require_fields(name, statement, block.statement)
        require_fields(name, state["certificate"], {"group_id": block.group["group_id"]})
        require_fields(name, state["summary"]["ledger"], block.ledger_summary)
        if block.time.version >= 4:
            expected_time = {"confirmed_time_ms": block.time.confirmed_time_ms}
            require_fields(name, state["summary"]["extension"], expected_time)
        return state["summary"]

    def _check_read_state(self, exchange: Exchange, proof: Json) -> Json:
        """Returns the verified summary of a proof that must be of the response's height."""
        summary = self._check_state(proof["state"])
        if summary["ledger"]["height"] != exchange.response["height"]:
            raise ProofError(f"the proof is of height {summary['ledger']['height']}")
        return summary

    def check_beacon(self, exchange: Exchange) -> None:
        require_fields(
            "the beacon", exchange.response, self._chain.get_block(exchange.index).beacon
        )

    def check_block(self, exchange: Exchange) -> None:
        if exchange.route == "status":
            tip = exchange.response["executed_tip"]
            require_fields("executed_tip", tip, self._chain.get_block(tip["height"]).statement)
            expected = self._chain.get_block(exchange.response["height"]).statement
        else:
            expected = self._chain.get_block(exchange.index).response
        require_fields(f"block {expected['height']}", exchange.response, expected)

    def check_certified_history(self, exchange: Exchange) -> None:
        response = exchange.response
        if not response["state"]:
            return
        history_root = self._check_state(response["state"])["history"]
        if exchange.route == "history/blocks/N":
            height = proofs.verify_history_entry(response["proof"], history_root)
            if height != exchange.index:
                raise ProofError(f"the history entry is of height {height}")
            expected = self._record.reference["history"][height - 1]["proof"]["leaf"]
            require_fields("the history entry", response["proof"]["leaf"], expected)
        elif exchange.route == "history/draws/N":
            draw = proofs.verify_finished_draw(response["proof"], history_root, exchange.index)
            require_fields("the finished draw", draw, self._chain.ledger.draws[exchange.index])

    def _check_outcome(self, transaction_id: str, expiry: int, status: str, height: int) -> None:
        """Checks a status that a correct node reported at `height`."""
        if status not in ("applied", "failed", "expired"):
            return
        self._chain.get_block(height)
        expected = "expired" if expiry <= height else "pending"
        if transaction_id in self._chain.receipts:
            receipt_height, _, receipt = self._chain.receipts[transaction_id]
            if receipt_height <= height:
                expected = split_variant(receipt["outcome"])[0]
        require_equal(f"the status of {transaction_id} at height {height}", status, expected)

    def check_submission(self, exchange: Exchange) -> None:
        height, results = exchange.response["height"], exchange.response["results"]
        for encoded, result in zip(exchange.request["transactions"], results, strict=True):
            transaction = self._transactions[encoded]
            require_equal("the transaction ID", result["id"], transaction.id)
            self._check_outcome(transaction.id, transaction.expiry, result["status"], height)
            is_malformed = result.get("error", {}).get("code") == "malformed_transaction"
            require_true(not is_malformed, f"a well-formed transaction has the result {result}")

    def check_receipts(self, exchange: Exchange) -> None:
        response = exchange.response
        root = self._check_state(response["state"])["history"] if response["state"] else None
        for query, result in zip(exchange.request["queries"], response["results"], strict=True):
            transaction_id, expiry, status = query["id"], query["expiry"], result["status"]
            expected = self._chain.receipts.get(transaction_id)
            if status in ("applied", "failed"):
                proven = proofs.verify_receipt(result["receipt_proof"], root, transaction_id)
                require_equal("the proven receipt", proven, expected)
            elif status == "expired":
                proofs.verify_expiry(result["expiry_proof"], root, transaction_id, expiry)
                require_equal("the receipt of an expired transaction", expected, None)
            if self._is_correct(exchange):
                self._check_outcome(transaction_id, expiry, status, response["height"])

    def _check_leaf(self, proof: Json, ledger: Json, table: str, index: int) -> None:
        leaf_index = verify_leaf(proof, encoding.TABLE_LEAVES[table], ledger[table])
        if leaf_index != index // encoding.RECORDS_PER_LEAF[table]:
            raise ProofError(f"leaf {leaf_index} does not hold record {index}")
        leaf = get_leaf(self._chain.get_block(ledger["height"]).results, table, leaf_index)
        require_equal("the proven leaf", proof["leaf"], leaf)

    def check_record(self, exchange: Exchange) -> None:
        response, table, index = exchange.response, exchange.route.split("/")[0], exchange.index
        if proof := response.get("proof"):
            ledger = self._check_read_state(exchange, proof)["ledger"]
            self._check_leaf(proof["record"], ledger, table, index)
        if self._is_correct(exchange):
            results = self._chain.get_block(response["height"]).results
            name = f"the record at height {response['height']}"
            require_true(index < len(results.tables[table]), f"{name} does not exist")
            require_fields(name, response, {"listing": None} | results.tables[table][index])
            is_removed = table == "draws" and index in results.removed_draws
            require_true(proof or is_removed or "proof" not in exchange.query, "proof is missing")

    def check_account_tree(self, exchange: Exchange) -> None:
        response, name, index = exchange.response, exchange.route.split("/")[-1], exchange.index
        tree = encoding.ACCOUNT_TREES[name]

        def get_record() -> Json:
            return self._chain.get_block(response["height"]).results.account_trees[name].get(index)

        if proof := response.get("proof"):
            summary = self._check_read_state(exchange, proof)
            root = proofs.index_roots(summary)[tree.root_kind]
            if verify_leaf(proof["record"], tree.encode_leaf, root) != index:
                raise ProofError(f"the leaf is not that of account {index}")
            expected = [record] if (record := get_record()) else []
            require_equal("the proven leaf", proof["record"]["leaf"], expected)
        if self._is_correct(exchange):
            require_fields(f"the {name} record", response, get_record() or tree.default_record)
            require_true(proof or "proof" not in exchange.query, "proof is missing")

    def check_balances(self, exchange: Exchange) -> None:
        summary = exchange.response["summary"]
        state_root = self._chain.get_block(exchange.request["height"]).state_root
        proofs.verify_summary(summary, state_root)
        accounts, account_proofs = exchange.request["accounts"], exchange.response["proofs"]
        if len(account_proofs) != len(accounts):
            raise ProofError(f"{len(accounts)} accounts have {len(account_proofs)} proofs")
        for account_id, proof in zip(accounts, account_proofs, strict=True):
            self._check_leaf(proof, summary["ledger"], "accounts", account_id)

    def check_absence(self, exchange: Exchange) -> None:
        height, table = exchange.response["height"], exchange.route.split("/")[0]
        records = self._chain.get_block(height).results.tables[table]
        is_absent = exchange.index >= len(records) or records[exchange.index] == BURNED_ITEM
        require_true(is_absent, f"404 for a record that exists at height {height}")

    def check_freshness(self, exchange: Exchange) -> None:
        height = exchange.response["height"]
        min_height = int(exchange.query.get("min_height", 0))
        require_true(height >= min_height, f"height {height} is below min_height")
        if not is_current_read(exchange):
            return
        timestamp_ms = self._chain.get_block(height).timestamp_ms + CLOCK_ERROR_MS
        age_ms = exchange.start_ms - timestamp_ms
        max_age_ms = max(15_000, 3 * self._chain.parameters["round_interval_ms"])
        require_true(age_ms <= max_age_ms, f"height {height} is stale by {age_ms:.0f} ms")
        if exchange.process_index is not None:
            start_ms = self._record.processes[exchange.process_index].start_ms
            require_true(timestamp_ms >= start_ms, f"height {height} predates the node's start")

    def check_tickets(self, exchange: Exchange) -> None:
        results = self._chain.get_block(exchange.response["height"]).results
        purchase_count = results.tables["draws"][exchange.index]["purchase_count"]
        expected = self._chain.ledger.purchases[exchange.index][:purchase_count]
        require_equal("the ticket list", exchange.response["purchases"], expected)

    def check_ticket_proof(self, exchange: Exchange) -> None:
        proof, draw_id = exchange.response["proof"], exchange.index
        history_root = self._check_state(exchange.response["state"])["history"]
        draw = proofs.verify_finished_draw(proof["draw"], history_root, draw_id)
        require_fields("the finished draw", draw, self._chain.ledger.draws[draw_id])
        leaves = split_ticket_list(self._chain.ledger.purchases[draw_id])
        root = {"leaf_count": len(leaves), "hash": draw["ticket_list_hash"]}
        indices = [verify_leaf(each, encoding.TICKET_LEAF, root) for each in proof["leaves"]]
        if self._is_correct(exchange):
            buyer = int(exchange.query["account"])
            expected = [
                index
                for index, leaf in enumerate(leaves)
                if any(purchase["buyer"] == buyer for purchase in leaf["purchases"])
            ]
            require_equal("the list of leaf indices", indices, expected)

    def check_winners(self, exchange: Exchange) -> None:
        results = self._chain.get_block(exchange.response["beacon_height"]).results
        status, fields = split_variant(results.tables["draws"][exchange.index]["status"])
        require_equal("the status at beacon_height", status, "settled")
        expected = {"beacon_height": fields["closing_height"] + 1, "winners": fields["winners"]}
        require_fields("the draw", exchange.response, expected)

    def _generate_events(self, first_height: int, last_height: int) -> Iterator[Json]:
        for height in range(first_height, last_height + 1):
            block = self._chain.get_block(height)
            events = [("beacon", block.beacon), ("block", block.response)]
            events += [("draw", change) for change in block.results.draw_changes]
            for index, (topic, data) in enumerate(events):
                yield {"id": f"{height}-{index}", "topic": topic, "data": data}

    def check_events(self, exchange: Exchange) -> None:
        # statement_checks.py checks the streams of accounts.
        if not exchange.response or "account" in exchange.query:
            return
        start_id = parse_event_id(exchange.query["last_event_id"])
        end_id = parse_event_id(exchange.response[-1]["id"])
        topics = exchange.query["topics"].split(",")
        expected = {
            event["id"]: event
            for event in self._generate_events(start_id[0], end_id[0])
            if event["topic"] in topics and start_id < parse_event_id(event["id"]) <= end_id
        }
        events = [event for event in exchange.response if event["data"] is not None]
        require_equal("the list of event IDs", [event["id"] for event in events], list(expected))
        for event in events:
            require_equal("an event", event, expected[event["id"]])

    def check_list_page(self, exchange: Exchange) -> None:
        entries = compute_list(exchange, self._chain)
        require_equal("the page", exchange.response["entries"], entries[:DEFAULT_PAGE_SIZE])

    def check_bonds(self, exchange: Exchange) -> None:
        # A validator whose safety log was restored from a backup counts as faulty.
        faulty_nodes = self._record.byzantine_nodes + [
            process.node
            for process in self._record.processes
            if process.safety_log == "old" and process.start_ms < exchange.end_ms
        ]
        expected = {"stage": "active", "bond": self._chain.parameters["bond"]}
        for entry in exchange.response["entries"]:
            if entry["validator"] not in faulty_nodes:
                require_fields(f"validator {entry['validator']}", entry, expected)

    def check_error(self, exchange: Exchange) -> None:
        if exchange.route in ("status", "diagnosis"):
            require_equal("the HTTP status", exchange.status, 200)
        if exchange.status != 200:
            field_names = sorted(exchange.response)
            if is_index_refusal(exchange):
                require_true("first_height" in field_names, "an index's 410 has no first_height")
                field_names.remove("first_height")
            require_equal("the list of error fields", field_names, ["code", "height", "message"])
            require_true(exchange.status != 500, f"HTTP status 500 with {exchange.response}")
        for target, request, status, code in MALFORMED_REQUESTS:
            if (exchange.target, exchange.request) == (target, request):
                require_equal("the HTTP status", exchange.status, status)
                require_equal("the error code", exchange.response["code"], code)
        encoded = (exchange.request or {}).get("transaction")
        if encoded in self._record.malformed_transactions and exchange.status != 429:
            name = f"the error code for {self._record.malformed_transactions[encoded]}"
            require_equal(name, exchange.response.get("code"), "malformed_transaction")
