// Saves a fetched file.

import {blob, withQuery} from './api.js';
import {announce} from './notices.js';

export async function download(request, cluster) {
  try {
    const href = URL.createObjectURL(await blob(withQuery('downloads', {request: request.id, cluster})));
    Object.assign(document.createElement('a'), {href, download: request.path.split('/').pop()}).click();
    setTimeout(() => URL.revokeObjectURL(href), 60_000);
  } catch (error) {
    announce(`${request.path} was not saved`, error);
  }
}
