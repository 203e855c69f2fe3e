// The actions that make a generation with no upload.

import {confirm, targeting} from './confirm.js';
import {checkbox, clustersOf, messageField, picker, priorityField, select} from './form.js';

const abandonField = values => checkbox(values, 'abandon', 'Waive required generations that have not begun');

export function rollBack(rows, clusters, generation) {
  const {app} = rows[0], chosen = new Set(clusters), values = {to: generation ? 'generation' : 'previous', priority: 'urgent'};
  const choices = [['previous', 'what was intended before'], ['last-good', 'the last good release on each cluster']];
  if (generation) choices.unshift(['generation', `generation ${generation}`]);
  confirm({
    title: `Roll back ${app}`, label: 'Roll back', path: 'generations', note: 'A rollback is a new generation. It passes over any that is known to have failed.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), select(values, 'to', 'Back to', choices), priorityField(values), messageField(values), abandonField(values)],
    request: () => targeting(chosen, {
      action: 'rollback', app, priority: values.priority, message: values.message, abandon: values.abandon,
      to: values.to === 'generation' ? generation : undefined, lastGood: values.to === 'last-good',
    }),
  });
}

export function remove(rows) {
  const {app} = rows[0], chosen = new Set(), values = {};
  confirm({
    title: `Remove ${app}`, label: 'Remove', path: 'generations', note: 'This stops the app on the clusters that you choose.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), messageField(values), checkbox(values, 'purge', 'Delete its data too, for good'), abandonField(values)],
    request: () => targeting(chosen, {action: 'remove', app, ...values}),
  });
}

export function cancel(rows) {
  const {app} = rows[0], chosen = new Set(rows.map(row => row.cluster)), values = {};
  confirm({
    title: `Cancel the deploy of ${app}`, label: 'Cancel the deploy', path: 'generations',
    note: 'It may have arrived already, so this is a new generation: of what was intended before, or a removal of a first install.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), messageField(values), abandonField(values)],
    request: () => targeting(chosen, {action: 'cancel', app, ...values}),
  });
}
