// The dashboard for a customer's token, and for a user whom a proxy has signed in.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SERVER, agree, follow, press, see, seeFigure, withBrowser } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";

const CUSTOMERS = `customer,prefix,host_pps
acme,198.18.0.0/24,100k
nestling,198.18.0.128/25,100k
`;

const cluster = new Cluster(19);
cluster.routers[0].traffic.set("198.18.0.7", 30).set("198.18.0.200", 50);
const { open, signedIn } = withBrowser(cluster, () => cluster.start(CUSTOMERS));

test("a customer's token, made in the settings, shows its own traffic and attack and nothing else", async () => {
  const admin = await signedIn("settings?tab=tokens");
  await press(admin, "Add a token…");
  await admin.getByLabel("Name").fill("portal");
  await admin.getByLabel("Only for this customer").fill("acme");
  await admin.getByLabel("Expires").fill("30");
  await agree(admin, "Add");
  const page = await open(`#/health?token=${await admin.locator(".settings code").textContent()}`);
  const isItsOwn = async () =>
    assert.doesNotMatch(
      await page.locator("body").innerText(),
      /nestling|All customers|198\.18\.0\.(128|200)|Health|Settings|enforcer-|controller-|budget|null|undefined|NaN/,
    );
  await seeFigure(page, "Rules in force now", /^1$/);
  await isItsOwn();
  await follow(page, "198.18.0.0/24");
  await see(page, "Each address");
  await see(page, "198.18.0.7");
  await isItsOwn();
  await page.locator("#nav").getByRole("link", { name: "Attacks" }).click();
  await see(page, "1 in all");
  await isItsOwn();
  await follow(page, "198.18.0.7");
  await seeFigure(page, "Peak", /pps/);
  await see(page, "installed at every edge");
  await isItsOwn();
  await page.locator("#nav").getByRole("link", { name: "Traffic" }).click();
  await see(page, /^acme$/, "h1");
});

test("a token's expiry has its year, and its customer is given no false reason for an attack's end", async () => {
  const holder = ["yearly", "--role", "viewer", "--customer", "nestling", "--for", "366d"];
  const token = (await cluster.output("token", "add", ...holder)).trim();
  await see(await signedIn("settings?tab=tokens"), /\d+ \w+ 2\d{3} \d\d:/);
  const { id } = await eventually("its rule", async () =>
    (await cluster.get(SERVER, "rules")).rules?.find((/** @type {Rule} */ it) => it.customer === "nestling"),
  );
  await cluster.output("rules", "withdraw", id);
  const page = await open(`#/attack?id=${id}&token=${token}`);
  await see(page, "Flood lasted");
  assert.doesNotMatch(await page.locator("body").innerText(), /went on in another|Why it ended/i);
});

test("behind a proxy that names the user, the page asks for no token and can make changes", async () => {
  const token = (
    await cluster.output("token", "add", "sso", "--role", "admin", "--group", "noc=admin")
  ).trim();
  const added = { authorization: `Bearer ${token}`, "x-forwarded-user": "ana", "x-forwarded-groups": "noc" };
  const page = await open("#/settings?tab=tokens", (page) => page.setExtraHTTPHeaders(added));
  await see(page, "Signed in as ana via sso (admin).");
  await press(page, "Add a token…");
  await page.getByLabel("Name").fill("wall");
  await agree(page, "Add");
  await see(page, "by ana via sso");
});

test("a user whom the proxy's groups refuse is told why", async () => {
  const token = (
    await cluster.output("token", "add", "gate", "--role", "admin", "--group", "noc=admin")
  ).trim();
  const added = {
    authorization: `Bearer ${token}`,
    "x-forwarded-user": "eve",
    "x-forwarded-groups": "sales",
  };
  await see(await open("#/", (page) => page.setExtraHTTPHeaders(added)), /group/, "#sign-in");
});
