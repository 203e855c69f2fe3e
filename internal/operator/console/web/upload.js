// Files go up in parts, which pass any proxy and outlive a broken connection.

import {exchange, pause} from './api.js';

// nginx refuses a body of over 1 MiB by default.
const leastPart = 32 << 10, mostPart = 768 << 10;
// A part should take about this long, so that the page's other requests get through.
const partTime = 2000;
const patience = 60_000, retryAfter = 500;
// In bytes a millisecond.
const slowestUnpacking = 2000;

// upload gives one replica a file as the body of a post, and returns the answer
// and that replica's number. With json, the file is a request's JSON, and has no name.
export async function upload(path, file, progress, signal, {method = 'POST', json} = {}) {
  const id = crypto.randomUUID();
  let replica, held = 0, most = 0, size = leastPart, moved = Date.now(), failing = null;
  for (;;) {
    try {
      while (held < file.size || replica === undefined) {
        const began = Date.now(), bytes = await readPart(file, held, size);
        const sent = await exchange(`parts/${id}?offset=${held}`, {method: 'PUT', bytes, replica, signal, patience: patience / 2});
        [replica, held, failing] = [sent.replica, sent.answer.size, null];
        if (held > most) [most, moved] = [held, Date.now()];
        size = Math.min(Math.max(Date.now() - began < partTime ? size * 2 : size / 2, leastPart), mostPart);
        progress?.(held / file.size || 0);
      }
      const headers = {'Lodestar-Body': `${id} ${file.size}`, ...json && {'Content-Type': 'application/json'}};
      return await exchange(json ? path : `${path}?${new URLSearchParams({name: file.name})}`, {method, headers, replica, signal, patience: patience + file.size / slowestUnpacking});
    } catch (error) {
      if (error.kind !== 'unavailable' || signal?.aborted || Date.now() - moved > patience) throw error;
      // Only a replica that stays away is worth sending every byte again for.
      failing ??= Date.now();
      if (Date.now() - failing > patience / 6) [replica, failing] = [undefined, null];
      // The answer to the next part says how much is really there.
      [held, size] = [Math.max(0, Math.min(held, file.size - 1)), leastPart];
      await pause(retryAfter);
    }
  }
}

const readPart = (file, from, size) => file.slice(from, from + size).arrayBuffer().catch(() => {
  throw new Error(`${file.name} could not be read; if it has changed since you chose it, choose it again`);
});
