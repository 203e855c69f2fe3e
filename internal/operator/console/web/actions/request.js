// One-off requests, whose answers take a round trip.

import {post} from '../api.js';
import {refine} from '../route.js';
import {confirm, targeting} from './confirm.js';
import {checkbox, clustersOf, freezeField, input, picker, select} from './form.js';

export const oneOff = {path: 'requests', done: saved => refine({request: saved.id, requests: ''})};

export function askForLogs(rows, chosen) {
  const [row] = rows, values = {budget: '4096'};
  confirm({
    ...oneOff, title: `Ask for the logs of ${row.app}`, label: 'Ask', note: 'The answer takes a round trip. A failed generation sends its log unasked.',
    fields: () => [
      picker('Clusters', clustersOf(rows), chosen), select(values, 'budget', 'From each cluster', [['4096', '4 KiB'], ['32768', '32 KiB']]),
      input(values, 'machine', 'Only this machine', {type: 'number', min: 0, placeholder: 'all'}), checkbox(values, 'hook', 'The latest hook’s log, not the instances’'),
    ],
    request: () => targeting(chosen, {action: 'logs', app: row.app, budget: Number(values.budget), hook: values.hook, machine: values.machine ? Number(values.machine) : undefined}),
  });
}

export function askForFile(rows, chosen) {
  const [row] = rows, values = {};
  confirm({
    ...oneOff, title: `Fetch a file of ${row.app}`, label: 'Fetch', note: 'It takes a round trip. The file may hold 1 GiB.',
    fields: () => [
      picker('Clusters', clustersOf(rows), chosen), input(values, 'path', 'Path in the data directory', {required: true}),
      input(values, 'machine', 'From this machine', {type: 'number', min: 0, placeholder: 'the one that changed it last'}),
    ],
    request: () => values.path ? targeting(chosen, {action: 'fetch', app: row.app, path: values.path, machine: values.machine ? Number(values.machine) : undefined}) : null,
  });
}

export function restart(rows, chosen) {
  const [row] = rows, values = {};
  confirm({
    ...oneOff, title: `Restart ${row.app}`, label: 'Restart', note: 'The instances are replaced as in a rollout, with no hook.',
    fields: () => [picker('Clusters', clustersOf(rows), chosen), freezeField(values)],
    request: () => targeting(chosen, {action: 'restart', app: row.app, ...values}),
  });
}

export const discardFetch = request => confirm({
  title: `Discard request ${request.id}`, label: 'Discard', path: 'discards', request: () => ({request: request.id}), deliver: () => post('discards', {request: request.id}),
  note: `This ends the fetch of ${request.path}, and deletes what the ground has of it.`,
});
