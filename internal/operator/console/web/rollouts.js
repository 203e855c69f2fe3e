// How far each generation has got on its clusters.

import {h} from './dom.js';
import {figure} from './format.js';
import {appLink, muted, table, tallyBadges, tallyBar} from './parts.js';

export const rolloutsTable = (rollouts, named) => table(rollouts, rollout => `${rollout.app} ${rollout.generation}`, {
  'App': named && (rollout => appLink(rollout.app)),
  'Generation#': rollout => [h('b', rollout.generation), rollout.version && muted(` ${rollout.version}`)],
  'Done on#': rollout => `${figure(rollout.done)} of ${figure(rollout.rows)}`,
  'Progress': tallyBar, 'Clusters': tallyBadges,
});
