// The address holds the page and its filters, so any view can be linked to.

import {withQuery} from './api.js';
import {redraw} from './dom.js';

export function route() {
  const [path, query] = location.hash.replace(/^#\/?/, '').split('?');
  return {page: path, query: Object.fromEntries(new URLSearchParams(query))};
}

export const href = (page, query = {}) => `#/${withQuery(page, query)}`;

// refine changes the page's filters without adding to the browser's history.
export function refine(changes) {
  const {page, query} = route();
  history.replaceState(null, '', href(page, {...query, ...changes}));
  redraw();
}

// matcher accepts a thing if one of its texts holds any word of the filter.
export function matcher(filter = '') {
  const words = filter.toLowerCase().split(/[\s,]+/).filter(Boolean);
  return (...texts) => words.length === 0 || words.some(word => texts.some(text => text.toLowerCase().includes(word)));
}
