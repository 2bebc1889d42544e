// Derives what is wrong with the network from one node's answers.

import { formatDuration, formatNumber, formatShare, sumValues } from "./format.js";

const HALT_BLOCK_COUNT = 10;
const MIN_HALT_MS = 5000;
// A node that was suspended or disconnected gets its missed blocks within this time.
const MIN_UNCHANGED_MS = 3000;
// This many consecutive heads of a constant age show a running chain, however old their timestamps are.
const MIN_STEADY_HEAD_COUNT = 5;
// Validators make up for a smaller lag of the chain time without a pause.
const MAX_TIME_STEP_MS = 60_000;
const OMISSION_BLOCK_COUNT = 20;
const MAX_OMITTED_SHARE = 0.05;
// A validator is missing once this many blocks in a row lack its acknowledgement.
const ABSENCE_BLOCK_COUNT = 4;
// Replicas that stop acknowledge one or two blocks more, so their shard stalls before they are missing.
const STALLED_ABSENCE_BLOCK_COUNT = 2;
const MAX_LISTED_COUNT = 12;
const MAX_DESCRIBED_SHARDS = 3;
const QUORUM_SHARE = 2 / 3;
// A shard needs three running replicas, or two if it has fewer than this.
const MIN_LARGE_REPLICA_COUNT = 12;

export const PHASE_PROBLEMS = {
  starting: "This node is starting.",
  syncing_blocks: "This node has not caught up with the chain, or cannot confirm that it has, so its figures may be old.",
  syncing_state: "This node is downloading the state of its shards.",
  rejoining: "This node does not vote until it has checked its disk against its peers.",
  resuming: "The chain time is behind the validators' clocks. Payments resume once those have been steady for 10 minutes, or operators confirm the time. If the clocks are wrong, correct them now.",
  isolated: "Most validators do not answer this node, so it refuses transactions. Either it is cut off, or they have stopped.",
  disk_full: "This node's disk is full. It votes, but takes no transactions until it has space.",
  disk_stalled: "A read or a write of this node's disk does not end, so part of its work has stopped.",
  retired: "This validator was removed and lacks current blocks. Its peers may have released it.",
  released: "This validator was removed, and no shard depends on it. Stop the node.",
  halted: "This node has stopped, because it found a second process with its key or a fork. Its log has the cause.",
};

function formatList(noun, items) {
  const others = items.length > MAX_LISTED_COUNT ? [`${items.length - MAX_LISTED_COUNT} more`] : [];
  const names = [...items.slice(0, MAX_LISTED_COUNT).map(String), ...others];
  return `${noun}${items.length > 1 ? "s" : ""} ${new Intl.ListFormat("en").format(names)}`;
}

// Returns null if there are too few blocks to tell.
function listAbsentValidators(blocks, blockCount = ABSENCE_BLOCK_COUNT) {
  const lists = blocks.map((block) => block.absent_validators).filter(Boolean).slice(-blockCount);
  if (lists.length < blockCount) return null;
  return lists[0].filter((id) => lists.every((list) => list.includes(id)));
}

// Blocks show what the whole network sees. Without new blocks, only this node's own probes remain.
function listMissingValidators({ node, blocks }, isHalted) {
  return (isHalted ? null : listAbsentValidators(blocks)) ?? node.unreachable_validators;
}

function describeHalt({ blocks, headAgeMs }, reachableShare) {
  const absentValidators = listAbsentValidators(blocks) ?? [];
  const hint = absentValidators.length ? ` The last blocks already lacked ${formatList("validator", absentValidators)}.` : "";
  const halt = blocks.length
    ? `No block has been finalized for ${formatDuration(headAgeMs)}, since height ${formatNumber(blocks.at(-1).height)}.`
    : "No block has been finalized yet.";
  const cause =
    reachableShare <= QUORUM_SHARE
      ? "Too little stake is online."
      : `${formatShare(reachableShare)} of stake is reachable from this node, so some reachable validators do not vote.${hint} Open each validator's page to find them.`;
  return `${halt} ${cause} No payment completes, unless only this node is cut off.`;
}

// Describes a head that is old although no halt is established.
function describeOldHead({ node, blocks, headAgeMs, isCatchingUp }) {
  const age = blocks.length
    ? `This node's latest block, at height ${formatNumber(blocks.at(-1).height)}, is ${formatDuration(headAgeMs)} old.`
    : "This node has no block yet.";
  if (isCatchingUp) return `${age} The node is catching up with the chain.`;
  const check = node.has_probed_validators || node.isRestricted ? "" : " Still checking which validators answer.";
  return `${age} The chain has halted, this node is behind, or the chain time is behind this node's clock.${check}`;
}

function describeTimeLag({ headAgeMs }) {
  const lag = `The chain time is behind this node's clock by ${formatDuration(headAgeMs)}, although blocks arrive.`;
  return `${lag} After a long halt, payments resume once the validators' clocks have been steady for 10 minutes, or operators confirm the time. Otherwise check this node's clock, and compare its height with another node's.`;
}

const countOnlineReplicas = (replicas, missingValidators) => replicas.filter((id) => !missingValidators.includes(id)).length;

// A shard is marked as stalled only some blocks after it has lost its replicas, so this counts them.
function describeShardsWithoutReplicas(shards, missingValidators, isHalted) {
  const lacksReplicas = ({ replicas }) =>
    countOnlineReplicas(replicas, missingValidators) < Math.min(replicas.length, replicas.length < MIN_LARGE_REPLICA_COUNT ? 2 : 3);
  const ids = shards.filter(lacksReplicas).map(({ shard }) => shard);
  if (!ids.length) return [];
  const consequence = isHalted ? "also need those replicas to return or be replaced" : "will stop unless those replicas return";
  return [`Too few replicas are online for ${formatList("shard", ids)}, where payments ${consequence}.`];
}

// Returns the conditions that stop no payment.
function listNotices(shards) {
  const repairedShards = shards.filter(({ learners, is_stalled }) => learners.length && !is_stalled);
  const describeRepair = ({ shard, learners }) =>
    `Shard ${shard} is being repaired: it is being copied to ${formatList("validator", learners)}, to replace a missing or removed replica.`;
  const repairs =
    repairedShards.length > MAX_DESCRIBED_SHARDS
      ? [`${formatList("Shard", repairedShards.map(({ shard }) => shard))} are being repaired: they are being copied to new replicas.`]
      : repairedShards.map(describeRepair);
  const unprotectedIds = shards.filter((shard) => shard.certified_snapshot_height === null).map(({ shard }) => shard);
  if (!unprotectedIds.length) return repairs;
  const subject = `${formatList("Shard", unprotectedIds)} ${unprotectedIds.length > 1 ? "are" : "is"} unprotected`;
  const risk = "until a shard's first snapshot is certified, only a backup or an observer can restore it if all its replicas lose their disks.";
  return [...repairs, `${subject}: ${risk} This is normal in the first minutes of a network.`];
}

function describeStalledShards(stalledShards, missingValidators) {
  const consequence = "accounts can neither send nor receive.";
  if (stalledShards.length > MAX_DESCRIBED_SHARDS) {
    return [`${formatList("Shard", stalledShards.map(({ shard }) => shard))} are stalled: their ${consequence}`];
  }
  return stalledShards.map(({ shard, last_chunk_height, account_count, replicas, learners }) => {
    const replicaState = ` Replicas online: ${countOnlineReplicas(replicas, missingValidators)} of ${replicas.length}.`;
    const repair = learners.length ? ` It is being repaired: it is being copied to ${formatList("validator", learners)}.` : "";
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
  if (!missingValidators.length) return [];
  const regions = [...new Set(missingValidators.map((id) => validators[id].region))].sort();
  const subject = `${formatList("Validator", missingValidators)} in ${formatList("region", regions)}`;
  const stake = onlineShare === null ? "" : ` ${formatShare(onlineShare)} of stake is online, and blocks need more than ${formatShare(QUORUM_SHARE)}.`;
  return [`${subject} ${missingValidators.length > 1 ? "are" : "is"} missing.${stake}`];
}

// Without the node's status, only the age of its head is known.
function assessRestrictedHealth(view, haltMs) {
  const notices = ["The health of the network needs an access token with the role monitor."];
  if (view.blocks.length && view.headAgeMs <= haltMs) return { label: "Limited view", className: "muted", problems: [], notices, isStale: false };
  return { label: "No recent block", className: "error", problems: [describeOldHead(view)], notices, isStale: true };
}

// Returns a label, its color class, the problems and notices as sentences, and whether the figures are stale.
export function assessHealth(view) {
  const { genesis, validators, node, blocks, shards, headAgeMs, error } = view;
  if (error?.code === "unauthenticated") {
    return { label: "Token needed", className: "secondary", problems: [error.message], notices: [], isStale: true };
  }
  if (error) {
    const problems = [`${error.message} The state of the network is unknown; open another node's page.`];
    return { label: "No answer", className: "error", problems, notices: [], isStale: true };
  }
  const haltMs = Math.max(MIN_HALT_MS, HALT_BLOCK_COUNT * genesis.parameters.block_interval_ms);
  if (node.isRestricted) return assessRestrictedHealth(view, haltMs);
  const isRemoved = ["retired", "released"].includes(node.phase);
  // Only a validator that holds the chain time reports that by its phase.
  const isFollowing = ["observing", "voting"].includes(node.phase) && view.unchangedMs < haltMs / 2;
  const isTimeBehind = isFollowing && view.steadyHeadCount >= MIN_STEADY_HEAD_COUNT && headAgeMs > haltMs;
  // A transaction in a block shows that payments continue, so that it is this node's clock that is wrong.
  const hasTransactions = blocks.slice(-MIN_STEADY_HEAD_COUNT).some((block) => sumValues(block.transaction_counts));
  const isPaused = node.phase === "resuming" || (isTimeBehind && headAgeMs > MAX_TIME_STEP_MS && !hasTransactions);
  const isHeadOld = !isRemoved && (node.phase === "stalled" || (headAgeMs > haltMs && !isTimeBehind) || !blocks.length);
  const isBehind = ["syncing_blocks", "halted", "disk_stalled"].includes(node.phase);
  const isStale = isHeadOld || isRemoved || isBehind;
  const isMember = (id) => id in validators && !validators[id].is_retired;
  const missingValidators = listMissingValidators(view, isStale).filter(isMember);
  const totalStake = sumValues(validators.map((validator) => validator.stake));
  const getStakeShare = (id) => validators[id].stake / totalStake;
  const presentShare = 1 - sumValues(missingValidators.map(getStakeShare));
  const hasQuorum = presentShare > QUORUM_SHARE;
  // A node that starts during a halt keeps syncing, so only a lack of stake shows that halt.
  const isHalted = isHeadOld && node.has_probed_validators && view.unchangedMs >= MIN_UNCHANGED_MS && !(isBehind && hasQuorum);
  // A suspended validator can keep its connection, and a validator can answer without voting. So
  // without recent blocks, only a probe that finds no quorum measures the stake online.
  const onlineShare = !isStale || (isHalted && !hasQuorum) ? presentShare : null;
  const offlineReplicas = [...missingValidators, ...(listAbsentValidators(blocks, STALLED_ABSENCE_BLOCK_COUNT) ?? [])];
  const stalledShards = shards.filter((shard) => shard.is_stalled);
  const runningShards = shards.filter((shard) => !shard.is_stalled);
  const problems = [
    ...(node.phase in PHASE_PROBLEMS ? [PHASE_PROBLEMS[node.phase]] : []),
    ...(isTimeBehind ? [describeTimeLag(view)] : []),
    ...(isHalted ? [describeHalt(view, presentShare), ...describeShardsWithoutReplicas(shards, missingValidators, true)] : []),
    ...(isHeadOld && !isHalted ? [describeOldHead(view)] : []),
    ...(isStale ? [] : [...describeStalledShards(stalledShards, offlineReplicas), ...describeOmissions(view)]),
    ...(isStale ? [] : describeShardsWithoutReplicas(runningShards, missingValidators, false)),
    ...describeMissingValidators(view, missingValidators, onlineShare),
  ];
  const [, label, className] = [
    [isHalted, "Halted", "error"],
    [isRemoved, "Node removed", "secondary"],
    [isHeadOld && !view.isCatchingUp && !isBehind, "No recent block", "error"],
    [isStale, "Node behind", "error"],
    [isPaused, "Payments paused", "error"],
    [stalledShards.length, "Shard stalled", "error"],
    [problems.length, "Degraded", "secondary"],
    [true, "Live", "primary"],
  ].find(([condition]) => condition);
  const validatorDescriptions = missingValidators.map((id) => {
    const { region } = validators[id];
    const storedShards = shards.filter(({ replicas }) => replicas.includes(id)).map(({ shard }) => shard);
    const storage = storedShards.length ? `, stores ${formatList("shard", storedShards)}` : "";
    return `Validator ${id}: region ${region}, ${formatShare(getStakeShare(id))} of stake${storage}`;
  });
  return { label, className, problems, notices: listNotices(shards), isStale, onlineShare, validatorDescriptions };
}
