// The parts of the page that are text: verdicts, workers, passes and loss records.

import {$, el, isRun, moment, note, number, percent, show, span, table, title, SIGNS} from './dom.js';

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

export function drawRun({run}, chosen) {
  if (chosen && !isRun(chosen)) $('run-state').textContent = `${SIGNS.warning} ${chosen} is not a run's number, so this is the newest run.`;
  else $('run-state').textContent = run ? runText(run) : chosen && `${SIGNS.warning} This keeper has not heard of run ${chosen}.`;
}

const runText = r => [
  r.opened ? `Opened ${moment(r.opened)}` : 'Never opened',
  r.deleted ? `deleted ${moment(r.deleted)}` : r.ended ? 'ended' : 'not ended',
  ...r.late_results ? [`${number(r.late_results)} late results`] : [],
  ...r.tags ?? [],
].join(' · ');

export function drawLists({status, run, map, stuck}) {
  show($('workers'), ...status.health.sites.map(({name}) => {
    const {workers, quarantined, busy, slots} = status.workers[name];
    const text = workers ? `${number(busy)} of ${number(slots)} slots busy${quarantined ? `, ${quarantined} quarantined` : ''}` : 'no workers heard';
    return row(title(name), bar(busy / slots), text);
  }), stuck?.because && el('p', {id: 'stuck'}, `Slots are idle while frames wait. The oldest is frame ${number(stuck.frame)} of ${stuck.stream}: ${stuck.because}.`));
  const others = status.runs.filter(r => r.run !== run?.run).flatMap(r => r.passes).filter(p => !over(p));
  show($('other-passes'), others.length > 0 && el('h2', {}, 'Unfinished in other runs'), ...others.map(p => pass(`Run ${p.run}, ${p.name}`, p)));

  for (const heading of document.querySelectorAll('.of-run')) heading.textContent = run ? ` of run ${run.run}` : '';
  const passes = (run?.passes ?? []).toSorted((a, b) => (b.name === 'prompt') - (a.name === 'prompt') || !failures(a) - !failures(b) || over(a) - over(b));
  show($('passes'), passes.length > 1 && note(`${passes.length} passes`),
    status.ledger_problem && note('This keeper cannot use the ledger, so these may be out of date.'), ...passes.map(p => pass(p.name, p)));
  show($('losses'), ...map ? losses(map) : []);
}

const over = p => p.complete || p.state === 'cancelled';
const failures = p => p.failed + (p.suspect ?? 0);

function pass(name, p) {
  const failed = [p.failed && `${number(p.failed)} failed`, p.suspect && `${number(p.suspect)} suspect`].filter(Boolean).join(', ');
  const why = p.stalled ?? p.waiting ?? p.objection ?? p.unchecked ?? (p.outputs_unreadable > 0 && `${number(p.outputs_unreadable)} of its outputs cannot be read`);
  return el('div', {},
    row(name, bar(p.done / p.due),
      el('span', {}, progress(p), failed && ', ', failed && el('button', {className: 'link', name: p.name, value: p.run}, failed))),
    el('small', {}, [p.owner && `begun by ${p.owner}`, p.lost && `${number(p.lost)} of its frames lost`, why].filter(Boolean).join(' · ')));
}

// A pass is complete even if every task has failed, so that word is kept for one that is whole and has no failure.
function progress(p) {
  const counts = `${number(p.done)} of ${number(p.due)}`;
  if (p.stalled) return `${SIGNS.warning} stalled at ${counts}`;
  if (p.discarded) return 'outputs discarded';
  if (p.complete && failures(p)) return `${SIGNS.warning} ${number(p.done - failures(p))} ok`;
  if (p.objection) return `${SIGNS.warning} not whole, with ${number(p.done)}`;
  if (p.complete) return p.objection === '' ? `complete, with ${number(p.done)}` : `${number(p.done)} done, unchecked`;
  return p.state === 'running' ? counts : `${p.state} at ${counts}`;
}

const row = (name, picture, text) => el('div', {className: 'row'}, el('span', {}, name), picture, el('span', {}, text));

function bar(share) {
  const part = el('i');
  part.style.width = percent(share || 0);
  return el('div', {className: 'bar'}, part);
}

const losses = ({run, losses, more_losses: more}) => !losses.length ? [note(`None in run ${run}.`)] : [
  more > 0 && note(`These are the latest, and there are ${number(more)} more. `, el('code', {}, `butterfly gaps ${run}`), ' lists them all.'),
  table(['Stream', 'Frames', 'Reason', 'Recorded'], losses.map(l => [
    l.stream + (l.streams > 1 ? ` and ${l.streams - 1} more` : ''),
    el('button', {className: 'link', name: l.stream, value: l.from}, number(l.from) + (l.to - l.from > 1 ? '–' + number(l.to - 1) : '')),
    l.reason,
    moment(l.at),
  ])),
];
