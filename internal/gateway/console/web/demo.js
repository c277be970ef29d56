// The buttons of "make demo". A node serves none of the calls behind them.
import { $, button, el, every, show } from "./view.js";

export function showDemo() {
  let failure = "";
  const press = (action) => async (click) => {
    if (click.detail > 1) return; // the second click of a double click
    const response = await fetch(`demo/${action}`, { method: "POST" });
    failure = response.ok ? "" : await response.text();
    refresh();
  };
  const refresh = every(500, async () => {
    const state = await (await fetch("demo/state")).json();
    const action = (id, text, disabled) => Object.assign(button(text, press(id), disabled), { id });
    show($("#demo"),
      el("span.bad", failure),
      action("concert", state.concert ? "Concert is on" : "Start a concert", state.concert),
      state.capped ? action("lift", "Lift the cap") : action("cap", "Cap the stadium"),
      action("cut", "Cut the link", state.cut),
      action("heal", "Heal", !state.cut),
      state.dead ? action("revive", `Restart ${state.dead}`) : action("kill", "Kill a node"),
      action("kill-east", "Kill the east", !!state.dead),
      action("add", state.adding ? "Adding…" : "Add a node", state.adding || state.full));
  }, () => show($("#demo"), "The demo has ended."));
}
