// What the page calls live: behind late routers, with clocks that jump, and in many windows.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, isLive, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

/** @import { Page } from "playwright-core" */

const cluster = new Cluster(4);
const [router] = cluster.routers;
router.traffic.set("198.18.3.7", 5);
router.lagMs = 6000;
const { open, signedIn } = withBrowser(cluster, () =>
  cluster.start("customer,prefix,host_pps\nacme,198.18.0.0/16,20M\n"),
);

/** How far the page takes the server's time to be ahead of the truth. @param {Page} page */
const clockError = (page) =>
  page.evaluate(
    async (module) => (await import(module)).live.now() - new Date().getTime(),
    "/assets/live.js",
  );

test("behind a router that exports six seconds late, the figure is a settled second's, with its age", async () => {
  const page = await signedIn();
  await seeFigure(page, "Packets", "50.0 kpps");
  await seeFigure(page, "Packets", /complete, ([6-9]|\d\d) s ago/);
  await see(page, /^Delayed · /, "#freshness");
  await see(page, "acme", "tbody");
});

test("a second that is still open is a lower bound, and is not said to have had no traffic", async () => {
  const page = await signedIn("?at=1", (page) =>
    page.route("**/windows/1?*", (route) =>
      route.fulfill({ json: { epoch: 1, status: "open", missing: [], rows: [] } }),
    ),
  );
  await seeFigure(page, "Packets", "≥ 0 pps");
  await seeFigure(page, "Packets", "still growing");
  await see(page, "The routers have yet to export");
});

test("a minute that later data has superseded is a lower bound", async () => {
  const rows = [{ key: "udp", records: 60, packets: 600, bytes: 60_000, exact: true }];
  const json = { epoch: 60, status: "complete", missing: [], saved: true, superseded: true, rows };
  const page = await signedIn("?at=60", (page) =>
    page.route("**/minutes/60?*", (route) => route.fulfill({ json })),
  );
  await seeFigure(page, "Packets", "≥ 10");
});

test("a controller that is slow to say hello does not put the page's clock ahead", async () => {
  let isFrozen = true;
  const page = await signedIn("health", (page) =>
    page.route("**/live?*", async (route) => {
      if (isFrozen) await sleep(1800);
      isFrozen = false;
      await route.continue().catch(() => {});
    }),
  );
  await isLive(page);
  await eventually("the page has the right time", async () => (await clockError(page)) < 1000);
});

test("a browser whose clock is put forward is live again", async () => {
  const page = await signedIn("health");
  await isLive(page);
  await page.evaluate(() => {
    const now = Date.now;
    Date.now = () => now() + 30_000;
  });
  await eventually("the page has the right time", async () => (await clockError(page)) < 1000);
  await isLive(page);
});

test("eight windows of one browser are all live, and can all make requests", async () => {
  const pages = [await signedIn("health")];
  while (pages.length < 8) {
    await isLive(pages[pages.length - 1]);
    pages.push(await open("#/health", undefined, pages[0].context()));
  }
  await pages[7].goto(`${cluster.url(SERVER)}#/`);
  await seeFigure(pages[7], "Packets", "50.0 kpps");
  for (const page of pages) {
    await page.getByLabel("Search").fill("acm");
    await see(page, "acme", "#found");
    await see(page, /^(Live|Delayed) · /, "#freshness");
  }
});

test("a link with a wrong network says what is wrong with it, and is not stale", async () => {
  const page = await signedIn("?within=198.18.3.7/24");
  await see(page, /has host bits set/, "#banners");
  await isLive(page);
});

test("a spike of one step is drawn wherever it falls, though a step is narrower than a pixel", async () => {
  const page = await signedIn("health");
  await isLive(page);
  const missed = await page.evaluate(async (module) => {
    const charts = (await import(module)).chartPair({});
    document.querySelector(".page")?.prepend(charts.element);
    const [color, missed] = ["var(--spike)", /** @type {number[]} */ ([])];
    document.documentElement.style.setProperty("--spike", "#f0f");
    for (let spike = 700; spike < 710; spike++) {
      const volumes = Array.from({ length: 1440 }, (_, at) => ({
        packets: at === spike ? 6e7 : 60,
        bytes: 0,
      }));
      const points = volumes.map((count) => ({ status: "complete", missing: [], count }));
      charts.draw({ span: { from: 0, step: 60, points }, layers: [{ label: "udp", color, volumes }] });
      await new Promise((resolve) => setTimeout(resolve));
      const canvas = charts.element.querySelector("canvas");
      const { data } = canvas.getContext("2d").getImageData(0, canvas.height / 2, canvas.width, 4);
      const isSolid = (/** @type {number} */ _, /** @type {number} */ at) =>
        at % 4 === 0 && `${data.subarray(at, at + 4)}` === "255,0,255,255";
      if (!data.some(isSolid)) missed.push(spike);
    }
    return missed;
  }, "/assets/ui/chart.js");
  assert.deepEqual(missed, []);
});
