// How a rule is put into words, wherever it is shown.

import { h } from "../dom.js";
import { UNKNOWN, bounded, day, duration, rate, si, target, time } from "../format.js";
import { live as clock } from "../live.js";
import { link } from "../route.js";
import { PROTOCOLS } from "../series.js";
import { bar, state } from "./parts.js";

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
  if (rule.still_dropped?.length) return state("warn", "ended, still dropped");
  if (rule.state === "alert" && rule.dropped_by)
    return state("warn", `under the rule on ${target(rule.dropped_by)}`);
  if (rule.state === "alert" && rule.direction === "outbound") return state("bad", "outbound");
  const [tone, word] = STATES[rule.state];
  if (rule.state !== "installed") return state(tone, word);
  const done = {
    filter: rule.rate_limit_bps ? "limited" : "blocked",
    divert: "diverted",
    blackhole: "blackholed",
  };
  if (rule.live?.unconfirmed) return state("warn", "unknown");
  if (rule.live?.overridden.length) return state("warn", "overridden");
  if (rule.simulated) {
    return state("warn", `${done[rule.mitigation]} (${rule.simulated === "all" ? "" : "partly "}simulated)`);
  }
  return state(rule.mitigation === "blackhole" ? "bad" : tone, done[rule.mitigation]);
}

/** How many edges have a rule. What an unreachable one holds is unknown. @param {Rule} rule */
export function edgeCount({ live, state }) {
  if (!live || state === "alert") return UNKNOWN;
  const { edges_installed, edges_unreachable, edges_total } = live;
  if (!edges_unreachable) return `${edges_installed} / ${edges_total}`;
  const title = `${edges_unreachable} cannot be reached`;
  return h("span.warn", { title }, `${edges_installed ? `≥ ${edges_installed}` : "?"} / ${edges_total}`);
}

/** @param {Rule} rule */
export function ruleLink(rule) {
  return h("a", { href: link("attack", { id: rule.live?.attack_id ?? rule.id }) }, target(rule.target));
}

/** @param {string} customer */
export function customerLink(customer) {
  return h("a.subtle", { href: link("", { customer }), title: customer }, customer);
}

/** What it matches, such as `udp (dns, fragment), icmp`. @param {Rule} rule */
export function matched({ mitigation, protocols, signatures, rate_limit_bps, matches, matches_text }) {
  if (mitigation === "blackhole") return "everything (blackhole)";
  if (mitigation === "divert" && protocols.length === 0) return "everything (diverted)";
  const isFine = matches_text.includes(";") || matches_text.replace(/ over .*/, "").includes(" ");
  if (matches.length > 0 && isFine)
    return mitigation === "divert" ? `${matches_text} (diverted)` : matches_text;
  const named = protocols.map((protocol) => {
    const parts = signatures.filter((signature) => protocol === (signature === "syn" ? "tcp" : "udp"));
    return parts.length > 0 ? `${protocol} (${parts.join(", ")})` : protocol;
  });
  const what =
    protocols.length === PROTOCOLS.length && signatures.length === 0 ? "everything" : named.join(", ");
  if (mitigation === "divert") return `${what} (diverted)`;
  return rate_limit_bps ? `${what} over ${si(rate_limit_bps, "bit/s")}` : what;
}

/** A figure is shown as a range if its ends differ by more than this share. */
const SHOWN_DOUBT = 0.1;

/** @param {number | null | undefined} least @param {number | null | undefined} most @param {(value: number) => string} show */
function between(least, most, show) {
  if (least == null || (most == null && least === 0)) return UNKNOWN;
  const isRange = most != null && most > (1 + SHOWN_DOUBT) * least && show(most) !== show(least);
  return isRange ? `${show(least)} to ${show(most)}` : bounded(show(least), most == null);
}

/** What is being sent at the target, whether it is seen, dropped or both. @param {Rule} rule @param {Unit} unit */
export function offered({ live }, unit) {
  const show = (/** @type {number} */ amount) => rate({ packets: amount, bytes: amount }, unit);
  return between(live?.offered?.[unit], live?.offered_at_most?.[unit], show);
}

/** Whether every router and edge had reported every second. @param {Totals} totals */
function hasAll({ complete, peak_at_most, volume_at_most, flood_seconds_at_most }) {
  return Boolean(complete || peak_at_most || volume_at_most || flood_seconds_at_most);
}

/**
 * An attack's peak or volume, with both ends if they differ.
 * @param {Totals | undefined} totals @param {"peak" | "volume"} name @param {(volume: Volume) => string} show
 */
export function total(totals, name, show) {
  const [least, most] = [totals?.[name], totals?.[`${name}_at_most`]];
  if (!totals || !least) return UNKNOWN;
  const isRange = most && show(most) !== show(least);
  return isRange ? `${show(least)} to ${show(most)}` : bounded(show(least), !hasAll(totals));
}

/** For how long a flood was over a limit. @param {Totals | undefined} totals */
export function lasted(totals) {
  if (!totals?.flood_seconds) return UNKNOWN;
  const [least, most] = [duration(1000 * totals.flood_seconds), totals.flood_seconds_at_most];
  return most ? `${least} to ${duration(1000 * most)}` : bounded(least, !hasAll(totals));
}

/** What the edges drop, for one rule or for many. @param {Rule["live"] | Tally | undefined} of @param {Unit} unit */
export function dropping(of, unit) {
  return bounded(rate(of?.dropping, unit), !of?.dropping_complete);
}

/** The traffic as a multiple of the limit that it is furthest over: now, or for an ended rule at its detection. @param {Rule} rule */
export function load({ live, measured_load, crossed_limit }) {
  const [least, most] = live ? [live.load, live.load_at_most] : [measured_load, measured_load];
  const figure = between(least, most, (times) => `${times.toFixed(times < 10 ? 1 : 0)}×`);
  if (figure === UNKNOWN) return UNKNOWN;
  const name = live ? live.load_limit_name : crossed_limit;
  const isOfPart = name && !["host", "subnet", "prefix"].includes(name);
  return h(Number(least) >= 1 ? "span" : "span.muted", null, figure, isOfPart && ` ${name}`);
}

/** What its automatic matches cost the service. @param {Rule} rule */
export function collateral({ collateral, separable }) {
  const share = collateral != null && `${(100 * collateral).toFixed(1)}% of the usual traffic`;
  return separable === false
    ? h("span.warn", null, share && `${share}: `, "the flood imitates the service")
    : share;
}

/** @param {number} until */
export function untilThen(until) {
  return `${day(until)} ${time(until)}, in ${duration(until - clock.now())}`;
}

/** The countdown to a rule's end, or why there is none. @param {Rule} rule */
export function outlook(rule) {
  const { live, origin, reason, suppressed_until, ended_because, expires_at, still_dropped = [] } = rule;
  const words = (/** @type {string | null} */ text) => h("span.muted.outlook", { title: text }, text);
  const isSuppressed = suppressed_until && suppressed_until > clock.now();
  const suppression = isSuppressed ? [`not blocked until ${untilThen(suppressed_until)}`] : [];
  const was = origin === "alert" && reason ? [`it was an alert, as ${reason}`] : [];
  if (!live)
    return words([ended_because, ...was, ...suppression, ...still_dropped].filter(Boolean).join("; "));
  if (origin === "alert") return words([...suppression, reason].join("; "));
  if (live.overridden.length > 0) return words(live.overridden.join("; "));
  const which = rule.orders?.some((order) => order.expires_at !== expires_at) ? "its longest order " : "";
  if (origin === "operator")
    return words(
      `by hand${reason === null ? "" : `, ${reason}`}${expires_at ? `; ${which}until ${untilThen(expires_at)}` : ""}`,
    );
  if (clock.customer && live.quiet_seconds === 0) return words("not yet known to be over");
  if (live.held || !live.hold_seconds) return words(live.held);
  const left = Math.max(0, live.hold_seconds - live.quiet_seconds);
  return h(
    "span.countdown",
    null,
    bar(live.quiet_seconds / live.hold_seconds, "var(--good)"),
    `quiet, ends in ${left} s`,
  );
}
