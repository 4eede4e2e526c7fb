"use strict";

// Data reaches the document only as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const MAX_AGE_MS = 2500;
const AGE_CHECK_INTERVAL_MS = 200;
// Such a request also waits for other servers, for up to 2 s in each of two rounds.
const MAX_RELAYED_AGE_MS = 7000;
const ROWS_PER_PAGE = 1000;
const MAX_SOURCE_COUNT = 100;
const MIN_SILENCE_MS = 30_000;
const REASON_TEXTS = {
  not_bootstrapped: "the cluster is not bootstrapped",
  no_quorum: "there is no quorum",
  no_leader: "there is no working leader",
  leader_replaying: "the leader is replaying its log",
  disk_full: "disk space is low",
  memory_full: "heap space is low",
};
const CHART = { width: 580, height: 180, left: 62, right: 574, top: 10, bottom: 156 };

const formatNumber = (value) => (value === null ? "" : value.toLocaleString("en-US"));
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");
// The Swedish locale writes dates as ISO 8601 does.
const formatDateTime = (time) =>
  new Date(time).toLocaleDateString("sv-SE", {
    hour: "2-digit",
    minute: "2-digit",
    second: "2-digit",
    timeZoneName: "short",
  });
const getFragmentValue = (name) => new URLSearchParams(`key=${location.hash.slice(1)}`).get(name);
const getAccountKey = () => getFragmentValue("key");

function formatAge(milliseconds) {
  const seconds = Math.max(0, milliseconds / 1000);
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

function populateElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  children.flat().forEach((child) => element.append(child));
  return element;
}

function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** Each column is [heading, function from a row to its cell's contents, optional class]. */
function createTable(rows, getKey, columns) {
  if (rows.length === 0) return createElement("p", {}, "None.");
  const createRow = (tag, key, getContents) => {
    const cells = columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContents(column)));
    return createElement("tr", { "data-key": key }, cells);
  };
  const body = rows.map((row) => createRow("td", getKey(row), ([, getCell]) => getCell(row)));
  return createElement("table", {}, createRow("th", "heading", ([heading]) => heading), body);
}

/** Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value`. */
function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

/** Each series is [field of a sample, class]. A null value leaves a gap. */
function createChart(samples, series) {
  if (samples.length < 2) return createElement("p", {}, "Collecting samples.");
  const [start, end] = [samples[0], samples.at(-1)].map((sample) => Date.parse(sample.time));
  const limit = roundUpScale(Math.max(1, ...samples.flatMap((sample) => series.map(([field]) => sample[field]))));
  const toX = (sample) => CHART.left + ((Date.parse(sample.time) - start) / (end - start)) * (CHART.right - CHART.left);
  const toY = (value) => CHART.bottom - (value / limit) * (CHART.bottom - CHART.top);
  const createLabel = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  const grid = [0, limit / 2, limit].flatMap((value) => [
    createSvgElement("line", { x1: CHART.left, x2: CHART.right, y1: toY(value), y2: toY(value) }),
    createLabel(CHART.left - 6, toY(value) + 4, "end", formatNumber(value)),
  ]);
  const paths = series.map(([field, className]) => {
    const steps = samples.map((sample, index) => {
      const command = index > 0 && samples[index - 1][field] !== null ? "L" : "M";
      return sample[field] === null ? "" : `${command}${toX(sample)},${toY(sample[field])}h0`;
    });
    return createSvgElement("path", { class: className, d: steps.join("") });
  });
  const timeLabels = [
    createLabel(CHART.left, CHART.height - 6, "start", formatTime(start)),
    createLabel(CHART.right, CHART.height - 6, "end", formatTime(end)),
  ];
  return createSvgElement("svg", { viewBox: `0 0 ${CHART.width} ${CHART.height}` }, grid, paths, timeLabels);
}

/** Throws unless the status is a success or one of `expectedStatuses`. */
async function fetchJson(path, expectedStatuses = []) {
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(10_000) });
  const body = await response.json();
  if (!response.ok && !expectedStatuses.includes(response.status)) throw new Error(body.message);
  return body;
}

function showHeadline(className, title, action) {
  const contents = [createElement("h2", { class: className }, title), createElement("p", {}, action ?? "")];
  updateChildren(document.getElementById("headline"), contents);
}

async function renderReplicas() {
  const status = await fetchJson("/v1/status");
  document.getElementById("identity").textContent =
    `Replica ${status.replica_id} of cluster ${status.cluster_id ?? "(not bootstrapped)"}`;
  if (status.accepts_fills === null) {
    showHeadline("secondary", "Unknown whether fills are accepted", "This replica reaches no voter. Open a voter's page.");
  } else if (status.accepts_fills) {
    showHeadline(status.action ? "secondary" : "healthy", "Fills are accepted", status.action);
  } else {
    showHeadline("error", `Fills are refused: ${REASON_TEXTS[status.reason] ?? status.reason}`, status.action);
  }
  const roleClasses = { leader: "primary", follower: "", learner: "" };
  const table = createTable(status.replicas.filter(({ is_shard_server }) => !is_shard_server), ({ id }) => id, [
    ["Replica", ({ id, url }) => (url ? createElement("a", { href: url }, `${id} at ${new URL(url).host}`) : id)],
    ["Role", ({ role }) => createElement("strong", { class: roleClasses[role] ?? "error" }, role)],
    ["Condition", ({ condition }) => createElement("span", { class: condition === "healthy" ? "" : "error" }, condition ?? "")],
    ["Safe to stop", ({ safe_to_stop }) => (safe_to_stop === null ? "unknown" : safe_to_stop ? "yes" : "no")],
    ["Term", ({ term }) => formatNumber(term), "number"],
    ["Applied position", ({ applied_position }) => formatNumber(applied_position), "number"],
    ["Lag", ({ lag }) => formatNumber(lag), "number"],
    ["Detail", ({ detail }) => detail, "prose"],
  ]);
  return [table, ...describeShardServers(status.replicas.filter(({ is_shard_server }) => is_shard_server))];
}

/** A server that is not serving all its slices has a detail, and comes first. */
function describeShardServers(servers) {
  if (servers.length === 0) return [];
  const faulty = servers.filter(({ detail }) => detail);
  const summary = `${servers.length - faulty.length} of ${servers.length} shard servers serve all their slices.`;
  const table = createTable([...faulty, ...servers.filter(({ detail }) => !detail)], ({ id }) => id, [
    ["Shard server", ({ id }) => id],
    ["State", ({ role, detail }) =>
      createElement("strong", { class: detail ? "error" : "" }, role !== "shard" ? role : detail ? "not serving" : "serving")],
    ["Applied position", ({ applied_position }) => formatNumber(applied_position), "number"],
    ["Lag", ({ lag }) => formatNumber(lag), "number"],
    ["Detail", ({ detail }) => detail, "prose"],
  ]);
  return [createElement("p", { class: faulty.length > 0 ? "error" : "" }, summary), table];
}

/** The samples that the latency section has fetched last, because only the leader counts rejections. */
let leaderActivity = { samples: [], fetchedMs: 0 };

async function renderRate() {
  const hasLeader = Date.now() - leaderActivity.fetchedMs < MAX_AGE_MS;
  const { samples } = hasLeader ? leaderActivity : await fetchJson("/v1/activity");
  const latest = samples.at(-1)?.commands_per_second ?? null;
  const caption = latest === null ? "Unknown until this replica has caught up" : `Now ${formatNumber(latest)}`;
  if (!hasLeader) {
    const note = ". Rejections are unknown without the leader's figures.";
    return [createChart(samples, [["commands_per_second", "primary"]]), createElement("p", {}, caption + note)];
  }
  const rejecting = samples.findLast((sample) => sample.rejections_per_second > 0);
  const rejections = rejecting
    ? createElement("span", { class: "error" }, `${formatNumber(rejecting.rejections_per_second)} rejected per second at ${formatTime(rejecting.time)}`)
    : "none rejected";
  const series = [["commands_per_second", "primary"], ...(rejecting ? [["rejections_per_second", "error"]] : [])];
  return [createChart(samples, series), createElement("p", {}, `${caption}; `, rejections)];
}

async function renderLatency() {
  const { leader, samples } = await fetchJson("/v1/leader-activity");
  leaderActivity = { samples, fetchedMs: Date.now() };
  const latest = samples.findLast((sample) => sample.p99_ack_ms !== null);
  if (!latest) return createElement("p", {}, `The leader, replica ${leader}, has acknowledged nothing in the last 10 minutes.`);
  const legend = [
    createElement("span", { class: "primary" }, `median ${latest.median_ack_ms}`),
    ", ",
    createElement("span", { class: "secondary" }, `p99 ${latest.p99_ack_ms}`),
    ` at ${formatTime(latest.time)} on replica ${leader}`,
  ];
  return [createChart(samples, [["median_ack_ms", "primary"], ["p99_ack_ms", "secondary"]]), createElement("p", {}, legend)];
}

/** Returns each source once, with its newest fill: the longest silent first, and the back office last. */
function mergeSources(entries) {
  const sourcesById = new Map();
  for (const entry of entries) {
    const earlier = sourcesById.get(entry.source);
    const newest = earlier && earlier.last_position > entry.last_position ? earlier : entry;
    const fillCount = entry.fill_count + (earlier?.fillCount ?? 0);
    sourcesById.set(entry.source, { ...newest, fillCount, lastFillMs: Date.parse(newest.last_fill_time) });
  }
  const getRank = ({ source, last_position }) => (source === 0 ? Number.MAX_SAFE_INTEGER : last_position);
  return [...sourcesById.values()].sort((first, second) => getRank(first) - getRank(second));
}

async function renderSources() {
  const body = await fetchJson("/v1/sources");
  const sources = mergeSources(body.sources);
  // Relative to the other sources, so that a closed market marks none.
  const newestMs = sources.reduce((time, { source, lastFillMs }) => (source === 0 ? time : Math.max(time, lastFillMs)), 0);
  const isSilent = ({ source, lastFillMs }) => source !== 0 && newestMs - lastFillMs > MIN_SILENCE_MS;
  const prefix = document.getElementById("source-search").value.trim();
  const matches = sources.filter(({ source }) => String(source).startsWith(prefix));
  const silentCount = sources.filter(isSilent).length;
  const extent = matches.length > MAX_SOURCE_COUNT ? ` The first ${MAX_SOURCE_COUNT} of ${formatNumber(matches.length)} follow.` : "";
  const summary = `${formatNumber(silentCount)} of ${formatNumber(sources.length)} fell silent over ${MIN_SILENCE_MS / 1000} s before the newest fill.`;
  const table = createTable(matches.slice(0, MAX_SOURCE_COUNT), ({ source }) => source, [
    ["Source", ({ source }) => source || "back office", "number"],
    ["State", (source) => createElement("strong", { class: "secondary" }, isSilent(source) ? "silent" : "")],
    ["Age of last fill", ({ lastFillMs }) => formatAge(Date.parse(body.time) - lastFillMs), "number"],
    ["Its trade date", ({ trade_date }) => trade_date],
    ["Fills on open dates", ({ fillCount }) => formatNumber(fillCount), "number"],
  ]);
  return [createElement("p", { class: silentCount > 0 ? "secondary" : "" }, summary + extent), table];
}

async function renderCuts() {
  const { cuts } = await fetchJson("/v1/cuts?limit=10");
  const createChecksum = (checksum) => [
    createElement("button", { "data-copy": checksum }, "Copy"),
    createElement("code", {}, checksum),
  ];
  return createTable(cuts, ({ position }) => position, [
    ["Position", ({ position }) => position, "number"],
    ["Time", ({ time, pinned }) => formatDateTime(time) + (pinned ? " (end of day)" : "")],
    ["Request ID", ({ request_id }) => request_id, "identifier"],
    ["Rows", ({ row_count }) => formatNumber(row_count), "number"],
    ["Marks", ({ marks_version }) => marks_version, "identifier"],
    ["Checksum", ({ checksum }) => (checksum ? createChecksum(checksum) : "pending"), "checksum"],
  ]);
}

async function renderPositions() {
  const key = getAccountKey();
  if (!key) return [];
  const { hash } = location;
  const offset = Number(getFragmentValue("offset") ?? 0);
  const account = await fetchJson(`/v1/account?account=${encodeURIComponent(key)}&offset=${offset}`, [400, 404]);
  if (hash !== location.hash) return renderPositions();
  if (account.error) return createElement("p", { class: "error" }, `Not shown: ${account.message}`);
  const { account_name, account_id, desk, position, row_count, rows } = account;
  const subject = `${account_name} (ID ${account_id}${desk && `, desk ${desk}`}) at log position ${position}`;
  if (row_count === 0) return createElement("p", {}, `${subject} is flat.`);
  const table = createTable(rows, ({ instrument_id }) => instrument_id, [
    ["Symbol", ({ symbol }) => symbol ?? ""],
    ["Quantity", ({ quantity }) => quantity, "number"],
    ["Cash", ({ cash }) => cash, "number"],
    ["Currency", ({ currency }) => currency ?? ""],
    ["Instrument ID", ({ instrument_id }) => instrument_id, "number"],
  ]);
  const extent = rows.length < row_count ? `: rows ${offset + 1} to ${offset + rows.length} of ${row_count}` : "";
  const createLink = (rel, text, target) => [" ", createElement("a", { rel, href: `#${encodeURIComponent(key)}&offset=${target}` }, text)];
  const links = [
    ...(offset > 0 ? createLink("prev", "Previous", Math.max(0, offset - ROWS_PER_PAGE)) : []),
    ...(offset + rows.length < row_count ? createLink("next", "Next", offset + ROWS_PER_PAGE) : []),
  ];
  return [createElement("p", {}, subject + extent, links), table];
}

/** Changes only the nodes that differ, so that a selection, the focus and a click in progress survive a refresh. */
function updateChildren(parent, newNodes) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const newKeys = new Set(newNodes.map(getKey));
  const oldNodes = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  oldNodes.forEach((node, key) => newKeys.has(key) || node.remove());
  newNodes.forEach((newNode, index) => {
    const node = oldNodes.get(getKey(newNode, index)) ?? newNode;
    if (parent.childNodes[index] !== node) parent.insertBefore(node, parent.childNodes[index] ?? null);
    if (!node.isEqualNode(newNode)) updateNode(node, newNode);
  });
}

function updateNode(node, newNode) {
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = newNode.data;
    return;
  }
  node.getAttributeNames().forEach((name) => newNode.hasAttribute(name) || node.removeAttribute(name));
  [...newNode.attributes].forEach(({ name, value }) => node.setAttribute(name, value));
  updateChildren(node, [...newNode.childNodes]);
}

/** A part of the page that refreshes itself, and is marked as stale when it cannot. */
class Section {
  #updatedMs = Date.now();
  #errorText = "";

  constructor(id, render, maxAgeMs = MAX_AGE_MS) {
    this.maxAgeMs = maxAgeMs;
    this.element = document.getElementById(id);
    this.render = render;
    this.#refreshPeriodically();
  }

  isStale() {
    return this.#errorText !== "" || Date.now() - this.#updatedMs > this.maxAgeMs;
  }

  showAge() {
    const notice = `Not updated since ${formatTime(this.#updatedMs)}: ${this.#errorText || "no response"}`;
    this.element.classList.toggle("stale", this.isStale());
    updateChildren(this.element.querySelector(".notice"), this.isStale() ? [new Text(notice)] : []);
  }

  showContents(contents) {
    updateChildren(this.element.querySelector(".content"), [contents].flat());
  }

  async refresh() {
    try {
      this.showContents(await this.render());
      this.#updatedMs = Date.now();
      this.#errorText = "";
    } catch (error) {
      this.#errorText = error.message;
    }
  }

  async #refreshPeriodically() {
    const nextMs = performance.now() + REFRESH_INTERVAL_MS;
    if (!document.hidden) await this.refresh();
    setTimeout(() => this.#refreshPeriodically(), nextMs - performance.now());
  }
}

const replicas = new Section("replicas", renderReplicas, MAX_RELAYED_AGE_MS);
const sources = new Section("sources", renderSources);
const positions = new Section("positions", renderPositions);
const sections = [
  replicas,
  positions,
  new Section("rate", renderRate),
  new Section("latency", renderLatency, MAX_RELAYED_AGE_MS),
  sources,
  new Section("cuts", renderCuts),
];

// This replica's own answer shows sooner that it has stopped than the status, which waits for paused peers.
let healthyMs = Date.now();
async function checkHealthPeriodically() {
  if (!document.hidden) await fetchJson("/health").then(() => (healthyMs = Date.now()), () => {});
  setTimeout(checkHealthPeriodically, REFRESH_INTERVAL_MS);
}
checkHealthPeriodically();

setInterval(() => {
  sections.forEach((section) => section.showAge());
  if (replicas.isStale() || Date.now() - healthyMs > MAX_AGE_MS) {
    showHeadline("secondary", "Unknown whether fills are accepted", "This replica gives no status. Open another one's page.");
  }
}, AGE_CHECK_INTERVAL_MS);

document.getElementById("source-search").addEventListener("input", () => sources.refresh());

const accountInput = document.getElementById("account");
accountInput.value = getAccountKey();
document.getElementById("account-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = encodeURIComponent(accountInput.value.trim());
});
window.addEventListener("hashchange", () => {
  accountInput.value = getAccountKey();
  positions.showContents([]);
  positions.refresh();
});
document.addEventListener("click", async ({ target }) => {
  if (!target.dataset.copy) return;
  await navigator.clipboard.writeText(target.dataset.copy);
  target.textContent = "Copied";
});
