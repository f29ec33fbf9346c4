// The dashboard in headless Chromium, against a real cluster. The tests share the cluster, and run in order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { rate } from "../web/format.js";
import { SERVER, follow, isLive, press, see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

/** @import { Page } from "playwright-core" */

const MARKUP = `<img src=x onerror=alert(1)><b id=injected>&amp; #?'`;
const CUSTOMERS = `customer,prefix,host_pps\nacme,198.18.0.0/16,200000\n${MARKUP},198.19.0.0/16,200000\n`;

const cluster = new Cluster(0);
const [router] = cluster.routers;
router.traffic.set("198.18.3.7", 5).set("198.19.0.9", 2);
const { open, signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS), { width: 1440, height: 900 });

const filtered = async () =>
  (await cluster.get("enforcer-0", "filters")).filters.map((/** @type {Rule} */ filter) => filter.target);

/**
 * Causes a fault, and asserts that the page flags it within five seconds.
 * @param {Page} page @param {() => unknown} fault
 * @param {() => Promise<number>} [since] when those seconds began, if not with the fault
 */
async function flagsInTime(page, fault, since) {
  await isLive(page);
  await page.evaluate(() => {
    const note = () =>
      document.getElementById("stale") && (document.body.dataset.staleAt ??= `${Date.now()}`);
    delete document.body.dataset.staleAt;
    new MutationObserver(note).observe(document.body, { childList: true, subtree: true });
  });
  const failedAt = Date.now();
  await fault();
  const flaggedAt = Number(await page.locator("body[data-stale-at]").getAttribute("data-stale-at"));
  const took = flaggedAt - (since ? await since() : failedAt);
  assert.ok(took <= 5000, `the flag took ${took} ms`);
  assert.match(await page.title(), /^STALE/);
  return `flagged after ${took} ms`;
}

/** @param {Page} page */
async function recovers(page) {
  await isLive(page);
  await page.locator("#stale").waitFor({ state: "detached" });
}

test("a wrong token is refused, the right one signs in, and signing out forgets it", async () => {
  const page = await open("#/health");
  await page.getByLabel("API token").fill("wrong");
  await press(page, "Sign in");
  await see(page, "did not accept the token");
  await page.getByLabel("API token").fill(cluster.token);
  await press(page, "Sign in");
  await see(page, "aggregator-0-2");
  await press(page, "Sign out");
  await page.reload();
  await page.getByLabel("API token").waitFor();
});

test("the demo's link signs in and leaves no token in the address", async () => {
  const page = await open(`#token=${cluster.token}`);
  await see(page, "acme", "main");
  assert.doesNotMatch(page.url(), /token/);
});

test("drilling from the carrier reaches an address, whose link opens the same view on another controller", async () => {
  const page = await signedIn();
  for (const name of ["acme", "198.18.0.0/16", "198.18.3.0/24", "198.18.3.7"]) await follow(page, name);
  await page.goto(`${cluster.url("controller-1")}${new URL(page.url()).hash}&token=${cluster.token}`);
  await see(page, "not blocked: its traffic is at most");
  await see(page, "198.18.3.0/24", ".trail");
  assert.deepEqual(await page.locator(".trail > *").allTextContents(), [
    "All customers",
    "acme",
    "198.18.0.0/16",
    "198.18.3.0/24",
    "198.18.3.7",
  ]);
});

test("a pinned second shows the API's own counts", async () => {
  const { epoch, rows } = await eventually("a second is complete", async () => {
    const { points } = await cluster.get(SERVER, "series/seconds?by=customer");
    return points?.findLast(
      (/** @type {Point} */ point) => point.status === "complete" && point.rows?.length === 2,
    );
  });
  const page = await signedIn(`?at=${epoch}`);
  const row = page.locator("tr", { hasText: "acme" });
  await row.waitFor();
  assert.deepEqual((await row.locator(".num").allTextContents()).slice(0, 3), [
    rate(rows[0], "packets"),
    rate(rows[0], "bytes"),
    "500 B",
  ]);
});

test("a second that lost records is partial, and names the router", async () => {
  const page = await signedIn();

  router.loseRecords();
  const lostAt = Math.floor(Date.now() / 1000);
  const { epoch } = await eventually("a second is partial", async () => {
    const { points } = await cluster.get(SERVER, `series/seconds?from=${lostAt - 1}&to=${lostAt + 2}`);
    return points?.find((/** @type {Point} */ point) => point.status === "partial");
  });
  await page.goto(`${cluster.url(SERVER)}#/?at=${epoch}`);
  await see(page, /Partial: .* exporter 127\.0\.0\.1/, ".notice");
  await see(page, /^≥ /, ".figures");
});

test("time before the cluster existed is no data, and not zero", async () => {
  const page = await signedIn("?range=1h&end=1500000000");
  await see(page, "No minute is saved in this range");
  await page.locator(".u-over").first().hover();
  await see(page, "No data, which does not mean no traffic", ".tip");
  assert.equal(await page.locator(".figure .value").first().textContent(), "–");
});

test("a customer named with markup stays text in search, charts, rules and dialogs", async () => {
  const page = await signedIn();
  const staysText = async (/** @type {string} */ where) => {
    await see(page, MARKUP, where);
    assert.equal(await page.locator("#injected, img[src=x]").count(), 0);
  };
  await staysText(".keys");
  await page
    .locator(".u-over")
    .first()
    .hover({ position: { x: 580, y: 50 } });
  await staysText(".tip");
  await page.getByLabel("Search").fill("<img");
  await staysText("#found");
  await page.keyboard.press("Enter");
  await staysText("h1");
  await see(page, "198.19.0.0/16", ".keys");

  await press(page, "Block…");
  await page.getByLabel("Address or network").fill("198.19.5.5");
  await page.getByLabel("Reason").fill(MARKUP);
  await press(page, "Review…");
  await staysText("dialog");
  await press(page, "Block");
  await staysText("dl");
  await page.locator("#nav").getByText("Attacks").click();
  await staysText("td");
});

test("a block is made and withdrawn only once it is confirmed, and a refusal says why", async () => {
  const page = await signedIn();
  /** @param {string} target */
  const review = async (target) => {
    await press(page, "Block…");
    await page.getByLabel("Address or network").fill(target);
    await press(page, "Review…");
  };
  await review("203.0.113.1");
  await see(page, "not inside one row of the customer file", "dialog");
  await press(page, "Cancel");

  await review("198.18.9.9");
  await see(page, "which belongs to acme", "dialog");
  assert.ok(!(await filtered()).includes("198.18.9.9/32"));
  await press(page, "Block");
  await see(page, "1 of 1 have it");
  assert.ok((await filtered()).includes("198.18.9.9/32"));

  await press(page, "Withdraw…");
  await press(page, "Withdraw");
  await eventually("the edge drops the filter", async () => !(await filtered()).includes("198.18.9.9/32"));
  await page.goto(`${cluster.url(SERVER)}#/attacks?show=past`);
  await see(page, "198.18.9.9", "main");
});

test("a flood shows with its evidence and timeline, and counts down once it stops", async () => {
  const page = await signedIn("attacks");
  router.traffic.set("198.18.7.7", 500);
  await follow(page, "198.18.7.7");
  for (const text of [
    "the host limit of 200 kpps",
    "installed at every edge",
    "the flood goes on",
    "192.0.2.0/24",
  ])
    await see(page, text);
  router.traffic.delete("198.18.7.7");
  await see(page, /quiet, ends in \d+ s/);
});

test("a read-only token sees the rules, and no way to change them", async () => {
  const page = await open(`#/attacks?token=${cluster.readOnlyToken}`);
  await see(page, "198.19.5.5", "main");
  assert.equal(await page.getByRole("button", { name: /Block|Withdraw|Pause/ }).count(), 0);
});

test("a saved minute is charted and broken down", async () => {
  await eventually("a minute is saved", async () =>
    (await cluster.get(SERVER, "series/minutes")).points?.some(
      (/** @type {Point} */ point) => point.count?.packets,
    ),
  );
  const page = await signedIn("?range=1h");
  await see(page, /^minute /, ".aside");
  await see(page, "udp", ".keys");
  await follow(page, "acme");
  await see(page, "198.18.0.0/16", ".main");
});

test("a frozen server is flagged within five seconds, even by a page whose own clock is a day off", async (t) => {
  const page = await signedIn("", (page) =>
    page.addInitScript(() => {
      const now = Date.now;
      Date.now = () => now() - (new Error().stack?.includes("/assets/") ? 86_400_000 : 0);
    }),
  );
  t.after(() => cluster.signal(SERVER, "SIGCONT"));
  t.diagnostic(await flagsInTime(page, () => cluster.signal(SERVER, "SIGSTOP")));
  cluster.signal(SERVER, "SIGCONT");
  await recovers(page);
});

test("a dead server is flagged within five seconds, another is offered, and the flag clears on its return", async (t) => {
  const [staying, leaving] = [await signedIn(), await signedIn("health")];
  await isLive(leaving);
  t.diagnostic(await flagsInTime(staying, () => cluster.kill(SERVER)));
  await press(leaving, "Use controller-1");
  await see(leaving, /^controller-0\s*down/, "table");
  assert.equal(leaving.url(), `${cluster.url("controller-1")}#/health`);
  cluster.run(SERVER);
  await recovers(staying);
  await cluster.ready();
});

test("with one collector frozen the figures are lower bounds, and say which is missing", async (t) => {
  const page = await signedIn();
  await see(page, "acme", "main");
  t.after(() => cluster.signal("collector-0", "SIGCONT"));
  cluster.signal("collector-0", "SIGSTOP");
  await see(page, /Missing: collector collector-0/, ".notice");
  await see(page, "≥ 0 pps", ".figures");
});

test("with every collector frozen the flag is up before the newest second is five seconds old", async (t) => {
  const page = await signedIn();
  await see(page, "acme", "main");
  const signal = (/** @type {"SIGSTOP" | "SIGCONT"} */ signal) =>
    ["collector-0", "collector-1"].forEach((name) => cluster.signal(name, signal));
  const newestEnd = async () => 1000 * ((await cluster.get(SERVER, "windows/latest")).epoch + 1);
  t.after(() => signal("SIGCONT"));
  t.diagnostic(await flagsInTime(page, () => signal("SIGSTOP"), newestEnd));
  signal("SIGCONT");
  await recovers(page);
});
