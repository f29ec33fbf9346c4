// How a rule is put into words, wherever it is shown.

import { h } from "../dom.js";
import { UNKNOWN, si, target } from "../format.js";
import { live } from "../live.js";
import { link } from "../route.js";
import { PROTOCOLS } from "../series.js";
import { bar, state } from "./parts.js";

/** Until a rule is this old, its readings and drops are of seconds that the flood did not fill. */
const FIRST_READING_MS = 4000;

const STATES = /** @type {const} */ ({
  installed: ["good", "blocked"],
  pending: ["warn", "pending"],
  withdrawing: ["plain", "withdrawing"],
  alert: ["bad", "not blocked"],
  ended: ["plain", "ended"],
});

/** @param {Rule} rule */
export function ruleState(rule) {
  if (rule.lifted) return state("warn", "lifted to look");
  const [tone, word] = STATES[rule.state];
  return state(tone, rule.state === "installed" && rule.rate_limit_bps ? "limited" : word);
}

/** @param {Rule} rule */
export function ruleLink(rule) {
  return h("a", { href: link("attack", { id: rule.id }) }, target(rule.target));
}

/** @param {string} customer */
export function customerLink(customer) {
  return h("a.subtle", { href: link("", { customer }), title: customer }, customer);
}

/** What it matches, such as `udp (dns, fragment), icmp`. @param {Rule} rule */
export function matched({ protocols, signatures, rate_limit_bps }) {
  const named = protocols.map((protocol) => {
    const parts = signatures.filter((signature) => protocol === (signature === "syn" ? "tcp" : "udp"));
    return parts.length > 0 ? `${protocol} (${parts.join(", ")})` : protocol;
  });
  const what =
    protocols.length === PROTOCOLS.length && signatures.length === 0 ? "everything" : named.join(", ");
  return rate_limit_bps ? `${what} over ${si(rate_limit_bps, "bit/s")}` : what;
}

/**
 * The least that is being sent at the target. Some routers export what they drop, so the two cannot be added.
 * @param {Rule} rule
 */
export function offered({ live: now, measured, detected_at }) {
  if (!now) return null;
  const isNew = live.now() - detected_at < FIRST_READING_MS;
  const volumes = [now.seen, now.dropping, ...(isNew && measured ? [measured] : [])];
  const most = (/** @type {Unit} */ unit) => Math.max(...volumes.map((volume) => volume[unit]));
  return { packets: most("packets"), bytes: most("bytes") };
}

/** Traffic as a multiple of a limit. @param {Volume | null | undefined} volume @param {Rate | null | undefined} limit */
export function load(volume, limit) {
  if (!volume || !limit) return UNKNOWN;
  const times = Math.max(
    volume.packets / (limit.pps ?? Infinity),
    (8 * volume.bytes) / (limit.bps ?? Infinity),
  );
  return h(times >= 1 ? "span" : "span.muted", null, `${times.toFixed(times < 10 ? 1 : 0)}×`);
}

/** The countdown to a rule's end, or why there is none. @param {Rule} rule */
export function outlook({ live, origin, reason, ended_because }) {
  const words = (/** @type {string | null} */ text) => h("span.muted", { title: text }, text);
  if (!live) return words(ended_because);
  if (origin === "alert") return words(reason);
  if (origin === "operator") return words(`by hand, ${reason}`);
  if (live.held || !live.hold_seconds) return words(live.held);
  const left = Math.max(0, live.hold_seconds - live.quiet_seconds);
  return h(
    "span.countdown",
    null,
    bar(live.quiet_seconds / live.hold_seconds, "var(--good)"),
    `quiet, ends in ${left} s`,
  );
}
