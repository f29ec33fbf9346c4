// Headless Chromium for one file of tests, which share a cluster and run in order.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, afterEach, before } from "node:test";
import { chromium } from "playwright-core";
import { PATIENCE_MS } from "./cluster.js";

/** @import { Browser, BrowserContext, Page } from "playwright-core" */

export const SERVER = "controller-0";

/** @param {import("./cluster.js").Cluster} cluster @param {() => Promise<unknown>} start starts the cluster */
export function withBrowser(cluster, start, viewport = { width: 1280, height: 800 }) {
  /** @type {Browser} */
  let browser;
  /** Whatever no page may do: throw, open a dialog, break its policy, or reach outside the cluster. @type {string[]} */
  const offences = [];

  before(async () => {
    await start();
    const executablePath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
    browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  });

  afterEach(async () => {
    await Promise.all(browser.contexts().map((context) => context.close()));
    assert.deepEqual(offences.splice(0), []);
  });

  after(async () => {
    await browser?.close();
    await cluster.stop();
  });

  /** @param {string} hash @param {(page: Page) => Promise<unknown>} [prepare] @param {BrowserContext} [context] */
  async function open(hash, prepare, context) {
    const page = await (context ?? (await browser.newContext({ viewport }))).newPage();
    const urls = [0, 1, 2].map((number) => cluster.url(`controller-${number}`));
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => offences.push(`${error.stack}`));
    page.on("dialog", (dialog) => offences.push(`a dialog: ${dialog.message()}`));
    page.on(
      "console",
      (line) => /Content Security Policy|Trusted/.test(line.text()) && offences.push(line.text()),
    );
    page.on(
      "request",
      (request) => urls.some((url) => request.url().startsWith(url)) || offences.push(request.url()),
    );
    await prepare?.(page);
    await page.goto(cluster.url(SERVER) + hash);
    return page;
  }

  /** @param {string} [view] @param {(page: Page) => Promise<unknown>} [prepare] */
  const signedIn = (view = "", prepare) =>
    open(`#/${view}${view.includes("?") ? "&" : "?"}token=${cluster.token}`, prepare);
  return { open, signedIn };
}

/** Waits for some text, and says what the page showed instead. @param {import("playwright-core").Locator} within @param {string | RegExp} text */
async function appears(within, text) {
  try {
    await within.getByText(text).first().waitFor();
  } catch (cause) {
    const shown = (await within.allInnerTexts()).join(" | ").replace(/\s+/g, " ");
    throw new Error(`${text} did not appear in: ${shown.slice(0, 2000)}`, { cause });
  }
}

/** @param {Page} page @param {string | RegExp} text */
export const see = (page, text, where = "body") => appears(page.locator(where), text);
/** @param {Page} page @param {string} name */
export const follow = (page, name) =>
  page.locator("td").getByRole("link", { name, exact: true }).first().click();
/** @param {Page} page @param {string} name */
export const press = (page, name) => page.getByRole("button", { name, exact: true }).first().click();
/** @param {Page} page @param {string} name */
export const agree = (page, name) =>
  page.locator("dialog").getByRole("button", { name, exact: true }).click();
/** @param {Page} page */
export const isLive = (page) => see(page, /^Live · /, "#freshness");
/** One of the figures at the top of a view. @param {Page} page @param {string} label @param {string | RegExp} value */
export const seeFigure = (page, label, value) =>
  appears(page.locator(".figure", { has: page.getByText(label, { exact: true }) }), value);
