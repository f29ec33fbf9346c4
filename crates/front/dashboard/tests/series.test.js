// The arithmetic between the API and the screen. It needs no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { duration, si } from "../web/format.js";
import { subnetOf } from "../web/scope.js";
import { Palette, current, explain, rest, trend, withSurges } from "../web/series.js";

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

/** Each second's packets by key, in samples of one packet. Only the first is settled. @param {Record<string, number>[]} all */
function seconds(...all) {
  const points = all.map((packets, epoch) => {
    const rows = Object.entries(packets).map(([key, packets]) => ({
      key,
      packets,
      bytes: 0,
      records: packets,
    }));
    const total = rows.reduce((sum, row) => sum + row.packets, 0);
    const count = { packets: total, bytes: 0, records: total };
    return { ...point({}, epoch ? "open" : "complete"), epoch, rows, count };
  });
  return { from: 0, step: 1, points };
}

test("figures come from the newest settled second", () => {
  const [settled, empty, half] = [point({}), ...[0, 55].map((total) => point({}, "open", total))];
  assert.equal(current(span(point({}), settled, half, empty)), settled);
  assert.equal(current(span(settled, half, empty, empty, empty, undefined)), settled);
  assert.equal(current(span(half, empty, undefined)), half);
  assert.equal(current(span(undefined)), undefined);
});

test("an open second that already holds clearly more replaces the settled one's total", () => {
  const all = seconds({ a: 100 }, { a: 55 }, { a: 300 }, { a: 0 });
  assert.equal(withSurges(all, all.points[0]).surge?.epoch, 2);
});

test("a row that has risen shows its newest full second, though the total waits for slow routers", () => {
  const all = seconds({ big: 2000, usual: 20 }, { small: 2400, usual: 22 }, { small: 1800 }, { small: 300 });
  const { surge, rows } = withSurges(all, all.points[0]);
  const shown = rows.map(({ key, packets, epoch }) => [key, packets, epoch]);
  assert.deepEqual(
    [surge, shown],
    [
      undefined,
      [
        ["big", 2000, undefined],
        ["small", 1800, 2],
        ["usual", 20, undefined],
      ],
    ],
  );
});

test("chance is no surge", () => {
  const all = seconds({ a: 35 }, ...[50, 72, 41, 66, 78].map((a) => ({ a })));
  assert.deepEqual(withSurges(all, all.points[0]), { surge: undefined, rows: all.points[0].rows });
});

test("a duration is rounded to its nearest unit", () => {
  const shown = [1900, 119_600, 3_599_600, 7_190_000, 255_000_000].map(duration);
  assert.deepEqual(shown, ["2 s", "2 min", "1 h 0 min", "2 h 0 min", "2 days 23 h"]);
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
