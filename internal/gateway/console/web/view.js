// Building blocks of the page. Text only ever goes in as text: some of it, such as a source's name, is a client's.
import morphdom from "morphdom";

export const $ = (selector) => document.querySelector(selector);

// el("b.warn", "text") is <b class="warn">text</b>.
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  element.append(...children.flat().filter((child) => child || child === 0));
  return element;
}

// show gives an element new contents, and changes only what differs. So a redraw leaves the
// keyboard's focus, selected text and a click in progress where they were.
export function show(element, ...children) {
  const focused = element.contains(document.activeElement) && document.activeElement.id;
  const next = element.cloneNode(false);
  next.append(...children.filter(Boolean));
  morphdom(element, next, { childrenOnly: true, onBeforeElUpdated: (shown, wanted) => { shown.onclick = wanted.onclick; } });
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true }); // moving an element takes its focus
}

export const row = (...cells) => el("tr", cells.map((cell) => el("td", cell)));
export const table = (headings, rows) => el("table", el("thead", el("tr", headings.map((text) => el("th", text)))), el("tbody", rows));

export function button(text, onclick, disabled = false) {
  return Object.assign(el("button", text), { onclick, disabled });
}

export const count = (n) => Math.round(n).toLocaleString("en");

// times writes a multiplier, with a second decimal only if that is not zero.
export const times = (multiplier) => `×${multiplier.toFixed(2).replace(/0$/, "")}`;

export const partialMark = (answer) => (answer.partial ? " (partial)" : "");

export function bytes(n) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(n, 1)) / 10));
  return `${(n / 1024 ** power).toFixed(power ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(ms) {
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

// A time of zero means that there has been none.
export const age = (now, ms) => (+ms ? duration(now - ms) : "–");

// every repeats a task, never two at once, and rests while the tab is hidden.
// The function that it returns cuts the current pause short.
export function every(ms, task, onError) {
  let wake = () => {};
  let woken = false;
  (async () => {
    for (;;) {
      woken = false;
      if (!document.hidden) await task().catch(onError);
      if (!woken) await new Promise((resolve) => setTimeout((wake = resolve), ms));
    }
  })();
  return () => { woken = true; wake(); };
}
