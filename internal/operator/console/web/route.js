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

// matcher accepts a thing if one of its texts holds any word of the filter. A
// word with * or ? is a pattern for a whole text, as in a role.
export function matcher(filter = '') {
  const tests = filter.toLowerCase().split(/[\s,]+/).filter(Boolean).map(word => text => /[*?]/.test(word) ? fits(word, text) : text.includes(word));
  return (...texts) => tests.length === 0 || tests.some(test => texts.some(text => text && test(text.toLowerCase())));
}

// fits goes back only to the latest star, so no pattern takes long.
function fits(pattern, text) {
  let p = 0, t = 0, star = -1, resume = 0;
  while (t < text.length) {
    if (pattern[p] === '*') [star, resume] = [p++, t];
    else if (pattern[p] === '?' || pattern[p] === text[t]) [p, t] = [p + 1, t + 1];
    else if (star >= 0) [p, t] = [star + 1, ++resume];
    else return false;
  }
  return /^\**$/.test(pattern.slice(p));
}

// appMatcher accepts a row of status by its app or its team. "team=nav" is that team alone.
export function appMatcher(filter = '') {
  const words = filter.toLowerCase().split(/[\s,]+/), teams = words.filter(word => word.startsWith('team='));
  const rest = words.filter(word => !teams.includes(word)).join(' ').trim(), wanted = matcher(rest);
  return row => teams.some(team => fits(team, `team=${row.team ?? ''}`.toLowerCase())) || (teams.length === 0 || rest !== '') && wanted(row.app, row.team);
}
