// The search box: a customer by name, a row by prefix, or any address or network that a row holds.

import { call, describe } from "../api.js";
import { byId, h, patch } from "../dom.js";
import { target } from "../format.js";
import { live } from "../live.js";
import { link } from "../route.js";
import { empty } from "./parts.js";

const SHOWN = 12;

export function startSearch() {
  const [box, found] = [/** @type {HTMLInputElement} */ (byId("search")), byId("found")];
  let searching = Promise.resolve();
  const search = async () => {
    const text = box.value.trim();
    const results = text && (await find(text).catch((error) => empty(describe(error))));
    if (text !== box.value.trim()) return;
    patch(found, results);
    found.hidden = !text;
  };
  const close = () => {
    [box.value, found.hidden] = ["", true];
    box.blur();
  };
  box.oninput = () => (searching = search());
  found.onclick = close;
  addEventListener("click", (event) => event.target === box || (found.hidden = true));
  /** @type {HTMLElement} */ (box.parentElement).onkeydown = async (event) => {
    const stops = [box, ...found.querySelectorAll("a")];
    const move = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (move) {
      event.preventDefault();
      stops[stops.findIndex((stop) => stop === event.target) + move]?.focus();
    } else if (event.key === "Escape") {
      close();
    } else if (event.key === "Enter" && event.target === box) {
      await searching;
      found.querySelector("a")?.click();
    }
  };
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.target instanceof HTMLInputElement) return;
    event.preventDefault();
    box.focus();
  });
}

/** @param {string} text */
async function find(text) {
  const { rows, more, network } = /** @type {Prefixes} */ (
    await call("GET", "customers", { q: text, limit: 100 })
  );
  /** @type {{ links: Link[] }} */
  const { links } = live.customer ? { links: [] } : await call("GET", "links", { q: text, limit: SHOWN });
  if (rows.length + links.length === 0) return empty("No customer has such a name or address.");
  /** @param {Query} query @param {string} name @param {string} note */
  const result = (query, name, note) =>
    h("a", { href: link("", query) }, h("span", null, name), h("span.muted", null, note));
  const names = [...new Set(rows.map((row) => row.customer))].filter((name) =>
    name.toLowerCase().includes(text.toLowerCase()),
  );
  const note = network && `${target(network).includes("/") ? "network" : "address"} of ${rows[0]?.customer}`;
  const isHeld = network && Number(rows[0]?.prefix.split("/")[1]) <= Number(network.split("/")[1]);
  const results = [
    ...(network && rows.length > 0
      ? [result({ within: target(network) }, target(network), isHeld ? `${note}` : "network")]
      : []),
    ...names.map((customer) => result({ customer }, customer, "customer")),
    ...rows.map((row) => result({ within: target(row.prefix) }, row.prefix, row.customer)),
    ...links.map(({ key, label }) => result({ link: key }, label, "link")),
  ];
  return [results.slice(0, SHOWN), (more || results.length > SHOWN) && empty("There are more. Keep typing.")];
}
