// Asks the keeper for an overview every second, and has it drawn.

import {$, el, isRun, moment, number, show, span, title, SIGNS} from './dom.js';
import {drawCharts} from './charts.js';
import {drawMachines} from './machines.js';
import {FrameMap} from './map.js';
import {withObjections} from './objections.js';
import {drawLists, drawRun, drawVerdicts} from './panels.js';
import {ask, forgetToken, signedIn, signIn} from './session.js';
import {listFailures, tell} from './story.js';
import {drawTimeline, forgetEvents} from './timeline.js';

const EVERY = 1000;

// What the reader has chosen: a run (or the newest), and its last frames or a range of them (or all).
const choice = {run: '', last: 0, range: null, history: 'short'};
let overview, heard, timer;
// Requests are numbered, since each choice begins one without waiting for the last.
let asked = 0, settled = 0;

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
  return new URLSearchParams({history: choice.history, ...(isRun(choice.run) && {run: choice.run}), ...range});
}

async function refresh() {
  clearTimeout(timer);
  if (!signedIn()) return askForToken('');
  const turn = ++asked;
  const answer = await ask('/v1/overview?' + query()).then(explainStuck).then(withObjections).catch(error => error);
  // Only a later outcome overrules this one. If a later request did, clicks would hide a keeper's silence.
  if (turn <= settled) return;
  settled = turn;
  if (answer.status === 401 || answer.status === 403) return askForToken(`That token was refused: ${answer.message}.`);

  if (turn === asked) timer = setTimeout(refresh, EVERY);
  $('login').hidden = true;
  $('sign-out').hidden = false;
  if (answer instanceof Error) return warnStale(answer.status ? `This keeper says: ${answer.message}.` : 'This keeper does not answer.');
  [overview, heard] = [answer, performance.now()];
  markStale(false);
  rememberKeepers(overview.status);
  try {
    draw();
  } catch (error) {
    warnStale('This page cannot draw what the keeper says. Reload it.');
    throw error;
  }
}

function markStale(stale) {
  $('stale').hidden = !stale;
  document.body.classList.toggle('stale', stale);
}

// The others are wanted just when this keeper cannot name them. Those that it last heard come first.
function rememberKeepers({keeper, keepers}) {
  if (keepers) localStorage.keepers = JSON.stringify(keepers.filter(k => k.name !== keeper).sort((a, b) => b.up - a.up), ['name', 'url']);
}

function warnStale(why) {
  const age = overview ? ` What you see is ${span(Math.round((performance.now() - heard) / 1000))} old.` : '';
  const others = JSON.parse(localStorage.keepers ?? '[]');
  $('stale-why').textContent = `${SIGNS.alarm} ${why}${age}`;
  show($('others'), ...others.flatMap((k, i) => [i ? ', ' : ' Try another: ', el('a', {href: `${k.url}/${location.search}`}, k.name)]));
  document.title = `${SIGNS.alarm} No answer · Butterfly`;
  $('run').value = drawn; // the choice takes effect once the keeper answers
  markStale(true);
}

function askForToken(refusal) {
  forgetToken();
  forgetEvents();
  clearTimeout(timer);
  [overview, settled] = [undefined, asked];
  markStale(false);
  $('story').close();
  document.querySelector('main').hidden = $('sign-out').hidden = true;
  $('login').hidden = false;
  $('keeper').textContent = '';
  $('refusal').textContent = refusal;
  document.title = `${refusal && SIGNS.alarm} Signed out · Butterfly`;
}

function draw() {
  if (!overview) return;
  const {status} = overview;
  document.querySelector('main').hidden = false;
  $('keeper').textContent = `as ${title(status.site)} sees it · ${status.keeper} · ${moment(status.as_of)}`;
  drawVerdicts(status.health.verdicts);
  drawChoices();
  drawRun(overview, choice.run);
  map.draw(overview.map, status.health.sites);
  drawCharts(overview, choice.history);
  drawLists(overview);
  drawTimeline(overview);
  drawMachines(status);
}

let offered, drawn = '';
function drawChoices() {
  const {runs, troubles = {}} = overview, all = [...new Set([...runs, choice.run])].filter(Boolean);
  if (offered !== all.join()) { // there may be thousands, and the reader may be scrolling through them
    offered = all.join();
    $('run').replaceChildren(new Option(runs.length ? `the newest run (${runs[0]})` : 'the newest run', ''));
    for (const run of all) $('run').add(new Option('run ' + run, run));
  }
  for (const option of $('run').options) {
    const {lost, late} = troubles[option.value] ?? {};
    const text = [`run ${option.value}`, lost && `${number(lost)} lost`, late && `${number(late)} late`].filter(Boolean).join(' · ');
    if (option.value && option.text !== text) option.text = text;
  }
  drawn = choice.run;
  if ($('run').value !== choice.run) $('run').value = choice.run;
  for (const b of $('views').children) b.ariaPressed = !choice.range && Number(b.dataset.last) === choice.last;
  for (const b of $('histories').children) b.ariaPressed = b.dataset.history === choice.history;
}

function choose(changes) {
  Object.assign(choice, changes);
  const search = choice.run && '?' + new URLSearchParams({run: choice.run});
  if (search !== location.search) history.pushState(null, '', location.pathname + search);
  refresh();
}

function useToken(token) {
  signIn(token);
  settled = asked; // what is said of the last token no longer matters
}

// The token leaves the address at once, so that it is not bookmarked or shown on the control room's wall.
function followAddress() {
  const hash = new URLSearchParams(location.hash.slice(1));
  const run = hash.get('run') ?? new URLSearchParams(location.search).get('run') ?? '';
  if (hash.get('token')) useToken(hash.get('token'));
  history.replaceState(null, '', location.pathname + (run && '?' + new URLSearchParams({run})));
  choose({run, last: 0, range: null});
}

function openStory(stream, frame) {
  if (overview.run) tell(overview.run.run, stream, frame);
}

const prefersDark = matchMedia('(prefers-color-scheme: dark)');
function applyTheme() {
  document.documentElement.dataset.theme = localStorage.theme ?? (prefersDark.matches ? 'dark' : 'light');
  if (!document.body.classList.contains('stale')) draw();
}

const map = new FrameMap($('map'), openStory, range => choose({run: overview.map.run, last: 0, range}));
$('run').onchange = () => choose({run: $('run').value, last: 0, range: null});
$('views').onclick = e => choose({last: Number(e.target.dataset.last ?? 0), range: null});
$('histories').onclick = e => choose({history: e.target.dataset.history ?? 'short'});
$('losses').onclick = e => e.target.name && openStory(e.target.name, e.target.value);
$('runs').onclick = e => e.target.value && (choose({run: e.target.value, last: 0, range: null}), $('run').scrollIntoView());
$('passes').onclick = $('other-passes').onclick = e => e.target.name && listFailures(e.target.value, e.target.name);
$('find').onsubmit = e => {
  e.preventDefault();
  openStory($('find-stream').value.trim(), $('find-frame').valueAsNumber);
};
$('login').onsubmit = e => {
  e.preventDefault();
  useToken($('token').value);
  $('token').value = '';
  refresh();
};
$('sign-out').onclick = () => askForToken('');
$('theme').onclick = () => {
  localStorage.theme = document.documentElement.dataset.theme === 'dark' ? 'light' : 'dark';
  applyTheme();
};
prefersDark.onchange = window.onresize = applyTheme;
window.onpopstate = followAddress;
applyTheme();
followAddress();
