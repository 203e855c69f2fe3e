// Saves a file that has come from a cluster.

import {blob, withQuery} from './api.js';
import {announce} from './notices.js';

export function save(content, name) {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement('a'), {href, download: name}).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

export async function downloadAs(path, name) {
  try {
    save(await blob(path), name.split('/').pop());
  } catch (error) {
    announce(`${name} was not saved`, error);
  }
}

export const download = (request, cluster) => downloadAs(withQuery('downloads', {request: request.id, cluster}), request.path);
