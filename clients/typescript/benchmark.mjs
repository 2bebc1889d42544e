// The TypeScript half of scripts/benchmark_typescript.py. Prints the seconds of each task as JSON.

import assert from "node:assert/strict";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { Client, SigningKey } from "./dist/index.js";

const [networkFile, sender, recipient, payer, rowCount] = process.argv.slice(2);
const client = Client.fromNetworkFile(networkFile);
const key = SigningKey.fromTestSeed(1, sender);

async function sendTransfer() {
  const transfer = { type: "transfer", to: recipient, currency: "USD", amount: 1n };
  const paymentId = await client.generatePaymentId();
  assert.equal((await client.executeOrder(sender, key, transfer, { paymentId })).state, "credited");
}

async function readBalance() {
  assert.ok((await client.getAccount(recipient)).balances.USD > 1_000_000_000n);
}

async function readStatement() {
  let total = 0n;
  for await (const entry of client.iterateStatement(payer)) total += entry.amount;
  assert.equal(total, BigInt(rowCount));
}

async function readEvents() {
  const options = { accountId: payer, fromHeight: 1, toHeight: await client.getHeadHeight() };
  let debitCount = 0;
  for await (const block of client.iterateEvents(options)) {
    debitCount += block.events.filter((event) => event.kind === "debit").length;
  }
  assert.equal(debitCount, Number(rowCount));
}

async function measureTask(runTask, repeatCount) {
  const [startedAt, startedCpu] = [performance.now(), process.cpuUsage()];
  for (let index = 0; index < repeatCount; index++) await runTask();
  const { user, system } = process.cpuUsage(startedCpu);
  return [(performance.now() - startedAt) / 1e3 / repeatCount, (user + system) / 1e6 / repeatCount];
}

await sendTransfer();
const transfer = await measureTask(sendTransfer, 5);
const balance = await measureTask(readBalance, 200);
// The monitor's timer costs about 30 ms of CPU time a second.
const delays = monitorEventLoopDelay({ resolution: 1 });
delays.enable();
const statement = await measureTask(readStatement, 1);
const events = await measureTask(readEvents, 1);
console.error(`Longest delay of the event loop: ${(delays.max / 1e6).toFixed(0)} ms`);
console.log(JSON.stringify({ transfer, balance, statement, events }));
