import {withQuery} from '../api.js';
import {h} from '../dom.js';
import {inConsoleWords, names} from '../format.js';
import {read} from '../live.js';
import {appLink, badge, empty, filter, heading, pager, table, when} from '../parts.js';

const pageSize = 100, mostReads = 50;

// search reads on until it has a page, since the ground looks through only so many entries at a time.
function search(filters, from) {
  const found = {entries: [], next: from};
  for (let reads = 0; reads < mostReads; reads++) {
    const part = read(withQuery('audit', {...filters, from: found.next, limit: pageSize - found.entries.length}));
    if (!part) return found.entries.length > 0 && found;
    Object.assign(found, {entries: [...found.entries, ...part.entries], next: part.next});
    if (!part.next || found.entries.length === pageSize) break;
  }
  return found;
}

export function auditPage({app, by, match, from}) {
  const page = search({app: app?.trim(), by: by?.trim(), match: match?.trim()}, from);
  return [
    heading('Audit', filter('match', 'Any words'), filter('app', 'An app’s whole name'), filter('by', 'An operator’s whole name')),
    page && h('section.card', page.entries.length === 0 ? empty(page.next || from ? 'No entry matches in this part of the log.' : 'No entry matches.') : table(page.entries, entry => entry.number, {
      'Entry#': entry => entry.number, 'When': entry => when(entry.time), 'Who': entry => entry.by, 'Action': entry => entry.action,
      'App': entry => entry.app && h('span.nowrap', appLink(entry.app)), 'Generation#': entry => entry.generation,
      'Clusters': entry => h('span', {title: entry.clusters?.join(', ')}, names(entry.clusters ?? [])),
      'Detail': entry => [h('span.text', entry.detail, entry.message && `: ${entry.message}`), entry.refused && h('div', badge('failed', 'Refused'), ' ', inConsoleWords(entry.refused))],
    }), pager(page.next)),
  ];
}
