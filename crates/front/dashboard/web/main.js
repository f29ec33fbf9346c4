// Signs in, opens the view that the address names, and redraws it when there is news.

import { isAccepted, token } from "./api.js";
import { byId } from "./dom.js";
import { live } from "./live.js";
import { current, link, takeToken } from "./route.js";
import { askToBlock } from "./ui/block.js";
import { drawFrame, startThemes } from "./ui/frame.js";
import { startSearch } from "./ui/search.js";
import { attackView } from "./views/attack.js";
import { attacksView } from "./views/attacks.js";
import { describeView } from "./views/describe.js";
import { healthView } from "./views/health.js";
import { incidentView } from "./views/incident.js";
import { reportView } from "./views/report.js";
import { settingsView } from "./views/settings.js";
import { trafficView } from "./views/traffic.js";

/** How often the page checks its data's age, news or no news. */
const CHECK_MS = 200;
/** A second's events come a few milliseconds apart, and are drawn together. */
const GATHER_MS = 40;

const VIEWS = new Map([
  ["attacks", attacksView],
  ["attack", attackView],
  ["incident", incidentView],
  ["describe", describeView],
  ["report", reportView],
  ["health", healthView],
  ["settings", settingsView],
]);

/** @type {View | undefined} */
let view;
/** @type {string | null} */
let openedWith = null;
let [drawnAt, isDrawDue] = [0, false];
let notice = "";
/** A proxy has signed the user in, so the page needs no token. */
let isProxied = false;

/** All tabs share one token, so a link's replaces it only if it works. */
async function follow() {
  const [given, held] = [takeToken(), token.get()];
  const isRefused = given && held && given !== held && !(await isAccepted(given));
  if (given && !isRefused) token.set(given);
  notice = isRefused
    ? "The controller did not accept this link's token, so you are signed in as before."
    : "";
  open();
  if (!view && (await isAccepted(null, (why) => (byId("refusal").textContent = why)))) {
    isProxied = true;
    open();
  }
}

function open() {
  const { path, query } = current();
  if (token.get() !== openedWith) {
    document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
    live.forget();
  }
  openedWith = token.get();
  view?.close?.();
  view = token.get() || isProxied ? (VIEWS.get(path) ?? trafficView)(query) : undefined;
  byId("bar").hidden = byId("banners").hidden = byId("view").hidden = !view;
  byId("sign-in").hidden = !!view;
  byId("sign-out").hidden = isProxied;
  byId("view").replaceChildren(view?.element ?? "");
  connect();
  draw();
}

/** A tab that is out of sight gives up its connection. */
function connect() {
  if (view && !document.hidden) live.watch(view.topics, view.query);
  else live.stop();
}

function draw() {
  [drawnAt, isDrawDue] = [performance.now(), false];
  if (!view) return;
  const { path, query } = current();
  const isCarriers = VIEWS.has(path)
    ? ["health", "settings"].includes(path)
    : !query.customer && !query.within;
  if (live.customer && isCarriers) return location.replace(link("", { customer: live.customer }));
  drawFrame(view.title, notice);
  view.element.hidden = !!live.refusal;
  view.draw();
}

/** @param {string} why */
function signOut(why) {
  token.forget();
  isProxied = false;
  byId("refusal").textContent = why;
  open();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  token.set(form.token.value.trim());
  form.reset();
  open();
};
byId("sign-out").onclick = () => signOut("");
byId("block").onclick = () => askToBlock(current().query.within ?? "");
addEventListener("unauthorized", () => view && signOut("The controller did not accept the token."));
addEventListener("hashchange", follow);
// Another tab has signed in or out.
addEventListener("storage", () => token.get() !== openedWith && open());
document.addEventListener("visibilitychange", connect);
addEventListener("news", () => {
  if (!isDrawDue) setTimeout(draw, GATHER_MS);
  isDrawDue = true;
});
setInterval(() => {
  if (performance.now() - drawnAt > 1000) draw();
  else if (view) drawFrame(view.title, notice);
}, CHECK_MS);

// Only charts are painted in the theme's colours, and settings hold what cannot be fetched again.
startThemes(() => current().path === "settings" || open());
startSearch();
follow();
