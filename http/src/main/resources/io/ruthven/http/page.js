"use strict";

// Data reaches the document only as text nodes, never as markup.

const REFRESH_INTERVAL_MS = 1000;
const CHART = { width: 580, height: 180, left: 62, right: 574, top: 10, bottom: 156 };

const formatNumber = (value) => (value === null ? "" : value.toLocaleString("en-US"));
const formatTime = (time) => new Date(time).toLocaleTimeString("en-GB");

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
function createTable(rows, columns) {
  if (rows.length === 0) return createElement("p", {}, "None.");
  const createRow = (tag, getContents) =>
    createElement("tr", {}, columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContents(column))));
  const body = rows.map((row) => createRow("td", ([, getCell]) => getCell(row)));
  return createElement("table", {}, createRow("th", ([heading]) => heading), body);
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

async function fetchJson(path) {
  const response = await fetch(location.origin + path, { signal: AbortSignal.timeout(10_000) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function renderReplicas() {
  const status = await fetchJson("/v1/status");
  document.getElementById("identity").textContent =
    `Replica ${status.replica_id} of cluster ${status.cluster_id ?? "(not bootstrapped)"}`;
  const highest = Math.max(...status.replicas.map((replica) => replica.applied_position));
  const roleClasses = { leader: "primary", follower: "" };
  return createTable(status.replicas, [
    ["Replica", ({ id, url }) => (url ? createElement("a", { href: url }, `${id} at ${new URL(url).host}`) : id)],
    ["Role", ({ role }) => createElement("strong", { class: roleClasses[role] ?? "error" }, role)],
    ["Term", ({ term }) => formatNumber(term), "number"],
    ["Applied position", ({ applied_position }) => formatNumber(applied_position), "number"],
    ["Lag", ({ applied_position }) => (applied_position === null ? "" : formatNumber(highest - applied_position)), "number"],
    ["Detail", ({ detail }) => detail],
  ]);
}

async function renderRate() {
  const { samples } = await fetchJson("/v1/activity");
  const latest = formatNumber(samples.at(-1)?.commands_per_second ?? 0);
  return [createChart(samples, [["commands_per_second", "primary"]]), createElement("p", {}, `Now ${latest}`)];
}

async function renderLatency() {
  const { samples } = await fetchJson("/v1/activity");
  const latest = samples.findLast((sample) => sample.p99_ack_ms !== null);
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
  return createTable(sources, [
    ["Trade date", ({ trade_date }) => trade_date],
    ["Source", ({ source }) => source || "back office", "number"],
    ["Fills", ({ fill_count }) => formatNumber(fill_count), "number"],
    ["Age of last fill", ({ last_fill_time }) => formatAge(Date.parse(time) - Date.parse(last_fill_time)), "number"],
  ]);
}

async function renderCuts() {
  const { cuts } = await fetchJson("/v1/cuts?limit=10");
  return createTable(cuts, [
    ["Position", ({ position }) => position, "number"],
    ["Time", ({ time, pinned }) => formatTime(time) + (pinned ? " (end of day)" : "")],
    ["Rows", ({ row_count }) => formatNumber(row_count), "number"],
    ["Marks", ({ marks_version }) => marks_version],
    ["Checksum", ({ checksum }) => createElement("code", { title: checksum }, checksum.slice(0, 12) || "pending")],
  ]);
}

async function renderPositions() {
  const accountId = location.hash.slice(1);
  if (!accountId) return [];
  const { position, rows } = await fetchJson(`/v1/positions?account_id=${encodeURIComponent(accountId)}`);
  const table = createTable(rows, [
    ["Instrument ID", ({ instrument_id }) => instrument_id],
    ["Quantity", ({ quantity }) => quantity, "number"],
    ["Cash", ({ cash }) => cash, "number"],
  ]);
  return [createElement("p", {}, `Account ${accountId} at log position ${position}`), table];
}

/** A failure replaces the section's contents, so old data never passes for current. */
async function refreshSection(sectionId, render) {
  const contents = await render().catch((error) => createElement("p", { class: "error" }, `Unavailable: ${error.message}`));
  document.querySelector(`#${sectionId} .content`).replaceChildren(...[contents].flat());
}

async function refreshPeriodically(sectionId, render) {
  if (!document.hidden) await refreshSection(sectionId, render);
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MS, sectionId, render);
}

const accountInput = document.getElementById("account");
accountInput.value = location.hash.slice(1);
document.getElementById("account-form").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = accountInput.value;
  refreshSection("positions", renderPositions);
});

refreshPeriodically("replicas", renderReplicas);
refreshPeriodically("rate", renderRate);
refreshPeriodically("latency", renderLatency);
refreshPeriodically("sources", renderSources);
refreshPeriodically("cuts", renderCuts);
refreshPeriodically("positions", renderPositions);
