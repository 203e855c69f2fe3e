// The times in which clusters are frozen.

import {confirm, targeting} from './actions/confirm.js';
import {input, messageField} from './actions/form.js';
import {withQuery} from './api.js';
import {hasRole, read, reread} from './live.js';
import {badge, button, card, clusterLink, empty, fold, table, warning, when} from './parts.js';

const inUTC = time => time ? `${time}:00Z` : undefined;

function freeze(cluster) {
  const values = {};
  confirm({
    title: `Freeze ${cluster}`, label: 'Freeze', path: 'freezes', done: reread,
    note: 'No generation begins in that time, and no app is restarted. Releases still travel, and healing, reverts and scheduled jobs go on.',
    fields: () => [
      input(values, 'from', 'From (UTC), or now', {type: 'datetime-local'}), input(values, 'until', 'Until (UTC)', {type: 'datetime-local', required: true}), messageField(values),
    ],
    request: () => values.until ? targeting(new Set([cluster]), {from: inUTC(values.from), until: inUTC(values.until), message: values.message}) : null,
  });
}

const lift = row => confirm({
  title: `Lift freeze ${row.id} on ${row.cluster}`, label: 'Lift', path: 'freezes', done: reread,
  note: 'What waits for it begins when the lift arrives.', request: () => targeting(new Set([row.cluster]), {lift: row.id}),
});

function state(row) {
  if (row.confirmed) return badge('running', 'Confirmed');
  if (!row.reaches) return warning(`${row.lifted ? 'lifted, but ' : ''}no contact is planned`);
  if (row.lifted) return ['The lift is due there ', when(row.reaches)];
  const late = time => Date.parse(time) > Date.parse(row.from);
  return ['Due there ', when(row.reaches), ' ', late(row.reaches) ? warning('late') : late(row.cautious) && warning('late if a window fails')];
}

// freezesCard shows one cluster's, or all.
export function freezesCard(cluster) {
  const rows = read(cluster ? withQuery('freezes', {cluster}) : 'freezes'), mayFreeze = cluster && hasRole('admin');
  if (!rows || rows.length === 0 && !mayFreeze) return null;
  return card('Freezes', mayFreeze && button('Freeze…', () => freeze(cluster)), rows.length === 0 ? empty('None is ahead.') :
    fold('freezes', rows, 20, shown => table(shown, row => `${row.id}/${row.cluster}`, {
      'Freeze#': row => row.id, 'Cluster': !cluster && (row => clusterLink(row.cluster)), 'From': row => when(row.from), 'Until': row => when(row.until),
      'By': row => row.by, 'Why': row => row.message, 'State': state, 'End early': hasRole('admin') && (row => !row.lifted && button('Lift…', () => lift(row))),
    })));
}
