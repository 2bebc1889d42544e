import assert from "node:assert/strict";
import { createPrivateKey, createPublicKey, randomBytes, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { describe, it } from "node:test";
import { Client, SigningKey } from "basalt-ledger";
import {
  client,
  collectItems,
  createTransfer,
  deriveAccount,
  getBalanceChange,
  NETWORK_FILE,
  network,
  OPENING_BALANCE,
  sendOrder,
} from "./support.mjs";

/** What precedes an Ed25519 seed in PKCS #8. */
const PKCS8_PREFIX = Buffer.from("302e020100300506032b657004220420", "hex");

describe("payments", { concurrency: true }, () => {
  it("pays once under a payment id, and refuses other terms", async () => {
    const [sender, recipient] = [100, 101].map(deriveAccount);
    const transfer = createTransfer(recipient, 1250n, "order 88");
    const paymentId = await client.generatePaymentId();
    assert.equal((await client.getPayment(sender.id, paymentId)).state, "pending");

    const [first, second] = await Promise.all(
      [client, Client.fromNetworkFile(NETWORK_FILE)].map((one) =>
        one.executeOrder(sender.id, sender.key, transfer, { paymentId }),
      ),
    );
    const repeat = await sendOrder(sender, transfer, { paymentId });
    assert.deepEqual(
      [first.state, first.paymentId, first.operation],
      ["credited", paymentId, transfer],
    );
    assert.deepEqual([second.id, repeat.id, repeat.isRepeat], [first.id, first.id, true]);
    assert.equal(await client.resolvePaymentId(sender.id, paymentId), paymentId);
    assert.equal((await client.getPayment(sender.id, paymentId)).receipt.id, first.id);
    assert.equal((await client.getReceipt(first.id)).creditHeight, first.creditHeight);

    const conflict = await sendOrder(sender, { ...transfer, amount: 1n }, { paymentId }).catch(
      (error) => error,
    );
    assert.deepEqual(
      [conflict.name, conflict.isRetryable, conflict.receipt.operation],
      ["PaymentConflictError", false, transfer],
    );
    assert.deepEqual(await Promise.all([sender, recipient].map(getBalanceChange)), [-1250n, 1250n]);
  });

  it("reports a decline with its exact amount above 2^53", async () => {
    const [sender, recipient] = [102, 103].map(deriveAccount);
    const amount = 2n ** 53n + 1n;
    const error = await sendOrder(sender, createTransfer(recipient, amount)).catch(
      (error) => error,
    );
    assert.deepEqual(
      [error.name, error.message, error.isRetryable],
      ["RejectedError", "insufficient_funds", false],
    );
    assert.deepEqual([error.receipt.state, error.receipt.operation.amount], ["declined", amount]);
  });

  it("verifies an exported receipt, and refuses an edited one", async () => {
    const [sender, recipient] = [104, 105].map(deriveAccount);
    const { id, operation } = await sendOrder(sender, createTransfer(recipient, 77n));
    const content = await client.exportReceipt(id);
    assert.deepEqual((await client.genesis.verifyReceipt(content)).operation, operation);
    await assert.rejects(client.genesis.verifyReceipt(content.replace('"77"', '"78"')), {
      name: "ProofError",
    });
  });

  it("lists a statement of several pages, its period and its events", async () => {
    const [sender, recipient] = [106, 107].map(deriveAccount);
    const reference = ',{"cursor":"[é]"}';
    const legs = Array(16).fill({ from: sender.id, to: recipient.id, currency: "USD", amount: 1n });
    const sendPayment = () => sendOrder(sender, { type: "payment", legs, reference });
    const first = await sendPayment();
    const receipts = await Promise.all(Array.from({ length: 63 }, sendPayment));
    const toHeight = Math.max(...receipts.map((receipt) => receipt.creditHeight));

    const entries = await collectItems(client.iterateStatement(recipient.id));
    const balances = Array.from(
      { length: 1024 },
      (_, index) => OPENING_BALANCE + BigInt(index + 1),
    );
    assert.deepEqual(entries.map((entry) => entry.balance).reverse(), balances);
    assert.ok(entries.every((entry) => entry.reference === reference && entry.amount === 1n));

    const bounds = { fromHeight: first.creditHeight + 1, toHeight };
    const period = await client.getPeriod(recipient.id, bounds);
    assert.deepEqual(
      [period.openingBalances.USD, period.closingBalances.USD],
      [balances[15], balances[1023]],
    );
    assert.equal((await collectItems(client.iterateStatement(recipient.id, bounds))).length, 1008);
    assert.equal(
      (await client.getAccountAt(recipient.id, first.creditHeight)).balances.USD,
      balances[15],
    );

    const blocks = await collectItems(
      client.iterateEvents({ accountId: recipient.id, fromHeight: 0, toHeight }),
    );
    assert.deepEqual(
      blocks.flatMap((block) => block.events.map((event) => event.balance)),
      balances,
    );
    assert.equal(blocks[0].height, first.creditHeight);
  });

  it("follows the head by default, and yields every height with includeEmpty", async () => {
    const headHeight = await client.getHeadHeight();
    const heights = [];
    for await (const block of client.iterateEvents({ shards: [1], includeEmpty: true })) {
      if (heights.push(block.height) === 2) break;
    }
    assert.ok(heights[0] > headHeight);
    assert.equal(heights[1], heights[0] + 1);
  });

  it("applies a payment with a co-signer, and not without it", async () => {
    const [sender, provider, recipient] = [110, 112, 113].map(deriveAccount);
    const legs = [
      { from: sender.id, to: provider.id, currency: "USD", amount: 10n },
      { from: provider.id, to: recipient.id, currency: "USD", amount: 9n },
    ];
    const payment = {
      type: "payment",
      legs,
      validUntilMs: (await client.getChainTimeMs()) + 300_000,
    };
    await assert.rejects(sendOrder(sender, payment), { name: "RejectedError" });
    const { debitHeight } = await sendOrder(sender, payment, {
      cosigners: { [provider.id]: provider.key },
    });
    const [{ events }] = await collectItems(
      client.iterateEvents({
        accountId: provider.id,
        fromHeight: debitHeight,
        toHeight: debitHeight,
      }),
    );
    assert.equal(events[0].operation.legs.length, 2);
    assert.equal(events[1].operation.legs, events[0].operation.legs);
    assert.deepEqual(await Promise.all([sender, provider, recipient].map(getBalanceChange)), [
      -10n,
      1n,
      9n,
    ]);
  });

  it("reads the getters and the inherited fields of orders and options", async () => {
    const [payer, payee] = [180, 182].map(deriveAccount);
    const legs = [{ from: payer.id, to: payee.id, currency: "USD", amount: 5n }];
    class ExpiredQuote {
      type = "payment";
      legs = legs;
      get validUntilMs() {
        return 1;
      }
      describe() {}
    }
    const inherited = Object.create({ type: "payment", legs, validUntilMs: 1 });
    const proxy = new Proxy(
      { type: "payment", legs },
      { get: (target, name) => (name === "validUntilMs" ? 1 : target[name]) },
    );
    for (const order of [new ExpiredQuote(), inherited, proxy]) {
      await assert.rejects(sendOrder(payer, order), /deadline/);
    }
    assert.equal(await getBalanceChange(payer), 0n);
    const period = await client.getPeriod(payer.id, Object.create({ toHeight: 1 }));
    assert.equal(period.toHeight, 1);
  });

  it("settles a part of a hold, even if a number would round its deadline", async () => {
    const [payer, merchant] = [114, 116].map(deriveAccount);
    const legs = [{ from: payer.id, to: merchant.id, currency: "USD", amount: 500n }];
    const expiresAtMs = (await client.getChainTimeMs()) + 3_600_000;
    const { id } = await sendOrder(payer, {
      type: "hold",
      legs,
      settler: merchant.id,
      expiresAtMs,
      validUntilMs: 2n ** 64n - 1n,
      reference: '"valid_until_ms":"1"',
    });
    const [hold, account] = [await client.findHold(id), await client.getAccount(payer.id)];
    assert.deepEqual([hold.legs, account.holds, account.held.USD], [legs, [hold], 500n]);

    assert.deepEqual([hold.validUntilMs, hold.reference], [2n ** 64n - 1n, '"valid_until_ms":"1"']);

    const receipt = await sendOrder(merchant, { type: "settle", hold, amounts: [300n] });
    assert.deepEqual(receipt.operation.amounts, [300n]);
    assert.equal(await client.findHold(id), undefined);
    assert.equal((await client.getAccountAt(payer.id, account.height)).held.USD, 500n);
    const period = await client.getPeriod(payer.id, { fromHeight: account.height + 1 });
    assert.deepEqual([period.openingHeld.USD, period.closingHeld.USD], [500n, 0n]);
    assert.deepEqual(await client.getHoldTerms(id), hold);
    assert.equal(await client.getHoldTerms(receipt.id), undefined);
    assert.deepEqual(await Promise.all([payer, merchant].map(getBalanceChange)), [-300n, 300n]);
  });

  it("opens one account for each id, whose external signer closes it", async () => {
    const seed = randomBytes(32);
    const registrarKey = SigningKey.fromTestRegistrarSeed(network.test_accounts.seed);
    const paymentId = await client.generatePaymentId();
    const openAccount = () =>
      client.openAccount(registrarKey, SigningKey.fromSeed(seed).formatPublicKey(), { paymentId });
    const { openedAccount: id } = await openAccount();
    assert.equal((await openAccount()).openedAccount, id);

    const privateKey = createPrivateKey({
      key: Buffer.concat([PKCS8_PREFIX, seed]),
      format: "der",
      type: "pkcs8",
    });
    const publicKey = Buffer.from(
      createPublicKey(privateKey).export({ format: "jwk" }).x,
      "base64url",
    );
    const signMessages = async (messages) => messages.map((one) => sign(null, one, privateKey));
    await sendOrder(
      { id, key: { publicKey, signMessages } },
      { type: "change_account", account: id, change: "close" },
    );
    assert.equal((await client.getAccount(id)).isClosed, true);
    assert.equal(await client.getAccount(deriveAccount(900_000).id), undefined);
  });

  it("ends a call whose signer throws, gives a wrong signature or hangs", async () => {
    const [sender, recipient] = [118, 119].map(deriveAccount);
    const publicKey = Buffer.from((await client.getAccount(sender.id)).publicKey, "hex");
    const sendSigned = (signMessages, signal) =>
      sendOrder(
        { id: sender.id, key: { publicKey, signMessages } },
        createTransfer(recipient, 1n),
        { signal },
      );
    const cause = new Error("the KMS is offline");
    await assert.rejects(
      sendSigned(() => Promise.reject(cause)),
      cause,
    );
    await assert.rejects(
      sendSigned(() => [new Uint8Array(3)]),
      { name: "InvalidArgumentError" },
    );
    await assert.rejects(
      sendSigned(() => [new Uint8Array(64)]),
      { name: "RejectedError" },
    );
    const controller = new AbortController();
    await assert.rejects(
      sendSigned(() => new Promise(() => controller.abort()), controller.signal),
      { name: "AbortError" },
    );
    assert.equal(await getBalanceChange(sender), 0n);
  });

  it("reaches only the accounts of its token, over TLS", async () => {
    const { url, caFile, token, otherToken } = JSON.parse(readFileSync("gateway.json", "utf8"));
    const [sender, recipient] = [3, 4].map(deriveAccount);
    const scoped = new Client(client.genesis, [url], { token, caFile, readTimeoutSeconds: 180 });
    const paymentId = await scoped.generatePaymentId();
    await scoped.executeOrder(sender.id, sender.key, createTransfer(recipient, 5n), { paymentId });
    await assert.rejects(scoped.getAccount(recipient.id), {
      name: "UnavailableError",
      code: "forbidden",
      isRetryable: false,
    });

    const payer = deriveAccount(5);
    const { id } = await sendOrder(payer, {
      type: "hold",
      legs: [{ from: payer.id, to: sender.id, currency: "USD", amount: 50n }],
      settler: sender.id,
      expiresAtMs: (await client.getChainTimeMs()) + 3_600_000,
    });
    // The token reaches the hold only once its gateway has that block.
    await scoped.waitForHeight(await client.getHeadHeight());
    const settlement = { type: "settle", hold: await scoped.getHoldTerms(id), amounts: [20n] };
    const options = { paymentId: await scoped.generatePaymentId() };
    await scoped.executeOrder(sender.id, sender.key, settlement, options);
    assert.equal(await getBalanceChange(sender), 15n);

    scoped.setToken(otherToken);
    await assert.rejects(scoped.getReceipt(id), { name: "OutcomeUnknownError", code: "forbidden" });
    assert.equal((await scoped.getAccount(recipient.id)).balances.USD, OPENING_BALANCE + 5n);
    await assert.rejects(
      new Client(client.genesis, [url], { token }).getHeadHeight(),
      /invalid peer certificate/,
    );
  });
});
