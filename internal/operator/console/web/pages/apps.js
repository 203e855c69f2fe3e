// Every app on every cluster: in one grid, or counted by state where there are too many for that.

import {draw, h} from '../dom.js';
import {ageOf, brief, byName, count, figure, labelsOf, span} from '../format.js';
import {follow, isLarge, mostClusters, mostRows, read, search} from '../live.js';
import {appLink, badge, card, empty, filter, heading, muted, pageQuery, pages, showChoice, sightingOf, table, tallyBadges, tallyBar, warning, wordFor} from '../parts.js';
import {appMatcher, href, matcher} from '../route.js';
import {needsAttention, observedState, reasonOf, stateOf, states, underWay, waits} from '../state.js';

const kinds = {all: () => true, attention: needsAttention, moving: underWay};

// Only the lines in view are drawn, and some to spare for the arrow keys.
const lineHeight = 34, spare = 6;

function inView(total) {
  const fitting = Math.ceil(window.innerHeight / lineHeight) + 2 * spare;
  const above = Math.floor((document.querySelector('.grid')?.scrollTop ?? 0) / lineHeight) - spare;
  const first = Math.max(0, Math.min(above, total - fitting));
  return [first, first + fitting];
}

export function appsPage(query) {
  const large = isLarge();
  return [
    heading('Apps', filter('apps', 'Filter apps or teams'), filter('clusters', 'Clusters or labels'), showChoice()),
    large ? ofLargeFleet(query) : large === false && grid(query, read('clusters'), follow({})),
  ];
}

// ofLargeFleet has a grid once the filter leaves few enough clusters.
function ofLargeFleet(query) {
  const picked = query.clusters && search('summary/clusters', {sites: query.clusters, order: 'name', limit: mostClusters});
  if (picked?.total > 0 && !picked.next && picked.items.reduce((rows, cluster) => rows + cluster.tally.rows, 0) <= mostRows) {
    return grid(query, picked.items, follow({cluster: picked.items.map(cluster => cluster.name)}));
  }
  const apps = search('summary/apps', {apps: query.apps, sites: query.clusters, ...pageQuery(query)});
  return apps && (apps.total === 0 ? empty('No app matches.') : card(count(apps.total, 'app'), muted(`Filter down to ${mostClusters} clusters for a grid of each`), table(apps.items, app => app.app, {
    'App': app => appLink(app.app), 'Team': apps.items.some(app => app.team) && (app => app.team),
    'Newest#': app => [app.generation, app.version && muted(` ${app.version}`)], 'Clusters#': app => figure(app.rows), 'Share': tallyBar, 'States': tallyBadges,
  }), pages(apps)));
}

function grid(query, clusters, all) {
  if (!clusters || !all) return null;
  if (all.length === 0 && !query.clusters) return empty(['No app is deployed yet. ', h('a', {href: href('deploy')}, 'Deploy one.')]);
  const wantedApp = appMatcher(query.apps), wantedCluster = matcher(query.clusters), kind = Object.hasOwn(kinds, query.show) ? kinds[query.show] : kinds.all;
  const picked = new Set(clusters.filter(cluster => wantedCluster(cluster.name, ...labelsOf(cluster))).map(cluster => cluster.name));
  const lines = [...Map.groupBy(all, row => row.app)].filter(([, rows]) => rows.some(wantedApp))
    .map(([app, rows]) => ({app, rows: rows.filter(row => picked.has(row.cluster))}))
    .filter(line => line.rows.some(kind)).sort((a, b) => byName(a.app, b.app));
  if (lines.length === 0) return empty('No app matches.');
  const used = new Set(lines.flatMap(line => line.rows.map(row => row.cluster)));
  const columns = clusters.filter(cluster => used.has(cluster.name)), place = new Map(columns.map((cluster, i) => [cluster.name, i + 2]));
  const [first, last] = inView(lines.length);
  return h('section.card',
    h('header', h('h2', `${count(lines.length, 'app')} on ${count(columns.length, 'cluster')}`), h('div.aside.legend',
      ['running', 'rolling-out', 'pending', 'waiting', 'halted', 'stuck', 'degraded', 'down', 'failed'].map(state => badge(state)), warning('report overdue'),
      muted('Above: the generation. Below: the last report and its age'))),
    h('div.grid', {
      role: 'grid', 'aria-label': 'Apps by clusters', 'aria-colcount': columns.length + 1, 'aria-rowcount': lines.length + 1, 'data-chart': true, tabindex: 0, onscroll: draw,
      style: {'--columns': columns.length, '--lines': lines.length, '--line-height': `${lineHeight}px`, '--longest-name': Math.max(...lines.map(line => line.app.length))},
    },
    h('div.line.head', {role: 'row', 'aria-rowindex': 1}, h('span.name', {role: 'columnheader'}, 'App'), columns.map(columnHead)),
    h('div.lines', {role: 'rowgroup', style: {'padding-top': `${first * lineHeight}px`}}, lines.slice(first, last).map((line, i) =>
      h('div.line', {key: line.app, role: 'row', 'aria-rowindex': first + i + 2, 'data-line': true},
        h('div.name', {role: 'rowheader'}, h('a', {href: href('app', {name: line.app}), title: line.app, tabindex: -1, 'data-stop': true}, line.app)),
        line.rows.sort((a, b) => place.get(a.cluster) - place.get(b.cluster)).map(row => cell(row, place.get(row.cluster))))))));
}

const reportAge = seen => seen ? `${brief(ageOf(seen))}${seen.overdue ? '!' : ''}` : 'no report';

const columnHead = cluster => h('div', {key: cluster.name, role: 'columnheader', class: cluster.observed?.overdue && 'overdue'},
  h('a', {href: href('cluster', {name: cluster.name}), tabindex: -1}, cluster.name), h('small', reportAge(cluster.observed)));

function cell(row, column) {
  const state = stateOf(row), seen = row.observed, generation = waits(row) ? row.desired.generation : seen.generation;
  const summary = [
    `${row.app} on ${row.cluster}: generation ${generation} ${wordFor(row, state).toLowerCase()}`, reasonOf(row),
    seen ? `generation ${seen.generation} was ${observedState(row)} ${span(ageOf(seen))} ago` : row.reported ? `it was waiting ${span(ageOf(row.reported))} ago` : 'no report yet',
    sightingOf(row)?.overdue && 'a newer report is overdue',
  ].filter(Boolean).join('; ');
  const earlier = seen && waits(row) && `${states[observedState(row)].sign}${seen.generation} · `;
  return h('div', {key: row.cluster, role: 'gridcell', 'aria-colindex': column, style: {'grid-column': column}},
    h('a.cell', {
      href: href('app', {name: row.app, cluster: row.cluster}), title: summary, tabindex: -1, 'data-stop': true, class: `${state}${sightingOf(row)?.overdue ? ' overdue' : ''}`,
    }, `${states[state].sign}${generation}`, h('small', {class: underWay(row) && needsAttention(row) && 'alert'}, earlier, reportAge(sightingOf(row)))));
}
