"use strict";

const POLL_INTERVAL_MS = 1000;
const HISTORY_SECONDS = 300;
const PLOTS = [
  { title: "Requests/s", series: { requestRate: "", errorRate: "5xx " } },
  { title: "Latency (ms)", series: { p50: "p50 ", p99: "p99 " } },
  { title: "Pool lag (ms)", series: { poolLag: "" } },
  { title: "Events/s", series: { eventRate: "" } },
];
const numberFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

let points = [];
let previousSample = null;

const getElement = (id) => document.getElementById(id);
const setText = (id, text) => (getElement(id).textContent = text);
const formatNumber = (value) => (Number.isFinite(value) ? numberFormat.format(value) : "–");

// Strings become text nodes, so IDs and error messages are never parsed as HTML.
function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "path", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createBadge = (text, state = "") => createElement("span", { class: `badge ${state}` }, text);
const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

async function sendRequest(target) {
  const apiKey = sessionStorage.getItem("apiKey");
  const headers = apiKey ? { Authorization: `Bearer ${apiKey}` } : {};
  const response = await fetch(target, { headers, signal: AbortSignal.timeout(10000) });
  if (response.ok) return response;
  if ([401, 403].includes(response.status)) getElement("key-form").hidden = false;
  throw new Error((await response.json()).detail);
}

function renderHealth(text, state) {
  setText("health", text);
  getElement("health").className = `badge ${state}`;
}

function renderSummary(status) {
  for (const field of ["version", "event_count", "user_count", "item_count", "shard_count"]) {
    setText(field, status[field]?.toLocaleString("en") ?? "–");
  }
  setText("pending_deletions", status.log?.erasure?.pending_deletion_count.toLocaleString("en") ?? "–");
  setText("age", status.version ? formatDuration(status.graph_age_seconds) : "–");
  setText("server", `on ${status.server}`);
  for (const operation of ["reads", "writes", "builds"]) {
    const { available, cause } = status[operation];
    const label = createElement("span", { class: available ? "up" : "down" }, available ? "available" : "unavailable");
    getElement(operation).replaceChildren(label, createElement("small", {}, cause ?? ""));
  }
  getElement("problems").replaceChildren(...status.problems.map((problem) => createElement("li", {}, problem)));
  if (status.problems.length) renderHealth(`${status.problems.length} problem${status.problems.length > 1 ? "s" : ""}`, "down");
  else if (status.version) renderHealth("healthy", "up");
  else renderHealth("no version yet", "loading");
}

function renderBuild({ state, progress, stages, last_error: failure }) {
  const start = Math.min(...stages.map((stage) => stage.started_at));
  const duration = Math.max(0.001, ...stages.map((stage) => stage.started_at + stage.seconds - start));
  if (state === "idle") setText("build-state", stages.length ? `the last one took ${formatDuration(duration)}` : "idle");
  else setText("build-state", `${state}, ${Math.round(100 * progress)}%`);
  setText("build-error", failure ? `The last build failed in stage ${failure.stage}: ${failure.cause}` : "");
  const rows = stages.map((stage) => {
    const bar = createElement("div", { class: stage.finished_count < stage.task_count ? "bar running" : "bar" });
    bar.style.marginLeft = `${(100 * (stage.started_at - start)) / duration}%`;
    bar.style.width = `${(100 * stage.seconds) / duration}%`;
    return createRow(stage.name, bar, formatDuration(stage.seconds), `${stage.finished_count}/${stage.task_count} tasks`);
  });
  getElement("stages").replaceChildren(...rows);
}

function renderNodes(nodes) {
  const isUp = (node) => node.state === "up";
  setText("node-summary", `${nodes.filter(isUp).length} of ${nodes.length} up`);
  const rows = nodes
    .toSorted((first, second) => isUp(first) - isUp(second))
    .map(({ name, address, role, state, detail }) =>
      createRow(createElement("span", { title: address }, name), role, createBadge(state, state), detail),
    );
  getElement("nodes").replaceChildren(...rows);
}

function parseMetrics(text) {
  const sample = { time: performance.now() / 1000, requestCount: 0, errorCount: 0, eventCount: 0, buckets: [] };
  for (const [, name, label, valueText] of text.matchAll(/^coengage_(\w+)(?:\{\w+="([^"]*)"\})? (\S+)$/gm)) {
    const value = Number(valueText);
    if (name === "responses_total") sample.requestCount += value;
    if (name === "responses_total" && Number(label) >= 500) sample.errorCount += value;
    if (name === "saved_events_total") sample.eventCount = value;
    if (name === "pool_lag_seconds") sample.poolLag = 1000 * value;
    if (name === "request_duration_seconds_bucket") sample.buckets.push({ bound: 1000 * Number(label), count: value });
  }
  return sample;
}

// Interpolates within a bucket of the cumulative histogram, as Prometheus does.
function computeQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1).count;
  if (!(rank > 0)) return NaN;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  if (index === buckets.length - 1) return lower.bound;
  return lower.bound + ((upper.bound - lower.bound) * (rank - lower.count)) / (upper.count - lower.count);
}

function computePoint(previous, sample) {
  const computeRate = (field) => Math.max(0, sample[field] - previous[field]) / (sample.time - previous.time);
  const buckets = sample.buckets.map(({ bound, count }, index) => ({ bound, count: count - previous.buckets[index]?.count }));
  return {
    time: sample.time,
    requestRate: computeRate("requestCount"),
    errorRate: computeRate("errorCount"),
    eventRate: computeRate("eventCount"),
    p50: computeQuantile(buckets, 0.5),
    p99: computeQuantile(buckets, 0.99),
    poolLag: sample.poolLag,
  };
}

function createPlot({ title, series }) {
  const [left, right, top, bottom] = [36, 296, 10, 110];
  const fields = Object.keys(series);
  const latest = points.at(-1) ?? {};
  const timeSpan = Math.max(30, 30 * Math.ceil((latest.time - points[0]?.time) / 30) || 0);
  const peak = Math.max(1, ...points.flatMap((point) => fields.map((field) => point[field])).filter(Number.isFinite));
  const magnitude = 10 ** Math.floor(Math.log10(peak));
  const maximum = Math.ceil(peak / magnitude) * magnitude;
  const getX = (time) => right - ((right - left) * (latest.time - time)) / timeSpan;
  const getY = (value) => bottom - ((bottom - top) * value) / maximum;
  const svg = createElement("svg", { viewBox: "0 0 300 128", role: "img", "aria-label": title });
  const addLabel = (x, y, anchor, text) => svg.append(createElement("text", { x, y, "text-anchor": anchor }, text));
  for (const value of [0, maximum / 2, maximum]) {
    svg.append(createElement("line", { x1: left, x2: right, y1: getY(value), y2: getY(value) }));
    addLabel(left - 5, getY(value) + 3, "end", formatNumber(value));
  }
  addLabel(left, bottom + 14, "start", `${timeSpan} s ago`);
  addLabel(right, bottom + 14, "end", "now");
  const caption = createElement("figcaption", {}, title);
  fields.forEach((field, seriesIndex) => {
    const isDefined = (point) => Number.isFinite(point?.[field]);
    const commands = points.map((point, index) =>
      isDefined(point) ? `${isDefined(points[index - 1]) ? "L" : "M"}${getX(point.time)} ${getY(point[field])}h0` : "",
    );
    const className = `series-${seriesIndex}`;
    svg.append(createElement("path", { class: className, d: commands.join("") }));
    caption.append(createElement("span", { class: className }, series[field] + formatNumber(latest[field])));
  });
  return createElement("figure", {}, caption, svg);
}

async function refreshPlots() {
  const sample = parseMetrics(await (await sendRequest("metrics")).text());
  if (previousSample) points.push(computePoint(previousSample, sample));
  points = points.filter((point) => sample.time - point.time <= HISTORY_SECONDS);
  previousSample = sample;
  getElement("plots").replaceChildren(...PLOTS.map(createPlot));
}

async function refreshStatus() {
  const status = await (await sendRequest("v1/status")).json();
  setText("error", "");
  renderSummary(status);
  renderBuild(status.build);
  renderNodes(status.nodes);
}

async function pollForever(refresh) {
  try {
    if (!document.hidden) await refresh();
  } catch (error) {
    setText("error", `Cannot update this page: ${error.message}`);
    renderHealth("unknown", "down");
  }
  setTimeout(pollForever, POLL_INTERVAL_MS, refresh);
}

function renderCandidates({ version, items, scores, sources, reasons, cluster, seeds }) {
  const seedText = seeds.length ? seeds.slice(0, 10).join(", ") + (seeds.length > 10 ? ` and ${seeds.length - 10} more` : "") : "none";
  setText("lookup-summary", `${items.length} candidates from version ${version}. Seed items: ${seedText}.`);
  const rows = items.map((item, index) =>
    createRow(index + 1, item, scores[index].toPrecision(3), [
      ...(sources[index] & 1 ? [createBadge("similar to"), reasons[index].join(", ")] : []),
      ...(sources[index] & 2 ? [createBadge("cluster"), cluster] : []),
      ...(sources[index] & 4 ? [createBadge("fallback")] : []),
    ]),
  );
  getElement("candidates").replaceChildren(...rows);
}

async function lookUpUser() {
  try {
    const query = new URLSearchParams({ user_id: getElement("user-id").value });
    renderCandidates(await (await sendRequest(`v1/explain?${query}`)).json());
    getElement("lookup-result").hidden = false;
  } catch (error) {
    setText("lookup-summary", error.message);
    getElement("lookup-result").hidden = true;
  }
}

function saveApiKey() {
  sessionStorage.setItem("apiKey", getElement("api-key").value.trim());
  getElement("key-form").hidden = true;
}

document.addEventListener("submit", (event) => event.preventDefault());
getElement("lookup-form").addEventListener("submit", lookUpUser);
getElement("key-form").addEventListener("submit", saveApiKey);
pollForever(refreshStatus);
pollForever(refreshPlots);
