import {events, get, pause, throughElection, token} from '../api.js';
import {h, redraw} from '../dom.js';
import {live, signIn, signOut} from '../live.js';
import {button, problem} from '../parts.js';
import {noMajority} from '../replicas.js';

const retryAfter = 1000;
const form = {resuming: false, error: null, outage: null, provider: null, device: null};

async function attempt(action) {
  try {
    await action();
  } catch (error) {
    Object.assign(form, {error, device: null});
    if (error.kind === 'unauthenticated') token.forget();
  }
  form.resuming = false;
  redraw();
}

// beginSignIn goes on with the tab's token, if it has one.
export async function beginSignIn(secret) {
  const because = sessionStorage.getItem('signedOutBecause');
  sessionStorage.removeItem('signedOutBecause');
  Object.assign(form, {resuming: Boolean(secret), error: because ? new Error(`You were signed out: ${because}`) : null});
  if (secret) await attempt(() => persist(() => signIn(secret)));
  if (live.caller) return;
  form.provider = await persist(() => get('sessions/provider')).catch(() => null);
  redraw();
}

// persist repeats an action while the ground is unavailable, which is no reason to ask for the token again.
async function persist(action) {
  for (;; await pause(retryAfter)) {
    try {
      return await action();
    } catch (error) {
      if (error.kind !== 'unavailable') throw error;
      form.outage = error;
      redraw();
    }
  }
}

function submit(event) {
  event.preventDefault();
  const secret = event.target.elements.token.value.trim();
  attempt(() => /^[!-~]+$/.test(secret) ? throughElection(() => signIn(secret)) : Promise.reject(new Error('a token has no spaces, and only ASCII characters')));
}

const hex = bytes => Array.from(new Uint8Array(bytes), byte => byte.toString(16).padStart(2, '0')).join('');

// As on the command line, the caller draws the token and the ground sees only its hash.
async function signOn() {
  const secret = `lodestar_${hex(crypto.getRandomValues(new Uint8Array(20)))}`;
  const hash = hex(await crypto.subtle.digest('SHA-256', new TextEncoder().encode(secret)));
  for await (const step of events('sessions/device', {body: {hash}})) {
    if (step.error) throw new Error(step.error);
    if (step.done) return throughElection(() => signIn(secret));
    Object.assign(form, {device: step, error: null});
    redraw();
  }
  throw new Error('the sign-on was cut short');
}

function singleSignOn() {
  if (!form.device) return button(`Sign on at ${new URL(form.provider.issuer).host}`, () => attempt(signOn));
  const {url, code} = form.device;
  return h('p', {role: 'status'}, 'Open ', url.startsWith('https://') ? h('a', {href: url, target: '_blank', rel: 'noreferrer'}, url) : url,
    ' and enter the code ', h('kbd', code), '. This page goes on by itself.');
}

// waiting can name the replicas that are down, since each that is up judges the tab's token by itself.
function waiting() {
  if (!form.outage) return null;
  const remedy = noMajority();
  return h('main.signin', h('div.card', {role: 'status'},
    h('p', h('b', 'Waiting for the ground. '), 'This page goes on by itself.'),
    remedy ? h('p', h('b', 'It has no majority. '), remedy) : problem(form.outage), button('Sign out', () => signOut())));
}

export const signInPage = () => form.resuming ? waiting() : h('main.signin', h('form.card', {onsubmit: submit},
  h('h1.brand', h('img', {src: 'web/star.svg', alt: ''}), 'Lodestar'),
  h('label.field', 'Your token', h('input', {name: 'token', type: 'password', required: true, autofocus: true, autocomplete: 'current-password'})),
  h('p.muted', 'The one that you use as ', h('code', 'LODESTAR_TOKEN'), '. It stays in this tab until you close it.'),
  problem(form.error),
  h('button.primary', 'Sign in'),
  form.provider && singleSignOn()));
