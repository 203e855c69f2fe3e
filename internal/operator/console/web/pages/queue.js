// What is booked on each link, in the order of sending. The link that opens first comes first.

import {reprioritise} from '../actions/steer.js';
import {cancel} from '../actions/submit.js';
import {h} from '../dom.js';
import {count, size} from '../format.js';
import {anyApp, deploys, follow, isLarge, read, search} from '../live.js';
import {appLink, button, card, empty, filter, fold, heading, meter, muted, priority, table, when} from '../parts.js';
import {matcher} from '../route.js';
import {allowing} from '../state.js';
import {linkName, loadOf, servedBy, servedLinks} from '../timeline.js';

// Of a large fleet, only the longest backlogs come, each with its first releases.
const mostLinks = 20, mostCargo = 20;

export function queuePage(query) {
  const large = isLarge(), rows = large === false && follow({}), apps = Map.groupBy(rows || [], row => row.app);
  const queue = large ? search('queue', {find: query.find, links: mostLinks, cargo: mostCargo}) : large === false && read('queue', anyApp);
  const wanted = matcher(large ? '' : query.find), teamOf = app => apps.get(app)?.find(row => row.team)?.team;
  const links = (queue || undefined)?.map(link => ({link, cargo: link.cargo.filter(item => wanted(item.app, teamOf(item.app), ...servedBy(item), link.from, link.to))}))
    .filter(({cargo}) => cargo.length > 0 || !query.find).sort((a, b) => Date.parse(a.link.next) - Date.parse(b.link.next));
  const largest = Math.max(...links?.map(({link}) => link.bytes) ?? []);
  return [
    heading('Queue', filter('find', 'Filter apps or sites')),
    large && links?.length > 0 && h('p.muted', links.length === mostLinks && `These are the ${mostLinks} links that will be last to clear. `, 'To promote or cancel a release, open its app.'),
    links?.length === 0 && empty(query.find ? 'Nothing that matches is waiting.' : 'No link has a backlog.'),
    h('div.columns', links?.map(({link, cargo}) => backlog(link, cargo, largest, rows && apps))),
  ];
}

// apps has each app's rows of status, unless there are too many.
function backlog(link, cargo, largest, apps) {
  const rowsOf = item => apps.get(item.app)?.filter(row => servedBy(item).includes(row.cluster)) ?? [];
  const latest = item => rowsOf(item).every(row => row.eta) && rowsOf(item).map(row => row.eta).sort().at(-1);
  return card(linkName(link), `${size(link.bytes)} in ${count(link.cargo.length + (link.moreCargo ?? 0), 'release')}`,
    meter(largest, loadOf(link.bytes, link.cargo)),
    h('p', muted('Starts '), when(link.next), muted(' · clear by '), when(link.clear)),
    fold(linkName(link), cargo, 5, shown => table(shown, item => `${item.app} ${item.cluster}`, {
      'App': item => appLink(item.app, item.cluster), 'For': servedLinks,
      'Priority': item => priority(item.priority), 'Bytes#': item => size(item.bytes), 'Should run': apps && (item => latest(item) && [rowsOf(item).some(row => row.desired.removal && row.eta === latest(item)) && 'its removal, ', when(latest(item))]),
      '': apps && deploys() && (item => [...Map.groupBy(allowing('reprioritise', rowsOf(item)), row => row.desired.generation).values()].map(steering)),
    })));
}

function steering(rows) {
  const what = `${rows[0].app} on ${rows.map(row => row.cluster).join(', ')}`, slow = rows.filter(row => row.desired.priority !== 'urgent');
  return h('span.actions',
    slow.length > 0 && button('Promote', () => reprioritise(slow), {'aria-label': `Promote ${what}`}),
    allowing('cancel', rows).length > 0 && button('Cancel', () => cancel(rows), {'aria-label': `Cancel ${what}`}));
}
