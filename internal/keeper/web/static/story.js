// One frame's story: its state, its copies, and what became of it in each pass.

import {$, el, number, show, size, span, table, timeOfDay, title, SIGNS} from './dom.js';

const LEVELS = {saved: 'fine', lost: 'alarm'};
let asked = 0;

export async function tell(ask, run, stream, frame) {
  const turn = ++asked;
  $('story-title').textContent = `Run ${run}, stream ${stream}, frame ${number(Number(frame))}`;
  show($('story-body'), el('p', {className: 'soft'}, 'Asking the machines that have it…'));
  $('story').showModal();
  const parts = await ask(`/v1/runs/${run}/streams/${encodeURIComponent(stream)}/frames/${frame}/story`)
    .then(describe, error => [el('p', {}, `The keeper could not tell: ${error.message}.`)]);
  if (turn === asked) show($('story-body'), ...parts);
}

function describe(story) {
  const level = LEVELS[story.state] ?? 'warning', copy = story.copies.find(c => c.checksum);
  return [
    el('h3', {className: level}, `${SIGNS[level]} ${title(story.state)}`),
    el('p', {}, title(story.why ?? 'at both sites') + '.'),
    copy && el('p', {className: 'soft'}, `${size(copy.size ?? 0)}, closed at ${timeOfDay(copy.closed)}.`),
    el('h2', {}, 'Copies'),
    story.copies.length ? table(['Machine', 'Mark', 'Checksum'], story.copies.map(c =>
      [c.node, c.mark, c.unreachable ? `${SIGNS.warning} silent: as last heard` : el('code', {}, c.checksum)])) : el('p', {}, 'None.'),
    ...story.passes.flatMap(processing),
    el('h2', {}, 'From a terminal'),
    el('code', {}, `butterfly where ${story.run} ${story.stream} ${story.frame}`),
  ];
}

function processing({pass, result, attempts, waiting}) {
  return [
    el('h2', {}, 'Pass ' + pass),
    el('p', {}, result ? outcome(result) : `No result: ${waiting}.`),
    result?.error && el('pre', {}, result.error),
    attempts && table(['Attempt', 'Worker', 'State', ''], attempts.map(a => [a.attempt, a.worker, a.state, a.error && el('pre', {}, a.error)])),
  ];
}

function outcome(r) {
  const wait = Math.max(Date.parse(r.committed) - Date.parse(r.closed), 0) / 1000;
  const when = `committed at ${timeOfDay(r.committed)}` + (r.closed ? `, ${span(wait)} after the frame closed` : '');
  if (r.status === 'failed') return `Failed at ${title(r.site)}; ${when}.`;
  return `Processed by ${r.worker} in ${span(r.work_s)}; ${when}. Its output of ${size(r.size)} ${outputText(r)}.`;
}

function outputText(r) {
  if (r.replaced_in) return `cannot be read, and was replaced in pass ${r.replaced_in}`;
  return r.output_lost ? 'was destroyed' : 'is stored';
}
