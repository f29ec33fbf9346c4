// Named tokens, and the audit log of what their holders did.

import { Answer, call } from "../../api.js";
import { h } from "../../dom.js";
import { changed } from "../../route.js";
import { confirm } from "../../ui/actions.js";
import { empty, panel, table } from "../../ui/parts.js";
import { button, entered, moment, when } from "./shared.js";

/** @import { Tab } from "./shared.js" */

const ROLES = {
  viewer: "Viewer: reads",
  responder: "Responder: also blocks, withdraws and pauses",
  admin: "Admin: also changes plans and tokens",
};

/** @type {Tab} */
export const tokensTab = () => {
  /** @type {Answer<{ tokens: any[] }>} */
  const tokens = new Answer(() => call("GET", "tokens"), 1000);
  /** @type {{ name: string, token: string } | undefined} */
  let made;

  function askToAdd() {
    const roles = Object.entries(ROLES).map(([value, label]) => h("option", { value }, label));
    const fields = [
      h("label", null, "Name", h("input", { name: "name", required: true, maxlength: 64 })),
      h("label", null, "Role", h("select", { name: "role" }, roles)),
      h(
        "label",
        null,
        "Expires after so many days",
        h("input", { name: "days", type: "number", min: 1, max: 36_500, placeholder: "never" }),
      ),
      h(
        "label",
        null,
        "Only for this customer, as a viewer",
        h("input", { name: "customer", placeholder: "all" }),
      ),
      h(
        "label",
        null,
        "For a sign-in proxy, with these groups",
        h("input", { name: "groups", placeholder: "noc=responder, isp-*=customer:*" }),
      ),
    ];
    confirm("Add a token", "Add", fields, async (form) => {
      const [days, customer, groups] = ["days", "customer", "groups"].map((name) =>
        `${form.get(name)}`.trim(),
      );
      const pairs = groups
        ? groups.split(",").map((pair) => pair.split(/=(.*)/).map((half) => half.trim()))
        : [];
      const holder = {
        name: form.get("name"),
        role: form.get("role"),
        expires_in_s: days ? 86_400 * Number(days) : null,
        customer: customer || null,
        groups: Object.fromEntries(pairs.map(([group, grant = ""]) => [group, grant])),
      };
      made = await call("POST", "tokens", {}, holder);
    });
  }

  /** @param {string} name */
  const askToRevoke = (name) =>
    confirm(`Revoke ${name}?`, "Revoke", h("p", null, "Whoever holds it is signed out at once."), () =>
      call("DELETE", `tokens/${encodeURIComponent(name)}`),
    );

  /** @param {{ tokens: any[] }} all */
  const list = ({ tokens }) =>
    tokens.length === 0
      ? empty("There are no named tokens. The folder's own two act as operator and read-only.")
      : table(
          tokens,
          [
            ["Name", (token) => token.name, "name"],
            ["Role", (token) => token.role],
            [
              "Only for",
              (token) =>
                token.customer ??
                Object.entries(token.groups)
                  .map((pair) => pair.join("="))
                  .join(", "),
              "text",
            ],
            [
              "Expires",
              (token) => (token.expired ? "expired" : token.expires_at ? moment(token.expires_at) : "never"),
            ],
            ["Made", (token) => `${moment(token.created_at)} by ${token.created_by}`],
            ["", (token) => button("Revoke…", () => askToRevoke(token.name))],
          ],
          (token) => token.name,
        );

  return (isAdmin) =>
    panel(
      "Named tokens",
      isAdmin && button("Add a token…", askToAdd),
      made && empty(`The token of ${made.name} is shown only this once: `, h("code", null, made.token)),
      isAdmin ? when(tokens, list) : empty("Only an admin sees the tokens."),
    );
};

/** @type {Tab} */
export const auditTab = ({ by, q, before }) => {
  /** @type {Answer<{ entries: any[], more: boolean }>} */
  const audit = new Answer(() => call("GET", "audit", { by, q, before }), 2000);
  const search = () => location.assign(changed({ by: entered("by"), q: entered("q"), before: null }));

  /** @param {{ entries: any[], more: boolean }} page */
  const list = ({ entries, more }) => [
    entries.length === 0
      ? empty("No entry matches.")
      : table(
          entries,
          [
            ["When", (entry) => moment(entry.at)],
            ["By", (entry) => entry.by, "name"],
            ["Action", (entry) => entry.action],
            ["Subject", (entry) => entry.subject, "text"],
            ["Comment", (entry) => entry.comment, "prose"],
          ],
          (entry) => `${entry.number}`,
        ),
    more && empty(h("a", { href: changed({ before: entries.at(-1).number }) }, "Earlier entries")),
  ];

  /** @param {HTMLElement} controls */
  const withEnter = (controls) =>
    Object.assign(controls, {
      onkeydown: (/** @type {KeyboardEvent} */ event) => void (event.key === "Enter" && search()),
    });

  return () =>
    panel(
      "Audit log",
      null,
      withEnter(
        h(
          ".controls",
          null,
          h("input", { name: "by", value: by, placeholder: "A token's name", "aria-label": "By" }),
          h("input", {
            name: "q",
            value: q,
            placeholder: "An address, a customer or text",
            "aria-label": "Text",
          }),
          button("Search", search),
        ),
      ),
      when(audit, list),
    );
};
