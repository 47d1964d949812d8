// Everything from the cluster enters the page as a text node, never as markup.

const POLL_MILLIS = 500;
const WINDOW_MILLIS = 60_000;
const RATE_MILLIS = 5_000;
const NEW_OWNER_MILLIS = 15_000;

const byId = id => document.getElementById(id);
const whole = new Intl.NumberFormat('en', { maximumFractionDigits: 0 }).format;
const compact = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 3 }).format;
const duration = millis => millis < 1000 ? `${whole(millis)} ms`
  : millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${whole(millis / 60_000)} min`;
const size = bytes => bytes < 2 ** 20 ? `${whole(bytes / 2 ** 10)} KiB`
  : bytes < 2 ** 30 ? `${whole(bytes / 2 ** 20)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`;
const isUp = node => node !== undefined && node.state !== 'down' && node.state !== 'retired';
/** Only the controller knows these figures. A node that reaches none reports zeros. */
const ifKnown = (status, text) => status.controller ? text : '–';
const byName = (a, b) => a.id.localeCompare(b.id, 'en', { numeric: true });

/** Each node keeps its colour while the page is open. Reds and oranges are left for trouble. */
const colours = new Map();
function nodeColour(node) {
  if (!colours.has(node.id)) colours.set(node.id, `hsl(${90 + (120 + colours.size * 87) % 225} 45% 58%)`);
  return colours.get(node.id);
}

/** For each partition, its owner's id and when this page saw that change. */
const ownership = [];

/** Epochs by number and spells of lag, on this browser's clock, since status holds only the latest epochs. */
const epochs = new Map();
let stalls = [];
let rememberedJob;

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

function shape(tag, attributes, ...children) {
  const made = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

function tableRow(texts, numbers) {
  return element('tr', '', ...texts.map(text => element('td', '', text)), ...numbers.map(n => element('td', 'n', n)));
}

/** Numbers keep their digits, because a row's 64-bit integers do not fit a JavaScript number. */
const exactNumbers = (_, value, context) =>
  Number.isInteger(value) && !Number.isSafeInteger(value) ? context?.source ?? value : value;

async function call(path, body) {
  // The origin leaves out any credentials in the page's address, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), {
    method: body ? 'POST' : 'GET',
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(15_000),
  });
  const answer = JSON.parse(await response.text(), exactNumbers);
  if (!response.ok) throw new Error(answer.message);
  return answer;
}

function remember(status, now) {
  if (rememberedJob !== status.cluster) {
    rememberedJob = status.cluster;
    epochs.clear();
    stalls = [];
    ownership.length = 0;
  }
  const clockOffset = now - status.time_millis;
  for (const epoch of status.recent_epochs) {
    if (!epochs.has(epoch.epoch)) epochs.set(epoch.epoch, { ...epoch, at: epoch.time_millis + clockOffset });
  }
  for (const [number, epoch] of epochs) if (epoch.at < now - WINDOW_MILLIS) epochs.delete(number);
  stalls = stalls.filter(stall => stall.to > now - WINDOW_MILLIS);
  if (status.lag_millis > 2 * status.interval_millis) {
    const from = now - status.lag_millis + status.interval_millis;
    if (stalls.at(-1)?.to >= from) stalls.at(-1).to = now;
    else stalls.push({ from, to: now });
  }
}

function showHealth(text, tone, problems) {
  byId('health').textContent = text;
  byId('health').className = `pill ${tone}`;
  byId('problems').hidden = problems.length === 0;
  byId('problems').replaceChildren(...problems.map(problem => element('li', '', problem)));
}

function showFigures(status, now) {
  const recent = [...epochs.values()].filter(epoch => epoch.at > now - RATE_MILLIS);
  const rate = name => compact(recent.reduce((sum, epoch) => sum + epoch[name], 0) * 1000 / RATE_MILLIS);
  const up = status.nodes.filter(isUp).length;
  const expected = status.nodes.filter(node => node.state !== 'retired').length;
  const { recovering, short_of_copies: short, recovery_millis: recovery } = status.partitions;
  byId('figures').replaceChildren(...[
    ['Epoch', whole(status.epoch)],
    ['Lag', duration(status.lag_millis), status.lag_millis > 2 * status.interval_millis],
    ['Events/s', rate('events')],
    ['Updates/s', rate('updates')],
    ['Nodes up', `${up} of ${expected}`, up < expected],
    ['Recovering', whole(recovering), recovering > 0],
    ['Short of copies', whole(short), short > 0],
    ['Dead letters', ifKnown(status, compact(status.counters.dead_letters)), status.view.stages.some(stage => stage.failing)],
    ['Time to replay', ifKnown(status, duration(recovery))],
  ].map(([name, value, alarm]) =>
    element('div', alarm ? 'alarm' : '', element('dt', '', name), element('dd', '', value))));
}

function showTimeline(status, now) {
  const svg = byId('timeline');
  const { width, height } = svg.getBoundingClientRect();
  const floor = height - 18;
  const total = epoch => epoch.gather_millis + epoch.run_millis + epoch.commit_millis;
  const top = Math.max(1.2 * status.interval_millis, ...[...epochs.values()].map(total));
  const x = time => width * (1 - (now - time) / WINDOW_MILLIS);
  const y = millis => floor * (1 - millis / top);
  const barWidth = Math.max(1, 0.75 * width * status.interval_millis / WINDOW_MILLIS);
  const bar = epoch => {
    let sum = 0;
    const phases = ['gather', 'run', 'commit'].map(phase => {
      const millis = epoch[`${phase}_millis`];
      sum += millis;
      return shape('rect', { class: phase, x: x(epoch.at), y: y(sum), width: barWidth, height: floor - y(millis) });
    });
    const title = `Epoch ${epoch.epoch}: ${whole(epoch.events)} events, ${whole(epoch.updates)} updates, ${duration(sum)}`;
    return shape('g', {}, shape('title', {}, title), ...phases);
  };
  byId('interval').textContent = `dashed line: the interval, ${duration(status.interval_millis)}`;
  const interval = y(status.interval_millis);
  svg.replaceChildren(
    ...stalls.map(({ from, to }) => shape('rect', { class: 'bad', x: x(from), y: 0, width: x(to) - x(from), height: floor })),
    ...[...epochs.values()].map(bar),
    shape('line', { x1: 0, x2: width, y1: interval, y2: interval }),
    ...[50, 40, 30, 20, 10].map(seconds =>
      shape('text', { x: x(now - seconds * 1000), y: height - 3, 'text-anchor': 'middle' }, `${seconds} s ago`)));
}

function showNodes(status) {
  byId('nodes').replaceChildren(...status.nodes.toSorted(byName).map(node => {
    const swatch = element('i', '');
    swatch.style.background = nodeColour(node);
    const name = element('span', '', swatch, node.id);
    name.title = `${node.address}, domain ${node.domain}, weight ${node.weight}`;
    const tone = { up: 'good', down: 'bad', retired: '' }[node.state] ?? 'warn';
    const role = node.id === status.controller ? 'controller' : node.voter ? 'voter' : '';
    const load = node.load;
    const figures = [compact(load.rows), size(load.memory_bytes), size(load.disk_bytes), duration(load.replay_debt_millis)];
    return tableRow(
      [name, element('span', `pill ${tone}`, node.state), role, node.release],
      [whole(node.owned), whole(node.inherited), ...figures.map(text => isUp(node) ? ifKnown(status, text) : '–')]);
  }));
}

function showPartitions(status, now) {
  const { total, moving } = status.partitions;
  byId('partition-note').textContent = `${whole(total)} in all, ${whole(moving)} moving`;
  const canvas = byId('partitions');
  const style = getComputedStyle(canvas);
  const places = new Map(status.nodes.toSorted(byName).map((node, place) => [node, place]));
  const cells = status.owners.map((owner, partition) => {
    const node = status.nodes[owner];
    if (!isUp(node)) return { place: places.size, colour: style.getPropertyValue('--bad') };
    const seen = ownership[partition] ??= { id: node.id, since: -Infinity };
    if (seen.id !== node.id) Object.assign(seen, { id: node.id, since: now });
    return now - seen.since < NEW_OWNER_MILLIS
      ? { place: places.get(node) + 0.5, colour: style.getPropertyValue('--moved') }
      : { place: places.get(node), colour: nodeColour(node) };
  }).sort((a, b) => a.place - b.place);
  const size = Math.max(2, Math.floor(canvas.clientWidth / Math.sqrt(3 * Math.max(100, cells.length))));
  const columns = Math.floor(canvas.clientWidth / size);
  const rows = Math.ceil(cells.length / columns);
  canvas.width = canvas.clientWidth;
  canvas.height = rows * size;
  const pen = canvas.getContext('2d');
  cells.forEach(({ colour }, index) => {
    pen.fillStyle = colour;
    pen.fillRect(Math.floor(index / rows) * size, index % rows * size, size - 1, size - 1);
  });
}

function showHotKeys(status) {
  const rows = status.hot_keys.map(hot =>
    tableRow([hot.table, hot.key], [whole(hot.records), `${(100 * hot.share).toFixed(1)}%`]));
  byId('hot-keys').replaceChildren(...rows.length ? rows : [tableRow([ifKnown(status, 'None'), ''], ['', ''])]);
}

/** A table whose first columns are texts, and whose others are numbers. */
function dataTable(className, texts, numbers, rows) {
  const heading = element('tr', '', ...texts.map(text => element('th', '', text)), ...numbers.map(n => element('th', 'n', n)));
  return element('div', `scroll ${className}`, element('table', '', element('thead', '', heading), element('tbody', '', ...rows)));
}

/** For each job, its stages' totals of the last seconds, from which their rates follow. */
const stageSamples = new Map();

function stageRows(name, stages, now) {
  const samples = [...(stageSamples.get(name) ?? []).filter(({ at }) => at > now - RATE_MILLIS), { at: now, stages }];
  stageSamples.set(name, samples);
  return stages.map(stage => {
    const before = samples[0].stages.find(each => each.name === stage.name);
    // Totals start again under a new controller.
    const known = samples.length > 1 && before?.records <= stage.records;
    const perMilli = total => (stage[total] - before[total]) / (now - samples[0].at);
    return tableRow(
      [stage.name, element('span', `pill ${stage.failing ? 'bad' : 'good'}`, stage.failing ? 'failing' : 'ok')],
      [known ? compact(1000 * perMilli('records')) : '–', known ? perMilli('busy_millis').toFixed(2) : '–',
        whole(stage.records), duration(stage.busy_millis), whole(stage.dead_letters)]);
  });
}

function topicState({ live, backfill }) {
  const total = backfill.read_offsets + backfill.left_offsets;
  if (backfill.partitions === 0) return live ? 'live' : 'waiting';
  if (total === 0) return 'backfill starting';
  const bar = Object.assign(element('progress', ''), { max: total, value: backfill.read_offsets });
  const left = backfill.left_millis < 0 ? 'no estimate yet' : `about ${duration(backfill.left_millis)} left`;
  return element('span', '', bar, `backfill ${Math.floor(100 * backfill.read_offsets / total)}%, ${left}`);
}

function jobTitle({ name, state, version }, status, note) {
  const link = element('a', '', name);
  link.href = `#${name}`;
  link.title = "Show this job's epochs, nodes, partitions and hot keys";
  const tone = !status?.controller ? 'bad' : status.healthy && state === 'running' ? 'good' : 'warn';
  return element('h2', '', 'Job ', link, ' ', element('span', `pill ${tone}`, state), ' ', element('span', 'quiet', `version ${version}; ${note}`));
}

function jobSection(job, status, now) {
  if (!status?.controller) return element('section', 'wide job', jobTitle(job, status, 'no controller answers'));
  const { view: { stages, topics, reads }, tables } = status;
  const readNote = reads.per_second === 0 ? 'no reads in the last seconds'
    : `${compact(reads.per_second)} reads/s; half within ${reads.p50_micros / 1000} ms, and 99% within ${reads.p99_micros / 1000} ms`;
  const topicRows = topics.map(topic => tableRow(
    [topic.source, topic.topic, topicState(topic)], [topic.lag_offsets < 0 ? '–' : whole(topic.lag_offsets), duration(topic.lag_millis)]));
  return element('section', 'wide job',
    jobTitle(job, status, readNote),
    dataTable('stages', ['Stage', 'State'], ['Records/s', 'Cores', 'Records', 'Time', 'Dead letters'], stageRows(job.name, stages, now)),
    dataTable('tables', ['Table'], ['Rows', 'Size'], tables.map(table => tableRow([table.name], [whole(table.rows), size(table.bytes)]))),
    ...topics.length ? [dataTable('topics', ['Source', 'Kafka topic', 'State'], ['Offsets behind', 'Lag'], topicRows)] : []);
}

function showJobs(jobs, statuses, now) {
  const boxes = () => [...byId('jobs').querySelectorAll('.scroll')];
  const scrolled = boxes().map(box => [box.scrollLeft, box.scrollTop]);
  byId('jobs').replaceChildren(...jobs.map(job => jobSection(job, statuses.get(job.name), now)));
  boxes().forEach((box, index) => box.scrollTo(...scrolled[index] ?? [0, 0]));
}

let tablesOfJobs;

async function showTables(jobs) {
  const versions = JSON.stringify(jobs.map(job => [job.version, job.tables]));
  if (tablesOfJobs === versions) return;
  // Dead letters come first in the catalog, and are the least likely to be wanted.
  const [letters, ...ofMain] = (await call('v1/tables')).tables.map(table => table.name);
  const names = [...ofMain, ...jobs.slice(1).flatMap(job => job.tables), letters];
  for (const id of ['table', 'query-table']) byId(id).replaceChildren(...names.map(name => new Option(name, name)));
  tablesOfJobs = versions;
}

/** Each job's own status by its name. The cluster's has the figures of main, and the health of all jobs. */
async function statusesOf(cluster) {
  const own = job => cluster.jobs.length === 1 ? cluster
    : job.name === 'main' || ['running', 'paused'].includes(job.state) ? call(`v1/status?job=${job.name}`).catch(() => undefined) : undefined;
  return new Map(await Promise.all(cluster.jobs.map(async job => [job.name, await own(job)])));
}

async function refresh() {
  try {
    const cluster = await call('v1/status');
    if (cluster.nodes.length === 0) throw new Error(`it has not joined the cluster; ${cluster.problems.join('; ')}`);
    const statuses = await statusesOf(cluster);
    const chosen = location.hash.slice(1) || cluster.jobs.find(job => job.tables.length > 0)?.name;
    const status = statuses.get(chosen) ?? cluster;
    const now = Date.now();
    remember(status, now);
    const late = status.lag_millis > 2 * status.interval_millis && status.barrier.length > 0;
    const problems = [...cluster.problems, ...late ? [`The open epoch waits for ${status.barrier.join(', ')}.`] : []];
    if (cluster.healthy) showHealth('Healthy', 'good', problems);
    else showHealth(status.serving ? 'Degraded' : 'Not fully serving', status.serving ? 'warn' : 'bad', problems);
    byId('identity').textContent =
      `cluster ${cluster.cluster} · figures of job ${status.jobs[0]?.name} · controller ${status.controller || 'unknown'} · job version ${status.job_version} · Tidetable ${status.release}`;
    for (const show of [showFigures, showTimeline, showNodes, showPartitions, showHotKeys]) show(status, now);
    showJobs(cluster.jobs, statuses, now);
    await showTables(cluster.jobs);
    document.body.className = '';
  } catch (error) {
    showHealth('No status', 'bad', [`This node gives no status: ${error.message}`]);
    document.body.className = 'out-of-date';
  }
  setTimeout(refresh, POLL_MILLIS);
}

byId('lookup').addEventListener('submit', async event => {
  event.preventDefault();
  byId('row').replaceChildren();
  try {
    // In a body, since a browser rewrites keys such as ".." in a path.
    const keys = [{ table: byId('table').value, key: byId('key').value }];
    const { epoch, stale, rows: [row] } = await call('v1/read', { keys });
    byId('lookup-note').textContent = `${row ? 'Found' : 'No such row'} at epoch ${epoch}${stale ? ', which is stale' : ''}.`;
    byId('row').replaceChildren(...Object.entries(row ?? {}).flatMap(([name, value]) =>
      [element('dt', '', name), element('dd', '', Array.isArray(value) ? value.join(', ') : String(value))]));
  } catch (error) {
    byId('lookup-note').textContent = error.message;
  }
});

byId('query').addEventListener('submit', async event => {
  event.preventDefault();
  for (const id of ['query-head', 'query-rows']) byId(id).replaceChildren();
  try {
    const parameters = new URLSearchParams([...new FormData(event.target)].filter(([, value]) => value));
    const { epoch, stale, rows, cursor } = await call(`v1/tables/${encodeURIComponent(byId('query-table').value)}/rows?${parameters}`);
    byId('query-note').textContent =
      `${rows.length} rows at epoch ${epoch}${stale ? ', which is stale' : ''}.${cursor ? ' There may be more.' : ''}`;
    if (!rows.length) return;
    const names = Object.keys(rows[0].row).map(name => element('th', 'n', name));
    byId('query-head').replaceChildren(element('tr', '', element('th', '', 'Key'), ...names));
    byId('query-rows').replaceChildren(...rows.map(({ row, ...key }) => tableRow(Object.values(key), Object.values(row).map(String))));
  } catch (error) {
    byId('query-note').textContent = error.message;
  }
});

refresh();
