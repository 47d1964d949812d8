import { execFileSync } from 'node:child_process';
import { chromium } from 'playwright-core';

/** Runs the steps on a page of the Chromium that is on the PATH, or that CHROMIUM names. */
export async function withPage(steps) {
  const executablePath = process.env.CHROMIUM ?? execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim();
  const browser = await chromium.launch({ executablePath, args: ['--disable-quic'] });
  try {
    await steps(await browser.newPage({ viewport: { width: 1400, height: 900 } }));
  } finally {
    await browser.close();
  }
}
