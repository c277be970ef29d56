// The cluster's API. Each region is asked at its own nodes, so that both still show in a cut.

export const regionNames = ["east", "west"];
const maxCells = 1000;
export const patienceMs = 2500;
const urls = { east: [], west: [] }; // the node that last answered comes first

// The page shows one product, which its address names.
export const product = new URLSearchParams(location.search).get("product") ?? "";

export class Refusal extends Error {
  constructor(status, message) {
    super(message);
    this.needsToken = status === 401 || status === 403;
    this.final = status === 400; // every node would say the same
  }
}

let cluster; // the first to answer
let routesRefused; // why no node is known, if the request for the routes lacked a token

function request(url, body) {
  const token = sessionStorage.getItem("token");
  return fetch(url, {
    method: body ? "POST" : "GET",
    body: body && JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(patienceMs),
  });
}

// author returns the cluster and region that gave a response. Version 4 signs none, and names them only in its routes.
async function author(node, response) {
  const signature = ["Twinsurge-Cluster-Name", "Twinsurge-Region"].map((name) => response.headers.get(name));
  if (signature.some(Boolean) || (!response.ok && !cluster)) return signature; // a proxy may be the first to ask for a token
  const routes = await request(`${node}/v1/routes`);
  if (!routes.ok) throw new Error(`status ${routes.status} from what may be no node of this cluster`);
  const named = await routes.json();
  if (!named.cluster) throw new Error("a node of an unnamed cluster has this address");
  return [named.cluster, named.regions[0]?.name];
}

async function call(node, path, body, region) {
  const response = await request(node + path, body);
  const [theirs, side] = await author(node, response);
  if (theirs && theirs !== (cluster ??= theirs)) throw new Error(`a node of cluster ${theirs} has this address`);
  if (side && region && side !== region) throw new Error(`a node of ${side} has this address`);
  const answer = await response.json();
  if (!response.ok) throw new Refusal(response.status, answer.message);
  return answer;
}

async function firstAnswer(nodes, path, body, region) {
  let failure = routesRefused ?? new Error("no node is known");
  for (const url of [...nodes]) {
    try {
      return await call(url, path, body, region);
    } catch (error) {
      if (error.needsToken || error.final) throw error;
      if (nodes[0] === url) nodes.push(nodes.shift());
      failure = error;
    }
  }
  throw failure;
}

// Seeds stay on as a last resort for their own region: behind a load balancer
// or a tunnel, the nodes' own addresses may be out of the browser's reach.
// Returns the resolution of the cluster's cells, and its products.
export async function learnRoutes(seeds) {
  const answers = await Promise.any(seeds.map(async (seed) => [seed, await call(seed, "/v1/routes")])).catch(async (all) => {
    routesRefused = all.errors.find((error) => error.needsToken);
    if (routesRefused) throw routesRefused;
    return [null, await firstAnswer([...urls.east, ...urls.west], "/v1/routes")];
  });
  routesRefused = undefined;
  const [seed, { regions, resolution, products }] = answers;
  regions.forEach((region, i) => {
    const now = [...(i === 0 && seed ? [seed] : []), ...region.nodes.map((node) => node.url)];
    if (now.length) urls[region.name] = [...new Set([...urls[region.name].filter((url) => now.includes(url)), ...now])];
  });
  return { resolution, products };
}

export const ask = (region, path, body) => firstAnswer(urls[region], path, body, region);

function inParts(region, path, cells, options) {
  const parts = [];
  for (let i = 0; i < cells.length; i += maxCells) parts.push(ask(region, path, { cells: cells.slice(i, i + maxCells), product, ...options }));
  return Promise.all(parts);
}

export const readCells = async (region, cells) => (await inParts(region, "/v1/cells:read", cells)).flatMap((part) => part.cells);

// readPrices maps each cell to its multiplier, or to a refusal, which has a reason.
export async function readPrices(region, cells) {
  const parts = await inParts(region, "/v1/multipliers:read", cells, { patience_ms: 1000 });
  return new Map(parts.flatMap((part) => [...part.multipliers, ...part.refused]).map((price) => [price.cell, price]));
}

// readSurges lists an area's cells above ×1.0, and the zones that are refused. The map has fewer cells than a page.
export const readSurges = (region, areas) =>
  ask(region, `/v1/multipliers?${new URLSearchParams([...areas.map((area) => ["area", area]), ["product", product], ["patience_ms", 1000]])}`);

export const eventsIn = (counts) => +counts.driver_available + +counts.driver_busy + +counts.ride_request + +counts.trip_completed;
