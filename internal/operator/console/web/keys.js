// Keys that work on every page, and arrows inside the charts.

import {closeDialog, openDialog} from './dialog.js';
import {draw, h} from './dom.js';
import {button, table} from './parts.js';
import {href} from './route.js';

export function listenForKeys(tabs) {
  let afterG = false;
  document.addEventListener('keydown', event => {
    if (event.ctrlKey || event.metaKey || event.altKey || event.target.closest('input, select, textarea, dialog')) return;
    const tab = afterG && tabs.find(({key}) => key === event.key);
    afterG = event.key === 'g';
    if (tab) location.hash = href(tab.page);
    else if (event.key === '/') document.querySelector('input[type=search]')?.focus();
    else if (event.key === '?') showKeys(tabs);
    else if (!move(event)) return;
    event.preventDefault();
  });
}

export function showKeys(tabs) {
  const keys = [
    ...tabs.map(tab => [`g ${tab.key}`, `Go to ${tab.title}`]),
    ['/', 'Filter the page'], ['← ↑ ↓ →', 'Move inside the grid of apps or the timeline'], ['Enter', 'Open what is in focus'], ['Esc', 'Close a dialog'],
  ];
  openDialog('Keys', () => [
    table(keys, ([key]) => key, {Key: ([key]) => h('kbd', key), Does: ([, does]) => does}),
    h('footer', button('Close', closeDialog)),
  ]);
}

// A chart is one stop for Tab. It has [data-line] elements, which hold [data-stop] ones.
function move({key, target}) {
  const chart = target.closest('[data-chart]');
  if (!chart || !['ArrowLeft', 'ArrowRight', 'ArrowUp', 'ArrowDown', 'Home', 'End'].includes(key)) return false;
  const stopsOf = line => [...line.querySelectorAll('[data-stop]')];
  const lines = [...chart.querySelectorAll('[data-line]:has([data-stop])')], line = target.closest('[data-line]');
  if (!line) {
    lines[0]?.querySelector('[data-stop]').focus();
    return true;
  }
  const stops = stopsOf(line), at = stops.indexOf(target);
  const left = stop => stop.getBoundingClientRect().left;
  const nearest = other => other && stopsOf(other).reduce((a, b) => Math.abs(left(b) - left(target)) < Math.abs(left(a) - left(target)) ? b : a);
  const step = {ArrowUp: -1, ArrowDown: 1}[key];
  const next = step ? nearest(lines[lines.indexOf(line) + step]) : {ArrowLeft: stops[at - 1], ArrowRight: stops[at + 1], Home: stops[0], End: stops.at(-1)}[key];
  next?.focus();
  // Keys can come faster than scroll events, which draw the lines that come into view.
  draw();
  return true;
}
