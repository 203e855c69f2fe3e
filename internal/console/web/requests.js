// One-off requests and their answers.

import {withQuery} from './api.js';
import {h} from './dom.js';
import {sentence} from './format.js';
import {read} from './live.js';
import {badge, button, card, logs, muted, table, when} from './parts.js';
import {refine, route} from './route.js';

const describe = request => `${sentence(request.action)}${request.app ? ` of ${request.app}` : ''}${request.machine === undefined ? '' : `, machine ${request.machine}`}`;

// requestsCard lists the latest for an app or for a cluster, and opens the one in the address.
export function requestsCard({app, cluster}) {
  const list = read(withQuery('requests', {app, limit: app ? 5 : 50}), app)?.filter(request => !cluster || request.clusters.some(answer => answer.name === cluster)).slice(0, 5);
  if (!list?.length) return null;
  const id = Number(route().query.request), opened = id > 0 && read(withQuery('requests', {from: id, limit: 1}), app)?.find(request => request.id === id);
  return card('Logs and other requests', null,
    table(list, request => request.id, {
      'Request': describe, 'Saved': request => [when(request.time), muted(` by ${request.by}`)],
      'Answered': request => `${request.clusters.filter(answer => answer.time).length} of ${request.clusters.length}`,
      '': request => button(request.id === id ? 'Hide' : 'Show', () => refine({request: request.id === id ? '' : request.id}), {key: 'toggle', 'aria-expanded': String(request.id === id)}),
    }, request => ({class: request.id === id && 'chosen'})),
    opened && opened.clusters.map(answer));
}

function answer({name, time, due, problem, logs: lines}) {
  if (!time) return h('div.answer', {key: name}, h('b', name), ' ', badge('pending'), due ? [' The answer is due at ', when(due)] : ' No contact is planned.');
  return h('div.answer', {key: name}, h('b', name), ' ', problem ? badge('failed', problem) : badge('running', 'Done'), ' as of ', when(time), logs(lines));
}
