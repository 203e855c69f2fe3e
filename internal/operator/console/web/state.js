// Each state has a sign and a word as well as a colour.

import {inConsoleWords} from './format.js';

export const states = {
  'failed': {sign: '✕', word: 'Failed'},
  'down': {sign: '▼', word: 'Down'},
  'stuck': {sign: '■', word: 'Stuck'},
  'halted': {sign: '‖', word: 'Halted'},
  'degraded': {sign: '▲', word: 'Degraded'},
  'pending': {sign: '→', word: 'Pending'},
  'waiting': {sign: '…', word: 'Waiting'},
  'rolling-out': {sign: '◐', word: 'Rolling out'},
  'running': {sign: '✓', word: 'Running'},
  'removed': {sign: '–', word: 'Removed'},
  'unknown': {sign: '?', word: 'Outcome lost'},
  'replaced': {sign: '›', word: 'Replaced on probation'},
  'superseded': {sign: '»', word: 'Superseded'},
};

// The ground decides these, in each row's verdict.
export const stateOf = row => row.verdict.state;
export const observedState = row => row.verdict.observed;
export const reasonOf = row => inConsoleWords(row.verdict.cause);
export const needsAttention = row => Boolean(row.verdict.attention);

// allowing keeps the rows to which the operator may do an action.
export const allowing = (action, rows) => rows.filter(row => row.verdict.actions?.includes(action));

// waits is true until a report shows that the desired generation has begun.
export const waits = row => ['pending', 'waiting', 'halted'].includes(stateOf(row));
export const underWay = row => ['pending', 'waiting', 'rolling-out'].includes(stateOf(row));

const rank = row => needsAttention(row) ? 0 : underWay(row) ? 1 : 2;

// byLast puts first the rows that will be last to run their generation, as the ground's order "last" does.
export const byLast = (a, b) => rank(a) - rank(b) || Date.parse(b.eta ?? '9999') - Date.parse(a.eta ?? '9999');
