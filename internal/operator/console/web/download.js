// Saves a fetched file.

import {blob, withQuery} from './api.js';
import {announce} from './notices.js';

export function save(content, name) {
  const href = URL.createObjectURL(content);
  Object.assign(document.createElement('a'), {href, download: name}).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

export async function download(request, cluster) {
  try {
    save(await blob(withQuery('downloads', {request: request.id, cluster})), request.path.split('/').pop());
  } catch (error) {
    announce(`${request.path} was not saved`, error);
  }
}
