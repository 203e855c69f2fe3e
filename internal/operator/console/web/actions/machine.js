// The requests that concern a machine, and the data on it.

import {h} from '../dom.js';
import {names, sentence} from '../format.js';
import {warning} from '../parts.js';
import {confirm} from './confirm.js';
import {checkbox, input, select} from './form.js';
import {oneOff} from './request.js';

function atStake(action, {index, data}) {
  if (action === 'retire') return `Machine ${index} has the data of ${names(data, 8)}. Retiring it gives that up, and each replica starts empty on another machine once it has stopped. If the machine is out of reach, say that it is switched off.`;
  return `Machine ${index} has the data of ${names(data, 8)}. A drain leaves those replicas there, and they are down while it is off.`;
}

export function changeMachine(cluster, machines) {
  const values = {action: 'drain'};
  const withData = () => values.action !== 'enlist' && values.machine && machines.find(({role, index, data}) => role === 'worker' && index === Number(values.machine) && data);
  // The tick is for one machine, and does not carry over to the next number typed.
  const consent = () => `giveUp${values.machine}`, off = () => `off${values.machine}`, givesUp = () => values.action === 'retire' && withData();
  confirm({
    ...oneOff, title: `Change a machine of ${cluster.name}`, note: 'It takes effect when the request arrives.',
    label: () => givesUp() ? 'Retire, and give up its data' : sentence(values.action),
    fields: () => [
      input(values, 'machine', 'Worker', {type: 'number', min: 0, max: cluster.machines - 1, required: true}),
      select(values, 'action', 'Change', [['drain', 'Drain: move its instances away'], ['retire', 'Retire: give it up, with its data'], ['enlist', 'Enlist: put it back in service']]),
      withData() && h('p', {role: 'alert'}, warning(atStake(values.action, withData()))),
      givesUp() && checkbox(values, consent(), 'Give up that data'),
      values.action === 'retire' && checkbox(values, off(), 'It is switched off'),
    ],
    request: () => values.machine && (!givesUp() || values[consent()]) ? {action: values.action, machine: Number(values.machine), switchedOff: values.action === 'retire' && values[off()] || undefined, targets: {clusters: [cluster.name]}} : null,
  });
}

const troubles = {
  missing: 'has lost its data', untagged: 'has data of unknown age and owner', rival: 'is one of several with data of it',
  left: 'has data that it may have left for a machine which has since lost its own',
  outdated: 'has no data, and the cluster has lost the newest dump', purged: 'has no data, and the newest dump may be from before a purge',
};
export const doubtText = ({app, replica, machine, kind}) => `Replica ${replica} of ${app} waits, since machine ${machine} ${troubles[kind]}.`;

export function decide(cluster, doubt, action) {
  const {app, machine, replica} = doubt, label = `${sentence(action)} the data`;
  const effect = action === 'adopt' ? `The replica starts on what machine ${machine} has now.` : `The replica will not use what machine ${machine} has, and unless another machine has its data, it loads the cluster's newest dump or starts empty.`;
  confirm({
    ...oneOff, title: `${label} of ${app}`, label, note: `${doubtText(doubt)} ${effect}`,
    request: () => ({action, app, machine, replica: action === 'adopt' ? replica : undefined, targets: {clusters: [cluster.name]}}),
  });
}
