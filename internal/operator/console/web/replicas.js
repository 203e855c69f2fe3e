// The ground's three replicas, and its standby. Each replica answers for itself, even without a majority.

import {confirm} from './actions/confirm.js';
import {input, select} from './actions/form.js';
import {readAlerts} from './alerts.js';
import {exchange} from './api.js';
import {h, redraw} from './dom.js';
import {inConsoleWords, sentence, size} from './format.js';
import {connected, hasRole} from './live.js';
import {badge, button, card, table} from './parts.js';

const askEvery = 3000, patience = 5000;
const replicas = [0, 1, 2].map(index => ({named: index, index, asked: 0, busy: false, account: null, error: null}));
let computers = [];
const standby = () => computers.find(computer => computer.standby);
const computerOf = ({index}) => computers.find(computer => computer.index === index);

// The fourth computer answers for the one that has no place.
function followComputers(account) {
  if (serves({account}) || computers.length === 0) computers = account?.computers ?? [];
  for (const replica of replicas) {
    const own = computerOf({index: replica.named});
    replica.index = computers.length === 0 || own && !own.standby ? replica.named : replicas.length;
  }
}

async function ask(replica) {
  replica.busy = true;
  const outcome = await exchange('replica', {replica: String(replica.named), patience})
    .then(({answer}) => ({account: answer, error: null}), error => ({account: null, error}));
  Object.assign(replica, outcome, {busy: false, asked: Date.now()});
  followComputers(outcome.account);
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

// someAnswer is true if the console has a connection to any replica.
export const someAnswer = () => readReplicas().some(replica => replica.account);

// Only the alerts know how one replica's ledger compares with the others'.
function troublesOf({index, account, error}) {
  const alerts = connected() && readAlerts()?.items.filter(alert => alert.subject === `ground/${index}`) || [];
  return alerts.length > 0 ? alerts.map(alert => alert.message) : error ? [error.message] : account.healthy ? [] : [account.note ?? account.phase];
}

function replace() {
  const values = {replica: String((replicas.find(replica => replica.error) ?? replicas[0]).index), address: standby()?.address};
  confirm({
    title: 'Replace a replica', label: 'Replace', path: 'replicas/replace',
    note: 'Give the address of the standby, or of a new computer that is installed and running. Keep the old computer running until the new one is healthy.',
    fields: () => [select(values, 'replica', 'Replica', replicas.map(({index}) => [String(index), `ground/${index}`])), input(values, 'address', 'By the computer at', {required: true})],
    request: () => values.address ? {replica: Number(values.replica), address: values.address.trim()} : null,
  });
}

function setStandby() {
  const values = {address: standby()?.address};
  confirm({
    title: 'Set the standby', label: () => values.address ? 'Set the standby' : 'Have no standby', path: 'replicas/standby',
    note: 'It takes the place of a replica that has been out of reach for five minutes. Install and start it first.',
    fields: () => input(values, 'address', 'Address', {placeholder: 'none'}),
    request: () => ({address: values.address?.trim() ?? ''}),
  });
}

function stateOf(row) {
  // Each is asked through the one that serves this page.
  if (replicas.every(replica => replica.error)) return badge('unknown', 'Unknown');
  if (row.standby) return row.ready ? badge('running', 'Standing by') : badge('down');
  return row.error ? badge('down') : troublesOf(row).length > 0 ? badge('degraded', 'Unhealthy') : badge('running', 'Healthy');
}

function noteOf(row) {
  if (row.standby) return row.ready ? '' : 'the standby, which cannot take a place now';
  return troublesOf(row).join('; ') || row.account.note;
}

export const replicasCard = () => card('The ground', hasRole('admin') && [button('Replace a replica', replace), button('Standby…', setStandby)],
  table([...readReplicas(), ...computers.filter(computer => computer.standby)], row => row.index, {
    'Replica': ({index}) => `ground/${index}`,
    'State': stateOf,
    'Address': computers.length > 0 && (row => computerOf(row)?.address),
    'Zone': computers.some(({zone}) => zone) && (row => computerOf(row)?.zone),
    'Version': ({account}) => account?.version,
    'Disk free#': ({account}) => account?.diskSize > 0 && `${size(account.diskFree)} of ${size(account.diskSize)}`,
    'Note': row => h('span.text', sentence(inConsoleWords(noteOf(row)))),
  }));
