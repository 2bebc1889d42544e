// Follows the chain through the public API. All text enters the document as text nodes.

import { drawBars, drawChunkGrid, drawDistribution } from "./charts.js";

const VISIBLE_BLOCK_COUNT = 60;
const THROUGHPUT_BLOCK_COUNT = 10;
const STATEMENT_ENTRY_COUNT = 10;
const RETRY_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;

// With a min_height of 1, the page also works while the chain is halted and read barriers fail.
const state = { genesis: null, height: 1, blocks: [], shards: [], lookupCount: 0 };

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((sum, value) => sum + (value ?? 0), 0);
const countTransactions = (block) => sumValues(block.transaction_counts);

function createElement(tag, children, properties = {}) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function formatNumber(value, unit = "", maximumFractionDigits = 0) {
  return Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits }) + unit : "–";
}

// Amounts can exceed 2^53, so they are never converted to Number.
function formatAmount(minorUnits, code) {
  const { decimals } = state.genesis.currencies.find((currency) => currency.code === code);
  const digits = minorUnits.padStart(decimals + 1, "0");
  const integerPart = BigInt(digits.slice(0, digits.length - decimals)).toLocaleString("en");
  return `${integerPart}${decimals ? "." + digits.slice(-decimals) : ""} ${code}`;
}

async function fetchJson(path, parameters = {}) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, { signal });
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  state.height = Math.max(state.height, body.height ?? 0);
  return body;
}

function renderChain() {
  const { blocks, shards, genesis } = state;
  if (!blocks.length || !shards.length) return;
  const measureSeconds = (range) => (range.at(-1).timestamp_ms - range[0].timestamp_ms) / 1000;
  const latestBlocks = blocks.slice(-THROUGHPUT_BLOCK_COUNT - 1);
  const transactionCount = sumValues(latestBlocks.slice(1).map(countTransactions));
  const chunks = blocks.flatMap((block) => block.transaction_counts);
  const includedCount = chunks.filter((count) => count !== null).length;
  const totals = {
    height: formatNumber(blocks.at(-1).height),
    throughput: formatNumber(transactionCount / measureSeconds(latestBlocks)),
    "inclusion-rate": formatNumber((100 * includedCount) / chunks.length, "%", 2),
    "block-interval": formatNumber(measureSeconds(blocks) / (blocks.length - 1), " s", 2),
    "account-count": formatNumber(sumValues(shards.map((shard) => shard.account_count))),
    "stalled-shards": shards
      .filter((shard) => shard.is_stalled)
      .map(({ shard }, index) => (index === 0 ? `stalled: ${shard}` : shard))
      .join(", "),
  };
  for (const [id, text] of Object.entries(totals)) getElement(id).textContent = text;

  const heights = Array.from({ length: VISIBLE_BLOCK_COUNT }, (_, index) => blocks[0].height + index);
  const timeoutMs = genesis.parameters.endorsement_timeout_ms;
  const threshold = { value: timeoutMs, label: `${timeoutMs} ms timeout` };
  const certificationTimes = blocks.map((block) => block.certified_after_ms);
  const witnessSizes = blocks.map((block) => block.witness_bytes.map((bytes) => bytes && bytes / 1000));
  const inboxSizes = shards.map((shard) => shard.inbox_credit_count);
  drawChunkGrid(getElement("chunk-grid"), heights, blocks);
  drawDistribution(getElement("endorsement-chart"), heights, certificationTimes, threshold);
  drawDistribution(getElement("witness-chart"), heights, witnessSizes);
  drawBars(getElement("throughput-chart"), heights, blocks.map(countTransactions));
  drawBars(getElement("inbox-chart"), [...shards.keys()], inboxSizes);
}

function showConnection(text, className) {
  Object.assign(getElement("connection"), { textContent: text, className: `badge ${className}` });
}

async function fetchNextBlocks() {
  state.genesis ??= await fetchJson("genesis");
  const node = await fetchJson("status");
  getElement("node-description").textContent = [
    state.genesis.name,
    `${state.genesis.validators.length} validators`,
    `${state.genesis.shards.length} shards`,
    node.role === "observer" ? "served by an observer" : `served by validator ${node.validator} in region ${node.region}`,
  ].join(" · ");

  const lastHeight = state.blocks.at(-1)?.height ?? 0;
  const { height } = await fetchJson("head", { min_height: lastHeight + 1, timeout_ms: 5000 });
  const isContinuation = lastHeight > 0 && height - lastHeight < VISIBLE_BLOCK_COUNT;
  const range = { limit: VISIBLE_BLOCK_COUNT, ...(isContinuation && { from_height: lastHeight + 1 }) };
  const { blocks } = await fetchJson("blocks", { min_height: height, ...range });
  state.blocks = [...(isContinuation ? state.blocks : []), ...blocks].slice(-VISIBLE_BLOCK_COUNT);
  state.shards = (await fetchJson("shards", { min_height: state.height })).shards;
  renderChain();
  showConnection(node.is_ready ? "Live" : node.phase, node.is_ready ? "primary" : "secondary");
}

function createLink(id, text = id) {
  return createElement("a", [text], { href: `#${id}` });
}

function createFieldList(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== undefined);
  const items = entries.map(([name, value]) => [createElement("dt", [name]), createElement("dd", [value])]);
  return createElement("dl", items.flat());
}

function createErrorMessage(error) {
  return createElement("p", [error.message], { className: "error" });
}

async function describeTransaction(id) {
  const response = await fetchJson(`transactions/${id}`, { min_height: state.height });
  const operation = response.operation ?? {};
  const fields = createFieldList({
    State: response.state,
    "As of height": response.height,
    "Executed at height": response.debit_height,
    "Credited at height": response.credit_height,
    "Decline reason": response.decline_reason,
    "Opened account": response.opened_account && createLink(response.opened_account),
    Type: operation.type,
    Recipient: operation.to && createLink(operation.to),
    Amount: operation.amount && formatAmount(operation.amount, operation.currency),
    Reference: operation.reference,
  });
  return [fields];
}

// A page may be short or empty. An error after some entries names the heights that are missing.
async function fetchLatestEntries(id) {
  const parameters = { min_height: state.height, order: "descending" };
  const entries = [];
  try {
    do {
      parameters.limit = STATEMENT_ENTRY_COUNT - entries.length;
      const page = await fetchJson(`accounts/${id}/statement`, parameters);
      entries.push(...page.entries);
      parameters.cursor = page.next_cursor;
    } while (parameters.cursor && entries.length < STATEMENT_ENTRY_COUNT);
    return { entries, errors: [] };
  } catch (error) {
    return { entries, errors: [error] };
  }
}

async function describeStatement(id) {
  const statement = await fetchLatestEntries(id);
  const errorMessages = statement.errors.map(createErrorMessage);
  if (!statement.entries.length) return errorMessages[0] ?? createElement("p", ["No transfers."]);
  const createRow = (tag, cells) => createElement("tr", cells.map((cell) => createElement(tag, [cell])));
  const rows = statement.entries.map((entry) =>
    createRow("td", [
      entry.height,
      entry.direction,
      createLink(entry.counterparty),
      formatAmount(entry.amount, entry.currency),
      formatAmount(entry.balance, entry.currency),
      entry.reference,
      createLink(entry.id, `…${entry.id.slice(-12)}`),
    ]),
  );
  const titles = ["Height", "Direction", "Counterparty", "Amount", "Balance", "Reference", "Id"];
  const caption = createElement("caption", ["Latest transfers"]);
  const table = createElement("table", [caption, createRow("th", titles), ...rows]);
  return createElement("div", [table, ...errorMessages]);
}

async function describeAccount(id) {
  const account = await fetchJson(`accounts/${id}`, { min_height: state.height });
  const balances = Object.entries(account.balances).map(([code, amount]) => formatAmount(amount, code));
  const fields = createFieldList({
    Account: `${account.id} on shard ${account.shard}`,
    "As of height": account.height,
    Balances: balances.join(" · "),
    "Public key": account.public_key,
  });
  return [fields, await describeStatement(id)];
}

async function describeId(id) {
  state.genesis ??= await fetchJson("genesis");
  if (/^[0-9a-f]{96}([0-9a-f]{8})?$/i.test(id)) return describeTransaction(id);
  if (/^BP\d\d-\d+$/i.test(id)) return describeAccount(id);
  throw new Error("Expected a transaction id of 104 hexadecimal digits, or an account such as BP95-1.");
}

async function showLookup(id) {
  const lookupNumber = ++state.lookupCount;
  getElement("lookup-input").value = id;
  const elements = id ? await describeId(id).catch((error) => [createErrorMessage(error)]) : [];
  if (lookupNumber === state.lookupCount) getElement("lookup-result").replaceChildren(...elements);
}

getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const id = getElement("lookup-input").value.trim();
  history.pushState(null, "", `#${encodeURIComponent(id)}`);
  showLookup(id);
});
window.addEventListener("hashchange", () => showLookup(location.hash.slice(1)));
window.addEventListener("resize", renderChain);
showLookup(location.hash.slice(1));

async function followChain() {
  for (;;) {
    await fetchNextBlocks().catch((error) => {
      showConnection(`Not live: ${error.message}`, "error");
      return new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    });
  }
}
followChain();
