// The bearers and IP links, and exceptions to their terms.

import {confirm} from './actions/confirm.js';
import {input} from './actions/form.js';
import {withQuery} from './api.js';
import {money, relative, size} from './format.js';
import {hasRole, read, reread} from './live.js';
import {badge, button, card, fold, muted, table} from './parts.js';

const looks = {'up': 'running', 'standby': 'pending', 'down': 'failed', 'one-way': 'failed', 'spent': 'halted', 'unknown': 'pending'};

function spend(link) {
  const values = {megabytes: '10', app: ''};
  confirm({
    title: `Spend on ${link.bearer} of ${link.site}`, label: 'Spend', path: 'links/spend', done: reread,
    note: `This is added to the ${link.period}’s budget, and may cross at any priority.${link.price ? ` A megabyte costs ${money(link.price)}.` : ''}`,
    fields: () => [input(values, 'megabytes', 'Megabytes', {type: 'number', min: 0, step: 'any'}), input(values, 'app', 'Only for this app', {placeholder: 'any'})],
    request: () => values.megabytes > 0 ? {site: link.site, bearer: link.bearer, bytes: Math.ceil(values.megabytes * 1e6), app: values.app.trim()} : null,
  });
}

const used = link => link.bearer && `${size(link.used)}${link.budget ? ` of ${size(link.budget)}` : ''} ${link.period === 'day' ? 'today' : `this ${link.period}`}${link.price ? `, cost ${money(link.cost ?? 0)}` : ''}`;
const hasTerms = link => Boolean(link.bearer && (link.price || link.budget || link.carries !== 'all'));
const isWell = link => link.state === 'up' || link.state === 'standby';

// linksCard shows one site's, or all.
export function linksCard(site) {
  const links = read(site ? withQuery('links', {site}) : 'links');
  if (!links?.length) return null;
  const columns = {
    'Site': link => link.site, 'Bearer': link => link.bearer || muted('planned'), 'To': link => link.carrier ? `${link.hub} on ${link.carrier}` : link.hub,
    'State': link => [badge(looks[link.state], link.state), link.since && [' ', muted(relative(link.since))]], 'Over': link => link.over,
    'Rate#': link => link.rate && `${size(link.rate)}/s`, 'Round trip#': link => link.roundTripSeconds && `${Math.round(link.roundTripSeconds * 1000)} ms`,
    'Carries': link => link.carries, 'Used': used,
    'Exception': hasRole('admin') && links.some(hasTerms) && (link => hasTerms(link) && button('Spend…', () => spend(link))),
  };
  return card('Links', null, fold('links', links.toSorted((a, b) => isWell(a) - isWell(b)), 20, shown => table(shown, link => `${link.site}/${link.hub}/${link.bearer}`, columns)));
}

export function carriersCard() {
  const carriers = read('carriers');
  if (!carriers?.length) return null;
  return card('Carriers', null, table(carriers, carrier => carrier.name, {
    'Carrier': carrier => carrier.name, 'Hub': carrier => carrier.hub, 'Sites#': carrier => carrier.sites,
    'Rate#': carrier => carrier.rate && `${size(carrier.rate)}/s`, 'Used': carrier => carrier.budget && used({used: 0, ...carrier, bearer: carrier.name}),
  }));
}
