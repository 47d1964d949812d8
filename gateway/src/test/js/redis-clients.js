// Usage: node redis-clients.js PORT, where PORT drops the reply to the first command that holds each "drop-N".
import assert from 'node:assert/strict';
import Redis from 'ioredis';
import { createClient } from 'redis';

const address = { host: '127.0.0.1', port: Number(process.argv[2]) };

// ioredis resends by itself after a lost reply.
const io = new Redis({ ...address, connectionName: 'io' });
await io.call('TT.UPDATE', 'viewers:io', 'drop-1', 'ADD', 'views', 5, 'SET', 'note', 'é');
assert.deepEqual(await io.hmget('viewers:io', 'views', 'note'), ['5', 'é']);
await assert.rejects(io.hincrby('viewers:io', 'views', 1), /TT\.UPDATE viewers:io ID ADD views 1/);
await assert.rejects(io.multi().call('TT.UPDATE', 'viewers:io', 'x', 'DELETE').exec(), /EXECABORT/);
assert.equal((await io.hgetall('viewers:io')).views, '5');
await io.quit();

// node-redis reports the loss, and its caller resends.
for (const RESP of [2, 3]) {
  const client = await createClient({ socket: address, RESP }).on('error', () => {}).connect();
  const key = `viewers:node${RESP}`;
  const update = ['TT.UPDATE', key, `drop-${RESP}`, 'ADD', 'views', '7'];
  await assert.rejects(client.sendCommand(update));
  await client.sendCommand(update);
  assert.equal((await client.hGetAll(key)).views, '7');
  assert.equal(await client.hGet('viewers:none', 'views'), null);
  const [epoch, stale, rows] = await client.sendCommand(['TT.GET', key, 'viewers:none']);
  assert.ok(epoch > 0 && stale === 0 && rows[0] !== null && rows[1] === null);
  await client.close();
}
