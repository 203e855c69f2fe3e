// What is booked on each link, in the order of sending. The link that opens first comes first.

import {reprioritise} from '../actions/steer.js';
import {cancel} from '../actions/submit.js';
import {h} from '../dom.js';
import {count, size} from '../format.js';
import {deploys, live, read} from '../live.js';
import {appLink, button, card, clusterLink, empty, filter, fold, heading, meter, muted, priority, table, when} from '../parts.js';
import {matcher} from '../route.js';
import {waits} from '../state.js';
import {linkName, loadOf} from '../timeline.js';

export function queuePage(query) {
  const wanted = matcher(query.find), queue = read('queue');
  const links = queue?.map(link => ({link, cargo: link.cargo.filter(item => wanted(item.app, item.cluster, link.from, link.to))}))
    .filter(({cargo}) => cargo.length > 0 || !query.find).sort((a, b) => Date.parse(a.link.next) - Date.parse(b.link.next));
  const largest = Math.max(...links?.map(({link}) => link.bytes) ?? []);
  return [
    heading('Queue', filter('find', 'Filter apps or sites')),
    links?.length === 0 && empty(query.find ? 'Nothing that matches is waiting.' : 'No link has a backlog.'),
    h('div.columns', links?.map(({link, cargo}) => backlog(link, cargo, largest))),
  ];
}

function backlog(link, cargo, largest) {
  const rowOf = item => live.apps.get(item.app)?.get(item.cluster);
  return card(linkName(link), `${size(link.bytes)} in ${count(link.cargo.length, 'release')}`,
    meter(largest, loadOf(link.bytes, link.cargo)),
    h('p', muted('Starts '), when(link.next), muted(' · clear by '), when(link.clear)),
    fold(linkName(link), cargo, 5, shown => table(shown, item => `${item.app} ${item.cluster}`, {
      'App': item => appLink(item.app, item.cluster), 'For': item => clusterLink(item.cluster),
      'Priority': item => priority(item.priority), 'Bytes#': item => size(item.bytes), 'Should run': item => rowOf(item)?.eta && when(rowOf(item).eta),
      '': deploys() && (item => rowOf(item) && waits(rowOf(item)) && steering(rowOf(item))),
    })));
}

const steering = row => h('span.actions',
  row.desired.priority !== 'urgent' && button('Promote', () => reprioritise([row]), {'aria-label': `Promote ${row.app} on ${row.cluster}`}),
  row.desired.action === 'deploy' && button('Cancel', () => cancel([row]), {'aria-label': `Cancel ${row.app} on ${row.cluster}`}));
