// One app: where it stands, its journey to a cluster, its history and its logs.

import {rollBackChange} from '../actions/change.js';
import {askForFile, askForLogs, restart} from '../actions/request.js';
import {breakFreeze, pause, promoteWave, reprioritise, resume, waive} from '../actions/steer.js';
import {cancel, remove, rollBack} from '../actions/submit.js';
import {aheadCard} from '../ahead.js';
import {withQuery} from '../api.js';
import {showAppFile} from '../appfile.js';
import {h} from '../dom.js';
import {byName, count, names} from '../format.js';
import {journey} from '../journey.js';
import {follow, mostClusters, read} from '../live.js';
import {outboxCard} from '../outbox.js';
import {age, badge, button, card, desiredBadge, empty, filter, fold, heading, landing, lastSeen, logs, muted, pager, priority, releaseName, sightingOf, successWord, table, tallyBadges, when} from '../parts.js';
import {requestsCard} from '../requests.js';
import {rolloutsTable} from '../rollouts.js';
import {href, matcher} from '../route.js';
import {allowing, byLast, needsAttention, observedState, reasonOf, stateOf, underWay, waits} from '../state.js';

const historyPage = 10;
// Choosing a cluster brings its generation's buttons, if more than this many wait.
const mostSteered = 3;

// sorted remembers each list of rows in its order, since a list changes far less often than it is drawn.
const sorted = new WeakMap();

function inOrder(rows) {
  if (!sorted.has(rows)) sorted.set(rows, rows.toSorted((a, b) => rows.length > mostClusters && byLast(a, b) || byName(a.cluster, b.cluster)));
  return sorted.get(rows);
}

export function appPage(query) {
  const app = query.name ?? '', followed = app ? follow({app}) : [];
  if (!followed?.length) return [heading(app), followed && (app && aheadCard(app) || empty('There is no such app, or you may not see it.'))];
  const rows = inOrder(followed), history = read(withQuery('history', {app, from: query.from, limit: historyPage}), app);
  const chosen = rows.find(row => row.cluster === query.cluster) ?? rows.find(row => stateOf(row) === 'failed') ?? rows.find(needsAttention) ?? rows.find(underWay) ?? rows[0];
  const trip = read(withQuery('journeys', {app, cluster: chosen.cluster}), app)?.find(({status}) => status.desired.generation === chosen.desired.generation);
  const waveOf = history ? waves(app, rows, history) : () => undefined;
  return [
    heading(app, h('div.actions', button('App file', () => showAppFile(app)), actions(app, rows, chosen, chosen.cluster === query.cluster, waveOf))),
    rows.length > mostClusters && progressCard(app),
    h('div.columns.wide', clustersCard(rows, chosen, waveOf, query), card(`Journey to ${chosen.cluster}`, null, trip && journey(trip))),
    aheadCard(app),
    outboxCard(app),
    requestsCard({app}),
    history && historyCard(app, rows, history),
  ];
}

// waves gives each row's wave, by the history on the page and that of any other generation whose waves have yet to open.
function waves(app, rows, history) {
  const queued = new Set(rows.filter(row => row.queued).map(row => row.desired.generation));
  const others = [...queued].filter(generation => !history.some(entry => entry.generation === generation)).flatMap(from => read(withQuery('history', {app, from, limit: 1}), app) ?? []);
  const known = new Map([...history, ...others].flatMap(entry => entry.clusters.filter(outcome => outcome.wave).map(outcome => [`${entry.generation} ${outcome.name}`, outcome.wave])));
  return row => known.get(`${row.desired.generation} ${row.cluster}`);
}

function progressCard(app) {
  const [summary] = read(withQuery('summary/apps', {app}), app)?.items ?? [];
  return summary && card(`On ${count(summary.rows, 'cluster')}`, tallyBadges(summary),
    summary.rollouts ? fold('rollouts', summary.rollouts, 3, rolloutsTable) : h('p.muted', 'No release is under way.'),
    summary.rollouts && reachLine(read(withQuery('summary/reach', {app}), app)));
}

function reachLine(reach) {
  return reach?.last && h('p', `Generation ${reach.generation} `,
    reach.nearly ? ['should run on 99.9% of its clusters by ', when(reach.nearly), ', and'] : 'runs on 99.9% of its clusters, and should run',
    ` last on ${reach.last.cluster}, `, when(reach.last.eta), '.', reach.untimed > 0 && ` That leaves out ${count(reach.untimed, 'cluster')} with no time yet.`);
}

// offer is a button for the rows that allow an action, if any does.
function offer(action, label, rows, open) {
  const allowed = allowing(action, rows);
  return allowed.length > 0 && button(label, () => open(allowed));
}

function actions(app, rows, chosen, picked, waveOf) {
  // Clusters may wait for different generations, and each is steered by itself.
  const waiting = [...Map.groupBy(rows.filter(waits), row => row.desired.generation).values()]
    .sort((a, b) => b.includes(chosen) - a.includes(chosen) || b[0].desired.generation - a[0].desired.generation).slice(0, mostSteered);
  // A rollback undoes the newest generation, unless a cluster was chosen or calls for attention. To undo a
  // removal installs the app, so that is offered only for a chosen cluster, or if no other has the app.
  const singled = picked || !chosen.desired.removal && (needsAttention(chosen) || underWay(chosen));
  const installed = rows.filter(row => !row.desired.removal);
  const undone = singled ? chosen.desired.generation : Math.max(...(installed.length > 0 ? installed : rows).map(row => row.desired.generation));
  // One rollback may remove a first install from one cluster, and bring an earlier release back on another.
  const reinstalls = picked ? chosen.desired.removal : installed.length === 0;
  const alike = row => row.desired.generation === undone && (reinstalls || !row.desired.removal);
  const ticked = allowed => new Set(allowed.includes(chosen) ? [chosen.cluster] : []);
  return [
    waiting.map(group => steering(group, waveOf, waiting.length > 1 ? ` (generation ${group[0].desired.generation})` : '')),
    steeringEarlier(rows),
    offer('logs', 'Logs', rows, allowed => askForLogs(allowed, ticked(allowed))),
    offer('fetch', 'Fetch a file', rows, allowed => askForFile(allowed, ticked(allowed))),
    offer('restart', 'Restart', rows, allowed => restart(allowed, ticked(allowed))),
    offer('remove', 'Remove', rows, remove),
    offer('rollback', 'Roll back', rows, allowed => rollBack(allowed, allowed.filter(alike))),
    allowing('deploy', rows).length > 0 && h('a.button.primary', {href: href('deploy', {app})}, 'Deploy'),
  ];
}

function steering(waiting, waveOf, which) {
  const queued = waiting.filter(row => row.queued), first = Math.min(...queued.map(waveOf));
  const nextWave = queued.filter(row => waveOf(row) === first);
  return [
    offer('next-wave', `Promote next wave${which}`, nextWave, allowed => promoteWave(allowed, waveOf(allowed[0]))),
    offer('break-freeze', `Break the freeze${which}`, waiting, breakFreeze),
    offer('waive', `Waive what it waits for${which}`, waiting, waive),
    offer('resume', `Resume${which}`, waiting, resume),
    offer('pause', `Pause${which}`, waiting, pause),
    offer('reprioritise', `Change priority${which}`, waiting, reprioritise),
    offer('cancel', `Cancel deploy${which}`, waiting, cancel),
  ];
}

// steeringEarlier has a button for each generation that is still to start before a staged or paused one.
function steeringEarlier(rows) {
  const earlier = allowing('deploy', rows).flatMap(row => (row.before ?? []).map(({generation, paused}) => ({...row, paused, desired: {...row.desired, generation}})));
  return [...Map.groupBy(earlier, row => `${row.paused ? 'Resume' : 'Pause'} (generation ${row.desired.generation})`)].slice(0, mostSteered)
    .map(([label, group]) => button(label, () => (group[0].paused ? resume : pause)(group)));
}

function clustersCard(rows, chosen, waveOf, {clusters}) {
  const many = rows.length > mostClusters, wanted = matcher(clusters), listed = many ? rows.filter(row => wanted(row.cluster, stateOf(row))) : rows;
  const aside = many ? [muted('The last to run it come first'), filter('clusters', 'Filter names or states')] : muted('Choose one to follow its journey');
  return card('Clusters', aside, fold('clusters', listed, many ? 50 : mostClusters, shown => h('div.tall', table(shown, row => row.cluster, {
    'Cluster': row => h('a.nowrap', {href: href('app', {name: row.app, cluster: row.cluster, clusters}), 'aria-current': row === chosen && 'true'}, row.cluster),
    'Wave#': rows.some(waveOf) && waveOf,
    'Desired': row => [desiredBadge(row), reasonOf(row) && h('small.clip', {title: reasonOf(row)}, reasonOf(row))],
    'Last report': row => [h('span.nowrap', lastSeen(row)), sightingOf(row) && h('small', age(sightingOf(row)))],
    'Should run': landing,
  }, row => ({class: row === chosen && 'chosen'})))));
}

function historyCard(app, rows, history) {
  const allowed = allowing('rollback', rows);
  const restorable = entry => entry.action === 'deploy' && allowed.some(row => row.desired.generation > entry.generation);
  // A cluster from which the app has since been removed would get it again.
  const stillThere = entry => {
    const targets = new Set(entry.clusters.map(outcome => outcome.name));
    return allowed.filter(row => !row.desired.removal && targets.has(row.cluster));
  };
  const byCluster = new Map(rows.map(row => [row.cluster, row]));
  return card('History', h('a', {href: href('audit', {app})}, 'Audit log'), history.length === 0 ? empty('There is no older generation.') : table(history, entry => entry.generation, {
    'Generation#': entry => h('b', entry.generation),
    'Saved': entry => [when(entry.time), h('small', `by ${entry.by}`)],
    'Action': entry => [h('span.nowrap', entry.action, entry.required && ', required', entry.hotfix && ', hotfix', entry.action === 'remove' && (entry.purge ? ', deleting its data' : ', keeping its data'), ' ', releaseName(entry)), h('small', priority(entry.priority))],
    'Message': entry => h('span.text', entry.message),
    'Outcome': entry => outcomes(app, entry, byCluster),
    '': entry => [restorable(entry) && button('Roll back to this', () => rollBack(allowed, stillThere(entry), entry)),
      entry.change && allowed.length > 0 && button(`Change ${entry.change}`, () => rollBackChange(entry.change))],
  }), pager((history.at(-1)?.generation ?? 1) - 1));
}

function outcomes(app, entry, byCluster) {
  const rowOf = outcome => byCluster.get(outcome.name);
  // While a generation is the desired one, it has the same state here as on every other page.
  const current = outcome => rowOf(outcome)?.desired.generation === entry.generation && !(rowOf(outcome).observed?.generation > entry.generation);
  const stuck = row => row?.observed?.generation === entry.generation && observedState(row) === 'stuck';
  const ownState = outcome => outcome.state === 'rolling-out' && stuck(rowOf(outcome)) ? 'stuck' : outcome.state;
  const stateIn = outcome => current(outcome) && outcome.state !== 'failed' ? stateOf(rowOf(outcome)) : ownState(outcome);
  const wordIn = outcome => stateIn(outcome) === 'running' ? successWord(rowOf(outcome), entry.generation) : undefined;
  const groups = [...Map.groupBy(entry.clusters, outcome => wordIn(outcome) ?? stateIn(outcome))].map(([key, group]) => {
    const all = group.map(outcome => outcome.name);
    return h('div', {key, title: names(all, mostClusters)}, badge(stateIn(group[0]), wordIn(group[0])), ' ', names(all));
  });
  const failures = entry.clusters.filter(outcome => outcome.state === 'failed');
  const late = entry.clusters.filter(outcome => outcome.pauseMissed).map(outcome => outcome.name);
  return [groups, late.length > 0 && h('small', `its pause came too late on ${names(late)}`), fold(`${app} ${entry.generation}`, failures, 2, shown => shown.map(outcome =>
    h('details', {key: outcome.name}, h('summary', `${outcome.name}: ${outcome.reason ?? 'failed'}`), outcome.logs ? logs(outcome.logs) : muted('No log has come.'))))];
}
