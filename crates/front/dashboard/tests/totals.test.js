// A customer's total, an outbound flood and one that no row owns, on the command line and in the dashboard.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, agree, press, see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps
acme,*,1M
acme,198.18.0.0/24
acme,198.18.1.0/24
acme,198.18.2.0/24
`;

const cluster = new Cluster(17, 2);
const [inbound, outbound] = cluster.routers;
inbound.traffic.set("198.18.2.1", 10);
outbound.source = "198.18.2.66";
outbound.traffic.set("203.0.113.9", 1);
const config = (/** @type {string} */ text) =>
  text.replace('# unlisted_bps = "10G"', 'unlisted_pps = "200k"');
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS, { config }));

/** @param {"rules" | "alerts"} list @param {string} level @returns {Promise<Rule>} */
const listed = (list, level) =>
  eventually(`${list} have one at the level ${level}`, async () =>
    (await cluster.get(SERVER, list))[list]?.find((/** @type {Rule} */ rule) => rule.level === level),
  );

test("a total that is set on a running cluster gets a rule on its heaviest flood", async () => {
  await cluster.output("customer", "set", "acme", "*", "customer_pps=600k");
  inbound.traffic.set("198.18.0.7", 80).set("198.18.1.7", 20);
  const rule = await listed("rules", "customer");
  assert.deepEqual([rule.target, rule.direction], ["198.18.0.7/32", "inbound"]);
  for (let look = 0; look < 20; look++) {
    const { live } = await cluster.get(SERVER, `rules/${rule.id}`);
    assert.equal(live.load_limit?.pps ?? 600_000, 600_000);
    await sleep(150);
  }
  await cluster.prints(/total was proved over its limit of 600 kpps/, "rules", "show", rule.id);
  await see(await signedIn(`attack?id=${rule.id}`), "the customer limit of 600 kpps");
  await cluster.prints(
    /its customer may be over its total[^]*customer +acme +600 kpps/,
    "explain",
    "198.18.1.7",
  );
  await cluster.prints(/acme +total of .* 600 kpps .* blocked/, "preview");
});

test("a flood that a customer sends to no row raises both alerts, and names its source", async () => {
  await cluster.output("customer", "set", "acme", "*", "outbound_pps=100k");
  outbound.traffic.set("203.0.113.9", 50);
  const [sent, unlisted] = [await listed("alerts", "outbound"), await listed("alerts", "unlisted")];
  assert.deepEqual([sent.target, sent.direction, sent.customer], ["198.18.2.66/32", "outbound", "acme"]);
  assert.deepEqual([unlisted.target, unlisted.customer], ["203.0.113.0/24", ""]);
  assert.match(unlisted.reason ?? "", /no row of the customer file owns/);
  await cluster.prints(/TOP SOURCE +PEAK\n198.18.2.66 /, "rules", "show", sent.id);
  await see(await signedIn(`attack?id=${sent.id}`), "Top sources");
  await see(await signedIn(`attack?id=${unlisted.id}`), "the unlisted limit of 200 kpps");
});

test("the limits of a customer and of an address include its total", async () => {
  for (const view of ["?customer=acme", "?within=198.18.0.7"])
    await see(await signedIn(view), "Customer's total", "dl");
});

test("a report is of the period that has just been typed, and of the customer whom Past was filtered by", async () => {
  const page = await signedIn("attacks?show=past&q=Acme");
  await page.locator("a[href*='customer=acme']", { hasText: "Summary" }).click();
  await see(page, "Largest attacks");
  await page.getByLabel("From").fill("2020-01-15T12:00");
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Report")]);
  assert.match(file.suggestedFilename(), /^attacks-acme-2020-01-1[456]-2.*html$/);
});

test("a flood that meets an order has its load named by the total that it is held against", async (t) => {
  await cluster.output("rules", "add", "198.18.2.7", "--match", "esp");
  inbound.traffic.set("198.18.2.7", 80);
  t.after(() => inbound.traffic.delete("198.18.2.7"));
  const { live } = await eventually("it is held against the total", async () =>
    (await cluster.get(SERVER, "rules?within=198.18.2.7")).rules?.find(
      (/** @type {Rule} */ rule) => rule.origin === "operator" && rule.live?.load_limit?.pps === 600_000,
    ),
  );
  assert.equal(live.load_limit_name, "customer");
});

test("an old link, a date with no time and a table of traffic are explained", async () => {
  await see(await signedIn("?at=1000"), /The minute of .*(Jan|Dec).* no longer exists/);
  await see(await signedIn(), "Dropped traffic is counted here only if");
  const report = await signedIn("report");
  await report.getByLabel("From").pressSequentially("01");
  await report.getByLabel("From").blur();
  await see(report, "needs a date and a time");
});

test("no outcome is cut off and no main panel shrinks at 1280 px, and a phone shows every tab and state", async () => {
  const isCut = (/** @type {Element} */ element) => element.scrollWidth > element.clientWidth;
  const preview = await signedIn("settings?tab=limits");
  await press(preview, "Preview the plan in force");
  await see(preview, "Outcome", "thead");
  assert.equal(await preview.locator(".body", { hasText: "Outcome" }).evaluate(isCut), false);
  const { id, incident } = await listed("rules", "customer");
  for (const view of ["health", `attack?id=${id}`]) {
    const page = await signedIn(view);
    await page.locator(".panel.main").first().waitFor();
    // They are found and measured in one step, since a panel that a redraw has replaced has no height.
    const heights = await page.evaluate(() =>
      [...document.querySelectorAll(".panel.main")].map((panel) => panel.clientHeight),
    );
    assert.ok(heights.length > 0 && Math.min(...heights) > 150, `${view}: ${heights.join(", ")}`);
  }
  for (const [view, shown] of [
    ["attacks", ".choice a"],
    [`incident?id=${incident}`, ".trail .state"],
  ]) {
    const parts = (await signedIn(view, (page) => page.setViewportSize({ width: 360, height: 700 }))).locator(
      shown,
    );
    await parts.first().waitFor();
    const fit = (/** @type {Element[]} */ all) =>
      all.every(
        (it) =>
          it.getBoundingClientRect().right <=
          Math.min(360, it.parentElement?.getBoundingClientRect().right ?? 0) + 1,
      );
    assert.ok(await parts.evaluateAll(fit), view);
  }
});

test("an ended alert says that it was one, a long list of vectors says that it is cut, and huge numbers are refused", async () => {
  const { id } = await listed("alerts", "unlisted");
  const vectors = ["udp", "tcp", "syn", "gre", "ntp", "dns"].map((key) => ({ key, packets: 9, bytes: 900 }));
  const record = await eventually("it has a record", async () => {
    const found = await cluster.get(SERVER, `attacks/${id}`);
    return found.id && { ...found, vectors };
  });
  const attacks = [{ ...record, state: "ended", ended_at: Date.now() }];
  /** @param {string} view @param {RegExp} path @param {object} json */
  const given = (view, path, json) =>
    signedIn(view, (page) => page.route(path, (route) => route.fulfill({ json })));
  await see(
    await given("attacks?show=past", /v1\/attacks/, { attacks, next: null, unheard: [] }),
    "it was an alert, as no row",
  );
  await see(await given(`attack?id=${id}`, /v1\/attacks\//, record), "Vector, top 4");
  const tokens = await signedIn("settings?tab=tokens");
  await press(tokens, "Add a token…");
  await tokens.getByLabel("Expires after").fill("1e30");
  await tokens.locator("input[name=days]:invalid").waitFor();
});

test("a total stays when the row that gives it is removed", async () => {
  await cluster.output("customer", "set", "bolt", "198.19.0.0/24", "customer_pps=700k");
  await cluster.output("customer", "set", "bolt", "198.19.1.0/24", "host_pps=1M");
  const page = await signedIn("settings?tab=customer&name=bolt");
  await page.locator("tr", { hasText: "198.19.0.0/24" }).getByRole("button", { name: "Remove…" }).click();
  await agree(page, "Remove");
  await see(page, "Saved as plan");
  /** @type {Record<string, string>[]} */
  const rows = (await cluster.get(SERVER, "customers/bolt")).rows;
  const totals = Object.fromEntries(rows.map((row) => [row.prefix, row.customer_pps]));
  assert.deepEqual(totals, { "198.19.1.0/24": undefined, "*": "700k" });
});
