// The releases that the ground keeps, for an admin. Weighing them is work, so they are shown on request.

import {h} from './dom.js';
import {count, size} from './format.js';
import {read} from './live.js';
import {appLink, button, card, empty, muted, table, when} from './parts.js';
import {refine, route} from './route.js';

const mostApps = 50;

export function storageCard() {
  if (!route().query.storage) return card('Releases on the ground', button('Show storage', () => refine({storage: 'shown'})));
  const apps = read('storage')?.apps, going = app => app.releases.map(release => release.until).filter(Boolean).sort();
  return apps && card('Releases on the ground', apps.length > mostApps && muted(`the largest of ${count(apps.length, 'app')}`),
    apps.length === 0 ? empty('The ground keeps no release.') : table(apps.slice(0, mostApps), app => app.app, {
      'App': app => appLink(app.app), 'Releases#': app => app.releases.length,
      'Needed#': app => app.releases.filter(release => release.for === 'needed').length, 'Size#': app => size(app.bytes),
      'To go': app => going(app).length > 0 && h('span', `${count(going(app).length, 'release')}, freeing ${size(app.freed)}, from `, when(going(app)[0])),
    }));
}
