// test_installed_package.py provides the network, and runs the tests in its project.

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { Client, formatAccountId, SigningKey } from "basalt-ledger";

export const NETWORK_FILE = "localnet/network.json";
export const OPENING_BALANCE = 1_000_000_000n;
export const network = JSON.parse(readFileSync(NETWORK_FILE, "utf8"));
export const client = Client.fromNetworkFile(NETWORK_FILE, { readTimeoutSeconds: 120 });

/** Returns the id and the key of a funded account. Even numbers are on shard 0. */
export function deriveAccount(accountNumber) {
  const id = formatAccountId(accountNumber);
  return { id, key: SigningKey.fromTestSeed(network.test_accounts.seed, id) };
}

export function createTransfer(recipient, amount, reference = "") {
  return { type: "transfer", to: recipient.id, currency: "USD", amount, reference };
}

export async function sendOrder(sender, operation, options) {
  const paymentId = await client.generatePaymentId();
  return client.executeOrder(sender.id, sender.key, operation, { paymentId, ...options });
}

export async function getBalanceChange(account) {
  return (await client.getAccount(account.id)).balances.USD - OPENING_BALANCE;
}

export async function collectItems(iterator) {
  const items = [];
  for await (const item of iterator) items.push(item);
  return items;
}

/** Serves `handleRequest` until the test ends, and returns the URL. */
export async function startServer(context, handleRequest) {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  return `http://127.0.0.1:${server.address().port}`;
}
