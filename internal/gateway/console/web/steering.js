// The caps in force, and the cells that surge most.
import { cellToParent, cellsToMultiPolygon, getResolution } from "h3-js";
import { button, count, duration, el, partialMark, row, times } from "./view.js";

const listed = 5;

// capOutlines returns the rims of what each cap holds among the cells.
export function capOutlines(caps, cells) {
  if (!cells.length) return [];
  const resolutions = [...new Set(caps.flatMap((cap) => cap.areas.map(getResolution)))];
  const within = Map.groupBy(resolutions.flatMap((r) => cells.map((cell) => [cellToParent(cell, r), cell])), ([area]) => area);
  return caps.flatMap((cap) => {
    const held = cap.areas.length ? [...new Set(cap.areas.flatMap((area) => (within.get(area) ?? []).map(([, cell]) => cell)))] : cells;
    return cellsToMultiPolygon(held, true).flat();
  });
}

export function capList(caps) {
  if (!caps.length) return [];
  const where = (cap) => (cap.areas.length ? `in ${cap.areas.length === 1 ? cap.areas[0] : `${cap.areas.length} areas`}` : "everywhere");
  const until = (cap) => (+cap.until_ms ? `, for ${duration(cap.until_ms - Date.now())} more` : "");
  return [
    ...caps.toSorted((a, b) => a.max - b.max).slice(0, listed).map((cap) =>
      el("p", el("b", `Capped at ${times(cap.max)}`), ` ${where(cap)}${until(cap)}`, cap.reason && `: ${cap.reason}`)),
    caps.length > listed ? el("p", `and ${count(caps.length - listed)} more caps`) : ""];
}

// surgeList ranks the prices that any region could give. cellsKnown is 0 unless some region has given every price on the map.
export function surgeList(prices, cellsKnown, pick) {
  const none = cellsKnown ? `The ${count(cellsKnown)} cells that are drawn are at ×1.0.` : "Some prices here can't be read yet.";
  const byCell = new Map(prices.filter((price) => price.multiplier > 1).map((price) => [price.cell, price]));
  const top = [...byCell.values()].sort((a, b) => b.multiplier - a.multiplier || b.demand - a.demand).slice(0, listed);
  // The ids have a cell's row move with its rank. The ranks may change during a click, so a press picks too.
  const link = (cell) => Object.assign(button(cell), { id: `pick-${cell}`, onpointerdown: () => pick(cell), onclick: () => pick(cell) });
  return [el("h3", "Surging most on the map"), !top.length ? el("p.dim", none) : el("table", el("tbody", top.map((price) =>
    Object.assign(row(link(price.cell), `${count(+price.demand)} / ${count(+price.supply)}`, el("b", `${times(price.multiplier)}${partialMark(price)}`)),
      { id: `surge-${price.cell}` }))))];
}
