"""Every command that pays is interrupted, and repeated under a fault. Its report must be true."""

import base64
import itertools
import json
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import httpx
import pytest

from basalt_ledger import (
    BasaltError,
    ChangeAccount,
    Client,
    CoSignedOrder,
    Hold,
    Leg,
    OutcomeUnknownError,
    Payment,
    RejectedError,
    RotateKey,
    SigningKey,
    Transfer,
    create_payment_id,
    format_account_id,
)

OPENING_BALANCE, AMOUNT = 1_000_000_000, 100
PAID, NO_EFFECT, UNKNOWN = 0, 1, 3
COMMANDS = ["transfer", "pay", "hold create", "hold settle", "execute_order", "submit_attempt"]
# The first run ends after its submission has executed, or while a proxy delays it.
INTERRUPTIONS = ["executed", "delayed"]
FAULTS = [
    "failing signer",
    "wrong key",
    "frozen sender",
    "closed recipient",
    "stale node",
    "slow node",
    "lying node",
    "pruned history",
    "expired id",
]
FIRST_RUN_SECONDS, FAULTY_NODE_SECONDS = 15, 8


class FailingSigner:
    def __init__(self, key):
        self.public_key = key.public_key

    def sign_messages(self, _messages):
        return []


@dataclass
class Case:
    command: str
    interruption: str
    fault: str
    number: int
    binary: Path
    localnet: object
    client: Client
    start_node: object
    directory: Path
    submissions: list = field(default_factory=list)

    def __post_init__(self):
        self.sender, self.recipient = (format_account_id(2 * self.number + one) for one in (0, 1))
        self.key = self.derive_key(self.sender)
        age_ms = 2 * self.client.genesis.payment_id_window_ms if self.fault == "expired id" else 0
        self.payment_id = create_payment_id(self.client.get_chain_time_ms() - age_ms - 10_000)
        self.has_submission = threading.Event()
        if self.command == "hold settle":
            legs = [Leg(self.sender, self.recipient, "USD", AMOUNT)]
            expiry_ms = self.client.get_chain_time_ms() + 86_400_000
            terms = Hold(legs, settler=self.sender, expires_at_ms=expiry_ms)
            self.hold_id = self.execute_setup(self.sender, self.key, terms).id

    def derive_key(self, account):
        return SigningKey.from_test_seed(self.localnet.network["test_accounts"]["seed"], account)

    def execute_setup(self, sender, key, operation):
        payment_id = self.client.generate_payment_id()
        return self.client.execute_order(sender, key, operation, payment_id=payment_id)

    def change_account(self, account, change):
        controller, key = self.client.get_controller(account), self.derive_key(None)
        self.execute_setup(controller, key, ChangeAccount(account, change))

    def forward_request(self, handler):
        names = [name for name in ("Accept", "Content-Type") if name in handler.headers]
        headers = {name: handler.headers[name] for name in names}
        url = self.localnet.api_urls[0] + handler.path
        options = {"headers": headers, "trust_env": False, "verify": False, "timeout": 30}
        with suppress(httpx.TransportError):
            return httpx.request(handler.command, url, content=handler.body, **options)

    def start_proxy(self, handle_request):
        return self.start_node(dict.fromkeys(("", "epochs", "head"), handle_request)).url

    def run_order(self, api_urls, timeout_seconds=60, fault=None):
        """Return the exit status, or its equivalent for an SDK call. None is a killed first run."""
        if self.command in ("execute_order", "submit_attempt"):
            return self.call_sdk(api_urls, timeout_seconds, fault)
        leg = f"--leg={self.sender},{self.recipient},USD,1"
        arguments = {
            "transfer": [f"--from={self.sender}", f"--to={self.recipient}", "--amount=1"],
            "pay": [leg],
            "hold create": [leg, f"--settler={self.sender}", "--expires-in=86400"],
        }.get(self.command) or [self.hold_id]
        arguments += [f"--payment-id={self.payment_id}", f"--timeout={timeout_seconds}"]
        arguments += [f"--network={self.localnet.network_file}", f"--node={','.join(api_urls)}"]
        arguments += ["--use-successor"] * (self.fault == "expired id")
        arguments += {
            "failing signer": ["--key=command:false"],
            "wrong key": [f"--key={self.directory / 'wrong.key'}"],
        }.get(fault, [])
        command = [self.binary, *self.command.split(), *arguments]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            if fault == "kill":
                self.has_submission.wait(timeout_seconds)
                process.kill()
                return None
            return process.wait()

    def call_sdk(self, api_urls, timeout_seconds, fault):
        keys = {"failing signer": FailingSigner(self.key), "wrong key": SigningKey(bytes(32))}
        terms = self.sender, keys.get(fault, self.key), Transfer(self.recipient, "USD", AMOUNT)
        timeout_seconds = 3 if fault == "kill" else timeout_seconds
        options = {"transaction_timeout_seconds": timeout_seconds}
        with Client(self.client.genesis, api_urls, **options) as client:
            try:
                if self.command == "execute_order":
                    client.execute_order(*terms, payment_id=self.payment_id)
                else:
                    payment_id = client.resolve_payment_id(self.sender, self.payment_id)
                    client.submit_attempt(client.prepare_attempt(*terms, payment_id=payment_id))
            except BasaltError as error:
                return NO_EFFECT if isinstance(error, RejectedError) else UNKNOWN
        return PAID

    def intercept_submission(self, handler):
        if not handler.path.startswith("/v1/transactions?"):
            return None if self.has_submission.is_set() else self.forward_request(handler)
        self.submissions.append(handler)
        if self.interruption == "executed":
            self.forward_request(handler)
        self.has_submission.set()
        return None

    def answer_with_fault(self, handler):
        is_about_order = "/payments" in handler.path or "/transactions" in handler.path
        if self.fault == "stale node":
            is_head = handler.path.startswith("/v1/head")
            return self.old_head if is_head else {"status": 503, "code": "node_behind"}
        if self.fault == "slow node":
            time.sleep(1.2)
        elif is_about_order and self.fault == "lying node":
            return {"status": 409, "code": "account_frozen", "disposition": "rejected"}
        elif is_about_order and self.fault == "pruned history":
            return {"status": 410, "code": "not_retained"}
        return self.forward_request(handler)

    def count_effects(self):
        """Count the payments or holds of the order, behind a read barrier."""
        with Client(self.client.genesis, self.localnet.api_urls) as client:
            if self.command == "hold create":
                return len(client.get_account(self.sender).holds or ())
            return (client.get_account(self.recipient).balances["USD"] - OPENING_BALANCE) // AMOUNT

    def check_reports(self):
        name, api_urls = (self.command, self.interruption, self.fault), self.localnet.api_urls
        self.old_head = httpx.get(f"{api_urls[0]}/v1/head", trust_env=False)
        proxy_url = self.start_proxy(self.intercept_submission)
        while not self.has_submission.is_set():
            assert self.run_order([proxy_url], FIRST_RUN_SECONDS, "kill") != NO_EFFECT, name
        account, changes = {
            "frozen sender": (self.sender, ["freeze", "unfreeze"]),
            "closed recipient": (self.recipient, ["close", "reopen"]),
        }.get(self.fault, (None, []))
        if account:
            self.change_account(account, changes[0])
        urls, timeout_seconds = api_urls, 60
        if self.fault.endswith(("node", "history")):
            urls = [self.start_proxy(self.answer_with_fault)]
            urls += api_urls[:1] * (self.fault == "stale node")
            timeout_seconds = 60 if self.fault == "stale node" else FAULTY_NODE_SECONDS
        was_paid = self.count_effects() == 1
        status = self.run_order(urls, timeout_seconds, self.fault)
        if account:
            self.change_account(account, changes[1])
        self.forward_request(self.submissions[0])
        expected = {PAID: [1], NO_EFFECT: [0], UNKNOWN: [0, 1]}[status]
        assert self.count_effects() in expected, (name, status)
        if was_paid and urls is api_urls and self.command != "submit_attempt":
            assert status == PAID, name
        assert (self.run_order(api_urls), self.count_effects()) == (PAID, 1), name
        return status


def test_reported_outcome_agrees_with_the_ledger_and_a_repeat_pays_once(
    start_localnet, start_mock_node, basalt_binary, tmp_path
):
    localnet = start_localnet("--block-interval-ms=200")
    SigningKey.generate_file(tmp_path / "wrong.key")
    rows = list(itertools.product(COMMANDS, INTERRUPTIONS, FAULTS))
    with Client.from_network_file(localnet.network_file) as client:
        context = basalt_binary, localnet, client, start_mock_node, tmp_path
        with ThreadPoolExecutor(12) as pool:
            statuses = pool.map(
                lambda i: Case(*rows[i], i, *context).check_reports(), range(len(rows))
            )
            assert set(statuses) == {PAID, NO_EFFECT, UNKNOWN}


def run_wallet(binary, localnet, *arguments):
    command = [binary, *arguments, f"--network={localnet.network_file}"]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_hold_repeats_under_its_first_id_and_under_the_successor(basalt_binary, localnet, client):
    age_ms = client.genesis.payment_id_window_ms + 60_000
    first_id = create_payment_id(client.get_chain_time_ms() - age_ms)
    command = ["hold", "create", "--leg=580,581,USD,1", "--settler=580", "--expires-in=86400"]
    command += ["--use-successor", "--json"]
    first = run_wallet(basalt_binary, localnet, *command, f"--payment-id={first_id}")
    receipt, printed_id = json.loads(first.stdout), re.findall(r"Payment id (\S+)", first.stderr)[0]
    assert printed_id.startswith(str(first_id))
    for payment_id in (printed_id, receipt["payment_id"]):
        repeat = run_wallet(basalt_binary, localnet, *command, f"--payment-id={payment_id}")
        assert (repeat.returncode, json.loads(repeat.stdout)["id"]) == (0, receipt["id"])


def test_settlement_repeats_without_the_transaction_of_its_hold(
    basalt_binary, localnet, client, start_proxy
):
    creation = ["hold", "create", "--leg=582,583,USD,1", "--settler=584", "--expires-in=86400"]
    hold_id = run_wallet(basalt_binary, localnet, *creation).stdout.strip()

    def hide_hold(handler, response):
        is_hidden = handler.path.startswith(f"/v1/transactions/{hold_id[:96]}")
        return {"status": 410, "code": "not_retained"} if is_hidden else response

    command = ["hold", "settle", hold_id, f"--payment-id={client.generate_payment_id()}", "--json"]
    command += [f"--node={start_proxy(localnet.api_urls[0], hide_hold).url}"]
    first, repeat = (json.loads(run_wallet(basalt_binary, localnet, *command).stdout) for _ in "ab")
    assert (repeat.get("id"), repeat.get("is_repeat")) == (first["id"], True)


def test_stale_node_hides_no_closure(basalt_binary, localnet, start_proxy):
    account, url = format_account_id(587), localnet.api_urls[0]
    old_state = httpx.get(f"{url}/v1/accounts/{account}?proof=true&balances=false", trust_env=False)
    assert run_wallet(basalt_binary, localnet, "account", "close", account).returncode == 0

    def replay_state(handler, response):
        return old_state if handler.path.startswith(f"/v1/accounts/{account}?") else response

    command = ["transfer", "--from=586", f"--to={account}", "--amount=1"]
    command += [f"--node={start_proxy(url, replay_state).url}"]
    assert run_wallet(basalt_binary, localnet, *command).returncode == 1


@pytest.mark.parametrize("fault", ["omitted flag", "missing route", "other leaf"])
def test_lying_node_omits_no_closure(basalt_binary, localnet, client, start_proxy, fault):
    account, url, paths = format_account_id(593), localnet.api_urls[0], []
    others = [format_account_id(number) for number in [*range(300), *range(10**6, 10**6 + 300)]]
    assert run_wallet(basalt_binary, localnet, "account", "close", account).returncode == 0
    expected = [account, *(one for one in others[:300] if client.get_account(one).is_closed)]

    def omit_closures(handler, response):
        paths.append(handler.path)
        if "/leaves" in handler.path and fault == "missing route":
            return {"status": 404, "code": "route_not_found"}
        if "/leaves" in handler.path and fault == "other leaf":
            open_account = format_account_id(593 - client.genesis.shard_count)
            body = json.loads(handler.body.decode().replace(f'"{account}"', f'"{open_account}"'))
            return httpx.post(url + handler.path, json=body, trust_env=False, timeout=60)
        return response.json() | {"closed": []} if "/flags" in handler.path else response

    with Client(client.genesis, [start_proxy(url, omit_closures).url]) as misled:
        assert misled.list_closed_accounts([account, *others]) == expected
    if fault == "omitted flag":
        assert len(paths) < len(others)


def test_refused_batch_of_leaves_delays_no_other(localnet, client, start_proxy):
    shard_count, batch_count = client.genesis.shard_count, 12
    unopened = [(10**6 + index) * shard_count + 1 for index in range(1024 * batch_count)]
    accounts = [format_account_id(number) for number in [10**6 * shard_count, *unopened]]
    has_all_batches, batch_bodies, wait_results = threading.Event(), set(), []

    def refuse_first_shard(handler, response):
        if accounts[0] in handler.path:
            wait_results.append(has_all_batches.wait(10))
        elif accounts[0].encode() in handler.body:
            return {"status": 413, "code": "request_too_large"}
        elif "/leaves" in handler.path:
            batch_bodies.add(handler.body)
            if len(batch_bodies) == batch_count:
                has_all_batches.set()
        return response

    proxy = start_proxy(localnet.api_urls[0], refuse_first_shard)
    with Client(client.genesis, [proxy.url]) as proxied:
        assert proxied.list_closed_accounts(accounts) == []
    assert set(wait_results) == {True}


def test_forbidden_submission_is_not_temporary(client, derive_sender, start_mock_node):
    attempt = client.prepare_attempt(
        *derive_sender(588), Transfer(format_account_id(589), "USD", 1)
    )
    node = start_mock_node(
        {key: {"status": 403, "code": "forbidden"} for key in ("", "epochs", "head")}
    )
    with Client(client.genesis, [node.url]) as refused, pytest.raises(OutcomeUnknownError) as error:
        refused.submit_attempt(attempt)
    assert (error.value.code, error.value.is_temporary) == ("forbidden", False)


def test_batch_with_a_key_proof_is_divided_by_size(client, derive_sender):
    sender, key = derive_sender(590)
    payment = Payment([Leg(sender, format_account_id(591), "USD", 1)] * 16)
    attempts = [client.prepare_attempt(sender, key, payment) for _ in range(1200)]
    rotation = RotateKey(SigningKey(bytes([7]) * 32).public_key)
    attempts.append(client.prepare_attempt(*derive_sender(592), rotation))
    assert [one for one in client.submit_attempts(attempts) if isinstance(one, Exception)] == []


@pytest.mark.xfail(strict=True, reason="an id is unique only for one sender")
def test_paid_id_is_not_pending_under_another_account(client, derive_sender):
    recipient, payment_id = format_account_id(597), client.generate_payment_id()
    client.execute_order(*derive_sender(596), Transfer(recipient, "USD", 1), payment_id=payment_id)
    assert client.get_payment(recipient, payment_id).state != "pending"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the look-up of an id takes no terms")
def test_id_of_an_unpaid_order_is_not_credited(client, derive_sender):
    (customer, key), recipient = derive_sender(598), format_account_id(599)
    payment = Payment([Leg(customer, recipient, "USD", AMOUNT)], valid_until_ms=2**47)
    order = CoSignedOrder(customer, client.generate_payment_id(), payment)
    client.execute_order(customer, key, Transfer(recipient, "USD", 1), payment_id=order.payment_id)
    assert client.get_payment(customer, order.payment_id).state != "credited"


@pytest.mark.xfail(strict=True, reason="only the hold's transaction shows a settler its terms")
def test_settler_with_its_own_token_settles_a_pruned_hold(
    basalt_binary, localnet, start_proxy, monkeypatch
):
    settler = format_account_id(578)
    creation = ["hold", "create", "--leg=576,577,USD,1", f"--settler={settler}", "--expires-in=600"]
    hold_id = run_wallet(basalt_binary, localnet, *creation).stdout.strip()
    claims = base64.urlsafe_b64encode(json.dumps({"accounts": [settler]}).encode())
    monkeypatch.setenv("BASALT_TOKEN", f"e30.{claims.decode().rstrip('=')}.e30")

    def hide_hold(handler, response):
        is_hidden = handler.path.startswith(f"/v1/transactions/{hold_id[:96]}")
        return {"status": 410, "code": "not_retained"} if is_hidden else response

    node = f"--node={start_proxy(localnet.api_urls[0], hide_hold).url}"
    assert run_wallet(basalt_binary, localnet, "hold", "settle", hold_id, node).returncode == 0
