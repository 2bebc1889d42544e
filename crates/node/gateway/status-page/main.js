// Follows the chain through the public API.

import { chain, fetchJson } from "./api.js";
import { drawBars, drawChunkGrid, drawDistribution } from "./charts.js";
import { createElement, formatDuration, formatNumber, formatShare, formatTime, getElement, sumValues } from "./format.js";
import { PHASE_PROBLEMS, assessHealth } from "./health.js";
import { enableLookups } from "./lookup.js";

const VISIBLE_BLOCK_COUNT = 60;
const THROUGHPUT_BLOCK_COUNT = 10;
const REFRESH_INTERVAL_MS = 1000;
const HEAD_WAIT_MS = 2000;
const POLL_TIMEOUT_MS = 5000;
// Exceeds the resolution of the node's `Date` header.
const MIN_CATCH_UP_MS = 2000;
const MAX_AGE_DEVIATION_MS = 3000;

const state = {
  node: null,
  head: null,
  blocks: [],
  shards: [],
  // The monotonic time of the latest block, and its time by the node's clock.
  advancedAt: 0,
  headTimeMs: 0,
  // The monotonic time since which every poll has found that block.
  unchangedSince: 0,
  // The head's age at the latest poll, and whether that poll reduced it.
  polledAgeMs: 0,
  isCatchingUp: false,
  // The age of an earlier head on its arrival, and the number of consecutive later heads of about that age.
  steadyAgeMs: 0,
  steadyHeadCount: 0,
  // The error of the latest poll.
  error: null,
};

const countTransactions = (block) => sumValues(block.transaction_counts);

// Unchanged text keeps its node, so that a selection of it survives.
function showText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function showItems(list, texts) {
  while (list.children.length > texts.length) list.lastChild.remove();
  texts.forEach((text, index) => showText(list.children[index] ?? list.appendChild(createElement("li", [])), text));
}

function renderHealth() {
  if (!state.node && !state.error) return;
  const { blocks, shards } = state;
  const headAgeMs = performance.now() - state.advancedAt;
  const health = assessHealth({ ...state, genesis: chain.genesis, headAgeMs, unchangedMs: performance.now() - state.unchangedSince });
  document.title = `${health.label} · Basalt status`;
  document.body.classList.toggle("stale", health.isStale);
  getElement("condition").className = `badge ${health.className}`;
  Object.assign(getElement("incident"), { hidden: !health.problems.length, className: `full-width ${health.className}` });
  showItems(getElement("problems"), health.problems);
  getElement("notices").parentElement.hidden = !health.notices.length;
  showItems(getElement("notices"), health.notices);
  getElement("missing-validators").parentElement.hidden = !health.validatorDescriptions?.length;
  showItems(getElement("missing-validators"), health.validatorDescriptions ?? []);

  // The rates of old blocks would look like those of a working network.
  const liveBlocks = health.isStale ? [] : blocks;
  const measureSeconds = (range) => (range.at(-1)?.timestamp_ms - range[0]?.timestamp_ms) / 1000;
  const latestBlocks = liveBlocks.slice(-THROUGHPUT_BLOCK_COUNT - 1);
  const chunks = liveBlocks.flatMap((block) => block.transaction_counts);
  const age = `The figures and charts end at ${formatTime(blocks.at(-1)?.timestamp_ms)}, ${formatDuration(headAgeMs)} ago.`;
  const texts = {
    condition: health.label,
    age: health.isStale && blocks.length ? age : "",
    height: formatNumber(blocks.at(-1)?.height),
    "online-stake": formatShare(health.onlineShare),
    throughput: formatNumber(sumValues(latestBlocks.slice(1).map(countTransactions)) / measureSeconds(latestBlocks)),
    "inclusion-rate": formatShare(chunks.filter((count) => count !== null).length / chunks.length),
    "block-interval": formatNumber(measureSeconds(liveBlocks) / (liveBlocks.length - 1), " s", 2),
    "account-count": formatNumber(sumValues(shards.map((shard) => shard.account_count)) || NaN),
  };
  for (const [id, text] of Object.entries(texts)) showText(getElement(id), text);
}

function renderCharts() {
  const { blocks, shards } = state;
  if (!blocks.length) return;
  const heights = Array.from({ length: VISIBLE_BLOCK_COUNT }, (_, index) => blocks[0].height + index);
  const timeoutMs = chain.genesis.parameters.endorsement_timeout_ms;
  const threshold = { value: timeoutMs, label: `${timeoutMs} ms timeout` };
  // An omitted chunk missed the timeout. A proposer that started the height late records 0. A late
  // chunk already counts as omitted at its execution height.
  const getCertificationTime = (timeMs, isLate) => (timeMs === null ? Infinity : (!isLate && timeMs) || null);
  const certificationTimes = blocks.map((block) =>
    block.certified_after_ms.map((timeMs, shard) => getCertificationTime(timeMs, block.delay_blocks[shard] > 0)),
  );
  const witnessSizes = blocks.map((block) => block.witness_bytes.map((bytes) => bytes && bytes / 1000));
  drawChunkGrid(getElement("chunk-grid"), heights, blocks);
  drawDistribution(getElement("endorsement-chart"), heights, certificationTimes, threshold);
  drawDistribution(getElement("witness-chart"), heights, witnessSizes);
  drawBars(getElement("throughput-chart"), heights, blocks.map(countTransactions));
  drawBars(getElement("inbox-chart"), [...shards.keys()], shards.map((shard) => shard.inbox_credit_count));
}

// A test network that is created again from the same seed has the same chain id, but other blocks.
async function isOtherChain(node) {
  if (!state.head) return Boolean(state.node) && node.chain_id !== state.node.chain_id;
  if (node.chain_id !== state.head.chain_id || node.head_height < state.head.height) return true;
  if (!state.error) return false;
  const block = await fetchJson(`blocks/${state.head.height}`).catch(() => state.head);
  return block.hash !== state.head.hash;
}

async function fetchBlocks(node, head) {
  const lastHeight = state.blocks.at(-1)?.height ?? 0;
  const isContinuation = lastHeight > 0 && !state.error && head.height - lastHeight < VISIBLE_BLOCK_COUNT;
  const range = { limit: VISIBLE_BLOCK_COUNT, from_height: isContinuation ? lastHeight + 1 : undefined };
  const { blocks } = await fetchJson("blocks", { min_height: head.height, ...range });
  const { shards } = await fetchJson("shards", { min_height: chain.height }, POLL_TIMEOUT_MS);
  // A resuming chain has old timestamps. Otherwise a block's arrival does not show its age, because the
  // page or its node may have been disconnected.
  const headTimeMs = node.phase === "resuming" ? chain.nodeTimeMs : Math.min(head.timestamp_ms, chain.nodeTimeMs);
  return { head, shards, headTimeMs, blocks: [...(isContinuation ? state.blocks : []), ...blocks].slice(-VISIBLE_BLOCK_COUNT) };
}

// Measures the head's age at every poll, because the monotonic clock can stop while the computer sleeps.
function updateHeadAge(hasNewHead) {
  const [now, ageMs] = [performance.now(), Math.max(0, chain.nodeTimeMs - state.headTimeMs)];
  const followsAnswer = Boolean(state.node) && !state.error;
  Object.assign(state, {
    advancedAt: hasNewHead ? now - ageMs : Math.min(state.advancedAt, now - ageMs),
    unchangedSince: followsAnswer && !hasNewHead ? state.unchangedSince : now,
    isCatchingUp: followsAnswer && hasNewHead && ageMs < state.polledAgeMs - MIN_CATCH_UP_MS,
    polledAgeMs: ageMs,
  });
  if (!followsAnswer || (hasNewHead && Math.abs(ageMs - state.steadyAgeMs) > MAX_AGE_DEVIATION_MS)) {
    Object.assign(state, { steadyAgeMs: ageMs, steadyHeadCount: 0 });
  } else if (hasNewHead) {
    state.steadyHeadCount++;
  }
}

// A node with replaced or unconfirmed blocks serves only its status.
function fetchValidators(node) {
  return fetchJson("validators", { min_height: node.head_height }).catch((error) => {
    throw error.code === "node_behind" && node.phase in PHASE_PROBLEMS ? new Error(PHASE_PROBLEMS[node.phase]) : error;
  });
}

// A token without the role `monitor` reaches the chain, but not the node's status.
function fetchNodeStatus(head) {
  return fetchJson("status", {}, POLL_TIMEOUT_MS).catch(async (error) => {
    if (error.code !== "forbidden") throw error;
    const { chain_id, height } = head ?? (await fetchJson("head", { min_height: 1 }, POLL_TIMEOUT_MS));
    return { chain_id, head_height: height, isRestricted: true };
  });
}

async function describeNode(node) {
  const { name, shards } = (chain.genesis ??= await fetchJson("genesis"));
  if (node.isRestricted) return `${name} · ${shards.length} shards`;
  if (node.epoch !== state.epoch) {
    const listing = node.epoch > 0 ? await fetchValidators(node) : chain.genesis;
    Object.assign(state, { epoch: node.epoch, validators: listing.validators });
  }
  const validatorCount = state.validators.filter((validator) => !validator.is_retired).length;
  const validatorSet = `${validatorCount} validators${node.epoch > 0 ? ` in epoch ${node.epoch}` : ""}`;
  const server = node.role === "observer" ? "an observer" : `validator ${node.validator} in region ${node.region}`;
  return `${name} · ${validatorSet} · ${shards.length} shards · served by ${server}`;
}

async function pollNode() {
  const startedAt = performance.now();
  const nextHeight = (state.blocks.at(-1)?.height ?? 0) + 1;
  const head = await fetchJson("head", { min_height: nextHeight, timeout_ms: HEAD_WAIT_MS }, POLL_TIMEOUT_MS).catch(
    async (error) => {
      if (error.code !== "node_behind") throw error;
      // A node with replaced or unconfirmed blocks refuses the long poll without waiting.
      const delayMs = startedAt + error.retryAfterMs - performance.now();
      if (error.retryAfterMs && delayMs > 0) await new Promise((resolve) => setTimeout(resolve, delayMs));
      return null;
    },
  );
  const node = await fetchNodeStatus(head);
  if (await isOtherChain(node)) return new Promise(() => location.reload());
  showText(getElement("node-description"), await describeNode(node));
  Object.assign(state, head && (await fetchBlocks(node, head)));
  updateHeadAge(Boolean(head));
  Object.assign(state, { node, error: null });
  if (head) renderCharts();
}

async function followChain() {
  for (;;) {
    await pollNode().catch((error) => (state.error = error));
    renderHealth();
    if (state.error) await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

window.addEventListener("resize", renderCharts);
setInterval(renderHealth, REFRESH_INTERVAL_MS);
enableLookups();
followChain();
