// A carrier's routine: prefixes that change, and planned work.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, agree, press, see, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { Router } from "./router.js";

const cluster = new Cluster(21);
const second = new Router("127.0.0.1");
second.isSilent = true;
cluster.routers.push(second);
cluster.routers.forEach((router) => router.traffic.set("198.18.0.7", 1));
const { signedIn } = withBrowser(cluster, () =>
  cluster.start("customer,prefix,host_pps\nacme,*,300k\nacme,198.18.0.0/24\nbolt,198.19.0.0/24,50k\n"),
);

test("a list's changes are shown before they are made, and one that looks cut short must be confirmed", async () => {
  const page = await signedIn("settings?tab=sync");
  /** @param {string} text */
  async function offer(text) {
    const choosing = page.waitForEvent("filechooser");
    await press(page, "Choose a list…");
    await (await choosing).setFiles({ name: "netbox.csv", mimeType: "text/csv", buffer: Buffer.from(text) });
  }
  await offer("Prefix,Tenant\n");
  await see(page, "it gives no prefix an owner");
  await offer("Prefix,Tenant\n198.18.0.0/24,acme\n198.18.1.0/24,acme\n198.18.2.0/24,<b>cora");
  await see(page, "row 198.18.2.0/24 (<b>cora)");
  assert.equal((await cluster.get(SERVER, "plans")).version, 1);
  const others = page.getByLabel("Customers that the list does not name");
  await see(page, "row 198.19.0.0/24");
  await others.selectOption("true");
  await page.getByText("row 198.19.0.0/24").first().waitFor({ state: "hidden" });
  await press(page, "Sync…");
  await see(page, "2 added, 0 removed, 0 changed", "dialog");
  await page.keyboard.press("Escape");
  await others.selectOption("false");
  await see(page, "row 198.19.0.0/24");
  await press(page, "Sync…");
  await see(page, "2 added, 1 removed, 0 changed", "dialog");
  await see(page, "may have been cut short", "dialog");
  await page.getByLabel("Remove them").check();
  await agree(page, "Sync");
  await see(page, "Applied as plan 2");
  assert.match(await cluster.output("plan", "diff", "2"), /\+ row 198.18.1.0\/24 \(acme\): host_pps 300k/);
});

test("a collector is drained once its router has another, and its stop is then no problem", async () => {
  const page = await signedIn("health");
  await see(page, /only one collector.*127.0.0.1 to collector-0/);
  await press(page, "Drain…");
  await page.getByLabel("Site, machine or node").fill("collector-0");
  await page.getByLabel("Reason").fill("<i>new disk");
  await agree(page, "Drain");
  await see(page, "no collector would hear 127.0.0.1", "dialog");

  cluster.routers[0].collectors.push(...second.collectors);
  await eventually("the drain is taken", async () => {
    await page.evaluate(() =>
      /** @type {HTMLElement | null} */ (document.querySelector("dialog .danger"))?.click(),
    );
    return (await page.locator("dialog").count()) === 0;
  });
  await see(page, "<i>new disk", "table");
  await see(page, "from 1 address", ".figures");
  await cluster.kill("collector-0");
  await see(page, "drained, down");
  await page
    .locator(".figure", { hasText: /^Collectors/ })
    .locator(".value.warn")
    .waitFor();
  await page.locator(".problem", { hasText: "collector-0 is down" }).waitFor({ state: "detached" });
  await press(page, "End…");
  await agree(page, "End");
  await see(page, "Nothing is drained.");
});

test("a stopped collector whose router has another costs redundancy, and not protection", async () => {
  await see(
    await signedIn("health"),
    /collector-0 is down: other collectors still hear all of their routers/,
  );
});
