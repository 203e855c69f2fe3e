// The frame around every page.

import {readAlerts} from './alerts.js';
import {token} from './api.js';
import {closeDialog, dialog} from './dialog.js';
import {draw, h, mount, redraw} from './dom.js';
import {date, iso, span} from './format.js';
import {listenForKeys, showKeys} from './keys.js';
import {connected, deploys, live, now, readSummary, settle, signOut} from './live.js';
import {notices} from './notices.js';
import {appPage} from './pages/app.js';
import {appsPage} from './pages/apps.js';
import {auditPage} from './pages/audit.js';
import {clusterPage, fleetPage} from './pages/fleet.js';
import {contactsPage} from './pages/contacts.js';
import {deployPage} from './pages/deploy.js';
import {logbookPage} from './pages/logbook.js';
import {queuePage} from './pages/queue.js';
import {beginSignIn, signInPage} from './pages/signin.js';
import {todayPage} from './pages/today.js';
import {button, empty, heading} from './parts.js';
import {noMajority, someAnswer} from './replicas.js';
import {href, route} from './route.js';

const tabs = [
  {page: '', title: 'Today', key: 't', describe: todayPage},
  {page: 'apps', title: 'Apps', key: 'a', describe: appsPage},
  {page: 'contacts', title: 'Contacts', key: 'c', describe: contactsPage},
  {page: 'queue', title: 'Queue', key: 'q', describe: queuePage},
  {page: 'fleet', title: 'Fleet', key: 'f', describe: fleetPage},
  {page: 'audit', title: 'Audit', key: 'u', describe: auditPage},
  {page: 'deploy', title: 'Deploy', key: 'd', describe: deployPage},
];
const details = [{page: 'app', under: 'apps', describe: appPage}, {page: 'cluster', under: 'fleet', describe: clusterPage}, {page: 'logbook', under: 'fleet', describe: logbookPage}];
const missing = {title: 'Not found', describe: () => [heading('Not found'), empty('There is no such page.')]};

const themes = ['auto', 'light', 'dark'];
const theme = () => localStorage.getItem('theme') ?? 'auto';

function nextTheme() {
  localStorage.setItem('theme', themes[(themes.indexOf(theme()) + 1) % themes.length]);
  redraw();
}

const focusHeading = () => document.querySelector('h1')?.focus({preventScroll: true});

function topBar(current, alerts) {
  return h('header.top',
    button('Skip to the page', focusHeading, {class: 'skip'}),
    h('span.brand', h('img', {src: 'web/star.svg', alt: ''}), 'Lodestar'),
    h('nav', {'aria-label': 'Pages'}, tabs.filter(tab => tab.page !== 'deploy' || deploys()).map(tab =>
      h('a', {href: href(tab.page), 'aria-current': tab.page === (current.under ?? current.page) && 'page'}, tab.title,
        tab.page === '' && alerts?.total > 0 && h('b.count', {title: 'alerts'}, alerts.total)))),
    live.heard > 0 && h('span.clock', {class: connected() ? 'live' : 'lost'},
      h('b', connected() ? '● Live' : '○ Not live'), ` ${date(now())} ${iso(now()).slice(11, 19)} UTC`),
    h('span.operator', live.caller.name),
    button(`Theme: ${theme()}`, nextTheme, {key: 'theme'}), button('Keys', () => showKeys(tabs)), button('Sign out', () => signOut()));
}

function alarm({errors, stale}) {
  if (live.heard > 0 && !connected()) {
    const remedy = noMajority(), otherwise = someAnswer() ? 'This replica cannot serve just now. ' : 'No connection to the ground. ';
    return [h('b', remedy ? 'The ground has no majority. ' : otherwise), remedy, `This is what was known at ${iso(live.groundTime).slice(11, 19)} UTC`,
      h('span', {'aria-hidden': 'true'}, `, ${span(Date.now() - live.heard)} ago`), '. Trying again', remedy ? '.' : '; any other replica serves the console too.'];
  }
  if (errors.length > 0) return [h('b', 'Part of this page is missing or out of date: '), errors.join('; ')];
  return stale && h('b', 'Part of this page is out of date: the ground is slow to answer.');
}

function frame() {
  document.documentElement.dataset.theme = theme();
  if (!live.caller) return signInPage();
  const {page, query} = route(), current = [...tabs, ...details].find(candidate => candidate.page === page) ?? missing;
  const content = live.heard > 0 ? current.describe(query) : empty('Waiting for the ground…'), modal = dialog();
  readSummary();
  const alerts = readAlerts(), answers = settle(), old = live.heard > 0 && (!connected() || answers.stale);
  document.title = `${old ? 'Not live · ' : ''}${current.title ?? query.name} · Lodestar`;
  return [
    h('div.sticky', topBar(current, alerts), h('div.alarm', {role: 'alert'}, alarm(answers)), notices()),
    h('main', {key: `${page} ${query.name} ${page === 'deploy' && query.app}`, class: old && 'old', 'data-page': page, 'aria-busy': String(!live.heard || answers.loading)}, content),
    modal,
  ];
}

window.addEventListener('hashchange', () => {
  const before = document.querySelector('main');
  closeDialog();
  draw();
  if (before === document.querySelector('main')) return;
  window.scrollTo(0, 0);
  focusHeading();
});
listenForKeys(tabs);
beginSignIn(token.get());
mount(document.getElementById('root'), frame);
