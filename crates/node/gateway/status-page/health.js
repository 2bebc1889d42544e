// Derives what is wrong with the network from one node's answers.

import { formatDuration, formatNumber, formatShare, sumValues } from "./format.js";

const HALT_BLOCK_COUNT = 10;
const MIN_HALT_MS = 5000;
const OMISSION_BLOCK_COUNT = 20;
const MAX_OMITTED_SHARE = 0.05;
// A validator is missing once this many blocks in a row lack its acknowledgement.
const ABSENCE_BLOCK_COUNT = 4;
const MAX_LISTED_COUNT = 12;
const MAX_DESCRIBED_SHARDS = 3;
const QUORUM_SHARE = 2 / 3;

const PHASE_PROBLEMS = {
  starting: "This node is starting.",
  syncing_blocks: "This node is catching up with the chain, so its figures are old.",
  syncing_state: "This node is downloading the state of its shards.",
  rejoining: "This node does not vote until it has checked its disk against its peers.",
  resuming: "Payments resume within 25 s, once the chain time has caught up after a halt.",
  halted: "This node has stopped, because it found a second process with its key or a fork. Its log has the cause.",
};

function formatList(noun, items) {
  const others = items.length > MAX_LISTED_COUNT ? [`${items.length - MAX_LISTED_COUNT} more`] : [];
  const names = [...items.slice(0, MAX_LISTED_COUNT).map(String), ...others];
  return `${noun}${items.length > 1 ? "s" : ""} ${new Intl.ListFormat("en").format(names)}`;
}

// Blocks show what the whole network sees. Without new blocks, only this node's connections remain.
function listMissingValidators({ node, blocks }, isHalted) {
  if (isHalted) return node.unreachable_validators;
  const lists = blocks.map((block) => block.absent_validators).filter(Boolean).slice(-ABSENCE_BLOCK_COUNT);
  if (lists.length < ABSENCE_BLOCK_COUNT) return node.unreachable_validators;
  return lists[0].filter((id) => lists.every((list) => list.includes(id)));
}

function describeHalt({ blocks, headAgeMs }, onlineShare) {
  const halt = blocks.length
    ? `No block has been finalized for ${formatDuration(headAgeMs)}, since height ${formatNumber(blocks.at(-1).height)}.`
    : "No block has been finalized yet.";
  const cause = onlineShare <= QUORUM_SHARE ? " Too little stake is online." : "";
  return `${halt}${cause} No payment completes, unless only this node is cut off.`;
}

function describeStalledShards(stalledShards, missingValidators) {
  const consequence = "accounts can neither send nor receive.";
  if (stalledShards.length > MAX_DESCRIBED_SHARDS) {
    return [`${formatList("Shard", stalledShards.map(({ shard }) => shard))} are stalled: their ${consequence}`];
  }
  return stalledShards.map(({ shard, last_chunk_height, account_count, replicas, learners }) => {
    const onlineCount = replicas.filter((id) => !missingValidators?.includes(id)).length;
    const replicaState = missingValidators ? ` Replicas online: ${onlineCount} of ${replicas.length}.` : "";
    const repair = learners.length ? ` It is being copied to ${formatList("validator", learners)}.` : "";
    const stall = `Shard ${shard} has been stalled since height ${formatNumber(last_chunk_height)}`;
    return `${stall}: its ${formatNumber(account_count)} ${consequence}${replicaState}${repair}`;
  });
}

function describeOmissions({ blocks, shards }) {
  const recentBlocks = blocks.slice(-OMISSION_BLOCK_COUNT);
  const activeShards = shards.filter((shard) => !shard.is_stalled).map(({ shard }) => shard);
  const countOmissions = (shard) => recentBlocks.filter((block) => block.transaction_counts[shard] === null).length;
  const omittedShare = sumValues(activeShards.map(countOmissions)) / (activeShards.length * recentBlocks.length);
  if (!(omittedShare > MAX_OMITTED_SHARE)) return [];
  const omission = `${formatShare(omittedShare)} of chunks were omitted from the last ${recentBlocks.length} blocks`;
  return [`${omission}, which delays the payments of ${formatList("shard", activeShards.filter(countOmissions))}.`];
}

function describeMissingValidators({ validators }, missingValidators, onlineShare) {
  if (!missingValidators?.length) return [];
  const regions = [...new Set(missingValidators.map((id) => validators[id].region))].sort();
  const subject = `${formatList("Validator", missingValidators)} in ${formatList("region", regions)}`;
  const stake = `${formatShare(onlineShare)} of stake is online, and blocks need more than ${formatShare(QUORUM_SHARE)}.`;
  return [`${subject} ${missingValidators.length > 1 ? "are" : "is"} missing. ${stake}`];
}

// Returns a label, its color class, the problems as sentences, and whether the figures are stale.
export function assessHealth(view) {
  const { genesis, validators, node, blocks, shards, headAgeMs, error } = view;
  if (error) {
    const problems = [`${error.message} The state of the network is unknown; open another node's page.`];
    return { label: "No answer", className: "error", problems, isStale: true };
  }
  const haltMs = Math.max(MIN_HALT_MS, HALT_BLOCK_COUNT * genesis.parameters.block_interval_ms);
  const isHalted = node.phase === "stalled" || headAgeMs > haltMs || !blocks.length;
  const isStale = isHalted || ["syncing_blocks", "halted"].includes(node.phase);
  const isMember = (id) => id in validators && !validators[id].is_retired;
  const missingValidators = listMissingValidators(view, isStale)?.filter(isMember);
  const totalStake = sumValues(validators.map((validator) => validator.stake));
  const getStakeShare = (id) => validators[id].stake / totalStake;
  const onlineShare = missingValidators && 1 - sumValues(missingValidators.map(getStakeShare));
  const stalledShards = shards.filter((shard) => shard.is_stalled);
  const problems = [
    ...(node.phase in PHASE_PROBLEMS ? [PHASE_PROBLEMS[node.phase]] : []),
    ...(isHalted ? [describeHalt(view, onlineShare)] : []),
    ...(isStale ? [] : [...describeStalledShards(stalledShards, missingValidators), ...describeOmissions(view)]),
    ...describeMissingValidators(view, missingValidators, onlineShare),
  ];
  const [, label, className] = [
    [isHalted, "Halted", "error"],
    [isStale, "Node behind", "error"],
    [stalledShards.length, "Shard stalled", "error"],
    [problems.length, "Degraded", "secondary"],
    [true, "Live", "primary"],
  ].find(([condition]) => condition);
  const validatorDescriptions = missingValidators?.map((id) => {
    const { region } = validators[id];
    const storedShards = shards.filter(({ replicas }) => replicas.includes(id)).map(({ shard }) => shard);
    const storage = storedShards.length ? `, stores ${formatList("shard", storedShards)}` : "";
    return `Validator ${id}: region ${region}, ${formatShare(getStakeShare(id))} of stake${storage}`;
  });
  return { label, className, problems, isStale, onlineShare, validatorDescriptions };
}
