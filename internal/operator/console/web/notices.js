// The outcomes of changes whose forms are no longer in view. Each stays until it is dismissed.

import {h, redraw} from './dom.js';
import {inConsoleWords} from './format.js';
import {button} from './parts.js';

const shown = new Set();

export function announce(title, error) {
  shown.add({title, error});
  redraw();
}

export const notices = () => [...shown].map(notice => h('div.notice', {class: notice.error ? 'failed' : 'running', role: 'alert'},
  h('span', h('b', `${notice.title}: `), notice.error ? inConsoleWords(notice.error.message) : 'saved'),
  button('Dismiss', () => { shown.delete(notice); redraw(); })));
