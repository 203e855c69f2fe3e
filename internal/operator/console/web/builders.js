// The computers that make patches.

import {h} from './dom.js';
import {sentence, size} from './format.js';
import {read} from './live.js';
import {badge, card, table} from './parts.js';

export function buildersCard() {
  const builders = read('builders');
  const isUnused = computer => !computer.up && !computer.address;
  return builders?.computers.length > 0 && card('Making patches', `${builders.waiting} waiting`, table(builders.computers, computer => computer.name, {
    'Computer': computer => computer.name,
    'State': computer => isUnused(computer) ? badge('unknown', 'Unused') : !computer.up ? badge('down') : computer.failures > 0 ? badge('degraded', 'Failing') : badge('running', 'Up'),
    'Cores#': computer => computer.up && computer.cores,
    'Memory#': computer => computer.up && size(computer.memory),
    'Making#': computer => computer.making,
    'Note': computer => h('span.text', isUnused(computer) ? 'It is out of reach, or runs an older version.' : sentence(computer.failure ?? '')),
  }));
}
