// The plan in force, its customers and limits, and who may change them.

import { Answer, call } from "../api.js";
import { h } from "../dom.js";
import { link } from "../route.js";
import { slot } from "../ui/parts.js";
import { auditTab, tokensTab } from "./settings/access.js";
import { customerTab } from "./settings/customer.js";
import { limitsTab } from "./settings/limits.js";
import { planTab } from "./settings/plan.js";
import { syncTab } from "./settings/sync.js";

/** @import { Tab } from "./settings/shared.js" */

/** @type {Map<string, [string, Tab]>} */
const TABS = new Map([
  ["plan", ["Plan", planTab]],
  ["customer", ["Customer", customerTab]],
  ["sync", ["Sync prefixes", syncTab]],
  ["limits", ["Learn limits", limitsTab]],
  ["tokens", ["Tokens", tokensTab]],
  ["audit", ["Audit log", auditTab]],
]);

/** @param {Record<string, string | undefined>} query @returns {View} */
export function settingsView(query) {
  const chosen = query.tab && TABS.has(query.tab) ? query.tab : "plan";
  const [title, open] = /** @type {[string, Tab]} */ (TABS.get(chosen));
  const me = new Answer(() => call("GET", "whoami"), Infinity);
  const [content, who, drawTab] = [slot(".stack"), slot("span.muted"), open(query)];
  const tabs = [...TABS].map(([tab, [label]]) =>
    h("a", { href: link("settings", { tab }), "aria-current": tab === chosen && "true" }, label),
  );
  const heading = h(
    ".heading",
    null,
    h(".trail", null, h("h1", null, "Settings")),
    who.element,
    h(".choice", null, tabs),
  );

  function draw() {
    const isAdmin = me.value?.role === "admin";
    const limit = isAdmin ? "" : " Only an admin's token can change settings.";
    who.draw(me.value && `Signed in as ${me.value.name} (${me.value.role}).${limit}`);
    content.draw(drawTab(isAdmin));
  }

  return { title, element: h(".page.settings", null, heading, content.element), topics: [], query: {}, draw };
}
