// Each state has a sign and a word as well as a colour.

export const states = {
  'failed': {sign: '✕', word: 'Failed'},
  'halted': {sign: '‖', word: 'Halted'},
  'degraded': {sign: '▲', word: 'Degraded'},
  'pending': {sign: '→', word: 'Pending'},
  'rolling-out': {sign: '◐', word: 'Rolling out'},
  'running': {sign: '✓', word: 'Running'},
  'removed': {sign: '–', word: 'Removed'},
  'superseded': {sign: '»', word: 'Superseded'},
};

// waits is true until a report shows that the desired generation has begun.
export const waits = row => !row.observed || row.observed.generation < row.desired.generation;

// observedState is what the latest report said, whatever is desired now.
export const observedState = seen => seen.state === 'running' && seen.healthy < seen.replicas ? 'degraded' : seen.state;

export function stateOf(row) {
  if (waits(row)) return row.halted ? 'halted' : 'pending';
  return observedState(row.observed);
}

export const needsAttention = row => ['failed', 'halted', 'degraded'].includes(stateOf(row)) || failsMeanwhile(row);
export const underWay = row => ['pending', 'rolling-out'].includes(stateOf(row));

// A fix that is on its way does not make a failure old news.
export const failsMeanwhile = row => waits(row) && Boolean(row.observed) && ['failed', 'degraded'].includes(observedState(row.observed));

export function reasonOf(row) {
  const reason = waits(row) ? row.pending : row.observed.reason;
  return [reason, row.hold && `held by the crew: ${row.hold}`].filter(Boolean).join('; ');
}
