// Which row a new one takes its settings from.

import assert from "node:assert/strict";
import { test } from "node:test";
import { rowAround } from "../web/prefixes.js";

test("the narrowest row of the same family holds a prefix", () => {
  const rows = ["*", "10.0.0.0/8", "10.1.0.0/16", "10.1.0.0", "a00::/12", "a00:0:5::/48"];
  const holder = (/** @type {string} */ prefix) =>
    rowAround(
      rows.map((prefix) => ({ prefix })),
      prefix,
    )?.prefix;
  assert.deepEqual(["10.1.0.7", "10.1.0.0/24", "10.0.0.0/15", "A00:0:5::7", "a00::5:0"].map(holder), [
    "10.1.0.0/16",
    "10.1.0.0/16",
    "10.0.0.0/8",
    "a00:0:5::/48",
    "a00::/12",
  ]);
  assert.deepEqual(["*", "", "10.1", "11.0.0.1", "10.0.0.0/7"].filter(holder), []);
});
