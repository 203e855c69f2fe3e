// What the console knows of the fleet, and how old that knowledge is.

import {events, get, pause, token} from './api.js';
import {redraw} from './dom.js';

// A healthy watch speaks every two seconds.
const silenceLimit = 6000;
const retryAfter = 1000;

export const live = {
  caller: null,
  // apps maps an app to its status on each cluster. It is null until the first update.
  apps: null,
  // heard is the browser's time of the latest update, and groundTime the ground's.
  heard: 0,
  groundTime: 0,
  // news is when each app was last heard of, by the browser's clock.
  news: new Map(),
};

export const anyApp = Symbol('any app');

export const connected = () => Date.now() - live.heard < silenceLimit;

// now is the ground's time. It runs on when the ground is silent, so ages keep growing.
export const now = () => live.groundTime + (connected() ? 0 : Date.now() - live.heard);

export const rows = () => [...live.apps.values()].flatMap(clusters => [...clusters.values()]);
export const teamOf = app => [...live.apps.get(app)?.values() ?? []].find(row => row.team)?.team;
export const hasRole = (...roles) => live.caller.grants.some(grant => roles.includes(grant.role));
export const deploys = () => hasRole('deployer', 'admin');

export async function signIn(secret) {
  live.caller = await get('caller', secret);
  token.set(secret);
  watch();
}

export function signOut(because = '') {
  token.forget();
  sessionStorage.setItem('signedOutBecause', because);
  location.reload();
}

function absorb(update) {
  live.heard = Date.now();
  live.groundTime = Date.parse(update.now);
  if (update.whole) live.apps = new Map();
  for (const row of update.rows) {
    for (const seen of [row.observed, row.reported]) if (seen) seen.taken = live.groundTime - seen.ageSeconds * 1000;
    if (!live.apps.has(row.app)) live.apps.set(row.app, new Map());
    live.apps.get(row.app).set(row.cluster, row);
    live.news.set(row.app, live.heard).set(anyApp, live.heard);
  }
  redraw();
}

const visible = () => document.hidden && new Promise(resolve => document.addEventListener('visibilitychange', resolve, {once: true}));

// watch follows the status for as long as the tab is in view.
async function watch() {
  setInterval(redraw, 1000);
  document.addEventListener('visibilitychange', redraw);
  for (;;) {
    await visible();
    const before = live.heard;
    try {
      for await (const update of events('watch', {pace: silenceLimit})) {
        if (before > 0 && live.heard === before) reread();
        absorb(update);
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
let answers = new Map(), wanted = new Map();

// read returns the latest answer to a GET, or undefined before the first. It
// keeps the answer fresh for as long as each drawing asks for it. News of
// the app that it is about, if any, brings that forward.
export function read(path, app) {
  const entry = wanted.get(path) ?? answers.get(path) ?? {asked: 0};
  wanted.set(path, entry);
  const overtaken = entry.error || live.news.get(app) >= entry.asked;
  if (!entry.busy && Date.now() - entry.asked > (overtaken ? refreshSoon : refreshEvery)) refresh(path, entry);
  return entry.value;
}

async function refresh(path, entry) {
  Object.assign(entry, {busy: true, asked: Date.now()});
  try {
    Object.assign(entry, {value: await get(path), answered: Date.now(), error: null});
  } catch (error) {
    entry.error = error;
    if (error.kind !== 'unavailable') entry.value = undefined;
  }
  entry.busy = false;
  redraw();
}

// settle ends a drawing, and says how the answers that it used are doing.
export function settle() {
  [answers, wanted] = [wanted, new Map()];
  const entries = [...answers.values()];
  return {
    loading: entries.some(entry => entry.value === undefined && !entry.error),
    errors: [...new Set(entries.map(entry => entry.error?.message).filter(Boolean))],
    stale: entries.some(entry => entry.value !== undefined && Date.now() - entry.answered > refreshEvery + silenceLimit),
  };
}

// reread asks for every answer again, after a change or a break in the watch.
export function reread() {
  for (const entry of answers.values()) entry.asked = 0;
  redraw();
}
