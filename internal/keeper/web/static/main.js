// Asks the keeper for an overview every second, and has it drawn.

import {$, el, show, span, timeOfDay, title, SIGNS} from './dom.js';
import {drawCharts} from './charts.js';
import {FrameMap} from './map.js';
import {drawLists, drawVerdicts} from './panels.js';
import {tell} from './story.js';

const EVERY = 1000;
// A paused keeper keeps its connections open, so silence has to be timed.
const PATIENCE = 5000;

// What the reader has chosen: a run (or the newest), and its last frames or a range of them (or all).
const choice = {run: '', last: 0, range: null, history: 'short'};
let overview, heard, timer, asked = 0;

async function ask(path) {
  const headers = {Authorization: 'Bearer ' + sessionStorage.token};
  const response = await fetch(path, {headers, cache: 'no-store', signal: AbortSignal.timeout(PATIENCE)});
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.detail), {status: response.status});
  return body;
}

// explainStuck adds why a frame waits beside idle slots. Only its story says, which asks every keeper and may
// take seconds when some are down. So the page does not wait for it, and shows the last answer.
let stuck, askingWhy;
function explainStuck(overview) {
  const frame = overview.status.health.stuck;
  if (!frame) stuck = undefined;
  else askingWhy ??= ask(`/v1/runs/${frame.run}/streams/${frame.stream}/frames/${frame.frame}/story`)
    .then(story => stuck = {...frame, because: story.passes.find(p => p.pass === 'prompt')?.waiting}, () => stuck = undefined)
    .finally(() => askingWhy = undefined);
  return {...overview, stuck};
}

function query() {
  const known = overview?.map?.known ?? 0;
  const range = choice.last ? {from: Math.max(known + 2 - choice.last, 0), to: Math.max(known + 2, choice.last)} : choice.range;
  return new URLSearchParams({history: choice.history, ...(choice.run && {run: choice.run}), ...range});
}

async function refresh() {
  clearTimeout(timer);
  const turn = ++asked;
  if (!sessionStorage.token) return askForToken('');
  const answer = await ask('/v1/overview?' + query()).then(explainStuck).catch(error => error);
  if (turn !== asked) return; // the reader has chosen something else meanwhile
  if (answer.status === 401 || answer.status === 403) return askForToken(`That token was refused: ${answer.message}.`);

  timer = setTimeout(refresh, EVERY);
  const failed = answer instanceof Error;
  $('login').hidden = true;
  $('stale').hidden = !failed;
  document.body.classList.toggle('stale', failed);
  if (failed) return warnStale(answer);
  [overview, heard] = [answer, performance.now()];
  draw();
}

function warnStale(error) {
  const why = error.status ? `This keeper says: ${error.message}.` : 'This keeper does not answer. Try another.';
  const age = overview ? ` What you see is ${span(Math.round((performance.now() - heard) / 1000))} old.` : '';
  $('stale').textContent = `${SIGNS.alarm} ${why}${age}`;
  document.title = `${SIGNS.alarm} No answer · Butterfly`;
}

function askForToken(refusal) {
  delete sessionStorage.token;
  overview = undefined;
  document.querySelector('main').hidden = $('stale').hidden = true;
  $('login').hidden = false;
  $('refusal').textContent = refusal;
}

function draw() {
  if (!overview) return;
  const {status} = overview;
  document.querySelector('main').hidden = false;
  $('keeper').textContent = `as ${title(status.site)} sees it · ${status.keeper} · ${timeOfDay(status.as_of)}`;
  drawVerdicts(status.health.verdicts);
  drawChoices();
  map.draw(overview.map, status.health.sites);
  drawCharts(overview, choice.history);
  drawLists(overview);
}

function drawChoices() {
  const runs = overview.status.runs.map(r => String(r.run));
  const newest = el('option', {value: ''}, runs.length ? `the newest run (${runs[0]})` : 'the newest run');
  show($('run'), newest, ...[...new Set([...runs, choice.run])].filter(Boolean).map(run => el('option', {value: run}, 'run ' + run)));
  $('run').value = choice.run;
  for (const b of $('views').children) b.ariaPressed = !choice.range && Number(b.dataset.last) === choice.last;
  for (const b of $('histories').children) b.ariaPressed = b.dataset.history === choice.history;
}

function choose(changes) {
  Object.assign(choice, changes);
  refresh();
}

function openStory(stream, frame) {
  if (overview.map) tell(ask, overview.map.run, stream, frame);
}

// The token leaves the address at once, so that it is not bookmarked or shown on the control room's wall.
function takeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token) {
    sessionStorage.token = token;
    history.replaceState(null, '', location.pathname);
  }
  refresh();
}

const prefersDark = matchMedia('(prefers-color-scheme: dark)');
function applyTheme() {
  document.documentElement.dataset.theme = localStorage.theme ?? (prefersDark.matches ? 'dark' : 'light');
  if (!document.body.classList.contains('stale')) draw();
}

const map = new FrameMap($('map'), openStory, range => choose({run: String(overview.map.run), last: 0, range}));
$('run').onchange = () => choose({run: $('run').value, last: 0, range: null});
$('views').onclick = e => choose({last: Number(e.target.dataset.last ?? 0), range: null});
$('histories').onclick = e => choose({history: e.target.dataset.history ?? 'short'});
$('losses').onclick = e => e.target.name && openStory(e.target.name, e.target.value);
$('find').onsubmit = e => {
  e.preventDefault();
  openStory($('find-stream').value, $('find-frame').value);
};
$('login').onsubmit = e => {
  e.preventDefault();
  sessionStorage.token = $('token').value.trim();
  $('token').value = '';
  refresh();
};
$('theme').onclick = () => {
  localStorage.theme = document.documentElement.dataset.theme === 'dark' ? 'light' : 'dark';
  applyTheme();
};
prefersDark.onchange = window.onresize = applyTheme;
window.onhashchange = takeToken;
applyTheme();
takeToken();
