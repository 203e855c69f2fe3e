// What the console knows of the fleet, and how old that knowledge is.

import {events, get, pause, token, withQuery} from './api.js';
import {redraw} from './dom.js';

// A healthy watch speaks every two seconds.
const silenceLimit = 6000;
const retryAfter = 1000;

export const live = {
  caller: null,
  // heard is the browser's time of the latest pulse, or 0, and groundTime the ground's.
  heard: 0,
  groundTime: 0,
  // news is when each app was last heard of, by the browser's clock.
  news: new Map(),
};

export const anyApp = Symbol('any app');

export const connected = () => Date.now() - live.heard < silenceLimit;

// now is the ground's time. It runs on when the ground is silent, so ages keep growing.
export const now = () => live.groundTime + (connected() ? 0 : Date.now() - live.heard);

export const hasRole = (...roles) => live.caller.grants.some(grant => roles.includes(grant.role));
export const deploys = () => hasRole('deployer', 'admin');

export async function signIn(secret) {
  const caller = await get('caller', secret);
  if (caller.grants?.length > 0 && caller.grants.every(grant => grant.role === 'backup')) throw new Error(`${caller.name} may only make backups, and the console needs a viewer`);
  live.caller = caller;
  token.set(secret);
  listen();
}

export function signOut(because = '') {
  token.forget();
  sessionStorage.setItem('signedOutBecause', because);
  location.reload();
}

const visible = () => document.hidden && new Promise(resolve => document.addEventListener('visibilitychange', resolve, {once: true}));

// listen follows the ground's pulse for as long as the tab is in view.
async function listen() {
  setInterval(redraw, 1000);
  document.addEventListener('visibilitychange', redraw);
  for (;;) {
    await visible();
    const before = live.heard;
    try {
      for await (const pulse of events('pulse', {pace: silenceLimit})) {
        if (before > 0 && live.heard === before) reread();
        Object.assign(live, {heard: Date.now(), groundTime: Date.parse(pulse.now)});
        if (pulse.changed) live.news.set(anyApp, live.heard);
        redraw();
        if (document.hidden) break;
      }
    } catch (error) {
      if (error.kind === 'unauthenticated') return signOut(error.message);
    }
    await pause(document.hidden ? 0 : retryAfter);
  }
}

// An answer is asked for again this often, and soon after an error or news.
const refreshEvery = 10_000, refreshSoon = 1000;
// One that was slow to come waits this many times as long, so that a busy ground or a thin line is asked less.
const restPerWait = 4;
let answers = new Map(), wanted = new Map();

// read returns the latest answer to a GET, or undefined before the first. It
// keeps the answer fresh for as long as each drawing asks for it. News of
// the app that it is about, if any, brings that forward.
export function read(path, app) {
  const entry = wanted.get(path) ?? answers.get(path) ?? {asked: 0, took: 0};
  wanted.set(path, entry);
  const overtaken = entry.error || live.news.get(app) >= entry.asked;
  const rest = overtaken ? Math.min(Math.max(refreshSoon, restPerWait * entry.took), refreshEvery) : refreshEvery;
  if (!entry.busy && Date.now() - entry.asked > rest) refresh(path, entry);
  return entry.value;
}

// readIfAny is read, but gives null for what does not exist.
export function readIfAny(path) {
  const value = read(path);
  wanted.get(path).optional = true;
  return value;
}

// search is read for a list with filters. While those change, the last list stays until the next has come.
export function search(list, query) {
  const path = withQuery(list, query), value = read(path, anyApp), entry = Object.assign(wanted.get(path), {list});
  entry.before = value || entry.error ? undefined : entry.before ?? [...answers.values()].filter(other => other.list === list).map(other => other.value ?? other.before).findLast(Boolean);
  return value ?? entry.before;
}

// readSummary is asked for by every page, so it is still here when the ground falls silent.
export const readSummary = news => read('summary', news);

// A page that would have a line for each cluster, or for each row, has a summary instead beyond these.
export const mostClusters = 100, mostRows = 20_000;

// isLarge is undefined until the fleet's size is known.
export function isLarge() {
  const summary = readSummary();
  return summary && (summary.clusters > mostClusters || summary.rows > mostRows);
}

async function refresh(path, entry) {
  const began = Date.now();
  Object.assign(entry, {busy: true, asked: began});
  try {
    Object.assign(entry, {value: await get(path), answered: Date.now(), took: Date.now() - began, error: null});
  } catch (error) {
    entry.error = error;
    if (error.kind !== 'unavailable') entry.value = undefined;
    if (error.kind === 'not-found' && entry.optional) Object.assign(entry, {value: null, answered: Date.now(), error: null});
  }
  entry.busy = false;
  redraw();
}

// follow returns the rows of status that a query picks, or undefined before they have come.
// It watches them for as long as each drawing asks for them.
export function follow(query) {
  const path = withQuery('watch', query), entry = wanted.get(path) ?? answers.get(path) ?? {stop: new AbortController(), clusters: new Map()};
  wanted.set(path, entry);
  if (!entry.busy) watch(path, entry);
  return entry.value;
}

async function watch(path, entry) {
  for (entry.busy = true; !entry.stop.signal.aborted; await pause(document.hidden ? 0 : retryAfter)) {
    await visible();
    try {
      for await (const update of events(path, {pace: silenceLimit, signal: entry.stop.signal, headers: {'Lodestar-Since': entry.cursor ?? 'start'}})) {
        absorb(entry, update);
        if (document.hidden) break;
      }
    } catch (error) {
      entry.error = error;
    }
  }
}

function absorb(entry, {whole, rows, heard = [], cursor}) {
  Object.assign(entry, {cursor, answered: Date.now(), error: null});
  if (whole) entry.clusters.clear();
  for (const {cluster, time, overdue} of heard) {
    for (const row of entry.clusters.get(cluster)?.values() ?? []) Object.assign(row.observed ?? row.reported ?? {}, {time, overdue, ageSeconds: 0});
  }
  for (const row of rows) {
    if (!entry.clusters.has(row.cluster)) entry.clusters.set(row.cluster, new Map());
    entry.clusters.get(row.cluster).set(row.app, row);
    if (entry.value) live.news.set(row.app, entry.answered);
  }
  if (whole || rows.length > 0) entry.value = [...entry.clusters.values()].flatMap(apps => [...apps.values()]);
  redraw();
}

// settle ends a drawing, and says how the answers that it used are doing.
export function settle() {
  for (const [path, entry] of answers) if (!wanted.has(path)) entry.stop?.abort();
  [answers, wanted] = [wanted, new Map()];
  const entries = [...answers.values()];
  return {
    loading: entries.some(entry => entry.value === undefined && !entry.error),
    errors: [...new Set(entries.map(entry => entry.error?.message).filter(Boolean))],
    stale: entries.some(entry => entry.value !== undefined && Date.now() - entry.answered > refreshEvery + silenceLimit),
  };
}

// reread asks for every answer again, after a change or a break in the pulse.
export function reread() {
  for (const entry of answers.values()) entry.asked = 0;
  redraw();
}
