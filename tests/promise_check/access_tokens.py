"""The tokens of docs/access.md, issued as a back end would, and record.py's actions for them."""

import base64
import json
import os
import random
import threading
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from ledger_format import Json
from primitives import SigningKey

if TYPE_CHECKING:
    from record import Workload

TOKEN_VARIABLE = "BASALT_TOKEN"
ISSUER_KEY = SigningKey(b"promise check: test token issuer")
LIFETIME_SECONDS = 86_400  # Above the greatest error of a node's clock.


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def issue_token(chain_id: str, key: SigningKey = ISSUER_KEY, **claims: object) -> str:
    defaults = {"aud": chain_id, "sub": "holder", "exp": int(time.time()) + LIFETIME_SECONDS}
    parts = {"typ": "JWT", "alg": "EdDSA"}, defaults | {"transfers_per_second": 100_000} | claims
    message = ".".join(encode_base64url(json.dumps(part).encode()) for part in parts)
    return f"{message}.{encode_base64url(key.sign_message(message.encode()))}"


def write_access_file(path: Path, revoked_ids: list[str]) -> None:
    key = {"kty": "OKP", "crv": "Ed25519", "x": encode_base64url(ISSUER_KEY.public_key)}
    temporary_path = path.with_suffix(".new")
    temporary_path.write_text(json.dumps({"keys": [key], "revoked_ids": revoked_ids}))
    temporary_path.replace(path)


def build_token_headers(token: str | None = None) -> dict[str, str]:
    """Return the header for `token`, or for that of the environment. An empty token has none."""
    token = os.environ.get(TOKEN_VARIABLE) if token is None else token
    return {"Authorization": f"Bearer {token}"} if token else {}


class TokenWorkload:
    """Each call has `expected_refusal`, which is an error code or None."""

    def __init__(self, workload: "Workload", access_file: Path) -> None:
        self.workload, self.client, self.access_file = workload, workload.client, access_file
        self.revocation_times: dict[str, float] = {}  # By token id.
        self.lock = threading.Lock()

    def send_random_request(
        self, token: str, is_in_scope: bool, account_id: str, **context: object
    ) -> None:
        workload, path = self.workload, f"/v1/accounts/{account_id}"
        sender = next(account for account in workload.accounts if account.id == account_id)
        period = {"from_height": workload.choose_past_height(10)}
        listing: Json = {"account": account_id, "listing": next(workload.sequence_numbers)}
        requests: list[tuple[str, str, Json, Json]] = [
            ("account", path, {"proof": "true"}, {"account": account_id}),
            ("statement", f"{path}/statement", period, listing),
            ("events", "/v1/events", period | {"account": account_id}, listing),
        ]
        if not is_in_scope:
            height = period["from_height"]
            restricted_paths = [f"{path}/history", f"{path}/locks", "/v1/status", "/v1/checkpoints"]
            restricted_paths += [f"{path}/payments/{workload.generate_payment_id()}"]
            restricted_paths += [f"/v1/shards/0/chunks/{height}", f"/local/v1/blocks/{height}"]
            requests += [("restricted", other, {}, {"route": other}) for other in restricted_paths]
            requests.append(("restricted", "/v1/events", period | {"shard": 0}, {}))
        with self.client.use_token(token, context):
            if random.random() < 0.2:
                payment_id = workload.generate_payment_id()
                workload.submit_transaction(workload.create_random_transfer(sender, payment_id))
            else:
                operation, request_path, query, request_context = random.choice(requests)
                self.client.send_request(operation, request_path, query, **request_context)

    def use_scoped_token(self) -> None:
        holder, other = random.sample(self.workload.accounts, 2)
        token = issue_token(self.workload.chain_id, accounts=[holder.id])
        self.send_random_request(token, True, holder.id, expected_refusal=None)
        self.send_random_request(token, False, other.id, expected_refusal="forbidden")

    def use_invalid_token(self) -> None:
        chain_id, account_id = self.workload.chain_id, random.choice(self.workload.accounts).id
        claims: Json = {"accounts": [account_id], "roles": ["ledger"]}
        tokens = [
            "",
            issue_token("00" * 32, **claims),
            issue_token(chain_id, SigningKey(os.urandom(32)), **claims),
            issue_token(chain_id, exp=int(time.time()) - LIFETIME_SECONDS, **claims),
        ]
        token = random.choice(tokens)
        self.send_random_request(token, False, account_id, expected_refusal="unauthenticated")

    def use_revoked_token(self) -> None:
        with self.lock:
            if not self.revocation_times or random.random() < 0.1:
                write_access_file(
                    self.access_file, [*self.revocation_times, key := uuid.uuid4().hex]
                )
                self.revocation_times[key] = time.monotonic()
            token_id, revocation_time = random.choice(list(self.revocation_times.items()))
        account_id = random.choice(self.workload.accounts).id
        token = issue_token(self.workload.chain_id, accounts=[account_id], jti=token_id)
        self.send_random_request(
            token,
            True,
            account_id,
            expected_refusal="unauthenticated",
            revocation_time=revocation_time,
        )

    def get_action_rates(self) -> dict[Callable[[], None], float]:
        return {self.use_scoped_token: 3, self.use_invalid_token: 1, self.use_revoked_token: 1}
