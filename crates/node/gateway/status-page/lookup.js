// Look-ups of an account, a transaction, or a sender's payment id.

import { chain, fetchJson } from "./api.js";
import { createElement, createUserText, formatAmount, formatTime, getElement } from "./format.js";

const STATEMENT_PAGE_SIZE = 10;
const REFRESH_INTERVAL_MS = 2000;
const UNCHECKED_TRANSACTION_ID_LENGTH = 96;
const ACCOUNT_PATTERN = /^BP\d\d-\d+$/i;
const TRANSACTION_PATTERN = /^[0-9a-f]{96}([0-9a-f]{8})?$/i;
const PAYMENT_PATTERN = /^(?:(BP\d\d-\d+)[\s/]+)?((?:[0-9a-f-]{36}|[0-9a-z]{26})(?:\.[0-9a-z]*)?)$/i;
const SENDER_CHECK_DIGITS_PATTERN = /\.[0-9a-f]{8}$/i;

const STATE_DESCRIPTIONS = {
  pending: "Pending: not executed so far",
  debited: "Debited: the credit will follow",
  credited: "Paid: the debit and the credit are final",
  applied: "Applied",
  declined: "Declined: no money moved",
  expired: "Expired: this transaction never executed and never can. Another one may have made the same payment",
};
const OPERATION_NAMES = { transfer: "Transfer", open_account: "Account opening", rotate_key: "Key rotation" };

let lookupCount = 0;

const createLink = (id, text = id) => id && createElement("a", [text], { href: `#${id}` });
const createMessage = (text, className) => createElement("p", [text], { className });

function createFieldList(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== undefined);
  const items = entries.map(([name, value]) => [createElement("dt", [name]), createElement("dd", [value])]);
  return createElement("dl", items.flat());
}

// Digits 16 to 31 of a transaction id are its sender's number.
function getSender(transactionId) {
  const number = BigInt(`0x${transactionId.slice(16, 32)}`);
  return `BP${String(98n - ((number * 100n) % 97n)).padStart(2, "0")}-${number}`;
}

// Each `describe` function of an id returns its `summary` element, and whether that `isFinal`.
function describeTransaction(response) {
  const operation = response.operation ?? {};
  const summary = createFieldList({
    State: STATE_DESCRIPTIONS[response.state],
    "Decline reason": response.decline_reason?.replaceAll("_", " "),
    Type: OPERATION_NAMES[operation.type],
    Time: formatTime(response.timestamp_ms),
    Sender: createLink(getSender(response.id)),
    Recipient: createLink(operation.to),
    "Opened account": createLink(response.opened_account),
    Amount: operation.amount && formatAmount(operation.amount, operation.currency),
    Reference: operation.reference && createUserText(operation.reference),
    "Payment id": response.payment_id,
    "Transaction id": response.id,
    "Executed at height": response.debit_height,
    "Credited at height": response.credit_height,
    "As of height": response.height,
  });
  return { summary, isFinal: !["pending", "debited"].includes(response.state) };
}

async function describeTransactionId(id) {
  const response = await fetchJson(`transactions/${id}`, { min_height: chain.height });
  if (response.debit_height || id.length > UNCHECKED_TRANSACTION_ID_LENGTH) return describeTransaction(response);
  // The response's id has check digits, which would make a mistyped id look verified.
  const text = `Nothing has executed under this id through height ${response.height}. It has no check digits, so it may be mistyped. Check the id.`;
  return { summary: createMessage(text, "secondary"), isFinal: false };
}

async function describePayment(sender, paymentId) {
  if (!sender) throw new Error(`A payment id belongs to its sender. Enter both, such as BP95-1 ${paymentId}`);
  const response = await fetchJson(`accounts/${sender}/payments/${paymentId}`, { min_height: chain.height });
  if (response.id) return describeTransaction(response);
  // A mistyped payment id is unused too, so that must not read as a permission to pay again.
  const isChecked = SENDER_CHECK_DIGITS_PATTERN.test(paymentId);
  const warning = isChecked ? "" : " This id has no check digits that cover the sender. Check the id and the sender.";
  const pending = `Pending: ${response.from} has not used this payment id through height ${response.height}. The payment may be in flight, so repeat it only with this id.`;
  const expired = isChecked
    ? `Expired: ${response.from} never used this payment id, and never can.`
    : `Nothing is recorded for ${response.from} under this payment id.`;
  const isFinal = response.state === "expired";
  return { summary: createMessage((isFinal ? expired : pending) + warning, "secondary"), isFinal };
}

function describeEntry(entry) {
  const isDebit = entry.direction === "debit";
  const createAmount = (sign, amount) =>
    createElement("span", [sign + formatAmount(amount, entry.currency)], { className: "amount" });
  return {
    Time: formatTime(entry.timestamp_ms) ?? "–",
    Height: entry.height,
    Counterparty: createElement("span", [isDebit ? "to " : "from ", createLink(entry.counterparty)]),
    Amount: createAmount(isDebit ? "−" : "+", entry.amount),
    Balance: createAmount("", entry.balance),
    Reference: createUserText(entry.reference),
    "Payment id": createLink(entry.id, entry.payment_id ?? "none"),
  };
}

function appendEntry(table, entry) {
  const cells = Object.entries(describeEntry(entry));
  if (!table.tHead) table.createTHead().append(createElement("tr", cells.map(([title]) => createElement("th", [title]))));
  const row = table.tBodies[0].insertRow();
  for (const [title, content] of cells) row.appendChild(createElement("td", [content])).dataset.title = title;
}

function createStatement(id, height) {
  const table = createElement("table", [createElement("caption", [`Transfers, newest first, loaded at height ${height}`]), createElement("tbody", [])]);
  const footer = createElement("div", []);
  const button = createElement("button", ["Show older transfers"], { onclick: appendPage });
  let cursor;
  async function appendPage() {
    footer.replaceChildren(createMessage("Loading…", "muted"));
    try {
      // A page of the API may be short or empty.
      let limit = STATEMENT_PAGE_SIZE;
      do {
        const parameters = { min_height: chain.height, order: "descending", limit, cursor };
        const page = await fetchJson(`accounts/${id}/statement`, parameters);
        for (const entry of page.entries) appendEntry(table, entry);
        [cursor, limit] = [page.next_cursor, limit - page.entries.length];
      } while (cursor && limit > 0);
      footer.replaceChildren(cursor ? button : createMessage(table.tHead ? "No older transfers." : "No transfers.", "muted"));
    } catch (error) {
      const message = createMessage(`The list is incomplete. ${error.message}`, "error");
      footer.replaceChildren(message, ...(error.code === "not_retained" ? [] : [button]));
    }
  }
  appendPage();
  return createElement("div", [table, footer]);
}

async function describeAccount(id) {
  const account = await fetchJson(`accounts/${id}`, { min_height: chain.height });
  const balances = Object.entries(account.balances).map(([code, amount]) => formatAmount(amount, code));
  const summary = createFieldList({
    Account: `${account.id} on shard ${account.shard}`,
    Balances: createElement("div", balances.map((balance) => createElement("div", [balance]))),
    "Public key": account.public_key,
    "As of height": account.height,
  });
  return { summary, isFinal: false, account };
}

async function describeId(id) {
  chain.currencies = (await fetchJson("currencies")).currencies;
  if (ACCOUNT_PATTERN.test(id)) return describeAccount(id);
  if (PAYMENT_PATTERN.test(id)) return describePayment(...id.match(PAYMENT_PATTERN).slice(1));
  if (TRANSACTION_PATTERN.test(id)) return describeTransactionId(id);
  throw new Error("Expected a transaction id of 104 hexadecimal digits, an account such as BP95-1, or a sender and its payment id.");
}

// Unchanged fields keep their nodes, so that a selection of them survives. Returns the visible element.
function updateSummary(current, next) {
  if (!current.matches("dl") || current.children.length !== next.children.length) {
    current.replaceWith(next);
    return next;
  }
  [...next.children].forEach((field, index) => {
    if (!field.isEqualNode(current.children[index])) current.children[index].replaceWith(field);
  });
  return current;
}

// Refreshes `summary` until it is final or has left the page. A failed request leaves it as it is, with its height.
async function refreshLookup(id, { summary, isFinal, account }) {
  // The statement reloads only on request, because its reader may have opened older pages.
  const button = createElement("button", ["Show newer transfers"], { onclick: () => showLookup(id) });
  while (!isFinal) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
    if (!summary.isConnected) return;
    const next = await describeId(id).catch(() => null);
    if (!next || !summary.isConnected) continue;
    [summary, isFinal] = [updateSummary(summary, next.summary), next.isFinal];
    const hasNewBalances = JSON.stringify(next.account?.balances) !== JSON.stringify(account?.balances);
    if (hasNewBalances && !button.isConnected) summary.after(button);
  }
}

async function showLookup(id) {
  const [lookupNumber, result] = [++lookupCount, getElement("lookup-result")];
  getElement("lookup-input").value = id;
  if (!id) return result.replaceChildren();
  const showResult = (...elements) => {
    result.replaceChildren(...elements);
    result.parentElement.scrollIntoView({ block: "nearest" });
  };
  showResult(createMessage("Looking up…", "muted"));
  const lookup = await describeId(id).catch((error) => ({ summary: createMessage(error.message, "error"), isFinal: true }));
  if (lookupNumber !== lookupCount) return;
  showResult(lookup.summary, ...(lookup.account ? [createStatement(id, lookup.account.height)] : []));
  await refreshLookup(id, lookup);
}

export function enableLookups() {
  // Unlike decodeURIComponent, URLSearchParams accepts a stray percent sign.
  const showFragment = () => showLookup(new URLSearchParams(`id=${location.hash.slice(1)}`).get("id"));
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${encodeURIComponent(getElement("lookup-input").value.trim())}`);
    showFragment();
  });
  window.addEventListener("hashchange", showFragment);
  showFragment();
}
