// One-off requests and their answers.

import {discardFetch} from './actions/request.js';
import {withQuery} from './api.js';
import {h} from './dom.js';
import {download} from './download.js';
import {sentence, size} from './format.js';
import {anyApp, deploys, read} from './live.js';
import {badge, button, card, fold, logs, muted, pager, table, warning, when} from './parts.js';
import {refine, route} from './route.js';

const describe = request => `${sentence(request.action)}${request.app ? ` of ${request.app}` : ''}${request.path ? `: ${request.path}` : ''}${request.machine === undefined ? '' : `, machine ${request.machine}`}`;

const listed = 5;

// requestsCard lists those of an app or of a cluster, and opens the one in the address.
export function requestsCard({app, cluster}) {
  const from = route().query.requests, found = read(withQuery('requests', {app, cluster, from, limit: listed + 1}), anyApp);
  if (!found || found.length === 0 && !from) return null;
  const list = found.slice(0, listed);
  const id = Number(route().query.request), opened = id > 0 && read(withQuery('requests', {from: id, limit: 1}), anyApp)?.find(request => request.id === id);
  return card('Logs and other requests', null,
    table(list, request => request.id, {
      'Request': describe, 'Saved': request => [when(request.time), muted(` by ${request.by}`)],
      'Answered': request => `${request.clusters.filter(answer => answer.time).length} of ${request.clusters.length}`,
      'Outcome': request => request.clusters.some(answer => answer.problem) && badge('failed'),
      '': request => button(request.id === id ? 'Hide' : 'Show', () => refine({request: request.id === id ? '' : request.id}), {key: 'toggle', 'aria-expanded': String(request.id === id)}),
    }, request => ({class: request.id === id && 'chosen'})),
    opened && fold('answers', opened.clusters.toSorted((a, b) => Boolean(b.problem) - Boolean(a.problem)), 50, shown => shown.map(one => answer(opened, one))),
    opened?.action === 'fetch' && deploys() && h('p', button('Discard', () => discardFetch(opened))), pager(found[listed]?.id, 'requests', ' requests'));
}

function answer(request, {name, time, due, problem, note, logs: lines, file, percent}) {
  if (percent) return h('div.answer', {key: name}, h('b', name), ' ', badge('pending'), ` ${percent}% of the file has come.`);
  if (!time) return h('div.answer', {key: name}, h('b', name), ' ', badge('pending'), due ? [' The answer is due at ', when(due)] : ' No contact is planned.', note && h('p', warning(sentence(note))));
  return h('div.answer', {key: name}, h('b', name), ' ', problem ? badge('failed', problem) : badge(note ? 'degraded' : 'running', 'Done'), ' as of ', when(time), note && h('p', warning(sentence(note))), logs(lines),
    file && [` ${size(file.size)} from machine ${file.machine} `, button('Download', () => download(request, name))]);
}
