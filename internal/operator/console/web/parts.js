// The pieces that pages share.

import {h, redraw} from './dom.js';
import {ageOf, clock, count, figure, inConsoleWords, iso, relative, size, span} from './format.js';
import {href, refine, route} from './route.js';
import {observedState, stateOf, states} from './state.js';

export const badge = (state, text = states[state].word) =>
  h('span.badge', {class: state}, h('span', {'aria-hidden': 'true'}, states[state].sign), text);

export const priorities = ['urgent', 'routine', 'bulk'];
export const priority = name => h('span.priority', h('i.swatch', {class: name}), name);
export const muted = (...text) => h('span.muted', text);
export const empty = text => h('p.empty', text);
export const warning = text => h('span.warning', h('b', {'aria-hidden': 'true'}, '!'), text);
export const problem = error => error && h('p.problem', {role: 'alert'}, inConsoleWords(error.message));

export const appLink = (name, cluster) => h('a', {href: href('app', {name, cluster})}, name);
export const clusterLink = (name, text = name) => h('a', {href: href('cluster', {name})}, text);
export const logbookLink = (name, text = 'Logbook', app) => h('a', {href: href('logbook', {name, app})}, text);
export const releaseName = ({release, version}) => [release && h('code', {title: release}, release.slice(0, 12)), version && ` ${version}`];

export const when = time => h('time', {datetime: iso(time), title: iso(time)}, clock(time), ' ', muted(relative(time)));

export function age(sighting) {
  if (!sighting) return h('span.age.muted', 'no report yet');
  return h('span.age', {title: `observed ${iso(sighting.time)}`}, `${span(ageOf(sighting))} ago`, sighting.overdue && [' ', warning('overdue')]);
}

export const sightingOf = row => row.observed ?? row.reported;

// wordFor does not call a job running when it has ended, or waits for its next time.
const runningWord = row => row.files ? 'In place' : row.scheduled ? 'Scheduled' : row.job ? 'Succeeded' : states.running.word;
export const wordFor = (row, state) => state === 'running' ? runningWord(row) : states[state].word;
export const desiredBadge = row => badge(stateOf(row), `${wordFor(row, stateOf(row))} ${row.desired.generation}`);

// successWord does not call a generation a success while it may yet fail its probation.
export const successWord = (row, generation) => row?.observed?.probation && row.observed.generation === generation ? 'On probation' : row?.scheduled ? 'Scheduled' : 'Succeeded';
export const landing = row => row.eta && [row.desired.removal && 'its removal, ', when(row.eta)];

export function lastSeen(row) {
  const seen = row.observed;
  if (!seen) return muted(row.reported ? 'waiting to begin' : 'nothing yet');
  return [badge(observedState(row), `${wordFor(row, observedState(row))} ${seen.generation}`), ' ', seen.replicas > 0 && muted(`${seen.healthy}/${seen.replicas} healthy${seen.old ? `, ${seen.old} older still up` : ''}`),
    seen.restarts && muted(', ', logbookLink(row.cluster, count(seen.restarts.count, 'restart'), row.app)),
    seen.runs && muted(`run ${seen.runs.count} ${seen.runs.state}${seen.runs.failures ? `, ${seen.runs.failures} did not succeed` : ''}`)];
}

export const toSend = forecast => `${forecast.estimated ? '~' : ''}${size(forecast.bytes)}`;

// meter draws shares of a total. parts maps a class to its amount.
export const meter = (total, parts) => h('span.meter', {'aria-hidden': 'true'},
  Object.entries(parts).map(([name, amount]) => amount > 0 && h('i', {key: name, class: name, style: {width: `${100 * amount / total}%`}})));

export const button = (label, onclick, properties) => h('button', {type: 'button', key: label, onclick, ...properties}, label);

export const card = (title, aside, ...content) =>
  h('section.card', {key: title}, h('header', h('h2', title), h('div.aside', aside)), content);

export const heading = (title, ...tools) => h('div.heading', h('h1', {tabindex: -1}, title), tools);

// table draws a row for each item. columns maps a title to its cell; a title
// that ends with # is for numbers.
export function table(items, keyOf, columns, rowProperties) {
  const entries = Object.entries(columns).filter(([, cell]) => cell);
  const kind = title => title.endsWith('#') ? 'number' : undefined;
  return h('div.scroll', h('table',
    h('thead', h('tr', entries.map(([title]) => title ? h('th', {scope: 'col', class: kind(title)}, title.replace(/#$/, '')) : h('td')))),
    h('tbody', items.map(item => h('tr', {key: keyOf(item), ...rowProperties?.(item)},
      entries.map(([title, cell]) => h('td', {class: kind(title)}, cell(item))))))));
}

// unfolded has how many more items each list shows than at first.
const unfolded = new Map(), foldStep = 200;

// fold draws the start of a long list, and the rest on request.
export function fold(name, items, most, describe) {
  const more = unfolded.get(name) ?? 0, left = items.length - most - more;
  const toggle = () => { unfolded.set(name, left > 0 ? more + foldStep : 0); redraw(); };
  return [
    describe(items.slice(0, most + more)),
    items.length > most && h('button.more', {type: 'button', onclick: toggle, 'aria-expanded': String(left <= 0)},
      left <= 0 ? 'Show fewer' : left > foldStep ? `Show ${foldStep} more of ${figure(items.length)}` : `Show all ${figure(items.length)}`),
  ];
}

// tallyBar draws rows by state, and tallyBadges counts them. The worst come first.
const counts = tally => Object.keys(states).filter(state => tally.states[state] > 0).map(state => [state, tally.states[state]]);
export const tallyBar = tally => h('span.tally', meter(tally.rows, Object.fromEntries(counts(tally).reverse())));
export const tallyBadges = tally => h('span.legend', counts(tally).map(([state, rows]) => badge(state, `${figure(rows)} ${states[state].word.toLowerCase()}`)));

export const showChoice = () => choice('show', 'Show', [['all', 'All'], ['attention', 'Need attention'], ['moving', 'Under way']]);

// pageQuery is what the address says of a page of a summary, and pages moves through those.
export const pageQuery = ({show, from}) => ({show: ['attention', 'moving'].includes(show) && show, after: from});
export const pages = ({next}) => (route().query.from || next) && h('div.pager',
  button('First', () => refine({from: ''}), {disabled: !route().query.from}), button('Next', () => refine({from: next}), {disabled: !next}));

export const filter = (name, label) => h('input', {
  key: name, name, type: 'search', placeholder: label, 'aria-label': label, value: route().query[name] ?? '', spellcheck: 'false',
  // A new search begins with the newest.
  oninput: event => refine({[name]: event.target.value, from: ''}),
});

// choice sets a filter. options is a list of [value, label], the default first.
export function choice(name, label, options) {
  const chosen = route().query[name] ?? options[0][0];
  return h('div.choice', {key: name, role: 'group', 'aria-label': label},
    options.map(([value, text]) => button(text, () => refine({[name]: value, from: ''}), {key: value, 'aria-pressed': String(value === chosen)})));
}

export const logs = (list = []) => list.map(log => h('figure.log',
  h('figcaption', `Machine ${log.machine}`, log.dropped > 0 && `, without its first ${count(log.dropped, 'line')}`),
  h('pre', {tabindex: 0}, log.text || '(it printed nothing)')));

// pager moves through a list that goes newest first. next is where the older
// entries begin, and name is the list's place in the address.
export const pager = (next, name = 'from', of = '') => (route().query[name] || next > 0) && h('div.pager',
  button(`Newest${of}`, () => refine({[name]: ''}), {disabled: !route().query[name]}), button(`Older${of}`, () => refine({[name]: next}), {disabled: !next}));
