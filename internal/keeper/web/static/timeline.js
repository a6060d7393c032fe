// The log of events, as a timeline and as a list, and the list of runs beside them.

import {$, el, moment, note, number, show, span, table, title, SIGNS} from './dom.js';
import {askLines} from './session.js';

const HOUR = 3600e3, LONGEST = 30 * 24 * HOUR, EVERY = 2000;
// Only so many rows are drawn. The timeline has all events, and a click on it leads the list to their time.
const ROWS = 200;
// A lane is cut into this many cells, so that it costs the same however many events there are.
const CELLS = 600;
const RANK = {fine: 0, warning: 1, alarm: 2};

let events = [], loaded = false, problem = '', asking, askedAt = -Infinity;
let hours = 7 * 24, until = null, latest;

export function forgetEvents() {
  [events, loaded, problem, asking, askedAt] = [[], false, '', undefined, -Infinity];
}

// fetchEvents asks for what is new. The page does not wait for it.
function fetchEvents(now) {
  if (asking || performance.now() - askedAt < EVERY) return;
  const mine = events;
  const query = new URLSearchParams({after: mine.at(-1)?.cursor ?? '', since: new Date(now - LONGEST).toISOString()});
  asking = askLines('/v1/events?' + query, 60000).then(({values, behind}) => {
    if (mine !== events) return;
    for (const e of values) events.push({...e, at: Date.parse(e.time)});
    [loaded, problem] = [true, behind ? 'This keeper cannot reach the ledger. What happens meanwhile is added afterwards.' : ''];
    if (values.length) draw();
  }, error => {
    if (error.status === 410) events = [];
    problem = `The log of events cannot be read just now: ${error.message}.`;
  }).finally(() => [asking, askedAt] = [undefined, performance.now()]);
}

export function drawTimeline(overview) {
  latest = overview;
  fetchEvents(Date.parse(overview.status.as_of));
  draw();
}

function draw() {
  const {status} = latest, to = Date.parse(status.as_of), from = to - hours * HOUR;
  const shown = events.filter(e => e.at >= from).sort((a, b) => a.at - b.at);
  const cell = at => Math.max(0, Math.min(Math.floor((at - from) / (to - from) * CELLS), CELLS - 1));
  const sites = status.health.sites.map(site => site.name);
  const lanes = [...status.health.verdicts, {topic: 'ledger', level: status.ledger_problem ? 'warning' : 'fine'}].map(v =>
    lane(v.topic, sites.map(site => verdictCells(v, site, site === status.site, cell))));
  const kinds = (...some) => shown.filter(e => some.includes(e.kind));
  show($('lanes'),
    lane('runs', [marks(kinds('run_opened', 'run_ended'), cell)]),
    lane('lost, late', [marks(kinds('frames_lost', 'results_late'), cell)]),
    ...lanes,
    lane('restarts', [marks(kinds('keeper_started', 'ledger_restored'), cell)]),
    axis(from, to));
  for (const b of $('spans').children) b.ariaPressed = Number(b.dataset.hours) === hours;
  $('events-problem').textContent = problem && `${SIGNS.warning} ${problem}`;
  drawEvents(shown);
  drawRuns(latest);
}

const levelOf = e => e.level ?? {frames_lost: 'alarm', results_late: 'alarm', ledger_restored: 'warning'}[e.kind] ?? 'plain';

// worse keeps the graver of two events in a cell.
function worse(cells, i, e) {
  if (!cells[i] || (RANK[levelOf(e)] ?? 0) > (RANK[levelOf(cells[i])] ?? 0)) cells[i] = e;
}

function marks(some, cell) {
  const cells = [];
  for (const e of some) worse(cells, cell(e.at), e);
  return cells;
}

// verdictCells fills the time for which one site saw trouble in a topic.
function verdictCells(verdict, site, own, cell) {
  const changes = events.filter(e => e.topic === verdict.topic && e.site === site), cells = [];
  // What came before the first change is from before the events that the page has.
  const before = changes[0]?.previous ?? (own && verdict.for_s * 1000 > LONGEST ? verdict.level : 'fine');
  const all = [{level: before, at: -Infinity, text: 'Since before this time', site}, ...changes];
  all.forEach((e, i) => {
    const ends = all[i + 1]?.at ?? Infinity;
    if (e.level === 'fine' || ends < Date.parse(latest.status.as_of) - hours * HOUR) return;
    for (let c = cell(e.at); c <= cell(ends); c++) worse(cells, c, e);
  });
  return cells;
}

function lane(name, strips) {
  return el('div', {className: 'lane'}, el('span', {}, name), el('div', {}, ...strips.map(cells => {
    const strip = el('div', {className: 'strip'});
    cells.forEach((e, i) => {
      if (cells[i - 1] === e) return;
      let width = 1;
      while (cells[i + width] === e) width++;
      const mark = el('button', {className: levelOf(e), title: [e.time && moment(e.at), words(e)].filter(Boolean).join(': '), value: (i + width) / CELLS});
      Object.assign(mark.style, {left: 100 * i / CELLS + '%', width: 100 * width / CELLS + '%'});
      strip.append(mark);
    });
    return strip;
  })));
}

function axis(from, to) {
  const format = new Intl.DateTimeFormat('en-GB', {hour: '2-digit', minute: '2-digit', ...(hours > 24 && {weekday: 'short', day: 'numeric', month: 'short'})});
  return el('div', {className: 'lane'}, el('span'), el('div', {className: 'axis'},
    ...[0, 1, 2, 3].map(i => el('span', {}, format.format(from + (to - from) * i / 4))), el('span', {}, 'now')));
}

function words(e) {
  if (e.level) return `${e.text}, seen from ${title(e.site)}`;
  return e.last_running ? `${e.text}, and last ran ${span(Math.round((e.at - Date.parse(e.last_running)) / 1000))} before` : e.text;
}

function drawEvents(shown) {
  const all = $('only-trouble').checked ? shown.filter(e => levelOf(e) !== 'plain') : shown;
  const earlier = until ? all.filter(e => e.at <= until) : all, rows = earlier.slice(-ROWS).reverse();
  show($('events'),
    until && note(`Up to ${moment(until)}. `, el('button', {className: 'link'}, 'Show the newest')),
    !rows.length ? note(loaded ? 'Nothing in this time.' : 'Asking…') : table(['When', 'What'], rows.map(e => [
      moment(e.at),
      el('span', {className: levelOf(e), title: e.details?.join('\n') ?? ''}, el('b', {}, SIGNS[levelOf(e)]), ' ', words(e)),
    ])),
    earlier.length > ROWS && note(`There are ${number(earlier.length - ROWS)} more. Click on the timeline, or use `, el('code', {}, 'butterfly events'), '.'));
}

function drawRuns({runs, troubles = {}}) {
  const all = $('only-trouble').checked ? runs.filter(run => troubles[run]) : runs;
  const figure = n => n ? el('b', {className: 'alarm'}, `${SIGNS.alarm} ${number(n)}`) : '0';
  show($('runs'), !all.length ? note('None.') : table(['Run', 'Lost frames', 'Late results'], all.slice(0, ROWS).map(run =>
    [el('button', {className: 'link', value: run}, run), figure(troubles[run]?.lost), figure(troubles[run]?.late)])),
  all.length > ROWS && note(el('code', {}, 'butterfly run list'), ` has ${number(all.length - ROWS)} more.`));
}

function redraw(change) {
  change();
  if (latest) draw();
}

$('spans').onclick = e => redraw(() => [hours, until] = [Number(e.target.dataset.hours ?? hours), null]);
$('only-trouble').onchange = () => redraw(() => {});
$('lanes').onclick = e => e.target.value && redraw(() => until = Date.parse(latest.status.as_of) - (1 - e.target.value) * hours * HOUR);
$('events').onclick = e => e.target.tagName === 'BUTTON' && redraw(() => until = null);
