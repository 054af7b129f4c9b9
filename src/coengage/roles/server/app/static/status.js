"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const OUTDATED_AFTER_MS = 4000;
const MAX_ID_BYTES = 256;
const HISTORY_SECONDS = 300;
const PLOTS = [
  { title: "Requests/s", series: { requestRate: "", errorRate: "5xx " } },
  { title: "Latency (ms)", series: { p50: "p50 ", p99: "p99 " } },
  { title: "Delay of live events (ms)", series: { poolLag: "" } },
  { title: "Events/s", series: { eventRate: "" } },
];
const numberFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

let points = [];
let previousSamples = new Map(); // By server name.
let statusTime = null;
let statusServer = null;
let statusNodes = [];
let lookupCount = 0;

const getElement = (id) => document.getElementById(id);
const setContent = (id, ...children) => updateChildren(getElement(id), createElement("div", {}, ...children));
const formatTime = (timeMs) => new Date(timeMs).toLocaleTimeString("en-GB");
const formatNumber = (value) => (Number.isFinite(value) ? numberFormat.format(value) : "–");
const formatShare = (share) => share?.toLocaleString("en", { style: "percent", maximumSignificantDigits: 3 }) ?? "–";

// Strings become text nodes, so IDs and error messages are never parsed as HTML.
function createElement(tag, attributes, ...children) {
  const isSvg = ["svg", "line", "path", "text"].includes(tag);
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Only the nodes that differ are replaced, which keeps the user's selection in the others.
function updateChildren(parent, template) {
  const children = [...template.childNodes];
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, child);
    else current.replaceWith(child);
  });
}

const createCode = (text) => createElement("code", {}, text);
// An ID that could be misread is quoted, with its invisible characters escaped.
function createId(id) {
  const escapeCharacter = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  const text = /[\p{C}\p{Z},"]/u.test(id) ? JSON.stringify(id).replace(/(?! )[\p{C}\p{Z}]/gu, escapeCharacter) : id;
  return createElement("bdi", {}, text);
}
const createIdList = (ids) => ids.flatMap((id) => [", ", createId(id)]).slice(1);
function createCommand(text) {
  const keyOption = sessionStorage.getItem("apiKey") ? " --api-key ADMIN_KEY" : "";
  return createCode(`coengage ${text} --url ${new URL(".", location).href.slice(0, -1)}${keyOption}`);
}
const createBadge = (text, state = "") => createElement("span", { class: `badge ${state}` }, text);
const createRow = (...cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, ...[cell].flat())));

function formatDuration(seconds) {
  if (seconds < 60) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  const minutes = Math.floor(seconds / 60);
  return minutes < 60 ? `${minutes} min ${Math.floor(seconds % 60)} s` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

async function describeRefusal(response, hasKey) {
  if (response.status === 401) return hasKey ? "Wrong API key." : "This cluster needs an API key.";
  const problem = await response.json().catch(() => null);
  return problem?.detail ?? `A proxy answered with HTTP status ${response.status} instead of a server.`;
}

async function sendRequest(target) {
  const apiKey = sessionStorage.getItem("apiKey");
  const headers = apiKey ? { Authorization: `Bearer ${apiKey}` } : {};
  const response = await fetch(target, { headers, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) }).catch((error) => {
    const isTimeout = error.name === "TimeoutError";
    throw new Error(isTimeout ? `The server did not answer within ${REQUEST_TIMEOUT_MS / 1000} s.` : "The server is unreachable.");
  });
  if (response.ok) return response;
  if (apiKey !== sessionStorage.getItem("apiKey")) return sendRequest(target);
  if ([401, 403].includes(response.status)) getElement("key-form").hidden = false;
  const isOutage = response.status === 503 && response.headers.get("Content-Type") === "application/problem+json";
  throw Object.assign(new Error(await describeRefusal(response, Boolean(apiKey))), { isOutage });
}

const fetchJson = async (target) => (await sendRequest(target)).json();

function renderHealth(text, state) {
  setContent("health", text);
  getElement("health").className = `badge ${state}`;
}

function describeNextStep({ version, log, build, writes, newest_offset: newestOffset }) {
  if (version || !writes.available) return [];
  if (build.state !== "idle") return ["The first version is being built."];
  // The count follows a few seconds after the offset, which deletions advance too.
  const hasDeletions = log?.erasure?.erased_offset || log?.erasure?.pending_deletion_count;
  if (log?.row_count || (newestOffset && !hasDeletions)) return ["Events are saved. Run ", createCommand("build"), " to serve them now."];
  return ["No events are saved yet. Run ", createCommand("import FILE"), " to add some."];
}

function renderSummary(status) {
  for (const field of ["version", "event_count", "user_count", "item_count", "shard_count"]) {
    setContent(field, status[field]?.toLocaleString("en") ?? "–");
  }
  setContent("retained_share", status.history_complete === false ? "incomplete" : formatShare(status.retained_share));
  setContent("replicated_list_share", formatShare(status.replicated_list_share));
  setContent("pending_deletions", status.log?.erasure?.pending_deletion_count.toLocaleString("en") ?? "–");
  setContent("age", status.version ? formatDuration(status.graph_age_seconds) : "–");
  setContent("saved-count", status.log?.row_count.toLocaleString("en") ?? "–");
  setContent("next-step", ...describeNextStep(status));
  for (const operation of ["reads", "writes", "builds"]) {
    const { available, cause } = status[operation];
    const label = createElement("span", { class: available ? "up" : "down" }, available ? "available" : "unavailable");
    setContent(operation, label, createElement("small", {}, cause ?? ""));
  }
  setContent("problems", ...status.problems.map((problem) => createElement("li", {}, problem)));
  if (status.problems.length) renderHealth(`${status.problems.length} problem${status.problems.length > 1 ? "s" : ""}`, "down");
  else if (status.version) renderHealth("healthy", "up");
  else renderHealth("no version yet", "loading");
}

function describeBuild({ build, leader, nodes, time }, duration) {
  if (build.state === "idle") return build.stages.length ? `the last one took ${formatDuration(duration)}` : "idle";
  if (!leader) return "waiting for a controller";
  const elapsed = `${formatDuration(Math.max(0, time - build.started_at))} elapsed`;
  if (build.state === "publishing") return `publishing, ${elapsed}`;
  if (!nodes.some((node) => node.role === "worker" && node.state === "up")) return `waiting for a worker, ${elapsed}`;
  // The progress covers only the stages after the tuning, whose number of rounds is not known in advance.
  const progress = build.progress > 0 && build.progress < 0.995 ? `${Math.round(100 * build.progress)}%, ` : "";
  const runningStage = build.stages.findLast((stage) => stage.finished_count < stage.task_count);
  return `stage ${runningStage?.name ?? build.stage}, ${progress}${elapsed}`;
}

function renderBuild(status) {
  const { stages, last_error: failure } = status.build;
  const start = Math.min(...stages.map((stage) => stage.started_at));
  const duration = Math.max(0.001, ...stages.map((stage) => stage.started_at + stage.seconds - start));
  setContent("build-state", describeBuild(status, duration));
  setContent("build-error", failure ? `The last build failed in stage ${failure.stage}: ${failure.cause}` : "");
  const rows = stages.map((stage) => {
    const bar = createElement("div", { class: stage.finished_count < stage.task_count ? "bar running" : "bar" });
    bar.style.marginLeft = `${(100 * (stage.started_at - start)) / duration}%`;
    bar.style.width = `${(100 * stage.seconds) / duration}%`;
    return createRow(stage.name, bar, formatDuration(stage.seconds), `${stage.finished_count}/${stage.task_count} tasks`);
  });
  setContent("stages", ...rows);
}

function createGraphRow(label, graph) {
  const createNote = (text) => createElement("div", {}, createElement("small", {}, text));
  const { list_overlap: overlap, list_count: listCount, validation_recall: recall, validation_count: userCount } = graph.quality;
  return createRow(
    [label, createNote(formatTime(graph.cut_time_ms))],
    [`${formatNumber(graph.event_count)} events`, createNote(`${formatNumber(graph.user_count)} users, ${formatNumber(graph.item_count)} items`)],
    [formatShare(overlap), createNote(`${formatNumber(listCount)} lists`)],
    [formatShare(recall), createNote(`${formatNumber(userCount)} users`)],
  );
}

function renderGraphs({ version, cut_time_ms: cutTime, build: { hold, recent_graphs: graphs } }) {
  const served = graphs.findLast((graph) => graph.cut_time_ms === cutTime);
  const badge = createBadge(served?.version === version ? "served" : `served as ${version}`, "up");
  const createLabel = (graph) => createElement("span", {}, graph.version, ...(graph === served ? [" ", badge] : []));
  const heldRows = hold ? [createGraphRow(createBadge("held", "down"), hold.graph)] : [];
  setContent("graphs", ...heldRows, ...graphs.toReversed().map((graph) => createGraphRow(createLabel(graph), graph)));
}

function renderNodes(nodes) {
  const isUp = (node) => node.state === "up";
  setContent("node-summary", `${nodes.filter(isUp).length} of ${nodes.length} up`);
  const rows = nodes
    .toSorted((first, second) => isUp(first) - isUp(second))
    .map(({ name, address, role, state, detail }) =>
      createRow(createElement("span", { title: address }, name), role, createBadge(state, state), detail),
    );
  setContent("nodes", ...rows);
}

// Interpolates within a bucket of the cumulative histogram, as Prometheus does.
function computeQuantile(buckets, quantile) {
  const rank = quantile * buckets.at(-1).count;
  if (!(rank > 0)) return NaN;
  const index = buckets.findIndex((bucket) => bucket.count >= rank);
  const [lower, upper] = [buckets[index - 1] ?? { bound: 0, count: 0 }, buckets[index]];
  if (index === buckets.length - 1) return Infinity;
  return lower.bound + ((upper.bound - lower.bound) * (rank - lower.count)) / (upper.count - lower.count);
}

// Each server's counters are compared only with its own. A server whose counters fell has restarted.
function computePoint({ servers, latency_bounds: bounds }) {
  const pairs = servers
    .map((sample) => [previousSamples.get(sample.name), sample])
    .filter(([previous, sample]) => sample.clock_time > previous?.clock_time)
    .filter(([previous, sample]) => sample.request_count >= previous.request_count && sample.event_count >= previous.event_count);
  const sumPairs = (getValue) => (pairs.length ? pairs.reduce((sum, pair) => sum + getValue(...pair), 0) : NaN);
  const computeRate = (field) =>
    sumPairs((previous, sample) => (sample[field] - previous[field]) / (sample.clock_time - previous.clock_time));
  let count = 0;
  const buckets = [...bounds, Infinity].map((bound, index) => {
    count += sumPairs((previous, sample) => sample.latency_counts[index] - previous.latency_counts[index]);
    return { bound: 1000 * bound, count };
  });
  return {
    time: Date.now() / 1000,
    latencyLimit: 1000 * bounds.at(-1), // A higher quantile is Infinity, and is drawn at this value.
    requestRate: computeRate("request_count"),
    errorRate: computeRate("error_count"),
    eventRate: computeRate("event_count"),
    p50: computeQuantile(buckets, 0.5),
    p99: computeQuantile(buckets, 0.99),
    poolLag: 1000 * Math.max(...servers.map((sample) => sample.pool_lag_seconds ?? -Infinity)),
  };
}

function createPlot({ title, series }) {
  const [left, right, top, bottom] = [36, 296, 10, 110];
  const fields = Object.keys(series);
  const latest = points.at(-1);
  const getValue = (point, field) => (point?.[field] === Infinity ? point.latencyLimit : point?.[field]);
  const timeSpan = Math.max(30, 30 * Math.ceil((latest.time - points[0].time) / 30));
  const peak = Math.max(1, ...points.flatMap((point) => fields.map((field) => getValue(point, field))).filter(Number.isFinite));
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
  addLabel(left, bottom + 14, "start", formatTime(1000 * (latest.time - timeSpan)));
  addLabel(right, bottom + 14, "end", formatTime(1000 * latest.time));
  const caption = createElement("figcaption", {}, title);
  fields.forEach((field, seriesIndex) => {
    const isDefined = (point) => Number.isFinite(getValue(point, field));
    const commands = points.map((point, index) =>
      isDefined(point) ? `${isDefined(points[index - 1]) ? "L" : "M"}${getX(point.time)} ${getY(getValue(point, field))}h0` : "",
    );
    const className = `series-${seriesIndex}`;
    svg.append(createElement("path", { class: className, d: commands.join("") }));
    const text = (latest[field] === Infinity ? "> " : "") + formatNumber(getValue(latest, field));
    caption.append(createElement("span", { class: className }, series[field] + text));
  });
  return createElement("figure", {}, caption, svg);
}

async function refreshPlots() {
  try {
    const traffic = await fetchJson("v1/traffic");
    const latest = computePoint(traffic);
    points = [...points.filter((point) => latest.time - point.time <= HISTORY_SECONDS), latest];
    previousSamples = new Map(traffic.servers.map((sample) => [sample.name, sample]));
    setContent("traffic-scope", `of ${traffic.servers.length} of ${traffic.server_count} servers`);
    setContent("plots", ...PLOTS.map(createPlot));
    getElement("plots").classList.remove("outdated");
  } catch {
    previousSamples.clear();
    if (points.length) points.push({ time: Date.now() / 1000 }); // It has no values, which leaves a gap.
    getElement("plots").classList.add("outdated");
  }
}

function describeOtherServers() {
  const others = statusNodes.filter((node) => node.public_address && node.name !== statusServer);
  return others.length ? ` Other servers: ${others.map((node) => `${node.name} at ${node.public_address}`).join(", ")}.` : "";
}

// A server refuses the status only if it can't reach a majority of the storage nodes.
function renderOutdated(isOutage = false) {
  renderHealth("unknown", "down");
  for (const operation of ["reads", "writes", "builds"]) {
    setContent(operation, createElement("span", { class: isOutage ? "down" : "" }, isOutage ? "unavailable" : "unknown"));
  }
  renderNodes(statusNodes.map((node) => ({ ...node, state: "unknown", detail: "" })));
  setContent("node-summary", "states unknown");
  const origin = `The values below are from ${formatTime(statusTime)}. They came from ${statusServer}.`;
  setContent("status-time", statusTime ? origin + describeOtherServers() : "");
  getElement("status").classList.add("outdated");
}

async function refreshStatus() {
  const timer = setTimeout(() => getElement("status").classList.contains("outdated") || renderOutdated(), OUTDATED_AFTER_MS);
  try {
    const status = await fetchJson("v1/status");
    [statusTime, statusServer, statusNodes] = [Date.now(), status.server, status.nodes];
    for (const id of ["error", "status-time"]) setContent(id);
    getElement("status").classList.remove("outdated");
    renderSummary(status);
    renderBuild(status);
    renderGraphs(status);
    renderNodes(status.nodes);
  } catch (error) {
    setContent("error", error.message);
    renderOutdated(error.isOutage);
  }
  clearTimeout(timer);
}

async function pollForever(refresh) {
  if (!document.hidden) await refresh();
  setTimeout(pollForever, POLL_INTERVAL_MS, refresh);
}

function describeSources(sources, reasons, cluster) {
  const descriptions = [
    sources & 1 && ["Similar to ", ...(reasons.length ? createIdList(reasons) : ["an item in the user's history"])],
    sources & 2 && `Engaged with by similar users (cluster ${cluster})`,
    sources & 4 && "Trending or popular among all users",
  ];
  return descriptions.filter(Boolean).map((parts) => createElement("div", {}, ...[parts].flat()));
}

function renderCandidates(userId, { version, items, scores, sources, reasons, cluster, seeds, hidden_seed_count: hiddenCount }) {
  const history = seeds.length
    ? ["Based on the user's items ", ...createIdList(seeds.slice(0, 10)), seeds.length > 10 ? ` and ${seeds.length - 10} more.` : "."]
    : [hiddenCount ? "Based on hidden items of this user." : "They are based on no item of this user. Imported events and new items may need a build."];
  setContent("lookup-summary", `${items.length} candidates for `, createId(userId), ` from version ${version}. `, ...history);
  const rows = items.map((item, index) =>
    createRow(index + 1, createId(item), scores[index].toPrecision(3), describeSources(sources[index], reasons[index], cluster)),
  );
  setContent("candidates", ...rows);
  getElement("lookup-result").hidden = false;
  getElement("lookup-result").scrollTop = 0;
}

// A reply is ignored if a later lookup has started.
async function lookUpUser(getUserId) {
  const [lookupNumber, typedId] = [++lookupCount, getElement("user-id").value];
  getElement("lookup-result").hidden = true;
  setContent("lookup-summary", "Loading…");
  try {
    const userId = await getUserId();
    if (userId === null) throw new Error("No user has saved events.");
    if (lookupNumber === lookupCount && getElement("user-id").value === typedId) getElement("user-id").value = userId;
    const byteCount = new TextEncoder().encode(userId).length;
    if (byteCount > MAX_ID_BYTES) throw new Error(`An ID has at most ${MAX_ID_BYTES} bytes, and this one has ${byteCount}.`);
    const explanation = await fetchJson(`v1/explain?${new URLSearchParams({ user_id: userId })}`);
    if (lookupNumber === lookupCount) renderCandidates(userId, explanation);
  } catch (error) {
    if (lookupNumber === lookupCount) setContent("lookup-summary", error.message);
  }
}

// A plain link can't send the API key.
async function showMetrics(event) {
  if (!sessionStorage.getItem("apiKey") && getElement("key-form").hidden) return;
  event.preventDefault();
  const text = await sendRequest("metrics").then((response) => response.text(), (error) => error.message);
  setContent("metrics-text", text);
  getElement("metrics").showModal();
}

function saveApiKey() {
  sessionStorage.setItem("apiKey", getElement("api-key").value.trim());
  getElement("key-form").hidden = true;
}

document.addEventListener("submit", (event) => event.target.method === "dialog" || event.preventDefault());
getElement("lookup-form").addEventListener("submit", () => lookUpUser(() => getElement("user-id").value));
getElement("example").addEventListener("click", () => lookUpUser(async () => (await fetchJson("v1/example-user")).user_id));
getElement("metrics-link").addEventListener("click", showMetrics);
getElement("key-form").addEventListener("submit", saveApiKey);
pollForever(refreshStatus);
pollForever(refreshPlots);
