// What needs a person, what lands next, and the contacts that will carry it.

import {alertsTable, readAlerts, tally} from '../alerts.js';
import {h} from '../dom.js';
import {clock, count, names, relative, size} from '../format.js';
import {connected, now, read, rows, teamOf} from '../live.js';
import {appLink, card, empty, filter, fold, heading, muted, priority, table, when} from '../parts.js';
import {appMatcher, href} from '../route.js';
import {observedState, stateOf, underWay} from '../state.js';
import {lanes, legend, readContacts, timeline} from '../timeline.js';

const hoursAhead = 12, listed = 7;

export function todayPage(query) {
  const matches = appMatcher(query.apps), wanted = app => matches({app, team: teamOf(app)}), mine = rows().filter(matches);
  const clusters = read('clusters'), contacts = readContacts(hoursAhead);
  const coming = mine.filter(underWay), alerts = readAlerts()?.filter(alert => !alert.app || wanted(alert.app));
  return [
    heading('Today', filter('apps', 'Filter apps or teams')),
    tiles(query, mine, alerts, coming, clusters, contacts),
    h('div.columns', attentionCard(query, alerts), landingCard(coming)),
    contacts && clusters && card(`The next ${hoursAhead} hours`, [legend(), h('a', {href: href('contacts')}, 'All contacts')],
      timeline(lanes(contacts, clusters).filter(lane => lane.from === 'ground' || lane.contacts.some(contact => contact.cargo?.some(item => wanted(item.app)))), hoursAhead)),
  ];
}

function tiles(query, all, alerts, coming, clusters, contacts) {
  const tile = (link, value, title, note, tone) => h(link ? 'a.tile' : 'div.tile', {href: link, class: tone}, h('span.muted', title), h('b', value), h('span', note));
  const apps = show => href('apps', {apps: query.apps, show});
  const silent = clusters?.filter(cluster => !cluster.observed || cluster.observed.overdue);
  const uplink = contacts?.find(contact => contact.from === 'ground' && Date.parse(contact.end) > now());
  const open = uplink && Date.parse(uplink.start) <= now();
  return h('div.tiles',
    tile(null, alerts?.length ?? '?', 'Need attention', alerts ? tally(alerts) || 'nothing reported' : 'not known yet', alerts?.length > 0 && 'failed'),
    tile(apps('moving'), coming.length, 'Under way', `${coming.filter(row => row.desired.priority === 'urgent').length} urgent`, 'pending'),
    tile(apps(), all.filter(row => observedState(row) === 'running').length, 'Last reported healthy', `of ${count(all.filter(row => stateOf(row) !== 'removed').length, 'installation')}`, 'running'),
    clusters && tile(href('fleet'), `${clusters.length - silent.length} of ${clusters.length}`, 'Clusters reporting on time',
      silent.length > 0 ? `not ${names(silent.map(cluster => cluster.name), 2)}` : 'none is overdue', silent.length > 0 && 'halted'),
    contacts && tile(href('queue'), uplink ? (open ? 'Open now' : relative(uplink.start)) : 'None', 'Next uplink',
      uplink ? `to ${uplink.to} until ${clock(uplink.end)}, ${size(uplink.booked)} booked` : `in the next ${hoursAhead} hours`));
}

function attentionCard(query, alerts) {
  const quiet = !alerts ? 'The ground has not said yet what needs a person.'
    : connected() ? 'Nothing in the latest reports needs a person.' : 'Nothing needed a person when the ground last answered.';
  return card('Needs attention', alerts?.some(alert => alert.app) && h('a', {href: href('apps', {apps: query.apps, show: 'attention'})}, 'These apps in the grid'),
    alerts?.length > 0 ? alertsTable(alerts, listed) : empty(quiet));
}

function landingCard(coming) {
  const due = row => Date.parse(row.eta), ahead = coming.filter(row => due(row) > now()).sort((a, b) => due(a) - due(b));
  const unconfirmed = coming.filter(row => due(row) <= now()).length, unplanned = coming.length - ahead.length - unconfirmed;
  const notes = [unconfirmed > 0 && `${unconfirmed} due and not yet confirmed`, unplanned > 0 && `${unplanned} with no time yet`].filter(Boolean).join(', ');
  return card('Landing next', notes && h('a', {href: href('apps', {show: 'moving'})}, notes),
    ahead.length === 0 ? empty('No release has a landing ahead.') : fold('landing', ahead, listed, shown => table(shown, row => `${row.app} ${row.cluster}`, {
      'Should run': row => when(row.eta),
      'What': row => h('span.nowrap', appLink(row.app, row.cluster), muted(` on ${row.cluster}`)),
      'Generation#': row => row.desired.generation, 'Priority': row => priority(row.desired.priority),
    })));
}
