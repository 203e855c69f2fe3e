// Who may sign, what needs a signature, and each site's tickets and members. No private key belongs in a browser, so changes are commands.

import {withQuery} from './api.js';
import {h} from './dom.js';
import {names, relative} from './format.js';
import {read} from './live.js';
import {card, fold, muted, table, warning} from './parts.js';

const kinds = {lodestar: 'upgrades of Lodestar', privileged: 'privileged apps'};

export function signersCard() {
  const keys = read('keys');
  if (!keys) return null;
  const open = keys.tickets && read('keys/open');
  return card('Signers', null,
    h('p', keys.signed.length === 0 ? 'Nothing needs a signature.' : `Must be signed: ${keys.signed.map(kind => kinds[kind] ?? kind).join(' and ')}.`),
    table(keys.signers, signer => signer.fingerprint, {
      'Signer': signer => signer.name, 'Key': signer => h('code', signer.fingerprint), 'State': signer => signer.revoked ? muted('revoked') : 'signs',
    }),
    keys.retired.length > 0 && h('p', `Retired, and can be added again: ${names(keys.retired)}.`),
    keys.revoked.length > 0 && h('p', `Node numbers shut out for good: ${names(keys.revoked.map(String))}.`),
    open?.ticketless?.length > 0 && h('p', `Waiting for a ticket: ${names(open.ticketless)}.`),
    open?.pending?.length > 0 && h('p', `Waiting for approval: ${names(open.pending.map(key => `${key.site}/${key.name}`))}.`),
    h('p', muted('Change these with '), h('code', 'lodestar keys grant'), muted(' and '), h('code', 'lodestar keys revoke'), muted('.')));
}

const looks = {pending: warning, revoked: muted};

export function siteKeysCard(name) {
  const site = read(withQuery('keys/site', {name}));
  if (!site) return null;
  return card('Keys', muted(site.inUse ? `signs with ${site.inUse}` : 'has no good key'),
    site.keys.length > 0 && fold('keys', site.keys, 20, shown => table(shown, key => `${key.key} ${key.follows}`, {
      'Name': key => key.name, 'Kind': key => key.kind, 'Key': key => h('code', key.key), 'Follows': key => key.follows && h('code', key.follows),
      'State': key => looks[key.state]?.(key.state) ?? key.state, 'Since': key => key.since && relative(key.since), 'Last heard': key => key.heard && relative(key.heard),
    })),
    h('p', muted('Change these with '), h('code', 'lodestar ticket'), muted(' and '), h('code', 'lodestar keys'), muted('.')));
}
