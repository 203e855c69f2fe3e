// What is booked on each link, in the order of sending. The link that opens first comes first.

import {reprioritise} from '../actions/steer.js';
import {cancel} from '../actions/submit.js';
import {h} from '../dom.js';
import {count, size} from '../format.js';
import {anyApp, deploys, live, read, teamOf} from '../live.js';
import {appLink, button, card, empty, filter, fold, heading, meter, muted, priority, table, when} from '../parts.js';
import {matcher} from '../route.js';
import {allowing} from '../state.js';
import {linkName, loadOf, servedBy, servedLinks} from '../timeline.js';

export function queuePage(query) {
  const wanted = matcher(query.find), queue = read('queue', anyApp);
  const links = queue?.map(link => ({link, cargo: link.cargo.filter(item => wanted(item.app, teamOf(item.app), ...servedBy(item), link.from, link.to))}))
    .filter(({cargo}) => cargo.length > 0 || !query.find).sort((a, b) => Date.parse(a.link.next) - Date.parse(b.link.next));
  const largest = Math.max(...links?.map(({link}) => link.bytes) ?? []);
  return [
    heading('Queue', filter('find', 'Filter apps or sites')),
    links?.length === 0 && empty(query.find ? 'Nothing that matches is waiting.' : 'No link has a backlog.'),
    h('div.columns', links?.map(({link, cargo}) => backlog(link, cargo, largest))),
  ];
}

function backlog(link, cargo, largest) {
  const rowsOf = item => servedBy(item).map(cluster => live.apps.get(item.app)?.get(cluster)).filter(Boolean);
  const latest = item => rowsOf(item).every(row => row.eta) && rowsOf(item).map(row => row.eta).sort().at(-1);
  return card(linkName(link), `${size(link.bytes)} in ${count(link.cargo.length, 'release')}`,
    meter(largest, loadOf(link.bytes, link.cargo)),
    h('p', muted('Starts '), when(link.next), muted(' · clear by '), when(link.clear)),
    fold(linkName(link), cargo, 5, shown => table(shown, item => `${item.app} ${item.cluster}`, {
      'App': item => appLink(item.app, item.cluster), 'For': servedLinks,
      'Priority': item => priority(item.priority), 'Bytes#': item => size(item.bytes), 'Should run': item => latest(item) && when(latest(item)),
      '': deploys() && (item => [...Map.groupBy(allowing('reprioritise', rowsOf(item)), row => row.desired.generation).values()].map(steering)),
    })));
}

function steering(rows) {
  const what = `${rows[0].app} on ${rows.map(row => row.cluster).join(', ')}`, slow = rows.filter(row => row.desired.priority !== 'urgent');
  return h('span.actions',
    slow.length > 0 && button('Promote', () => reprioritise(slow), {'aria-label': `Promote ${what}`}),
    allowing('cancel', rows).length > 0 && button('Cancel', () => cancel(rows), {'aria-label': `Cancel ${what}`}));
}
