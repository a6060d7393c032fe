// The parts of the page that are text: verdicts, machines, workers, passes and loss records.

import {$, el, number, percent, show, size, span, table, timeOfDay, title, SIGNS} from './dom.js';

const MAX_PASSES = 6;

export function drawVerdicts(verdicts) {
  // Each card is shown by itself, and the time apart from the rest, which changes less often.
  while ($('verdicts').children.length < verdicts.length) $('verdicts').append(el('article', {}, el('h2'), el('div')));
  verdicts.forEach((v, i) => {
    const card = Object.assign($('verdicts').children[i], {id: v.topic, className: 'card verdict ' + v.level});
    show(card.firstChild, v.topic, el('span', {}, `for ${span(Math.round(v.for_s))}`));
    show(card.lastChild, el('h3', {}, `${SIGNS[v.level]} ${v.headline}`), ...v.details.map(sentence), v.action && action(v));
  });
  const worst = verdicts.find(v => v.level === 'alarm') ?? verdicts.find(v => v.level === 'warning');
  document.title = `${worst ? SIGNS[worst.level] + ' ' + worst.headline : SIGNS.fine + ' All is well'} · Butterfly`;
}

const sentence = text => el('p', {}, ...text.split('`').map((part, i) => i % 2 ? el('code', {}, part) : part));

function action(verdict) {
  const text = Object.assign(sentence(verdict.action), {className: 'action'});
  text.prepend(el('b', {}, 'What to do: '));
  text.append(' ', el('a', {href: '/' + verdict.runbook, target: 'runbook'}, 'Runbook'));
  return text;
}

export function drawLists({status, map, stuck}) {
  const locations = [...new Set(status.nodes.map(n => n.location))].sort((a, b) => (b === 'readout') - (a === 'readout'));
  show($('machines'), ...locations.map(location => {
    const nodes = status.nodes.filter(n => n.location === location);
    return row(title(location), el('div', {className: 'nodes'}, ...nodes.map(machine)), `${nodes.filter(n => n.up).length} of ${nodes.length} ${nodes[0].role}s up`);
  }), ...ledger(status.ledger_members));
  show($('workers'), ...status.health.sites.map(({name}) => {
    const {workers, quarantined, busy, slots} = status.workers[name];
    const text = workers ? `${number(busy)} of ${number(slots)} slots busy${quarantined ? `, ${quarantined} quarantined` : ''}` : 'no workers';
    return row(title(name), bar(busy / slots), text);
  }), stuck?.because && el('p', {id: 'stuck'}, `Slots are idle while frames wait. The oldest is frame ${number(stuck.frame)} of ${stuck.stream}: ${stuck.because}.`));
  const passes = status.runs.flatMap(r => r.passes).sort((a, b) => a.complete - b.complete).slice(0, MAX_PASSES);
  show($('passes'), ...passes.map(p =>
    row(`Run ${p.run}, ${p.name}`, bar(p.done / p.due), el('span', {title: p.incomplete ?? ''}, passText(p)))));
  show($('losses'), map?.losses.length ? losses(map.losses) : el('p', {className: 'soft'}, map ? `None in run ${map.run}.` : 'None.'));
}

function passText(p) {
  const counts = `${number(p.done)} of ${number(p.due)}`;
  if (p.stalled) return `${SIGNS.warning} stalled`;
  if (p.complete) return `complete, with ${number(p.done)}`;
  return p.state === 'running' ? counts : `${p.state} at ${counts}`;
}

const row = (name, picture, text) => el('div', {className: 'row'}, el('span', {}, name), picture, el('span', {}, text));

function filled(dimension, share) {
  const part = el('i');
  part.style[dimension] = percent(share || 0);
  return part;
}

const bar = share => el('div', {className: 'bar'}, filled('width', share));

function machine(n) {
  if (!n.up) return el('span', {className: 'node silent', title: `${n.name}: silent for ${span(n.silent_s)}`}, '×');
  const text = `${n.name}: ${size(n.used_bytes)} of ${size(n.capacity_bytes)}${n.draining ? ', draining' : ''}`;
  return el('span', {className: 'node', title: text}, filled('height', n.used_bytes / n.capacity_bytes));
}

function ledger(members) {
  if (!members) return [];
  const member = m => m.serving
    ? el('span', {className: 'node', title: `${m.name} ${m.leads ? 'leads' : 'serves'}`})
    : el('span', {className: 'node silent', title: `${m.name} ${m.problem}`}, '×');
  return [row('Ledger', el('div', {className: 'nodes'}, ...members.map(member)), `${members.filter(m => m.serving).length} of ${members.length} members serve`)];
}

const losses = records => table(['Stream', 'Frames', 'Reason', 'Recorded'], records.map(l => [
  l.stream + (l.streams > 1 ? ` and ${l.streams - 1} more` : ''),
  el('button', {className: 'link', name: l.stream, value: l.from}, number(l.from) + (l.to - l.from > 1 ? '–' + number(l.to - 1) : '')),
  l.reason.replace('_', ' '),
  timeOfDay(l.at),
]));
