// Clusters, their machines, and the relays' storage.

import {changeMachine, decide, doubtText} from '../actions/machine.js';
import {alertsOf, troubles} from '../alerts.js';
import {withQuery} from '../api.js';
import {h} from '../dom.js';
import {signersCard, siteKeysCard} from '../signers.js';
import {byName, count, labelsOf, names, relative, size} from '../format.js';
import {freezesCard} from '../freezes.js';
import {levelsCard} from '../levels.js';
import {deploys, follow, hasRole, isLarge, mostClusters, read, readIfAny, search} from '../live.js';
import {age, appLink, button, card, clusterLink, desiredBadge, empty, filter, fold, heading, landing, lastSeen, logbookLink, meter, muted, pageQuery, pages, showChoice, sightingOf, table, tallyBadges, warning, when} from '../parts.js';
import {carriersCard, linksCard} from '../links.js';
import {buildersCard} from '../builders.js';
import {replicasCard} from '../replicas.js';
import {requestsCard} from '../requests.js';
import {matcher} from '../route.js';
import {reasonOf, stateOf, states} from '../state.js';
import {storageCard} from '../storage.js';
import {lanes, legend, readContacts, timeline} from '../timeline.js';
import {webhooksCard} from '../webhooks.js';

const quota = cluster => h('span.gauge', meter(cluster.quota, {held: cluster.quotaUsed}), `${size(cluster.quotaUsed)} of ${size(cluster.quota)}`);
const machinesUp = cluster => cluster.observed ? `${cluster.machines - cluster.machinesDown - (cluster.machinesRetired ?? 0)} of ${cluster.machines}` : `? of ${cluster.machines}`;
const reach = cluster => cluster.reach ? when(cluster.reach) : muted('not planned');

export function fleetPage(query) {
  const wanted = matcher(query.sites), large = isLarge();
  const clusters = large !== undefined && search('summary/clusters', {sites: query.sites, ...pageQuery(query), order: !large && 'name', limit: !large && mostClusters});
  const alerts = clusters && alertsOf(clusters.items.map(cluster => cluster.name));
  const ails = relay => Boolean(relay.silent || relay.problem), relays = read('relays')?.filter(relay => wanted(relay.name)).sort((a, b) => large ? ails(b) - ails(a) : 0);
  return [
    heading('Fleet', filter('sites', 'Filter names or labels'), large && showChoice()),
    replicasCard(),
    buildersCard(),
    clusters && card('Clusters', large && muted(`${count(clusters.total, 'cluster')}; those that need a person come first`), table(clusters.items, cluster => cluster.name, {
      'Cluster': cluster => h('span.nowrap', clusterLink(cluster.name)), 'Labels': cluster => muted(labelsOf(cluster).join(' ')),
      'Last report': cluster => age(cluster.observed), 'Machines up#': machinesUp, 'Apps': cluster => tallyBadges(cluster.tally),
      'Quota': quota, 'Sent now, arrives': reach, 'Version': cluster => cluster.version,
      'Trouble': cluster => troubles(alerts || [], cluster.name).map(warning),
    }), pages(clusters)),
    relays?.length > 0 && card('Relay storage', h('span.legend', h('span', h('i.swatch.held'), 'in custody'), h('span', h('i.swatch.sending'), 'cached')),
      fold('relays', relays, 20, shown => table(shown, relay => relay.name, {
        'Relay': relay => logbookLink(relay.name, relay.name), 'Storage': relay => h('span.gauge.long', meter(relay.storage, {held: relay.custody, sending: relay.cached}), size(relay.storage)),
        'In custody#': relay => relay.asOf && size(relay.custody), 'Cached#': relay => relay.asOf && size(relay.cached),
        'Last report': relay => [relay.asOf ? relative(relay.asOf) : muted('no report yet'), relay.silent && [' ', warning('silent')]], 'Version': relay => relay.version,
      }))),
    freezesCard(),
    carriersCard(),
    linksCard(),
    levelsCard(),
    signersCard(),
    hasRole('admin') && storageCard(),
    hasRole('admin') && webhooksCard(),
  ];
}

export function clusterPage({name = ''}) {
  const found = readIfAny(withQuery('summary/clusters', {cluster: name})), cluster = found?.items.find(other => other.name === name);
  if (!cluster) return [heading(name), found !== undefined && empty('There is no such cluster, or you may not see it. Relays and the ground have no page of their own.')];
  const machines = read(withQuery('machines', {cluster: name})), contacts = readContacts(24, name);
  const order = Object.keys(states);
  const apps = follow({cluster: name})?.toSorted((a, b) => order.indexOf(stateOf(a)) - order.indexOf(stateOf(b)) || byName(a.app, b.app));
  const facts = {'Last report': age(cluster.observed), 'Machines up': machinesUp(cluster), 'Quota': quota(cluster), 'Sent now, arrives': reach(cluster), 'Labels': labelsOf(cluster).join(' ')};
  return [
    heading(name, troubles(alertsOf([name]), name).map(warning), logbookLink(name)),
    h('dl.facts.card', Object.entries(facts).map(([title, value]) => h('div', h('dt', title), h('dd', value)))),
    machines && machinesCard(cluster, machines),
    contacts && card('The next 24 hours', legend(), timeline(lanes(contacts, [cluster]), 24)),
    freezesCard(name),
    linksCard(name),
    requestsCard({cluster: name}),
    apps && card('Apps', null, apps.length === 0 ? empty('No app was deployed here.') : fold('apps', apps, 200, shown => table(shown, row => row.app, {
      'App': row => appLink(row.app, name), 'Desired': desiredBadge,
      'Last report': row => lastSeen(row), 'Age': row => age(sightingOf(row)), 'Should run': landing, 'Why': reasonOf,
    }))),
    hasRole('admin') && siteKeysCard(name),
  ];
}

const looks = {up: 'running', down: 'failed', unknown: 'pending', drained: 'halted', retired: 'removed', standby: 'superseded'};

function machinesCard(cluster, machines) {
  const lookOf = machine => machine.duty === 'retired' || machine.state === 'up' ? machine.duty ?? 'up' : machine.state;
  const signOf = look => look === 'unknown' ? '?' : states[looks[look]].sign;
  const group = (role, title) => [h('h3', title), h('ul.machines', {class: cluster.observed?.overdue && 'old'}, machines.filter(machine => machine.role === role).map(machine => {
    const summary = `${role} ${machine.index}: ${[machine.state, machine.duty, machine.data && `has the data of ${names(machine.data)}`].filter(Boolean).join(', ')}`;
    return h('li', {class: looks[lookOf(machine)], title: summary, 'aria-label': summary}, `${signOf(lookOf(machine))} ${machine.index}`);
  }))];
  const withData = machines.filter(machine => machine.data);
  const tally = [...Map.groupBy(machines, lookOf)].map(([look, found]) => h('span.badge', {class: looks[look]}, `${signOf(look)} ${found.length} ${look}`));
  return card('Machines', [tally, age(cluster.observed), hasRole('admin') && button('Drain, retire or enlist', () => changeMachine(cluster, machines))],
    group('controller', 'Controllers'), group('worker', 'Workers'), cluster.doubts?.map(doubt => h('p.actions', warning(doubtText(doubt)),
      deploys() && [button('Adopt', () => decide(cluster, doubt, 'adopt')), button('Discard', () => decide(cluster, doubt, 'discard'))])),
    withData.length > 0 && fold('data', withData, 5, shown => table(shown, machine => machine.index, {
      'Worker#': machine => machine.index, 'Has the data of': machine => machine.data.map((app, i) => [i > 0 && ', ', appLink(app, cluster.name)]),
    })));
}
