// The buttons of "make demo". A node serves none of the calls behind them.
import { $, button, el, every } from "./view.js";

export function showDemo() {
  let shown = "";
  let failure = "";
  const press = (action) => async () => {
    const response = await fetch(`demo/${action}`, { method: "POST" });
    failure = response.ok ? "" : await response.text();
    refresh();
  };
  const refresh = every(500, async () => {
    const state = await (await fetch("demo/state")).json();
    if (shown === (shown = JSON.stringify([state, failure]))) return; // a button that is replaced mid-click misses the click
    const action = (id, text, disabled) => Object.assign(button(text, press(id), disabled), { id });
    $("#demo").replaceChildren(
      el("span.bad", failure),
      action("concert", state.concert ? "Concert is on" : "Start a concert", state.concert),
      state.capped ? action("lift", "Lift the cap") : action("cap", "Cap the stadium"),
      action("cut", "Cut the link", state.cut),
      action("heal", "Heal", !state.cut),
      state.dead ? action("revive", `Restart ${state.dead}`) : action("kill", "Kill a node"),
      action("kill-east", "Kill the east", !!state.dead),
      action("add", state.adding ? "Adding…" : "Add a node", state.adding || state.full));
  }, () => $("#demo").replaceChildren((shown = "The demo has ended.")));
}
