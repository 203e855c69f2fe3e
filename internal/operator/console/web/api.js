// The token goes in a header and never in a cookie, so no other site can make
// the browser act for the operator. It is forgotten when the tab closes.

export const token = {
  get: () => sessionStorage.getItem('token'),
  set: secret => sessionStorage.setItem('token', secret),
  forget: () => sessionStorage.removeItem('token'),
};

// Refusal carries one of the API's kinds of error.
export class Refusal extends Error {
  constructor(kind, message) {
    super(message);
    this.kind = kind;
  }
}

const silence = () => new Refusal('unavailable', 'the ground did not answer');

function refusal(status, text) {
  try {
    const {kind, message} = JSON.parse(text);
    if (kind) return new Refusal(kind, message);
  } catch { /* A proxy answered. */ }
  if (status === 413) return new Refusal('invalid', 'a proxy before the ground refused a request of that size');
  return new Refusal('unavailable', `the ground answered with status ${status}`);
}

// withQuery leaves out what is empty, and repeats a key for each of a list's values.
export const withQuery = (path, query) =>
  `${path}?${new URLSearchParams(Object.entries(query).flatMap(([key, values]) => [values].flat().filter(Boolean).map(value => [key, value])))}`.replace(/\?$/, '');

export const pause = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

const electionPatience = 10_000, electionPoll = 250;

// throughElection repeats an action, which must be safe to repeat, for as long as the ground may take to change its leader.
export async function throughElection(action) {
  for (const began = performance.now(); ; await pause(electionPoll)) {
    try {
      return await action();
    } catch (error) {
      if (error.kind !== 'unavailable' || performance.now() - began > electionPatience) throw error;
    }
  }
}

// receive yields an answer's text as it comes. It gives up after a silence and
// not after a total, so that a slow line loses nothing. opened is given the headers.
async function* receive(path, {body, bytes, method = body ? 'POST' : 'GET', headers, replica, signal, patience, pace = patience, secret = token.get(), opened}) {
  const stop = new AbortController();
  let timer = setTimeout(() => stop.abort(), patience);
  try {
    const response = await fetch(`v1/${path}`, {
      // A browser holds a request back while another for the same address might fill its cache, though that is to a replica that hangs.
      cache: 'no-store',
      method, body: bytes ?? (body && JSON.stringify(body)), signal: signal ? AbortSignal.any([signal, stop.signal]) : stop.signal,
      headers: {
        'Authorization': `Bearer ${secret}`, 'Content-Type': body ? 'application/json' : 'application/octet-stream', ...replica && {'Lodestar-Replica': replica}, ...headers,
      },
    }).catch(() => { throw silence(); });
    if (!response.ok) throw refusal(response.status, await response.text().catch(() => ''));
    opened?.(response.headers);
    for (const reader = response.body.pipeThrough(new TextDecoderStream()).getReader(); ;) {
      const {value, done} = await reader.read().catch(() => { throw silence(); });
      if (done) return;
      clearTimeout(timer);
      timer = setTimeout(() => stop.abort(), pace);
      yield value;
    }
  } finally {
    clearTimeout(timer);
    stop.abort();
  }
}

// exchange returns an answer, and the number of the replica that gave it.
export async function exchange(path, options) {
  let text = '', replica = null;
  for await (const more of receive(path, {...options, opened: headers => { replica = headers.get('Lodestar-Replica'); }})) text += more;
  try {
    return {answer: JSON.parse(text), replica};
  } catch {
    throw silence();
  }
}

const readPatience = 10_000;
export const savePatience = 20_000;

export const get = async (path, secret) => (await exchange(path, {secret, patience: readPatience})).answer;
export const post = async (path, body, options) => (await exchange(path, {body, patience: savePatience, ...options})).answer;

// blob downloads a file. One that is cut short lacks its stated length, or does not unpack.
export async function blob(path) {
  const response = await fetch(`v1/${path}`, {headers: {Authorization: `Bearer ${token.get()}`}}).catch(() => { throw silence(); });
  if (!response.ok) throw refusal(response.status, await response.text().catch(() => ''));
  const content = response.headers.get('Content-Type') === 'application/gzip' ? response.body.pipeThrough(new DecompressionStream('gzip')) : response.body;
  return new Response(content, {headers: {'Content-Type': 'application/octet-stream'}}).blob();
}

// events yields the values of a stream of server-sent events.
export async function* events(path, options) {
  let rest = '', failed = false;
  for await (const more of receive(path, {patience: savePatience, ...options})) {
    const lines = more.split('\n');
    lines[0] = rest + lines[0];
    rest = lines.pop();
    for (const line of lines) {
      failed ||= line === 'event: error';
      if (!line.startsWith('data:')) continue;
      if (failed) throw refusal(200, line.slice('data:'.length));
      yield JSON.parse(line.slice('data:'.length));
    }
  }
}
