// Who may sign, and what needs a signature. No private key belongs in a browser, so changes are commands.

import {h} from './dom.js';
import {names} from './format.js';
import {read} from './live.js';
import {card, muted, table} from './parts.js';

const kinds = {lodestar: 'upgrades of Lodestar', privileged: 'privileged apps'};

export function signersCard() {
  const keys = read('keys');
  if (!keys) return null;
  return card('Signers', null,
    h('p', keys.signed.length === 0 ? 'Nothing needs a signature.' : `Must be signed: ${keys.signed.map(kind => kinds[kind] ?? kind).join(' and ')}.`),
    table(keys.signers, signer => signer.fingerprint, {
      'Signer': signer => signer.name, 'Key': signer => h('code', signer.fingerprint), 'State': signer => signer.revoked ? muted('revoked') : 'signs',
    }),
    keys.retired.length > 0 && h('p', `Retired, and can be added again: ${names(keys.retired)}.`),
    keys.revoked.length > 0 && h('p', `Node numbers shut out for good: ${names(keys.revoked.map(String))}.`),
    h('p', muted('Change these with '), h('code', 'lodestar keys grant'), muted(' and '), h('code', 'lodestar keys revoke'), muted('.')));
}
