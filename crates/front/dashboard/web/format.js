// Numbers and times as an operator reads them. Prefixes are powers of ten, and times are local.

const PREFIXES = ["", "k", "M", "G", "T", "P", "E"];
export const UNKNOWN = "–";

/** Three significant figures, such as `1.25 Gbit/s`. @param {number | null | undefined} value */
export function si(value, unit = "") {
  if (value == null) return UNKNOWN;
  let power = 0;
  while (value >= 999.5 * 1000 ** power && power < PREFIXES.length - 1) power++;
  const scaled = value / 1000 ** power;
  const digits = power === 0 && Number.isInteger(scaled) ? `${scaled}` : scaled.toPrecision(3);
  return `${digits} ${PREFIXES[power]}${unit}`.trim();
}

export const UNITS = /** @type {const} */ ({
  packets: { title: "Packets a second", symbol: "pps", scale: 1, limit: "pps" },
  bytes: { title: "Bits a second", symbol: "bit/s", scale: 8, limit: "bps" },
});

/** What `volume` comes to each second, if it took `seconds`. @param {Volume | null | undefined} volume @param {Unit} unit */
export function rate(volume, unit, seconds = 1) {
  return si(volume && (volume[unit] * UNITS[unit].scale) / seconds, UNITS[unit].symbol);
}

/** What some traffic takes of a link's speed, with its frames' overhead. @template {Volume} T @param {T} volume @returns {T} */
export function onLink(volume) {
  return { ...volume, bytes: Math.max(volume.bytes + 20 * volume.packets, 84 * volume.packets) };
}

/**
 * Marks a figure that may be too low or too high. With both doubts, it is only a rough one.
 * @param {string} figure @param {boolean} mayBeLow @param {boolean} [mayBeHigh]
 */
export function bounded(figure, mayBeLow, mayBeHigh = false) {
  const sign = mayBeLow ? (mayBeHigh ? "≈ " : "≥ ") : mayBeHigh ? "≤ " : "";
  return figure === UNKNOWN ? figure : sign + figure;
}

/** @param {Rate} limit */
export function limit({ pps, bps }) {
  return [pps && si(pps, "pps"), bps && si(bps, "bit/s")].filter(Boolean).join(" · ") || "none";
}

/** @param {number} value */
export function whole(value) {
  return value.toLocaleString("en-US");
}

/** @param {number} share */
export function percent(share) {
  return `${(100 * share).toFixed(share < 0.9995 ? 1 : 0)}%`;
}

/** @param {number} ms */
export function duration(ms) {
  const [seconds, minutes, hours] = [1000, 60_000, 3_600_000].map((unit) => Math.round(Math.abs(ms) / unit));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min${seconds % 60 ? ` ${seconds % 60} s` : ""}`;
  return minutes < 48 * 60
    ? `${Math.floor(minutes / 60)} h ${minutes % 60} min`
    : `${Math.floor(hours / 24)} days${hours % 24 ? ` ${hours % 24} h` : ""}`;
}

/** A span short enough for its milliseconds to matter. @param {number} ms */
export function delay(ms) {
  return Math.abs(ms) < 10_000 ? `${whole(ms)} ms` : `${ms < 0 ? "-" : ""}${duration(ms)}`;
}

/** @param {Intl.DateTimeFormatOptions} options @returns {(ms: number) => string} */
const formatter = (options) => new Intl.DateTimeFormat("en-GB", options).format;
export const day = formatter({ day: "numeric", month: "short" });
export const minute = formatter({ timeStyle: "short" });
export const time = formatter({ timeStyle: "medium" });
export const zonedTime = formatter({ timeStyle: "long" });
export const instant = formatter({
  hour: "2-digit",
  minute: "2-digit",
  second: "2-digit",
  fractionalSecondDigits: 3,
});

/** Names the second or the minute that starts at `epoch`. @param {number} epoch @param {number} step */
export function period(epoch, step) {
  return step < 60 ? time(epoch * 1000) : `${day(epoch * 1000)} ${minute(epoch * 1000)}`;
}

/** A single address without its length. @param {string} network */
export function target(network) {
  return network.replace(network.includes(":") ? /\/128$/ : /\/32$/, "");
}
