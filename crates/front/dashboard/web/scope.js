// Where a view stands on the way from the carrier down to one address.

import { Answer, call } from "./api.js";
import { target } from "./format.js";

/** @typedef {"carrier" | "customer" | "prefix" | "subnet" | "host" | "link"} Level */

/** The breakdowns that make sense at each level. The first is the usual next step down. */
const BREAKDOWNS = {
  carrier: ["customer", "prefix", "subnet", "host", "protocol", "interface"],
  customer: ["prefix", "subnet", "host", "protocol"],
  prefix: ["subnet", "host", "prefix", "protocol"],
  subnet: ["host", "protocol"],
  host: ["protocol"],
  link: ["protocol"],
};
const ROWS_LIFE_MS = 30_000;

/** @param {string} network */
function length(network) {
  return Number(network.split("/")[1] ?? (network.includes(":") ? 128 : 32));
}

/** The /24 or /48 that holds an address. @param {string} address */
export function subnetOf(address) {
  if (!address.includes(":")) return `${address.split(".").slice(0, 3).join(".")}.0/24`;
  const [head, tail] = address.split("::").map((half) => half.split(":").filter(Boolean));
  const groups = tail
    ? [...head, ...Array(Math.max(0, 8 - head.length - tail.length)).fill("0"), ...tail]
    : head;
  return `${groups
    .slice(0, 3)
    .join(":")
    .replace(/(:0)+$/, "")}::/48`;
}

export class Scope {
  /** @param {{ customer?: string, within?: string, link?: string }} query */
  constructor({ customer, within, link }) {
    this.link = customer || within ? undefined : link;
    this.within = within && target(within);
    this.customer = within ? undefined : customer;
    /** @type {Level} */
    this.level = this.customer ? "customer" : this.link ? "link" : "carrier";
    if (this.within) {
      const isWide = length(this.within) < (this.within.includes(":") ? 48 : 24);
      this.level = isWide ? "prefix" : this.within.includes("/") ? "subnet" : "host";
    }
    this.breakdowns = BREAKDOWNS[this.level];
    this.query = { customer: this.customer, within: this.within, link: this.link };
    /** @type {Answer<{ links: Link[], link_alert: number | null }>} */
    this.links = new Answer(() => call("GET", "links", { q: this.link }), ROWS_LIFE_MS);
    /** The rows of the customer file that overlap it. @type {Answer<Prefixes>} */
    this.rows = new Answer(
      () => call("GET", "customers", { customer: this.customer, q: this.within }),
      ROWS_LIFE_MS,
    );
  }

  get name() {
    return this.within || this.customer || this.declared?.label || this.link || "All customers";
  }

  /** The link that it is, once that is known. */
  get declared() {
    return this.link ? this.links.value?.links.find(({ key }) => key === this.link) : undefined;
  }

  /** Whether it is a network that no row overlaps. */
  get isUnowned() {
    return !!this.within && this.rows.value?.rows.length === 0;
  }

  /** The narrowest row that holds all of a network. */
  get owner() {
    const { within } = this;
    if (!within) return undefined;
    const holding = this.rows.value?.rows.filter((row) => length(row.prefix) <= length(within));
    return holding?.sort((a, b) => length(b.prefix) - length(a.prefix))[0];
  }

  /** The narrower rows inside a network that is itself in a row, each with its customer. */
  get nested() {
    const { owner, within = "" } = this;
    const inside =
      (owner && this.rows.value?.rows.filter((row) => length(row.prefix) > length(within))) ?? [];
    return inside.map((row) => `${row.prefix} (${row.customer})`);
  }

  /** The limit that applies to exactly this network, if one does. @returns {Rate | undefined} */
  get limit() {
    const { owner, within = "", declared } = this;
    if (!owner) return declared && { pps: null, bps: declared.speed_bps };
    const isSubnet = length(within) === (within.includes(":") ? 48 : 24);
    const level =
      this.level === "host"
        ? "host"
        : isSubnet
          ? "subnet"
          : length(within) === length(owner.prefix) && "prefix";
    return level ? { pps: owner.limits[`${level}_pps`], bps: owner.limits[`${level}_bps`] } : undefined;
  }

  /** The wider scopes around it, the widest first. @returns {[string, Query][]} */
  get ancestors() {
    const { owner, within } = this;
    /** @type {[string, Query][]} */
    const steps = this.level === "carrier" ? [] : [["All customers", {}]];
    if (this.link) steps.push(["Links", { by: "interface" }]);
    if (!owner || !within) return steps;
    steps.push([owner.customer, { customer: owner.customer }]);
    if (length(owner.prefix) < length(within)) steps.push([owner.prefix, { within: owner.prefix }]);
    const subnet = subnetOf(within.split("/")[0]);
    if (length(owner.prefix) < length(subnet) && length(subnet) < length(within))
      steps.push([subnet, { within: subnet }]);
    return steps;
  }
}
