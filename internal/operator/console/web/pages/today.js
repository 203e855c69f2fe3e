// What needs a person, what lands next, and the contacts that will carry it.

import {alertsTable, readAlerts, tally} from '../alerts.js';
import {h} from '../dom.js';
import {clock, count, figure, isEndless, relative, size} from '../format.js';
import {anyApp, connected, isLarge, now, read, readSummary, search} from '../live.js';
import {appLink, card, empty, filter, fold, heading, landing, muted, priority, table} from '../parts.js';
import {rolloutsTable} from '../rollouts.js';
import {href} from '../route.js';
import {lanes, legend, readContacts, timeline} from '../timeline.js';

const hoursAhead = 12, listed = 7;

export function todayPage({apps}) {
  const summary = apps ? search('summary', {apps}) ?? readSummary() : readSummary(anyApp), alerts = apps ? search('summary/alerts', {apps}) ?? readAlerts() : readAlerts();
  // A large fleet has too many contacts to draw, and its rollouts take their place.
  const large = isLarge(), contacts = large === false && readContacts(hoursAhead);
  return [
    heading('Today', filter('apps', 'Filter apps or teams')),
    tiles(apps, summary, alerts, contacts),
    large ? [attentionCard(apps, alerts), rolloutsCard(apps, summary), summary.landings?.ahead > 0 && landingCard(summary)]
      : h('div.columns', attentionCard(apps, alerts), summary && (summary.landings ? landingCard(summary) : rolloutsCard(apps, summary))),
    contacts && contactsCard(apps, contacts),
  ];
}

function tiles(apps, summary, alerts, contacts) {
  const tile = (link, value, title, note, tone) => h(link ? 'a.tile' : 'div.tile', {href: link, class: tone}, h('span.muted', title), h('b', value), h('span', note));
  const uplink = contacts && contacts.find(contact => contact.from === 'ground' && Date.parse(contact.end) > now());
  const open = uplink && Date.parse(uplink.start) <= now();
  return h('div.tiles',
    tile(null, alerts ? figure(alerts.total) : '?', 'Need attention', alerts ? tally(alerts) || 'nothing reported' : 'not known yet', alerts?.total > 0 && 'failed'),
    summary && [
      tile(href('apps', {apps, show: 'moving'}), figure(summary.moving), 'Under way', `${figure(summary.urgent)} urgent`, 'pending'),
      tile(href('apps', {apps}), figure(summary.healthy), 'Last reported healthy', `of ${count(summary.rows - (summary.states.removed ?? 0), 'installation')}`, 'running'),
      tile(href('fleet'), `${figure(summary.clusters - summary.silent)} of ${figure(summary.clusters)}`, 'Clusters reporting on time', silentText(summary), summary.silent > 0 && 'halted'),
    ],
    contacts && tile(href('queue'), uplink ? (open ? 'Open now' : relative(uplink.start)) : 'None', 'Next uplink',
      uplink ? `to ${uplink.to}${isEndless(uplink) ? '' : ` until ${clock(uplink.end)}`}, ${size(uplink.booked)} booked` : `in the next ${hoursAhead} hours`));
}

const silentText = ({silent, someSilent}) =>
  silent === 0 ? 'none is overdue' : `not ${someSilent.join(', ')}${silent > someSilent.length ? ` and ${figure(silent - someSilent.length)} more` : ''}`;

function attentionCard(apps, alerts) {
  const quiet = !alerts ? 'The ground has not said yet what needs a person.'
    : connected() ? 'Nothing in the latest reports needs a person.' : 'Nothing needed a person when the ground last answered.';
  const unlisted = alerts && alerts.total - alerts.items.length;
  return card('Needs attention', alerts?.items.some(alert => alert.app) && h('a', {href: href('apps', {apps, show: 'attention'})}, 'These apps in the grid'),
    alerts?.total > 0 ? alertsTable(alerts.items, listed) : empty(quiet),
    unlisted > 0 && h('p.muted', `These are the first of each kind. Filter by app, or see Apps and Fleet, for the other ${figure(unlisted)}.`));
}

const rolloutsCard = (apps, {rollouts, unfinished}) => card('Under way', unfinished > rollouts.length && h('a', {href: href('apps', {apps, show: 'moving'})}, `All ${figure(unfinished)}`),
  rollouts.length === 0 ? empty('No release is under way.') : fold('rollouts', rollouts, listed, shown => rolloutsTable(shown, true)));

function landingCard({landings: {ahead, due, untimed, next}}) {
  const notes = [ahead > next.length && `${ahead - next.length} later`, due > 0 && `${due} due and not yet confirmed`, untimed > 0 && `${untimed} with no time yet`].filter(Boolean).join(', ');
  return card('Landing next', notes && h('a', {href: href('apps', {show: 'moving'})}, notes),
    ahead === 0 ? empty('No release has a landing ahead.') : fold('landing', next, listed, shown => table(shown, row => `${row.app} ${row.cluster}`, {
      'Should run': landing,
      'What': row => h('span.nowrap', appLink(row.app, row.cluster), muted(` on ${row.cluster}`)),
      'Generation#': row => row.desired.generation, 'Priority': row => priority(row.desired.priority),
    })));
}

function contactsCard(apps, contacts) {
  const clusters = read('clusters'), mine = apps && new Set(search('summary/apps', {apps, show: 'moving', limit: 500})?.items.map(item => item.app));
  const carries = lane => lane.contacts.some(contact => contact.cargo?.some(item => !mine || mine.has(item.app)));
  return clusters && card(`The next ${hoursAhead} hours`, [legend(), h('a', {href: href('contacts')}, 'All contacts')],
    timeline(lanes(contacts, clusters).filter(lane => lane.from === 'ground' || carries(lane)), hoursAhead));
}
