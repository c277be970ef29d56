// One region's health, from /v1/status, and what the two say about the link between them.
import { age, bytes, count, duration, el, row, table } from "./view.js";

const partialMs = 2000;

const least = (items, value) => items.reduce((a, b) => (value(b) < value(a) ? b : a), items[0]);
const sum = (items, value) => items.reduce((total, item) => total + +value(item), 0);
const serving = (range) => range.copies.filter((copy) => copy.state === "serving");

// twinLag is how far behind the other region's events are, at the worst shard.
const twinLag = (status) => Math.max(0, ...status.shards.filter((s) => +s.twin_closed_ms).map((s) => status.now_ms - s.twin_closed_ms));

// linkState returns a class, a headline and an explanation.
export function linkState(regions) {
  const silent = regions.filter((region) => !region.status).map((region) => region.name);
  if (silent.length) return ["cut", `No answer from ${silent.join(" or ")}`, "The nodes are down, or this browser can't reach them or doesn't trust their certificate."];
  const worst = least(regions, (region) => -twinLag(region.status));
  const lag = twinLag(worst.status);
  if (lag < partialMs) return ["connected", "● The regions are connected", "Each has the other's events, and answers for every cell."];
  const left = Math.max(...regions.map((region) => +region.status.drain_left_ms));
  if (left) return ["draining", "The regions are catching up", `${duration(lag)} behind; about ${duration(left)} to go.`];
  return ["cut", "The regions are cut off from each other",
    `${worst.name} has had no events from its twin for ${duration(lag)}. Both go on counting, and each prices only its own zones.`];
}

export function titleBar(name, status) {
  if (!status) return [el("h2", name), el("span.pill.silent", "no answer")];
  const rate = sum(status.ranges, (range) => Math.max(0, ...range.copies.map((copy) => copy.events_per_s)));
  return [el("h2", name), el(`span.pill.${status.verdict}`, status.verdict), status.partial ? el("span.pill.bad", "partial") : "",
    el("span.dim", `${count(rate)} events/s`)];
}

export function clusterPanel(status) {
  return [
    el("div.figures", lagFigure(status), backlogFigure(status), checkpointFigure(status), movesFigure(status), witnessFigure(status)),
    ...(status.partial ? [el("h3", "Holding the watermark back"), el("p", laggard(status))] : []),
    ...status.problems.map((p) => el("div.problem", el("p", p.what), el("p.dim", p.next_step))),
    ...(status.moves.length ? [el("h3", "Moves in progress"), ...status.moves.slice(0, 5).map((move) => el("p", move))] : []),
    el("h3", "Nodes"), nodeTable(status),
    el("h3", `${status.ranges.length} ranges`), el("div.ranges", status.ranges.map((range) => rangeTile(status, range))),
    el("h3", "Log shards"), shardTable(status),
  ];
}

const figure = (label, value, note, alarming) => el("div.figure", el("small", label), el(alarming ? "b.bad" : "b", value), el("small", note));

const lagFigure = (status) => figure("Lag", duration(+status.lag_ms), status.partial ? "reads are partial" : "reads are whole", status.partial);

function backlogFigure(status) {
  const [behind, left] = [twinLag(status) >= partialMs, +status.drain_left_ms];
  const note = !behind ? "keeping up" : left ? `level in ${duration(left)}` : "not draining";
  return figure("Backlog", bytes(+status.backlog_bytes), note, behind && !left);
}

function checkpointFigure(status) {
  const newest = status.ranges.flatMap((range) => least(range.copies, (copy) => -copy.checkpoint_ms) ?? []);
  const oldest = least(newest, (copy) => +copy.checkpoint_ms);
  return figure("Oldest checkpoint", age(status.now_ms, oldest?.checkpoint_ms), `${bytes(sum(newest, (copy) => copy.checkpoint_bytes))} in all`);
}

const movesFigure = (status) => figure("Moves", status.moves.length, status.settled ? "settled" : "rebalancing");

const witnessFigure = ({ witness, shards }) => !witness ? "" : figure("Witness", witness.replace("_", "-"),
  shards.some((s) => s.borrowed_zones) ? "pricing for the twin" : witness === "ready" ? "takeover is automatic" : "takeover is by hand", witness === "unreachable");

// laggard names the earliest stage that is about as far behind as the watermark, since later ones only inherit its lag.
function laggard(status) {
  const { now_ms: now, shards, region } = status;
  if (!shards.length) return "Nothing is known yet.";
  const twin = region === "east" ? "west" : "east";
  const [log, feed] = [least(shards, (s) => +s.closed_ms), least(shards, (s) => +s.twin_closed_ms)];
  const mark = (copy) => Math.min(copy.watermarks?.east ?? 0, copy.watermarks?.west ?? 0);
  const copy = least(status.ranges.flatMap((range) => least(serving(range), (c) => -mark(c)) ?? []), mark);
  if (now - log.closed_ms >= partialMs) return `Shard ${log.shard}'s commits, on ${log.node}: ${age(now, log.closed_ms)} behind.`;
  if (copy && feed.twin_closed_ms - mark(copy) >= partialMs) return `Range ${copy.range}, on ${copy.node}: ${age(now, mark(copy))} behind.`;
  return `Events from ${twin}, on their way to shard ${feed.shard}.`;
}

function nodeTable(status) {
  const copies = status.ranges.flatMap(serving);
  return table(["", "state", "ranges", "pricing", "memory", "disk", "free"], status.nodes.map((node) => {
    const own = copies.filter((copy) => copy.node === node.name);
    const state = !node.up ? el("span.bad", "down") : node.draining ? el("span.warn", "draining") : el("span.good", "up");
    return row(node.name, state, own.length, own.filter((copy) => +copy.publisher_term).length,
      bytes(+node.rss_bytes), bytes(+node.disk_used_bytes), bytes(+node.disk_free_bytes));
  }));
}

function rangeTile(status, range) {
  const moving = range.copies.some((copy) => !["serving", "passive", "keeping"].includes(copy.state));
  const passive = range.copies.filter((copy) => copy.state === "passive").length;
  const replicas = serving(range).length && serving(range).length + passive;
  const tile = el(`i.${["bad", "warn"][replicas] ?? (moving ? "moving" : "good")}`);
  tile.title = [`range ${range.range}`, ...range.copies.map((c) =>
    `${c.node}: ${c.state}; checkpoint ${age(status.now_ms, c.checkpoint_ms)} old, ${bytes(+c.checkpoint_bytes)}`)].join("\n");
  return tile;
}

function shardTable(status) {
  return table(["", "leader", "voters", "twin", "log", "backlog"], status.shards.map((s) =>
    row(`shard ${s.shard}`, s.leader || el("span.bad", "none"), s.voters.length, s.pairing, bytes(+s.log_bytes), bytes(+s.backlog_bytes))));
}
