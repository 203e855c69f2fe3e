// The file that is wanted of an app, as lodestar get prints it.

import {withQuery} from './api.js';
import {closeDialog, openDialog} from './dialog.js';
import {h} from './dom.js';
import {names} from './format.js';
import {read} from './live.js';
import {button} from './parts.js';

export function showAppFile(app) {
  openDialog(`The file of ${app}`, () => {
    const files = [...new Set(read('claims', app)?.filter(claim => claim.app === app).map(claim => claim.file))];
    return [
      files.length ? h('p', `It was applied from ${files.join(' and ')}. The next apply undoes what is changed here.`) : undefined,
      read(withQuery('wanted', {app}), app)?.map(wanted => [h('h3', `Generation ${wanted.generation}, on ${names(wanted.clusters)}`), h('div.log', h('pre', {tabindex: 0}, wanted.file))]),
      h('footer', button('Close', closeDialog)),
    ];
  });
}
