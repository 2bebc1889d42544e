"""What a client takes from its process, and what it leaves to the next one."""

import json
import shutil
import subprocess
import sys

import httpx
import pytest

from basalt_ledger import Client, Transfer, UnavailableError, create_payment_id, format_account_id
from basalt_ledger.payment_ids import get_created_ms

CONCURRENT_READER = """
import asyncio, os, resource, sys
from basalt_ledger import AsyncClient, format_account_id

async def read_accounts():
    async with AsyncClient.from_network_file(sys.argv[1], read_timeout_seconds=120) as client:
        await asyncio.gather(*(client.get_account(format_account_id(one)) for one in range(600)))
        print(len(os.listdir("/dev/fd")))

resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
asyncio.run(read_accounts())
"""


def test_concurrent_calls_leave_file_descriptors(localnet, sdk_environment):
    command = [sys.executable, "-c", CONCURRENT_READER, localnet.network_file]
    assert int(subprocess.check_output(command, env=sdk_environment)) < 192


def test_next_client_of_a_network_file_refuses_an_older_head(
    localnet, client, start_proxy, tmp_path
):
    old_head, is_replaying = httpx.get(f"{localnet.api_urls[0]}/v1/head", trust_env=False), False

    def replay_head(handler, response):
        return old_head if is_replaying and handler.path.startswith("/v1/head") else response

    nodes = [{"api_url": start_proxy(localnet.api_urls[0], replay_head).url}]
    shutil.copy(localnet.directory / "genesis.json", tmp_path)
    (path := tmp_path / "network.json").write_text(json.dumps(localnet.network | {"nodes": nodes}))
    client.wait_for_height(old_head.json()["height"] + 1)
    Client.from_network_file(path).get_head_height()
    is_replaying = True
    with pytest.raises(UnavailableError, match="below the saved height"):
        Client.from_network_file(path).get_head_height()


def test_proves_an_expiry_from_the_senders_history(
    basalt_binary, localnet, client, derive_sender, start_proxy
):
    transfer = Transfer(format_account_id(595), "USD", 1)
    attempt = client.prepare_attempt(*derive_sender(594), transfer, expiry_blocks=0)
    proxy = start_proxy(localnet.api_urls[0])
    command = [basalt_binary, "status", attempt.id, f"--network={localnet.network_file}", "--json"]
    output = subprocess.check_output([*command, f"--node={proxy.url}"])
    assert json.loads(output)["state"] == "expired"
    assert sum(path.startswith("blocks") for path in proxy.paths) < 2


def test_follows_many_successors_in_few_requests(localnet, client, start_proxy):
    now_ms, window_ms = client.get_chain_time_ms(), client.genesis.payment_id_window_ms
    first_id, proxy = create_payment_id(now_ms - 500 * window_ms), start_proxy(localnet.api_urls[0])
    with Client(client.genesis, [proxy.url]) as distant:
        assert (
            get_created_ms(distant.resolve_payment_id(format_account_id(594), first_id)) == now_ms
        )
    assert sum(path.startswith("payments") for path in proxy.paths) < 30
