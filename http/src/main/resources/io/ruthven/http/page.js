"use strict";

// Data reaches the document only as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const MAX_AGE_MS = 2500;
const AGE_CHECK_INTERVAL_MS = 200;
const MAX_LATENCY_AGE_SAMPLES = 10;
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
const getAccountKey = () => new URLSearchParams(`key=${location.hash.slice(1)}`).get("key");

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
  return createTable(status.replicas, ({ id }) => id, [
    ["Replica", ({ id, url }) => (url ? createElement("a", { href: url }, `${id} at ${new URL(url).host}`) : id)],
    ["Role", ({ role }) => createElement("strong", { class: roleClasses[role] ?? "error" }, role)],
    ["Condition", ({ condition }) => createElement("span", { class: condition === "healthy" ? "" : "error" }, condition ?? "")],
    ["Safe to stop", ({ safe_to_stop }) => (safe_to_stop === null ? "unknown" : safe_to_stop ? "yes" : "no")],
    ["Term", ({ term }) => formatNumber(term), "number"],
    ["Applied position", ({ applied_position }) => formatNumber(applied_position), "number"],
    ["Lag", ({ lag }) => formatNumber(lag), "number"],
    ["Detail", ({ detail }) => detail, "prose"],
  ]);
}

async function renderRate() {
  const { samples } = await fetchJson("/v1/activity");
  const latest = samples.at(-1)?.commands_per_second ?? null;
  const caption = latest === null ? "Unknown until this replica has caught up" : `Now ${formatNumber(latest)}`;
  return [createChart(samples, [["commands_per_second", "primary"]]), createElement("p", {}, caption)];
}

async function renderLatency() {
  const { samples } = await fetchJson("/v1/activity");
  const latest = samples.slice(-MAX_LATENCY_AGE_SAMPLES).findLast((sample) => sample.p99_ack_ms !== null);
  if (!latest) return createElement("p", {}, "This replica has acknowledged nothing recently; see the leader's page.");
  const legend = [
    createElement("span", { class: "primary" }, `median ${latest.median_ack_ms}`),
    ", ",
    createElement("span", { class: "secondary" }, `p99 ${latest.p99_ack_ms}`),
    ` at ${formatTime(latest.time)}`,
  ];
  return [createChart(samples, [["median_ack_ms", "primary"], ["p99_ack_ms", "secondary"]]), createElement("p", {}, legend)];
}

async function renderSources() {
  const { time, sources } = await fetchJson("/v1/sources");
  return createTable(sources, ({ trade_date, source }) => `${trade_date} ${source}`, [
    ["Trade date", ({ trade_date }) => trade_date],
    ["Source", ({ source }) => source || "back office", "number"],
    ["Fills", ({ fill_count }) => formatNumber(fill_count), "number"],
    ["Age of last fill", ({ last_fill_time }) => formatAge(Date.parse(time) - Date.parse(last_fill_time)), "number"],
  ]);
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
    ["Request ID", ({ request_id }) => request_id],
    ["Rows", ({ row_count }) => formatNumber(row_count), "number"],
    ["Marks", ({ marks_version }) => marks_version],
    ["Checksum", ({ checksum }) => (checksum ? createChecksum(checksum) : "pending")],
  ]);
}

async function renderPositions() {
  const key = getAccountKey();
  if (!key) return [];
  const account = await fetchJson(`/v1/account?account=${encodeURIComponent(key)}`, [400, 404]);
  if (key !== getAccountKey()) return renderPositions();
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
  const extent = rows.length < row_count ? `: the first ${rows.length} of ${row_count} rows` : "";
  return [createElement("p", {}, subject + extent), table];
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

  constructor(id, render) {
    this.element = document.getElementById(id);
    this.render = render;
    this.#refreshPeriodically();
  }

  isStale() {
    return this.#errorText !== "" || Date.now() - this.#updatedMs > MAX_AGE_MS;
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

const replicas = new Section("replicas", renderReplicas);
const positions = new Section("positions", renderPositions);
const sections = [
  replicas,
  positions,
  new Section("rate", renderRate),
  new Section("latency", renderLatency),
  new Section("sources", renderSources),
  new Section("cuts", renderCuts),
];

setInterval(() => {
  sections.forEach((section) => section.showAge());
  if (replicas.isStale()) {
    showHeadline("secondary", "Unknown whether fills are accepted", "This replica gives no status. Open another one's page.");
  }
}, AGE_CHECK_INTERVAL_MS);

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
