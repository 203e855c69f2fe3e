// Which formats each site is sent, while any is behind.

import {confirm} from './actions/confirm.js';
import {h} from './dom.js';
import {names} from './format.js';
import {hasRole, read, reread} from './live.js';
import {button, card, fold, muted, table} from './parts.js';

const raise = sites => confirm({
  title: 'Raise levels', label: 'Raise for good', path: 'levels', request: () => ({sites}), done: reread,
  note: `This raises ${names(sites)}. A site that is raised cannot return to an older version of Lodestar.`,
});

export function levelsCard() {
  const sites = read('levels');
  if (!sites) return null;
  const top = Math.max(...sites.map(site => Math.max(site.level, site.programs))), behind = sites.filter(site => site.level < top || site.note);
  const ready = behind.filter(site => site.level < top && !site.obstacle).map(site => site.site);
  return card('Levels', hasRole('admin') && ready.length > 0 && button('Raise those that are ready', () => raise(ready)),
    behind.length === 0 ? h('p', muted(`Every site is at level ${top}.`)) : fold('levels', behind, 20, shown => table(shown, site => site.site, {
      'Site': site => site.site, 'Role': site => site.role, 'Level#': site => site.level, 'Its programs#': site => site.programs || muted('no report'),
      'Note': site => site.note,
    })));
}
