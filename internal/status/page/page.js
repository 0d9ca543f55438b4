// Polls /status and draws it. Whatever the server sends goes in as text, never as markup.

const POLL_MS = 1000;
const USAGE_MS = 5000;
const WINDOWS_MS = [30_000, 60_000, 120_000, 300_000]; // the plots widen as samples gather
const MAX_SWAPS = 12;
const PLOT = { left: 48, right: 552, top: 10, bottom: 178 }; // within the viewBox

const samples = []; // {time, reads: {rate, p99}, writes: {rate, p99}}
const lastTraffic = new Map(); // by replica ID

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const cell = (kind, ...children) => html("td", { class: kind }, ...children);
const show = (id, ...children) => document.getElementById(id).replaceChildren(...children);

const count = (n) => Math.round(n).toLocaleString("en");
const compact = (n) => n.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
const span = (ms) => (ms < 1000 ? `${Math.round(ms)} ms` : `${(ms / 1000).toFixed(1)} s`);
function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// p99 interpolates within a cumulative histogram whose last element is the total.
function p99(bounds, counts) {
  const rank = 0.99 * counts.at(-1);
  if (!rank) return null;
  const i = counts.findIndex((n) => n >= rank);
  if (i === bounds.length) return 1000 * bounds.at(-1);
  const [low, below] = i ? [bounds[i - 1], counts[i - 1]] : [0, 0];
  return 1000 * (low + ((bounds[i] - low) * (rank - below)) / (counts[i] - below));
}

// record adds a sample of the requests since the last poll, and gives each replica its rate.
function record(cluster, now) {
  const sums = { reads: [], writes: [] };
  let bounds;
  for (const replica of cluster.replicas) {
    const [before, after] = [lastTraffic.get(replica.id), replica.traffic];
    lastTraffic.set(replica.id, after);
    if (!before?.reads || !after?.reads) continue;
    const seconds = (Date.parse(after.time) - Date.parse(before.time)) / 1000;
    const restarted = after.reads.at(-1) < before.reads.at(-1) || after.writes.at(-1) < before.writes.at(-1);
    if (seconds <= 0 || restarted) continue;
    bounds = after.bounds;
    replica.rate = 0;
    for (const kind in sums) {
      const rates = after[kind].map((n, i) => (n - before[kind][i]) / seconds);
      sums[kind] = rates.map((rate, i) => rate + (sums[kind][i] ?? 0));
      replica.rate += rates.at(-1);
    }
  }
  const summary = (rates) => ({ rate: rates.at(-1), p99: p99(bounds, rates) });
  if (bounds) samples.push({ time: now, reads: summary(sums.reads), writes: summary(sums.writes) });
  while (samples[0]?.time < now - WINDOWS_MS.at(-1)) samples.shift();
}

// ceiling is the least of 1, 2, 4, 10, 20, 40... that is at least n.
function ceiling(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 10].find((step) => step * power >= n);
}

function drawPlot(id, measure, swaps, now) {
  const shown = WINDOWS_MS.find((ms) => ms >= now - (samples[0]?.time ?? now));
  const top = ceiling(Math.max(1, ...samples.flatMap((s) => [s.reads[measure], s.writes[measure]])));
  const x = (time) => PLOT.right - (PLOT.right - PLOT.left) * Math.min(1, Math.max(0, (now - time) / shown));
  const y = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / top;

  const bands = swaps.filter((swap) => swap.published > now - shown).map((swap) =>
    svg("rect", { class: "swap", x: x(swap.started), width: x(swap.published) - x(swap.started) + 2, y: PLOT.top, height: PLOT.bottom - PLOT.top }));
  const levels = [0, 0.25, 0.5, 0.75, 1].flatMap((part) => [
    svg("line", { x1: PLOT.left, x2: PLOT.right, y1: y(part * top), y2: y(part * top) }),
    svg("text", { x: PLOT.left - 6, y: y(part * top) + 4, "text-anchor": "end" }, compact(part * top)),
  ]);
  const times = [[shown, "start"], [shown / 2, "middle"], [0, "end"]].map(([ago, anchor]) =>
    svg("text", { x: x(now - ago), y: PLOT.bottom + 16, "text-anchor": anchor }, ago ? `${ago / 1000} s ago` : "now"));
  const lines = ["reads", "writes"].map((kind) => {
    const points = samples.filter((s) => s[kind][measure] !== null);
    const joined = (i) => i > 0 && points[i].time - points[i - 1].time < 3 * POLL_MS;
    return svg("path", { class: kind, d: points.map((s, i) => `${joined(i) ? "L" : "M"}${x(s.time)},${y(s[kind][measure])}h0`).join("") });
  });
  show(id, ...bands, ...levels, ...times, ...lines);
}

function transferCell({ transfer }) {
  if (!transfer) return cell("faint", "–");
  if (!transfer.totalBytes) return cell("", transfer.phase);
  return cell("", html("progress", { max: transfer.totalBytes, value: transfer.receivedBytes }), `${transfer.phase}, ${size(transfer.totalBytes)}`);
}

function replicaRow(r) {
  const who = [cell("", r.name), cell("faint", r.id), cell({ leader: "good", unreachable: "bad" }[r.role] ?? "", r.partial ? "partial replica" : r.spare ? "spare" : r.role), cell("", r.zone ?? "–")];
  if (r.role === "unreachable" || r.unasked) return html("tr", {}, ...who, html("td", { colspan: 8 }));
  const figures = [...[r.term, r.applied, r.lag, r.revision].map(count), size(r.fileBytes), size(r.inUseBytes), r.rate === undefined ? "–" : count(r.rate)];
  return html("tr", {}, ...who, ...figures.map((figure) => cell("number", figure)), transferCell(r));
}

// listSwaps returns the finished and running swaps, newest first, with times in milliseconds.
function listSwaps(cluster, now) {
  const at = (time) => (time ? Date.parse(time) : now);
  return cluster.replicas
    .flatMap((r) => [...(r.swaps ?? []), ...(r.transfer ? [r.transfer] : [])].map((s) => (
      { name: r.name, index: s.index, bytes: s.bytes ?? s.totalBytes, started: at(s.started), staged: at(s.staged), published: at(s.published) })))
    .sort((a, b) => b.started - a.started);
}

function drawSwaps(swaps) {
  const longest = Math.max(1, ...swaps.map((s) => s.published - s.started));
  const part = (kind, offset, ms) => svg("rect", { class: kind, x: (99 * offset) / longest, width: (99 * ms) / longest + 0.4, height: 1 });
  const rows = swaps.map((s) => {
    const [fetching, installing] = [s.staged - s.started, s.published - s.staged];
    const bar = svg("svg", { viewBox: "0 0 100 1", preserveAspectRatio: "none" },
      part("reads", 0, fetching), ...(s.index ? [part("writes", fetching, installing)] : []));
    return html("tr", {}, cell("faint", new Date(s.started).toLocaleTimeString("en-GB")), cell("", s.name),
      cell("", s.index ? `index ${count(s.index)}` : "in progress"), cell("number", size(s.bytes)), cell("bar", bar),
      cell("number", s.index ? `${span(fetching)} + ${span(installing)}` : span(fetching)));
  });
  show("swaps", ...(rows.length ? rows : [html("tr", {}, cell("faint", "No replica has swapped its file since it started."))]));
}

// showTable takes rows of a name and its figures.
function showTable(id, titles, rows, ifNone) {
  const row = (tag) => ([name, ...figures]) => html("tr", {}, html(tag, {}, name), ...figures.map((figure) => html(tag, { class: "number" }, figure)));
  show(id, ...(rows.length ? [row("th")(titles), ...rows.map(row("td"))] : [html("tr", {}, cell("faint", ifNone))]));
}

function drawZones(replicas) {
  const zones = [...new Set(replicas.map((r) => r.zone).filter(Boolean))].sort();
  document.getElementById("zones-section").hidden = !zones.length;
  showTable("zones", ["Zone", "Voters that answer", "Read replicas", "Requests/s"], zones.map((zone) => {
    const there = replicas.filter((r) => r.zone === zone);
    const having = (...roles) => there.filter((r) => roles.includes(r.role)).length;
    const rate = there.reduce((sum, r) => sum + (r.rate ?? 0), 0);
    return [having("leader") ? `${zone} (leads)` : zone, ...[having("leader", "follower"), having("read replica"), rate].map(count)];
  }), "");
}

function drawUsage({ users, quotas, caps }) {
  const gauge = ({ used, limit }, format) => (limit < 0 ? format(used) : html("span", { class: used >= 0.9 * limit ? "bad" : "" }, `${format(used)} of ${format(limit)}`));
  showTable("users", ["User", "Requests/s", "Bytes/s", "Watches"],
    users.map((u) => [u.name || html("span", { class: "faint" }, "no user"), count(u.requests), size(u.bytes), count(u.watches)]), "No requests.");
  showTable("quotas", ["Quota", "Bytes", "Keys", "Leases"], [
    ...quotas.map((q) => [q.quota, gauge(q.bytes, size), gauge(q.keys, count), "–"]),
    ...caps.map((c) => [`user ${c.user}`, "–", "–", gauge(c.leases, count)]),
  ], "No quota is set.");
}

// pollUsage keeps the token only in its own timer, so a reload logs out.
async function pollUsage(authorization) {
  const response = await fetch("status/usage", { headers: authorization ? { authorization } : {}, signal: AbortSignal.timeout(2 * USAGE_MS) }).catch(() => null);
  const usage = response?.ok ? await response.json().catch(() => null) : null;
  const denied = response?.status === 403;
  document.getElementById("login").hidden = !denied;
  for (const id of ["usage-note", "users", "quotas"]) show(id);
  if (usage) drawUsage(usage);
  else if (denied && !authorization) show("usage-note", "Users and quotas need the root role.");
  else if (response?.status === 404) show("usage-note", "Users and quotas are shown only on a client URL.");
  else show("usage-note", (await response?.text().catch(() => null)) ?? "This replica is not answering.");
  if (!denied) setTimeout(pollUsage, USAGE_MS, usage ? usage.token : authorization);
}

document.getElementById("login").addEventListener("submit", (event) => {
  event.preventDefault();
  const form = event.target;
  const secret = new TextEncoder().encode(`${form.elements.user.value}:${form.elements.password.value}`);
  form.reset();
  form.hidden = true;
  pollUsage(`Basic ${btoa(String.fromCharCode(...secret))}`);
});

function verdict(replicas) {
  const down = replicas.filter((r) => r.role === "unreachable").length;
  if (!replicas.some((r) => r.role === "leader")) return ["bad", "No leader"];
  if (down) return ["bad", `${down} of ${replicas.length} unreachable`];
  if (replicas.some((r) => r.transfer)) return ["", "Swapping"];
  if (replicas.some((r) => r.problems)) return ["bad", "Needs attention"];
  return ["good", "Healthy"];
}

function draw(cluster) {
  const now = Date.parse(cluster.time);
  const swaps = listSwaps(cluster, now);
  const [kind, text] = verdict(cluster.replicas);
  record(cluster, now);
  const held = cluster.replicas.find((r) => r.hold);
  show("cluster", cluster.id ? `cluster ${cluster.id}${held ? `, held at version ${held.clusterVersion}` : ""}` : "no cluster yet");
  show("verdict", html("span", { class: kind }, text));
  show("replicas", ...cluster.replicas.map(replicaRow));
  show("archives", ...cluster.replicas.filter((r) => "archiveLagSeconds" in r).map((r) => html("p", {}, `The archive at ${r.name} lags by ${r.archiveLagSeconds.toFixed(1)} s.`)));
  const hold = cluster.replicas.find((r) => r.leaseHoldSeconds)?.leaseHoldSeconds;
  drawZones(cluster.replicas);
  show("problems", ...(hold ? [html("li", {}, `Leases are held: none expires for ${count(hold)} s.`)] : []),
    ...cluster.replicas.flatMap((r) => (r.problems ?? []).map((problem) => html("li", {}, `${r.name}: ${problem}`))));
  drawPlot("rate", "rate", swaps, now);
  drawPlot("latency", "p99", swaps, now);
  drawSwaps(swaps.slice(0, MAX_SWAPS));
}

async function poll() {
  const cluster = await fetch("status", { signal: AbortSignal.timeout(5 * POLL_MS) }).then((response) => response.json()).catch(() => null);
  setTimeout(poll, POLL_MS);
  document.body.classList.toggle("stale", !cluster);
  if (cluster) draw(cluster);
  else show("verdict", html("span", { class: "bad" }, "This replica is not answering"));
}

poll();
pollUsage();
