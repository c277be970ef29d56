// One region's hexagons, coloured by multiplier.
import { Deck } from "@deck.gl/core";
import { PathLayer, SolidPolygonLayer } from "@deck.gl/layers";
import { cellToBoundary, cellToLatLng, getHexagonEdgeLengthAvg, getResolution } from "h3-js";
import { el } from "./view.js";

const ramp = [[1, [30, 58, 110]], [1.5, [98, 62, 168]], [2, [178, 54, 150]], [3, [240, 86, 84]], [4, [252, 160, 48]], [5, [253, 240, 138]]];
const silentColour = [15, 21, 34];
const refusedColour = [58, 62, 72];

export function colourOf(multiplier) {
  const above = ramp.findIndex(([at]) => at > multiplier);
  if (above <= 0) return ramp.at(above)[1];
  const [[low, from], [high, to]] = [ramp[above - 1], ramp[above]];
  return from.map((channel, i) => channel + ((to[i] - channel) * (multiplier - low)) / (high - low));
}

export function legend() {
  const bar = el("div.ramp");
  bar.style.background = `linear-gradient(to right, ${ramp.map(([at, colour]) => `rgb(${colour}) ${(at - 1) * 25}%`)})`;
  return [bar, el("div.ticks", [1, 2, 3, 4, 5].map((n) => el("span", `×${n}`)))];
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
  #prices = new Map();

  constructor(parent, onMove, onPick) {
    this.deck = new Deck({
      parent,
      controller: { dragRotate: false },
      viewState: { latitude: 0, longitude: 0, zoom: 11 },
      onViewStateChange: ({ viewState: { latitude, longitude, zoom } }) => onMove({ latitude, longitude, zoom }),
      // A press first finds what is under it, which without a GPU outlasts the 250 ms that a click may take by default.
      eventRecognizerOptions: { click: { time: Infinity } },
      onClick: ({ object }) => object && onPick(object),
      getCursor: ({ isHovering }) => (isHovering ? "pointer" : "grab"),
      getTooltip: ({ object }) => object && `${object}  ${this.#caption(this.#prices.get(object))}`,
    });
  }

  #caption(price) {
    return price ? (price.reason ?? `×${price.multiplier.toFixed(1)}`) : "no events lately";
  }

  look(viewState) {
    this.deck.setProps({ viewState });
  }

  // A cell without a price is silent.
  draw(cells, prices, selected, capOutlines) {
    this.#prices = prices;
    const fill = (price) => (!price ? silentColour : price.reason ? refusedColour : colourOf(price.multiplier));
    this.deck.setProps({
      layers: [
        new SolidPolygonLayer({
          id: "cells", data: cells, pickable: true, getPolygon: outline,
          getFillColor: (cell) => fill(prices.get(cell)), updateTriggers: { getFillColor: [prices] },
        }),
        new PathLayer({ id: "caps", data: capOutlines, getPath: (ring) => ring, getColor: [255, 255, 255], getWidth: 2, widthUnits: "pixels" }),
        new PathLayer({ id: "selected", data: selected ? [selected] : [], getPath: outline, getColor: [34, 211, 238], getWidth: 3, widthUnits: "pixels" }),
      ],
    });
  }
}
