"""Probes and checks of the promises that span a restart of the chain.

Each incarnation has its own history, which check.py compares with that incarnation's chain.
"""

import json
import struct
from pathlib import Path

from check import Checker
from ledger_format import Json, compute_hash, derive_test_key, encode_varint, list_signatures
from record import RecordingClient, Workload
from workload_support import map_concurrently

REPLAYED_TRANSACTION_COUNT = 200


def read_restart(path: Path) -> Json:
    """Return H and the incarnation id of a restart file."""
    restart = json.loads(path.read_text())["restart"]
    encoded = (
        bytes.fromhex(restart["parent"])
        + encode_varint(restart["height"])
        + bytes.fromhex(restart["block_hash"])
    )
    encoded += struct.pack("<I", restart["epoch"]) + encode_varint(restart["resume_height"])
    encoded += struct.pack("<?Q", restart["follows_fork"], restart["created_ms"]) + bytes.fromhex(
        restart["nonce"]
    )
    return {
        "kept_height": restart["height"],
        "resume_height": restart["resume_height"],
        "incarnation_id": compute_hash(120, encoded).hex(),
    }


def complete_cancelled_recoveries(workload: Workload, earlier: Checker, kept_height: int) -> None:
    """Complete each recovery that was pending at H. The model requires a decline."""
    requests = {
        execution.transaction["operation"]["account"]: earlier.transactions[transaction_id]
        for transaction_id, execution in earlier.chain.executions.items()
        if execution.transaction["operation"].get("change") == "request_recovery"
        and execution.result == "transferred"
        and execution.debit_height <= kept_height
    }
    controllers = earlier.chain.operations.get_controllers(kept_height).get("accounts", [])
    controller_ids = {earlier.chain.get_shard(account_id): account_id for account_id in controllers}
    for account_id, request in requests.items():
        if earlier.chain.accounts[account_id].get_status(kept_height).recovery:
            controller = workload.load_genesis_account(
                controller_ids[earlier.chain.get_shard(account_id)]
            )
            operation = request["operation"] | {"change": "complete_recovery"}
            key = workload.create_transaction(
                controller, workload.generate_payment_id(), 20, operation
            )
            signed = workload.transactions[key] | {"key_proofs": request["key_proofs"]}
            body = {"chain_id": earlier.chain_id, "transaction": signed}
            workload.client.send_request("recovery", "/v1/transactions", {"wait": "debit"}, body)


def record_probes(directory: Path, earlier: Checker, restart: Json) -> None:
    """Record requests that a network must refuse between its restart and `basalt
    recovery reopen`.
    """
    network = json.loads((directory.parent / "network.json").read_text())
    with (directory / "probes.jsonl").open("w", buffering=1) as output:
        client = RecordingClient([node["api_url"] for node in network["nodes"]], output)
        client.start_phase("probes", 60)
        for client.incarnation_id in (None, earlier.chain_id):
            for node in range(len(client.api_urls)):
                client.run_on_node(
                    node,
                    lambda: client.send_request("outdated_read", "/v1/head", {"min_height": 1}),
                )
        client.incarnation_id = restart["incarnation_id"]
        workload = Workload(client, network, None)
        undone = [
            transaction
            for transaction_id, transaction in earlier.transactions.items()
            if earlier.outcomes[transaction_id].debit_height > restart["kept_height"]
        ]

        def replay_transaction(transaction: Json) -> None:
            signed = {
                name: value
                for name, value in transaction.items()
                if name not in ("type", "id", "signed_height")
            }
            body = {"chain_id": earlier.chain_id, "transaction": signed}
            client.send_request("replay", "/v1/transactions", {}, body)

        map_concurrently(replay_transaction, undone[:REPLAYED_TRANSACTION_COUNT])
        complete_cancelled_recoveries(workload, earlier, restart["kept_height"])
        registrar = workload.load_genesis_account(workload.genesis["first_registrar_account"])
        for _ in range(8):
            opening = {
                "type": "open_account",
                "public_key": workload.generate_key().public_key.hex(),
            }
            workload.submit_transaction(
                workload.create_transaction(registrar, next(registrar.nonces), 12, opening)
            )


def load_probes(directory: Path) -> list[Json]:
    return [json.loads(line) for line in (directory / "probes.jsonl").read_text().splitlines()]


def check_restart(earlier: Checker, later: Checker, probes: list[Json]) -> None:
    """Report each violation to `later`."""
    kept_height, chain = later.settings["kept_height"], later.chain
    for height, block in earlier.blocks.items():
        if height <= chain.last_height:
            is_kept = block["hash"] == later.blocks[height]["hash"]
            later.expect_equal(
                "Restart: keeps exactly the blocks through H",
                is_kept,
                height <= kept_height,
                None,
                height,
            )
    later.expect_equal(
        "Restart: block H+1 has no chunks",
        later.blocks[kept_height + 1]["chunks"],
        [],
        None,
        kept_height,
    )
    for transaction_id, undone in earlier.chain.executions.items():
        if undone.debit_height > kept_height:
            execution = chain.executions.get(transaction_id)
            is_replayed = execution and any(
                item in list_signatures(undone.transaction)
                for item in list_signatures(execution.transaction)
            )
            later.expect_true(
                "Restart: no earlier signature executes", not is_replayed, id=transaction_id
            )
    registrar_id = chain.genesis["first_registrar_account"]
    registrar_key = derive_test_key(
        later.settings["seed"], registrar_id, registrar_id
    ).public_key.hex()
    for account_id, undone_account in earlier.chain.accounts.items():
        if undone_account.opened_height > kept_height:
            account = chain.find_account(account_id)
            keys = {key for _, key in account.public_keys} if account else {None}
            is_reserved = keys <= {registrar_key, *(key for _, key in undone_account.public_keys)}
            later.expect_true(
                "Restart: no issued number goes to another key",
                is_reserved,
                account=account_id,
                keys=keys,
            )
    for call in (record for record in probes if record["type"] == "call" and record["status"]):
        response, code = call["response"], call["response"].get("code")
        later.statistics[
            f"restart probes: {call['operation']}: {code or response.get('state') or 'success'}"
        ] += 1
        if call["operation"] == "outdated_read":
            is_refused = code == "wrong_incarnation" and response.get("restart_notice")
            later.expect_true(
                "Restart: refuses an earlier incarnation", is_refused, code=code, node=call["node"]
            )
        elif call["operation"] == "submit":
            is_refused = code == "openings_suspended" or response.get("retryable")
            is_refused = is_refused and call["ids"][0] not in chain.executions
            later.expect_true("Restart: openings are suspended", is_refused, response=response)
