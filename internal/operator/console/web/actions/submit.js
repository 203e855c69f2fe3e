// The actions that make a generation with no upload.

import {h} from '../dom.js';
import {names} from '../format.js';
import {confirm, targeting} from './confirm.js';
import {checkbox, clustersOf, freezeField, messageField, picker, priorityField, select} from './form.js';

const abandonField = values => checkbox(values, 'abandon', 'Waive required generations that have not finished, and what is stuck in Kubernetes');

// rollBack offers a generation of the history too, if it is given one.
export function rollBack(rows, ticked, entry) {
  const {app} = rows[0], generation = entry?.generation, chosen = new Set(ticked.map(row => row.cluster)), values = {to: entry ? 'generation' : 'previous', priority: 'urgent'};
  const choices = [['previous', 'what was intended before'], ['last-good', 'the last good release on each cluster']];
  if (entry) choices.unshift(['generation', `generation ${generation}`]);
  const failed = () => values.to === 'generation' ? entry.clusters.filter(outcome => outcome.state === 'failed') : [];
  const note = () => {
    if (failed().length > 0) return h('span.warning', {role: 'alert'}, `Generation ${generation} failed on ${names(failed().map(outcome => outcome.name))}: ${failed()[0].reason ?? 'its cause has not come'}. This sends it again.`);
    return `A rollback is a new generation.${values.to === 'previous' ? ' It passes over any that is known to have failed, and cancels a first install that is still held back.' : ''}`;
  };
  confirm({
    title: `Roll back ${app}`, label: () => failed().length > 0 ? 'Roll back anyway' : 'Roll back', path: 'generations', note,
    fields: () => [picker('Clusters', clustersOf(rows), chosen), select(values, 'to', 'Back to', choices), priorityField(values), messageField(values), abandonField(values), freezeField(values),
      values.to !== 'last-good' && checkbox(values, 'hotfix', 'Hotfix: where that release has not arrived, first go to the newest good one that has')],
    request: () => targeting(chosen, {
      action: 'rollback', app, priority: values.priority, message: values.message, abandon: values.abandon, breakFreeze: values.breakFreeze,
      to: values.to === 'generation' ? generation : undefined, lastGood: values.to === 'last-good',
      hotfix: values.hotfix && values.to !== 'last-good' ? {} : undefined,
    }),
  });
}

export function remove(rows) {
  const {app} = rows[0], chosen = new Set(), values = {};
  confirm({
    title: `Remove ${app}`, label: () => values.purge ? 'Remove, and delete its data' : 'Remove', path: 'generations',
    note: rows[0].files ? 'Apps that use these files run on with them, but their next generations wait.' : 'This stops the app on the clusters that you choose.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), messageField(values), checkbox(values, 'purge', 'Delete its data too, for good'), abandonField(values), freezeField(values)],
    request: () => targeting(chosen, {action: 'remove', app, ...values}),
  });
}

export function cancel(rows) {
  const {app} = rows[0], chosen = new Set(rows.map(row => row.cluster)), values = {};
  confirm({
    title: `Cancel the deploy of ${app}`, label: 'Cancel the deploy', path: 'generations',
    note: 'It may have arrived already, so this is a new generation: of what was intended before, or a removal of a first install.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), messageField(values), abandonField(values), freezeField(values)],
    request: () => targeting(chosen, {action: 'cancel', app, ...values}),
  });
}
