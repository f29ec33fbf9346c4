// What surrounds every view: the navigation, the age of the data, and the warnings that cannot wait.

import { token } from "../api.js";
import { byId, h, patch } from "../dom.js";
import { duration, whole, zonedTime } from "../format.js";
import { live } from "../live.js";
import { current } from "../route.js";
import { askToPause } from "./actions.js";
import { chip, state } from "./parts.js";

const THEME = "floodwall.theme";
const MOST_BANNERS = 2;
/** Figures that are older are not called live. It is under five seconds, by enough for a busy browser to say so. */
const DELAYED_AFTER_MS = 4500;

/** @param {string} title @param {string} notice */
export function drawFrame(title, notice) {
  const [age, { pulse, isStale }] = [live.ageMs(), live];
  document.title = `${isStale ? "STALE · " : ""}${title} · floodwall`;
  document.body.classList.toggle("stale", isStale);
  byId("block").hidden = !live.operator;
  patch(byId("nav"), navigation(pulse));
  patch(
    byId("freshness"),
    h("span.muted", null, pulse && `${live.customer ?? pulse.controller} · ${zonedTime(live.now())}`),
    live.hasTime && !live.operator && chip("plain", "Read-only", "This token cannot change anything"),
    isStale ? state("bad", "Stale") : pulse ? freshness() : state("plain", "Connecting"),
  );
  patch(
    byId("banners"),
    isStale && staleBanner(age),
    notice && h(".banner.warn", null, h("span", null, notice)),
    live.refusal &&
      h(".banner.bad", null, h("strong", null, "This link is wrong"), h("span", null, `${live.refusal}.`)),
    pulse && !live.isSilent && clusterBanners(pulse),
  );
}

function freshness() {
  const age = live.figureAgeMs();
  const word = live.isBlind ? "Incomplete" : age > DELAYED_AFTER_MS ? "Delayed" : "Live";
  return h(
    `span.state.${word === "Live" ? "good" : "warn"}`,
    { title: "The age of the figures. A second settles once the slowest router has exported it." },
    `${word} · ${(age / 1000).toFixed(1)} s`,
  );
}

/** @param {Pulse | undefined} pulse */
function navigation(pulse) {
  const { path } = current();
  const section = /^(attack|incident|report)/.test(path)
    ? "attacks"
    : ["health", "settings"].includes(path)
      ? path
      : "";
  /** @param {string} to @param {Child[]} label */
  const tab = (to, ...label) => h("a", { href: `#/${to}`, "aria-current": to === section && "page" }, label);
  const { rules = 0, alerts = 0 } = pulse?.tally ?? {};
  const troubles = pulse?.problems.length ?? 0;
  return [
    tab("", "Traffic"),
    tab(
      "attacks",
      "Attacks",
      pulse?.tally === null && chip("warn", "?", "The rules cannot be read"),
      rules > 0 && chip("info", whole(rules), "Rules in force"),
      alerts > 0 && chip("bad", whole(alerts), "Floods that are not blocked"),
    ),
    !live.customer && tab("health", "Health", troubles > 0 && chip("warn", whole(troubles), "Problems")),
    !live.customer && tab("settings", "Settings"),
  ];
}

/** @param {number} age */
function staleBanner(age) {
  const { pulse, errors } = live;
  const others = pulse?.controllers.filter(([name]) => name !== pulse.controller) ?? [];
  const why =
    errors.get("stream") ?? (live.isSilent ? "the controller did not answer" : [...errors.values()].at(-1));
  /** @param {[string, string]} controller */
  const moveTo = ([name, url]) => {
    // Each controller is another origin, with its own storage, so the token is handed over.
    const view = location.hash || "#/";
    const go = () => location.assign(`${url}/${view}${view.includes("?") ? "&" : "?"}token=${token.get()}`);
    return h("button", { type: "button", onclick: go }, `Use ${name}`);
  };
  return h(
    ".banner.bad",
    { id: "stale" },
    h("strong", { role: "alert" }, "Stale data"),
    h(
      "span",
      null,
      `${live.isSilent ? "This" : "Some of this"} page is ${duration(age)} old: ${why ?? "the controller has sent nothing newer"}.`,
    ),
    live.isSilent && others.map(moveTo),
  );
}

/** @param {Pulse} pulse */
function clusterBanners({ tally, problems, alert_only }) {
  const isOnHealth = current().path === "health";
  return [
    problems
      .slice(0, isOnHealth ? Infinity : MOST_BANNERS)
      .map(({ faults, consequence }, index) =>
        h(
          ".banner.warn.problem",
          null,
          h("span", null, h("strong", null, faults), `: ${consequence}.`),
          !isOnHealth &&
            index === MOST_BANNERS - 1 &&
            problems.length > MOST_BANNERS &&
            h("a", { href: "#/health" }, `${problems.length - MOST_BANNERS} more`),
        ),
      ),
    alert_only &&
      h(
        ".banner.warn",
        null,
        h("strong", null, "Blocking is off"),
        h("span", null, "The plan is set to alert only, so no flood is blocked automatically."),
      ),
    tally?.paused &&
      h(
        ".banner.warn",
        null,
        h("strong", null, "Blocking is paused"),
        h("span", null, "New floods raise alerts. The rules in force stay."),
        live.operator && h("button", { type: "button", onclick: () => askToPause(false) }, "Resume…"),
      ),
  ];
}

/** Follows the system's theme until the viewer picks one. @param {() => void} repaint */
export function startThemes(repaint) {
  const [system, root] = [matchMedia("(prefers-color-scheme: dark)"), document.documentElement];
  const other = () => (root.dataset.theme === "dark" ? "light" : "dark");
  const apply = () => {
    root.dataset.theme = localStorage.getItem(THEME) ?? (system.matches ? "dark" : "light");
    byId("theme").textContent = other() === "dark" ? "Dark" : "Light";
  };
  system.onchange = () => {
    apply();
    repaint();
  };
  byId("theme").onclick = () => {
    localStorage.setItem(THEME, other());
    apply();
    repaint();
  };
  apply();
}
