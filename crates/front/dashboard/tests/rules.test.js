// Rules and alerts as an operator meets them, in a window 1,280 pixels wide.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, follow, isLive, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const LONG_NAME = "customer-0042 Harrowgate Municipal Broadband Cooperative";
const CUSTOMERS = [
  "customer,prefix,host_pps,syn_pps,alert_only,blackhole",
  ...Array.from({ length: 150 }, (_, number) => `Orange Business,10.${number}.0.0/16,200k,,,`),
  "Orange,172.16.0.0/16,200k,,,",
  "acme,198.18.0.0/16,400k,50k,,",
  "tenant,198.18.64.0/24,200k,,,",
  "watched,198.19.0.0/24,200k,,yes,",
  "holed,198.19.1.0/24,200k,,,yes",
  `${LONG_NAME},198.19.2.0/24,200k,,,`,
].join("\n");
/** The edge cannot count what it drops. @param {string} text */
const config = (text) =>
  text
    .replace("never_block = []", 'never_block = ["198.18.0.53"]')
    .replace('role = "enforcer"', 'role = "enforcer"\nedge = { kind = "simulated", hides_drops = true }');

const cluster = new Cluster(2);
const [router] = cluster.routers;
router.traffic.set("198.18.3.7", 1);
const { open, signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS, { config }));

/** @param {"rules" | "alerts"} kind @param {string} address @returns {Promise<Rule>} */
const listed = (kind, address) =>
  eventually(`${address} is among the ${kind}`, async () =>
    (await cluster.get(SERVER, kind))[kind]?.find(
      (/** @type {Rule} */ rule) => rule.target === `${address}/32`,
    ),
  );

/** @param {import("node:test").TestContext} t @param {string} address @param {number} packets */
function flood(t, address, packets) {
  router.traffic.set(address, packets);
  t.after(() => router.traffic.delete(address));
}

test("a search puts the exact name first, and finds the owner of an address with a length", async () => {
  const page = await signedIn();
  await page.getByLabel("Search").fill("orange");
  await page.keyboard.press("Enter");
  await see(page, /^Orange$/, "h1");
  await page.getByLabel("Search").fill("198.18.5.10/24");
  await see(page, "network of acme", "#found");
  await page.keyboard.press("Enter");
  await see(page, "198.18.5.0/24", "h1");
  await see(await signedIn("?customer=Orange Business"), "These are the first 100 of 150");
});

test("the review names the owner of the whole target, and refuses what cannot be blocked", async () => {
  const page = await signedIn();
  await press(page, "Block…");
  /** @param {string} target @param {RegExp} words */
  const review = async (target, words) => {
    await page.getByLabel("Address or network").fill(target);
    await press(page, "Review…");
    await see(page, words, "dialog");
    const { out, error } = await cluster.command("rules", "add", target, "--dry-run");
    assert.match(out + error, words);
  };
  await review("198.18.0.53", /never-block/);
  await review("198.18.5.10/24", /has host bits set/);
  await review("198.18.0.0/15", /not inside one row/);
  await review("198.18.64.0/18", /belongs to acme/);
  await see(page, "It spares 198.18.64.0/24", "dialog");
  assert.deepEqual((await cluster.get(SERVER, "rules")).rules, []);
});

test("a SYN flood is measured against the SYN limit, and an edge that cannot count shows a dash", async (t) => {
  router.syns.add("198.18.7.7");
  flood(t, "198.18.7.7", 16);
  const { id, crossed_limit } = await listed("rules", "198.18.7.7");
  assert.equal(crossed_limit, "syn");
  const page = await signedIn(`attack?id=${id}`);
  await seeFigure(page, "Against the limit", /3\.2× syn/);
  await seeFigure(page, "Against the limit", "of 50.0 kpps");
  await see(page, "the syn limit of 50.0 kpps");
  await seeFigure(page, "Dropped at the edge", /^–$/);
  await cluster.prints(/198\.18\.7\.7\/32 .* - +≥ 3\.2× syn/, "rules");
  assert.equal((await listed("rules", "198.18.7.7")).live?.dropping, null);
});

test("an alert whose flood has ended shows the present rate", async (t) => {
  // A flood that begins just after partial seconds may have begun in them, and its figures are lower bounds.
  await eventually("the router has warmed up", async () => {
    const { points } = await cluster.get(SERVER, `series/seconds?from=${Math.floor(Date.now() / 1000) - 6}`);
    const statuses = points?.map((/** @type {Point} */ point) => point.status) ?? [];
    return statuses.includes("complete") && !statuses.includes("partial");
  });
  flood(t, "198.19.0.5", 96);
  const page = await signedIn(`attack?id=${(await listed("alerts", "198.19.0.5")).id}`);
  // A late router's present second is not whole yet.
  const seeExact = (/** @type {string} */ label, /** @type {RegExp} */ value) =>
    eventually(`${label} shows ${value}`, async () => {
      const figure = page.locator(".figure", { has: page.getByText(label, { exact: true }) });
      return figure.getByText(new RegExp(`^${router.hasStalled ? "(≥ )?" : ""}${value.source}`)).count();
    });
  await seeExact("Against the limit", /4\.8×/);
  router.traffic.set("198.19.0.5", 2);
  await seeExact("Against the limit", /0\.1×/);
  await seeExact("Traffic now", /(19|20)\.\d kpps/);
  await seeExact("Peak", /9\d\d kpps/);
  assert.match(await cluster.output("rules", "alerts"), /0\.1× host/);
});

test("a withdrawal keeps its reason and shows its suppression's end, and the next rule has its own times", async (t) => {
  flood(t, "198.18.8.8", 120);
  const page = await signedIn(`attack?id=${(await listed("rules", "198.18.8.8")).id}`);
  await press(page, "Withdraw…");
  await page.getByLabel("Reason").fill("a load test by the customer");
  await press(page, "Withdraw");
  await see(page, /a load test by the customer; not blocked until .*, in 4 min/, ".figures");
  assert.match(await cluster.output("rules", "history"), /a load test by the customer/);
  await see(await signedIn("attacks?show=past"), "a load test by the customer", "tbody");

  const alert = await listed("alerts", "198.18.8.8");
  const list = await signedIn("attacks");
  await see(list, /not blocked until .*, in 4 min/, "tbody");
  await list.getByRole("link", { name: "Suppressed (1)" }).click();
  await eventually("the alert is six seconds old", async () => Date.now() > alert.detected_at + 6000);
  await press(list, "Allow blocking…");
  const allowedAt = Date.now();
  await press(list, "Allow");
  const rule = await listed("rules", "198.18.8.8");
  assert.ok(
    rule.detected_at > allowedAt - 3000,
    `detected ${allowedAt - rule.detected_at} ms before it was allowed`,
  );
  await seeFigure(await signedIn(`attack?id=${rule.id}`), "Detected to installed", / ms$/);
});

test("a withdrawal under a wider rule says what is still dropped", async () => {
  const wider = await cluster.get(SERVER, "rules", { target: "198.18.20.0/24", protocols: ["udp"] });
  const { id } = await cluster.get(SERVER, "rules", { target: "198.18.20.1" });
  const [page, words] = [
    await signedIn(`attack?id=${id}`),
    `rule ${wider.id} on 198.18.20.0/24 still stops udp`,
  ];
  await press(page, "Withdraw…");
  await see(page, words, "dialog");
  assert.ok((await cluster.output("rules", "withdraw", id)).includes(words));
  await see(page, "ended, still dropped");
});

test("a blackhole says so wherever its rule is shown", async (t) => {
  flood(t, "198.19.1.5", 60);
  const page = await signedIn("attacks");
  await see(page, "everything (blackhole)", "tbody");
  await follow(page, "198.19.1.5");
  await see(page, "blackholed", ".trail");
  assert.match(await cluster.output("rules"), /198\.19\.1\.5\/32 +holed +all +installed, BLACKHOLE/);
  assert.match(await cluster.output("explain", "198.19.1.5"), /a blackhole that drops all of its traffic/);
});

test("a focused Withdraw button keeps its rule while a new rule arrives above it", async () => {
  await cluster.get(SERVER, "rules", { target: "198.18.30.1" });
  const page = await signedIn("attacks");
  await page.locator("tr", { hasText: "198.18.30.1" }).getByRole("button").focus();
  await cluster.get(SERVER, "rules", { target: "198.18.30.2" });
  await see(page, "198.18.30.2", "tbody");
  await page.keyboard.press("Enter");
  await see(page, "Withdraw the rule on 198.18.30.1?", "dialog");
});

test("a long name is shown whole, and no column leaves the window", async (t) => {
  flood(t, "198.19.2.5", 60);
  const page = await signedIn("attacks");
  await see(page, LONG_NAME, "tbody");
  const isCut = (/** @type {Element} */ element) => element.scrollWidth > element.clientWidth;
  assert.ok(Number((await page.locator("#bar").boundingBox())?.height) < 50, "the bar is one line");
  assert.equal(await page.locator(".panel.main .body").evaluate(isCut), false);
  for (const cell of await page.locator("tr", { hasText: LONG_NAME }).locator("td").all())
    assert.equal(await cell.evaluate(isCut), false, `${await cell.textContent()}`);
});

test("a read-only user is told so", async () => {
  await see(await open(`#token=${cluster.readOnlyToken}`), "Read-only", "#bar");
});

test("signing out in one tab stops the other", async () => {
  const leaving = await signedIn();
  const other = await open("#/attacks", undefined, leaving.context());
  await isLive(other);
  const ended = other.waitForEvent("requestfailed", (request) => request.url().includes("/live?"));
  await press(leaving, "Sign out");
  await other.getByLabel("API token").waitFor();
  await ended;
});
