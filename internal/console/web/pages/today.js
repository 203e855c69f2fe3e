// What needs a person, what lands next, and the contacts that will carry it.

import {h} from '../dom.js';
import {byName, clock, count, names, relative, size} from '../format.js';
import {now, read, rows} from '../live.js';
import {age, appLink, badge, card, clusterLink, empty, filter, fold, heading, muted, priority, table, warning, when} from '../parts.js';
import {href, matcher} from '../route.js';
import {failsMeanwhile, needsAttention, observedState, reasonOf, stateOf, states, underWay} from '../state.js';
import {lanes, legend, readContacts, timeline} from '../timeline.js';
import {troubles} from './fleet.js';

const hoursAhead = 12, listed = 7;

export function todayPage(query) {
  const wanted = matcher(query.apps), mine = rows().filter(row => wanted(row.app));
  const clusters = read('clusters'), contacts = readContacts(hoursAhead);
  const coming = mine.filter(underWay), attention = mine.filter(needsAttention);
  return [
    heading('Today', filter('apps', 'Filter apps')),
    tiles(query, mine, attention, coming, clusters, contacts),
    h('div.columns', attentionCard(attention, clusters ?? []), landingCard(coming)),
    contacts && clusters && card(`The next ${hoursAhead} hours`, [legend(), h('a', {href: href('contacts')}, 'All contacts')],
      timeline(lanes(contacts, clusters).filter(lane => lane.from === 'ground' || lane.contacts.some(contact => contact.cargo?.some(item => wanted(item.app)))), hoursAhead)),
  ];
}

function tiles(query, all, attention, coming, clusters, contacts) {
  const tile = (link, value, title, note, tone) => h('a.tile', {href: link, class: tone}, h('span.muted', title), h('b', value), h('span', note));
  const apps = show => href('apps', {apps: query.apps, show});
  const tally = list => [...Map.groupBy(list, alarmOf)].map(([state, found]) => `${found.length} ${states[state].word.toLowerCase()}`).join(', ');
  const silent = clusters?.filter(cluster => !cluster.observed || cluster.observed.overdue);
  const uplink = contacts?.find(contact => contact.from === 'ground' && Date.parse(contact.end) > now());
  const open = uplink && Date.parse(uplink.start) <= now();
  return h('div.tiles',
    tile(apps('attention'), attention.length, 'Need attention', tally(attention) || 'nothing reported', attention.length > 0 && 'failed'),
    tile(apps('moving'), coming.length, 'Under way', `${coming.filter(row => row.desired.priority === 'urgent').length} urgent`, 'pending'),
    tile(apps(), all.filter(row => row.observed && observedState(row.observed) === 'running').length, 'Last reported healthy', `of ${count(all.filter(row => stateOf(row) !== 'removed').length, 'installation')}`, 'running'),
    clusters && tile(href('fleet'), `${clusters.length - silent.length} of ${clusters.length}`, 'Clusters reporting on time',
      silent.length > 0 ? `not ${names(silent.map(cluster => cluster.name), 2)}` : 'none is overdue', silent.length > 0 && 'halted'),
    contacts && tile(href('queue'), uplink ? (open ? 'Open now' : relative(uplink.start)) : 'None', 'Next uplink',
      uplink ? `to ${uplink.to} until ${clock(uplink.end)}, ${size(uplink.booked)} booked` : `in the next ${hoursAhead} hours`));
}

const alarmOf = row => failsMeanwhile(row) && !row.halted ? observedState(row.observed) : stateOf(row);

function attentionCard(attention, clusters) {
  const order = Object.keys(states);
  const reason = row => row.halted ? reasonOf(row) : [
    row.observed.reason || (row.observed.state === 'failed' ? 'its cause has not come yet' : `${row.observed.healthy} of ${row.observed.replicas} healthy`),
    failsMeanwhile(row) && `generation ${row.desired.generation} is pending`,
  ].filter(Boolean).join('; ');
  const apps = [...Map.groupBy(attention, row => `${row.app} ${alarmOf(row)} ${reason(row)}`)]
    .sort(([a, [x]], [b, [y]]) => order.indexOf(alarmOf(x)) - order.indexOf(alarmOf(y)) || byName(a, b))
    .map(([key, group]) => ({
      key, mark: badge(alarmOf(group[0])), why: reason(group[0]),
      what: [appLink(group[0].app, group[0].cluster), muted(` on ${names(group.map(row => row.cluster), 1)}`)],
      seen: group.map(row => row.observed).reduce((a, b) => a && b && (a.taken < b.taken ? a : b)),
    }));
  const sites = clusters.filter(cluster => troubles(cluster).length > 0).map(cluster =>
    ({key: cluster.name, mark: warning('Cluster'), what: clusterLink(cluster.name), why: troubles(cluster).join('; '), seen: cluster.observed}));
  const items = [...apps, ...sites];
  return card('Needs attention', null, items.length === 0 ? empty('Nothing in the latest reports needs a person.') : fold('attention', items, listed, shown =>
    table(shown, item => item.key, {
      'State': item => item.mark, 'What': item => h('span.nowrap', item.what),
      'Why': item => h('span.clip', {title: item.why}, item.why), 'Reported': item => age(item.seen),
    })));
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
