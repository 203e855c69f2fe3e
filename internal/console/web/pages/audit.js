import {withQuery} from '../api.js';
import {h} from '../dom.js';
import {names} from '../format.js';
import {read} from '../live.js';
import {appLink, badge, empty, filter, heading, pager, table, when} from '../parts.js';

export function auditPage({app, by, from}) {
  const page = read(withQuery('audit', {app: app?.trim(), by: by?.trim(), from, limit: 100}));
  return [
    heading('Audit', filter('app', 'An app’s whole name'), filter('by', 'An operator’s whole name')),
    page && h('section.card', page.entries.length === 0 ? empty(page.next ? 'No entry matches in this part of the log.' : 'No entry matches.') : table(page.entries, entry => entry.number, {
      'Entry#': entry => entry.number, 'When': entry => when(entry.time), 'Who': entry => entry.by, 'Action': entry => entry.action,
      'App': entry => entry.app && h('span.nowrap', appLink(entry.app)), 'Generation#': entry => entry.generation,
      'Clusters': entry => h('span', {title: entry.clusters?.join(', ')}, names(entry.clusters ?? [])),
      'Detail': entry => [h('span.text', entry.detail), entry.refused && h('div', badge('failed', 'Refused'), ' ', entry.refused)],
    }), pager(page.next)),
  ];
}
