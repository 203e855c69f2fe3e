// What happened at one site, and what is running short there.

import {confirm} from '../actions/confirm.js';
import {withQuery} from '../api.js';
import {h} from '../dom.js';
import {clock, hour, instant, iso, minute, sentence} from '../format.js';
import {now, readIfAny} from '../live.js';
import {badge, button, card, choice, empty, fold, heading, muted, table, when} from '../parts.js';
import {plots} from '../plot.js';
import {href, refine} from '../route.js';

const spans = [['24', '24 hours'], ['1', '1 hour'], ['6', '6 hours'], ['168', '7 days'], ['720', '30 days']];
const mostMarks = 100;

const kinds = {
  'exit': ['failed', 'Exit'], 'out-of-memory': ['failed', 'Out of memory'], 'unhealthy': ['degraded', 'Unhealthy'], 'healthy': ['running', 'Healthy'],
  'printed': ['degraded', 'Log'], 'unsent': ['degraded', 'Log'],
  'outage': ['down', 'Outage'], 'run': ['running', 'Run'], 'run-failed': ['failed', 'Run'], 'machine-down': ['degraded', 'Machine'], 'machine-up': ['running', 'Machine'],
  'crew': ['halted', 'Crew'], 'duty': ['halted', 'Machine'], 'warning': ['degraded', 'Warning'], 'generation': ['rolling-out', 'Generation'], 'gap': ['removed', 'Gap'],
};
const kindOf = event => Object.hasOwn(kinds, event.kind) ? kinds[event.kind] : ['removed', event.kind];

function completeness({note, completeTo, moreDue}) {
  if (note) return muted(`Only its rollouts are known: ${note}.`);
  return muted(completeTo ? ['Complete to ', when(completeTo), '. '] : 'No logbook has come. Over a paid or metered link, only the summary does. ',
    !moreDue ? 'No contact is planned.' : instant(moreDue) < now() + minute ? 'It is in contact.' : ['More can come at ', when(moreDue), '.']);
}

const askForDetail = (name, hours) => confirm({
  title: `Ask ${name} for each minute’s samples`, label: 'Ask', path: 'samples/detail',
  note: 'It sends unasked only each hour’s lowest and highest, and the minutes near an event. The rest of this span comes after a round trip, over a free link.',
  request: () => ({targets: {clusters: [name]}, sinceSeconds: hours * 3600}),
});

export function logbookPage(query) {
  const {name = '', app, source} = query, hours = Number((spans.find(([value]) => value === query.hours) ?? spans[0])[0]);
  const filters = {cluster: name, app, source, sinceSeconds: hours * 3600};
  const books = name && readIfAny(withQuery('events', filters)), samples = books && readIfAny(withQuery('samples', filters)), book = books?.[0];
  const narrow = (text, change) => h('a.nowrap', {href: href('logbook', {...query, ...change})}, text);
  const events = book?.events.toReversed() ?? [], to = now();
  const marks = events.map(event => ({time: event.time, look: kindOf(event)[0]})).filter(mark => ['failed', 'down', 'rolling-out'].includes(mark.look)).slice(0, mostMarks);
  return [
    heading(`Logbook of ${name}`,
      app && button(`Only ${app} ×`, () => refine({app: ''})), source && button(`Only ${source} ×`, () => refine({source: ''})), choice('hours', 'Span', spans),
      book && button('Ask for detail…', () => askForDetail(name, hours))),
    books === null && empty('There is no such site or app.'),
    samples && card('Samples', muted('Upright lines mark rollouts, and the latest of each failure.'), samples.length === 0 ? empty('No sample has come from this time.')
      : plots(samples, to - hours * hour, to, marks)),
    book && card('Events', completeness(book), events.length === 0 ? empty('No event has come from this time.') : fold('events', events, 50, shown => table(shown, event => `${event.time} ${event.kind} ${event.app}`, {
      'When': event => h('time', {title: iso(event.time)}, event.since && clock(event.since) !== clock(event.time) && `${clock(event.since)} to `, clock(event.time)),
      'Kind': event => badge(...kindOf(event)), 'App': event => event.app && narrow(event.app, {app: event.app}), 'Generation#': event => event.generation,
      'Where': event => event.sources?.map((one, i) => [i > 0 && ', ', one.includes('/') ? narrow(one, {source: one}) : one]), 'Times#': event => event.count > 1 && event.count,
      'What': event => [h('span.text', sentence(event.text)), event.tail && h('details', h('summary', 'Its last lines'), h('figure.log', h('pre', {tabindex: 0}, event.tail)))],
    })), book.earlier && h('p', muted('Earlier events are left out.'))),
  ];
}
