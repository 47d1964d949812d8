// Usage: node screenshot.js URL FILE. Pictures the dashboard as soon as it shows a node that is down.
import { withPage } from './browser.js';

await withPage(async page => {
  await page.goto(process.argv[2]);
  await page.locator('#nodes .pill.bad').first().waitFor({ timeout: 300_000 });
  await page.screenshot({ path: process.argv[3], fullPage: true });
});
