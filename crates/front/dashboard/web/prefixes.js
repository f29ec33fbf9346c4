// Which prefixes hold which.

/** A prefix's bits after a mark of its family, or nothing if it is no prefix. @param {string} text */
function bits(text) {
  const [address = "", length] = text.trim().split("/");
  const isV6 = address.includes(":");
  if (!(isV6 ? /^[0-9a-f:]+$/i : /^\d+(\.\d+){3}$/).test(address)) return undefined;
  /** @param {string} part */
  const binary = (part) =>
    (part.match(/[0-9a-f]+/gi) ?? [])
      .map((group) => parseInt(group, isV6 ? 16 : 10).toString(2))
      .map((group) => group.padStart(isV6 ? 16 : 8, "0"))
      .join("");
  const [head = "", tail = ""] = address.split("::").map(binary);
  const all = isV6 ? head.padEnd(128 - tail.length, "0") + tail : head;
  return (isV6 ? "6" : "4") + all.slice(0, length ? Number(length) : undefined);
}

/**
 * The narrowest row that holds a prefix.
 * @param {Record<string, string>[]} rows @param {string} prefix
 */
export function rowAround(rows, prefix) {
  const inner = bits(prefix);
  const all = rows.map((row) => ({ row, outer: bits(row.prefix ?? "") ?? "" }));
  const around = all.filter(({ outer }) => outer && inner?.startsWith(outer));
  return around.sort((one, other) => other.outer.length - one.outer.length)[0]?.row;
}
