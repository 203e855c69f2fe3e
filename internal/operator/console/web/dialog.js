// One modal dialog at a time. The browser keeps the focus inside it, and gives it back.

import {draw, h} from './dom.js';

let current = null;

// openDialog returns a function that tells whether this dialog is still open.
export function openDialog(title, describe) {
  const opened = current = {title, describe};
  draw();
  document.querySelector('dialog').showModal();
  return () => current === opened && document.querySelector('dialog').open;
}

export const closeDialog = () => document.querySelector('dialog')?.close();

function closed(event) {
  if (event.target.open) return;
  current = null;
  draw();
}

export const dialog = () => h('dialog', {'aria-labelledby': 'dialog-title', onclose: closed},
  current && [h('h2', {id: 'dialog-title'}, current.title), current.describe()]);
