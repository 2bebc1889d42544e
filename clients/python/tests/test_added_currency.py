"""A currency that a change adds while a client runs."""

import subprocess

from basalt_ledger import Client, SigningKey, Transfer, format_account_id

TREASURY, RECIPIENT = format_account_id(7), format_account_id(2)


def test_pays_in_a_currency_that_a_change_adds(basalt_binary, start_localnet, tmp_path):
    localnet, change = start_localnet("--block-interval-ms=300"), tmp_path / "change.json"
    network = f"--network={localnet.network_file}"
    homes = localnet.directory.glob("nodes/validator-*")
    key = SigningKey.from_test_seed(localnet.network["test_accounts"]["seed"], TREASURY)
    with (
        Client.from_network_file(localnet.network_file) as client,
        Client.from_network_file(localnet.network_file) as sending_client,
    ):
        assert "GBP" not in client.get_account(TREASURY).balances
        for arguments in [
            ["propose", network, "--output", change, f"--add-currency=GBP,3,1000,{TREASURY}"],
            ["approve", change, "--home", *homes],
            ["submit", change, network],
        ]:
            subprocess.run([basalt_binary, "change", *arguments], check=True)
        transfer = Transfer(RECIPIENT, "GBP", 400_500)
        # This client knows only the currencies of the genesis.
        sending_client.submit_attempt(client.prepare_attempt(TREASURY, key, transfer))
        assert client.genesis.parse_amount("0.25", "GBP") == 250
        balances = [client.get_account(account).balances for account in (TREASURY, RECIPIENT)]
        assert [one["GBP"] for one in balances] == [599_500, 400_500]
