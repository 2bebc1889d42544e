// Requests to the node that serves the page, and their errors in plain words.

const REQUEST_TIMEOUT_MS = 15000;

// With a min_height of 1, the page also works while the chain is halted and read barriers fail.
export const chain = { genesis: null, currencies: [], height: 1, nodeTimeMs: 0, incarnation: null };

const PROBLEM_MESSAGES = {
  account_not_found: "This account has not been opened.",
  transaction_not_found: "No transaction with this id has executed. Check the id.",
  malformed_request: "This id is mistyped: its check digits or its format are wrong. Check the id, and the sender of a payment.",
  not_retained: "No node retains this part of the history, so the answer is unknown. Use an archive's status page.",
  history_unavailable: "The nodes that retain this part of the history do not answer. Try again later.",
  shard_unavailable: "No node that stores this account's shard answers. Try again later.",
  node_behind: "This node has not caught up with the chain. Try another node.",
  unauthenticated: "The access token has expired or was revoked. Reload the page, and enter a new token as the password.",
  forbidden: "The access token does not cover this account or transaction.",
  overloaded: "This node is overloaded. Try again, or use another node.",
};

function describeFailure(status, problem) {
  if (!problem?.code) return `The request did not reach the node: a proxy answered with HTTP status ${status}.`;
  const gap = problem.missing_heights;
  const prefix = gap ? `Heights ${gap.first} through ${gap.last} are missing. ` : "";
  return prefix + (PROBLEM_MESSAGES[problem.code] ?? problem.title);
}

export async function fetchJson(path, parameters = {}, timeoutMs = REQUEST_TIMEOUT_MS) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== undefined));
  // A relative URL would inherit a user name and password, which fetch refuses.
  const url = new URL(`v1/${path}?${query}`, location.origin + location.pathname);
  const headers = chain.incarnation ? { "Basalt-Incarnation": chain.incarnation } : {};
  const response = await fetch(url, { headers, signal: AbortSignal.timeout(timeoutMs) }).catch(() => null);
  const incarnation = response?.headers.get("Basalt-Incarnation");
  // After a restart of the chain, whatever the page shows may have been undone.
  if (incarnation && (chain.incarnation ??= incarnation) !== incarnation) location.reload();
  const body = await response?.json().catch(() => null);
  if (!response || (response.ok && !body)) throw new Error("The node that serves this page does not answer.");
  if (!response.ok) {
    const retryAfterMs = 1000 * Number(response.headers.get("Retry-After"));
    throw Object.assign(new Error(describeFailure(response.status, body)), { code: body?.code, retryAfterMs });
  }
  chain.height = Math.max(chain.height, body.height ?? 0);
  chain.nodeTimeMs = Date.parse(response.headers.get("Date")) || Date.now();
  return body;
}
