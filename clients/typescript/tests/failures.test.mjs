import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { getEventListeners, once } from "node:events";
import { describe, it } from "node:test";
import { promisify } from "node:util";
import { Worker } from "node:worker_threads";
import { Client, Genesis, SigningKey } from "basalt-ledger";
import { runCall } from "./node_modules/basalt-ledger/dist/calls.js";
import { parseInSlices } from "./node_modules/basalt-ledger/dist/json.js";
import { addon } from "./node_modules/basalt-ledger/dist/native.js";
import {
  client,
  createTransfer,
  deriveAccount,
  getBalanceChange,
  NETWORK_FILE,
  network,
  sendOrder,
  startServer,
} from "./support.mjs";

const INVALID_ARGUMENT = { name: "InvalidArgumentError", isRetryable: false };

/** Returns the URL of a proxy of a node. `editBody` returns a body, or nothing for no response. */
function startProxy(context, editBody) {
  return startServer(context, async (request, response) => {
    try {
      const {
        method,
        url,
        headers: { accept = "*/*", "content-type": type = "" },
      } = request;
      const body = method === "POST" ? Buffer.concat(await request.toArray()) : undefined;
      const headers = { accept, "content-type": type };
      const reply = await fetch(network.nodes[0].api_url + url, { method, body, headers });
      const edited = editBody(request, Buffer.from(await reply.arrayBuffer()));
      if (edited)
        response
          .writeHead(reply.status, { "content-type": reply.headers.get("content-type") })
          .end(edited);
    } catch {
      response.destroy();
    }
  });
}

describe("failures", { concurrency: true }, () => {
  it("refuses an amount that is no bigint from 1 to 2^63 - 1", async () => {
    const [sender, recipient] = [200, 201].map(deriveAccount);
    for (const amount of [12.5, 12, "12", Number.NaN, undefined, -1n, 2n ** 64n]) {
      await assert.rejects(
        sendOrder(sender, createTransfer(recipient, amount)),
        INVALID_ARGUMENT,
        `${amount}`,
      );
    }
    for (const amount of [0n, 2n ** 63n]) {
      await assert.rejects(sendOrder(sender, createTransfer(recipient, amount)), {
        isRetryable: false,
      });
    }
    assert.equal(await getBalanceChange(sender), 0n);
    assert.equal(client.genesis.parseAmount("90071992547409.93", "USD"), 2n ** 53n + 1n);
    assert.throws(() => client.genesis.parseAmount("0.001", "USD"), INVALID_ARGUMENT);
    assert.throws(() => client.genesis.parseAmount(0.1, "USD"), INVALID_ARGUMENT);
  });

  it("names the field of an order that has an invalid value", async () => {
    const [sender, recipient] = [200, 201].map(deriveAccount);
    for (const [name, value] of [
      ["amount", -1n],
      ["amount", 2n ** 64n],
      ["reference", "😀".slice(0, 1)],
      ["reference", 88],
      ["reference", null],
      ["to", 201],
    ]) {
      await assert.rejects(sendOrder(sender, { ...createTransfer(recipient, 1n), [name]: value }), {
        ...INVALID_ARGUMENT,
        message: new RegExp(`^${name} `),
      });
    }
    assert.throws(() => client.genesis.parseAmount(12.5, "USD"), /text has the type number/);
  });

  it("refuses invalid arguments and unknown options", async () => {
    const [sender, recipient] = [202, 203].map(deriveAccount);
    const transfer = createTransfer(recipient, 1n);
    for (const startCall of [
      () => client.executeOrder(sender.id, sender.key, transfer),
      () => client.executeOrder(sender.id, sender.key, transfer, { paymentId: "order 88" }),
      () => sendOrder({ id: sender.id }, transfer),
      () => sendOrder({ id: sender.id, key: {} }, transfer),
      () => sendOrder(sender, { ...transfer, currency: "XYZ" }),
      () => sendOrder(sender, { ...transfer, memo: "text" }),
      () => sendOrder(sender, { ...transfer, reference: "x".repeat(65) }),
      () => client.getAccount("BP00-1"),
      () => client.getAccount(1),
      () => client.getAccount(sender.id, { height: 1 }),
      () => client.getAccountAt(sender.id, 1.5),
      () => client.getAccountAt(sender.id, -1),
      () => client.iterateEvents({ fromHeight: Number.NaN }).next(),
      () => client.iterateEvents({ account: sender.id }).next(),
      () => client.iterateEvents({ shards: [2] }).next(),
      () => client.iterateStatement(sender.id, { fromTimeMs: new Date() }).next(),
      async () => new Client(client.genesis, []),
      async () => Client.fromNetworkFile(NETWORK_FILE, { readTimeoutSeconds: 0 }),
      async () => Genesis.fromFile("missing.json"),
      async () => SigningKey.fromSeed(new Uint8Array(31)),
    ]) {
      await assert.rejects(startCall(), INVALID_ARGUMENT, `${startCall}`);
    }
  });

  it("reads a generated key file, and never replaces it", () => {
    const publicKey = SigningKey.generateFile("new.key").formatPublicKey();
    assert.throws(() => SigningKey.generateFile("new.key"), INVALID_ARGUMENT);
    assert.equal(SigningKey.fromFile("new.key").formatPublicKey(), publicKey);
  });

  it("accepts no altered balance, and continues on another node", async (context) => {
    const url = await startProxy(context, (request, body) => {
      if (!request.url.startsWith("/v1/accounts/")) return body;
      // Adds 1 to the opening balance, in the JSON and in the proof's variable-length integer.
      return `${body}`
        .replace('"1000000000"', '"1000000001"')
        .replaceAll("8094ebdc03", "8194ebdc03");
    });
    const account = deriveAccount(204);
    const alone = new Client(client.genesis, [url], { readTimeoutSeconds: 120 });
    await assert.rejects(alone.getAccount(account.id), {
      name: "UnavailableError",
      message: /Merkle path/,
    });
    const urls = [url, network.nodes[1].api_url];
    const withOther = new Client(client.genesis, urls, { readTimeoutSeconds: 120 });
    assert.deepEqual(
      (await withOther.getAccount(account.id)).balances,
      (await client.getAccount(account.id)).balances,
    );
  });

  it("pays once if a submitted payment is aborted and repeated", async (context) => {
    const [sender, recipient] = [206, 207].map(deriveAccount);
    const controller = new AbortController();
    const url = await startProxy(context, (request, body) =>
      request.method === "POST" && request.url.startsWith("/v1/transactions")
        ? controller.abort("shutdown")
        : body,
    );
    const [transfer, paymentId] = [createTransfer(recipient, 3n), await client.generatePaymentId()];
    const options = { paymentId, signal: controller.signal };
    await assert.rejects(
      new Client(client.genesis, [url]).executeOrder(sender.id, sender.key, transfer, options),
      { name: "AbortError", cause: "shutdown", isRetryable: true },
    );
    await sendOrder(sender, transfer, { paymentId });
    assert.equal(await getBalanceChange(recipient), 3n);
  });

  it("closes the requests of an aborted read, statement and feed", async (context) => {
    const { id } = deriveAccount(208);
    for (const startCall of [
      (silent, signal) => silent.getAccount(id, { signal }),
      (silent, signal) => silent.iterateStatement(id, { signal }).next(),
      (silent, signal) => silent.iterateEvents({ fromHeight: 1, signal }).next(),
    ]) {
      const controller = new AbortController();
      let closed;
      const url = await startServer(context, (_, response) => {
        closed ??= once(response, "close");
        controller.abort();
      });
      const silent = new Client(client.genesis, [url]);
      await assert.rejects(startCall(silent, controller.signal), { name: "AbortError" });
      assert.deepEqual(getEventListeners(controller.signal, "abort"), []);
      await closed;
      await assert.rejects(startCall(silent, controller.signal), { name: "AbortError" });
    }
  });

  it("turns a panic into an error, and continues", async () => {
    await assert.rejects(runCall(addon.createPanickingCall), {
      name: "OutcomeUnknownError",
      message: /the SDK panicked/,
    });
    assert.ok((await client.getHeadHeight()) > 0);
  });

  it("survives the termination of a worker thread during a call", async () => {
    const height = (await client.getHeadHeight()) + 2;
    const source = `require("basalt-ledger").Client.fromNetworkFile("${NETWORK_FILE}").waitForHeight(${height});
      require("node:worker_threads").parentPort.postMessage("started");`;
    const worker = new Worker(source, { eval: true });
    await once(worker, "message");
    await worker.terminate();
    assert.ok((await client.waitForHeight(height + 1)) > height);
  });

  it("runs the event loop while it parses a large block", async () => {
    const events = Array.from({ length: 20_000 }, (_, index) => ({
      cursor: `${index}`,
      reference: '],{"cursor":[',
    }));
    let hasLoopRun = false;
    setImmediate(() => {
      hasLoopRun = true;
    });
    const parsed = await parseInSlices(JSON.stringify({ height: 7, events }));
    assert.deepEqual([parsed, hasLoopRun], [[{ height: 7, events: [] }, events], true]);
  });

  it("runs the documented examples, and exits without close", async () => {
    const { stdout } = await promisify(execFile)(process.execPath, ["example.mjs"]);
    assert.match(
      stdout,
      /^credited 1000001250n\n.*credit 1250n order 88\n.*credit 1000001250n\n$/s,
    );
  });
});

describe("a shared signal", () => {
  it("has one listener for any number of calls, and aborts them all", async () => {
    const controller = new AbortController();
    const createCall = () => ({
      start() {},
      cancel() {},
      takeResult: () => null,
      takeMessages: () => null,
    });
    const calls = Array.from({ length: 20 }, () => runCall(createCall, controller.signal));
    assert.equal(getEventListeners(controller.signal, "abort").length, 1);
    controller.abort();
    await Promise.all(calls.map((call) => assert.rejects(call, { name: "AbortError" })));
    assert.equal(getEventListeners(controller.signal, "abort").length, 0);
  });
});
