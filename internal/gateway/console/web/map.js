// One region's hexagons, coloured by multiplier, demand or supply.
import { Deck, WebMercatorViewport } from "@deck.gl/core";
import { PathLayer, SolidPolygonLayer } from "@deck.gl/layers";
import { cellToBoundary, cellToLatLng, getHexagonEdgeLengthAvg, getResolution } from "h3-js";
import { button, el, partialMark, times } from "./view.js";

const ramp = [[1, [30, 58, 110]], [1.5, [98, 62, 168]], [2, [178, 54, 150]], [3, [240, 86, 84]], [4, [252, 160, 48]], [5, [253, 240, 138]]];
const silentColour = [15, 21, 34];
const refusedColour = [58, 62, 72];

export function colourOf(multiplier) {
  const above = ramp.findIndex(([at]) => at > multiplier);
  if (above <= 0) return ramp.at(above)[1];
  const [[low, from], [high, to]] = [ramp[above - 1], ramp[above]];
  return from.map((channel, i) => channel + ((to[i] - channel) * (multiplier - low)) / (high - low));
}

// A count goes up the ramp by a quarter each time that it quadruples.
const byCount = (title, words, countOf) => ({
  title, words, ticks: ["1", "4", "16", "64", "256"],
  colour: ({ reading }) => (reading && countOf(reading) ? colourOf(1 + Math.log2(countOf(reading)) / 2) : silentColour),
  caption: ({ reading }) => reading && `${countOf(reading)} ${words}${partialMark(reading)}`,
});

export const colourings = [
  {
    title: "price", words: "the multiplier", ticks: ["×1", "×2", "×3", "×4", "×5"],
    colour: ({ price }) => (!price ? silentColour : price.reason ? refusedColour : colourOf(price.multiplier)),
    caption: ({ price }) => price && (price.reason ?? `${times(price.multiplier)}${partialMark(price)}`),
  },
  byCount("demand", "riders in the last minute", (reading) => +reading.windows[0].riders),
  byCount("supply", "available drivers in the last minute", (reading) => +reading.windows[0].drivers),
];

export function legend(chosen, choose) {
  const bar = el("div.ramp");
  bar.style.background = `linear-gradient(to right, ${ramp.map(([at, colour]) => `rgb(${colour}) ${(at - 1) * 25}%`)})`;
  const choice = (colouring) => Object.assign(button(colouring.title, () => choose(colouring)), { id: `by-${colouring.title}`, ariaPressed: colouring === chosen });
  return [el("div.choices", colourings.map(choice)), bar, el("div.ticks", chosen.ticks.map((tick) => el("span", tick))), el("div.dim", chosen.words)];
}

// viewOf centres on a cell, with a dozen rings of cells around it in sight.
export function viewOf(cell) {
  const [latitude, longitude] = cellToLatLng(cell);
  return { latitude, longitude, zoom: 11.2 + Math.log2(getHexagonEdgeLengthAvg(9, "m") / getHexagonEdgeLengthAvg(getResolution(cell), "m")) };
}

// outline is a little inside the cell's boundary, which leaves a gap between neighbours.
function outline(cell) {
  const [lat, lng] = cellToLatLng(cell);
  const unwrapped = (degrees) => ((degrees + 540) % 360) - 180;
  return cellToBoundary(cell, true).map(([x, y]) => [lng + unwrapped(x - lng) * 0.92, lat + (y - lat) * 0.92]);
}

export class HexMap {
  #caption = () => "";
  #hovered = null;
  #parent;

  constructor(parent, onMove, onPick) {
    this.#parent = parent;
    this.deck = new Deck({
      parent,
      controller: { dragRotate: false },
      viewState: { latitude: 0, longitude: 0, zoom: 11 },
      onViewStateChange: ({ viewState: { latitude, longitude, zoom } }) => onMove({ latitude, longitude, zoom }),
      // A press first finds what is under it, which without a GPU outlasts the 250 ms that a click may take by default.
      eventRecognizerOptions: { click: { time: Infinity } },
      onClick: ({ object }) => object && onPick(object),
      getCursor: ({ isHovering }) => (isHovering ? "pointer" : "grab"),
      getTooltip: ({ object }) => (this.#hovered = object) && this.#tooltip(),
    });
  }

  #tooltip() {
    return `${this.#hovered}  ${this.#caption(this.#hovered)}`;
  }

  look(viewState) {
    this.deck.setProps({ viewState });
  }

  shows(cell, viewState) {
    const { width, height } = this.deck;
    const [x, y] = new WebMercatorViewport({ ...viewState, width, height }).project(cellToLatLng(cell).reverse());
    return x >= 0 && x <= width && y >= 0 && y <= height;
  }

  // A silent cell has no reading, and mostly no price. whySilent gives its caption.
  draw({ cells, selected, colouring }, prices, readings, capOutlines, whySilent) {
    const known = (cell) => ({ price: prices.get(cell), reading: readings.get(cell) });
    this.#caption = (cell) => colouring.caption(known(cell)) ?? whySilent(cell);
    const tooltip = this.#parent.querySelector(".deck-tooltip"); // deck.gl renews it only when the pointer moves
    if (tooltip && this.#hovered) tooltip.innerText = this.#tooltip();
    this.deck.setProps({
      layers: [
        new SolidPolygonLayer({
          id: "cells", data: cells, pickable: true, getPolygon: outline,
          getFillColor: (cell) => colouring.colour(known(cell)), updateTriggers: { getFillColor: [prices, readings, colouring] },
        }),
        new PathLayer({ id: "caps", data: capOutlines, getPath: (ring) => ring, getColor: [255, 255, 255], getWidth: 2, widthUnits: "pixels" }),
        new PathLayer({ id: "selected", data: selected ? [selected] : [], getPath: outline, getColor: [34, 211, 238], getWidth: 3, widthUnits: "pixels" }),
      ],
    });
  }
}
