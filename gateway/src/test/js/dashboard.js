// Usage: node dashboard.js PORT TEXT, where TEXT is markup that stands as a problem, as a hot key and in that row's note.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { createServer } from 'node:http';
import { withPage } from './browser.js';

const gateway = `http://127.0.0.1:${process.argv[2]}`;
const markup = process.argv[3];

await withPage(async page => {
  const faults = [];
  page.on('pageerror', error => faults.push(error.message));
  page.on('console', message => message.type() === 'error' && faults.push(message.text()));
  page.on('request', request => request.url().startsWith(gateway) || faults.push(request.url()));

  await page.goto(gateway);
  await page.locator('#health', { hasText: 'Degraded' }).waitFor();
  assert.equal(await page.textContent('#problems li'), markup);
  assert.equal(await page.textContent('#hot-keys td:nth-child(2)'), markup);
  assert.deepEqual(await page.locator('#nodes .pill').allTextContents(), ['up', 'down']);
  assert.equal(await page.locator('#timeline g rect').count(), 3);

  const cells = selector => page.locator(`#jobs ${selector} td`).allTextContents();
  assert.deepEqual((await cells('.stages tr:first-child')).toSpliced(2, 2), ['by_viewer', 'ok', '100', '1.5 s', '0']);
  assert.deepEqual((await cells('.stages tr:last-child')).toSpliced(2, 2), [markup, 'failing', '20', '1 ms', '20']);
  assert.deepEqual(await cells('.tables'), ['viewers', '10', '2 KiB']);
  assert.deepEqual(await cells('.topics'),
    ['events', 'clicks', 'backfill 25%, about 15.0 s left', '750', '0 ms', 'events', markup, 'live', '3', '40 ms']);
  assert.match(await page.textContent('#jobs h2'), /1.2K reads\/s; half within 0.25 ms, and 99% within 2.5 ms/);

  await page.selectOption('#table', 'viewers');
  await page.fill('#key', markup);
  await page.click('#lookup button');
  await page.locator('#lookup-note', { hasText: 'Found' }).waitFor();
  assert.deepEqual((await page.locator('#row dd').allTextContents()).slice(0, 3), ['9007199254740993', 'false', markup]);
  assert.equal(await page.locator('img').count(), 0);
  assert.deepEqual(faults, []);

  // A page that is opened two minutes after the last epoch.
  await page.route('**/v1/status*', async route => {
    const json = await (await route.fetch()).json();
    for (const epoch of json.recent_epochs) epoch.time_millis -= 120_000;
    await route.fulfill({ json });
  });
  await page.goto(gateway);
  assert.equal(await page.locator('#figures div', { hasText: 'Events/s' }).locator('dd').textContent(), '0');
  await page.unrouteAll({ behavior: 'ignoreErrors' });

  const otherSite = createServer((_, response) => response.end('another site')).listen(0, '127.0.0.1').unref();
  await once(otherSite, 'listening');
  await page.goto(`http://127.0.0.1:${otherSite.address().port}`);
  const couldRead = await page.evaluate(async row => {
    await fetch(row, { method: 'POST', mode: 'no-cors', body: '{"delete": true}' });
    return fetch(row).then(() => true, () => false);
  }, `${gateway}/v1/tables/viewers/rows/a`);
  assert.equal(couldRead, false);
});
