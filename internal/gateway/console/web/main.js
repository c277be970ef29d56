// The console: two regions side by side, looking at the same place.
import { cellToParent, compactCells, getResolution, gridDisk, latLngToCell } from "h3-js";
import { ask, eventsIn, learnRoutes, patienceMs, product, readCells, readPrices, readSurges, regionNames } from "./api.js";
import { cellPanel } from "./cell.js";
import { Chart, readSeries } from "./chart.js";
import { clusterPanel, linkState, titleBar } from "./cluster.js";
import { showDemo } from "./demo.js";
import { colourings, HexMap, legend, viewOf } from "./map.js";
import { busiestPlaces, nameOf, parsePlace } from "./places.js";
import { capList, capOutlines, surgeList } from "./steering.js";
import { $, button, count, el, every, partialMark, show } from "./view.js";

// The map reads 1,951 cells around its centre, however far out it is zoomed. That bounds what an open console costs.
const rings = 25;

const config = await (await fetch("config.json")).json();
const seeds = config.nodes ?? [location.origin];
const place = { cells: [], areas: [], centre: null, selected: null, resolution: 9, colouring: colourings[0] };

// Region polls one region and draws its column. What it can't get it shows as missing, never as it last was.
class Region {
  status = null;
  outlines = []; // of the caps
  sight = {}; // of the selected cell
  #readings = new Map(); // of the cells that have had events lately
  #quiet = new Map(); // the readings of the others
  #noPrices = true;
  prices = new Map();
  priced = null; // the centre of the cells whose prices those are, if the answer was whole
  #caps = [];

  constructor(name) {
    this.name = name;
    this.map = new HexMap(this.#part(".map"), moveTo, select);
  }

  start() {
    poll(1000, () => this.#readStatus(), (error) => this.#showStatus(null, error));
    this.reprice = poll(700, () => this.#readPrices(), (error) => this.#showPrices(new Map(), null, error));
    this.survey = poll(5000, () => this.#findActive(), () => this.#noteActive([]));
    poll(2000, async () => this.#showCaps((await ask(this.name, "/v1/caps")).caps), () => this.#showCaps([]));
    this.inspect = poll(700, () => this.#readSelected(), () => this.showSight({}));
  }

  #part(selector) {
    return $(`#${this.name} ${selector}`);
  }

  async #readStatus() {
    const status = await ask(this.name, "/v1/status");
    this.#showStatus(status);
  }

  // A region is called silent only if it was asked, and not while the tab is hidden or lacks a token.
  #showStatus(status, failure) {
    this.status = status;
    this.heard = !failure?.unasked && !failure?.needsToken;
    this.#part("").classList.toggle("partial", this.heard && (!status || status.partial));
    show(this.#part(".title"), ...(this.heard ? titleBar(this.name, status) : [el("h2", this.name)]));
    show(this.#part(".cluster"), ...(status ? clusterPanel(status) : []));
    showLink();
  }

  // Windows cost far more to read than prices, so they are read rarely.
  async #findActive() {
    this.#noteActive(await readCells(this.name, place.cells));
  }

  #noteActive(readings) {
    const those = (active) => new Map(readings.filter((r) => eventsIn(r.windows.at(-1).counts) > 0 === active).map((r) => [r.cell, r]));
    [this.#readings, this.#quiet] = [those(true), those(false)];
    this.reprice();
  }

  // An active cell that the area's answer doesn't list is at ×1.0, unless its zone is refused.
  async #readPrices() {
    const { centre, areas } = place;
    if (!centre) return;
    const { multipliers, refused, partial } = await readSurges(this.name, areas);
    const refusalOf = (cell) => refused.find((zone) => {
      const coarser = Math.min(getResolution(zone.cell), place.resolution);
      return cellToParent(cell, coarser) === cellToParent(zone.cell, coarser);
    });
    const unlisted = [...this.#readings.keys()].map((cell) => ({ ...(refusalOf(cell) ?? { multiplier: 1, partial }), cell }));
    this.#showPrices(new Map([...unlisted, ...multipliers].map((price) => [price.cell, price])), partial ? null : centre);
  }

  #showPrices(prices, centre, failure) {
    this.#noPrices = !!failure;
    this.prices = prices;
    this.priced = centre;
    const refused = [...prices.values()].filter((price) => price.reason === "not_owner");
    this.#part(".notice").textContent = [
      failure?.final && failure.message,
      refused.length && `${count(refused.length)} cells belong to ${refused[0].owner_region}, which is out of reach: their prices are refused.`,
      [...prices.values()].some((price) => price.partial) && "Some prices here are partial: they may lack recent events.",
    ].filter(Boolean).join(" ");
    showSurges();
    this.draw();
  }

  #showCaps(caps) {
    this.#caps = caps.filter((cap) => !cap.product || cap.product === (product || "default"));
    show(this.#part(".caps"), ...capList(this.#caps));
    this.outline();
  }

  outline() {
    this.outlines = capOutlines(this.#caps, place.cells);
    this.draw();
  }

  draw() {
    this.map.draw(place, this.prices, this.#readings, this.outlines, (cell) => {
      const reading = this.#quiet.get(cell);
      return reading && !this.#noPrices ? `no events lately${partialMark(reading)}` : "no answer";
    });
  }

  async #readSelected() {
    const cell = place.selected;
    if (!cell) return;
    const [[reading], prices] = await Promise.all([readCells(this.name, [cell]), readPrices(this.name, [cell])]);
    if (cell === place.selected) this.showSight({ reading, price: prices.get(cell) });
  }

  showSight(sight) {
    this.sight = sight;
    if (place.selected) show($("#cell"), ...cellPanel(place.selected, regions.map((region) => region.sight)));
    showSurges();
  }
}

function showSurges() {
  const prices = regions.flatMap((region) => [...region.prices.values(), region.sight.price ?? {}]);
  const known = regions.some((region) => region.priced === place.centre);
  show($("#surging"), ...surgeList(prices, known ? place.cells.length : 0, select));
}

function showLink() {
  const [state, headline, detail] = regions.every((region) => region.heard) ? linkState(regions) : ["", "Connecting…"];
  $("#link").className = state;
  show($("#link"), el("b", headline), detail);
}

// centreOf is the cell in the middle of the view, unless the cells around it would leave out a selected cell that is in sight.
function centreOf(view) {
  const middle = latLngToCell(view.latitude, view.longitude, place.resolution);
  const { selected } = place;
  return selected && regions[0].map.shows(selected, view) && !gridDisk(middle, rings).includes(selected) ? selected : middle;
}

let settling;

// moveTo moves both maps, and loads the cells there once they hold still.
function moveTo(view) {
  for (const region of regions) region.map.look(view);
  clearTimeout(settling);
  settling = setTimeout(() => {
    const centre = centreOf(view);
    if (centre === place.centre) return;
    const cells = gridDisk(centre, rings);
    Object.assign(place, { centre, cells, areas: compactCells(cells) });
    for (const region of regions) {
      region.outline();
      region.survey();
      region.reprice();
    }
  }, 150);
}

function select(cell) {
  place.selected = cell;
  history.replaceState(null, "", `#${cell}`);
  for (const region of regions) {
    region.showSight({});
    region.draw();
    region.inspect();
  }
  chart.show();
  rechart();
}

// In a cut only the region that prices a cell has its latest publications.
async function drawChart() {
  const [cell, up] = [place.selected, regions.filter(({ status }) => status)];
  const region = up.find(({ name, sight }) => sight.price?.owner_region === name) ?? up[0];
  if (!cell || !region) return chart.show();
  const series = await readSeries(region.name, region.status, cell);
  if (cell === place.selected) chart.show(series);
}

function goTo(cell) {
  moveTo(viewOf(cell));
  select(cell);
}

function colourBy(colouring) {
  place.colouring = colouring;
  show($("#legend"), ...legend(colouring, colourBy));
  for (const region of regions) region.draw();
}

async function offerPlaces() {
  const region = regions.find(({ status }) => status);
  if (!region || $("#places").hasChildNodes()) return;
  const places = config.places ?? (await busiestPlaces(region.name, region.status.ranges)).map((cell) => ({ name: nameOf(cell), cell }));
  $("#places").replaceChildren(...places.map(({ name, cell }) => button(name, () => goTo(cell))));
  if (!place.selected && places.length) goTo(places[0].cell);
}

function offerProducts(products) {
  const picker = $("#product");
  picker.replaceChildren(new Option("default product", ""), ...products.map((name) => new Option(name, name)));
  Object.assign(picker, { hidden: false, value: product, onchange: () => (location.search = new URLSearchParams({ product: picker.value })) });
}

// failed returns a handler for a poll that came to nothing.
function failed(showNothing = () => {}) {
  return (error) => {
    showNothing(error);
    if (!error.needsToken || $("#login").open) return;
    $("#refusal").textContent = sessionStorage.getItem("token") ? error.message : "";
    $("#login").showModal();
  };
}

// poll repeats a task that shows something. What it showed is taken down once the next answer fails or is overdue, or the tab is hidden.
function poll(ms, task, showNothing) {
  const lapse = () => showNothing(new Error("no answer"));
  const rest = () => showNothing(Object.assign(new Error("not asked"), { unasked: true }));
  document.addEventListener("visibilitychange", rest);
  return every(ms, () => {
    const overdue = setTimeout(lapse, patienceMs);
    return task().finally(() => clearTimeout(overdue));
  }, (error) => (leaving ? rest() : failed(showNothing)(error)));
}

// A browser may fail the calls in progress as soon as a reload begins.
let leaving = false;
addEventListener("beforeunload", () => (leaving = true));
addEventListener("pageshow", () => (leaving = false));

function search(text) {
  try {
    goTo(parsePlace(text, place.resolution));
    $("#mistake").textContent = "";
  } catch (error) {
    $("#mistake").textContent = error.message;
  }
}

$("#login form").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value.trim());
  location.reload();
};

$("#search").onsubmit = (event) => {
  event.preventDefault();
  search(event.target.place.value);
};

const regions = regionNames.map((name) => new Region(name));
const chart = new Chart($("#chart"));
const rechart = poll(1500, drawChart, () => chart.show());
colourBy(place.colouring);
show($("#cell"), el("p.dim", "Send some events, or enter a place above, and click a cell."));
if (config.demo) showDemo();

async function learn() {
  const { resolution, products } = await learnRoutes(seeds);
  place.resolution = resolution;
  if (products.length && $("#product").hidden) offerProducts(products);
}

await learn().catch(failed());
every(3000, learn, failed());
for (const region of regions) region.start();
every(1000, offerPlaces, failed());
const first = location.hash.slice(1) || config.places?.[0].cell;
if (first) search(first);
window.onhashchange = () => search(location.hash.slice(1));
