// A cell's price, demand and supply over the last minutes, from the history.
import uPlot from "uplot";
import style from "uplot/dist/uPlot.min.css";
import { ask, product } from "./api.js";
import { el } from "./view.js";

const spanMs = 10 * 60_000;
const leastSpanMs = 60_000;

// A price that is reaffirmed after a takeover was published earlier, or never.
const since = (p) => +(p.reaffirmed_ms ?? p.published_ms);

// readSeries returns times in seconds, multipliers, demands and supplies. The last two are known only at publications.
// A partial history may lack later ones, so its lines end at the last that it has.
export async function readSeries(region, status, cell) {
  const now = +status.now_ms;
  const from = Math.min(Math.max(now - spanMs, +status.history_from_ms + 5000), now);
  const [first, { publications, partial }] = await Promise.all([
    ask(region, `/v1/cells/${cell}/multiplier?${new URLSearchParams({ at_ms: from, product })}`),
    ask(region, `/v1/cells/${cell}/multipliers?${new URLSearchParams({ from_ms: from + 1, product })}`)]);
  // Until there is more to show, it begins a little before the cell's first publication.
  const start = +first.published_ms ? from : Math.max(from, Math.min((publications.length ? since(publications[0]) : now) - 5000, now - leastSpanMs));
  const last = publications.at(-1) ?? first;
  const points = [[start, first], ...publications.map((p) => [since(p), p])];
  const [lastMs] = points.at(-1);
  const end = Math.max(now, lastMs + 2);
  points.push(...(partial ? [[lastMs + 1, last], [end, { multiplier: null }]] : [[end, last]]));
  const input = (name) => points.map(([, p]) => (+p.published_ms ? +p[name] : null));
  return [points.map(([ms]) => ms / 1000), points.map(([, p]) => p.multiplier), input("demand"), input("supply")];
}

export class Chart {
  constructor(parent) {
    document.head.prepend(el("style", style));
    const colour = (name) => getComputedStyle(parent).getPropertyValue(name);
    const axis = { stroke: colour("--dim"), grid: { stroke: colour("--raised"), width: 1 }, ticks: { show: false }, font: "10px system-ui", gap: 3 };
    const line = (label, name, scale, width) => ({ label, stroke: colour(name), scale, width, points: { show: false }, paths: uPlot.paths.stepped({ align: 1 }) });
    const time = (seconds) => new Date(seconds * 1000).toTimeString().slice(0, 8);
    this.plot = new uPlot({
      width: parent.clientWidth, height: 150, cursor: { drag: { x: false }, y: false }, legend: { live: false },
      scales: { price: { range: (_, __, most) => [0.9, Math.max(2, most + 0.2)] }, people: { range: (_, __, most) => [0, Math.max(10, most * 1.1)] } },
      series: [{}, line("multiplier", "--warn", "price", 2), line("demand", "--bad", "people", 1), line("supply", "--good", "people", 1)],
      axes: [
        { ...axis, size: 20, space: 70, values: (_, ticks) => ticks.map(time) },
        { ...axis, scale: "price", size: 32, values: (_, ticks) => ticks.map((n) => `×${n}`) },
        { ...axis, scale: "people", size: 40, side: 1, grid: { show: false } }],
    }, [[], [], [], []], parent);
    this.note = parent.appendChild(el("p.bad"));
    new ResizeObserver(() => this.plot.setSize({ width: parent.clientWidth, height: 150 })).observe(parent);
  }

  show(series = [[], [], [], []]) {
    this.plot.setData(series);
    const prices = series[1].filter((price) => price !== null);
    this.note.textContent = series[1].at(-1) === null ? "The history is partial: later prices may be missing." : "";
    this.plot.root.ariaLabel = prices.length ? `The multiplier has been from ${Math.min(...prices)} to ${Math.max(...prices)}.` : "";
  }
}
