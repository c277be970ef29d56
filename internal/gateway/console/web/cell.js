// One cell, as each region has it.
import { eventsIn, product, regionNames } from "./api.js";
import { colourOf } from "./map.js";
import { count, duration, el, row, table, times } from "./view.js";

// sights holds a {reading, price} for each region; either may be missing.
export function cellPanel(cell, sights) {
  const line = (label, part, show) => row(label, ...sights.map((sight) => (sight[part] && !sight[part].reason ? show(sight[part]) : "–")));
  const priced = (label, show) => line(label, "price", show);
  const read = (label, show) => line(label, "reading", show);
  const section = (title, rows) => [el("h3", title), el("table", el("tbody", rows))];
  const windows = (title, show) => section(title, [1, 5, 15].map((minutes, i) => read(`${minutes} min`, (r) => show(r.windows[i]))));
  return [
    el("h2", cell, product && ` ${product}`),
    table(["", ...regionNames], [
      el("tr.price", el("td"), sights.map(({ price }) => el("td", headline(price)))),
      priced("its inputs", (p) => el(p.partial ? "span.bad" : "span", p.partial ? "partial" : "whole")),
      priced("previous", (p) => times(p.previous)),
      ...(sights.some((sight) => sight.price?.label) ? [priced("label", (p) => p.label || "–")] : []),
      priced("demand / supply", (p) => `${count(+p.demand)} / ${count(+p.supply)}`),
      ...(sights.some(({ reading }) => reading?.free_drivers) ? [read("free drivers", (r) => count(+r.free_drivers))] : []),
      priced("owner", (p) => p.owner_node),
      priced("cap", (p) => (p.cap ? el("span.warn", p.cap.slice(0, 8)) : "none")),
      priced("epoch: zone, range", (p) => `${BigInt(p.epoch) >> 32n}, ${BigInt.asUintN(32, BigInt(p.epoch))}`),
      priced("version", (p) => p.version),
      read("watermark", (r) => el(r.partial ? "span.bad" : "span", r.partial ? "partial" : `${duration(Date.now() - r.watermark_ms)} old`)),
    ]),
    ...windows("Riders / drivers", (w) => `${count(+w.riders)} / ${count(+w.drivers)}`),
    ...signalsIn(sights).flatMap(([name, figures]) =>
      windows(`${name}: ${figures.join(" / ")}`, (w) => figures.map((figure) => figureOf(w.signals?.[name], figure)).join(" / "))),
    ...windows("Requests / trips", (w) => `${count(+w.counts.ride_request)} / ${count(+w.counts.trip_completed)}`),
    ...windows("Pings, free / busy", (w) => `${count(+w.counts.driver_available)} / ${count(+w.counts.driver_busy)}`),
    ...windows("Fares", (w) => count(w.counts.fare_cents / 100)),
    ...section("Totals by origin: taken in by", [
      ...[["east", "east"], ["+ west", "west"], ["− both", "both"]].map(([label, shard]) => read(label, (r) => count(eventsIn(r.shards[shard])))),
      read("= total", (r) => el("b.total", count(eventsIn(r.totals)))),
    ]),
  ];
}

// signalsIn gives each signal that the cell has seen, with the figures to show of it.
function signalsIn(sights) {
  const figures = new Map();
  for (const { reading } of sights) {
    for (const name of Object.keys(reading?.signal_totals ?? {})) {
      const kept = ["count", "sum", "distinct", "last"].filter((figure) => reading.windows[0].signals?.[name]?.[figure] != null);
      figures.set(name, kept.map((figure) => (figure === "sum" && kept.includes("count") ? "mean" : figure)));
    }
  }
  return [...figures].sort();
}

function figureOf(signal, figure) {
  const value = figure === "mean" ? signal?.sum / signal?.count : +signal?.[figure];
  return Number.isFinite(value) ? value.toLocaleString("en", { maximumFractionDigits: 1 }) : "–";
}

function headline(price) {
  if (!price || price.reason) return el("span.bad", price ? "refused" : "–");
  const text = el("span", times(price.multiplier));
  if (price.partial) text.style.opacity = 0.5;
  text.style.color = `color-mix(in srgb, rgb(${colourOf(price.multiplier)}) 65%, white)`;
  return text;
}
