// Contacts as bars on one line for each link, filled with what they will carry.

import {withQuery} from './api.js';
import {closeDialog, openDialog} from './dialog.js';
import {h} from './dom.js';
import {byName, clock, count, date, day, hour, isEndless, minute, size, span, sum, timeOfDay} from './format.js';
import {anyApp, isLarge, now, read} from './live.js';
import {appLink, button, clusterLink, empty, meter, priorities, priority, table, when} from './parts.js';

// Of a large fleet's contacts, only so many releases come.
export const mostCargo = 20;

export const readContacts = (hours, site) => read(withQuery('contacts', {withinSeconds: hours * 3600, site, cargo: isLarge() && mostCargo}), anyApp);

const start = contact => Math.max(Date.parse(contact.start), now());
const end = contact => Date.parse(contact.end);
export const capacity = contact => (contact.real?.rate ?? contact.rate) * Math.max(end(contact) - start(contact), 1000) / 1000;
export const linkName = link => `${link.from} → ${link.to}`;

// Bytes cross a shared hop once, for all the clusters beyond it.
export const servedBy = item => [item.cluster, ...item.also ?? []].sort(byName);
export const servedLinks = item => [servedBy(item).map((cluster, i) => [i > 0 && ', ', clusterLink(cluster)]), item.moreClusters && ` and ${item.moreClusters} more`];

// loadOf splits bytes by priority. What the operator may not see counts as others'.
export function loadOf(bytes, cargo = []) {
  const load = Object.fromEntries(priorities.map(name => [name, sum(cargo, item => item.priority === name ? item.bytes : 0)]));
  return {...load, others: bytes - sum(cargo, item => item.bytes)};
}

// hops counts each site's links from the ground.
function hops(contacts) {
  const depths = new Map([['ground', 0]]), links = Map.groupBy(contacts, contact => contact.from);
  for (const [site, depth] of depths) {
    for (const {to} of links.get(site) ?? []) if (!depths.has(to)) depths.set(to, depth + 1);
  }
  return site => depths.get(site) ?? Infinity;
}

// lanes groups contacts by link, those nearest to the ground first.
export function lanes(contacts, clusters) {
  const depth = hops(contacts), named = new Set(clusters.map(cluster => cluster.name)), isCluster = site => named.has(site);
  const rank = site => site === 'ground' ? 0 : isCluster(site) ? 2 : 1;
  return [...Map.groupBy(contacts, linkName)].map(([name, list]) => {
    const {from, to} = list[0];
    const outbound = (rank(to) - rank(from) || depth(to) - depth(from) || 0) >= 0;
    return {name, from, to, contacts: list, outbound, booked: sum(list, contact => contact.booked)};
  }).sort((a, b) => Math.min(rank(a.from), rank(a.to), 1) - Math.min(rank(b.from), rank(b.to), 1) || byName(a.to, b.to) || byName(a.from, b.from));
}

export function timeline(lines, hours) {
  if (lines.length === 0) return empty(`No such contact is planned in the next ${hours} hours.`);
  const from = now(), length = hours * hour, share = time => Math.min((time - from) / length, 1);
  const step = [30 * minute, hour, 2 * hour, 6 * hour, 12 * hour].find(candidate => length / candidate <= 14) ?? day;
  const ticks = [];
  for (let time = Math.ceil(from / step) * step; time < from + length; time += step) ticks.push(time);
  const percent = value => `${(100 * value).toFixed(2)}%`;

  // A contact's cargo is named in the gap before the next one.
  function label(contact, next) {
    if (!contact.cargo) return null;
    const apps = [...new Set(contact.cargo.toSorted((a, b) => b.bytes - a.bytes).map(item => item.app))];
    const left = share(end(contact)), right = next ? share(start(next)) : 1;
    return right - left > 0.04 && h('span.cargo', {key: contact.start, 'aria-hidden': 'true', style: {left: percent(left), 'max-width': percent(right - left)}},
      apps.slice(0, 2).join(', '), apps.length > 2 && ` +${apps.length - 2}`);
  }

  function bar(contact) {
    const summary = `${linkName(contact)}, ${isEndless(contact) ? 'always open' : `${clock(contact.start)} to ${clock(contact.end)}`}: ` +
      `${size(contact.booked)} of ${size(capacity(contact))} booked, ${count((contact.cargo?.length ?? 0) + (contact.moreCargo ?? 0), 'release')}`;
    return h('button.contact', {
      key: contact.start, type: 'button', tabindex: -1, 'data-stop': true, title: summary, 'aria-label': summary, onclick: () => showContact(contact),
      class: Date.parse(contact.start) <= from && 'open',
      style: {left: percent(share(start(contact))), width: percent(share(end(contact)) - share(start(contact)))},
    }, contact.booked > 0 && meter(Math.max(capacity(contact), contact.booked), loadOf(contact.booked, contact.cargo)));
  }

  return h('div.timeline', {'data-chart': true, tabindex: 0, role: 'group', 'aria-label': 'Timeline of contacts. The arrow keys move between them.'},
    h('div.lane.axis', {'aria-hidden': 'true'}, h('span.name', 'Link'), h('div.track', h('b', 'now'), ticks.filter(time => share(time) > 0.05 && share(time) < 0.98).map(time =>
      h('span', {key: time, style: {left: percent(share(time))}}, time % day === 0 ? h('b', date(time)) : timeOfDay(time)))), h('span.total', 'Booked')),
    h('div.lanes', {style: {'--step': step / length, '--first': share(ticks[0])}}, lines.map(line => h('div.lane', {key: line.name, 'data-line': true},
      h('span.name', {title: line.name}, h('span.muted', `${line.from} → `), line.to),
      h('div.track', line.contacts.filter(contact => end(contact) > from && start(contact) < from + length)
        .map((contact, i, list) => [bar(contact), label(contact, list[i + 1])])),
      h('span.total', line.booked > 0 && size(line.booked))))));
}

export const legend = () => h('span.legend', priorities.map(priority), priority('free'));

const realRate = ({real}) => real.rate ? `${size(real.rate)}/s` : 'Not measured';
const realOpening = ({real}) => Math.abs(real.lateSeconds) < 30 ? 'On time' : `${span(Math.abs(real.lateSeconds) * 1000)} ${real.lateSeconds > 0 ? 'late' : 'early'}`;

// plannedAndReal compares each link's next contact with what the link has been doing.
export function plannedAndReal(lines) {
  const next = lines.map(line => line.contacts[0]).filter(contact => contact.real);
  return next.length === 0 ? empty('None of these links is known to have left its plan.') : table(next, linkName, {
    'Link': linkName,
    'Planned rate#': contact => `${size(contact.rate)}/s`, 'Real rate#': realRate,
    'Planned length#': contact => contact.real.lastsSeconds ? span(end(contact) - Date.parse(contact.start)) : '',
    'Real length#': ({real}) => real.lastsSeconds ? span(real.lastsSeconds * 1000) : '',
    'Opens': realOpening, 'Kept#': ({real}) => `${real.kept} of ${real.planned}`, 'Unplanned#': ({real}) => String(real.unplanned),
    'Last closed': ({real}) => real.lastEnd ? when(real.lastEnd) : '',
  });
}

function showContact({from, to, start: opens}) {
  const hours = Math.ceil(Math.max(Date.parse(opens) - now(), 0) / hour) + 1;
  openDialog(linkName({from, to}), () => {
    const contacts = readContacts(hours, to), contact = contacts?.find(other => other.from === from && other.start === opens);
    return [contact ? manifest(contact) : contacts && empty('This contact is over, or is no longer planned.'), h('footer', button('Close', closeDialog))];
  });
}

function manifest(contact) {
  const cargo = contact.cargo ?? [], load = loadOf(contact.booked, cargo);
  const facts = {
    ...isEndless(contact) ? {'Open': 'always'} : {'Opens': when(contact.start), 'Closes': when(contact.end)},
    'Planned rate': `${size(contact.rate)}/s`, 'One way': span(contact.delaySeconds * 1000),
    'Booked': `${size(contact.booked)} of ${size(capacity(contact))}`,
    ...contact.real && {'Real rate': realRate(contact), 'Really opens': realOpening(contact)},
  };
  return h('div',
    h('dl.facts', Object.entries(facts).map(([name, value]) => h('div', h('dt', name), h('dd', value)))),
    meter(Math.max(capacity(contact), contact.booked), load),
    cargo.length === 0 ? empty('No release that you may see is booked on it.') : table(cargo, item => `${item.app} ${item.cluster}`, {
      'App': item => appLink(item.app, item.cluster), 'For': servedLinks,
      'Priority': item => priority(item.priority), 'Bytes#': item => size(item.bytes),
    }), contact.moreCargo && h('p.muted', `It carries ${count(contact.moreCargo, 'more release')}.`));
}
