// Users' text reaches the document only through textContent. The selection is the fragment of the URL.
const POLL_INTERVAL_MS = 1000;
const STATUS_TIMEOUT_MS = 2500;
const READ_TIMEOUT_MS = 15000;
const MISSING = '–';
const STATES = {
  live: ['Live', 'ok'],
  missing_marks: ['Missing marks', 'warning'],
  stale_marks: ['Stale marks', 'warning'],
  lagging: ['Lagging', 'breach'],
  loading: ['Loading', 'breach'],
  disconnected: ['Cluster lost', 'breach'],
  unreachable: ['Monitor unreachable', 'breach'],
};

const amountFormat = new Intl.NumberFormat('en-US', {minimumFractionDigits: 2, maximumFractionDigits: 2});
const exactFormat = new Intl.NumberFormat('en-US', {maximumFractionDigits: 20});
const shortFormat = new Intl.NumberFormat('en-US', {notation: 'compact', maximumSignificantDigits: 5});
const getElement = id => document.getElementById(id);
const formatNumber = (format, value) => (value === null || value === undefined ? MISSING : format.format(value));
const formatTime = time => new Date(time).toLocaleTimeString('en-GB');
const formatName = name => (name === 'account_name' ? 'account' : name.replaceAll('_', ' '));

let book = null;

async function fetchJson(path, parameters = [], timeoutMs = READ_TIMEOUT_MS) {
  // A URL that was opened with a password cannot be the base of a request.
  const url = new URL(path + '?' + new URLSearchParams(parameters), location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(timeoutMs)});
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function setText(node, text) {
  if (node.textContent !== text) node.textContent = text;
}

function resizeChildren(parent, count, createChild) {
  while (parent.children.length > count) parent.lastElementChild.remove();
  while (parent.children.length < count) parent.append(createChild());
  return [...parent.children];
}

function setLink(link, {text, href}) {
  setText(link, text);
  if (href === undefined) link.removeAttribute('href');
  else link.href = href;
}

/** Reuses the nodes, so that an update interrupts no click. A column is [title, cell of a row]. */
function renderTable(table, columns, rows) {
  const cells = rows.map(row => columns.map(([, describeCell]) => describeCell(row)));
  const head = table.tHead?.rows[0] ?? table.createTHead().insertRow();
  resizeChildren(head, columns.length, () => document.createElement('th')).forEach((header, index) => {
    setText(header, columns[index][0]);
    header.className = cells[0]?.[index].isNumber ? 'number' : '';
  });
  const createCell = () => {
    const cell = document.createElement('td');
    cell.append(document.createElement('a'));
    return cell;
  };
  resizeChildren(table.tBodies[0] ?? table.createTBody(), rows.length, () => document.createElement('tr')).forEach((row, rowIndex) =>
    resizeChildren(row, columns.length, createCell).forEach((cell, index) => {
      const contents = cells[rowIndex][index];
      setLink(cell.firstChild, contents);
      cell.className = `${contents.isNumber ? 'number' : ''} ${contents.style ?? ''}`;
      cell.title = contents.title ?? '';
    }));
}

const describeNumber = (value, format = exactFormat) => ({text: formatNumber(format, value), title: value, isNumber: true});
const describeAmount = value => describeNumber(value, amountFormat);
const describeProfit = value => ({...describeAmount(value), style: Number(value) < 0 ? 'negative' : ''});
const createHref = parameters => '#' + new URLSearchParams(parameters);
const describeOrigin = body => `position ${exactFormat.format(body.position)}, marks ${body.marks_version || 'none'}`;

function renderState(state, detail) {
  const [label, style] = STATES[state];
  setText(getElement('state'), label);
  getElement('state').className = style;
  const isOutdated = style === 'breach';
  document.body.classList.toggle('outdated', isOutdated);
  setText(getElement('detail'), detail ? `${label}: ${detail}.${isOutdated ? ' The figures below are not current.' : ''}` : '');
}

async function updateStatus() {
  let status;
  try {
    status = await fetchJson('v1/status', [], STATUS_TIMEOUT_MS);
  } catch {
    renderState('unreachable', 'it does not answer');
    return;
  }
  renderState(status.state, status.detail);
  setText(getElement('limits-error'), status.limits_error ? `The earlier limits stay in force. ${status.limits_error}` : '');
  if (!status.book) return;
  book = status.book;
  setText(getElement('origin'), `${book.currency} at ${describeOrigin(book)}${book.marks_time ? ` as of ${formatTime(book.marks_time)}` : ''}`);
  for (const name of ['profit_since_eod', 'profit', 'gross_exposure', 'net_exposure']) {
    const value = book.firm[name];
    setText(getElement(name), formatNumber(shortFormat, value));
    getElement(name).title = value ?? '';
    getElement(name).className = name.startsWith('profit') && Number(value) < 0 ? 'negative' : '';
  }
  for (const name of ['breach', 'warning']) {
    setText(getElement(name + '-count'), exactFormat.format(book.limit_counts[name]));
    getElement(name + '-count').className = book.limit_counts[name] > 0 ? name : '';
  }
}

function createSvgNode(name, attributes, text = '') {
  const node = document.createElementNS('http://www.w3.org/2000/svg', name);
  Object.entries(attributes).forEach(([key, value]) => node.setAttribute(key, value));
  node.textContent = text;
  return node;
}

async function updateChart() {
  const {samples} = await fetchJson('v1/profit-history');
  const isDaily = !book.profit_since_eod_unavailable || samples.some(sample => sample.profit_since_eod !== null);
  setText(getElement('chart-title'), isDaily ? "Day's profit" : 'Total profit');
  setText(getElement('chart-note'), book.profit_since_eod_unavailable ? `The day's profit is unknown: ${book.profit_since_eod_unavailable}` : '');
  const points = samples
    .map(sample => ({time: Date.parse(sample.time), value: isDaily ? sample.profit_since_eod : sample.profit}))
    .filter(point => point.value !== null);
  const chart = getElement('chart');
  if (points.length === 0) return chart.replaceChildren();
  const {width, height} = chart.getBoundingClientRect();
  const [left, top, bottom] = [64, 8, height - 20];
  const [start, end] = [points[0].time, Math.max(points.at(-1).time, points[0].time + 60000)];
  const values = points.map(point => Number(point.value));
  const margin = Math.max(...values) === Math.min(...values) ? Math.max(1, Math.abs(values[0]) / 100) : 0;
  const [low, high] = [Math.min(...values) - margin, Math.max(...values) + margin];
  const getX = time => left + ((time - start) / (end - start)) * (width - left - 2);
  const getY = value => bottom - ((value - low) / (high - low)) * (bottom - top);
  const steps = points.slice(1).map((point, index) => point.time - points[index].time).sort((first, second) => first - second);
  // The line breaks where the monitor had no current figure.
  const maxStepMs = 3 * (steps[steps.length >> 1] ?? 0);
  const path = points.map((point, index) =>
    `${index > 0 && point.time - points[index - 1].time <= maxStepMs ? 'L' : 'M'}${getX(point.time)},${getY(values[index])}h0`);
  chart.replaceChildren(
    ...[low, (low + high) / 2, high].flatMap(value => [
      createSvgNode('line', {x1: left, x2: width, y1: getY(value), y2: getY(value)}),
      createSvgNode('text', {x: left - 6, y: getY(value) + 4, 'text-anchor': 'end'}, shortFormat.format(value))]),
    createSvgNode('text', {x: left, y: height - 4}, formatTime(start)),
    createSvgNode('text', {x: width, y: height - 4, 'text-anchor': 'end'}, formatTime(end)),
    createSvgNode('path', {d: path.join('')}));
}

function createLimitHref(limit) {
  const conditions = [limit.key && `${limit.scope}=${limit.key}`, limit.symbol && `symbol=${limit.symbol}`];
  return createHref(conditions.filter(Boolean).map(condition => ['where', condition]));
}

async function updateLimits() {
  const body = await fetchJson('v1/limits', {search: getElement('search').value});
  const describeLevel = (limit, value) => (limit.measure === 'quantity' ? describeNumber(value) : describeAmount(value));
  const counts = Object.entries(body.limit_counts).reverse().map(([status, count]) => `${exactFormat.format(count)} ${status}`);
  setText(getElement('limits-note'), `${counts.join(', ')} at ${describeOrigin(body)}`);
  renderTable(getElement('limits'), [
    ['Status', limit => ({text: limit.status, style: limit.status})],
    ['Scope', limit => ({text: [formatName(limit.scope), limit.key, limit.symbol].filter(Boolean).join(' · '), href: createLimitHref(limit)})],
    ['Measure', limit => ({text: formatName(limit.measure)})],
    ['Value', limit => describeLevel(limit, limit.value)],
    ['Warning', limit => describeLevel(limit, limit.warning)],
    ['Limit', limit => describeLevel(limit, limit.limit)],
    ['Used', limit => ({text: limit.value === null || Number(limit.limit) === 0 ? MISSING : `${Math.floor((100 * limit.value) / limit.limit)}%`, isNumber: true})],
    ['Since position', limit => describeNumber(limit.since_position)],
    ['Name', limit => ({text: limit.name})],
  ], body.limits);
}

/** Returns the selection, and a link to each of its prefixes. */
function readSelection() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const conditions = parameters.getAll('where').map(condition => ['where', condition]);
  const steps = [{text: 'Firm', href: '#'}, ...conditions.map(([, condition], index) =>
    ({text: condition.replace('=', ': ') + (condition.endsWith('=') ? '(none)' : ''), href: createHref(conditions.slice(0, index + 1))}))];
  const account = parameters.has('account_id') ? [...conditions, ...['account_id', 'account'].map(name => [name, parameters.get(name)])] : null;
  if (account) steps.push({text: `${parameters.get('account')}: all rows`, href: createHref(account)});
  if (parameters.has('symbol')) steps.push({text: `${parameters.get('symbol')}: bookings`});
  return {parameters, conditions, steps, account};
}

async function readGroups({parameters, conditions}) {
  const field = parameters.get('group_by') ?? (conditions.length > 0 ? 'account_id' : 'desk');
  const names = [...book.account_fields, ...book.instrument_fields].filter(name => name !== 'account_name');
  resizeChildren(getElement('group-by'), names.length, () => new Option()).forEach((option, index) => {
    option.value = names[index];
    setText(option, names[index] === 'account_id' ? 'account' : formatName(names[index]));
  });
  if (document.activeElement !== getElement('group-by')) getElement('group-by').value = field;
  const isAccount = field === 'account_id';
  const fields = isAccount ? [field, 'account_name'] : [field];
  const body = await fetchJson('v1/figures', [...conditions, ...fields.map(name => ['group_by', name])]);
  const describeKey = ({key}) => {
    if (!key) return {text: 'Total'};
    return isAccount
      ? {text: key.account_name, href: createHref([...conditions, ['account_id', key.account_id], ['account', key.account_name]])}
      : {text: key[field] || '(none)', href: createHref([...conditions, ['where', `${field}=${key[field]}`]])};
  };
  return {
    note: `${body.group_count > body.groups.length ? `Largest ${body.groups.length} of ` : 'All '}${exactFormat.format(body.group_count)} at ${describeOrigin(body)}`,
    rows: [body.total, ...body.groups],
    columns: [
      [isAccount ? 'account' : formatName(field), describeKey],
      ["Day's profit", group => describeProfit(group.profit_since_eod)],
      ['Total profit', group => describeProfit(group.profit)],
      ['Gross exposure', group => describeAmount(group.gross_exposure)],
      ['Net exposure', group => describeAmount(group.net_exposure)],
      ['Rows', group => describeNumber(group.row_count)],
    ],
  };
}

async function readRows({parameters, account}) {
  const count = Number(parameters.get('count') ?? 200);
  const body = await fetchJson('v1/rows', {account_id: parameters.get('account_id'), count});
  return {
    note: `${body.row_count > count ? `Largest ${count} of ` : 'All '}${exactFormat.format(body.row_count)} at ${describeOrigin(body)}`,
    more: body.row_count > count ? {text: 'Show more rows', href: createHref([...account, ['count', 5 * count]])} : undefined,
    rows: body.rows,
    columns: [
      ['Symbol', row => ({text: row.symbol, href: createHref([...account, ['instrument_id', row.instrument_id], ['symbol', row.symbol]])})],
      ['Quantity', row => describeNumber(row.quantity)],
      ['Currency', row => ({text: row.currency})],
      ['Mark', row => describeNumber(row.mark)],
      ['Cash', row => describeAmount(row.cash)],
      [`Exposure in ${body.currency}`, row => describeAmount(row.net_exposure)],
      [`Total profit in ${body.currency}`, row => describeProfit(row.profit)],
    ],
  };
}

async function readFills({parameters}) {
  const body = await fetchJson('v1/fills', [...parameters].filter(([name]) => ['account_id', 'instrument_id', 'until'].includes(name)));
  const earlier = new URLSearchParams(parameters);
  earlier.set('until', body.next_until);
  return {
    note: `${body.fills.length} in positions ${exactFormat.format((body.next_until ?? 0) + 1)} to ${exactFormat.format(body.until)}`,
    more: body.next_until === null ? undefined : {text: 'Search earlier bookings', href: createHref(earlier)},
    rows: body.fills,
    columns: [
      ['Position', fill => describeNumber(fill.position)],
      ['Time', fill => ({text: formatTime(fill.time), title: fill.time})],
      ['Action', fill => ({text: formatName(fill.action)})],
      ['Quantity', fill => describeNumber(fill.quantity_change)],
      ['Price', fill => describeNumber(fill.price)],
      ['Cash', fill => describeAmount(fill.cash_change)],
      ['ID', fill => ({text: fill.id})],
      ['Original', fill => ({text: fill.original_id ?? ''})],
    ],
  };
}

/** A search for bookings scans the history, so it runs only once. */
let shownFillsHash = null;

async function updateSelection() {
  const hash = location.hash;
  if (hash === shownFillsHash) return;
  const selection = readSelection();
  const showsFills = selection.parameters.has('instrument_id');
  resizeChildren(getElement('path'), selection.steps.length, () => document.createElement('a'))
    .forEach((link, index) => setLink(link, selection.steps[index]));
  getElement('grouping').hidden = selection.account !== null;
  shownFillsHash = showsFills ? hash : null;
  const view = await (showsFills ? readFills : selection.account ? readRows : readGroups)(selection).catch(error => {
    shownFillsHash = null;
    throw error;
  });
  if (hash !== location.hash) return;
  setText(getElement('groups-note'), view.note);
  renderTable(getElement('groups'), view.columns, view.rows);
  getElement('earlier').hidden = !view.more;
  if (view.more) setLink(getElement('earlier'), view.more);
}

/** A table that could not be updated says so. */
async function updateTable(id, update) {
  if (!book) return;
  try {
    await update();
    getElement(id).classList.remove('outdated');
  } catch (error) {
    getElement(id).classList.add('outdated');
    setText(getElement(id + '-note'), `Not current: ${error.message}`);
  }
}

async function repeatUpdate(update) {
  for (;;) {
    await update();
    await new Promise(resolve => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement('search').addEventListener('input', () => updateTable('limits', updateLimits));
getElement('group-by').addEventListener('change', event => {
  location.hash = createHref([...readSelection().conditions, ['group_by', event.target.value]]);
});
addEventListener('hashchange', () => {
  getElement('groups').classList.add('outdated');
  getElement('path').scrollIntoView({block: 'nearest'});
  updateTable('groups', updateSelection);
});
// A hidden tab's timers are throttled, so its figures may be old when it is shown again.
addEventListener('visibilitychange', () => {
  document.body.classList.add('outdated');
  updateStatus();
});

await updateStatus();
repeatUpdate(updateStatus);
repeatUpdate(() => updateTable('chart', updateChart));
repeatUpdate(() => updateTable('limits', updateLimits));
repeatUpdate(() => updateTable('groups', updateSelection));
