// The ground's list of what needs a person.

import {h} from './dom.js';
import {count, inConsoleWords, names, relative, sentence} from './format.js';
import {anyApp, now, read, search} from './live.js';
import {appLink, badge, clusterLink, fold, muted, table, when} from './parts.js';
import {href} from './route.js';

// readAlerts gives their total, their count by kind, and the first of each kind.
// Every page asks, so the last answer is still here when the ground falls silent.
export const readAlerts = () => read('summary/alerts', anyApp);

// alertsOf lists those of some clusters themselves, with none merged.
export const alertsOf = clusters => clusters.length > 0 ? search('summary/alerts', {cluster: clusters, own: true, limit: 500})?.items : [];

// Each kind has a state's looks, a title, and a noun for a count of them.
const kinds = {
  'replica-down': ['failed', 'Replica down', 'replica down', 'replicas down'],
  'replica-copied': ['failed', 'Replica copied', 'replica copied', 'replicas copied'],
  'replica-differs': ['failed', 'Ledger differs', 'ledger differs', 'ledgers differ'],
  'standby-down': ['degraded', 'Standby down', 'standby down', 'standbys down'],
  'zone-shared': ['degraded', 'Zone shared', 'shared zone', 'shared zones'],
  'ground-restored': ['halted', 'Restored', 'restore to confirm', 'restores to confirm'],
  'backup-old': ['halted', 'Backup old', 'old backup', 'old backups'],
  'no-contact': ['failed', 'No contact', 'without contact'],
  'relay-problem': ['failed', 'Relay problem', 'relay problem', 'relay problems'],
  'relay-silent': ['failed', 'Relay silent', 'relay silent', 'relays silent'],
  'link-down': ['failed', 'Link down', 'link down', 'links down'],
  'link-one-way': ['failed', 'One-way link', 'one-way link', 'one-way links'],
  'budget': ['degraded', 'Budget', 'budget running out', 'budgets running out'],
  'cluster-overdue': ['degraded', 'Overdue', 'overdue'],
  'cluster-recovering': ['degraded', 'Recovering', 'recovering'],
  'cluster-problem': ['failed', 'Problem', 'cluster problem', 'cluster problems'],
  'cluster-went-back': ['failed', 'Went back', 'gone back'],
  'hold-lost': ['failed', 'Hold lost', 'hold lost', 'holds lost'],
  'data-lost': ['failed', 'Data lost', 'with lost data'],
  'data-in-doubt': ['failed', 'Data in doubt', 'with data in doubt'],
  'controller-down': ['failed', 'Controller down', 'controller down', 'controllers down'],
  'machine-down': ['failed', 'Machine down', 'machine down', 'machines down'],
  'rollout-failed': ['failed', 'Failed', 'failed'],
  'rollout-stuck': ['stuck', 'Stuck', 'stuck'],
  'app-degraded': ['degraded', 'Degraded', 'degraded'],
  'app-down': ['down', 'Down', 'down'],
  'metrics-missing': ['stuck', 'Metrics missing', 'probation without metrics', 'probations without metrics'],
  'app-restarting': ['degraded', 'Restarting', 'restarting'],
  'app-was-down': ['degraded', 'Was down', 'was down', 'were down'],
  'disk-filling': ['degraded', 'Disk filling', 'disk filling', 'disks filling'],
  'outbox-stuck': ['failed', 'Outbox stuck', 'outbox stuck', 'outboxes stuck'],
  'outbox-full': ['failed', 'Outbox full', 'outbox full', 'outboxes full'],
  'outbox-late': ['degraded', 'Outbox late', 'outbox late', 'outboxes late'],
  'job-failed': ['failed', 'Job failed', 'job failed', 'jobs failed'],
  'generation-lost': ['failed', 'Lost generation', 'generation lost', 'generations lost'],
  'app-missing': ['degraded', 'Missing', 'missing'],
  'release-gone': ['degraded', 'Release gone', 'release gone', 'releases gone'],
  'app-lacking': ['degraded', 'Not applied', 'not applied'],
  'cluster-held': ['halted', 'Held', 'held'],
  'rollout-halted': ['halted', 'Halted', 'halted'],
  'plan-ending': ['degraded', 'Plan ending', 'near the plan’s end'],
  'contact-wanted': ['degraded', 'Wants time', 'site wants contact time', 'sites want contact time'],
  'builder-down': ['degraded', 'Builder down', 'builder down', 'builders down'],
  'builders-behind': ['degraded', 'Builders behind', 'backlog of patches', 'backlogs of patches'],
  'relay-full': ['degraded', 'Nearly full', 'relay nearly full', 'relays nearly full'],
  'quota-full': ['degraded', 'Quota', 'quota nearly used', 'quotas nearly used'],
  'key-pending': ['degraded', 'Key pending', 'with a pending key'],
  'ticket-needed': ['degraded', 'Needs a ticket', 'needs a ticket', 'need tickets'],
  'webhook-failing': ['degraded', 'Webhook', 'webhook failing', 'webhooks failing'],
};
// An app with no healthy instance has the same kind of alert as one that has some.
const shownKind = alert => alert.down ? 'app-down' : alert.kind;
const kindOf = kind => kinds[kind] ?? ['degraded', kind, kind];

const counted = (kind, number) => count(number, kindOf(kind)[2], kindOf(kind).at(-1));
export const tally = alerts => alerts.kinds.map(kind => counted(shownKind(kind), kind.count)).join(', ');

// troubles says what is wrong with a cluster itself.
export const troubles = (alerts, cluster) => [...Map.groupBy(alerts?.filter(alert => alert.cluster === cluster && !alert.app) ?? [], alert => alert.kind)]
  .map(([kind, found]) => found[0].subject === cluster ? found[0].message : counted(kind, found.length));

function what(group) {
  const [first] = group, subjects = names(group.map(alert => alert.subject), 2);
  if (first.count && first.app) return [appLink(first.app), muted(` on ${count(first.count, 'cluster')}`)];
  if (first.count) return h('a', {href: href('fleet', {show: 'attention'})}, count(first.count, 'cluster'));
  if (first.app) return [appLink(first.app, first.cluster), muted(` on ${names(group.map(alert => alert.cluster), 1)}`)];
  return first.cluster ? clusterLink(first.cluster, subjects) : h('a', {href: href('fleet')}, subjects);
}

// alertsTable keeps the ground's order, with one line for those that say the same.
export function alertsTable(alerts, most) {
  const groups = [...Map.groupBy(alerts, alert => `${alert.kind} ${alert.app} ${alert.subject === alert.cluster || alert.app ? '' : alert.cluster} ${alert.message}`)];
  const earliest = (group, field) => Math.min(now(), ...group.map(alert => Date.parse(alert[field])));
  return fold('alerts', groups, most, shown => table(shown, ([key]) => key, {
    'State': ([, [first]]) => badge(...kindOf(shownKind(first)).slice(0, 2)),
    'What': ([, group]) => h('span.subject', {title: group.map(alert => alert.subject).join(', ')}, what(group)),
    'Why': ([, [first]]) => [
      h('span.clip.long', {title: inConsoleWords(first.message)}, sentence(inConsoleWords(first.message))),
      first.cause && first.cause !== first.subject && h('small', `perhaps because of ${first.cause}`),
    ],
    'Since': ([, group]) => [when(earliest(group, 'since')), group[0].reported && h('small.nowrap', `reported ${relative(earliest(group, 'reported'))}`)],
  }));
}
