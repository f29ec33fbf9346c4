// All that a view shows follows from the part of the address after `#`, so every view has a link.

/** @param {Query} query */
export function queryString(query) {
  const given = Object.entries(query).filter(([, value]) => value != null && value !== "");
  const text = new URLSearchParams(given.map(([name, value]) => [name, `${value}`])).toString();
  return text && `?${text}`;
}

/** @param {string} path @param {Query} query */
export function link(path, query = {}) {
  return `#/${path}${queryString(query).replaceAll("%2F", "/").replaceAll("%3A", ":")}`;
}

/** @returns {{ path: string, query: Record<string, string | undefined> }} */
export function current() {
  const [, path, query] = /^#?\/?([^?]*)\??(.*)$/s.exec(location.hash) ?? [];
  return { path, query: Object.fromEntries(new URLSearchParams(query)) };
}

/** A link to the present view with some parameters changed. @param {Query} changes */
export function changed(changes) {
  const { path, query } = current();
  return link(path, { ...query, ...changes });
}

/** Takes a token out of the address, so that it stays in neither a link nor the tab's history. */
export function takeToken() {
  const [found, token] = /[#?&]token=([^&]*)/.exec(location.hash) ?? [];
  if (!found) return null;
  history.replaceState(null, "", location.hash.replace(found, found[0]).replace(/[?&]$/, ""));
  return token;
}

/** A parameter that is a whole number of seconds. @param {string | undefined} text */
export function epochOf(text) {
  return text && /^\d{1,10}$/.test(text) ? Number(text) : undefined;
}
