// The addresses that alerts are posted to, for an admin.

import {confirm} from './actions/confirm.js';
import {checkbox, input, lines, select} from './actions/form.js';
import {exchange, savePatience, withQuery} from './api.js';
import {h} from './dom.js';
import {read} from './live.js';
import {badge, button, card, empty, muted, table} from './parts.js';

export function webhooksCard() {
  const hooks = read('webhooks');
  return hooks && card('Webhooks for alerts', button('Add a webhook', add), hooks.length === 0 ? empty('No one is told when an alert begins.') : table(hooks, hook => hook.id, {
    'Webhook': hook => h('code', hook.id), 'Address': hook => h('span.text', hook.url), 'Format': hook => hook.format,
    'Only': hook => [Object.values(hook.filter ?? {}).map(list => list.join(', ')).join('; ') || muted('every alert'), ' ', hook.unmatched && badge('degraded', `Nothing matches ${hook.unmatched.join(', ')}`)],
    'Waiting#': hook => hook.waiting,
    'State': hook => hook.failure ? [badge('failed', 'Failing'), ' ', hook.failure] : muted('no failure'),
    '': hook => [button('Update', () => update(hook), {'aria-label': `Update webhook ${hook.id}`}), ' ', button('Remove', () => remove(hook), {'aria-label': `Remove webhook ${hook.id}`})],
  }));
}

const formats = [['standard', 'Standard Webhooks'], ['alertmanager', 'Alertmanager'], ['pagerduty', 'PagerDuty Events v2'], ['slack', 'Slack']];
const newSecret = () => `whsec_${btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(32))))}`;
const listOf = text => text?.split(/[\s,]+/).filter(Boolean);

const secretFields = (values, format) => [
  format === 'pagerduty' && input(values, 'routingKey', 'Routing key', {autocomplete: 'off', spellcheck: 'false'}),
  lines(values, 'headers', 'Headers, one on each line', {placeholder: 'Authorization: Bearer …'}),
];

// secretsOf is null while a line is no header.
function secretsOf(values, format) {
  const headers = (values.headers ?? '').split('\n').filter(line => line.trim()).map(line => line.match(/^([^:]*):(.*)$/s)?.slice(1).map(part => part.trim()));
  return headers.includes(undefined) ? null : {headers: Object.fromEntries(headers), routingKey: format === 'pagerduty' ? values.routingKey?.trim() : undefined};
}

function add() {
  const values = {format: 'standard'}, secret = newSecret();
  confirm({
    title: 'Add a webhook', label: 'Add', path: 'webhooks',
    note: ['Each alert is posted as it begins and ends, signed with this secret. Copy it now, since it is not shown again: ', h('code.text', secret)],
    fields: () => [
      input(values, 'url', 'Address', {type: 'url', required: true, placeholder: 'https://'}), select(values, 'format', 'Format', formats), ...secretFields(values, values.format),
      input(values, 'kinds', 'Only these kinds', {placeholder: 'app-degraded, rollout-failed'}), input(values, 'apps', 'Only these apps', {placeholder: 'nav-*'}),
      input(values, 'clusters', 'Only these clusters', {placeholder: 'ship-*'}),
    ],
    request() {
      const secrets = secretsOf(values, values.format), filter = {kinds: listOf(values.kinds), apps: listOf(values.apps), clusters: listOf(values.clusters)};
      return values.url && secrets ? {url: values.url.trim(), secret, format: values.format, filter, ...secrets} : null;
    },
  });
}

function update(hook) {
  const values = {}, secret = newSecret();
  confirm({
    title: `Update webhook ${hook.id}`, label: 'Update', path: 'webhooks/updates',
    note: () => values.renew ? ['The old secret signs too for a day. Copy the new one now, since it is not shown again: ', h('code.text', secret)]
      : `A header replaces the one of its name, and “Name:” removes it. It has ${hook.headers?.join(', ') ?? 'none'}.`,
    fields: () => [checkbox(values, 'renew', 'Draw a new signing secret'), ...secretFields(values, hook.format)],
    request() {
      const secrets = secretsOf(values, hook.format);
      return secrets && (values.renew || values.headers || values.routingKey) ? {id: hook.id, secret: values.renew ? secret : undefined, ...secrets} : null;
    },
  });
}

const remove = hook => confirm({
  title: `Remove webhook ${hook.id}`, label: 'Remove', note: `Nothing more is posted to ${hook.url}, not even what waits for it.`, request: () => ({id: hook.id}),
  deliver: request => exchange(withQuery('webhooks', request), {method: 'DELETE', patience: savePatience}),
});
