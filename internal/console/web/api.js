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
  return new Refusal('unavailable', `the ground answered with status ${status}`);
}

export const withQuery = (path, query) =>
  `${path}?${new URLSearchParams(Object.entries(query).filter(([, value]) => value))}`.replace(/\?$/, '');

async function open(path, {body, signal, secret = token.get()}) {
  const response = await fetch(`v1/${path}`, {
    method: body ? 'POST' : 'GET', body: body && JSON.stringify(body), signal,
    headers: {'Authorization': `Bearer ${secret}`, 'Content-Type': 'application/json'},
  }).catch(() => { throw silence(); });
  if (!response.ok) throw refusal(response.status, await response.text().catch(() => ''));
  return response;
}

const readPatience = 10_000;

export async function get(path, secret) {
  return (await open(path, {secret, signal: AbortSignal.timeout(readPatience)})).json().catch(() => { throw silence(); });
}

// post has no time limit, since a deploy waits for its release to be copied.
export async function post(path, body) {
  return (await open(path, {body})).json().catch(() => { throw silence(); });
}

// events yields the values of a stream of server-sent events.
export async function* events(path, options) {
  const reader = (await open(path, options)).body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = '', failed = false; ;) {
    const {value, done} = await reader.read().catch(() => { throw silence(); });
    if (done) return;
    const lines = value.split('\n');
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

// upload sends a file. Only XMLHttpRequest tells how far it has come.
export function upload(path, file, progress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open('POST', `v1/${withQuery(path, {name: file.name})}`);
    request.setRequestHeader('Authorization', `Bearer ${token.get()}`);
    request.setRequestHeader('Content-Type', 'application/octet-stream');
    request.upload.onprogress = event => progress?.(event.loaded / event.total);
    request.onerror = () => reject(new Refusal('invalid', `${file.name} could not be sent; if it has changed since you chose it, choose it again`));
    request.onload = () => request.status === 200 ? resolve(JSON.parse(request.response)) : reject(refusal(request.status, request.response));
    request.send(file);
  });
}
