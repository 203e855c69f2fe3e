// The apps that one apply saved together, and their rollback.

import {withQuery} from '../api.js';
import {h} from '../dom.js';
import {names} from '../format.js';
import {anyApp, read} from '../live.js';
import {badge, table} from '../parts.js';
import {confirm} from './confirm.js';
import {messageField} from './form.js';

const outcomes = member => [...Map.groupBy(member.clusters, outcome => outcome.state)]
  .map(([state, same]) => h('div', {key: state}, badge(state), ' ', names(same.map(outcome => outcome.name))));

export function rollBackChange(change) {
  const values = {};
  confirm({
    title: `Change ${change}`, label: 'Roll back the change', path: 'changes',
    note: 'These were saved together. A rollback undoes them all, and removes what they installed. A job with no schedule is not undone.',
    fields: () => [
      table(read(withQuery('changes', {change}), anyApp)?.apps ?? [], member => `${member.app} ${member.generation}`, {
        'App': member => member.app, 'Generation#': member => member.generation, 'Action': member => member.action, 'Outcome': outcomes,
      }),
      messageField(values),
    ],
    request: () => ({undo: {change}, message: values.message}),
  });
}
