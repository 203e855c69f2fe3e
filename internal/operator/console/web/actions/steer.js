// The actions that change a saved generation. rows are those of one generation.

import {names, sentence} from '../format.js';
import {follow} from '../live.js';
import {warning} from '../parts.js';
import {confirm, targeting} from './confirm.js';
import {clustersOf, picker, priorityField} from './form.js';

const subject = ([row]) => ({app: row.app, generation: row.desired.generation});
const titled = (label, [row]) => `${label}: generation ${row.desired.generation} of ${row.app}`;

function steer(rows, verb, label, note, values) {
  const chosen = new Set(rows.map(row => row.cluster));
  confirm({
    title: titled(label, rows), label, note, path: 'steerings',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), values && priorityField(values)],
    request: () => targeting(chosen, {verb, ...subject(rows), ...values}),
  });
}

export const pause = rows => steer(rows, 'pause', 'Pause', 'A pause races the release. It cannot stop a rollout that has begun by the time it arrives.');
export const resume = rows => steer(rows, 'resume', 'Resume', 'The generation begins once this and its release have arrived.');

export const waive = rows => steer(rows, 'waive', 'Waive',
  `It then no longer waits for required generation ${names([...new Set(rows.map(row => row.behind))])}. Do this only if its release needs nothing that this would have done.`);

export const breakFreeze = rows => steer(rows, 'break-freeze', 'Break the freeze', 'It then begins in a freeze, or outside its window. This is audited.');

export const reprioritise = rows => steer(rows, 'reprioritise', 'Change priority',
  'It goes ahead of every release of a lower priority on its links, and may delay them.', {priority: rows[0].desired.priority === 'urgent' ? 'routine' : 'urgent'});

export function promoteWave(rows, wave) {
  function stillNext() {
    const queued = new Set((follow({app: rows[0].app}) ?? rows).filter(row => row.queued).map(row => row.cluster));
    return rows.every(row => queued.has(row.cluster));
  }
  confirm({
    title: titled('Promote', rows), label: 'Open the wave', path: 'steerings',
    note: `This lets it begin on ${names(rows.map(row => row.cluster), 12)}, whatever the earlier waves have reported. ${sentence(rows[0].pending)}.`,
    fields: () => !stillNext() && warning('That wave has opened meanwhile.'),
    request: () => stillNext() ? {verb: 'next-wave', wave, ...subject(rows)} : null,
  });
}
