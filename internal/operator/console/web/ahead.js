// What an app's clusters are sent before any deploy asks for it.

import {withQuery} from './api.js';
import {size} from './format.js';
import {read} from './live.js';
import {card, fold, muted, releaseName, table} from './parts.js';

export function aheadCard(app) {
  const ahead = read(withQuery('ahead', {app}), app);
  return ahead?.length > 0 && card('Sent ahead', muted('In idle time. A cluster cannot read or run it until it is deployed there'),
    fold('ahead', ahead, 10, shown => table(shown, one => `${one.cluster} ${one.release}`, {
      'Cluster': one => one.cluster,
      'Release': releaseName,
      'Arrived': one => one.hindrance ? muted(`None: ${one.why}`) : `${size(one.arrived)} of ${size(one.bytes)}${one.stopped ? ', stopped' : ''}${one.follows ? `, to follow ${one.follows.slice(0, 12)}` : ''}`,
    })));
}
