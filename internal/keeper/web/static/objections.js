// Finds out which of the shown run's finished passes are incomplete or in doubt. A keeper may have to go through all of
// a pass's results for that. So the page asks about one pass at a time, does not wait, and shows the last answers.

import {ask} from './session.js';

const PATIENCE = 120000;
// A pass is asked about again only after so many times as long as its answer took.
const REST = 50;

let shown, answers, asking;

// withObjections gives a pass its objection, which is empty if it is whole, or else says why that is unknown.
export function withObjections(overview) {
  const {run} = overview;
  if (run?.run !== shown) [shown, answers] = [run?.run, new Map()];
  if (!run?.passes) return overview;
  for (const p of run.passes) if (!p.complete) answers.delete(p.name);
  const due = p => answers.get(p.name)?.due ?? 0;
  const [next] = run.passes.filter(p => p.complete && due(p) <= performance.now()).sort((a, b) => due(a) - due(b));
  if (next) asking ??= inquire(next, answers).finally(() => asking = undefined);
  return {...overview, run: {...run, passes: run.passes.map(p => ({...p, ...answers.get(p.name)?.answer}))}};
}

async function inquire({run, name}, answers) {
  const began = performance.now();
  const answer = await ask(`/v1/overview/runs/${run}/passes/${name}/objection`, PATIENCE)
    .then(objection => ({objection}), error => ({unchecked: error.message}));
  answers.set(name, {answer, due: began + (answer.unchecked ? 2 : REST) * (performance.now() - began)});
}
