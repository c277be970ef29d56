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

// degrees reads "-73.99" or "73.99° W". It returns NaN for anything else.
function degrees(text, positive, negative) {
  const [, sign, size, side] = text.toUpperCase().match(/^\s*([-+−]?)(\d+\.?\d*|\.\d+)\s*°?\s*([NSEW]?)\s*$/) ?? [];
  if (side && (sign || ![positive, negative].includes(side))) return NaN;
  return side === negative || ["-", "−"].includes(sign) ? -size : +size;
}

// parsePlace reads a cell or "lat,lng", and throws the reason for anything else.
export function parsePlace(text, resolution) {
  const cell = text.trim().toLowerCase();
  if (/^[0-9a-f]{15}$/.test(cell) && isValidCell(cell)) {
    if (getResolution(cell) === resolution) return cell;
    throw new Error(`That cell has resolution ${getResolution(cell)}, and this cluster's have ${resolution}.`);
  }
  const parts = text.split(",");
  const [lat, lng] = parts.length === 2 ? [degrees(parts[0], "N", "S"), degrees(parts[1], "E", "W")] : [];
  if (isNaN(lat + lng)) throw new Error("Give an H3 cell, or a latitude and a longitude, such as 40.75,-73.99.");
  if (Math.abs(lat) > 90 || Math.abs(lng) > 180) throw new Error("A latitude is from -90 to 90, and a longitude from -180 to 180.");
  return latLngToCell(lat, lng, resolution);
}
