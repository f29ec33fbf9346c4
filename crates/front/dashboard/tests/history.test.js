// Saved minutes and the record of attacks: the morning after.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { SERVER, follow, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, MINUTE_PATIENCE_MS, eventually } from "./cluster.js";

/** @import { Page } from "playwright-core" */

const MARKUP = "<b id=injected>&amp;";
const CUSTOMERS = `customer,prefix,host_pps
acme,198.18.0.0/16,200k
tenant,198.18.64.0/24,200k
left,198.19.0.0/25,200k
right,198.19.0.128/25,200k
idle,198.19.2.0/24,200k
${MARKUP},198.19.1.0/24,200k
`;
const VICTIM = "198.19.1.7";
/** What the edge drops in each tenth of a second: 5 Gbit/s. */
const DROPS = { target: `${VICTIM}/32`, packets: 125_000, bytes: 62_500_000 };

const cluster = new Cluster(3);
const [router] = cluster.routers;
router.traffic.set("198.18.3.7", 13).set("198.18.64.7", 5).set("198.19.0.7", 2).set("198.19.0.200", 1);
const { signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

let [id, minute] = ["", 0];

/** @param {Page} page @param {number} from @param {number} to parts of the first chart's width */
async function drag(page, from, to) {
  const box = await page.locator(".u-over").first().boundingBox();
  assert.ok(box);
  await page.mouse.move(box.x + from * box.width, box.y + box.height / 2);
  await page.mouse.down();
  await page.mouse.move(box.x + to * box.width, box.y + box.height / 2, { steps: 5 });
  await page.mouse.up();
}

test("an ended attack keeps its true peak, its drops and its curve, through the loss of controllers' disks", async () => {
  router.traffic.set(VICTIM, 125);
  ({ id } = await eventually("it is blocked", async () => (await cluster.get(SERVER, "rules")).rules?.[0]));
  await eventually(
    "the edge has it",
    async () => (await cluster.get("enforcer-0", "filters")).filters.length,
  );
  // Like most routers, this one does not export what it drops.
  router.traffic.delete(VICTIM);
  for (let [tenth, start] = [1, Date.now()]; tenth <= 50; await sleep(start + 100 * tenth++ - Date.now()))
    await cluster.get("enforcer-0", "drops", { drops: [DROPS] });
  await eventually(
    "it is quiet",
    async () => (await cluster.get(SERVER, `rules/${id}`)).live.quiet_seconds >= 8,
  );
  await cluster.output("rules", "withdraw", id, "--comment", "between colleagues");

  const isWhole = (/** @type {AttackRecord} */ record) =>
    record.ended_at && record.totals.dropped?.bytes === 50 * DROPS.bytes;
  const record = await eventually("it is on record", async () => {
    const record = await cluster.get(SERVER, `attacks/${id}`);
    return isWhole(record) && record;
  });
  assert.ok(record.totals.peak.bytes >= 9 * DROPS.bytes, JSON.stringify(record.totals));
  assert.ok(
    record.totals.flood_seconds >= 5 && record.totals.flood_seconds < 12,
    JSON.stringify(record.totals),
  );
  assert.deepEqual([record.vectors[0].key, record.edges[0].name], ["udp", "enforcer-0"]);
  assert.equal((await cluster.get(SERVER, `rules/${id}`)).edges[0].dropped.bytes, 50 * DROPS.bytes);

  // A controller that lost its disk must have the record again, since it is then the only one left.
  await cluster.kill(SERVER);
  cluster.wipe(SERVER);
  cluster.run(SERVER);
  await cluster.ready();
  const others = ["controller-1", "controller-2"];
  const alone = await eventually("the wiped controller has fetched the record", async () => {
    await sleep(5000);
    await Promise.all(others.map((name) => cluster.pause(name)));
    const alone = await cluster
      .get(SERVER, `attacks/${id}`)
      .finally(() => others.forEach((name) => cluster.signal(name, "SIGCONT")));
    return alone.totals?.dropped && alone;
  });
  assert.deepEqual(
    [alone.unheard, alone.totals.dropped, alone.edges],
    [others, record.totals.dropped, record.edges],
  );
  const known = (/** @type {AttackRecord} */ { curve }) => curve.filter((point) => point.dropped?.packets);
  assert.deepEqual(known(alone), known(record));
});

test("an attack is found by time, customer and address, and one click or command gives its report", async () => {
  const found = async (/** @type {string[]} */ ...filters) =>
    (await cluster.output("attacks", ...filters)).includes(id);
  assert.deepEqual(
    [
      await found("--from", "1h", "--customer", MARKUP, "--within", VICTIM),
      await found("--to", "1h"),
      await found("--customer", "acme"),
    ],
    [true, false, false],
  );
  const page = await signedIn("attacks?show=past");
  await page.getByLabel("Filter by customer or target").fill("198.19.1");
  await follow(page, VICTIM);
  await seeFigure(page, "Peak", /\d Gbit\/s/);
  await seeFigure(page, "Dropped at the edge", /3\.13 GB/);
  await drag(page, 0.1, 0.6);
  await see(page, "Zoomed ✕");

  const download = page.waitForEvent("download");
  await press(page, "Report");
  await cluster.output("attacks", "report", VICTIM);
  for (const file of [await (await download).path(), join(cluster.folder, `attack-${id}.html`)]) {
    const [html, report] = [readFileSync(file, "utf8"), await page.context().newPage()];
    assert.doesNotMatch(html, /between colleagues|src=|href=|<script/);
    await report.setContent(html);
    await see(report, MARKUP);
    await see(report, /3\.1[23] GB, 6\.25 M packets/);
    assert.match(`${await report.locator("svg path.dropped").first().getAttribute("d")}`, /^M/);
  }
});

test("a prefix with a nested customer has one figure, in the chart and above it", async () => {
  minute = await eventually(
    "a whole minute is saved",
    async () =>
      (await cluster.get(SERVER, "series/minutes?customer=tenant")).points?.find(
        (/** @type {Point} */ point) => Number(point.count?.packets) > 60 * 49_950,
      )?.epoch,
    MINUTE_PATIENCE_MS,
  );
  const page = await signedIn(`?within=198.18.0.0/16&range=1h&end=${minute + 60}&at=${minute}`);
  await seeFigure(page, "Packets", "180 kpps");
  const chart = page.locator(".u-over").first();
  await chart.hover({ position: { x: Number((await chart.boundingBox())?.width) - 3, y: 60 } });
  await see(page, "180 kpps", ".tip");
});

test("a shared /24 has a history", async () => {
  const page = await signedIn(`?within=198.19.0.0/24&range=1h&end=${minute + 60}`);
  await see(page, "udp", ".keys");
  await seeFigure(page, "Packets", "30.0 kpps");
  await seeFigure(page, "Busiest minute", "30.0 kpps");
});

test("an address is not given the usage of its whole prefix", async () => {
  const page = await signedIn(`?within=198.18.3.7&range=1h&end=${minute + 60}`);
  await see(page, "The charts show all of 198.18.0.0/16");
  for (const label of ["95th percentile", "Mean", "Volume"]) await seeFigure(page, label, /^–$/);
});

test("a month is drawn with its 95th percentile and its attacks, zooms, and is exported", async () => {
  const page = await signedIn("?range=30d");
  await seeFigure(page, "95th percentile", /\d Mbit\/s/);
  await see(page, "attack", ".keys");
  await drag(page, 0.9, 0.999);
  await page.waitForURL(/range=\d{6}/);
  await see(page, "attack", ".keys");
  const chart = page.locator(".u-over").first();
  await page.goto(`${cluster.url(SERVER)}#/?range=24h`);
  await see(page, /mean of a minute/);
  await see(page, "attack", ".keys");
  await chart.click({ position: { x: Number((await chart.boundingBox())?.width) - 2, y: 3 } });
  await see(page, VICTIM, "h1");

  const { out, error } = await cluster.command("export", "--from", "30d", "--customer", "tenant");
  const slowly = await cluster.output("export", "--from", `${minute}`, "--to", `${minute + 60}`);
  assert.ok(out.includes(`${slowly.split("\n").find((line) => line.includes("tenant"))}\n`), out + slowly);
  assert.match(error, /95th percentile .*\d kpps/);
});

test("a month's table shows the newest saved minute, though its last step has hardly begun", async () => {
  const page = await signedIn("?range=30d");
  await see(page, "acme", "table");
  assert.equal(await page.getByText("no longer exists").count(), 0);
});

test("unpinning a minute lets the history follow the present again", async () => {
  const page = await signedIn("?range=1h");
  await see(page, /^minute /, ".aside");
  const chart = page.locator(".u-over").first();
  await chart.click({ position: { x: Number((await chart.boundingBox())?.width) - 12, y: 60 } });
  await page.getByRole("link", { name: /^Pinned to/ }).click();
  assert.equal(new URL(page.url()).hash, "#/?range=1h");
  await page.getByRole("link", { name: "Earlier" }).click();
  await page.getByRole("link", { name: "In the past ✕" }).click();
  assert.equal(new URL(page.url()).hash, "#/?range=1h");
});

test("a renamed customer has no history under its new name, and says so, but its prefix has", async () => {
  cluster.edit("customers.csv", (text) => text.replace("tenant", "lodger"));
  await cluster.output("reload");
  const range = `range=1h&end=${minute + 60}`;
  const page = await signedIn(`?customer=lodger&${range}`);
  await see(page, "hold no traffic under this name", ".notice");
  await seeFigure(page, "Packets", /^–$/);
  await seeFigure(await signedIn(`?within=198.18.64.0/24&${range}`), "Busiest minute", "50.0 kpps");
  const { error } = await cluster.command("export", "--customer", "lodger", "--to", `${minute + 60}`);
  assert.match(error, /no traffic under this name/);
});

test("the time before a prefix was added is a gap, and an idle customer's is zero", async () => {
  await cluster.output("customer", "set", "newcomer", "203.0.113.0/24");
  const range = `range=1h&end=${minute + 60}`;
  const page = await signedIn(`?within=203.0.113.0/24&${range}`);
  await see(page, "not known to have been any customer's then", ".notice");
  for (const label of ["Packets", "95th percentile"]) await seeFigure(page, label, /^–$/);
  const pinned = await signedIn(`?within=203.0.113.0/24&${range}&at=${minute}`);
  await see(pinned, "It was not counted then");
  await seeFigure(pinned, "Packets", /^–$/);
  const idle = await signedIn(`?customer=idle&${range}`);
  await seeFigure(idle, "Busiest minute", /0 pps$/);
  assert.equal(await idle.getByText("another name").count(), 0);
});

test("with a shard away, the history gives the real cause", async () => {
  await Promise.all([0, 1, 2].map((replica) => cluster.kill(`aggregator-0-${replica}`)));
  const page = await signedIn("?range=1h");
  await see(page, /cannot be read: shard 0 cannot answer/, ".panel.main");
  await see(page, /floods on the customers of shard 0 are not detected/, "#banners");
  assert.equal(await page.getByText("No minute is saved").count(), 0);
});
