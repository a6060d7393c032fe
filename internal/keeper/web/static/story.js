// The dialog: a pass's failures, or one frame's story with its state, its copies, and what became of it in each pass.

import {$, el, moment, note, number, size, span, table, title, SIGNS} from './dom.js';
import {ask, askText} from './session.js';

const LEVELS = {saved: 'fine', lost: 'alarm'};
const UTC_TIME = /\d{4}-\d\d-\d\dT[\d:]{8}Z/g;
let asked = 0;

const excuse = error => el('p', {}, error.status ? `The keeper says: ${error.message}.` : `The keeper could not tell: ${error.message}.`);
const link = (text, onclick) => el('button', {className: 'link', onclick}, text);

async function open(heading, coming) {
  const turn = ++asked;
  $('story-title').textContent = heading;
  $('story-body').replaceChildren(note('Asking the machines that have it…'));
  if (!$('story').open) $('story').showModal();
  const parts = await coming.catch(error => [excuse(error)]);
  if (turn === asked) $('story-body').replaceChildren(el('div', {}, ...parts));
}

export const listFailures = (run, pass) => open(`Failures of pass ${pass} in run ${run}`,
  ask(`/v1/overview/runs/${run}/passes/${pass}/failures`).then(({tasks, more}) => [
    more > 0 && note(`These are the first, and there are ${number(more)} more.`),
    el('ul', {}, ...tasks.map(({stream, frame}) => el('li', {}, link(`${stream}, frame ${number(frame)}`, () => tell(run, stream, frame, pass))))),
    ...command(`butterfly results ${run} --pass ${pass}`),
  ]));

// tell leaves out the other passes if it is given one. The stream may be a group of streams.
export const tell = (run, stream, frame, pass) => open(`Run ${run}, stream ${stream}, frame ${number(Number(frame))}`,
  ask(`/v1/runs/${run}/streams/${encodeURIComponent(stream)}/frames/${frame}/story`).then(story => [
    ...story.state ? custody(story) : [note(`${stream} is a group of streams, so this is the task that has that frame.`)],
    ...story.passes.filter(p => !pass || p.pass === pass).flatMap(p => processing(run, p)),
    ...command(`butterfly where ${run} ${stream} ${frame}`),
  ]));

const command = text => [el('h2', {}, 'From a terminal'), el('code', {}, text)];

function custody(story) {
  const outOfReach = story.copies.length > 0 && story.copies.every(c => c.unreachable);
  const level = !outOfReach && LEVELS[story.state] || 'warning', copy = story.copies.find(c => c.closed);
  return [
    el('h3', {className: level}, `${SIGNS[level]} ${title(story.state)}${outOfReach ? ', but cannot be read now' : ''}`),
    el('p', {}, title(story.why ?? 'at both sites').replace(UTC_TIME, moment) + '.'),
    copy && note(`${size(copy.size ?? 0)}, closed ${moment(copy.closed)}.`),
    copy?.attributes && table(['Attribute', 'Value'], Object.entries(copy.attributes)),
    el('h2', {}, 'Copies'),
    story.copies.length ? table(['Machine', 'Mark', 'Checksum'], story.copies.map(c =>
      [c.node, c.mark, c.unreachable ? `${SIGNS.warning} silent: as last heard` : el('code', {}, c.checksum)])) : el('p', {}, 'None.'),
  ];
}

function processing(run, {pass, result, attempts, waiting}) {
  return [
    el('h2', {}, 'Pass ' + pass),
    el('p', {}, result ? outcome(result) : `No result: ${waiting}.`),
    ...result ? [...caveats(result).map(text => el('p', {}, `${SIGNS.warning} ${text}`)), result.error && el('pre', {}, result.error), log(run, pass, result)] : [],
    attempts && table(['Attempt', 'Worker', 'State', ''], attempts.map(a =>
      [a.attempt, a.worker, a.state, a.error && a.error !== result?.error && el('pre', {}, a.error)])),
  ];
}

const caveats = r => [
  r.suspect && 'This failure may be the program\'s fault, and not the frame\'s.',
  r.missing > 0 && `It had to do without ${number(r.missing)} of its inputs.`,
  r.conflict && 'Different bytes were sent under the name of one of its frames.',
  r.incomplete && 'This result is incomplete.' + (r.redo ? ` To redo it: ${r.redo}` : ''),
  r.doubt && `This result may be wrong: ${r.doubt}`,
  r.replaced_in && `It was replaced in pass ${r.replaced_in}.`,
].filter(Boolean);

// A log is fetched only when it is wanted, since a frame may have a hundred.
function log(run, pass, {stream, frame, log_size: bytes}) {
  if (!bytes) return null;
  const text = el('div');
  const fetchLog = async () => {
    text.replaceChildren(note('Asking…'));
    text.replaceChildren(await askText(`/v1/runs/${run}/passes/${pass}/streams/${stream}/logs/${frame}`)
      .then(log => el('pre', {className: 'log'}, log), excuse));
  };
  return el('div', {}, link(`Show its log (${size(bytes)})`, fetchLog), text);
}

function outcome(r) {
  const wait = Math.max(Date.parse(r.committed) - Date.parse(r.closed), 0) / 1000;
  const when = r.committed ? `; committed ${moment(r.committed)}` + (r.closed ? `, ${span(wait)} after the frame closed` : '') : '';
  if (r.status === 'failed') return `Failed at ${title(r.site)}${when}.`;
  return `Processed by ${r.worker} in ${span(r.work_s)}${when}. Its output ${r.output_lost ? 'was destroyed' : 'has ' + size(r.size)}.`;
}
