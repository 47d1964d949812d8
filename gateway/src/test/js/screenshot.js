// Usage: node screenshot.js URL FILE TABLE KEY. Pictures the dashboard, with that row looked up, once a node is down.
import { withPage } from './browser.js';

await withPage(async page => {
  await page.goto(process.argv[2]);
  await page.locator('#nodes .pill.bad').first().waitFor({ timeout: 300_000 });
  const [table, key] = process.argv.slice(4);
  await page.selectOption('#table', table);
  await page.fill('#key', key);
  await page.click('#lookup button');
  await page.locator('#lookup-note', { hasText: /./ }).waitFor();
  await page.screenshot({ path: process.argv[3], fullPage: true });
});
