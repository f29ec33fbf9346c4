// The arithmetic between the API and the screen. It needs no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { si } from "../web/format.js";
import { subnetOf } from "../web/scope.js";
import { Palette, current, explain, rest, trend } from "../web/series.js";

/** @param {Record<string, number>} packets @param {Status} status @returns {Point} */
function point(packets, status = "complete", total = 100) {
  const rows = Object.entries(packets).map(([key, packets]) => ({ key, packets, bytes: 0, records: 0 }));
  return { epoch: 0, status, missing: [], count: { packets: total, bytes: 0, records: 0 }, rows };
}

/** @param {(Point | undefined)[]} points */
const span = (...points) => ({ from: 0, step: 1, points });

test("a gap stays a gap in every layer, and a key that is not listed is left in the rest", () => {
  const seconds = span(point({ a: 30 }), undefined, point({}), point({ a: 101 }));
  const layers = new Palette().layers(seconds);
  const packets = [...layers, rest(seconds, layers)].map(({ volumes }) =>
    volumes.map((volume) => volume?.packets),
  );
  assert.deepEqual(packets, [
    [30, undefined, undefined, 101],
    [70, undefined, 100, 0],
  ]);
});

test("a key that is not listed had no traffic only if the listed ones had all of it", () => {
  const seconds = span(point({ a: 30 }), point({ b: 100 }), point({ b: 60 }), undefined);
  assert.deepEqual(
    trend(seconds, "a").map((value) => value?.packets),
    [30, 0, undefined, undefined],
  );
  const lacking = span(point({ a: 30 }, "partial"), point({}, "partial", 0), point({}, "open", 0));
  assert.deepEqual(trend(lacking, "a"), [{ packets: 30, isLacking: true }, undefined, undefined]);
});

test("a newcomer takes the lightest key's colour, and the others keep theirs", () => {
  const [palette, usual] = [new Palette(), { a: 60, b: 50, c: 40, d: 30, e: 20, f: 10 }];
  const colors = (/** @type {string} */ keys) => [...keys].map((key) => palette.color(key));
  palette.layers(span(point(usual)));
  const before = colors("abcdef");
  palette.layers(span(point({ ...usual, g: 11 })));
  assert.deepEqual(colors("abcdef"), before);
  palette.layers(span(point({ ...usual, g: 900 })));
  assert.deepEqual(colors("abcdeg"), before);
});

test("figures come from the newest settled second, unless an open one already holds clearly more", () => {
  const [settled, empty, half, surge] = [point({}), ...[0, 55, 300].map((total) => point({}, "open", total))];
  assert.equal(current(span(point({}), settled, half, empty)), settled);
  assert.equal(current(span(settled, half, empty, empty, empty, undefined)), settled);
  assert.equal(current(span(settled, half, surge, empty)), surge);
  assert.equal(current(span(half, empty, undefined)), half);
  assert.equal(current(span(undefined)), undefined);
});

test("a complete second does not claim the routers that have been given up", () => {
  assert.match(explain(point({}))[0], /but for any that had been silent for ten minutes/);
});

test("a rate has three figures, and rounds up into the next prefix", () => {
  const rates = [0, 0.25, 999, 999.6, 12_345, 999_499, 999_500, null].map((value) => si(value, "pps"));
  assert.deepEqual(rates, [
    "0 pps",
    "0.250 pps",
    "999 pps",
    "1.00 kpps",
    "12.3 kpps",
    "999 kpps",
    "1.00 Mpps",
    "–",
  ]);
});

test("an address's subnet is spelt as the API spells it", () => {
  const subnets = ["198.18.3.7", "2001:db8:1:2::9", "2001:db8::1", "3fff:0:ca80::", "2001::5:6:7:8:9:a"].map(
    subnetOf,
  );
  assert.deepEqual(subnets, [
    "198.18.3.0/24",
    "2001:db8:1::/48",
    "2001:db8::/48",
    "3fff:0:ca80::/48",
    "2001:0:5::/48",
  ]);
});
