// The reader's token, which stays in this tab, and the requests that are made with it.

// A paused keeper keeps its connections open, so silence has to be timed.
const PATIENCE = 5000;

// signIn takes off what mail and chat programs put around a token, none of which can be part of one.
export function signIn(text) {
  sessionStorage.token = text.replace(/^[\s\p{Cf}\p{QMark}`]+|[\s\p{Cf}\p{QMark}`]+$/gu, '');
}

export const signedIn = () => 'token' in sessionStorage;
export const forgetToken = () => sessionStorage.removeItem('token');

const refusal = (status, message) => Object.assign(new Error(message), {status});

// get fails with a status unless the keeper gave no answer.
async function get(path, patience = PATIENCE, more = {}) {
  if (!/^[!-~]+$/.test(sessionStorage.token ?? '')) throw refusal(401, 'a token has no spaces, accents or curly quotes');
  const headers = {Authorization: 'Bearer ' + sessionStorage.token, ...more};
  const response = await fetch(path, {headers, cache: 'no-store', signal: AbortSignal.timeout(patience)});
  if (response.ok) return response;
  const problem = await response.json().catch(() => ({}));
  throw refusal(response.status, problem.detail ?? `HTTP ${response.status}`);
}

// A run's number is kept as text, since it may have more digits than JavaScript's numbers.
const exactRuns = (key, value, context) => key === 'run' && typeof value === 'number' ? context?.source ?? String(value) : value;

export const askText = async (path, patience) => (await get(path, patience)).text();
export const ask = async (path, patience) => JSON.parse(await askText(path, patience), exactRuns);

// askLines reads a JSON value from each line. It takes the answer of a keeper that may be behind, and says so.
export async function askLines(path, patience) {
  const response = await get(path, patience, {'Butterfly-Accept-Doubt': 'true'});
  const lines = (await response.text()).split('\n').filter(Boolean);
  return {values: lines.map(line => JSON.parse(line)), behind: response.headers.has('Butterfly-Behind')};
}
