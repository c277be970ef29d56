// Finds where the traffic is, since the map has no streets to go by.
import { cellToLatLng, cellToParent, getResolution, isValidCell, latLngToCell } from "h3-js";
import { ask, eventsIn } from "./api.js";

const sampledRanges = 16;
const zoneResolution = 3;

// busiestPlaces returns a central cell for each of the busiest zones in the fullest ranges. A small town may lie in only one.
export async function busiestPlaces(region, ranges) {
  const most = (range, measure) => Math.max(0, ...range.copies.map((copy) => Number(copy[measure])));
  const fullest = [...ranges].sort((a, b) => most(b, "events_per_s") - most(a, "events_per_s") || most(b, "memory_bytes") - most(a, "memory_bytes"));
  const pages = await Promise.all(fullest.slice(0, sampledRanges).map(({ range }) => ask(region, `/v1/ranges/${range}/cells?limit=500`)));
  const zones = new Map();
  for (const { cell: decimal, shards } of pages.flatMap((page) => page.rows)) {
    const cell = withoutProduct(BigInt(decimal)).toString(16);
    const zone = cellToParent(cell, Math.min(zoneResolution, getResolution(cell)));
    const events = eventsIn(shards.east) + eventsIn(shards.west);
    const known = zones.get(zone) ?? { events: 0, peak: -1 };
    zones.set(zone, { ...(events > known.peak ? { cell, peak: events } : known), events: known.events + events });
  }
  return [...zones.values()].sort((a, b) => b.events - a.events).slice(0, 4).map((zone) => zone.cell);
}

// A row's product is in the digits that its cell leaves unused.
const withoutProduct = (cell) => cell | ((1n << (3n * (15n - ((cell >> 52n) & 15n)))) - 1n);

export function nameOf(cell) {
  const [lat, lng] = cellToLatLng(cell);
  return `${Math.abs(lat).toFixed(1)}°${lat < 0 ? "S" : "N"} ${Math.abs(lng).toFixed(1)}°${lng < 0 ? "W" : "E"}`;
}

// parsePlace reads a cell or "lat,lng", and returns null for anything else.
export function parsePlace(text, resolution) {
  if (isValidCell(text.trim())) return text.trim().toLowerCase();
  const [lat, lng] = text.split(",").map(parseFloat);
  return Math.abs(lat) <= 90 && Math.abs(lng) <= 180 ? latLngToCell(lat, lng, resolution) : null;
}
