// The dialog behind every action but a deploy.

import {post} from '../api.js';
import {closeDialog, openDialog} from '../dialog.js';
import {h} from '../dom.js';
import {announce} from '../notices.js';
import {button, problem} from '../parts.js';
import {Forecaster} from './forecast.js';
import {Change, form} from './form.js';

// confirm posts what request() returns to path; null means that the form is
// incomplete. A new generation is forecast first.
export function confirm({title, note, fields, label, path, request, done, deliver = body => post(path, body)}) {
  const change = new Change(), forecaster = path === 'generations' ? new Forecaster() : null;
  async function commit() {
    if (forecaster && !forecaster.answer && !change.locked) return forecaster.insist();
    const answer = await change.send(forecaster?.pinned(request()) ?? request(), deliver);
    if (answer === null) return;
    if (!isOpen()) return announce(title, change.error);
    if (!answer) return forecaster?.renew();
    closeDialog();
    done?.(answer);
  }
  const isOpen = openDialog(title, () => {
    if (!change.locked) forecaster?.follow(request() && {submission: request()});
    return form(h('p', typeof note === 'function' ? note() : note), h('fieldset.fields', {disabled: change.locked}, fields?.()), forecaster?.describe(), problem(change.error),
      h('footer', button('Close', closeDialog), change.button(typeof label === 'function' ? label() : label, forecaster ? forecaster.ready : request(), commit)));
  });
}

export const targeting = (chosen, request) => chosen.size > 0 ? {...request, targets: {clusters: [...chosen].sort()}} : null;
