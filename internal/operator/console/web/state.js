// Each state has a sign and a word as well as a colour.

import {inConsoleWords} from './format.js';

export const states = {
  'failed': {sign: '✕', word: 'Failed'},
  'down': {sign: '▼', word: 'Down'},
  'stuck': {sign: '■', word: 'Stuck'},
  'halted': {sign: '‖', word: 'Halted'},
  'degraded': {sign: '▲', word: 'Degraded'},
  'pending': {sign: '→', word: 'Pending'},
  'rolling-out': {sign: '◐', word: 'Rolling out'},
  'running': {sign: '✓', word: 'Running'},
  'removed': {sign: '–', word: 'Removed'},
  'unknown': {sign: '?', word: 'Outcome lost'},
  'superseded': {sign: '»', word: 'Superseded'},
};

// waits is true until a report shows that the desired generation has begun.
export const waits = row => !row.observed || row.observed.generation < row.desired.generation;

// observedState is what the latest report said, whatever is desired now.
export function observedState(seen) {
  if (seen.state === 'running' && seen.healthy < seen.replicas) return seen.healthy > 0 ? 'degraded' : 'down';
  return seen.stuck ? 'stuck' : seen.state;
}

const amiss = ['failed', 'down', 'stuck', 'degraded'];

export function stateOf(row) {
  if (waits(row)) return row.halted ? 'halted' : 'pending';
  return observedState(row.observed);
}

export const needsAttention = row => [...amiss, 'halted'].includes(stateOf(row)) || failsMeanwhile(row);
export const underWay = row => ['pending', 'rolling-out'].includes(stateOf(row));

// A fix that is on its way does not make a failure old news.
export const failsMeanwhile = row => waits(row) && Boolean(row.observed) && amiss.includes(observedState(row.observed));

export function reasonOf(row) {
  const reason = waits(row) ? row.pending : row.observed.reason;
  return [inConsoleWords(reason), row.pauseMissed && 'its pause came too late', row.hold && `held by the crew: ${row.hold}`].filter(Boolean).join('; ');
}
