// The ground's three replicas. Each answers for itself, even without a majority.

import {readAlerts} from './alerts.js';
import {exchange} from './api.js';
import {h, redraw} from './dom.js';
import {inConsoleWords, sentence, size} from './format.js';
import {connected} from './live.js';
import {badge, card, table} from './parts.js';

const askEvery = 3000, patience = 5000;
const replicas = [0, 1, 2].map(index => ({index, asked: 0, busy: false, account: null, error: null}));

async function ask(replica) {
  replica.busy = true;
  const outcome = await exchange('replica', {replica: String(replica.index), patience})
    .then(({answer}) => ({account: answer, error: null}), error => ({account: null, error}));
  Object.assign(replica, outcome, {busy: false, asked: Date.now()});
  redraw();
}

// readReplicas gives those whose answer, or silence, is recent. It keeps asking for as long as each drawing calls it.
function readReplicas() {
  for (const replica of replicas) if (!replica.busy && Date.now() - replica.asked > askEvery) ask(replica);
  return replicas.filter(replica => Date.now() - replica.asked < 2 * askEvery + patience);
}

const serves = ({account}) => account?.phase === 'running' && account.leader >= 0;

// noMajority explains an outage in which some replica still answers.
export function noMajority() {
  const known = readReplicas(), silent = known.filter(replica => replica.error).map(({index}) => `ground/${index}`);
  if (known.length < replicas.length || silent.length === replicas.length || known.filter(serves).length > 1) return null;
  return silent.length > 0 ? `Start ${silent.join(' and ')}. ` : 'Its replicas answer, and have no leader. ';
}

// Only the alerts know how one replica's ledger compares with the others'.
function troublesOf({index, account, error}) {
  const alerts = connected() && readAlerts()?.items.filter(alert => alert.subject === `ground/${index}`) || [];
  return alerts.length > 0 ? alerts.map(alert => alert.message) : error ? [error.message] : account.healthy ? [] : [account.note ?? account.phase];
}

export const replicasCard = () => card('The ground', null, table(readReplicas(), replica => replica.index, {
  'Replica': ({index}) => `ground/${index}`,
  'State': replica => replica.error ? badge('down') : troublesOf(replica).length > 0 ? badge('degraded', 'Unhealthy') : badge('running', 'Healthy'),
  'Version': ({account}) => account?.version,
  'Disk free#': ({account}) => account?.diskSize > 0 && `${size(account.diskFree)} of ${size(account.diskSize)}`,
  'Note': replica => h('span.text', sentence(inConsoleWords(troublesOf(replica).join('; ') || replica.account.note))),
}));
