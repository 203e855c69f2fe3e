// The addresses that alerts are posted to, for an admin.

import {confirm} from './actions/confirm.js';
import {input} from './actions/form.js';
import {exchange, savePatience, withQuery} from './api.js';
import {h} from './dom.js';
import {read} from './live.js';
import {badge, button, card, empty, muted, table} from './parts.js';

export function webhooksCard() {
  const hooks = read('webhooks');
  return hooks && card('Webhooks for alerts', button('Add a webhook', add), hooks.length === 0 ? empty('No one is told when an alert begins.') : table(hooks, hook => hook.id, {
    'Webhook': hook => h('code', hook.id), 'Address': hook => h('span.text', hook.url), 'Waiting#': hook => hook.waiting,
    'State': hook => hook.failure ? [badge('failed', 'Failing'), ' ', hook.failure] : muted('no failure'),
    '': hook => button('Remove', () => remove(hook), {'aria-label': `Remove webhook ${hook.id}`}),
  }));
}

function add() {
  const values = {}, secret = `whsec_${btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(32))))}`;
  confirm({
    title: 'Add a webhook', label: 'Add', path: 'webhooks',
    note: ['Each alert is posted as it begins and ends, signed with this secret. Copy it now, since it is not shown again: ', h('code.text', secret)],
    fields: () => input(values, 'url', 'Address', {type: 'url', required: true, placeholder: 'https://'}),
    request: () => values.url ? {url: values.url.trim(), secret} : null,
  });
}

const remove = hook => confirm({
  title: `Remove webhook ${hook.id}`, label: 'Remove', note: `Nothing more is posted to ${hook.url}, not even what waits for it.`, request: () => ({id: hook.id}),
  deliver: request => exchange(withQuery('webhooks', request), {method: 'DELETE', patience: savePatience}),
});
